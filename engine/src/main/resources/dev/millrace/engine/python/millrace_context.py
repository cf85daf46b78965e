"""The objects that a job's functions receive besides lines, keys and values."""

import csv
import operator
import os
import re


class UnbalancedQuoteError(ValueError):
    """A CSV line that may be part of a field with a line break."""

    def __init__(self, cause):
        super().__init__(f"{cause}; a line break in a quoted CSV field is not supported")


class Context:
    """Passed to each function that has a last parameter named context."""

    def __init__(self, parameters):
        self.parameters = parameters
        self.input_path = None
        self.header = None
        self.pending_counts = {}
        self.quote_error = None
        self.last_csv_path = None
        self._names_by_header = {}

    def increment_counter(self, name, amount=1):
        self.pending_counts[name] = self.pending_counts.get(name, 0) + operator.index(amount)

    def parse_tsv(self, line, delimiter="\t"):
        """Returns the line's fields: a list, or with --header a dict by column name."""
        return self._name_fields(str.split, line, delimiter)

    def parse_csv(self, line, delimiter=","):
        """Like parse_tsv, for quoted CSV (RFC 4180)."""
        return self._name_fields(self._split_csv, line, delimiter)

    def _split_csv(self, line, delimiter):
        self.last_csv_path = self.input_path
        quote_count = line.count('"')
        if quote_count == 0:
            return line.split(delimiter)
        try:
            if quote_count % 2 == 0:
                return next(csv.reader([line], delimiter=delimiter, strict=True))
        except csv.Error:
            pass
        # Remembered, so that the job fails even if the caller catches it.
        self.quote_error = UnbalancedQuoteError("a quote is unbalanced or misplaced")
        raise self.quote_error

    def _name_fields(self, split_line, line, delimiter):
        fields = split_line(line, delimiter)
        if self.header is None:
            return fields
        names = self._names_by_header.get((self.header, delimiter, split_line))
        if names is None:
            names = [name.strip() for name in split_line(self.header, delimiter)]
            duplicates = sorted({name for name in names if name and names.count(name) > 1})
            if duplicates:
                raise ValueError(f"the header names column {duplicates[0]!r} twice")
            self._names_by_header[self.header, delimiter, split_line] = names
        if len(fields) != len(names):
            raise ValueError(
                f"the line has {len(fields)} fields separated by {delimiter!r}, "
                f"but the header {self.header[:200]!r} has {len(names)}"
            )
        return _Row(zip(names, fields))


class QuoteCheck:
    """Refuses unbalanced quotes in a CSV file, also in lines that the job does not parse."""

    def __init__(self, context, delimiters):
        self._context = context
        self._unbalanced_offsets = {}
        # RFC 4180 fields, of which the last is quoted and not closed.
        template = r'(?:(?:{open_field}"|[^"\t{delimiter}]*){delimiter})*{open_field}'
        self._first_line_pattern = re.compile(
            "|".join(
                template.format(open_field='"[^"]*(?:""[^"]*)*', delimiter=re.escape(delimiter))
                for delimiter in delimiters
            ).encode()
        )

    @classmethod
    def create_if_needed(cls, context, job_file):
        """Returns None unless job_file or a shipped module names a CSV parser."""
        source = b""
        for path in {job_file, *(name for name in os.listdir() if name.endswith(".py"))}:
            with open(path, "rb") as source_file:
                source += source_file.read() + b"\n"
        calls = b"".join(re.findall(rb"(?:parse_csv|csv\.reader|DictReader|from csv import).*", source))
        if not calls:
            return None
        # Any literal may be the delimiter, except that most tabs are for splitting TSV.
        literals = re.findall(rb"""["']([;|])["']""", source)
        delimiters = {",", *(literal.decode() for literal in literals)}
        return cls(context, delimiters | {"\t"} if rb"\t" in calls else delimiters)

    def check_line(self, line, offset):
        """Sets context.quote_error if the file is CSV and this or an earlier line is unbalanced."""
        context = self._context
        path = context.input_path
        if line.count(b'"') % 2:
            self._unbalanced_offsets.setdefault(path, offset)
            if self._first_line_pattern.fullmatch(line):
                self._unbalanced_offsets[path] = offset
                context.last_csv_path = path
            elif "csv" in os.path.basename(path).lower().split(".")[1:]:
                context.last_csv_path = path
        if path in self._unbalanced_offsets and path == context.last_csv_path:
            context.quote_error = UnbalancedQuoteError(
                f"the line at offset {self._unbalanced_offsets[path]} has an unbalanced quote"
            )


class _Row(dict):
    def __missing__(self, name):
        raise KeyError(f"no column {name!r} in the header {list(self)}")


class Values:
    """One key's values. A second iteration is an error, where an iterator would be empty."""

    __slots__ = ("_iterator", "_started")

    def __init__(self, iterator):
        self._iterator = iterator
        self._started = False

    def __iter__(self):
        if self._started:
            raise RuntimeError("values can be iterated only once; use values = list(values)")
        self._started = True
        return self._iterator

    def __next__(self):
        return next(self._iterator)

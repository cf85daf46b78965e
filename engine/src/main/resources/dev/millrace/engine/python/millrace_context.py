"""The objects that a job's functions receive besides lines, keys and values."""

import operator

from millrace_csv import UnbalancedQuoteError, split_record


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
        if '"' not in line:
            return line.split(delimiter)
        try:
            return split_record(line, delimiter)
        except UnbalancedQuoteError as error:
            self.quote_error = error  # The job fails even if the caller catches it.
            raise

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

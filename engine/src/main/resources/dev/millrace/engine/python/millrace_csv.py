"""Splits CSV records, and refuses those of several lines by the rules of CsvRecordCheck.java."""

import csv
import os
import re

_create_reader = csv.reader
_OPEN_FIELD = '"[^"]*(?:""[^"]*)*'
_COMPLETE_TEMPLATE = r'(?:(?:{open}"|[^"\t{delimiter}]*)(?:{delimiter}|$))*'
# Both match fields of which the last is quoted and not closed.
_RFC_4180_TEMPLATE = r'(?:(?:{open}"|[^"\t{delimiter}]*){delimiter})*{open}'
_LENIENT_TEMPLATE = r'(?:(?:{open}")?(?!")[^{delimiter}]*{delimiter})*{open}'


class UnbalancedQuoteError(ValueError):
    """A CSV line that may be part of a field with a line break."""

    def __init__(self, cause):
        super().__init__(f"{cause}; a line break in a quoted CSV field is not supported")


def split_record(line, delimiter):
    try:
        if line.count('"') % 2 == 0:
            return next(_create_reader([line], delimiter=delimiter, strict=True))
    except csv.Error:
        pass
    raise UnbalancedQuoteError("a quote is unbalanced or misplaced")


class QuoteCheck:
    """Refuses unbalanced quotes in a CSV file, also in lines that the job does not parse."""

    def __init__(self, context, delimiters):
        self.fragment_offsets = {}
        self._context = context
        self._fragment_descriptions = {}
        self._max_parsed_length = 0
        self._complete_patterns = _compile_patterns(_COMPLETE_TEMPLATE, delimiters)
        self._rfc_4180_patterns = _compile_patterns(_RFC_4180_TEMPLATE, delimiters)
        self._lenient_patterns = _compile_patterns(_LENIENT_TEMPLATE, delimiters)
        self._opening_prefixes = "".join(delimiters).encode() + b'"'

    @classmethod
    def install_if_needed(cls, context, job_file):
        """Returns None unless job_file or a shipped module names a CSV parser.

        Otherwise it also replaces csv.reader, so it must precede the job's imports.
        """
        source = b""
        for path in {job_file, *(name for name in os.listdir() if name.endswith(".py"))}:
            with open(path, "rb") as source_file:
                source += source_file.read() + b"\n"
        names = rb"parse_csv|csv\.reader|DictReader|from csv import|import csv as"
        calls = b"".join(re.findall(rb"(?:%b).*" % names, source))
        if not calls:
            return None
        # Any literal may be the delimiter, except that most tabs are for splitting TSV.
        literals = re.findall(rb"""["']([;|])["']""", source)
        delimiters = {",", *(literal.decode() for literal in literals)}
        check = cls(context, delimiters | {"\t"} if rb"\t" in calls else delimiters)
        csv.reader = check._create_observed_reader
        return check

    def start_chunk(self, header):
        self._max_parsed_length = 0  # Discards what the job parsed while it was imported.
        if any(pattern.fullmatch(header) for pattern in self._rfc_4180_patterns):
            self._context.last_csv_path = self._context.input_path
            self._fragment_descriptions[self._context.input_path] = "the header"

    def check_line(self, line, offset):
        """Sets context.quote_error if the file is CSV and this or an earlier line is a fragment."""
        context = self._context
        path = context.input_path
        if self._max_parsed_length and path != context.last_csv_path:
            if self._max_parsed_length >= len(line.decode(errors="replace").strip()):
                context.last_csv_path = path
            self._max_parsed_length = 0
        if self._inspect_line(line):
            self.fragment_offsets[path] = offset
            self._fragment_descriptions[path] = f"the line at offset {offset}"
        if path in self._fragment_descriptions and path == context.last_csv_path:
            context.quote_error = UnbalancedQuoteError(
                f"{self._fragment_descriptions[path]} has an unbalanced quote"
            )

    def _inspect_line(self, line):
        """Returns whether line is the fragment to report. May also mark the file as CSV."""
        quote_count = line.count(b'"')
        if quote_count == 0:
            return False
        path = self._context.input_path
        if quote_count % 2 == 0:
            if not self._has_open_field(line):
                return False
        elif any(pattern.fullmatch(line) for pattern in self._rfc_4180_patterns):
            self._context.last_csv_path = path
            return True
        if "csv" in os.path.basename(path).lower().split(".")[1:]:
            self._context.last_csv_path = path
        return path not in self._fragment_descriptions

    def _has_open_field(self, line):
        # The last quote of an open field follows a delimiter or a quote, which spares most matches.
        return (
            line[line.rindex(b'"') - 1] in self._opening_prefixes
            and any(pattern.fullmatch(line) for pattern in self._lenient_patterns)
            and not any(pattern.fullmatch(line) for pattern in self._complete_patterns)
        )

    def _create_observed_reader(self, lines, *arguments, **options):
        return _create_reader(map(self._record_parsed_text, lines), *arguments, **options)

    def _record_parsed_text(self, text):
        self._max_parsed_length = max(self._max_parsed_length, len(text))
        return text


def _compile_patterns(template, delimiters):
    return [
        re.compile(template.format(open=_OPEN_FIELD, delimiter=re.escape(delimiter)).encode())
        for delimiter in delimiters
    ]

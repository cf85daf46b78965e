"""Splits records into fields, by the rules of CsvParser.java, and names them by the header."""

import csv
import functools
import re

_create_reader = csv.reader
_BACKSLASH_ESCAPE = re.compile(r'\\(["\\])')
_IGNORED_IN_NAMES = re.compile(r"[-_ ()]")


class UnbalancedQuoteError(ValueError):
    """A CSV record ends inside a quoted field."""


class FileLayout:
    """How the engine reads one input file, and how the job has used it in this task.

    The flags are H if the header has several columns, C if records were assembled as CSV, P if
    spaces pad the fields, and T if the header was found below a title.
    """

    def __init__(self, header=None, delimiter="\t", flags=""):
        self.header = header
        self.header_delimiter = delimiter if "H" in flags else None
        self.record_delimiter = delimiter if "C" in flags else None
        self.is_header_unconfirmed = "T" in flags
        # A delimiter with which the job parses CSV, although records were not assembled by it.
        self.unverified_delimiter = None
        # For each usual delimiter, the first line with an unbalanced quote before that is known.
        self.fragment_offsets = {}
        self._is_padded = "P" in flags
        self._names_by_dialect = {}

    def split_csv(self, line, delimiter, field_count=0):
        if delimiter != self.record_delimiter:
            self.unverified_delimiter = delimiter
        elif self._is_padded:
            return split_record(line, delimiter, field_count, True)
        return split_record(line, delimiter, field_count) if '"' in line else line.split(delimiter)

    def parse_line(self, line, delimiter, is_csv):
        """Returns a list of fields, or a Row if the file has a header."""
        if self.header is None:
            return self.split_csv(line, delimiter) if is_csv else line.split(delimiter)
        names = self._names_by_dialect.get((delimiter, is_csv)) or self._parse_header(
            delimiter, is_csv
        )
        fields = self.split_csv(line, delimiter, len(names)) if is_csv else line.split(delimiter)
        if len(fields) != len(names):
            raise ValueError(
                f"the line has {len(fields)} fields separated by {delimiter!r}, "
                f"but the header {self.header[:200]!r} has {len(names)}"
            )
        return Row(zip(names, fields))

    def _parse_header(self, delimiter, is_csv):
        self.is_header_unconfirmed = False
        header = self.header
        fields = split_record(header, delimiter) if is_csv else header.split(delimiter)
        names = [name.strip() for name in fields]
        duplicates = sorted({name for name in names if name and names.count(name) > 1})
        if duplicates:
            raise ValueError(f"the header names column {duplicates[0]!r} twice")
        self._names_by_dialect[delimiter, is_csv] = names
        return names


class Row(dict):
    """A record's fields by column name. Names match regardless of case and underscores."""

    def __missing__(self, name):
        column = _match_column(tuple(self), name)
        if column is None:
            raise KeyError(f"no single column {name!r} in the header {list(self)}")
        return self[column]

    def __contains__(self, name):
        return super().__contains__(name) or _match_column(tuple(self), name) is not None

    def get(self, name, default=None):
        return self[name] if name in self else default


@functools.lru_cache(maxsize=1024)
def _match_column(columns, name):
    expected = _normalize_name(str(name))
    matches = [column for column in columns if _normalize_name(column) == expected]
    return matches[0] if len(matches) == 1 else None


def _normalize_name(name):
    return _IGNORED_IN_NAMES.sub("", name).lower()


def split_record(line, delimiter, field_count=0, is_padded=False):
    """Reads backslash escapes if the line breaks RFC 4180 and they give field_count fields."""
    if '\\"' in line and not _compile_rfc_4180(delimiter).fullmatch(line):
        doubled = _BACKSLASH_ESCAPE.sub(lambda match: '""' if match[1] == '"' else "\\", line)
        try:
            fields = _read_fields(doubled, delimiter, is_padded)
            if field_count in (0, len(fields)):
                return fields
        except ValueError:
            pass
    return _read_fields(line, delimiter, is_padded)


def may_be_fragment(line, delimiter):
    """Returns whether line may be the first or last of a record of several lines."""
    if line.count('"') % 2 != 0 and line.replace('\\"', "").count('"') % 2 != 0:
        return True
    try:
        split_record(line, delimiter)
    except ValueError as error:
        return isinstance(error, UnbalancedQuoteError)
    return False


@functools.lru_cache(maxsize=None)
def _compile_field(delimiter):
    """Matches a field, and captures it without the spaces around it if it is quoted."""
    separator = re.escape(delimiter)
    return re.compile(f' *("[^"]*(?:""[^"]*)*(?:"|$)) *|[^{separator}]+')


def _read_fields(line, delimiter, is_padded):
    if is_padded or (delimiter != " " and (' "' in line or '" ' in line)):
        padding = " " if is_padded else ""
        line = _compile_field(delimiter).sub(lambda field: field[1] or field[0].strip(padding), line)
    try:
        return next(_create_reader([line], delimiter=delimiter, strict=True))
    except csv.Error as error:
        if "end of data" in str(error):
            raise UnbalancedQuoteError("a CSV line has an unbalanced quote") from None
        raise ValueError(f"malformed CSV: {error}") from None


@functools.lru_cache(maxsize=None)
def _compile_rfc_4180(delimiter):
    separator = re.escape(delimiter)
    field = f'(?: *"[^"]*(?:""[^"]*)*" *|[^"{separator}]*)'
    return re.compile(f"{field}(?:{separator}{field})*")

"""Checks rows against OUTPUT_COLUMNS, and encodes their values for DeclaredRows.java."""

import json
import re
from datetime import date, datetime, timedelta, timezone
from decimal import Context, Decimal

from millrace_codec import convert_numpy_scalar, is_numpy_scalar

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


def _format_integer(value):
    if not -(2**63) <= value < 2**63 or value != int(value):
        raise ValueError("it is not a signed 64-bit integer")
    return str(int(value))


def _format_float(value):
    if isinstance(value, int) and float(value) != value:
        raise ValueError("it is not exactly a float")
    return json.dumps(float(value))


def _format_decimal(value):
    if not Decimal(value).is_finite():
        raise ValueError("it is not finite")
    return str(Decimal(value))


def _create_decimal_formatter(precision, scale):
    context, unit = Context(prec=precision, traps=[]), Decimal((0, (1,), -scale))

    def format_value(value):
        text = _format_decimal(value)
        if context.quantize(value, unit) != value:
            raise ValueError(f"it is a number that DECIMAL({precision}, {scale}) cannot hold exactly")
        return text

    return format_value


def _format_instant(value):
    if getattr(value, "nanosecond", 0):
        raise ValueError("it has nanoseconds")
    aware = value.replace(tzinfo=timezone.utc) if value.utcoffset() is None else value
    return str((aware - _EPOCH) // timedelta(microseconds=1))


def _format_date(value):
    if isinstance(value, datetime):
        raise ValueError("it has a time of day")
    return str(value.toordinal() - _EPOCH.toordinal())


# For each kind: the accepted types, and the function that gives a value's text.
_KINDS = {
    "TEXT": ((str,), lambda value: value),
    "BYTES": ((bytes, bytearray), bytes),
    "LONG": ((int, float, Decimal), _format_integer),
    "DOUBLE": ((float, int), _format_float),
    "BOOLEAN": ((bool,), _format_integer),
    "DECIMAL": ((Decimal, int), _format_decimal),
    "INSTANT": ((datetime,), _format_instant),
    "DATE": ((date,), _format_date),
}


_KINDS_BY_TYPE_NAME = {types[0].__name__: kind for kind, (types, _) in _KINDS.items()}


def matches_declarations(columns, absent_names, declarations):
    """Returns whether a loaded job's INPUT_COLUMNS or OUTPUT_COLUMNS has the declared columns."""
    types = columns if isinstance(columns, dict) else dict.fromkeys(columns, object)
    lines = [_format_declaration(*column, absent_names) for column in types.items()]
    expected_lines = list(dict.fromkeys(declarations.splitlines()))
    return set(lines) == set(expected_lines) if isinstance(columns, set) else lines == expected_lines


def format_pair_columns(key_columns, aggregates):
    """Returns the lines of PairColumn.java for a loaded job."""
    columns = [("key", *column) for column in key_columns.items()]
    columns += [(function.__name__, name, column_type) for name, (function, column_type) in aggregates.items()]
    return "\n".join(f"{role} {_format_declaration(name, column_type, ())}" for role, name, column_type in columns)


def _format_declaration(name, column_type, absent_names):
    optionality = "required"
    if hasattr(column_type, "__args__"):
        column_type = column_type.__args__[0]
        optionality = "may_be_absent" if name in absent_names else "optional"
    column_type = getattr(column_type, "__forward_arg__", column_type)
    if isinstance(column_type, str):
        kind = ",".join(["DECIMAL", *re.findall(r"0*(\d+)", column_type)])
    else:
        kind = _KINDS_BY_TYPE_NAME.get(getattr(column_type, "__name__", None), "ANY")
    return f"{kind} {optionality} {name}"


class _Column:
    def __init__(self, declaration):
        kind, optionality, self.name = declaration.split(" ", 2)
        self.is_optional = optionality == "optional"
        kind, *digit_counts = kind.split(",")
        self.types, self.format_value = _KINDS[kind]
        if digit_counts:
            self.format_value = _create_decimal_formatter(*map(int, digit_counts))

    def encode_value(self, value):
        try:
            if isinstance(value, self.types):
                text = self.format_value(value)
                return b"=" + (text if type(text) is bytes else text.encode())
            if value is None and self.is_optional:
                return b""
            if not is_numpy_scalar(value):
                raise ValueError(f"the column's type is {self.types[0].__name__}")
        except ValueError as error:
            raise ValueError(f"column {self.name} cannot hold {value!r:.200}: {error}") from None
        return self.encode_value(convert_numpy_scalar(value))


class DeclaredColumns:
    def __init__(self, declarations):
        self.columns = [_Column(declaration) for declaration in declarations.split("\n")]
        self.names = [column.name for column in self.columns]
        self.check_fields = FieldCheck(self.names, "OUTPUT_COLUMNS").check_fields

    def encode_row(self, key, value):
        """A key or a value that is None has a column only if the row is otherwise too short."""
        keys = key if isinstance(key, tuple) else (key,)
        if isinstance(value, dict):
            names = self.names[max(0, len(self.names) - len(value)) :]
            if value.keys() != set(names):
                raise ValueError(f"the keys {list(value)} are not the last columns of {self.names}")
            values = tuple(value[name] for name in names)
        else:
            values = value if isinstance(value, tuple) else (value,)
        if key is None and len(values) == len(self.columns):
            keys = ()
        elif value is None and len(keys) == len(self.columns):
            values = ()
        row = keys + values
        if len(row) != len(self.columns):
            raise ValueError(f"the row {row!r:.200} does not have the columns {self.names}")
        if type(keys) is not tuple or type(values) is not tuple:
            self.check_fields(_list_fields(keys) + _list_fields(values))
        return list(map(_Column.encode_value, self.columns, row))


class FieldCheck:
    def __init__(self, names, variable_names):
        self.variable_names = variable_names
        self.names = names
        self.checked_fields = None

    def check_fields(self, fields):
        """Raises ValueError if a namedtuple's field has the name of a column that it does not fill."""
        if fields != self.checked_fields:
            names, field_names = (list(map(_normalize_name, item)) for item in (self.names, fields))
            for index, name in enumerate(field_names):
                if name and name in names and (name, name) not in zip(names, field_names):
                    raise ValueError(
                        f"the namedtuple's field {fields[index]} is at the index of column "
                        f"{self.names[index]}; order the fields like {self.variable_names}, {self.names}"
                    )
            self.checked_fields = fields


def _list_fields(components):
    fields = getattr(components, "_fields", ())
    return tuple(fields) if len(fields) == len(components) else ("",) * len(components)


def _normalize_name(name):
    return re.sub("[-_ ]", "", str(name)).lower()

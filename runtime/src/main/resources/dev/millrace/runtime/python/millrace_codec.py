"""Encodes keys so that byte order is key order, and formats keys and values as text."""

import datetime
import functools
import json
import math
import numbers
import struct
import sys
import types

# A key is a sequence of components. Each starts with a tag, which orders the types.
_NONE, _NUMBER, _TEXT, _BYTES = (bytes([tag]) for tag in (1, 4, 5, 6))
_DATE, _NAIVE_TIME, _UTC_TIME = (bytes([tag]) for tag in range(7, 10))
# A number is its nearest double, then one of these. The outer two precede an exact remainder.
_BELOW, _INTEGER, _FLOAT, _ABOVE = (bytes([kind]) for kind in range(4))
_REMAINDER_BYTES = 32
# From this magnitude on, a remainder may need more bytes, and follows its signed length.
_LONG_NUMBER = 2.0**308
_SIGN_BIT = 1 << 63
_ALL_BITS = (1 << 64) - 1
# Ends a tuple of fewer than two components, which would otherwise decode as a scalar.
_SHORT_TUPLE = b"\0"
_STR_TYPES = {str, int}  # It learns the other types whose column is their str().
_DOUBLE = struct.Struct(">d")
_MICROSECOND = datetime.timedelta(microseconds=1)
_TIME_ORIGINS = {
    _NAIVE_TIME: datetime.datetime(1970, 1, 1),
    _UTC_TIME: datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc),
}


class NormalizedKey(bytes):
    """The encoding of a key that decode_key cannot restore, such as 1.0, which is encoded as 1."""


class _NamedKey(tuple):
    """The converted components of a namedtuple, with its field names."""

    def __new__(cls, components, field_names):
        key = super().__new__(cls, components)
        key._fields = field_names
        return key


class UnsupportedKeyError(TypeError):
    """A key's class cannot be shuffled, which is a fault of the job and not of a record."""


def encode_key(key):
    if type(key) is tuple:
        if len(key) < 2:
            return _join_components([*map(_encode_component, key), _SHORT_TUPLE])
        for component in key:
            if type(component) is not str or "\0" in component:
                return _join_components([*map(_encode_component, key)])
        text = "\0\5".join(key)  # The usual case takes one join.
        return f"\5{text}\0".encode()
    if isinstance(key, tuple):
        _check_equality(type(key))
        return NormalizedKey(encode_key(tuple(key)))
    return _encode_component(key)


def _join_components(components):
    joined = b"".join(components)
    return NormalizedKey(joined) if NormalizedKey in map(type, components) else joined


def _encode_component(component):
    component_type = type(component)
    if component_type is str:
        return _TEXT + component.encode().replace(b"\0", b"\0\xff") + b"\0"
    if component_type is int:
        return _encode_cached_number(component)
    if component_type is float:
        return _encode_number(component)
    if component_type is datetime.date:
        return _encode_date(component)
    if component_type is datetime.datetime and not component.fold:
        if component.tzinfo is None or component.tzinfo is datetime.timezone.utc:
            return _encode_cached_time(component)
    if component_type is bytes:
        return _BYTES + component.replace(b"\0", b"\0\xff") + b"\0"
    if component is None:
        return _NONE
    if isinstance(component, (str, int, float, bytes)):
        _check_equality(component_type)
        return NormalizedKey(_encode_component(_convert_to_base_type(component)))
    if isinstance(component, datetime.datetime):
        return _encode_time(component)
    if isinstance(component, datetime.date):
        return NormalizedKey(_encode_date(component))
    if isinstance(component, getattr(sys.modules.get("decimal"), "Decimal", ())):
        return NormalizedKey(_encode_decimal(component))
    if is_numpy_scalar(component):
        return NormalizedKey(_encode_component(convert_numpy_scalar(component)))
    raise TypeError(
        "a key must be a str, int, float, Decimal, bool, bytes, date, datetime, None "
        f"or a flat tuple of these, not {type(component).__name__}"
    )


@functools.lru_cache
def _check_equality(key_type):
    if isinstance(key_type.__eq__, types.FunctionType):
        raise UnsupportedKeyError(f"a key's class must not define __eq__, as {key_type.__name__} does")


def convert_key(key):
    """Returns key with the built-in types as which it is sorted, and written after reduce."""
    if isinstance(key, tuple):
        components = tuple(map(convert_key, key))
        return _NamedKey(components, key._fields) if hasattr(key, "_fields") else components
    if isinstance(key, (str, int, float, bytes)) and type(key) is not bool:
        return _convert_to_base_type(key)
    return convert_numpy_scalar(key) if is_numpy_scalar(key) else key


def _convert_to_base_type(item):
    """Converts an instance of a subclass without calling the methods that it overrides."""
    if isinstance(item, str):
        return str.__str__(item)
    if isinstance(item, int):
        return int.__int__(item)
    return float.__add__(item, -0.0) if isinstance(item, float) else bytes(memoryview(item))


def _encode_number(number):
    if number != number:
        raise ValueError("a key must not be NaN")
    try:
        nearest = number + 0.0  # Also turns -0.0 into 0.0.
    except OverflowError:
        nearest = sys.float_info.max if number > 0 else -sys.float_info.max
    bits = int.from_bytes(_DOUBLE.pack(nearest), "big")
    prefix = _NUMBER + (bits ^ (_ALL_BITS if nearest < 0 else _SIGN_BIT)).to_bytes(8, "big")
    if isinstance(number, float):
        return NormalizedKey(prefix + _INTEGER) if nearest.is_integer() else prefix + _FLOAT
    remainder = number - int(nearest)
    if remainder == 0:
        return prefix + _INTEGER
    kind = _BELOW if remainder < 0 else _ABOVE
    return prefix + kind + _encode_remainder(remainder, nearest)


def _encode_remainder(remainder, nearest):
    if abs(nearest) < _LONG_NUMBER:
        return remainder.to_bytes(_REMAINDER_BYTES, "big", signed=True)
    length = remainder.bit_length() // 8 + 1
    prefix = (_SIGN_BIT + (-length if remainder < 0 else length)).to_bytes(8, "big")
    return prefix + remainder.to_bytes(length, "big", signed=True)


def _encode_decimal(number):
    """A fraction that equals no float follows the remainder of its floor, as 0xFF and digits."""
    nearest = float(number)
    if nearest == number or not number.is_finite():
        return _encode_number(nearest)
    if not 0 < abs(nearest) < math.inf:
        raise ValueError(f"the key {number} is outside the range of a float")
    numerator, denominator = number.as_integer_ratio()
    floor, fraction = divmod(numerator, denominator)
    if not fraction:
        return _encode_number(floor)
    kind = _BELOW if number < number.from_float(nearest) else _ABOVE
    remainder = _encode_remainder(floor - math.floor(nearest), nearest)
    scale = -number.as_tuple().exponent
    digits = (b"%0*d" % (scale, fraction * 10**scale // denominator)).rstrip(b"0")
    return _encode_number(nearest)[:-1] + kind + remainder + b"\xff" + digits + b"\0"


def _encode_date(date):
    return _DATE + date.toordinal().to_bytes(4, "big")


def _encode_time(time):
    if getattr(time, "nanosecond", 0):
        raise ValueError(f"the key {time} has nanoseconds")
    tag = _NAIVE_TIME if time.utcoffset() is None else _UTC_TIME
    encoded = tag + ((time - _TIME_ORIGINS[tag]) // _MICROSECOND + _SIGN_BIT).to_bytes(8, "big")
    is_restored = type(time) is datetime.datetime and time.tzinfo is _TIME_ORIGINS[tag].tzinfo
    return encoded if is_restored and not time.fold else NormalizedKey(encoded)


_encode_cached_number, _encode_cached_time = map(functools.lru_cache(4096), (_encode_number, _encode_time))


def decode_key(data):
    if data[:1] == _TEXT and data[-1] == 0 and data.count(0) == data.count(b"\0\5") + 1:
        strings = data[1:-1].decode().split("\0\5")
        return strings[0] if len(strings) == 1 else tuple(strings)
    components = []
    index = 0
    while index < len(data):
        tag = data[index : index + 1]
        index += 1
        if tag == _SHORT_TUPLE:
            return tuple(components)
        if tag == _NUMBER:
            component, index = _decode_number(data, index)
        elif tag in (_TEXT, _BYTES):
            end = data.index(0, index)
            while data[end + 1 : end + 2] == b"\xff":
                end = data.index(0, end + 1)
            raw = data[index:end].replace(b"\0\xff", b"\0")
            component, index = raw.decode() if tag == _TEXT else raw, end + 1
        elif tag == _DATE:
            ordinal = int.from_bytes(data[index : index + 4], "big")
            component, index = datetime.date.fromordinal(ordinal), index + 4
        elif tag in _TIME_ORIGINS:
            epoch_micros = int.from_bytes(data[index : index + 8], "big") - _SIGN_BIT
            component, index = _TIME_ORIGINS[tag] + epoch_micros * _MICROSECOND, index + 8
        else:
            component = None
        components.append(component)
    return components[0] if len(components) == 1 else tuple(components)


def _decode_number(data, index):
    bits = int.from_bytes(data[index : index + 8], "big")
    bits ^= _SIGN_BIT if bits & _SIGN_BIT else _ALL_BITS
    (nearest,) = _DOUBLE.unpack(bits.to_bytes(8, "big"))
    kind = data[index + 8 : index + 9]
    index += 9
    if kind == _FLOAT:
        return nearest, index
    if kind == _INTEGER:
        return int(nearest), index
    end = index + _REMAINDER_BYTES
    if abs(nearest) >= _LONG_NUMBER:
        index += 8
        end = index + abs(int.from_bytes(data[index - 8 : index], "big") - _SIGN_BIT)
    return int(nearest) + int.from_bytes(data[index:end], "big", signed=True), end


def format_row(key, value):
    """Returns key TAB value LF, and any null mask. A key or value that is None has no column."""
    if key is None or value is None:
        row = _format_columns(value if key is None else key)
    else:
        row = f"{_format_columns(key)}\t{_format_columns(value)}"
    if "\n" in row:
        raise ValueError(f"the row {row[:200]!r} contains a line feed")
    if row[:1] in "\0\x1a\ufeff" or row[-1] == "\r":
        raise ValueError(
            f"the row {row[:200]!r} would not be read back: it is empty, ends with a CR, "
            "or starts with a byte order mark, NUL or Control-Z"
        )
    has_empty_column = "\t\t" in row or row[0] == "\t" or row[-1] == "\t"
    null_mask = _format_null_mask(key, value) if has_empty_column else ""
    return f"{row}\n{null_mask}".encode("utf-8", "surrogateescape")


def _format_null_mask(key, value):
    """Returns, for DeclaredRows.java, a digit for each column: 1 for None, 2 for an empty field
    of a str with tabs, and otherwise 0, which is omitted at the end."""
    mask = ""
    for item in key, value:
        if isinstance(item, tuple):
            mask += "".join("1" if component is None else "0" for component in item) or "0"
        elif item is not None:
            fields = _format_column(item).split("\t")
            mask += "".join("0" if field or len(fields) == 1 else "2" for field in fields)
    return mask.rstrip("0")


def _format_columns(item):
    if not isinstance(item, tuple):
        return _format_column(item)
    columns = "\t".join(map(str if _STR_TYPES.issuperset(map(type, item)) else _format_column, item))
    if item and columns.count("\t") >= len(item):
        raise ValueError(f"a component of {item!r:.200} contains a tab")
    return columns


def _format_column(item):
    if type(item) in _STR_TYPES:
        return str(item)
    if item is None:
        return ""
    if isinstance(item, (bool, list, dict)):
        return _JSON_ENCODER.encode(item)
    if isinstance(item, (str, numbers.Number)):
        _STR_TYPES.add(type(item))
        return str(item)
    if isinstance(item, bytes):
        return item.decode("utf-8", "surrogateescape")
    if isinstance(item, (datetime.date, datetime.time)):
        return item.isoformat()
    if is_numpy_scalar(item):
        return _format_column(convert_numpy_scalar(item))
    raise TypeError(f"cannot write a {type(item).__name__}; convert it to a str")


def is_numpy_scalar(item):
    return isinstance(item, getattr(sys.modules.get("numpy"), "generic", ()))


def convert_numpy_scalar(scalar):
    """Returns the equal built-in value. item() alone would turn a time in nanoseconds into an int."""
    kind = scalar.dtype.kind
    value = scalar.item()
    if kind == "M" and isinstance(value, int) and scalar == scalar.astype("datetime64[us]"):
        value = scalar.astype("datetime64[us]").item()
    if (kind in "Mm" and isinstance(value, int)) or is_numpy_scalar(value):
        raise TypeError(f"{scalar!r} has no equal built-in value; convert it to a str")
    return value


class _JsonEncoder(json.JSONEncoder):
    """Accepts numpy scalars, also as the keys of a dict."""

    def encode(self, item):
        try:
            return super().encode(item)
        except TypeError:
            return super().encode(self._convert_scalars(item))

    def _convert_scalars(self, item):
        if isinstance(item, dict):
            return dict(map(self._convert_scalars, item.items()))
        if isinstance(item, (list, tuple)):
            return list(map(self._convert_scalars, item))
        return convert_numpy_scalar(item) if is_numpy_scalar(item) else item


_JSON_ENCODER = _JsonEncoder(ensure_ascii=False, separators=(",", ":"))

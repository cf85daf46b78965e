"""Pickles values so that every attempt of a task writes the same bytes."""

import collections
import copyreg
import functools
import io
import pickle
import re

# Fixed, so that the shuffled bytes do not depend on the interpreter's default. Earlier protocols
# drop the fold of a datetime.
PICKLE_PROTOCOL = 4
PICKLING_ERRORS = AttributeError, pickle.PicklingError, RecursionError, TypeError
_EMPTY_SET, _FROZENSET = pickle.EMPTY_SET + pickle.FROZENSET
_SET_OPCODES = re.compile(b"[%c%c]%b" % (_EMPTY_SET, _FROZENSET, pickle.MEMOIZE))
# A class, a function or an instance is pickled with STACK_GLOBAL. The alternative matches NaN.
_IDENTITY_HASHED_OPCODES = re.compile(
    b"%b|%b[\x7f\xff]\xf8" % (pickle.STACK_GLOBAL, pickle.BINFLOAT)
)


def pickle_value(value):
    """Like pickle.dumps, but sorts the sets whose elements may be hashed by their addresses."""
    data = pickle.dumps(value, PICKLE_PROTOCOL)
    if (
        (_EMPTY_SET in data or _FROZENSET in data)
        and _SET_OPCODES.search(data)
        and _IDENTITY_HASHED_OPCODES.search(data)
    ):
        try:
            return _pickle_with(_SetSortingPickler, value)
        except RecursionError:  # The elements of a cyclic set have no sort key.
            pass
    return data


def pickle_key(key):
    """Also accepts a namedtuple whose class has no importable name, and any subclass's __new__."""
    try:
        return _pickle_with(_KeyPickler, key)
    except PICKLING_ERRORS:
        return _pickle_with(_AttributeFilteringPickler, key)


def _pickle_with(pickler_class, value):
    file = io.BytesIO()
    pickler_class(file, PICKLE_PROTOCOL).dump(value)
    return file.getvalue()


class _KeyPickler(pickle.Pickler):
    def reducer_override(self, item):
        item_type = type(item)
        if isinstance(item, tuple) and hasattr(item, "_fields") and not _is_importable(item_type):
            return _create_namedtuple, (item_type.__name__, item._fields, tuple(item))
        if (item_type.__reduce_ex__, item_type.__reduce__) == (object.__reduce_ex__, object.__reduce__):
            for base in (str, int, float, bytes, tuple):
                if isinstance(item, base):
                    state = item.__reduce_ex__(PICKLE_PROTOCOL)[2]
                    return copyreg._reconstructor, (item_type, base, *base.__getnewargs__(item)), state
        return NotImplemented


class _AttributeFilteringPickler(_KeyPickler):
    """Omits an attribute that cannot be pickled, if reading it then raises AttributeError."""

    def reducer_override(self, item):
        reduced = super().reducer_override(item)
        if reduced is NotImplemented or type(reduced[-1]) is not dict or hasattr(item, "__setstate__"):
            return reduced
        state = {
            name: value
            for name, value in reduced[-1].items()
            if hasattr(type(item), name) or _is_picklable(value)
        }
        return (*reduced[:-1], state)


def _is_picklable(value):
    try:
        _pickle_with(_KeyPickler, value)
        return True
    except PICKLING_ERRORS:
        return False


@functools.lru_cache
def _is_importable(item_type):
    try:
        pickle.dumps(item_type, PICKLE_PROTOCOL)
        return True
    except (AttributeError, pickle.PicklingError):
        return False


_get_namedtuple_class = functools.lru_cache(collections.namedtuple)


def _create_namedtuple(class_name, field_names, components):
    return _get_namedtuple_class(class_name, field_names, rename=True)(*components)


class _SetSortingPickler(pickle._Pickler):  # The native pickler has no hook for sets.
    def get_sort_key(self, element):
        """The memo index orders equal objects that have already been written."""
        return _pickle_with(_SetSortingPickler, element), self.memo.get(id(element), (-1,))[0]

    def reducer_override(self, item):
        if type(item) in (set, frozenset) and len(item) > 1:
            return type(item), (sorted(item, key=self.get_sort_key),)
        return NotImplemented

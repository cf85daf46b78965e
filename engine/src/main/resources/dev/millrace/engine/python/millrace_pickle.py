"""Pickles values so that every attempt of a task writes the same bytes."""

import collections
import copyreg
import datetime
import functools
import io
import pickle
import re
import sys

from millrace_sentinels import PICKLE_PROTOCOL, SENTINELS

_ISO_DATE_TYPE = type(datetime.date.min.isocalendar())
PICKLING_ERRORS = AttributeError, pickle.PicklingError, RecursionError, TypeError
_EMPTY_SET, _FROZENSET, _STACK_GLOBAL = pickle.EMPTY_SET + pickle.FROZENSET + pickle.STACK_GLOBAL
_SET_OPCODES = re.compile(b"[%c%c]%b" % (_EMPTY_SET, _FROZENSET, pickle.MEMOIZE))
# A class, a function or an instance is pickled with STACK_GLOBAL. The alternative matches NaN.
_IDENTITY_HASHED_OPCODES = re.compile(
    b"%b|%b[\x7f\xff]\xf8" % (pickle.STACK_GLOBAL, pickle.BINFLOAT)
)
_NAN = pickle.BINFLOAT + b"\x7f\xf8"
_VALUE_HASHED_TYPES = {str, int, bytes, bool, datetime.date, datetime.datetime}


def pickle_value(value):
    """Like pickle.dumps, but names sentinels, and sorts sets that may be in the order of addresses."""
    data = pickle.dumps(value, PICKLE_PROTOCOL)
    if (
        (
            (_EMPTY_SET in data or _FROZENSET in data)
            and _SET_OPCODES.search(data)
            and _IDENTITY_HASHED_OPCODES.search(data)
        )
        or (_STACK_GLOBAL in data and _names_set_subclass(data, set, frozenset))
    ) and _needs_sorting(value):
        try:
            return _pickle_with(_SetSortingPickler, value)
        except RecursionError:  # The elements of a cyclic set have no complete pickle.
            pass
        try:
            return _pickle_with(_CyclicSetSortingPickler, value)
        except RecursionError:  # The native pickler allows more depth.
            pass
    if 0xF8 in data and _NAN in data and _has_named_nan(value):  # One byte is found faster.
        try:
            return _pickle_with(_NanNamingPickler, value)
        except RecursionError:
            pass
    if _STACK_GLOBAL in data and SENTINELS.may_occur_in(data):
        return _pickle_with(pickle.Pickler, value)
    return data


def _names_set_subclass(data, *bases):
    """A subclass is pickled as its name and a list, without the opcode of a set."""
    for base in bases:
        for subclass in type.__subclasses__(base):
            if subclass.__name__.encode() in data or _names_set_subclass(data, subclass):
                return True
    return False


def _needs_sorting(value):
    finder = _UnorderedSetFinder(io.BytesIO(), PICKLE_PROTOCOL)
    finder.dump(value)
    return finder.has_objects


def _is_hashed_by_value(elements):
    """A NaN, which differs from itself, is hashed by its address."""
    if _VALUE_HASHED_TYPES.issuperset(map(type, elements)):
        return True
    decimal_type = getattr(sys.modules.get("decimal"), "Decimal", None)
    for element in elements:
        if type(element) is tuple:
            if not _is_hashed_by_value(element):
                return False
        elif type(element) in (float, decimal_type):
            if element != element:
                return False
        elif type(element) not in _VALUE_HASHED_TYPES:
            return False
    return True


class _UnorderedSetFinder(pickle.Pickler):
    has_objects = False  # Whether a set has elements that may be hashed by their addresses.

    def persistent_id(self, item):
        """Returns an ID for an object that need not be searched."""
        item_type = type(item)
        if item_type in _VALUE_HASHED_TYPES:
            return 0
        if isinstance(item, (set, frozenset)):
            if not _is_hashed_by_value(item):
                self.has_objects = True
            elif item_type is set or item_type is frozenset:
                return 0
        return None


def _has_named_nan(value):
    finder = _NamedNanFinder(io.BytesIO(), PICKLE_PROTOCOL)
    finder.dump(value)
    return finder.has_named_nan


def _find_nan_module(number):
    """Returns the name of the module whose constant nan is number, or None."""
    for name in "math", "numpy":
        if number is getattr(sys.modules.get(name), "nan", None):
            return name
    return None


class _NamedNanFinder(pickle.Pickler):
    has_named_nan = False

    def persistent_id(self, item):
        if type(item) is float and item != item and _find_nan_module(item):
            self.has_named_nan = True


def pickle_key(key):
    """Also accepts a namedtuple whose class has no importable name, and any subclass's __new__."""
    try:
        return _pickle_with(_KeyPickler, key)
    except PICKLING_ERRORS:
        return _pickle_with(_AttributeFilteringPickler, key)


def _pickle_with(pickler_class, value):
    file = io.BytesIO()
    pickler = pickler_class(file, PICKLE_PROTOCOL)
    SENTINELS.scan_modules()
    if SENTINELS.reducers_by_type:
        pickler.dispatch_table = {**copyreg.dispatch_table, **SENTINELS.reducers_by_type}
    pickler.dump(value)
    return file.getvalue()


class _KeyPickler(pickle.Pickler):
    def reducer_override(self, item):
        item_type = type(item)
        if isinstance(item, tuple) and hasattr(item, "_fields") and not _is_importable(item_type):
            return _create_namedtuple, (item_type.__name__, item._fields, tuple(item))
        if item_type is _ISO_DATE_TYPE and item_type is not tuple:  # Its own pickle is a plain tuple.
            return _create_iso_date, tuple(item)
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


def _create_iso_date(year, week, weekday):
    return _ISO_DATE_TYPE(year, week, weekday)


def _is_pickled_as_set(item):
    """Excludes a subclass that defines its own pickle."""
    item_type = type(item)
    return (
        issubclass(item_type, (set, frozenset))
        and item_type.__reduce__ in (set.__reduce__, frozenset.__reduce__)
        and item_type.__reduce_ex__ is object.__reduce_ex__
        and item_type not in copyreg.dispatch_table
    )


class _NanNamingPickler(pickle._Pickler):  # The native pickler has no hook for floats or sets.
    """Writes math.nan and numpy.nan by name, because a copy would equal neither."""

    def save_float(self, item):
        module_name = item != item and _find_nan_module(item)
        if module_name:
            self.write(pickle.GLOBAL + module_name.encode() + b"\nnan\n")
        else:
            super().save_float(item)

    dispatch = {**pickle._Pickler.dispatch, float: save_float}


class _RankingPickler(_NanNamingPickler):
    def dump(self, value):
        self.value, self.ranks = value, None
        super().dump(value)

    def get_position(self, element):
        """Orders equal objects by where they were written, or else by what refers to them."""
        if self.ranks is None:
            from millrace_graph import rank_elements  # Deferred: few values need it.

            self.ranks = rank_elements(self.value, PICKLE_PROTOCOL)
        return self.memo.get(id(element), (-1,))[0], self.ranks.get(id(element), -1)


class _CyclicSetSortingPickler(_RankingPickler):
    """Keeps the order of a set that hashes its elements' state, which may not be loaded yet."""

    def save_set(self, item):
        if not item or any(type(element).__hash__ is not object.__hash__ for element in item):
            super().save_set(item)
            return
        self.write(pickle.EMPTY_SET)
        self.memoize(item)
        self.write(pickle.MARK)
        for element in sorted(item, key=self.get_position):
            self.save(element)
        self.write(pickle.ADDITEMS)

    dispatch = {**_NanNamingPickler.dispatch, set: save_set}


class _SetSortingPickler(_RankingPickler):
    sorted_ids = set()  # The sets whose elements are being pickled as sort keys.

    def get_sort_key(self, element):
        return _pickle_with(_SetSortingPickler, element)

    def sort_elements(self, elements):
        keys = {id(element): self.get_sort_key(element) for element in elements}
        if len(set(keys.values())) < len(keys):
            elements.sort(key=self.get_position)
        elements.sort(key=lambda element: keys[id(element)])
        return elements

    def reducer_override(self, item):
        if not _is_pickled_as_set(item) or len(item) < 2:
            return NotImplemented
        item_type, (elements,), state = item.__reduce__()
        if id(item) in self.sorted_ids:
            raise RecursionError("the set is cyclic")
        self.sorted_ids.add(id(item))
        try:
            return item_type, (self.sort_elements(elements),), state
        finally:
            self.sorted_ids.remove(id(item))

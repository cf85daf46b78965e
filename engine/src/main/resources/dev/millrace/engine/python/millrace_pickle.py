"""Pickles values so that every attempt of a task writes the same bytes."""

import io
import pickle
import re

# Fixed, so that the shuffled bytes do not depend on the interpreter's default. Earlier protocols
# drop the fold of a datetime.
PICKLE_PROTOCOL = 4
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
        file = io.BytesIO()
        try:
            _SetSortingPickler(file, PICKLE_PROTOCOL).dump(value)
        except RecursionError:  # The elements of a cyclic set have no sort key.
            return data
        return file.getvalue()
    return data


class _SetSortingPickler(pickle._Pickler):  # The native pickler has no hook for sets.
    def reducer_override(self, item):
        if type(item) in (set, frozenset) and len(item) > 1:
            return type(item), (sorted(item, key=pickle_value),)
        return NotImplemented

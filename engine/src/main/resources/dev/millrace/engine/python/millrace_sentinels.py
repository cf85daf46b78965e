"""Keeps the identity of a job's constants, such as REFUND = object(), from map to reduce."""

import abc
import copyreg
import os
import pickle
import sys
import types

# Fixed, so that the shuffled bytes do not depend on the interpreter's default. Earlier protocols
# drop the fold of a datetime.
PICKLE_PROTOCOL = 4
_SCALAR_TYPES = {type(None), bool, int, float, str, bytes}
_MAX_DEPTH = 3
_MAX_CONTAINER_LENGTH = 1000  # A larger container holds data, not constants.


class Sentinels:
    """The objects without __eq__ that the job's own modules define when they are imported."""

    def __init__(self):
        self.directory = os.getcwd() + os.sep
        self.scanned_names = set()
        self.module_count = 0
        self.entries_by_id = {}  # Each has the object, so that its ID stays in use, and its path.
        self.reducers_by_type = {}
        self.class_names = set()

    def scan_modules(self):
        """Adds the constants of the modules that were imported since the previous call."""
        if len(sys.modules) != self.module_count:
            self.module_count = len(sys.modules)
            for name in sorted(sys.modules.keys() - self.scanned_names):
                self.scanned_names.add(name)
                if self._is_own_module(name):
                    self._scan_items(vars(sys.modules[name]).items(), (name,))

    def may_occur_in(self, data):
        self.scan_modules()
        return any(name in data for name in self.class_names) if self.class_names else False

    def _is_own_module(self, name):
        module = sys.modules.get(name)
        path = vars(module).get("__file__") if type(module) is type(sys) else None
        return type(path) is str and (name == "job" or path.startswith(self.directory)) and (
            "site-packages" not in path
        )

    def _scan_items(self, items, parent_path):
        for name, item in list(items):
            item_type, path = type(item), (*parent_path, name)
            if item_type in (dict, list) or issubclass(item_type, tuple):
                if (
                    len(path) <= _MAX_DEPTH
                    and len(item) <= _MAX_CONTAINER_LENGTH
                    and not _SCALAR_TYPES.issuperset(map(type, item.values() if item_type is dict else item))
                ):
                    children = item.items() if item_type is dict else enumerate(item)
                    self._scan_items([pair for pair in children if type(pair[0]) in (str, int)], path)
            elif item_type is types.SimpleNamespace:
                if len(path) <= _MAX_DEPTH:
                    self._scan_items(vars(item).items(), path)
            elif item_type in (type, abc.ABCMeta):
                if len(path) <= _MAX_DEPTH and self._is_own_module(item.__module__):
                    self._scan_items(vars(item).items(), path)
            elif item_type is object or self._is_plain_class(item_type):
                self.entries_by_id.setdefault(id(item), (item, path))
                self.reducers_by_type[item_type] = self._reduce_instance
                self.class_names.add(item_type.__name__.encode())

    def _is_plain_class(self, item_type):
        return (
            type(item_type) in (type, abc.ABCMeta)
            and item_type.__eq__ is object.__eq__
            and item_type.__reduce__ is object.__reduce__
            and item_type.__reduce_ex__ is object.__reduce_ex__
            and item_type not in copyreg.dispatch_table
            and self._is_own_module(item_type.__module__)
        )

    def _reduce_instance(self, item):
        reduced = item.__reduce_ex__(PICKLE_PROTOCOL)
        if id(item) not in self.entries_by_id or not _has_no_data(item, reduced[2]):
            return reduced
        path = self.entries_by_id[id(item)][1]
        return _load_sentinel, (path, pickle.dumps(item, PICKLE_PROTOCOL))


def _has_no_data(item, state):
    """Excludes what reduce may add to, such as ZERO = Totals(), which must arrive as a copy."""
    return state is None and all(
        name.startswith("__") or name == "_abc_impl" or type(value) is type(item) or hasattr(value, "__get__")
        for owner in type(item).__mro__
        for name, value in vars(owner).items()
    )


def _load_sentinel(path, data):
    """Returns the constant at path, or a copy of the emitted object if their states differ."""
    try:
        __import__(path[0])
        item = sys.modules[path[0]]
        for name in path[1:]:
            item = item[name] if isinstance(item, (dict, list, tuple)) else vars(item)[name]
        if pickle.dumps(item, PICKLE_PROTOCOL) == data:
            return item
    except (AttributeError, LookupError, TypeError, pickle.PicklingError):
        pass  # The job has assigned another object to that name.
    return pickle.loads(data)


SENTINELS = Sentinels()

"""Keeps the identity of a job's constants, such as REFUND = object(), from map to reduce."""

import abc
import copyreg
import functools
import os
import pickle
import sys
import types

# Fixed, so that the shuffled bytes do not depend on the interpreter's default. Earlier protocols
# drop the fold of a datetime.
PICKLE_PROTOCOL = 4
_SCALAR_TYPES = {type(None), bool, int, float, str, bytes}
_IMMUTABLE_MODULES = {"datetime", "decimal", "fractions"}
_CONSTRUCTOR_NAMES = {"__init__", "__new__", "__post_init__"}
_ANY_ATTRIBUTE = "*"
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
        self.source_paths = []
        self.loaded_constants = {}  # By path: each constant that reduce has received, and its pickle.

    def scan_modules(self):
        """Adds the constants of the modules that were imported since the previous call."""
        if len(sys.modules) != self.module_count:
            self.module_count = len(sys.modules)
            for name in sorted(sys.modules.keys() - self.scanned_names):
                self.scanned_names.add(name)
                if self._is_own_module(name):
                    self.source_paths.append(os.path.join(self.directory, sys.modules[name].__file__))
                    self._scan_items(vars(sys.modules[name]).items(), (name,))

    def may_occur_in(self, data):
        self.scan_modules()
        return any(name in data for name in self.class_names) if self.class_names else False

    def load_constant(self, path, data):
        """Returns the constant at path, or a copy if that has another state or may be modified."""
        try:
            __import__(path[0])
            item = sys.modules[path[0]]
            for name in path[1:]:
                item = item[name] if isinstance(item, (dict, list, tuple)) else vars(item)[name]
            is_same = pickle.dumps(item, PICKLE_PROTOCOL) == data
        except (AttributeError, LookupError, TypeError, pickle.PicklingError):
            is_same = False  # The job has assigned another object to that name.
        if not is_same or (path not in self.loaded_constants and self._may_be_modified(item)):
            return pickle.loads(data)
        self.loaded_constants[path] = item, data
        return item

    def check_constants(self):
        """Raises ValueError if values that were one object have been modified as if they were copies."""
        for path, (item, data) in self.loaded_constants.items():
            if pickle.dumps(item, PICKLE_PROTOCOL) != data:
                name = ".".join(map(str, path))
                raise ValueError(f"the constant {name} was received as a value and modified; emit a copy")

    def _may_be_modified(self, item):
        """An accumulator such as ZERO = Totals() must arrive as a copy."""
        if type(item) is object:
            return False
        self.scan_modules()
        for names in map(_list_assigned_attributes, self.source_paths):
            if any(name == _ANY_ATTRIBUTE or hasattr(item, name) for name in names):
                return True
        return False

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
        if id(item) not in self.entries_by_id or not _has_only_scalars(reduced[2]):
            return reduced
        path = self.entries_by_id[id(item)][1]
        return _load_sentinel, (path, pickle.dumps(item, PICKLE_PROTOCOL))


def _has_only_scalars(state):
    """The state of an instance with slots is a pair of dicts."""
    parts = state if type(state) is tuple else (state,)
    return all(_is_immutable(tuple(part.values()) if type(part) is dict else part) for part in parts)


def _is_immutable(item):
    if type(item) is tuple:
        return all(map(_is_immutable, item))
    return type(item) in _SCALAR_TYPES or type(item).__module__ in _IMMUTABLE_MODULES


@functools.lru_cache(maxsize=None)
def _list_assigned_attributes(source_path):
    """Returns the attributes to which a module's functions assign, other than its constructors."""
    import ast  # Deferred: few jobs emit such a constant.

    try:
        with open(source_path, "rb") as file:
            tree = ast.parse(file.read())
    except (OSError, SyntaxError, ValueError):
        return {_ANY_ATTRIBUTE}
    names = set()
    for function in ast.walk(tree):
        if isinstance(function, ast.FunctionDef) and function.name not in _CONSTRUCTOR_NAMES:
            for node in ast.walk(function):
                if isinstance(node, ast.Attribute) and not isinstance(node.ctx, ast.Load):
                    names.add(node.attr)
                elif isinstance(node, ast.Name) and node.id == "setattr":
                    names.add(_ANY_ATTRIBUTE)
    return names


def _load_sentinel(path, data):
    return SENTINELS.load_constant(path, data)


SENTINELS = Sentinels()

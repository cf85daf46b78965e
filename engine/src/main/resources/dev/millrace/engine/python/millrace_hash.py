"""Makes hash(None), and so the order of sets with None, the same in every process."""

import os
import sys

# The index of tp_hash among the pointer-sized fields that follow a type's object header.
_HASH_SLOT_INDEX = 13
_RESTART_OPTION = "millrace_deferred_site"


def pin_none_hash():
    """Gives None a constant hash. CPython before 3.12 uses its address, and has no option for it.

    A table that already holds None would be corrupt afterwards, and site can import any module.
    So the calling script starts again with -S, and imports site after the change. A script that
    runs inside a launcher keeps the address.
    """
    if sys.version_info >= (3, 12) or sys.implementation.name != "cpython":
        return
    if sys._xoptions.pop(_RESTART_OPTION, False):
        _replace_hash_slot()
        _import_site()
    elif sys._getframe(1).f_back is None:
        _restart_without_site()


def _restart_without_site():
    if os.path.realpath(sys.executable) == os.path.realpath("/proc/self/exe"):
        with open("/proc/self/cmdline", "rb") as file:
            arguments = file.read().split(b"\0")[1:-1]
        os.execv(sys.executable, [sys.executable, "-S", "-X", _RESTART_OPTION, *arguments])


def _replace_hash_slot():
    """Installs PyObject_Not, which returns 1 for None, if the slot holds the expected function."""
    try:
        import ctypes

        address_hash, constant_hash = (
            ctypes.cast(ctypes.pythonapi[name], ctypes.c_void_p).value
            for name in ("_Py_HashPointer", "PyObject_Not")
        )
    except (AttributeError, ImportError):
        return
    offset = object.__basicsize__ + _HASH_SLOT_INDEX * ctypes.sizeof(ctypes.c_void_p)
    slot = ctypes.c_void_p.from_address(id(type(None)) + offset)
    if slot.value == address_hash:
        slot.value = constant_hash
        ctypes._reset_cache()  # It has None as a key.


def _import_site():
    """Also clears sys.flags.no_site, which multiprocessing would pass on to its children."""
    import collections

    flags = {
        name: getattr(sys.flags, name)
        for name, member in vars(type(sys.flags)).items()
        if hasattr(member, "__set__")
    }
    sys.flags = collections.namedtuple("flags", flags)(**{**flags, "no_site": 0})
    __import__("site")

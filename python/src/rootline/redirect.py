"""Puts a wrapper around a built-in function for everyone who holds it, even a call that has looked it up.

Replacing its name would miss those, and the functions that end a process have no hook. So the object itself
moves to a subclass whose `__call__` is the wrapper. Its fields stay as they are, and with them its hash.
"""

import ctypes
import sys
from collections.abc import Callable
from ctypes import c_ulong, c_void_p, py_object
from types import BuiltinFunctionType
from typing import Any

Function = Callable[..., Any]

#: Where an object has `ob_type`, and a class `tp_flags`. That is not stable, so `redirect` checks it.
_CLASS_AT = object.__basicsize__ - ctypes.sizeof(c_void_p)
_FLAGS_AT = object.__basicsize__ + 19 * ctypes.sizeof(c_void_p)
_MAY_HAVE_SUBCLASSES = 1 << 10


def redirect(function: Any, wrap: Callable[[Function], Function]) -> bool:
    """From now on `function` does `wrap(original)`. Says whether this has worked."""
    base = type(function)
    if sys.implementation.name != "cpython" or not issubclass(base, BuiltinFunctionType):
        return False
    its_class = c_void_p.from_address(id(function) + _CLASS_AT)
    flags = c_ulong.from_address(id(base) + _FLAGS_AT)
    if (its_class.value, flags.value) != (id(base), base.__flags__):
        return False
    members = {
        "__call__": staticmethod(wrap(function.__call__)),
        "__doc__": function.__doc__,
        "__module__": function.__module__,
        "__slots__": (),
    }
    flags.value |= _MAY_HAVE_SUBCLASSES
    try:
        subclass = type(type(function).__name__, (base,), members)
    finally:
        flags.value &= ~_MAY_HAVE_SUBCLASSES
    for kept in (function, subclass):  # For good, since the last destructors may call it.
        ctypes.pythonapi["Py_IncRef"](py_object(kept))
    its_class.value = id(subclass)
    return True

"""Puts a wrapper around a built-in function for everyone who holds it, even a call that has looked it up.

Replacing its name would miss those, and the functions that end a process have no hook. So the object itself
is changed. CPython calls `definition.code(self, arguments, count, names)`, which is also the signature of
`PyObject_Vectorcall`. With that as the code, the call goes to `self`.
"""

import ctypes
import gc
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from ctypes import c_char_p, c_int, c_void_p, py_object
from types import BuiltinFunctionType, ModuleType
from typing import Any

Function = Callable[..., Any]

_METH_FASTCALL_KEYWORDS = 0x82


class _Definition(ctypes.Structure):
    """`PyMethodDef`, which is in the stable ABI."""

    _fields_ = (("name", c_char_p), ("code", c_void_p), ("flags", c_int), ("doc", c_char_p))


#: The pointers of a `PyCFunctionObject`, behind its header. That is not stable, so `_pointers` checks it.
_DEFINITION, _SELF, _MODULE, _WEAK_REFERENCES, _VECTORCALL = range(5)
_Pointers = c_void_p * 5


class _Owner(ModuleType):
    """A function that belongs to a module is still printed and pickled by its name."""

    wrapper: Function

    def __call__(self, /, *arguments: Any, **named: Any) -> Any:
        return self.wrapper(*arguments, **named)


def redirect(function: Any, wrap: Callable[[Function], Function]) -> bool:
    """From now on `function` does `wrap(original)`. Says whether this has worked."""
    if (pointers := _pointers(function)) is None:
        return False
    new = ctypes.PYFUNCTYPE(py_object, c_void_p, py_object, py_object)(
        ("PyCFunction_NewEx", ctypes.pythonapi)
    )
    original: Function = new(pointers[_DEFINITION], function.__self__, function.__module__)
    definition = _Definition.from_buffer_copy(_Definition.from_address(pointers[_DEFINITION]))
    definition.code = ctypes.cast(ctypes.pythonapi["PyObject_Vectorcall"], c_void_p)
    definition.flags = _METH_FASTCALL_KEYWORDS
    owner = _Owner(function.__module__)
    owner.wrapper = wrap(original)
    model = new(ctypes.addressof(definition), owner, function.__module__)
    if (changed := _pointers(model)) is None:
        return False
    for kept in (definition, owner):  # For good, since `function` is about to point to them.
        ctypes.pythonapi["Py_IncRef"](py_object(kept))
    # One step. Without the global lock, only a call that begins in these nanoseconds could see a part of it.
    pointers[:] = [*changed[:_MODULE], *pointers[_MODULE:_VECTORCALL], changed[_VECTORCALL]]
    return True


@contextmanager
def rehashing(functions: list[Function]) -> Iterator[None]:
    """A function is hashed by what it points to, so sets and dicts must take a redirected one in anew."""
    tables = [each for each in gc.get_referrers(*functions) if type(each) in (set, dict)]
    tables = [table for table in tables if any(function in table for function in functions)]
    yield
    for table in tables:
        entries = list(table.items() if type(table) is dict else table)
        table.clear()
        table.update(entries)


def _pointers(function: object) -> Any:
    if sys.implementation.name != "cpython" or type(function) is not BuiltinFunctionType:
        return None
    header, kind = object.__basicsize__, BuiltinFunctionType
    pointers = _Pointers.from_address(id(function) + header)
    is_as_expected = (
        kind.__basicsize__ == header + ctypes.sizeof(pointers)
        and kind.__weakrefoffset__ == header + _WEAK_REFERENCES * ctypes.sizeof(c_void_p)
        and pointers[_SELF:_WEAK_REFERENCES] == [id(function.__self__), id(function.__module__)]
    )
    return pointers if is_as_expected else None

"""Wraps a function where `redirect` cannot: in modules' names, in closures and in default arguments."""

import gc
import sys
from collections.abc import Callable
from types import CellType, FunctionType, ModuleType
from typing import Any

Function = Callable[..., Any]


def replace_references(old: Function, wrap: Callable[[Function], Function]) -> None:
    holders = gc.get_referrers(old)  # Before the wrapper is among them.
    holders += gc.get_referrers(*[each for each in holders if type(each) in (tuple, dict)])
    _replace(holders, id(old), wrap(old))


def _replace(holders: list[Any], old_id: int, new: Function) -> None:
    def replace_values(names: dict[str, Any]) -> None:
        names.update({name: new for name, value in names.copy().items() if id(value) == old_id})

    for module in sys.modules.copy().values():
        if issubclass(type(module), ModuleType):
            replace_values(object.__getattribute__(module, "__dict__"))  # `vars` would load a lazy module.
    for holder in holders:
        if type(holder) is CellType and id(holder.cell_contents) == old_id:
            holder.cell_contents = new
        elif type(holder) is FunctionType:
            replace_values(holder.__kwdefaults__ or {})
            if old_id in map(id, defaults := holder.__defaults__ or ()):
                holder.__defaults__ = tuple(new if id(each) == old_id else each for each in defaults)

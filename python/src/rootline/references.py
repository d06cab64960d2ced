"""Wraps a function where `redirect` cannot: in modules' names, closures, default arguments and calls."""

import dis
import gc
import sys
from collections.abc import Callable
from types import CellType, FrameType, FunctionType, ModuleType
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


def precede_pending_call(ends: list[Function], before: Callable[[], None]) -> None:
    """In `os._exit(work())` the function is on the interpreter's stack, where only a profiler sees it."""

    def profile(_frame: FrameType, event: str, called: object) -> None:
        if event == "c_call" and called in ends:
            before()

    frame: FrameType | None = sys._getframe()
    while frame and not _is_in_arguments(frame, ends):
        frame = frame.f_back
    if frame and not sys.getprofile():
        sys.setprofile(profile)


def _is_in_arguments(frame: FrameType, ends: list[Function]) -> bool:
    """Whether it has loaded one of them, for a call that is yet to come."""
    names = {name for name, value in frame.f_globals.copy().items() if id(value) in map(id, ends)}
    names |= {end.__name__ for end in ends}
    if names.isdisjoint(frame.f_code.co_names):
        return False
    loaded, to_call = set[object](), set[object]()
    for step in dis.get_instructions(frame.f_code):
        start = step.positions and (step.positions.lineno, step.positions.col_offset)
        if step.offset < frame.f_lasti and step.opcode in dis.hasname and step.argval in names:
            loaded.add(start)
        elif step.offset > frame.f_lasti and step.opname.startswith("CALL"):
            to_call.add(start)
    return bool(loaded & to_call)

"""A hook for C's `exit`, by which a fuzzer's engine ends the process without running Python's exit hooks.

C would also call it after Python has shut down, and crash. So it is withdrawn before then, which glibc allows
and musl does not. journal/python-as-a-guest.md has the reasons for each step.
"""

import atexit
from collections.abc import Callable
from contextlib import suppress
from typing import Any

_is_hooked = False


def hook(call: Callable[[], None]) -> None:
    """C runs its hooks last to first. So whatever `call` needs of Arrow must have been used before this."""
    if not _is_hooked:
        with suppress(ImportError, OSError):  # Without `ctypes`, or without glibc.
            import ctypes

            libc = ctypes.PyDLL("libc.so.6")
            if hasattr(libc, "gnu_get_libc_version"):
                atexit.register(id, _Hook(ctypes, libc, call))


class _Hook:
    """Only `atexit` holds it, and drops it before Python shuts down, even if it was added too late."""

    def __init__(self, ctypes: Any, libc: Any, call: Callable[[], None]) -> None:
        global _is_hooked
        _is_hooked = True
        self._callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: call() if _is_hooked else None)
        self._owner, self._run_and_withdraw = ctypes.c_void_p(id(self)), libc["__cxa_finalize"]
        libc["__cxa_atexit"](self._callback, None, self._owner)

    def __del__(self) -> None:
        global _is_hooked
        _is_hooked = False
        self._run_and_withdraw(self._owner)

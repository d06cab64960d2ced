"""A hook for C's `exit`, by which a fuzzer's engine ends the process without running Python's exit hooks.

It must not reach Python after that has shut down, nor in a child that C has forked, where Python's lock may
belong to a thread that is gone. So C has to decide, and the client has no compiled code. It borrows glibc's
`obstack_free`, which calls back for an obstack that has a chunk, and does nothing for one that is all zeros.
That obstack lies in a page which the kernel clears in every child.

    exit -> __cxa_finalize(page) -> obstack_free(page, 0) -> the callback

journal/python-at-the-exit-of-c.md has the reasons for each step.
"""

import atexit
import mmap
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from weakref import ref

from rootline.host import os, thread

_MADV_WIPEONFORK = 18

_hook: "Callable[[], _Hook | None]" = lambda: None  # noqa: E731


def hook(call: Callable[[], None]) -> None:
    """Sets it if this process has none, and moves it before C's other hooks."""
    global _hook
    with suppress(ImportError, OSError, AttributeError):  # Without `ctypes`, or without glibc.
        if not (current := _hook()) or current.pid != os.getpid():
            import ctypes

            atexit.register(id, current := _Hook(ctypes, call))
            _hook = ref(current)
        current.go_first()


def precede_thread_hooks() -> None:
    """For the main thread, once a library has added a hook of its own to it."""
    if (current := _hook()) and current.pid == os.getpid():
        current.is_first_on_main_thread = False
        current.go_first()


class _Hook:
    """Only `atexit` holds it, and drops it before Python shuts down, even if it was added too late."""

    _withdraw: Callable[[], object] = int

    def __init__(self, ctypes: Any, call: Callable[[], object]) -> None:
        self.pid = pid = os.getpid()
        self._libc = libc = ctypes.PyDLL("libc.so.6")
        libc.gnu_get_libc_version()
        # Never unmapped, since C reads it after Python has gone.
        libc.mmap.restype, size = ctypes.c_ssize_t, ctypes.c_size_t(mmap.PAGESIZE)
        rights, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        if (address := libc.mmap(None, size, rights, flags, -1, ctypes.c_long(0))) == -1:
            raise MemoryError
        self._page = page = ctypes.c_void_p(address)
        libc.madvise(page, size, _MADV_WIPEONFORK)  # Before Linux 4.14, only the process id tells a child.
        self._callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda _: os.getpid() == pid and call())
        libc._obstack_begin(page, 0, 0, libc.malloc, self._callback)
        self._withdraw = lambda: libc.memset(page, 0, size)
        libc["__cxa_atexit"](libc.obstack_free, page, page)
        self.is_first_on_main_thread = False

    def go_first(self) -> None:
        """C runs the ending thread's hooks, and then the others from last to first. Arrow adds its
        destructors at first use. Any thread but the main one would also run its hooks when it just ends."""
        run = self._libc["__cxa_finalize"]
        self._libc["__cxa_atexit"](run, self._page, None)
        if thread.get_native_id() == self.pid and not self.is_first_on_main_thread:
            self.is_first_on_main_thread = True
            self._libc["__cxa_thread_atexit_impl"](run, self._page, run)

    def __del__(self) -> None:
        self._withdraw()

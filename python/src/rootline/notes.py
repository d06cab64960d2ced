"""How a worker, whose status a pool ignores, tells the program's first process of a loss.

A note is an empty file named `ADDRESSEE-PID-BIRTH-TOPIC`. The first process fails at its end if one is left.
If it never imports the client, its `lookout` runs this file instead, which so imports none of the others.
"""

import hashlib
import itertools
import multiprocessing
import os
import sys
from contextlib import suppress
from pathlib import Path

WORKERS_LOSS = "the worker {} may have lost nodes or their hand-overs"
#: The topic of a loss that is certain. Any other is an unsaved batch, which a live worker may yet save.
LOST = "lost"
#: The addressee for a worker that was started before the first process imported the client.
_IMPORTER = "importer"
_IMPORTED_BY = os.getpid()
#: Not `tempfile.gettempdir`, which takes a lock that SIGTERM's handler could find held.
_TEMPORARY = str(Path(os.environ.get("TMPDIR") or os.environ.get("TEMP") or "/tmp").absolute())


def is_worker() -> bool:
    # A spawned worker has no parent yet while it imports the main module.
    is_starting = getattr(multiprocessing.current_process(), "_inheriting", False)
    return is_starting or multiprocessing.parent_process() is not None


def has_reader() -> bool:
    """Whether the first process is known to have imported the client."""
    return _address()[0] != _IMPORTER


def leave(topic: str) -> Path | None:
    """In the first of the folders that takes it."""
    if is_worker():
        name = f"{_address()[0]}-{os.getpid()}-{_birth(os.getpid())}-{topic}"
        for folder in _folders():
            with suppress(OSError):
                folder.mkdir(mode=0o700, exist_ok=True)
                (folder / name).touch()
                return folder / name
    return None


def take() -> set[str]:
    """The process ids of this process's workers, and of theirs, that have lost nodes."""
    losers = set[str]()
    for folder in () if is_worker() else _folders():
        with suppress(OSError):
            losers.update(filter(None, map(_take, list(folder.iterdir()))))
            folder.rmdir()
    return losers


class UnsavedNotes:
    """A note for each unsaved batch of a writer that SIGTERM would end unseen, since it has no handler."""

    _numbers = itertools.count()

    def __init__(self) -> None:
        self.are_needed = False
        self._first_ids: dict[Path, int] = {}

    def leave(self, first_id: int) -> Path | None:
        note = leave(str(next(self._numbers))) if self.are_needed else None
        if note:
            self._first_ids[note] = first_id
        return note

    def withdraw(self, note: Path | None) -> None:
        if note:
            with suppress(OSError):
                note.unlink()
            self._first_ids.pop(note, None)

    def withdraw_before(self, end: float) -> None:
        for note, first_id in self._first_ids.copy().items():
            if first_id < end:
                self.withdraw(note)


def _take(note: Path) -> str | None:
    with suppress(OSError, ValueError):
        addressee, pid, birth, topic = note.name.split("-")
        is_mine = addressee == _address()[0] or (addressee == _IMPORTER and os.getpid() == _IMPORTED_BY)
        # This process looks again once it has waited for its children.
        is_child = int(pid) in (child.pid for child in multiprocessing.active_children())
        may_save = topic != LOST and birth and birth == _birth(int(pid))
        if is_mine and not (is_child or may_save):
            note.unlink()
            return pid
    return None


def _birth(pid: int) -> str:
    """What tells a live process from others that had its id. Empty if it has ended, or without `/proc`."""
    with suppress(OSError, ValueError):
        state, *fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        return "" if state in b"ZX" else fields[18].decode()
    return ""


def _folders() -> list[Path]:
    # The key is random unless the program sets it, and a worker has it even while it imports the main module.
    program = hashlib.sha256(b"rootline" + multiprocessing.current_process().authkey).hexdigest()
    places = dict.fromkeys([_address()[1], "/tmp", "/var/tmp", "/dev/shm", _TEMPORARY])
    return [Path(place, f"rootline-{program[:32]}") for place in places]


def _address() -> tuple[str, str]:
    """The first process's name and its temporary folder."""
    is_starting = is_worker() and not multiprocessing.parent_process()
    return (None if is_starting else _inherited().get("rootline")) or (_IMPORTER, "/tmp")


def _inherited() -> dict[str, tuple[str, str]]:
    """Every start method copies these settings to a worker, and to no other program."""
    settings: dict[str, tuple[str, str]] = vars(multiprocessing.current_process())["_config"]
    return settings


def _take_an_address() -> None:
    if not is_worker():
        _inherited()["rootline"] = f"{os.getpid()}.{_birth(os.getpid())}", _TEMPORARY


def _fail_if_any_is_left() -> None:
    if losers := take():
        for output in (sys.stdout, sys.stderr):
            with suppress(Exception):
                output.flush()
        for pid in losers:
            with suppress(OSError):
                os.write(2, f"rootline: {WORKERS_LOSS.format(pid)}\n".encode())
        os._exit(1)


if __name__ == "__main__":
    _fail_if_any_is_left()
else:
    _take_an_address()
    if hasattr(os, "register_at_fork"):
        # A plain fork answers only for its own workers.
        os.register_at_fork(after_in_child=_take_an_address)

"""The held paths on disk, which one user's processes share. The Rust client's `disk.rs` uses the same files.

    TREE-QUERY-KEYS-FAMILY-TAG-CHECK.arrows   a path, as an Arrow stream
    TREE-QUERY-RANDOM.part                    one that is being written
    TREE-QUERY.first                          empty; locked while its first path is fetched, or any is written

`docs/internals/formats.md` defines the fields. A file is whole before it gets its name, and is never changed.
So processes need no lock, and nothing is synced: what a crash has damaged fails its check. Every failure here
only means that a path is fetched.
"""

import hashlib
import io
import os as programs_os
import re
import stat
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple, Self
from weakref import WeakValueDictionary, finalize

import pyarrow as pa

from rootline.bell import sleep
from rootline.decoding import SENT_SCHEMA, decode_in_place
from rootline.errors import BadRequest, IncompleteReply
from rootline.host import os, time

with suppress(ImportError):  # On Windows, which has no such cache.
    import fcntl
    import resource

DEFAULT_BYTES = 1 << 30
#: Every listing takes longer with more.
MOST_FILES = 512
#: More are never offered.
PATHS_OF_A_SORT = 6
#: A record batch has about so many bytes, decoded.
BATCH_BYTES = 1 << 20
GLANCE_S = 0.01
#: For a first path that keeps arriving. The largest usual one takes that long at 10 Mbit/s.
LONGEST_WAIT_S = 15.0

_OURS = re.compile(r"[0-9a-f]{32}-[0-9a-f]{32}(-.*\.arrows|-.*\.part|\.first)")
_PATH = re.compile(
    r"(\w{32})-(\w{32})-([01])-([0-9a-f]{1,16})-([\w.]{1,100})-([0-9a-f]{8})\.arrows", re.ASCII
)


class Sort(NamedTuple):
    """A tree of one cluster and a query, as files name them."""

    tree: str
    query: str
    #: Its paths have every node with its key.
    has_keys: bool

    @classmethod
    def of(cls, urls: Sequence[str], tree: str, query: str, has_keys: bool) -> Self:
        pairs = sorted(query.replace("%2C", ",").split("&"))
        return cls(_hash(f"1 {','.join(sorted(urls))} {tree}"), _hash("&".join(pairs)), has_keys)


@dataclass(frozen=True)
class Entry:
    """A file's name."""

    sort: Sort
    family: int
    tag: str
    check: int = 0

    @classmethod
    def parse(cls, name: str) -> Self | None:
        if not (found := _PATH.fullmatch(name)):
            return None
        tree, query, keys, family, tag, check = found.groups()
        return cls(Sort(tree, query, keys == "1"), int(family, 16), tag, int(check, 16))

    @property
    def stem(self) -> str:
        return f"{self.sort.tree}-{self.sort.query}-{self.sort.has_keys:d}-{self.family:x}-{self.tag}"

    @property
    def name(self) -> str:
        return f"{self.stem}-{self.check:08x}.arrows"

    def checked(self, content_crc: int) -> Self:
        return replace(self, check=zlib.crc32(self.stem.encode(), content_crc))


class SharedFile:
    """It is closed after the last query lets go of it. During a `__del__`, threads could still find it."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        finalize(self, os.close, descriptor).atexit = False


#: The files that queries are offering. Hundreds at once could not each have their own.
_offered = WeakValueDictionary[Path, SharedFile]()


@dataclass(frozen=True)
class DiskCache:
    folder: Path
    most_bytes: int

    @classmethod
    def from_environment(cls) -> Self | None:
        named, size = (programs_os.environ.get(f"ROOTLINE_PATH_CACHE{end}", "") for end in ("", "_BYTES"))
        if named == "off" or programs_os.name != "posix":
            return None
        if named and not named.startswith("/"):
            raise BadRequest("ROOTLINE_PATH_CACHE must be off, or an absolute path")
        if not re.fullmatch("[0-9]{0,19}", size):
            raise BadRequest("ROOTLINE_PATH_CACHE_BYTES must be a whole number of bytes")
        caches, home = (programs_os.environ.get(name, "") for name in ("XDG_CACHE_HOME", "HOME"))
        folders = Path(named), Path(caches, "rootline/paths"), Path(home, ".cache/rootline/paths")
        folder, most_bytes = next(filter(Path.is_absolute, folders), None), int(size or DEFAULT_BYTES)
        return cls(folder, most_bytes) if folder and most_bytes else None

    def list(self, sort: Sort) -> Sequence[Entry] | None:
        """The paths of this sort's tree, the most recently used first. `None` if the folder is unusable."""
        try:
            self.folder.mkdir(0o700, parents=True, exist_ok=True)
            _require_own(os.stat(self.folder))
            if len(names := self._names()) > MOST_FILES:
                self._trim(0)
        except OSError:
            return None
        files = self._newest_first(name for name in names if name.startswith(sort.tree))
        return [entry for name, _ in files if (entry := Entry.parse(name))]

    @contextmanager
    def turn(self, sort: Sort, patience_s: float = 0) -> Iterator[bool]:
        """Says whether this process holds the sort's lock.

        With a time to wait, it takes the lock only if nobody has asked for the sort lately, and otherwise
        waits for whoever has it, until that has stood still for so long.
        """
        is_mine = False
        with ExitStack() as held:
            with suppress(OSError):
                is_first = self._claim_first(sort, held)
                if not is_first:
                    # NFS locks a file only if it is open for writing.
                    file = held.enter_context(io.FileIO(self._open(_first_of(sort), os.O_RDWR), "r+"))
                    if patience_s:
                        _wait_for(file, patience_s)
                    else:
                        _lock(file, held)
                is_mine = is_first or not patience_s
            yield is_mine

    def note_progress(self, sort: Sort) -> None:
        """Tells those who wait for this first path that it is arriving."""
        with suppress(OSError):
            os.utime(self.folder / _first_of(sort))

    def _claim_first(self, sort: Sort, held: ExitStack) -> bool:
        """The file is locked before it has its name, so that nobody finds it free."""
        if os.access(self.folder / _first_of(sort), os.F_OK):
            return False
        _lock(held.enter_context(self._create(part := _new_part(sort))), held)
        try:
            os.link(self.folder / part, self.folder / _first_of(sort))
        except FileExistsError:
            return False
        finally:
            self.remove(part)
        return True

    def open(self, entries: Iterable[Entry], held: ExitStack) -> dict[Entry, SharedFile]:
        """They can then be read even if another process deletes them."""
        files: dict[Entry, SharedFile] = {}
        held.callback(files.clear)
        for entry in entries:
            with suppress(OSError):
                path = self.folder / entry.name
                files[entry] = _offered.get(path) or _offered.setdefault(
                    path, SharedFile(self._open(entry.name, os.O_RDONLY))
                )
        return files

    def read(self, entry: Entry, file: SharedFile, renewed_tag: str) -> tuple[pa.Table, Entry] | None:
        """Marks it as used, and names it by its renewed tag. A damaged one is deleted."""
        try:
            _require_own(about := os.fstat(file.descriptor))
            content = os.pread(file.descriptor, min(about.st_size, self.most_bytes), 0)
            if entry != entry.checked(crc := zlib.crc32(content)):
                raise OSError("damaged")
            nodes = decode_in_place(content)
        except MemoryError:
            return None
        except (OSError, IncompleteReply):
            self.remove(entry.name)
            return None
        renewed = replace(entry, tag=renewed_tag).checked(crc)
        with suppress(OSError):
            os.utime(self.folder / entry.name)
            if renewed != entry and Entry.parse(renewed.name):
                os.rename(self.folder / entry.name, self.folder / renewed.name)
                entry = renewed
        return nodes, entry

    def write(self, entry: Entry, nodes: pa.Table) -> bool:
        """The tag is the server's text, so it is not trusted to make a name."""
        if not Entry.parse(entry.name) or nodes.nbytes > self.most_bytes:
            return False
        try:
            content = encode(nodes)
        except (pa.ArrowException, MemoryError):
            return False
        if len(content) > self.most_bytes:
            return False
        # Passing `ulimit -f` can end the process.
        if 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[0] < len(content):
            return False
        part = _new_part(entry.sort)
        try:
            self._trim(len(content))
            with io.BufferedWriter(self._create(part)) as file:
                file.write(content)
            os.rename(self.folder / part, self.folder / entry.checked(zlib.crc32(content)).name)
            for old in [each for each in self.list(entry.sort) or () if each.sort == entry.sort][
                PATHS_OF_A_SORT:
            ]:
                self.remove(old.name)
            self._trim(0)  # Others may have written meanwhile.
        except OSError:
            self.remove(part)
            return False
        return True

    def remove(self, name: str) -> None:
        with suppress(OSError):
            os.unlink(self.folder / name)

    def _trim(self, used: int) -> None:
        """Deletes what was used the longest ago, until so many more bytes fit."""
        for number, (name, about) in enumerate(self._newest_first(self._names())):
            used += about.st_size
            if used > self.most_bytes or number >= MOST_FILES // 4 * 3:
                self.remove(name)

    def _names(self) -> Sequence[str]:
        """Only ours, since the folder may hold the user's other files."""
        return [name for name in os.listdir(self.folder) if _OURS.fullmatch(name)]

    def _newest_first(self, names: Iterable[str]) -> Sequence[tuple[str, programs_os.stat_result]]:
        files = []
        for name in names:
            with suppress(OSError):
                if stat.S_ISREG((about := os.lstat(self.folder / name)).st_mode):
                    files.append((name, about))
        return sorted(files, key=lambda file: -file[1].st_mtime_ns)

    def _create(self, name: str) -> io.FileIO:
        return io.FileIO(os.open(self.folder / name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w")

    def _open(self, name: str, mode: int) -> int:
        return os.open(self.folder / name, mode | os.O_NOFOLLOW | os.O_NONBLOCK)


def _hash(text: str) -> str:
    return hashlib.sha256(text.encode(errors="replace")).hexdigest()[:32]


def _require_own(about: programs_os.stat_result) -> None:
    if about.st_uid != os.geteuid() or about.st_mode & 0o022:
        raise PermissionError("others may write to it")


def _first_of(sort: Sort) -> str:
    return f"{sort.tree}-{sort.query}.first"


def _new_part(sort: Sort) -> str:
    return f"{sort.tree}-{sort.query}-{os.urandom(8).hex()}.part"


def _lock(file: io.FileIO, held: ExitStack) -> None:
    fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    held.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A forked child would keep it.


def _wait_for(lock: io.FileIO, patience_s: float) -> None:
    began = moved = time.monotonic()
    seen = None
    while time.monotonic() < min(moved + patience_s, began + LONGEST_WAIT_S) and _is_locked(lock):
        sleep(GLANCE_S)
        if (modified := os.fstat(lock.fileno()).st_mtime_ns) != seen:
            moved, seen = time.monotonic(), modified


def _is_locked(file: io.FileIO) -> bool:
    try:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    fcntl.flock(file, fcntl.LOCK_UN)
    return False


def encode(nodes: pa.Table) -> memoryview:
    """In batches of one size, since a path's end comes in many small ones.

    It is not compressed, since expanding it would take most of a query's CPU.
    """
    rows = max(1, len(nodes) * BATCH_BYTES // nodes.nbytes)
    with pa.ipc.new_stream(stream := pa.BufferOutputStream(), SENT_SCHEMA) as writer:
        for start in range(0, len(nodes), rows):
            writer.write_table(nodes.slice(start, rows).combine_chunks().cast(SENT_SCHEMA))
    return memoryview(stream.getvalue())

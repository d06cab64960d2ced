"""What the recorder and the checker share: a node's content, a path's digest, and the record's files.

A node has a name, such as `main/h0-17`: the life of a tree, and its key. Its events follow from that name, so
the record holds only names. Two lives of one tree have the same keys with other events.
"""

import base64
import functools
import hashlib
import json
import os
import random
import time
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Op = dict[str, Any]
Event = tuple[str, int, str]

PAD_CHARS = 20_000
#: The kinds of a path query, and whether it keeps only the nodes that have one.
FILTERS = [("log,fault,crash", False), ("fault,crash", False), ("fault,crash", True)]
now = time.monotonic


def key_of(name: str) -> str:
    return name.partition("/")[2]


@functools.cache
def small_events(name: str) -> list[Event]:
    dice = random.Random(name)
    events = [("log", dice.randrange(1000), dice.randbytes(dice.randrange(10, 40)).hex())]
    for _ in range(2):
        if dice.random() < 0.02:
            fault = {"type": dice.choice(["pause", "cut", "kill"]), "ms": dice.randrange(3000)}
            events.append(("fault", dice.randrange(1000), json.dumps(fault)))
    if dice.random() < 0.01:
        events.append(("crash", dice.randrange(1000), f"crash of {name}"))
    return events


def has_pad(name: str) -> bool:
    """A scan is spread over the query nodes only in a tree of over 48 MB."""
    return name.startswith("main/") and zlib.crc32(name.encode()) % 10 == 0


def events_of(name: str) -> list[Event]:
    if not has_pad(name):
        return small_events(name)
    pad = base64.b64encode(hashlib.shake_128(name.encode()).digest(PAD_CHARS * 3 // 4)).decode()
    return [("pad", 0, pad), *small_events(name)]


def json_events(name: str) -> list[Op]:
    return [{"kind": kind, "time": at, "body": body} for kind, at, body in events_of(name)]


def chain(above: str, depth: int, id: int, key: str, events: Iterable[Event]) -> str:
    """The digest of a path, from that of the rows above its last one."""
    return hashlib.blake2b(repr((above, depth, id, key, list(events))).encode(), digest_size=8).hexdigest()


def plain(events: list[Op]) -> list[Event]:
    """The events of a JSON or an Arrow reply."""
    return [
        (e["kind"], int(e["time"]), e["body"] if isinstance(e["body"], str) else e["body"].decode())
        for e in events
    ]


def digest(rows: Iterable[Op]) -> str:
    above = ""
    for row in rows:
        above = chain(above, row["depth"], int(row["id"]), row["key"], plain(row["events"]))
    return above


def record(folder: Path, op: str, start: float, **fields: Any) -> None:
    with (folder / f"record-{os.getpid()}.jsonl").open("a") as file:
        file.write(json.dumps({"op": op, "start": start, "end": now(), **fields}) + "\n")


def read_record(folder: Path) -> list[Op]:
    lines = (line for file in folder.glob("record-*.jsonl") for line in file.read_text().splitlines())
    return sorted(map(json.loads, lines), key=lambda op: op["start"])

"""One seeded tree with odd data, in Rootline and in DuckDB. DuckDB's tables hold what was sent."""

import json
import math
import random
import re
import threading
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import duckdb
import duckdb.func
import pyarrow as pa
import urllib3

import rootline

from .draw import Query

Rows = list[tuple[Any, ...]]

MOST_ROWS = 20_000
KINDS = {"log": 30, "fault": 20, "crash": 6, "pass": 6, "snap": 2, "ünï 漢": 1, "o'k": 1}
ODD = [
    "null",
    "[1,2,3]",
    "{}",
    "12",
    "a%b",
    "a_b",
    "a\\b",
    "a\\nb",
    "ß",
    "é",
    "a\nb",
    "😀",
    " ",
    "",
    "ABC",
    "abc",
]
#: JSON with half of an emoji, and with a deep field.
RARE = [
    json.dumps({"type": "cut", "text": "\ud83d"}),
    '{"type": "deep", "state": ' + "[" * 250 + "]" * 250 + "}",
]
NODE_TYPES: dict[str, pa.DataType] = {
    "id": pa.uint64(),
    "parent": pa.uint64(),
    "depth": pa.int64(),
    "key": pa.utf8(),
}
EVENT_TYPES = NODE_TYPES | {"seq": pa.int64(), "kind": pa.utf8(), "time": pa.int64(), "body": pa.utf8()}
SETUP = """
    SET threads = 1; SET memory_limit = '1GB'; SET integer_division = true; SET TimeZone = 'UTC';
    SET order_by_non_integer_literal = true;
    SET default_null_order = 'nulls_last_on_asc_first_on_desc';
    CREATE TABLE nodes AS FROM sent_nodes; CREATE TABLE events AS FROM sent_events;
    CREATE TABLE ancestry AS WITH RECURSIVE a (id, above) AS (
        SELECT id, id FROM nodes
        UNION ALL SELECT a.id, parent FROM a JOIN nodes n ON n.id = above WHERE parent IS NOT NULL) FROM a;
    CREATE MACRO path_to(x) AS TABLE FROM events WHERE id IN (SELECT above FROM ancestry a WHERE a.id = x);
    CREATE MACRO under(x) AS TABLE FROM events WHERE id IN (SELECT a.id FROM ancestry a WHERE above = x);
    CREATE MACRO nvl2(a, b, c) AS CASE WHEN a IS NOT NULL THEN b ELSE c END;
"""


class Verdict(NamedTuple):
    #: `same`, `different`, `refused`, `met a bug`, or why DuckDB is no judge.
    outcome: str
    remark: str = ""


def member(text: str, name: str) -> str | None:
    """`->>` by Python's parser, since DuckDB's refuses some valid JSON. A name of digits is an index."""
    try:
        whole = json.loads(text)
        value = whole[int(name) if isinstance(whole, list) else name]
    except (ValueError, LookupError, TypeError):
        return None
    return value if value is None or isinstance(value, str) else json.dumps(value)


def event(dice: random.Random) -> tuple[str, bytes, int | None]:
    kind, luck = dice.choices(list(KINDS), list(KINDS.values()))[0], dice.random()
    if luck < 0.04:
        body = b"\xff"
    elif luck < 0.25:
        body = dice.choice(ODD + RARE * 2).encode()
    elif kind == "fault":
        fields = {"type": dice.choice(["pause", "resume", "cut"]), "ms": dice.randrange(4000), "link": [1, 2]}
        body = json.dumps(fields).encode()
    else:
        body = f"{kind} {dice.choice(['abc', 'abd', 'xyz', 'é'])} {dice.randrange(20)}".encode()
    return kind, body, dice.choice([None, dice.randrange(4), dice.randrange(-50, 200)])


class Twins:
    def __init__(self, url: str, name: str, size: int, seed: int) -> None:
        self.url = f"{url}/v1/trees/{name}/sql"
        tree, dice = rootline.Client(url).create_tree(name, partitions=4), random.Random(seed)
        nodes: Rows = []
        events: Rows = []
        # Several writers, so that a child's id may be less than its parent's.
        while len(nodes) < size:
            with tree.writer() as w:
                for _ in range(1 + size // 4):
                    above = (
                        dice.choice(nodes[-dice.choice([1, 1, 3, 6, size]) :]) if nodes else (None, None, -1)
                    )
                    key = dice.choice([None, f"k{len(nodes)}", f"ü{len(nodes)}"])
                    own = [event(dice) for _ in range(dice.choice([0, 1, 1, 1, 2, 3]))]
                    nodes.append((w.append(above[0], own, key=key), above[0], above[2] + 1, key))
                    for seq, (kind, body, time) in enumerate(own):
                        events.append(
                            (*nodes[-1], seq, kind, time, None if body == b"\xff" else body.decode())
                        )
        self.ids: list[int] = [node[0] for node in nodes]
        self.sent = {"sent_nodes": (nodes, NODE_TYPES), "sent_events": (events, EVENT_TYPES)}
        self.duck = self.load()

    def load(self) -> duckdb.DuckDBPyConnection:
        duck = duckdb.connect()
        for table, (rows, types) in self.sent.items():
            columns = zip(zip(*rows, strict=True), types.values(), strict=True)
            duck.register(table, pa.table([pa.array(*column) for column in columns], names=list(types)))
        may_give_null = duckdb.func.FunctionNullHandling.SPECIAL
        duck.create_function("member", member, [str, str], str, null_handling=may_give_null)
        return duck.execute(SETUP)

    def in_duckdb(self, text: str, optimizer: str = "enable") -> Rows | str:
        """Or why there are none."""
        timer = threading.Timer(100, self.duck.interrupt)
        timer.start()
        try:
            self.duck.execute(f"PRAGMA {optimizer}_optimizer")
            rows = self.duck.execute(text).fetchmany(MOST_ROWS)
            return rows if len(rows) < MOST_ROWS else "too many rows"
        except duckdb.Error as error:
            if isinstance(error, duckdb.InternalException | duckdb.FatalException):
                self.duck = self.load()
            return str(error).partition("\n")[0]
        finally:
            timer.cancel()

    def in_rootline(self, text: str) -> Rows | str:
        headers = {"Accept": "application/vnd.apache.arrow.stream"}
        retries = urllib3.Retry(
            30, allowed_methods=None, status_forcelist=[429, 503], backoff_factor=0.1, backoff_max=2
        )
        reply = urllib3.request(
            "POST", self.url, body=text.encode(), headers=headers, retries=retries, timeout=300
        )
        if reply.status != 200:
            return str(reply.json()["error"]["message"])
        columns = pa.ipc.open_stream(reply.data).read_all().columns
        return list(zip(*(column.to_pylist() for column in columns), strict=True))

    def judge(self, query: Query) -> Verdict:
        if isinstance(right := self.in_duckdb(query.theirs), str):
            return Verdict("no judge", right)
        if isinstance(got := self.in_rootline(query.ours), str):
            return Verdict("met a bug" if re.search("met a bug|[Ii]nternal error", got) else "refused", got)
        if are_same(got, right, query.is_ordered):
            return Verdict("same")
        # DuckDB has bugs too.
        again = self.in_duckdb(query.theirs, "disable")
        if not isinstance(again, str) and are_same(got, again, query.is_ordered):
            return Verdict("same", "only without DuckDB's optimizer")
        ours, theirs = (Counter(map(plain, rows)) for rows in (got, right))
        extra, lacking = list(ours - theirs)[:3], list(theirs - ours)[:3]
        return Verdict("different", f"{len(got)} rows for {len(right)}, with {extra} and without {lacking}")


def plain(value: Any) -> Any:
    if isinstance(value, list | tuple):
        return tuple(map(plain, value))
    if isinstance(value, float) and math.isnan(value):
        return "NaN"
    return int(value) if isinstance(value, Decimal) and value == int(value) else value


def are_same(got: Rows, right: Rows, is_ordered: bool) -> bool:
    ours, theirs = (list(map(plain, rows)) for rows in (got, right))
    if ours == theirs or (not is_ordered and Counter(ours) == Counter(theirs)):
        return True

    def roughly(row: Sequence[Any]) -> tuple[str, list[float]]:
        exact = [None if isinstance(it, float) else it is None or str(it) for it in row]
        return str(exact), [round(it + 0.000123, 3) for it in row if isinstance(it, float)]

    def is_close(a: Any, b: Any) -> bool:
        are_floats = isinstance(a, float) and isinstance(b, float)
        return math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-4) if are_floats else bool(a == b)

    if not is_ordered:
        ours, theirs = (sorted(rows, key=lambda row: (roughly(row), str(row))) for rows in (ours, theirs))
    pairs = zip(ours, theirs, strict=False)
    return len(ours) == len(theirs) and all(len(a) == len(b) and all(map(is_close, a, b)) for a, b in pairs)

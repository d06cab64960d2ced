"""Judges a record against the promises. With --plant, it doctors the record in many ways, and must notice each.

python journal/promises/check.py FOLDER [--plant]
"""

import copy
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from math import inf
from pathlib import Path
from typing import Any

from common import FILTERS, PAD_CHARS, Op, chain, events_of, has_pad, key_of, read_record, small_events

#: Reads of a dropped tree may go on for so long.
DROP_SECONDS = 10
#: The digests of whole nodes, which are slow to make.
CONTENTS: dict[str, str] = {}


@dataclass
class Node:
    parent: str | None
    id: int | None
    sent: float
    #: When a client first knew that it is saved.
    saved: float = inf
    depth: int = 0


@dataclass
class Life:
    born: Op
    drop: Op | None = None
    backup: Op | None = None


def rows_of(name: str) -> list[tuple[str, int, str | None]]:
    """The kind, size and type of each event that the windows' queries read."""
    small = [
        (kind, len(body), json.loads(body)["type"] if kind == "fault" else None)
        for kind, _, body in small_events(name)[1:]
    ]
    return [("pad", PAD_CHARS, None)] * has_pad(name) + small


def has_crash(name: str) -> bool:
    return small_events(name)[-1][0] == "crash"


class Judge:
    def __init__(self, ops: list[Op]) -> None:
        self.ops, self.checks, self.broken = ops, Counter[str](), defaultdict[str, list[str]](list)
        self.lives = {op["life"]: Life(op) for op in self.each("born")}
        for op in self.each("drop", "backup"):
            setattr(self.lives[op["life"]], op["op"], op)
        self.nodes: dict[str, Node] = {}
        self.learn_nodes()
        self.main = {name: node for name, node in self.nodes.items() if name.startswith("main/")}
        self.check_export()
        self.check_writes()
        self.check_paths()
        self.check_sql()

    def each(self, *kinds: str) -> list[Op]:
        return [op for op in self.ops if op["op"] in kinds]

    def require(self, promise: str, held: object, op: Op, why: object = "") -> None:
        self.checks[promise] += 1
        if not held:
            self.broken[promise].append(f"{why} in {json.dumps(op)[:400]}")

    def learn_nodes(self) -> None:
        """A parent was always sent before its child, so the nodes are in the tree's order."""
        spooled = defaultdict[str, list[Node]](list)
        for op in self.each("append", "lines"):
            own = spooled[op["nodes"][0][0].partition("-")[0]]
            for name, parent, *id in op["nodes"]:
                depth = self.nodes[parent].depth + 1 if parent else 0
                self.nodes[name] = Node(parent, id[0] if id else None, op["start"], depth=depth)
                own.append(self.nodes[name])
            if op.get("resends"):  # A wait covers only its own connection.
                del own[: -len(op["nodes"])]
            if op.get("outcome") == "ok" or op.get("wait") == "saved" and op["reply"]["ok"]:
                for node in own:
                    node.saved = op["end"]
                own.clear()
        for node in reversed(self.nodes.values()):
            if node.parent:
                self.nodes[node.parent].saved = min(self.nodes[node.parent].saved, node.saved)

    def check_export(self) -> None:
        """The workers go on until each line is confirmed, so the tree has exactly what was sent."""
        [op] = self.each("export")
        found, place = defaultdict[str, list[list[Any]]](list), {"op": "export"}
        for row in op["nodes"]:
            found[f"main/{row[0]}"].append(row)
            self.require("nothing appears that was not sent", f"main/{row[0]}" in self.main, place, row)
        for name, node in self.main.items():
            who = "the agent's" if name.startswith("main/a") else "acknowledged"
            self.require(f"{who} nodes are there, once each", len(found[name]) == 1, place, name)
            for _, id, parent, depth, content in found[name][:1]:
                node.id = node.id or id
                if name not in CONTENTS:
                    CONTENTS[name] = chain("", 0, 0, "", events_of(name))
                wanted = node.id, node.parent and self.nodes[node.parent].id, node.depth, CONTENTS[name]
                self.require(f"{who} nodes are as sent", (id, parent, depth, content) == wanted, place, name)

    def check_writes(self) -> None:
        for op in self.each("append", "lines"):
            is_taken = op["reply"]["ok"] if op["op"] == "lines" else op["outcome"] == "ok"
            self.require("a correct node is never refused", is_taken, op, op.get("reply"))
        for op in self.each("wrong"):
            self.require(f"a wrong node gets `{op['wanted']}`", op["outcome"] == op["wanted"], op)
        for op in self.each("key"):
            self.require("a saved key is found at once", op["ids"] == [self.nodes[op["name"]].id], op)
        for op in self.each("agent ended"):
            # A refusal of a wrong line may be unreported, and the last line may be cut.
            self.require("an agent ends with a documented status", op["status"] in (0, 1, 75, -9), op)
        for op in self.each("drained", "verify"):
            self.require("spools drain, and `verify` finds nothing", op["status"] == 0, op)
        self.require("no process ends or hangs", not (ops := self.each("trouble")), {}, ops)

    def lives_with(self, name: str) -> list[Life]:
        own = name.partition("/")[0]
        backup = self.lives[own].backup
        is_backed_up = backup and self.nodes[name].saved <= backup["start"]
        return [
            self.lives[own],
            *(x for x in self.lives.values() if is_backed_up and x.born["restores"] == own),
        ]

    def check_paths(self) -> None:
        digests: list[dict[str | None, str]] = [{None: ""} for _ in FILTERS]
        for (kinds, only_matching), known in zip(FILTERS, digests, strict=True):
            for name, node in self.nodes.items():
                events, above = [e for e in small_events(name) if e[0] in kinds], known[node.parent]
                is_shown = events or not only_matching
                known[name] = (
                    chain(above, node.depth, node.id or 0, key_of(name), events) if is_shown else above
                )
        for op in self.each("path"):
            if op["outcome"] == "retry":
                continue
            spans = [(x.born, x.drop or {"start": inf, "end": inf}) for x in self.lives_with(op["name"])]
            may = any(b["start"] <= op["end"] and op["start"] <= d["end"] + DROP_SECONDS for b, d in spans)
            must = any(b["end"] <= op["start"] and op["end"] <= d["start"] for b, d in spans)
            if op["outcome"] == "ok":
                is_right = op["got"] == digests[op["filter"]][op["name"]]
                self.require(f"a path is whole and right ({op['by']})", is_right, op)
                self.require("no path comes from a dropped tree", may, op)
            else:
                is_absence = op["outcome"] in ("unknown_node", "unknown_tree") or (
                    op["outcome"] == "exit 1" and any(text in op["got"] for text in ("no node", "no tree"))
                )
                self.require("a path's final error is a true absence", is_absence and not must, op, op["got"])

    def check_snapshot(self, op: Op, shown: Iterable[str], among: Iterable[str]) -> None:
        """`shown` is all that the query must list of one snapshot's nodes, which are `among` these."""
        counts, among = Counter(shown), set(among)
        wrong = [
            n for n, times in counts.items() if times > 1 or n not in among or self.main[n].sent > op["end"]
        ]
        self.require("SQL shows only what was sent, once", not wrong, op, wrong[:3])
        missing = [name for name in among if self.main[name].saved <= op["start"] and name not in counts]
        self.require("SQL sees all that was acknowledged", not missing, op, missing[:3])

    def check_sql(self) -> None:
        windows, milliseconds = {}, {}
        # Rows, their sizes, the last fault, the last key, the last four sizes, crashes, and faults' times.
        states: dict[str | None, tuple[Any, ...]] = {None: (0, 0, None, None, (), 0, None)}
        #: For each node, the nearest one above it that has rows.
        uppers: dict[str, str | None] = {}
        for name, node in self.main.items():
            count, total, fault, key, sizes, crashes, ms = states[node.parent]
            uppers[name] = node.parent and (node.parent if rows_of(node.parent) else uppers[node.parent])
            for kind, _, body in small_events(name):
                ms = (ms or 0) + json.loads(body)["ms"] if kind == "fault" else ms
            for kind, size, type in rows_of(name):
                count, total, fault, sizes = count + 1, total + size, type or fault, (*sizes[-3:], size)
                if kind == "crash":
                    crashes += 1
                    windows[name] = [node.depth, count, total, fault, key, sum(sizes), crashes]
                    milliseconds[name] = [ms]
                key = key_of(name)
            states[name] = count, total, fault, key, sizes, crashes, ms
        sizes_of = {name: len(rows) for name in self.main if (rows := rows_of(name))}

        for op in self.each("sql"):
            self.require(
                "SQL fails only with a retryable error", op["outcome"] in ("ok", "retry"), op, op["got"]
            )
            if op["outcome"] != "ok":
                continue
            rows, promise = op["got"], f"SQL is right: {op['which']}" + ", spread" * op["is_spread"]
            match op["which"]:
                case "windows" | "rare":
                    model = windows if op["which"] == "windows" else milliseconds
                    self.check_snapshot(op, (f"main/{row[0]}" for row in rows), model)
                    wrong = [row for row in rows if row[1:] != model.get(f"main/{row[0]}")]
                    self.require(promise, not wrong, op, wrong[:3])
                case "subtrees":
                    below = {name: 0 for name in (f"main/{row[0]}" for row in rows)}
                    self.check_snapshot(op, below, sizes_of)
                    has_gap = False
                    for name in (name for name in reversed(sizes_of) if name in below):
                        below[name] += sizes_of[name]
                        if upper := uppers[name]:
                            has_gap |= upper not in below
                            below[upper] = below.get(upper, 0) + below[name]
                    wanted = [[key_of(n), c] for n, c in below.items() for _ in range(sizes_of.get(n, 0))]
                    self.require(promise, not has_gap and sorted(rows) == sorted(wanted), op)
                case "sums":
                    self.require(promise, self.are_sums_right(op), op)
                case "orphans":
                    [[count, keys, orphans]] = rows
                    least = sum(node.saved <= op["start"] for node in self.main.values())
                    most = sum(node.sent <= op["end"] for node in self.main.values())
                    self.require(promise, least <= count == keys <= most and orphans == 0, op)
                case "path_to":
                    times, at = [], op["name"]
                    while at:
                        times.append(small_events(at)[0][1])
                        at = self.main[at].parent
                    self.require(promise, rows == [[len(times), sum(times)]], op)
                case "under":
                    inside = {op["name"]}
                    inside.update(name for name, node in self.main.items() if node.parent in inside)
                    self.check_snapshot(op, (f"main/{row[0]}" for row in rows), filter(has_crash, inside))

    def are_sums_right(self, op: Op) -> bool:
        """A stream is saved in order and by whole batches. An agent's worker has only bounds."""
        ends = {call["nodes"][-1][0] for call in self.each("append")}
        writers = defaultdict[str, list[str]](list)
        for name in self.main:
            writers[key_of(name).partition("-")[0]].append(name)
        rows = {row[0]: row[1:] for row in op["got"]}
        is_right = len(rows) == len(op["got"]) and rows.keys() <= writers.keys()
        for writer, names in writers.items():
            count, *sums = rows.get(writer, [0])
            least = sum(self.main[name].saved <= op["start"] for name in names)
            is_right &= least <= count <= sum(self.main[name].sent <= op["end"] for name in names)
            if is_right and count and not writer.startswith("a"):
                logs = [small_events(name)[0] for name in names[:count]]
                wanted = [sum(log[1] for log in logs), sum(len(log[2]) for log in logs), count - 1]
                is_right &= sums == wanted and names[count - 1] in ends
        return is_right


def plant(ops: list[Op]) -> bool:
    def last(op: str, **fields: Any) -> Callable[[Op], bool]:
        return lambda found: found["op"] == op and fields.items() <= found.items()

    def of_agent(op: Op) -> Any:
        return next(row for row in op["nodes"] if row[0].startswith("a"))

    def bump(row: list[Any], column: int) -> None:
        row[column] += 1

    def later(op: Op) -> None:
        op.update(start=op["start"] + 1000, end=op["end"] + 1000)

    windows, export = last("sql", which="windows", outcome="ok"), last("export")
    errors: dict[str, tuple[Callable[[Op], bool], Callable[[Op], object]]] = {
        "an agent's node is lost": (export, lambda op: op["nodes"].remove(of_agent(op))),
        "an agent's node is there twice": (export, lambda op: op["nodes"].append(of_agent(op))),
        "an agent's node has another parent": (export, lambda op: bump(of_agent(op), 2)),
        "a key is not found": (last("key"), lambda op: op.update(ids=[])),
        "a cached path differs": (last("path", by="python", outcome="ok"), lambda op: op.update(got="0")),
        "a dropped tree answers": (
            lambda op: last("path", outcome="ok")(op) and op["name"].startswith("0/k2"),
            later,
        ),
        "a saved leaf is unknown": (last("path", by="http"), lambda op: op.update(outcome="unknown_node")),
        "a window counts a row more": (windows, lambda op: bump(op["got"][0], 2)),
        "a row comes twice": (windows, lambda op: op["got"].append(op["got"][0])),
        "SQL reads an old snapshot": (lambda op: windows(op) and op["end"] < ops[-1]["end"] - 60, later),
        "a subtree is off": (last("sql", which="subtrees", outcome="ok"), lambda op: bump(op["got"][0], 1)),
        "a sum is off": (last("sql", which="sums", outcome="ok"), lambda op: bump(max(op["got"]), 2)),
    }
    are_caught = True
    for name, (is_target, doctor) in errors.items():
        at = max(at for at, op in enumerate(ops) if is_target(op))
        doctor(changed := copy.deepcopy(ops[at]))
        broken = list(Judge([*ops[:at], changed, *ops[at + 1 :]]).broken)
        print(f"{name}: {broken[0] if broken else 'NOT NOTICED'}", flush=True)
        are_caught &= bool(broken)
    return are_caught


if __name__ == "__main__":
    judge = Judge(read_record(Path(sys.argv[1])))
    for promise, checks in sorted(judge.checks.items()):
        examples = judge.broken.get(promise, [])
        print(f"{f'BROKEN {len(examples)}x' if examples else 'held':<12}{checks:>8}  {promise}")
        for example in examples[:4]:
            print("   ", example[:1500])
    print("faults:", dict(Counter(op["what"] for op in judge.each("fault"))))
    print("outcomes:", dict(Counter(f"{op['op']} {op['outcome']}" for op in judge.each("path", "sql"))))
    print("agents ended with:", dict(Counter(op["status"] for op in judge.each("agent ended"))))
    print("groups of lines sent again:", sum(op["resends"] > 0 for op in judge.each("lines")))
    print("paths continued from disk:", len(judge.each("continued")), "lives:", len(judge.lives) - 1)
    print("nodes:", len(judge.nodes), "deepest:", max(node.depth for node in judge.nodes.values()))
    sys.exit(bool(judge.broken) or "--plant" in sys.argv and not plant(judge.ops))

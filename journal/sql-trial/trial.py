"""Asks six questions in SQL on a made-up campaign, and checks each answer by a plain walk. Usage: trial.py SEED"""

import itertools
import random
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import rootline

Event = tuple[str, Any]
HOSTS = ["ash", "birch", "cedar", "elm"]


@dataclass
class Node:
    id: int
    parent: "Node | None"
    depth: int
    events: list[Event]


def fault(rng: random.Random) -> Event:
    type_ = rng.choices(
        ["slow_disk", "pause", "resume", "cut", "heal", "kill", "skew", "corrupt"],
        [9, 6, 30, 12, 20, 3, 1, 0.3],
    )[0]
    if type_ in ("cut", "heal"):
        return "nemesis", {"type": type_, "link": rng.sample(HOSTS, 2)}
    body: dict[str, Any] = {"type": type_, "on": {"host": rng.choice(HOSTS)}}
    if type_ == "slow_disk":
        body["ms"] = rng.choice([90, 300, 999.5, 2000, 2000.5, 10000])
    return "nemesis", body


def step(rng: random.Random) -> list[Event]:
    events = [fault(rng) for _ in range(rng.choices([0, 1, 2, 5], [980, 16, 3, 1])[0])]
    if rng.random() < 0.02:
        events.append(
            ("raft", {"msg": rng.choice(["snapshot_sent", "snapshot_received", "election", "vote"])})
        )
    if rng.random() < 0.5:
        events.append(("log", "election of a snapshot"))
    rng.shuffle(events)
    return events


def record(tree: rootline.Tree, rng: random.Random) -> list[Node]:
    nodes: list[Node] = []
    for _ in range(4):
        with tree.writer() as writer:
            if not nodes:
                nodes.append(Node(writer.append(None), None, 0, []))
            for _ in range(400):
                node = rng.choice(nodes[-5000:] if rng.random() < 0.3 else nodes)
                steps = [step(rng) for _ in range(rng.randint(1, 250))]
                steps[-1].insert(
                    rng.randint(0, len(steps[-1])), ("panic" if rng.random() < 0.3 else "ok", "end")
                )
                for events in steps:
                    node = Node(writer.append(node.id, events), node, node.depth + 1, events)
                    nodes.append(node)
    return nodes


def upwards(node: Node, place: int) -> Iterator[tuple[int, str, Any]]:
    """The events before the node's event at `place`, nearest first, each with its distance in steps."""
    yield from ((0, *event) for event in reversed(node.events[:place]))
    above = node.parent
    while above:
        yield from ((node.depth - above.depth, *event) for event in reversed(above.events))
        above = above.parent


def name(body: dict[str, Any]) -> str:
    return f"{body['type']} {body['on']['host'] if 'on' in body else '-'.join(sorted(body['link']))}"


def walk(nodes: list[Node]) -> dict[str, list[tuple[Any, ...]]]:
    types: Counter[str] = Counter()
    links: Counter[int] = Counter()
    slow, snapshot, paused, names, tried = [], [], [], set(), set()
    for node in nodes:
        for place, (kind, body) in enumerate(node.events):
            if kind == "nemesis":
                types[body["type"]] += 1
                names.add(name(body))
                near = itertools.takewhile(lambda event: event[0] <= 3, upwards(node, place))
                tried |= {tuple(sorted((name(body), name(b)))) for _, k, b in near if k == "nemesis"}
            if kind != "panic":
                continue
            before = list(upwards(node, place))
            faults = [(steps, b) for steps, k, b in before if k == "nemesis"]
            if any(steps <= 200 and b["type"] == "slow_disk" and b["ms"] > 2000 for steps, b in faults):
                slow.append((node.id,))
            messages = [
                b["msg"] for _, k, b in before if k == "raft" and b["msg"] in ("snapshot_sent", "election")
            ]
            if messages[:1] == ["snapshot_sent"]:
                snapshot.append((node.id,))
            active: dict[str, set[str]] = {"pause": set(), "cut": set()}
            for _, b in reversed(faults):
                type_, target = name(b).split()
                if type_ in active:
                    active[type_].add(target)
                elif type_ in ("resume", "heal"):
                    active["pause" if type_ == "resume" else "cut"].discard(target)
            if active["pause"]:
                paused.append((node.id,))
            links[len(active["cut"])] += 1
    return {
        "types": list(types.items()),
        "slow disk": slow,
        "snapshot": snapshot,
        "paused": paused,
        "pairs": list(set(itertools.combinations(sorted(names), 2)) - tried),
        "links": list(links.items()),
    }


LINK = "least(body->'link'->>0, body->'link'->>1) || '-' || greatest(body->'link'->>0, body->'link'->>1)"
QUERIES = {
    "types": "SELECT body->>'type' AS type, count(*) FROM events WHERE kind = 'nemesis' GROUP BY type",
    "slow disk": """
        SELECT id FROM events WHERE kind IN ('nemesis', 'panic')
        QUALIFY kind = 'panic' AND depth - max(depth)
            FILTER (WHERE body->>'type' = 'slow_disk' AND (body->>'ms')::double > 2000) OVER path <= 200""",
    "snapshot": """
        SELECT id FROM events WHERE kind = 'panic' OR kind = 'raft' AND body->>'msg' IN ('snapshot_sent', 'election')
        QUALIFY kind = 'panic' AND last_value(body->>'msg') FILTER (WHERE kind = 'raft') OVER path = 'snapshot_sent'""",
    "paused": """
        WITH changes AS (
            SELECT id, seq, kind, (body->>'type' = 'pause')::int
                - lag((body->>'type' = 'pause')::int, 1, 0) OVER (path PARTITION BY body->'on'->>'host') AS change
            FROM events WHERE kind = 'panic' OR kind = 'nemesis' AND body->>'type' IN ('pause', 'resume'))
        SELECT id FROM changes QUALIFY kind = 'panic' AND sum(change) OVER path > 0""",
    # A step has up to five faults, so four steps have up to twenty.
    "pairs": f"""
        WITH faults AS (
            SELECT id, seq, depth, (body->>'type') || ' ' || coalesce(body->'on'->>'host', {LINK}) AS name
            FROM events WHERE kind = 'nemesis'),
        recent AS (
            SELECT name, depth, array_agg(name) OVER last AS names, array_agg(depth) OVER last AS depths
            FROM faults WINDOW last AS (path ROWS 19 PRECEDING)),
        pairs AS (SELECT name, depth, unnest(names) AS other, unnest(depths) AS other_depth FROM recent),
        names AS (SELECT DISTINCT name FROM faults)
        SELECT a.name AS first, b.name AS second FROM names a JOIN names b ON a.name < b.name
        EXCEPT SELECT least(name, other), greatest(name, other) FROM pairs WHERE depth - other_depth <= 3""",
    "links": f"""
        WITH changes AS (
            SELECT id, seq, kind, (body->>'type' = 'cut')::int
                - lag((body->>'type' = 'cut')::int, 1, 0) OVER (path PARTITION BY {LINK}) AS change
            FROM events WHERE kind = 'panic' OR kind = 'nemesis' AND body->>'type' IN ('cut', 'heal'))
        SELECT links, count(*) AS crashes
        FROM (SELECT kind, coalesce(sum(change) OVER path, 0) AS links FROM changes)
        WHERE kind = 'panic' GROUP BY links""",
}

tree = rootline.Client().create_tree(f"trial-{sys.argv[1]}")
nodes = record(tree, random.Random(int(sys.argv[1])))
print(len(nodes), "nodes, up to", max(node.depth for node in nodes), "deep")
expected = walk(nodes)
for question, query in QUERIES.items():
    began = time.monotonic()
    rows = [tuple(row.values()) for row in tree.sql(query).to_pylist()]
    print(f"{question}: {len(rows)} rows in {time.monotonic() - began:.1f} s")
    assert sorted(rows) == sorted(expected[question]), question

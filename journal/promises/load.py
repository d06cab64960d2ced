"""The clients. Each runs in a process of its own, records its calls, and judges nothing."""

import json
import random
import re
import shutil
import socket
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import rootline
from common import FILTERS, Op, digest, json_events, key_of, now, record
from rig import BIN, KEYS, call, run

ROWS = "FROM events WHERE kind IN ('pad', 'fault', 'crash')"
SQL = {
    "windows": f"""SELECT key, depth, count(*) OVER path, sum(size) OVER path,
        last_value(type) FILTER (WHERE kind = 'fault') OVER path, lag(key) OVER path,
        sum(size) OVER (path ROWS 3 PRECEDING), count(*) OVER (path PARTITION BY kind)
        FROM (SELECT id, seq, key, depth, kind, length(body) AS size, body->>'type' AS type {ROWS})
        QUALIFY kind = 'crash'""",
    "rare": """SELECT key, sum((body->>'ms')::bigint) FILTER (WHERE kind = 'fault') OVER path
        FROM events WHERE kind IN ('fault', 'crash') QUALIFY kind = 'crash'""",
    "subtrees": f"SELECT key, count(*) OVER subtree {ROWS}",
    "sums": """SELECT split_part(key, '-', 1) AS writer, count(*), sum(time), sum(length(body)),
        max(split_part(key, '-', 2)::bigint) FROM events WHERE kind = 'log' GROUP BY writer""",
    "orphans": """SELECT count(*), count(DISTINCT c.key), count(c.parent) - count(p.id)
        FROM nodes c LEFT JOIN nodes p ON c.parent = p.id AND c.depth = p.depth + 1""",
    "path_to": "SELECT count(*), sum(time) FROM path_to({id}) WHERE kind = 'log'",
    "under": "SELECT key FROM under({id}) WHERE kind = 'crash'",
}


@dataclass
class World:
    folder: Path
    #: Those of the query nodes, and then those of the ingest nodes.
    urls: list[str]
    query_nodes: int
    store: str
    dice: random.Random

    def goes_on(self) -> bool:
        return not (self.folder / "stop").exists()

    def pause(self, seconds: float) -> None:
        time.sleep(self.dice.uniform(0, 2 * seconds))

    def post(self, board: str, name: str, id: int | None = None) -> None:
        """Tells the other clients of a node."""
        with (self.folder / board).open("a") as file:
            file.write(json.dumps([name, id]) + "\n")

    def pick(self, board: str) -> tuple[str, Any]:
        lines = (self.folder / board).read_text().split("\n")[:-1]
        name, id = json.loads(self.dice.choice(lines[-self.dice.choice([1, 1, 8, len(lines)]) :]))
        return name, id

    def ask(self, method: str, path: str, body: Any = None, url: str | None = None) -> tuple[str, Any]:
        """The outcome is `ok`, `retry`, or the code of a final error."""
        status, data, _ = call(url or self.dice.choice(self.urls), method, path, body, timeout=20)
        if status == 0:
            return "retry", None
        reply = json.loads(data or "null")
        if status < 300:
            return "ok", reply
        return "retry" if reply["error"]["retryable"] else reply["error"]["code"], reply["error"]["message"]

    def insist(self, method: str, path: str, body: Any = None) -> tuple[str, Any]:
        while (reply := self.ask(method, path, body))[0] == "retry":
            self.pause(0.1)
        return reply

    def must(self, method: str, path: str) -> Any:
        outcome, reply = self.insist(method, path)
        assert outcome == "ok", (method, path, outcome, reply)
        return reply


class Pen:
    """A stream, written over plain HTTP."""

    def __init__(self, world: World, tree: str, prefix: str) -> None:
        self.world, self.url, self.prefix, self.count = world, f"/v1/trees/{tree}", prefix, 0
        self.first = int(world.must("POST", f"{self.url}/streams")["first_id"])

    def grow(self, tip: tuple[str, int] | None, count: int, branching: float) -> tuple[str, int]:
        nodes, links, made = [], [], list[tuple[str, int]]()
        for number in range(self.count, self.count + count):
            parent = self.world.dice.choice(made) if made and self.world.dice.random() < branching else tip
            name, id = tip = f"{self.prefix}-{number}", self.first + number
            made.append(tip)
            links.append([name, parent and parent[0], id])
            above = parent and str(parent[1])
            nodes.append({"id": str(id), "parent": above, "key": key_of(name), "events": json_events(name)})
        start, self.count = now(), self.count + count
        outcome, reply = self.world.insist("POST", f"{self.url}/nodes", {"nodes": nodes})
        record(self.world.folder, "append", start, nodes=links, outcome=outcome, said=reply)
        assert outcome == "ok", reply
        if self.world.dice.random() < 0.1:
            moved = nodes[-1] | {"parent": None}
            orphan = nodes[-1] | {"id": str(id + 1), "parent": str(id + 1_000_000_000), "key": "orphan"}
            for wanted, node in ("conflict", moved), ("unknown_parent", orphan):
                start, (outcome, _) = now(), self.world.insist("POST", f"{self.url}/nodes", {"nodes": [node]})
                record(self.world.folder, "wrong", start, wanted=wanted, outcome=outcome)
        return made[-1]


def ballast(world: World, number: int, nodes: int) -> None:
    pen, tip = Pen(world, "main", f"main/b{number}"), None
    for _ in range(nodes // 1000):
        tip = pen.grow(tip, 1000, 0.002)
        world.post("saved", *tip)
        world.post("spooled", tip[0])


def writer(world: World, number: int) -> None:
    pen, tip = Pen(world, "main", f"main/h{number}"), None
    while world.goes_on():
        if tip is None or world.dice.random() < 0.3:
            name, id = world.pick("saved")
            tip = name, id or look_up(world, name)
        tip = pen.grow(tip, world.dice.randrange(1, 100), 0.05)
        world.post("saved", *tip)
        world.pause(0.1)


def look_up(world: World, name: str) -> int:
    start, (outcome, reply) = now(), world.insist("GET", f"/v1/trees/main/keys?key={key_of(name)}")
    ids = [int(id) for id in reply["ids"]] if outcome == "ok" else []
    record(world.folder, "key", start, name=name, outcome=outcome, ids=ids)
    return ids[0]


def worker(world: World, agent: int, number: int) -> None:
    """Writes to an agent. A parent may be of another agent, and may be only in that one's spool."""
    count, tip, dice = 0, None, world.dice
    link = None

    def send(lines: list[Op], wait: str) -> tuple[Op, int]:
        nonlocal link
        for attempt in range(10**9):
            with suppress(OSError, json.JSONDecodeError):
                if link is None:
                    link = socket.socket(socket.AF_UNIX)
                    link.connect(str(world.folder / f"agent{agent}.sock"))
                link.sendall("".join(json.dumps(line) + "\n" for line in [*lines, {"wait": wait}]).encode())
                with link.makefile() as replies:
                    return json.loads(replies.readline()), attempt
            link = None
            world.pause(0.2)
        raise AssertionError

    while world.goes_on():
        if tip is None or dice.random() < 0.2:
            tip = world.pick(dice.choice(["spooled", "spooled", "saved"]))[0]
        links = []
        for _ in range(dice.randrange(1, 50)):
            name, count = f"main/a{agent}w{number}-{count}", count + 1
            links.append([name, tip])
            tip = name if dice.random() < 0.9 else tip
        lines = [{"key": key_of(n), "parent_key": key_of(p), "events": json_events(n)} for n, p in links]
        if dice.random() < 0.2:
            lines = dice.sample(lines, len(lines)) + lines[:3]  # Children before parents, and repeats.
        wait = "saved" if dice.random() < (0.25 if number else 0.03) else "spooled"
        start, (reply, resends) = now(), send(lines, wait)
        record(world.folder, "lines", start, nodes=links, wait=wait, reply=reply, resends=resends)
        if reply["ok"]:
            world.post(wait, name)
        if dice.random() < 0.02:
            start, (reply, _) = now(), send([lines[0] | {"events": []}], "spooled")
            outcome = "refused" if not reply["ok"] and reply["refused"] == 1 else str(reply)
            record(world.folder, "wrong", start, wanted="refused", outcome=outcome)
        world.pause(0.25)


def reader(world: World) -> None:
    while world.goes_on():
        name, id = world.pick("saved")
        id, which = id or look_up(world, name), world.dice.randrange(len(FILTERS))
        query = f"kinds={FILTERS[which][0]}" + "&nodes=matching" * FILTERS[which][1]
        start, (outcome, reply) = now(), world.ask("GET", f"/v1/trees/main/nodes/{id}/path?{query}")
        got = digest(reply["nodes"]) if outcome == "ok" else reply
        record(world.folder, "path", start, name=name, filter=which, outcome=outcome, got=got, by="http")
        world.pause(0.15)


def helped_parts(url: str) -> int:
    text = call(url, "GET", "/metrics", timeout=2)[1].decode()
    return sum(map(int, re.findall(r'scan_parts_total\{[^}]*by="helper"[^}]*\} (\d+)', text)))


def analyst(world: World, number: int) -> None:
    while world.goes_on():
        url = world.dice.choice(world.urls[number : world.query_nodes : 2])
        which, (name, id) = world.dice.choice(["windows", *SQL]), world.pick("saved")
        text = SQL[which].format(id=id or look_up(world, name))
        before, start = helped_parts(url), now()
        outcome, reply = world.ask("POST", "/v1/trees/main/sql", text.encode(), url)
        got, end = reply["rows"] if outcome == "ok" else reply, now()
        fields = {"which": which, "name": name, "outcome": outcome, "got": got, "end": end}
        record(world.folder, "sql", start, **fields, is_spread=helped_parts(url) > before)
        world.pause(0.3)


def lives(world: World) -> None:
    """Grows the tree `lives`, backs it up, grows it on, drops it, and creates or restores it by turns."""
    url, life = "/v1/trees/lives", 0
    kept, tips = list[tuple[str, int]](), list[tuple[str, int]]()

    def command(verb: str) -> None:
        store = ["--store", "s3://rootline", "--endpoint", world.store]
        while (done := run(verb, "lives", *store, "--backups", f"s3://backups/{life // 2}"))[0] == 75:
            world.pause(0.3)
        assert done[0] == 0, done

    def grow(seconds: float) -> None:
        end = now() + seconds
        while now() < end and world.goes_on():
            tips.append(pen.grow(world.dice.choice(tips[-6:]), 200, 0.01))
            world.post("lives", *tips[-1])
            world.pause(0.7)

    while True:
        start = now()
        if life % 2:
            command("restore")
        else:
            world.must("PUT", url)
        pen, tips = Pen(world, "lives", f"{life}/k"), list(kept) if life % 2 else []
        record(world.folder, "born", start, life=str(life), restores=str(life - 1) if life % 2 else None)
        if life % 2:
            pen.prefix += "2"
        else:
            tips.append(pen.grow(None, 4000, 0))
            grow(6)
            start, kept = now(), list(tips)
            command("backup")
            record(world.folder, "backup", start, life=str(life))
            pen = Pen(world, "lives", f"{life}/k2")
        grow(20)
        if not world.goes_on():
            return
        tree = world.must("GET", f"{url}/incarnation")
        start, which = now(), f"incarnation={tree['incarnation']}&revision={tree['revision']}"
        outcome, said = world.insist("DELETE", f"{url}?{which}")
        assert outcome in ("ok", "unknown_tree"), said
        record(world.folder, "drop", start, life=str(life))
        life += 1


def cached_reader(world: World, by: str) -> None:
    """Each call has a new client, so all that it holds comes from the shared folder."""
    urls = world.urls[: world.query_nodes]
    while world.goes_on():
        tree = world.dice.choice(["lives", "lives", "lives", "main"])
        if not (world.folder / "lives").exists():
            tree = "main"
        name, id = world.pick("lives" if tree == "lives" else "saved")
        id, which = id or look_up(world, name), world.dice.randrange(len(FILTERS))
        (kinds, matching), start = FILTERS[which], now()
        if by == "python":
            try:
                client = rootline.Client(world.dice.sample(urls, len(urls)), retry_for=5)
                table = client.tree(tree).path(id, kinds=kinds.split(","), matching_only=matching)
                end, outcome, got = now(), "ok", digest(table.to_pylist())
            except rootline.RootlineError as error:
                outcome = "retry" if isinstance(error, rootline.RetryableError) else error.code
                end, got = now(), str(error)
        else:
            words = [BIN, "path", tree, "--id", str(id), "--kinds", kinds, "--format", "json"]
            words += ["--nodes", "matching" if matching else "all", "--retry-for", "5"]
            words += ["--url", ",".join(world.dice.sample(urls, len(urls)))]
            env = KEYS | {"ROOTLINE_PATH_CACHE": str(world.folder / "cache")}
            done = subprocess.run(words, env=env, capture_output=True, text=True, check=False)
            end, outcome = now(), {0: "ok", 75: "retry"}.get(done.returncode, f"exit {done.returncode}")
            got = digest(json.loads(done.stdout)["nodes"]) if outcome == "ok" else done.stderr
        record(world.folder, "path", start, end=end, name=name, filter=which, outcome=outcome, got=got, by=by)
        world.pause(0.15)


def decay(world: World) -> None:
    """Damages the cache's files. It replaces a file whole, or changes it in place while others may read it."""
    while world.goes_on():
        world.pause(0.7)
        files, start = sorted((world.folder / "cache").glob("*.arrows")), now()
        how = world.dice.choices(["flip", "zero", "cut", "swap", "delete", "wipe"], [8, 3, 3, 4, 1, 0.2])[0]
        with suppress(OSError, IndexError, ValueError), world.dice.choice(files).open("r+b") as file:
            data = file.read()
            at = file.seek(world.dice.randrange(len(data)))
            match how:
                case "flip":
                    file.write(bytes([data[at] ^ 1]))
                case "zero":
                    file.write(bytes(min(4096, len(data) - at)))
                case "cut":
                    file.truncate(at)
                case "swap":
                    shutil.copyfile(world.dice.choice(files), file.name)
                case "delete":
                    Path(file.name).unlink()
                case "wipe":
                    shutil.rmtree(world.folder / "cache")
            record(world.folder, "fault", start, what=f"cache: {how}")

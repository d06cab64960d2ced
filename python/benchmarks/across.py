"""Times the questions across a tree through each interface, and beside DuckDB's recursive SQL on the export.

    rootline bench --dir DIR --nodes 30M --crash-every 3001 --phases settle --rate 0
    cargo build --release -p rootline-client --example across_speed
    python benchmarks/across.py target/release DIR

It starts a cluster on DIR, and a query node anew before each question. It reads CPU times from Linux's /proc.
"""

import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import duckdb
import urllib3

import rootline

TREE, RUNS, SQL_LIMIT_S = "bench-search", 5, 60
#: One fault in 200 holds this.
GIVEN_FAULT = "torn write on host 07"

TABLES = """
create table nodes as select id, parent, depth from '{file}';
create table rare as select id, e.kind, e.body from (select id, unnest(events) e from '{file}')
    where e.kind in ('crash', 'fault');
"""
#: Each gives the number that its question's answer is reduced to.
SQL = {
    "preceded by a given fault": f"""
        with recursive below(id) as (
            select id from rare where kind = 'fault' and contains(decode(body), '{GIVEN_FAULT}')
            union select nodes.id from nodes join below on nodes.parent = below.id)
        select count(*) from rare join below using (id) where kind = 'crash'""",
    "preceded by any fault within 50": """
        with recursive above(crash, id, steps) as (
            select id, id, 0 from rare where kind = 'crash'
            union all select crash, parent, steps + 1 from above join nodes using (id) where steps < 50)
        select count(distinct crash) from above join rare using (id) where kind = 'fault'""",
    "outcomes": """
        with recursive path(id, parent, depth) as (
            select * from nodes where id = {leaf}
            union all select nodes.* from nodes join path on nodes.id = path.parent),
        off_path as materialized (select * from nodes anti join path using (id)),
        below(id, fork) as (
            select id, depth from path
            union all select off_path.id, fork from off_path join below on off_path.parent = below.id)
        select count(distinct fork) from below join rare using (id) where kind = 'crash'""",
}


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def timed(call: Callable[[], object]) -> float:
    started = time.perf_counter()
    call()
    return time.perf_counter() - started


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def until(holds: Callable[[], bool]) -> None:
    while True:
        with suppress(urllib3.exceptions.HTTPError):
            if holds():
                return
        time.sleep(0.1)


@contextmanager
def running(command: list[Any], env: dict[str, str]) -> Iterator[int]:
    quiet: Any = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen(command, env={**os.environ, **env}, **quiet) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


class Bench:
    def __init__(self, built: Path, processes: list[dict[str, Any]]) -> None:
        self.built, self.program = built, built / "rootline"
        self.store = next(process["url"] for process in processes if process["role"] == "store")
        self.node, *self.others = (process for process in processes if process["role"] == "query")
        os.kill(self.node["pid"], signal.SIGKILL)

    def store_reads(self) -> int:
        return int(urllib3.request("GET", f"{self.store}/_stats").json()["gets"])

    def question(self, name: str, route: str, node: int | None, where: dict[str, Any]) -> Any:
        """`route` is also the name of the command and of the method. Returns the reply."""
        url, leaves = self.node["url"], where.pop("leaves", [])
        tree, query = rootline.Client(url).tree(TREE), urlencode(where)
        path = {"search": "events"}.get(route, route) if node is None else f"nodes/{node}/{route}"
        http = partial(
            urllib3.request, url=f"{url}/v1/trees/{TREE}/{path}?{query}", timeout=120, retries=False
        )
        ask = partial(http, "POST", json={"ids": list(map(str, leaves))}) if leaves else partial(http, "GET")
        nodes = [str(each) for each in leaves or [node] if each is not None]
        options = [f"--{name.replace('_', '-')}={value}" for name, value in where.items()]
        command: list[Any] = [
            self.program,
            route,
            TREE,
            *nodes,
            *options,
            "--ids",
            "--format=json",
            "--url",
            url,
        ]
        arguments = {"matching_only" if name == "nodes" else name: value for name, value in where.items()}
        in_python = partial(
            getattr(tree, route), *([leaves] if leaves else [node] if node else []), **arguments
        )

        with running(self.node["command"], self.node["env"]) as pid:
            until(lambda: urllib3.request("GET", f"{url}/healthz", retries=False).status == 200)
            cpu, reads = cpu_seconds(pid), self.store_reads()
            cold = timed(ask)
            cpu, reads, reply = cpu_seconds(pid) - cpu, self.store_reads() - reads, ask()
            assert reply.status == 200, reply.data
            http_s, cli_s, python_s = (
                statistics.median(timed(call) for _ in range(RUNS))
                for call in (ask, partial(run, *command), in_python)
            )
            rust_s = float(run(self.built / "examples/across_speed", url, TREE, route, query, *nodes))
        warm = " | ".join(f"{seconds:.3f}" for seconds in (http_s, rust_s, cli_s, python_s))
        print(f"| {name} | {cold:.2f} | {cpu:.2f} | {reads:,} | {warm} |", flush=True)
        return reply.json()

    def export(self, file: Path, nodes: int) -> None:
        urls, pids = (",".join(node["url"] for node in self.others), [node["pid"] for node in self.others])
        in_python = rootline.Client(urls).tree(TREE).export
        for name, call in (
            (
                "the command line, to Parquet",
                partial(run, self.program, "export", TREE, "-o", file, "--url", urls),
            ),
            ("Python, to record batches", lambda: sum(map(len, in_python()))),
        ):
            nodes_cpu, own_cpu = sum(map(cpu_seconds, pids)), sum(os.times()[:4])
            seconds = timed(call)
            nodes_cpu, own_cpu = sum(map(cpu_seconds, pids)) - nodes_cpu, sum(os.times()[:4]) - own_cpu
            cost = f"CPU {own_cpu:.1f} s here and {nodes_cpu:.1f} s in the query nodes"
            print(
                f"export by {name}: {seconds:.1f} s, {nodes / seconds / 1e6:.1f}M nodes/s; {cost}", flush=True
            )
        print(f"the file has {file.stat().st_size / nodes:.1f} bytes a node")


def beside_duckdb(file: Path, leaf: int, answers: dict[str, int]) -> None:
    """Loading the tables into memory is not counted."""
    db = duckdb.connect()
    print(f"DuckDB loads in {timed(lambda: db.execute(TABLES.format(file=file))):.1f} s")
    for name, query in SQL.items():
        alarm, cpu, started = (
            threading.Timer(SQL_LIMIT_S, db.interrupt),
            time.process_time(),
            time.perf_counter(),
        )
        alarm.start()
        try:
            outcome = (
                f"{db.execute(query.format(leaf=leaf)).fetchall()[0][0]} where Rootline has {answers[name]}"
            )
        except duckdb.InterruptException:
            outcome = "stopped"
        alarm.cancel()
        cost = f"{time.perf_counter() - started:.2f} s, CPU {time.process_time() - cpu:.2f} s"
        print(f"DuckDB, {name}: {cost}; {outcome}", flush=True)


def main(bench: Bench, folder: Path) -> None:
    tree = rootline.Client(bench.others[0]["url"]).tree(TREE)
    crashes, about = tree.search("crash").sort_by("depth").to_pylist(), tree.describe()
    leaf, leaves = crashes[-1]["id"], [crash["id"] for crash in crashes[-100:]]
    print(f"{about.nodes:,} nodes, {len(crashes):,} crashes, the deepest at {crashes[-1]['depth']:,}")
    print("| seconds | cold | its CPU | its store reads | warm: HTTP | Rust | command line | Python |")
    crash: dict[str, Any] = {"kinds": "crash"}
    given = {**crash, "preceded_by": "fault", "preceded_by_contains": GIVEN_FAULT}
    near = {**crash, "preceded_by": "fault", "within": 50}
    bench.question("children", "children", crashes[-1]["parent"], {"limit": 100})
    bench.question(
        "100 crashes by a pattern", "search", None, {**crash, "regex": r"replica \d7", "limit": 100}
    )
    bench.question("crashes by message", "counts", None, {**crash, "group_by": "body"})
    answers = {
        name: bench.question(name, "counts", None, where)["total"]
        for name, where in zip(SQL, (given, near), strict=False)
    }
    forks = bench.question("outcomes", "outcomes", leaf, crash)["forks"]
    answers["outcomes"] = sum(fork["counts"]["crash"] > 0 for fork in forks)
    bench.question(
        "faults on 100 paths", "paths", None, {"kinds": "fault", "nodes": "matching", "leaves": leaves}
    )
    bench.export(folder / "tree.parquet", about.nodes)
    beside_duckdb(folder / "tree.parquet", leaf, answers)


if __name__ == "__main__":
    built, data = Path(sys.argv[1]), Path(sys.argv[2])
    up = [built / "rootline", "up", "--dir", data, "--port", "0", "--query", "3"]
    with running(up, {}), tempfile.TemporaryDirectory(dir=data) as folder:
        until((data / "cluster.json").exists)
        main(Bench(built, json.loads((data / "cluster.json").read_text())["processes"]), Path(folder))

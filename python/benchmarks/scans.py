"""Times scans of a large tree on one query node and on four, and the main job beside a window along paths.

    rootline bench --dir DIR --nodes 330M --crash-every 109 --keys false --phases settle --rate 0
    python benchmarks/scans.py target/release/rootline DIR

Each query node has cores of its own, and all else has the rest. It reads CPU times from Linux's /proc.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import urllib3
from across import GIVEN_FAULT, TREE, running, until

import rootline

ABSENT = "no event says this"
AGGREGATES = "SELECT kind, count(*), avg(length(body)), max(depth) FROM events GROUP BY kind ORDER BY kind"
WINDOW = """SELECT count(*) FROM (SELECT id FROM events WHERE kind IN ('fault', 'crash')
    QUALIFY kind = 'crash' AND depth - max(depth) FILTER (WHERE kind = 'fault') OVER path <= 50)"""
NEAR_A_FAULT = "crashes within 50 steps of a fault"


def questions(tree: rootline.Tree) -> dict[str, Callable[[], object]]:
    def sql(query: str) -> Callable[[], object]:
        return lambda: tree.sql(query).to_pylist()

    return {
        "SQL, a text in all bodies": sql(f"SELECT count(*) FROM events WHERE body LIKE '%{ABSENT}%'"),
        "SQL, aggregates of all events": sql(AGGREGATES),
        f"SQL window, {NEAR_A_FAULT}": lambda: tree.sql(WINDOW)[0][0].as_py(),
        NEAR_A_FAULT: lambda: tree.counts("crash", preceded_by="fault", within=50).total,
        "SQL, counts by kind": sql("SELECT kind, count(*) FROM events GROUP BY kind ORDER BY kind"),
        "SQL, crashes by a pattern": sql(
            "SELECT count(*) FROM events WHERE kind = 'crash' AND body ~ '\\d7'"
        ),
        "search of the crashes for a text": lambda: len(tree.search("crash", contains=ABSENT)),
        "counts by kind": tree.counts,
        "crashes after a given fault": lambda: tree.counts(
            "crash", preceded_by="fault", preceded_by_contains=GIVEN_FAULT
        ),
    }


def cpu_seconds(pids: list[int]) -> float:
    """With that of their ended children."""
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(ticks) for fields in stats for ticks in fields[11:15]) / os.sysconf("SC_CLK_TCK")


@contextmanager
def started(nodes: list[dict[str, Any]], cores: int) -> Iterator[list[int]]:
    def pinned(at: int) -> list[str]:
        return ["taskset", "-c", f"{at * cores}-{(at + 1) * cores - 1}"]

    def all_serve() -> bool:
        reply = urllib3.request("GET", f"{nodes[0]['url']}/v1/status", retries=False)
        members = reply.json()["members"] if reply.status == 200 else []
        return {it["url"] for it in members if it["role"] == "query"} == {node["url"] for node in nodes}

    with ExitStack() as stack:
        commands = ((pinned(at) + node["command"], node["env"]) for at, node in enumerate(nodes))
        pids = [stack.enter_context(running(*command)) for command in commands]
        until(all_serve)
        yield pids


def time_questions(
    tree: rootline.Tree, pids: list[int], answers: dict[str, object], only: str, runs: int
) -> None:
    """Every run, on any number of nodes, must give the same answer. So must the window and `counts`."""
    nodes = tree.describe().nodes
    for name, ask in questions(tree).items():
        if not re.search(only, name):
            continue
        times, cpu = [], cpu_seconds(pids)
        try:
            for _ in range(runs):
                began, answer = time.perf_counter(), ask()
                times.append(f"{time.perf_counter() - began:.2f}")
                assert answers.setdefault(name.removeprefix("SQL window, "), answer) == answer, (name, answer)
        except rootline.TooLarge:
            times.append("too large")
        time.sleep(1.5)  # until the helpers have ended their processes
        rate = nodes * runs / max(cpu_seconds(pids) - cpu, 0.01) / 1e6
        print(f"{len(pids)} | {name} | {' '.join(times)} s | {rate:.1f}M nodes/CPU s", flush=True)


def bench(args: argparse.Namespace, url: str, phase: str, seconds: int) -> list[str]:
    traffic = f"--phases {phase} --rate {args.rate} --writers 400 --seconds {seconds} --warmup 5 --settle 0"
    return [args.program, "bench", "--url", url, "--json", *traffic.split()]


def until_it_grows(tree: rootline.Tree) -> None:
    before = tree.describe().nodes
    until(lambda: tree.describe().nodes > before)


def main_job(args: argparse.Namespace, tree: rootline.Tree, url: str, beside_a_query: bool) -> None:
    done, answered = threading.Event(), []

    def keep_asking() -> None:
        while beside_a_query and not done.is_set():
            answered.append(tree.sql(WINDOW))

    asker = threading.Thread(target=keep_asking)
    asker.start()
    try:
        printed = subprocess.check_output(bench(args, url, "mixed", 12), stderr=subprocess.DEVNULL)
    finally:
        done.set()
        asker.join()
    report = json.loads(printed)["phases"][-1]["figures"]
    times = "median {p50:.0f} ms, p99 {p99:.0f} ms".format(**report["query_ms"])
    print(f"the main job beside {len(answered)} windows: {times}, {report['queries']['per_s']:.0f} a second")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("dir", type=Path)
    parser.add_argument("--cores", type=int, default=4, help="of each query node")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--only", default="", help="a pattern for the questions' names")
    parser.add_argument("--rate", default="0", help="nodes a second that are appended meanwhile")
    parser.add_argument("--memory", default="4GiB", help="of the node that is asked, which holds the window")
    parser.add_argument("--store-profile", default="s3")
    parser.add_argument("--main-job", action="store_true", help="on the last number of nodes")
    args = parser.parse_args()
    os.sched_setaffinity(0, range(max(args.nodes) * args.cores, os.cpu_count() or 0))
    options = f"--port 0 --query {max(args.nodes)} --store-profile {args.store_profile}".split()
    (listing := args.dir / "cluster.json").unlink(missing_ok=True)
    with running([args.program, "up", "--dir", args.dir, *options], {}):
        until(listing.exists)
        nodes = [it for it in json.loads(listing.read_text())["processes"] if it["role"] == "query"]
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        nodes[0]["env"]["ROOTLINE_MEMORY"] = args.memory
        answers: dict[str, object] = {}
        for count in args.nodes:
            with started(nodes[:count], args.cores) as pids:
                tree = rootline.Client(nodes[0]["url"]).tree(TREE)
                with running(bench(args, nodes[0]["url"], "ingest", 3600), {}):
                    if args.rate != "0":
                        until_it_grows(tree)
                    time_questions(tree, pids, answers, args.only, args.runs)
                for beside_a_query in (False, True) if args.main_job and count == args.nodes[-1] else ():
                    main_job(args, tree, nodes[0]["url"], beside_a_query)


if __name__ == "__main__":
    main()

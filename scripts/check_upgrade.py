#!/usr/bin/env python3
"""Upgrades a local cluster from an older program under load, by the steps in the changelog, and checks
every answer. Then starts the older nodes again, which must fail without harm."""

import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

TREE = "/v1/trees/upgraded"
WRITERS = 8
BATCH_NODES = 200
LONGEST_PAUSE_SECONDS = 30


def call(url: str, method: str, path: str, body: Any = None) -> tuple[str, Any]:
    """Gives "ok" and the reply, or the error's code and whether it is retryable."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url + path, data, {"Content-Type": "application/json"}, method=method)
    try:
        with urllib.request.urlopen(request, timeout=30) as reply:
            return "ok", json.load(reply)
    except urllib.error.HTTPError as refusal:
        error = json.load(refusal)["error"]
        return error["code"], error["retryable"]
    except (OSError, ValueError):
        return "unreachable", True


class Cluster:
    def __init__(self, program: str, folder: Path) -> None:
        options = ["--dir", str(folder), "--port", "0", "--memory", "1GiB"]
        self.children = [subprocess.Popen([program, "up", *options], stdout=subprocess.DEVNULL)]
        self.folder = folder
        while not (folder / "cluster.json").exists():
            time.sleep(0.2)
        self.processes = json.loads((folder / "cluster.json").read_text())["processes"]

    def of(self, *roles: str) -> list[dict[str, Any]]:
        return [process for process in self.processes if process["role"] in roles]

    def stop(self, process: dict[str, Any]) -> None:
        if pid := process.pop("pid", None):
            os.kill(pid, signal.SIGKILL)

    def start(self, process: dict[str, Any], program: str) -> None:
        with (self.folder / "logs/restarted.log").open("a") as log:
            command = [program, *process["command"][1:]]
            child = subprocess.Popen(command, env=os.environ | process["env"], stdout=log, stderr=log)
        self.children.append(child)
        process["pid"] = child.pid

    def close(self) -> None:
        for process in self.processes:
            self.stop(process)
        for child in self.children:
            child.kill()
            child.wait()


class Load:
    """Writers fork from one another's acknowledged nodes, and readers ask for those."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.parents: dict[int, int | None] = {}
        self.leaves: list[int] = []
        self.outcomes: Counter[str] = Counter()
        self.failures: list[str] = []
        self.longest_pause = 0.0
        self.is_over = threading.Event()
        self.threads = [threading.Thread(target=work, daemon=True) for work in [self.write] * WRITERS]
        self.threads.append(threading.Thread(target=self.read, daemon=True))

    def persist(self, method: str, path: str, body: Any = None) -> Any:
        began = time.monotonic()
        while time.monotonic() - began < LONGEST_PAUSE_SECONDS:
            code, reply = call(random.choice(self.cluster.of("ingest"))["url"], method, path, body)
            self.outcomes[f"append {code}"] += 1
            if code == "ok":
                self.longest_pause = max(self.longest_pause, time.monotonic() - began)
                return reply
            if not reply:
                break
            time.sleep(0.1)
        self.failures.append(f"{method} {path} ended with {code}")
        sys.exit()

    def write(self) -> None:
        next_id = int(self.persist("POST", f"{TREE}/streams")["first_id"])
        while not self.is_over.is_set():
            ids = range(next_id, next_id + BATCH_NODES)
            parents = [random.choice(self.leaves[-200:] or [None]), *ids[:-1]]
            nodes = [node(node_id, parent) for node_id, parent in zip(ids, parents, strict=True)]
            self.persist("POST", f"{TREE}/nodes", {"nodes": nodes})
            self.parents.update(zip(ids, parents, strict=True))
            self.leaves.append(ids[-1])
            next_id = ids.stop

    def read(self) -> None:
        while not self.is_over.wait(0.05):
            if self.leaves:
                self.check_path(random.choice(self.cluster.of("query"))["url"], random.choice(self.leaves))

    def check_path(self, url: str, leaf: int) -> str:
        code, reply = call(url, "GET", f"{TREE}/nodes/{leaf}/path")
        self.outcomes[f"path {code}"] += 1
        expected, at = [], leaf
        while at is not None:
            expected.append((str(at), f"node {at}"))
            at = self.parents[at]
        if code == "ok":
            if [(row["id"], row["events"][0]["body"]) for row in reply["nodes"]] != expected[::-1]:
                self.failures.append(f"a wrong path to {leaf}")
        elif not reply and code != "corrupt":
            self.failures.append(f"the path to {leaf} gave {code}")
        return code

    def end(self) -> None:
        self.is_over.set()
        for thread in self.threads:
            thread.join()


def node(node_id: int, parent: int | None) -> dict[str, Any]:
    events = [{"kind": "log", "body": f"node {node_id}"}]
    return {"id": str(node_id), "parent": parent if parent is None else str(parent), "events": events}


def replace(cluster: Cluster, processes: list[dict[str, Any]], program: str) -> None:
    for process in processes:
        cluster.stop(process)
    for process in processes:
        cluster.start(process, program)


def check(cluster: Cluster, old: str, new: str, seconds: float) -> list[str]:
    load = Load(cluster)
    load.persist("PUT", f"{TREE}?partitions=2")
    for thread in load.threads:
        thread.start()
    time.sleep(seconds)
    early, *others = cluster.of("query") + cluster.of("ingest", "compact")
    replace(cluster, [early], new)
    time.sleep(10)
    if call(early["url"], "GET", TREE)[0] == "ok":
        load.failures.append("a new node served beside old ones")
    replace(cluster, others, new)
    time.sleep(seconds)
    load.end()
    print(f"{len(load.parents)} nodes; the longest append took {load.longest_pause:.1f} s;", load.outcomes)
    if load.outcomes["path corrupt"]:
        load.failures.append("a path gave corrupt during the upgrade")

    load.outcomes.clear()
    mistaken = [cluster.of(role)[0] for role in ["ingest", "query", "compact"]]
    replace(cluster, mistaken, old)
    time.sleep(10)
    for leaf in load.leaves[-5:]:
        load.check_path(mistaken[1]["url"], leaf)
        code, _ = call(mistaken[0]["url"], "POST", f"{TREE}/nodes", {"nodes": [node(leaf + 1, leaf)]})
        load.outcomes[f"append {code}"] += 1
        if code == "ok":
            load.failures.append("an old node took an append")
    print("the old program, started again:", load.outcomes)
    for process in mistaken:
        cluster.stop(process)

    url = cluster.of("query")[1]["url"]
    if any(load.check_path(url, leaf) != "ok" for leaf in random.sample(load.leaves, 20)):
        load.failures.append("a path failed after the upgrade")
    store = ["--store", "s3://rootline", "--endpoint", cluster.of("store")[0]["url"]]
    environment = os.environ | mistaken[0]["env"]
    if subprocess.run([new, "verify", "upgraded", *store], env=environment, check=False).returncode:
        load.failures.append("verify failed")
    if (counted := call(url, "GET", TREE)[1]["nodes"]) != len(load.parents):
        load.failures.append(f"the tree has {counted} nodes")
    return load.failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", help="the released program")
    parser.add_argument("new", help="the program to upgrade to")
    parser.add_argument("--seconds", type=float, default=30, help="of load before the upgrade, and after it")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(args.old, Path(folder))
        try:
            failures = check(cluster, args.old, args.new, args.seconds)
        finally:
            cluster.close()
    sys.exit("\n".join(failures) or 0)


if __name__ == "__main__":
    main()

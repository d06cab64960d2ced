"""ROOTLINE=path/to/rootline python run.py SEED SECONDS [--scenario mixed|paths|archive|roster|cuts|links|kills|long|alone|overload|calm]

Records a local cluster under load and faults, and checks the record. Exits with 0 only if every check holds."""

import argparse
import functools
import json
import mmap
import multiprocessing as mp
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback

os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
from collections import Counter

import check
import contract
import faults
import numpy as np
import readers
import writers
from wire import *

TIMED = ("roster", "cuts")


def shared(shape, type):
    return np.ndarray(shape, type, mmap.mmap(-1, int(np.prod(shape)) * np.dtype(type).itemsize))


class Run:
    """What all processes share."""

    def __init__(self, args):
        self.program, self.port, self.rng, self.think = (
            os.path.abspath(os.environ["ROOTLINE"]),
            args.port,
            random.Random(args.seed),
            0.1,
        )
        self.dir = tempfile.mkdtemp(prefix=f"{args.scenario}-{args.seed}-", dir=args.work)
        self.record, self.clients, self.unwell, self.children = Record(self.dir), {}, shared(16, np.int8), []
        self.begin, self.stop, self.settled, self.end = (
            mp.Event(),
            mp.Event(),
            mp.Event(),
            mp.Value("d", float("inf")),
        )
        self.scenario = args.scenario
        self.record.open()

    def going(self):
        return not self.stop.is_set()

    def well_urls(self):
        urls = [url for url, unwell in zip(self.urls, self.unwell) if not unwell]
        return urls if len(urls) > 1 else self.urls

    def threads(self, rng, actors):
        def guarded(actor, rng):
            try:
                actor(rng)
            except Exception:  # noqa: BLE001
                self.record.add("crash", text=traceback.format_exc()[-900:])

        threads = [
            threading.Thread(target=guarded, args=(actor, random.Random(rng.random())), daemon=True)
            for actor in actors
        ]
        [thread.start() for thread in threads]
        return threads

    def process(self, make_actors):
        def main(rng):
            self.record.open()
            self.begin.wait()
            [thread.join() for thread in self.threads(rng, make_actors(rng))]

        self.children.append(mp.Process(target=main, args=(random.Random(self.rng.random()),), daemon=True))
        self.children[-1].start()
        return self.children[-1]


def note_storage(run, cluster, tree):
    """Evidence that the run reached the levels and the archive."""
    state = json.loads(retry(lambda: tree.call(run.rng, "GET", "/status"))[0])
    folder, archived = cluster.dir + "/store/objects/", 0
    for name in os.listdir(folder):
        if name.endswith("manifest") and "levels" not in name:
            text = subprocess.run(
                [run.program, "inspect", folder + name], capture_output=True, text=True, check=False
            ).stdout
            archived += sum(map(int, re.findall(r"totals: Totals {\s+runs: (\d+)", text)))
    run.record.add(
        "storage",
        spans={level["level"]: level["spans"] for level in state["levels"]},
        partitions=len(state["partitions"]),
        archived=archived,
        scenario=run.scenario,
    )


def audit(run, cluster, tree, watch_until):
    """Once work and faults have ended: no lag, a sound tree, and nothing left of the dropped ones."""
    state = {}

    def has_no_lag():
        state.update(json.loads(retry(lambda: tree.call(run.rng, "GET", ""))[0]))
        return not state["merge_lag_s"] and not state["pack_lag_s"]

    tree.claim("L8", watch_until(has_no_lag, 90), f"90 s after the end: {state}")
    for name in ("main", "heavy")[: 1 + bool(run.heavy_batches)]:
        done = subprocess.run(
            [run.program, "verify", name, "--store", "s3://rootline", "--endpoint", cluster.store],
            env=faults.ENV,
            capture_output=True,
            text=True,
            check=False,
        )
        tree.claim("R1 R2", done.returncode == 0, f"verify {name}: {(done.stdout + done.stderr)[-600:]}")

    def left_over():
        """Objects beyond the fences and manifests that no description counts, by incarnation."""
        names = "\n".join(os.listdir(cluster.dir + "/store/objects"))
        stored = Counter(re.findall(r"rootline\+trees\+(\w+)\+\w+\+data\+", names))
        # A log's fence has 22 bytes.
        sizes = re.findall(r"(?m)^\d+,(\d+),\w+,rootline\+log-", names)
        stored["logs"] = sum(int(size) > 22 for size in sizes)
        for name in json.loads(retry(lambda: call(run.record, run.urls[0], "GET", "/v1/trees"))[0])["trees"]:
            get = lambda path: json.loads(
                retry(lambda: call(run.record, run.urls[0], "GET", f"/v1/trees/{name}{path}"))[0]
            )
            stored[get("/incarnation")["incarnation"]] -= get("")["files"]
        return {incarnation: n for incarnation, n in stored.items() if n}

    if run.scenario in ("kills", "calm"):
        tree.claim(
            "L8 W3", watch_until(lambda: time.sleep(2) or not left_over(), 240), f"left over: {left_over()}"
        )


def record(args):
    run, scenario, bind = Run(args), args.scenario, functools.partial
    memory = args.memory or (256 if scenario == "overload" else 1024)
    run.heavy_batches = args.heavy
    cores = sorted(os.sched_getaffinity(0))
    apart = (
        len(cores) // 3 * (scenario == "overload")
    )  # a query node yields to every other process, so the load gets cores of its own
    os.sched_setaffinity(0, cores[apart:])
    roles = (
        ["ingest"] * (2 if scenario == "overload" else 3)
        + ["query"] * 2
        + ["compact"] * (0 if scenario == "alone" else 2)
    )
    memory = {
        "ingest": memory if args.memory or scenario == "overload" else 2048,
        "query": memory,
        "compact": memory,
    }
    cluster = faults.Cluster(run, roles, memory)
    try:
        os.sched_setaffinity(0, cores[:apart] or cores)
        run.urls, run.store = (
            [cluster.procs[name]["url"] for name in cluster.names("ingest", "query")],
            cluster.store,
        )
        tree = writers.Tree(run, "main", "main", shared((3, 4096, 2), U))
        on = lambda actor, n=1, subject=tree: [bind(actor, subject)] * n
        writing = [
            run.process(lambda rng: writers.lineages(tree, rng)),
            run.process(lambda rng: on(writers.relay, 4)),
        ]
        if scenario in TIMED:
            run.think = 1
            writing.append(run.process(lambda rng: on(writers.probe, 16)))
            run.process(lambda rng: on(readers.asker, 3) + readers.followers(tree, rng)[:2])
        else:
            writing.append(run.process(lambda rng: on(contract.contract, 6)))
            for _ in range(1 if scenario == "overload" else 2):
                run.process(
                    lambda rng: on(readers.asker, 6) + on(readers.relatives, 4 * (scenario == "paths"))
                )
            run.process(
                lambda rng: readers.followers(tree, rng) + on(readers.dawdler, 2) + on(readers.churn, 1, run)
            )
        if scenario == "overload":
            for _ in range(3):
                run.process(lambda rng: on(readers.flood, 64))
            run.process(lambda rng: on(readers.flood_appends, 48, run))
        elif scenario not in TIMED:
            if args.heavy:
                run.process(lambda rng: on(contract.heavy, 1, run))
            run.process(lambda rng: on(readers.exporter))
            run.process(lambda rng: on(faults.backups, scenario in ("mixed", "archive")))
        cluster.set_faults(profile="instant")
        retry(
            lambda: tree.call(
                run.rng, "PUT", "", {"partitions": 8 if scenario in (*TIMED, "overload") else 2}
            )
        )
        writers.preload(tree, run.rng, args.depth)
        fill = bind(faults.large_runs, cluster, tree, tree.open(run.rng))
        for _ in range(
            2 * (scenario == "archive")
        ):  # the third, which brings the archive, comes among the faults
            fill(run.rng)
        cluster.set_faults()
        run.begin.set()
        run.end.value = now() + args.seconds
        lanes = {
            "roster": [faults.timed_faults],
            "paths": [faults.process_faults],
            "overload": [],
            "calm": [],
            "cuts": [faults.timed_links],
            "links": [faults.link_faults] * 2,
            "kills": [faults.kills],
            "long": [faults.long_faults] * 2,
            "alone": [faults.process_faults, faults.link_faults],
        }.get(scenario, [faults.process_faults, faults.long_freezes, faults.store_faults, faults.link_faults])
        lanes = run.threads(
            run.rng,
            [bind(lane, cluster) for lane in lanes]
            + [fill] * (scenario == "archive")
            + on(faults.growth, scenario not in (*TIMED, "overload")),
        )

        def watch_until(done, seconds):
            return faults.until(lambda: cluster.watch() or time.sleep(0.2) or done(), seconds)

        watch_until(lambda: False, args.seconds)
        run.stop.set()
        watch_until(lambda: not any(lane.is_alive() for lane in lanes), 90)
        tree.claim(
            "F8",
            watch_until(lambda: not any(actor.is_alive() for actor in writing), 60),
            "the writers did not finish within 60 s of the last fault",
        )
        tree.claim(
            "F8",
            watch_until(lambda: all(map(cluster.is_ready, cluster.procs)), 60),
            "a node does not serve 60 s after the last fault",
        )
        run.settled.set()
        # With nothing in flight, every answer has exactly one right value.
        last = [
            lambda rng, url=url: [question(tree, rng, url) for question in readers.QUESTIONS[10:]]
            for url in run.urls
        ]
        last = run.threads(
            run.rng,
            last
            + [
                lambda rng: readers.ask(
                    tree, "export", {}, lambda: retry(lambda: readers.exported(tree, rng, {}))
                )
            ],
        )
        if not watch_until(lambda: not any(actor.is_alive() for actor in run.children + last), 150):
            run.record.add("crash", text="the readers did not finish within 150 s of the last fault")
        note_storage(run, cluster, tree)
        if scenario not in ("alone", "overload", *TIMED):
            audit(run, cluster, tree, watch_until)
        run.record.add("hits", hits={**cluster.net.hits(), "merges by owners": sum(cluster.merges.values())})
        run.record.add(
            "memory",
            budget=memory,
            peaks={name: peak for name, peak in cluster.peaks.items() if name != "store-0"},
            scenario=scenario,
        )
    finally:
        run.stop.set()
        for child in run.children:
            child.terminate()
            child.join()
        cluster.close()
        os.sched_setaffinity(0, cores)
        for folder in ("cluster/store", "safe", "restored"):
            shutil.rmtree(f"{run.dir}/{folder}", ignore_errors=True)
    return run.dir


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("seconds", type=float)
    parser.add_argument(
        "--scenario",
        default="mixed",
        choices=[
            "mixed",
            "paths",
            "archive",
            "roster",
            "cuts",
            "links",
            "kills",
            "long",
            "alone",
            "overload",
            "calm",
        ],
    )
    parser.add_argument(
        "--heavy",
        type=int,
        default=80,
        help="batches of 4.5 MiB in each life of the heavy tree; 0 leaves it out",
    )
    parser.add_argument("--port", type=int, default=7700, help="the first of 60")
    parser.add_argument("--memory", type=int, help="MiB for each node")
    parser.add_argument("--depth", type=int, default=70000, help="of the trunks before the faults begin")
    parser.add_argument("--work", help="where the data and the record go")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs also if all holds")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = record(args)
    verdict = check.report(folder)
    if verdict.startswith("PASS") and not args.keep:
        shutil.rmtree(folder)
    else:
        print(f"record and logs: {folder} (python check.py FOLDER checks them again)")
    print(verdict)
    return 0 if verdict.startswith("PASS") else 1


if __name__ == "__main__":
    sys.exit(main())

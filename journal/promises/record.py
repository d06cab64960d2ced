"""Records a cluster, three agents and a shared cache of paths under load and faults. check.py judges the record.

ROOTLINE=PROGRAM PYTHONPATH=tests/repro python/.venv/bin/python journal/promises/record.py FOLDER SEED SECONDS
"""

import multiprocessing
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import load
import pyarrow as pa
from common import chain, now, plain, record
from rig import ARROW, BIN, KEYS, Cluster, final
from rig_cut import close

FOLDER, SEED, SECONDS = Path(sys.argv[1]).absolute(), int(sys.argv[2]), float(sys.argv[3])
AGENTS = range(3)
dice = random.Random(SEED)


def forward(listener: socket.socket, port: int) -> None:
    """A link. Pausing its process cuts it. It notes each reply that continues a held path."""

    def copy(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                if data.startswith(b"HTTP/1.1 200") and b"rootline-continues:" in data[:2000].lower():
                    record(FOLDER, "continued", now())
                target.sendall(data)
        close(source, target)

    def serve(caller: socket.socket) -> None:
        with suppress(OSError), caller, socket.create_connection(("127.0.0.1", port)) as node:
            threading.Thread(target=copy, args=(node, caller), daemon=True).start()
            copy(caller, node)

    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


def spawn(work: Callable[..., None], *arguments: Any) -> multiprocessing.Process:
    def guarded() -> None:
        try:
            work(*arguments)
        except Exception:  # noqa: BLE001 (the checker fails the run)
            record(FOLDER, "trouble", now(), said=traceback.format_exc())

    process = multiprocessing.Process(target=guarded, daemon=True)
    process.start()
    return process


def client(work: Callable[..., None], *arguments: Any) -> multiprocessing.Process:
    return spawn(work, replace(world, dice=random.Random(dice.random())), *arguments)


def link_to(url: str) -> tuple[str, int]:
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        pid = spawn(forward, listener, int(url.split(":")[2])).pid
        assert pid
        return f"http://127.0.0.1:{listener.getsockname()[1]}", pid


def start_agent(number: int, *, listens: bool = True) -> None:
    words = [BIN, "agent", "main", "--spool", f"spool{number}", "--url", ",".join(world.urls)]
    words += ["--socket", f"agent{number}.sock"] * listens
    with (FOLDER / f"agent{number}.log").open("a") as log:
        agents[number] = subprocess.Popen(
            words, cwd=FOLDER, env=KEYS, stdin=subprocess.DEVNULL, stdout=log, stderr=log
        )


def note_exits(names: list[str]) -> None:
    for name in names:
        if (
            (agents[int(name[5:])].poll() is not None)
            if name.startswith("agent")
            else not cluster.alive(name)
        ):
            record(FOLDER, "trouble", now(), said=f"{name} has ended by itself")


def inject(what: str, names: list[str], seconds: float) -> None:
    start = now()
    note_exits(names)
    match what:
        case "kill" | "stop":
            for name in names:
                cluster.stop(name, signal.SIGKILL if what == "kill" else signal.SIGTERM)
            time.sleep(seconds / 2)
            for name in names:
                cluster.start(name, wait=False)
        case "kill agent" | "stop agent":
            for name in names:
                agents[int(name[5:])].send_signal(signal.SIGKILL if what == "kill agent" else signal.SIGTERM)
                status = agents[int(name[5:])].wait()
                record(FOLDER, "agent ended", start, status=status)
            time.sleep(seconds / 3)
            for name in names:
                start_agent(int(name[5:]))
        case "pause" | "pause agent" | "cut" | "cut from peers" | "cut from store":
            pids = [pid for name in names for pid in pids_of(what, name)]
            for number, wait in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0):
                for pid in pids:
                    os.kill(pid, number)
                time.sleep(wait)
        case _:
            cluster.faults(**STORE_FAULTS[what])
            time.sleep(seconds)
            cluster.faults()
    record(FOLDER, "fault", start, what=what, names=names)


def pids_of(what: str, name: str) -> list[int]:
    if name.startswith("agent"):
        return [agents[int(name[5:])].pid]
    if what == "pause":
        return [cluster.procs[name]["pid"]]
    front, back = fronts[name][1], backs[name][1]
    return {"cut": [front, back], "cut from peers": [front], "cut from store": [back]}[what]


STORE_FAULTS: dict[str, dict[str, Any]] = {
    "store is down": {"outage": True},
    "store stalls": {"stall_rate": 0.3},
    "store fails": {"error_rate": 0.1, "lost_reply_rate": 0.1, "late_write_rate": 0.1},
    "store garbles": {"corrupt_read_rate": 0.05},
}


def faults_of(kinds: list[str], names: list[str], rest: float, dice: random.Random) -> None:
    """One fault at a time, in shuffled rounds. Several of these run side by side, on other targets."""
    while True:
        for what in dice.sample(kinds, len(kinds)):
            time.sleep(dice.uniform(0.3, 1.7) * rest)
            if now() > end:
                return
            count = dice.choice([1, 1, 1, 1, 2, len(names)])
            inject(what, dice.sample(names, min(count, len(names))), dice.uniform(1, 9))


def read_back() -> None:
    start, (status, data, _) = (
        now(),
        final(world.urls[0], "GET", "/v1/trees/main/export", None, {"Accept": ARROW}),
    )
    assert status == 200, data
    nodes = [
        [n["key"], n["id"], n["parent"], n["depth"], chain("", 0, 0, "", plain(n["events"]))]
        for batch in pa.ipc.open_stream(data)
        for n in batch.to_pylist()
    ]
    record(FOLDER, "export", start, nodes=nodes)


FOLDER.mkdir(parents=True)
os.environ["ROOTLINE_PATH_CACHE"] = str(FOLDER / "cache")
os.environ["KEEP_LOGS"] = str(FOLDER / "logs")
cluster = Cluster(
    "--ingest", "3", "--query", "4", "--compact", "2", "--memory", "2GiB", folder=FOLDER / "data"
)
queries, ingests, compacts = (cluster.names(role) for role in ("query", "ingest", "compact"))
fronts, backs, agents = {}, {}, dict[int, subprocess.Popen[bytes]]()
for name in queries + ingests + compacts:
    fronts[name], backs[name] = link_to(cluster.url(name)), link_to(cluster.url("store0"))
    cluster.stop(name, signal.SIGTERM)
    command = cluster.procs[name]["command"]
    command[command.index("--endpoint") + 1] = backs[name][0]
    command += ["--advertise", fronts[name][0]]
    cluster.procs[name]["env"]["TOKIO_WORKER_THREADS"] = "3"
    cluster.start(name, wait=False)
urls = [fronts[name][0] for name in queries + ingests]
world = load.World(FOLDER, urls, len(queries), cluster.url("store0"), dice)

try:
    # A process of its own, so that no later one inherits a connection.
    client(lambda world: world.must("PUT", "/v1/trees/main")).join()
    record(FOLDER, "born", now(), life="main", restores=None)
    for process in [client(load.ballast, number, 15_000) for number in range(4)]:
        process.join()
    for number in AGENTS:
        start_agent(number)
    clients = [client(load.worker, agent, number) for agent in AGENTS for number in range(2)]
    clients += [client(work, number) for work in (load.writer, load.analyst) for number in range(2)]
    clients += [client(load.cached_reader, by) for by in ("python", "command") * 2]
    clients += [client(work) for work in (load.reader, load.lives, load.decay)]
    end, of_nodes = (
        now() + SECONDS,
        ["kill", "kill", "stop", "pause", "cut", "cut from peers", "cut from store"],
    )
    agent_names = [f"agent{number}" for number in AGENTS]
    plans: list[tuple[list[str], list[str], float]] = [
        (of_nodes, queries, 4),
        (of_nodes, ingests, 9),
        (of_nodes, compacts, 9),
        ([*STORE_FAULTS], [], 20),
    ]
    plans += [(["kill agent", "kill agent", "stop agent", "pause agent"], agent_names, 4)]
    with ThreadPoolExecutor(len(plans)) as pool:
        for done in [pool.submit(faults_of, *plan, random.Random(dice.random())) for plan in plans]:
            done.result()
    time.sleep(10)
    (FOLDER / "stop").touch()
    start = now()
    for process in clients:
        process.join(max(0, start + 180 - now()))
        if process.is_alive():
            record(FOLDER, "trouble", start, said="a client still waits 180 s after the last fault")
    note_exits(queries + ingests + compacts + agent_names)
    for number in AGENTS:
        agents[number].terminate()
        record(FOLDER, "agent ended", start, status=agents[number].wait())
        start_agent(number, listens=False)
    for number in AGENTS:
        record(FOLDER, "drained", start, status=agents[number].wait(180))
    read_back()
    for tree in "main", "lives":
        status, said = cluster.verify(tree)
        record(FOLDER, "verify", start, status=status, said=said)
finally:
    for agent in agents.values():
        agent.kill()
    for child in multiprocessing.active_children():
        child.kill()
    cluster.close()
    shutil.rmtree(FOLDER / "cache", ignore_errors=True)

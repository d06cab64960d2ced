"""The cluster's processes, the faults, and backups."""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from contextlib import contextmanager

import net
import readers
import writers
from wire import *

CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "local",
    "AWS_SECRET_ACCESS_KEY": "local",
    "AWS_REGION": "us-east-1",
    "ROOTLINE_CREDENTIALS": "static",
}
ENV = {**{k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "ROOTLINE_"))}, **CREDENTIALS}


def fetch(url, body=None):
    try:
        return urllib.request.urlopen(
            urllib.request.Request(url, body and body.encode(), method="PUT" if body else "GET"), timeout=2
        ).read()
    except (OSError, http.client.HTTPException):
        return None


def until(condition, seconds):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(0.05)
    return result


def status(pid, field):
    try:
        return re.search(field + r":\s+(\S+)", open(f"/proc/{pid}/status").read())[1]
    except (OSError, TypeError):
        return None


class Cluster:
    """Ports: the store at +0, the nodes from +1, their advertised addresses from +21, their ways to the store from +41."""

    def __init__(self, run, roles, memory):
        self.run, self.dir, self.procs, self.children, self.peaks = run, run.dir + "/cluster", {}, [], {}
        os.makedirs(self.dir + "/logs")
        address = lambda at: f"{net.HOST}:{run.port + at}"
        add = lambda name, role, at, *words: self.procs.update(
            {
                name: {
                    "role": role,
                    "url": "http://" + address(at),
                    "advertised": "http://" + address(at + 20),
                    "command": [run.program, *words, "--listen", address(at)],
                    # Garbage is deleted within a run, as under `rootline up`.
                    "env": {"AWS_ACCESS_KEY_ID": name, "ROOTLINE_REPLICA_LAG": "12"},
                    "pid": None,
                    "lock": threading.Lock(),
                    "log": f"{self.dir}/logs/{name}.log",
                    "log_from": 0,
                }
            }
        )
        add("store-0", "store", 0, "store", "--dir", self.dir + "/store")
        peers, ways = [], {}
        for at, role in enumerate(roles, 1):
            name = f"{role}-{len(self.names(role))}"
            add(
                name,
                role,
                at,
                "serve",
                "--role",
                role,
                "--store",
                "s3://rootline",
                "--endpoint",
                "http://" + address(at + 40),
                "--advertise",
                "http://" + address(at + 20),
                "--memory",
                f"{memory[role]}MiB",
            )
            peers.append((run.port + at + 20, None, name, run.port + at))
            ways.setdefault(role, []).append((run.port + at + 40, name, "store", None))
        self.net, self.store = (
            net.Net(self.dir, [peers, *ways.values()], run.port),
            self.procs["store-0"]["url"],
        )
        self.merges = {}
        threading.Thread(target=self.count_merges, daemon=True).start()
        list(map(self.start, self.procs))
        if not until(lambda: all(map(self.is_ready, self.procs)), 60):
            self.close()
            raise RuntimeError("the cluster did not start")

    def count_merges(self):
        while not time.sleep(2):
            for p in [self.procs[name] for name in self.names("ingest")]:
                pid = p["pid"]
                for count in re.findall(
                    rb"\nrootline_merges_total (\d+)", fetch(p["url"] + "/metrics") or b""
                ):
                    self.merges[pid] = int(count)

    def names(self, *roles):
        return [
            name for name, p in self.procs.items() if p["role"] in (roles or ("ingest", "query", "compact"))
        ]

    def log(self, name):
        with open(self.procs[name]["log"], errors="replace") as file:
            file.seek(self.procs[name]["log_from"])
            return file.read()

    def coordinator(self):
        changes = [
            m
            for name in self.names()
            for m in re.findall(r'(?m)^\S+T(\S+).*the coordinator changed url="(\S+)"', self.log(name))
        ]
        return next(
            (name for name, p in self.procs.items() if changes and p["advertised"] == max(changes)[1]),
            "ingest-0",
        )

    def is_alive(self, pid):
        return status(pid, "State") not in (None, "Z")

    def send(self, names, number):
        for name in names:
            if self.is_alive(self.procs[name]["pid"]):
                os.kill(self.procs[name]["pid"], number)

    def kill(self, name):
        pid, self.procs[name]["pid"] = self.procs[name]["pid"], None
        if pid and self.is_alive(pid):
            os.kill(pid, signal.SIGKILL)
            until(lambda: not self.is_alive(pid) and status(pid, "Threads") in (None, "1"), 20)

    def start(self, name):
        p = self.procs[name]
        with open(p["log"], "a") as log:
            p["log_from"] = log.tell()
            skew = (
                self.run.rng.choice(["+0", "+1d", "-1d"])
                if "FAKETIME_LIB" in ENV and p["role"] != "store"
                else "+0"
            )
            clock = (
                {"LD_PRELOAD": ENV["FAKETIME_LIB"], "FAKETIME": skew, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
                if skew != "+0"
                else {}
            )
            if clock:
                self.run.record.add("note", name="starts with a clock that is a day wrong")
            self.children.append(
                subprocess.Popen(
                    p["command"],
                    env={**ENV, **p["env"], **clock},
                    stdout=log,
                    stderr=log,
                    start_new_session=p["role"] in ("store", "ingest"),
                )
            )
        p["pid"] = self.children[-1].pid
        self.net.change(lambda state: state["pids"].update({name: p["pid"]} if p["role"] != "store" else {}))

    def is_ready(self, name):
        return fetch(self.procs[name]["url"] + "/healthz") is not None

    def watch(self):
        """Notes each node's peak memory, and restarts one that has ended by itself."""
        for name, p in self.procs.items():
            self.peaks[name] = max(self.peaks.get(name, 0), int(status(p["pid"], "VmHWM") or 0) >> 10)
            if p["lock"].acquire(blocking=False):
                if not self.is_alive(p["pid"]):
                    log = self.log(name)
                    self.run.record.add(
                        "exit", name=name, t=now(), had_served="serving" in log, log=log[-500:]
                    )
                    self.start(name)
                p["lock"].release()

    @contextmanager
    def holding(self, names):
        """Those of the processes that no other fault holds. Probes keep away from them."""
        held = [name for name in dict.fromkeys(names) if self.procs[name]["lock"].acquire(blocking=False)]
        marks = [
            self.run.urls.index(self.procs[name]["url"])
            for name in held
            if self.procs[name]["url"] in self.run.urls
        ]
        self.run.unwell[marks] = 1
        try:
            yield held
        finally:
            self.run.unwell[marks] = 0
            for name in held:
                self.procs[name]["lock"].release()

    def fault(self, how, wanted, seconds, bound=None):
        with self.holding(wanted) as names:
            if not names:
                return
            has_coordinator, t0 = self.coordinator() in names, now()
            if how == "freeze":
                self.send(names, signal.SIGSTOP)
                self.run.stop.wait(seconds)
                self.send(names, signal.SIGCONT)
            elif how == "term":
                stopping = {
                    name: next(child for child in self.children if child.pid == self.procs[name]["pid"])
                    for name in names
                }
                ready = [name for name in names if self.is_ready(name)]
                self.send(names, signal.SIGTERM)
                for name, child in stopping.items():
                    until(lambda: child.poll() is not None, 60)
                    if name in ready:
                        self.run.record.add(
                            "stop",
                            name=name,
                            exit=child.poll(),
                            seconds=now() - t0,
                            log=self.log(name)[-400:],
                        )
                list(map(self.kill, names))
                self.run.stop.wait(seconds)
                list(map(self.start, names))
            else:
                self.send(names, signal.SIGKILL)
                while True:
                    list(map(self.kill, names))
                    self.run.stop.wait(seconds if how == "kill" else 0)
                    list(map(self.start, names))
                    if (
                        how == "kill"
                        or now() > t0 + seconds
                        or self.run.stop.wait(self.run.rng.uniform(0.2, 2.5))
                    ):
                        break
            self.run.record.add(
                "fault",
                how="store kill" if names == ["store-0"] else how,
                names=names,
                has_coordinator=has_coordinator,
                t0=t0,
                t1=now(),
                bound=bound,
            )
            until(lambda: all(map(self.is_ready, names)), 8)

    def set_faults(self, **faults):
        until(lambda: fetch(self.store + "/_faults", json.dumps(faults)) is not None, 20)

    def close(self):
        list(map(self.kill, self.procs))
        self.net.close()
        for child in self.children:
            child.wait()


def process_faults(cluster, rng):
    while not cluster.run.stop.wait(rng.uniform(2, 6)):
        nodes, leader = cluster.names(), cluster.coordinator()
        names = rng.choice(
            [
                [leader],
                [leader],
                [rng.choice(nodes)],
                [rng.choice(cluster.names("ingest"))],
                [leader, *rng.sample(nodes, 2)],
                cluster.names(rng.choice(["compact", "query", "ingest"])),
            ]
        )
        cluster.fault(
            rng.choice(["kill", "kill", "freeze", "freeze", "loop", "term"]), names, rng.uniform(1, 6)
        )


def kills(cluster, rng):
    """No write lands late after these, so nothing may be left over."""
    while not cluster.run.stop.wait(rng.uniform(1, 5)):
        names = rng.choice(
            [
                [cluster.coordinator()],
                [rng.choice(cluster.names("compact"))],
                [rng.choice(cluster.names())],
                cluster.names(rng.choice(["compact", "ingest"])),
                cluster.names(),
            ]
        )
        cluster.fault(rng.choice(["kill", "kill", "loop", "term"]), names, rng.uniform(0, 4))


def long_faults(cluster, rng):
    """Each outlasts a member's seat, which is kept for 60 s."""
    nodes = cluster.names()
    while not cluster.run.stop.wait(rng.uniform(5, 15)):
        one, t0 = rng.choice([cluster.coordinator(), rng.choice(cluster.names("ingest"))]), now()
        rest = [name for name in nodes if name != one]
        name, rules = rng.choice(
            [
                ("freeze", None),
                ("freeze", None),
                ("all links between nodes", [{"src": nodes, "dst": nodes, "do": "reset"}]),
                (
                    "one node's links",
                    [
                        {"src": [one], "dst": rest + ["store"], "do": "late", "seconds": 70, "fixed": True},
                        {"src": rest, "dst": [one], "do": "swallow"},
                    ],
                ),
                (
                    "one node's writes",
                    [
                        {
                            "src": [one],
                            "dst": ["store"],
                            "methods": ["PUT", "DELETE"],
                            "do": "late",
                            "seconds": 70,
                            "fixed": True,
                        }
                    ],
                ),
            ]
        )
        if not rules:
            cluster.fault("freeze", [one, rng.choice(cluster.names("compact"))], 70)
            continue
        id = cluster.net.add(*rules)
        cluster.run.stop.wait(70)
        cluster.net.remove(id)
        cluster.run.record.add(
            "fault", how="link, 70 s: " + name, names=[], has_coordinator=False, t0=t0, t1=now(), bound=None
        )


def long_freezes(cluster, rng):
    while not cluster.run.stop.wait(rng.uniform(3, 10)):
        cluster.fault("freeze", [rng.choice(cluster.names())], rng.uniform(13, 40))


def store_faults(cluster, rng):
    menu = [
        {"error_rate": 0.15},
        {"lost_reply_rate": 0.15},
        {"stall_rate": 0.02},
        {"corrupt_read_rate": 0.08},
        {"late_write_rate": 0.1, "conflict_rate": 0.05},
        {"error_rate": 0.04, "lost_reply_rate": 0.04, "stall_rate": 0.005, "corrupt_read_rate": 0.03},
        {"outage": True},
        None,
        {"slow_key_rate": 0.1},
        {"list_page": 2},
        {"profile": "one-write-a-second"},
        {"links": {"*": 4e6}},
    ]
    while True:
        for faults in rng.sample(menu, len(menu)):
            if cluster.run.stop.wait(rng.uniform(4, 10)):
                return
            if not faults:
                cluster.fault("kill", ["store-0"], rng.uniform(0, 3))
                continue
            t0 = now()
            cluster.set_faults(**faults)
            cluster.run.stop.wait(rng.uniform(4, 10))
            cluster.set_faults()
            cluster.run.record.add(
                "fault",
                how="store " + "+".join(faults),
                names=[],
                has_coordinator=False,
                t0=t0,
                t1=now(),
                bound=None,
            )


def link_rules(cluster, rng):
    """One fault of the network, as (name, rules)."""
    nodes, leader = cluster.names(), cluster.coordinator()
    one = rng.choice(
        [leader, rng.choice(nodes), rng.choice(cluster.names("ingest")), rng.choice(cluster.names("ingest"))]
    )
    side = [one] if rng.random() < 0.7 else rng.sample(nodes, len(nodes) // 2)
    rest, do = (
        [name for name in nodes if name not in side],
        rng.choice(["swallow", "swallow", "reset", "late", "mute", "slow"]),
    )
    out, back, store = (
        {"src": side, "dst": rest, "do": do, "seconds": 60},
        {"src": rest, "dst": side, "do": do, "seconds": 60},
        {"src": side, "dst": ["store"], "do": do, "seconds": 60},
    )
    other, writes, everyone = rng.choice(rest), ["PUT", "DELETE", "POST"], {"src": nodes, "dst": ["store"]}
    return rng.choice(
        [
            ("peers, outbound", [out]),
            ("peers, inbound", [back]),
            ("peers, both ways", [out, back]),
            ("one pair", [{**out, "dst": [other]}, {**back, "src": [other]}]),
            ("the store", [store]),
            ("the store and peers", [store, out, back]),
            ("writes to the store", [{**store, "methods": writes}]),
            ("reads of the store", [{**store, "methods": ["GET"]}]),
            (
                "one kind of object",
                [
                    {
                        **store,
                        "contains": rng.choice(
                            ["log-", "manifest", "/data/", "catalog", "roster", "witnesses", "list-type"]
                        ),
                    }
                ],
            ),
            (
                "writes land up to 40 s late",
                [dict(everyone, do="late", methods=writes, rate=0.06, seconds=40, outlasts=True)],
            ),
            ("writes land twice", [dict(everyone, do="echo", methods=writes, rate=0.3, seconds=40)]),
            ("stale replies of the store", [dict(everyone, do="slow", rate=0.15, seconds=6, outlasts=True)]),
            (
                "broken replies",
                [
                    {"src": nodes, "dst": nodes + ["store"], "do": "cut", "rate": 0.1},
                    {"src": nodes, "dst": nodes + ["store"], "do": "mute", "rate": 0.05},
                ],
            ),
            (
                "peer calls land late or twice",
                [
                    {"src": nodes, "dst": nodes, "do": "late", "rate": 0.1, "seconds": 25, "outlasts": True},
                    {"src": nodes, "dst": nodes, "do": "echo", "rate": 0.2, "seconds": 25},
                ],
            ),
            (
                "a gateway's errors",
                [
                    dict(
                        store if rng.random() < 0.5 else everyone,
                        do="status",
                        status=rng.choice([404, 502, 403, 400]),
                        rate=rng.choice([0.2, 1]),
                    )
                ],
            ),
        ]
    )


def link_faults(cluster, rng):
    while not cluster.run.stop.wait(rng.uniform(1, 5)):
        (name, rules), t0 = link_rules(cluster, rng), now()
        id = cluster.net.add(*rules)
        cluster.run.stop.wait(rng.choice([1, 3, 6, 9, 18]))
        cluster.net.remove(id)
        cluster.run.record.add(
            "fault",
            how="link: " + name,
            names=[],
            has_coordinator=False,
            t0=t0,
            t1=now(),
            bound=None,
            rules=rules,
        )


def timed_links(cluster, rng):
    """One cut at a time, around one node, on a sound store. Appends must resume within 5 s."""
    nodes = cluster.names()
    while True:
        cuts = [
            (way, do)
            for way in ("out", "in", "both", "store", "all", "store writes", "store reads", "pair")
            for do in ("swallow", "reset", "mute", "slow")
        ]
        for way, do in rng.sample(cuts, len(cuts)):
            if cluster.run.stop.wait(5):
                return
            leader = cluster.coordinator()
            one = rng.choice(
                [leader, rng.choice(cluster.names("ingest")), rng.choice(cluster.names("ingest"))]
            )
            rest, how = [name for name in nodes if name != one], {"do": do, "seconds": 3, "fixed": True}
            out, back, store, other = (
                dict(how, src=[one], dst=rest),
                dict(how, src=rest, dst=[one]),
                dict(how, src=[one], dst=["store"]),
                rng.choice(rest),
            )
            rules = {
                "out": [out],
                "in": [back],
                "both": [out, back],
                "store": [store],
                "all": [out, back, store],
                "store writes": [{**store, "methods": ["PUT"]}],
                "store reads": [{**store, "methods": ["GET"]}],
                "pair": [{**out, "dst": [other]}, {**back, "src": [other]}],
            }[way]
            with cluster.holding([one]):
                t0, id = now(), cluster.net.add(*rules)
                cluster.run.stop.wait(10)
                cluster.net.remove(id)
                cluster.run.record.add(
                    "fault",
                    how=f"link: {way} {do}",
                    names=[one],
                    has_coordinator=one == leader,
                    t0=t0,
                    t1=now(),
                    bound=5,
                )
            until(
                lambda: (
                    len(
                        json.loads(fetch(cluster.procs[rest[0]]["url"] + "/v1/status") or '{"members": []}')[
                            "members"
                        ]
                    )
                    == len(nodes)
                ),
                6,
            )


def timed_faults(cluster, rng):
    """One fault at a time on a sound store, each with the time within which appends must resume."""
    while True:
        for how, who in rng.sample(
            [(how, who) for how in ("kill", "freeze") for who in ("leader", "ingest", "both", "several")]
            + [("loop", "leader"), ("loop", "ingest")],
            10,
        ):
            if cluster.run.stop.wait(4):
                return
            leader, ingest = cluster.coordinator(), rng.choice(cluster.names("ingest"))
            names = {
                "leader": [leader],
                "ingest": [ingest],
                "both": [leader, ingest],
                "several": [leader, ingest, "query-0", "compact-0"],
            }[who]
            cluster.fault(how, names, 8, bound=3 if how == "kill" and len(set(names)) == 1 else 5)


def large_runs(cluster, tree, stream, rng):
    """A log that waits for frozen compact nodes becomes three large runs. Eight of those are merged, and then archived."""
    names = cluster.names("compact")
    while cluster.run.going():
        with cluster.holding(names) as held:
            if held == names:
                cluster.send(names, signal.SIGSTOP)
                writers.blobs(tree, rng, stream, 40)
                cluster.send(names, signal.SIGCONT)
                return time.sleep(5)
        time.sleep(0.1)


def growth(tree, rng):
    partitions = 2
    while not tree.run.stop.wait(rng.uniform(8, 25)) and partitions < 24:
        partitions += rng.randint(1, 3)
        retry(lambda: tree.call(rng, "PUT", "", {"partitions": partitions}, timeout=5))
        tree.run.record.add("note", name="partition growths")


def backups(tree, rng):
    """Backs up from the faulty store, sometimes killed on the way. Each backup is restored, and asked on a node of its own."""
    run = tree.run
    safe, restored, node = (f"{net.HOST}:{run.port + at}" for at in (16, 17, 18))

    @contextmanager
    def running(address, *command):
        child = subprocess.Popen(
            [run.program, *command, "--listen", address],
            env=ENV,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            until(lambda: fetch(f"http://{address}/healthz") is not None, 20)
            yield
        finally:
            child.kill()
            child.wait()

    def tool(command, endpoint, timeout):
        where = (
            []
            if command == "verify"
            else ["--backups", "s3://safe/b", "--backups-endpoint", "http://" + safe]
        )
        try:
            done = subprocess.run(
                [run.program, command, tree.name, "--store", "s3://rootline", "--endpoint", endpoint, *where],
                env=ENV,
                capture_output=True,
                text=True,
                timeout=timeout,
                check=False,
            )
        except subprocess.TimeoutExpired:
            done = subprocess.CompletedProcess([], "killed", "", "")
        run.record.add(
            "tool", command=command, exit=done.returncode, output=(done.stdout + done.stderr)[-500:], t=now()
        )
        return done.returncode

    with running(safe, "store", "--dir", run.dir + "/safe", "--profile", "instant"):
        began = None  # of the last backup that succeeded; a later one that died may have replaced it
        while not run.stop.wait(rng.uniform(1, 8)):
            t0 = now()
            if tool("backup", run.store, rng.uniform(0.2, 2) if rng.random() < 0.3 else 90) == 0:
                began = t0
            t1 = now()
            if began is None:
                continue
            with running(restored, "store", "--dir", run.dir + "/restored", "--profile", "instant"):
                if tool("restore", "http://" + restored, 120) == 0:
                    with running(
                        node,
                        "serve",
                        "--role",
                        "query",
                        "--store",
                        "s3://rootline",
                        "--endpoint",
                        "http://" + restored,
                        "--memory",
                        "1GiB",
                    ):
                        url, when = "http://" + node, {"t0": began, "t1": t1}
                        readers.ask(
                            tree,
                            "restore",
                            {},
                            lambda: {**retry(lambda: readers.exported(tree, rng, {}, url=url), 30), **when},
                        )
                        readers.ask(
                            tree,
                            "describe",
                            {},
                            lambda: {"reply": json.loads(tree.call(rng, "GET", "", url=url)[0]), **when},
                        )
                        params = {"kinds": ["crash", "relay"], "preceded_by": ["fault"], "within": 150}
                        readers.ask(
                            tree,
                            "search",
                            params,
                            lambda: {**readers.pages(tree, rng, "/events", params, url=url), **when},
                        )
                    if rng.random() < 0.3:
                        tool("verify", "http://" + restored, 120)
            shutil.rmtree(run.dir + "/restored")

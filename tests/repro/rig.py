"""A throwaway local cluster for the scripts beside this file. ROOTLINE names the program."""

import atexit
import glob
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor  # noqa: F401 (the scripts import it from here)
from contextlib import suppress

from rig_keys import *

BIN = os.environ["ROOTLINE"]
ARROW = "application/vnd.apache.arrow.stream"
SMALL, INSTANT = ("--ingest", "1", "--query", "1", "--compact", "1"), ("--store-profile", "instant")
KEYS = {"AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local"}
SHIPPED_LAG = bool(os.environ.get("SHIPPED_LAG"))
LAG = {} if SHIPPED_LAG else {"ROOTLINE_REPLICA_LAG": "12"}  # as `rootline up` has it
_local = threading.local()


def call(url, method, path, body=None, headers=None, timeout=60, keep=True):
    """One request, never retried. Returns (status, body, headers); status 0 is a broken transfer."""
    conns = _local.__dict__.setdefault("conns", {})
    conn = conns.pop(url, None) or http.client.HTTPConnection(url[7:], timeout=timeout)
    conn.timeout = timeout
    if conn.sock:
        conn.sock.settimeout(timeout)
    if method == "PUT" and re.fullmatch(r"/v1/trees/[^/?]+", path) and not headers:
        # A few streams would share one partition, and many faults need parents and owners in several.
        path += "?partitions=8"
    if isinstance(body, dict):
        body = json.dumps(body).encode()
    try:
        conn.request(method, path, body, headers or {})
        reply = conn.getresponse()
        data = (
            reply.read()
            if keep or reply.status != 200
            else sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
        )
        conns[url] = conn
        return reply.status, data, reply.headers
    except (OSError, http.client.HTTPException) as error:
        conn.close()
        return 0, repr(error).encode(), {}


def final(url, method, path, body=None, headers=None, patience=90):
    """A call that retries retryable errors for a bounded time."""
    end = time.time() + patience
    while True:
        status, data, _ = reply = call(url, method, path, body, headers)
        if status == 200 or time.time() > end or (status and not json.loads(data)["error"]["retryable"]):
            return reply
        time.sleep(0.1)


def must(url, method, path, body=None, headers=None, patience=90):
    """The same, and returns the JSON reply."""
    status, data, _ = final(url, method, path, body, headers, patience)
    if status != 200:
        raise RuntimeError(f"{method} {path}: {status} {data[:300]}")
    return json.loads(data)


def is_stopped(pid):
    try:
        threads = [open(path).read() for path in glob.glob(f"/proc/{pid}/task/*/stat")]
    except OSError:
        return False
    return all(stat.rsplit(")")[-1].split()[0] in "TZ" for stat in threads)


def birth(pid):
    """When a process began, which tells it from a later one with its id."""
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[19]
    except OSError:
        return None


class Cluster:
    """`rootline up --port 0` in a temporary folder. Processes are named like query0 and store0."""

    def __init__(self, *options, folder=None):
        self.dir = folder or tempfile.mkdtemp(prefix="data-", dir=os.environ.get("WORK"))
        self.dir = os.path.abspath(self.dir)
        self.up = subprocess.Popen(
            [BIN, "up", "--dir", self.dir, "--port", "0", *options],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.procs, self.mine, self.peak, self.owner = {}, {}, {}, os.getpid()
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        for _ in range(600):
            if os.path.exists(self.dir + "/cluster.json"):
                break
            time.sleep(0.1)
        self.read_processes()
        if SHIPPED_LAG:
            self.use_shipped_lag()

    def use_shipped_lag(self):
        for name in self.names("ingest") + self.names("compact"):
            self.stop(name, signal.SIGTERM)
            self.procs[name]["env"].pop("ROOTLINE_REPLICA_LAG", None)
            self.start(name)

    def read_processes(self):
        for p in json.load(open(self.dir + "/cluster.json"))["processes"]:
            self.procs[p["role"] + str(len(self.names(p["role"])))] = p | {"birth": birth(p["pid"])}

    def has_its_id(self, name):
        p = self.procs[name]
        return p["birth"] is not None and birth(p["pid"]) == p["birth"]

    def names(self, role):
        return [n for n in self.procs if n.startswith(role)]

    def url(self, name):
        return self.procs[name]["url"]

    def signal(self, name, number):
        if self.has_its_id(name):
            try:
                os.kill(self.procs[name]["pid"], number)
            except ProcessLookupError:
                return
            if number == signal.SIGSTOP:  # A thread may finish its write first.
                wait_for(lambda: is_stopped(self.procs[name]["pid"]), 10, pause=0.002)

    def alive(self, name):
        try:
            state = open(f"/proc/{self.procs[name]['pid']}/stat").read().rsplit(")")[1].split()[0]
            return state != "Z" and self.has_its_id(name)
        except OSError:
            return False

    def has_ended(self, name):
        """The first thread may end before the others, which keep the port open."""
        threads = glob.glob(f"/proc/{self.procs[name]['pid']}/task/*")
        return not self.has_its_id(name) or not self.alive(name) and len(threads) <= 1

    def stop(self, name, number=9):
        self.signal(name, number)
        for _ in range(600):
            if self.has_ended(name):
                break
            time.sleep(0.05)
        self.procs[name]["pid"] = None
        return self.mine.pop(name).wait() if name in self.mine else None

    def start(self, name, wait=True):
        p = self.procs[name]
        log = open(f"{self.dir}/logs/{name[:-1]}-{name[-1]}.log", "a")
        self.mine[name] = subprocess.Popen(
            p["command"],
            env={**os.environ, **p["env"]},
            stdout=log,
            stderr=log,
            start_new_session=p["role"] in ("store", "ingest"),
        )
        p["pid"], p["birth"] = self.mine[name].pid, birth(self.mine[name].pid)
        for _ in range(300 if wait else 0):
            if call(p["url"], "GET", "/healthz", timeout=2)[0] == 200:
                break
            time.sleep(0.1)

    def faults(self, **faults):
        return (
            call(self.url("store0"), "PUT", "/_faults", faults, timeout=5)[0]
            or call(self.url("store0"), "PUT", "/_faults", faults, timeout=5)[0]
        )

    def mib(self, name, field="VmHWM"):
        try:
            return next(
                int(l.split()[1]) >> 10
                for l in open(f"/proc/{self.procs[name]['pid']}/status")
                if l.startswith(field)
            )
        except (OSError, StopIteration):
            return 0

    def memory(self, field="VmHWM"):
        return {n: self.mib(n, field) for n in self.procs}

    def verify(self, tree, url=None):
        env = {**os.environ, "AWS_ACCESS_KEY_ID": "local", "AWS_SECRET_ACCESS_KEY": "local"}
        r = subprocess.run(
            [BIN, "verify", tree, "--store", "s3://rootline", "--endpoint", url or self.url("store0")],
            env=env,
            capture_output=True,
            text=True,
            timeout=300,
            check=False,
        )
        return r.returncode, (r.stdout + r.stderr)[-600:]

    def close(self):
        if os.getpid() != self.owner or self.up is None:
            return
        for name in self.procs:
            self.stop(name)
        self.up.kill()
        self.up.wait()
        self.up = None
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir + "/logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(self.dir, ignore_errors=True)


def stream(url, tree):
    return int(must(url, "POST", f"/v1/trees/{tree}/streams")["first_id"])


def node(id, parent, *events, **more):
    return {
        "id": str(id),
        "parent": parent if parent is None else str(parent),
        "events": [{"kind": k, "body": b} for k, b in events],
        **more,
    }


def append(url, tree, nodes, patience=90):
    must(url, "POST", f"/v1/trees/{tree}/nodes", {"nodes": nodes}, patience=patience)


def run(*words, timeout=200):
    """One command of the program, with static credentials and no other variable. Returns its exit code and all that it said."""
    done = subprocess.run(
        [BIN, *map(str, words)], env=KEYS, capture_output=True, text=True, timeout=timeout, check=False
    )
    return done.returncode, (done.stdout + done.stderr).strip()


def cpu(c, name):
    try:
        fields = open(f"/proc/{c.procs[name]['pid']}/stat").read().rsplit(")")[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    except OSError:
        return float("nan")


def wanted_cpu(c, name):
    """With the seconds that its threads have waited for a core."""
    waited_ns = 0
    for path in glob.glob(f"/proc/{c.procs[name]['pid']}/task/*/schedstat"):
        with suppress(OSError):
            waited_ns += int(open(path).read().split()[1])
    return cpu(c, name) + waited_ns / 1e9


def metric(c, name, key):
    text = call(c.url(name), "GET", "/metrics")[1].decode()
    return sum(float(l.split()[-1]) for l in text.splitlines() if l.startswith((key + " ", key + "{")))


def wait_for(holds, seconds, pause=0.5):
    end = time.time() + seconds
    while not holds():
        if time.time() > end:
            return False
        time.sleep(pause)
    return True


def verdict(is_there, defect):
    """Ends a script with its one line."""
    print(f"DEFECT: {defect}" if is_there else "OK: the defect is gone", flush=True)
    sys.exit(bool(is_there))

"""Aims one plan of faults at real processes, while `rootline chaos` records its clients' calls and checks the promises.

ROOTLINE=... PYTHONPATH=tests/repro python trial.py PLAN SECONDS [options of rootline chaos]
"""

import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig_log import reroute
from rig_store import BIN, Cluster, Proxy, call, metric, s3_error

plan, seconds, *options = sys.argv[1:]
c = Cluster("--ingest", "3", "--query", "1", "--compact", "1", "--memory", "512MiB")
nodes = [name for name in c.procs if name != "store0"]
proxy = Proxy(c.url("store0"))


def for_a_while(seconds, **faults):
    c.faults(**faults)
    time.sleep(seconds)
    c.faults()


def frozen(name, seconds):
    c.signal(name, signal.SIGSTOP)
    time.sleep(seconds)
    c.signal(name, signal.SIGCONT)


def through_the_proxy(seconds, answer):
    proxy.answer = answer
    time.sleep(seconds)
    proxy.answer = lambda *_: None


def shared():
    """No node fails."""
    frozen("store0", 25)
    time.sleep(15)
    for_a_while(16, outage=True)
    time.sleep(15)
    for_a_while(12, slow_key_rate=1, slow_key_ms=8000)
    time.sleep(15)
    for_a_while(12, late_write_rate=1)
    time.sleep(15)
    c.stop("store0")
    time.sleep(15)
    c.start("store0")


def deaths():
    """Owners fail inside a stall, and as it ends."""
    c.signal("store0", signal.SIGSTOP)
    time.sleep(10)
    c.stop("ingest0")
    c.start("ingest0", wait=False)
    time.sleep(8)
    c.signal("ingest1", signal.SIGSTOP)
    c.signal("store0", signal.SIGCONT)
    time.sleep(12)
    c.signal("ingest1", signal.SIGCONT)
    time.sleep(15)
    c.faults(lost_reply_rate=1)
    time.sleep(10)
    began = time.time()
    c.stop("ingest2", signal.SIGTERM)
    print(f"SIGTERM in a stall took {time.time() - began:.0f} s")
    c.faults()
    c.start("ingest2")


def moves():
    """Heirs fail in turn, and the compact node with them."""
    for first, heir in [("ingest0", "ingest1"), ("ingest2", "ingest0"), ("ingest1", "ingest2")]:
        c.stop(first)
        time.sleep(2)
        c.stop("compact0")
        frozen(heir, 8)
        c.start(first)
        c.stop(heir)
        c.start("compact0")
        time.sleep(4)
        c.start(heir)
        time.sleep(8)


def listings():
    """The store begins to list badly under running nodes, and an owner dies each time."""

    def rearranged(change):
        def answer(method, path, headers):
            if method == "GET" and "list-type" in path:
                status, page, _ = call(c.url("store0"), "GET", change.get("path", str)(path))
                entries = re.findall(rb"<Contents>.*?</Contents>", page, re.DOTALL)
                changed = b"".join(change.get("entries", list)(entries))
                return status or 503, re.sub(
                    rb"<Contents>.*</Contents>", lambda _: changed, page, flags=re.DOTALL
                )

        return answer

    for number, change in enumerate(
        [
            {"entries": reversed},
            {"entries": lambda entries: entries[1:] + entries[:1]},
            {"path": lambda path: re.sub("prefix=[^&]*", "prefix=", path)},
            {"path": lambda path: re.sub("&?start-after=[^&]*", "", path)},
        ]
    ):
        proxy.answer = rearranged(change)
        c.stop(f"ingest{number % 3}")
        through_the_proxy(12, proxy.answer)
        c.start(f"ingest{number % 3}")
        time.sleep(8)


def full():
    """The store stalls, and comes back full."""
    refusal = s3_error(507, "XMinioStorageFull", "no room")
    for_a_while(12, outage=True)
    through_the_proxy(30, lambda method, *_: refusal if method == "PUT" else None)


if plan in ("listings", "full"):
    for name in nodes:
        c.stop(name, signal.SIGTERM)
        reroute(c, name, proxy.url)
        c.start(name)
urls = ",".join(c.url(name) for name in nodes if name != "compact0")
history = c.dir + "/history.jsonl"
chaos = subprocess.Popen([BIN, "chaos", "--url", urls, "--seconds", seconds, "--history", history, *options])
time.sleep(12)
takeovers = lambda: [metric(c, name, "rootline_takeovers_total") for name in c.names("ingest")]
print("takeovers before:", takeovers(), flush=True)
globals()[plan]()
time.sleep(10)
print("takeovers after:", takeovers(), flush=True)
print("the checker exits with", chaos.wait())
for name in nodes:
    log = Path(f"{c.dir}/logs/{name[:-1]}-{name[-1]}.log").read_text()
    print(
        name, "lives:", c.alive(name), {text: log.count(text) for text in ("giving the log up", "panicked")}
    )

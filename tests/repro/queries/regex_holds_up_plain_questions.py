"""Q12: a costly pattern "holds up no append and no query without one" (CHANGELOG.md, 0.4.0), but it holds up every
search, count, union and export that decodes over 85 KB, in any tree.

One caller counts with a legal 28-byte pattern over 48 MB of hex dumps, and waits for the answer. Meanwhile another caller
asks plain questions about another tree of 20,000 nodes. Alone each takes under a second. Now they get no answer and no
429 for as long as the pattern runs, which is minutes.

Cause: query/across/scan.rs, `Scan::finish`, reserves the node's memory for decoding (`Survey::room_to_decode`) and keeps it
while its job waits for a matching thread and runs there. One scan has up to 128 such groups, so it takes the whole budget
and the head of its queue, and every other question that decodes over 85 KB waits behind it.

Expected: the plain questions are answered. --control gives the count a cheap pattern.
"""

from urllib.parse import quote

from rig_arrow import *

PATTERN, PATIENCE = f"[0-7][0-9a-f]{{{2 if '--control' in sys.argv else 2048}}}[^0-9a-f]", 20
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # a machine with 4 cores
c = Cluster(*SMALL, *INSTANT)
ingest, query = c.url("ingest0"), c.url("query0")
must(ingest, "PUT", "/v1/trees/dumps")
must(ingest, "PUT", "/v1/trees/other")
chain(ingest, "dumps", 3000, None, "packet", [os.urandom(8000).hex().encode() for _ in range(3000)], step=200)
leaf = chain(ingest, "other", 20_000, None, "log", [b"step %d" % i for i in range(20_000)]) + 19_999
time.sleep(3)
assert settle(ingest, "dumps") and settle(ingest, "other")
QUESTIONS = {
    "search": ("GET", "events?contains=step+19999"),
    "counts": ("GET", "counts?kinds=log"),
    "export": ("GET", "export"),
    "union": ("POST", "paths", {"ids": [str(leaf)]}),
}


def plain(name):
    method, path, *body = QUESTIONS[name]
    began = time.time()
    status = call(
        query,
        method,
        "/v1/trees/other/" + path,
        *body,
        headers={"Rootline-Caller": "bystander"},
        timeout=PATIENCE,
    )[0]
    return name, status or "no answer", round(time.time() - began, 1)


print("alone:", list(ThreadPoolExecutor(4).map(plain, QUESTIONS)))
threading.Thread(
    target=call, args=(query, "GET", "/v1/trees/dumps/counts?regex=" + quote(PATTERN)), daemon=True
).start()
time.sleep(1)
beside = list(ThreadPoolExecutor(4).map(plain, QUESTIONS))
print("beside the pattern:", beside)
held = [name for name, status, _ in beside if status != 200]
verdict(held, f"one regular expression keeps another tree's {', '.join(held)} waiting for over {PATIENCE} s")

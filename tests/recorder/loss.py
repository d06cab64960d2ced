"""ROOTLINE=path/to/rootline python loss.py SEED EPISODES [--only KIND,...] [--port 7700] [--work DIR]

A record of stores that break Rootline's assumptions. In each episode a busy tree loses one object, which is put back 15 s later, or the whole
store goes back to a copy. Nodes that exit are restarted. Cases that the documents except (descriptors, names) are not tried."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import urllib.request
from collections import Counter

import faults
import run as runs
from wire import *

KINDS_LOST = {
    "slot": "^log-",
    "data": r"/\d+/data/",
    "manifest": r"/\d+/manifest",
    "levels": "/levels/data/",
    "levels-manifest": "/levels/manifest",
    "roster": "^members/",
    "witness": "^witnesses/",
}


def s3(cluster, method, key, body=None, headers=None):
    if headers is None:
        headers = {}
    try:
        reply = urllib.request.urlopen(
            urllib.request.Request(f"{cluster.store}/rootline{key}", body, headers, method=method), timeout=10
        )
        return reply.read(), reply.headers["ETag"]
    except OSError:
        return None


def lose(cluster, rng, kind, incarnation):
    prefix = f"trees/{incarnation}/" if KINDS_LOST[kind][0] == "/" else KINDS_LOST[kind][1:]
    keys = re.findall("<Key>(.*?)</Key>", s3(cluster, "GET", f"?list-type=2&prefix={prefix}")[0].decode())
    keys = [key for key in keys if re.search(KINDS_LOST[kind], key)]
    if kind == "slot":  # a copy of one of a log's newest
        keys = [key for key in keys if f"{key[:-16]}{int(key[-16:], 16) + 12:016x}" not in keys]
    for key in rng.sample(keys, len(keys)):
        if (found := s3(cluster, "GET", "/" + key)) and s3(
            cluster, "DELETE", "/" + key, None, {"If-Match": found[1]}
        ):
            return key, found[0]


def episode(run, cluster, rng, name, kind):
    """Returns the record: what was sent, acknowledged and answered, and when."""
    base, r, state = (
        f"/v1/trees/{name}",
        {
            "kind": kind,
            "nodes": {},
            "acks": [],
            "refusals": [],
            "paths": [],
            "counts": [],
            "copied": float("inf"),
            "restored": float("inf"),
        },
        {"going": True},
    )
    ask = lambda rng, method, path, *args, url=None: call(
        run.record, url or rng.choice(run.urls), method, base + path, *args, timeout=5
    )[0]
    retry(lambda: ask(rng, "PUT", "", {"partitions": 3}))
    incarnation = json.loads(retry(lambda: ask(rng, "GET", "/incarnation")))["incarnation"]

    def writer(rng):
        at = tip = None
        pause, size = rng.choice([0, 0.05, 0.3, 1.5]), rng.choice([1, 20, 300])
        while state["going"]:
            try:
                at = at or int(json.loads(retry(lambda: ask(rng, "POST", "/streams"), 5))["first_id"])
                if r["acks"] and (not tip or rng.random() < 0.3):
                    tip = rng.choice(r["acks"][-30:])["last"]
                ids = range(at, at + rng.randint(1, size))
                r["nodes"].update(zip(ids, [tip, *ids]))
                nodes = [
                    {
                        "id": str(id),
                        "parent": r["nodes"][id] and str(r["nodes"][id]),
                        "key": f"k{id}",
                        "events": [{"kind": "log", "body": str(id)}],
                    }
                    for id in ids
                ]

                def attempt():
                    t0 = now()
                    ask(rng, "POST", "/nodes", None, {"nodes": nodes})
                    r["acks"].append({"last": ids[-1], "n": len(ids), "t0": t0, "t1": now()})

                retry(attempt, 8)
                at, tip = ids[-1] + 1, ids[-1]
            except Failed as failure:
                r["refusals"].append({"code": failure.code, "parent": tip, "t": now(), "text": str(failure)})
                at = tip = None
                time.sleep(0.3)
            time.sleep(pause * rng.random() + 0.01)

    def reader(rng):
        while state["going"]:
            time.sleep(0.03)
            if not r["acks"]:
                continue
            t0, leaf, counts = (
                now(),
                rng.choice(r["acks"][-rng.choice([5, 10**6]) :])["last"],
                rng.random() < 0.3,
            )
            try:
                reply = json.loads(
                    ask(rng, "GET", "/counts")
                    if counts
                    else ask(rng, "GET", f"/nodes/{leaf}/path", {"last": 400})
                )
                got = (
                    reply["total"]
                    if counts
                    else [(int(n["id"]), n["key"], n["events"][0]["body"]) for n in reply["nodes"]]
                )
            except Failed as failure:
                got = failure.code
            r["counts" if counts else "paths"].append({"leaf": leaf, "got": got, "t0": t0})

    wait = lambda seconds: faults.until(lambda: cluster.watch() or time.sleep(0.1), seconds)
    threads, store = run.threads(rng, [writer] * 8 + [reader] * 3), cluster.dir + "/store"
    wait(
        rng.uniform(17, 24)
        if kind in ("manifest", "levels", "levels-manifest", "data")
        else rng.uniform(3, 16)
    )
    if kind == "restore":
        r["copied"] = now()
        cluster.send(["store-0"], signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(store, store + ".copy", copy_function=os.link)
        cluster.send(["store-0"], signal.SIGCONT)
        wait(rng.choice([0.3, 1.5, 3, 6, 14, 20]))
        cluster.kill("store-0")
        r["what"], r["restored"] = f"a loss of {now() - r['copied']:.1f} s", now()
        os.rename(store, store + ".lost"), os.rename(store + ".copy", store)
        time.sleep(rng.choice([0, 0, 2]))
        cluster.start("store-0")
        faults.until(lambda: cluster.is_ready("store-0"), 20)
        r["back"] = now()
        wait(15)
        shutil.rmtree(store + ".lost")
    else:
        lost = lose(cluster, rng, kind, incarnation)
        r["what"] = lost and lost[0]
        wait(15)
        if lost and kind in ("slot", "data", "manifest"):
            s3(cluster, "PUT", "/" + lost[0], lost[1], {"If-None-Match": "*"})
    wait(3)
    state["going"] = False
    faults.until(lambda: wait(0.2) or not any(thread.is_alive() for thread in threads), 30)
    r["exports"] = []
    for url in (run.urls[0], run.urls[-1]):
        try:
            data = retry(
                lambda: (
                    cluster.watch()
                    or call(run.record, url, "GET", base + "/export", None, None, {"Accept": ARROW})[0]
                ),
                40,
            )
            table = pa.ipc.open_stream(data).read_all()
            r["exports"].append(dict(zip(table["id"].to_pylist(), table["parent"].to_pylist())))
        except Failed as failure:
            r["exports"].append(str(failure))
    done = subprocess.run(
        [run.program, "verify", name, "--store", "s3://rootline", "--endpoint", cluster.store],
        env=faults.ENV,
        capture_output=True,
        text=True,
        check=False,
    )
    r["verify"] = done.returncode, (done.stdout + done.stderr)[:300]
    retry(lambda: cluster.watch() or ask(rng, "DELETE", ""))
    return r


def check(r):
    """Yields (promise, text)."""
    kept = [a for a in r["acks"] if a["t1"] < r["copied"] or a["t0"] > r["restored"]]
    sure, exports = {a["last"] for a in kept}, [e for e in r["exports"] if isinstance(e, dict)]
    for export in r["exports"]:
        if isinstance(export, str):
            yield "R12 R15", f"the last export: {export}"
            continue
        for a in kept:
            if a["last"] not in export:
                yield (
                    "B1 R12 R14" if a["t0"] < r["restored"] else "R11",
                    f"acknowledged node {a['last']} is gone",
                )
        for id, parent in export.items():
            if r["nodes"].get(id, 0) != parent or parent and parent not in export:
                yield "B3 B4 X1", f"node {id} has another parent, or one that is not there"
    for p in r["paths"]:
        if isinstance(p["got"], list):
            line = [p["leaf"]]
            while r["nodes"][line[-1]] and len(line) < 400:
                line.append(r["nodes"][line[-1]])
            if p["got"] != [(id, f"k{id}", str(id)) for id in reversed(line)]:
                yield "B5", f"a wrong path to {p['leaf']}"
            if exports and p["leaf"] not in exports[0] and p["t0"] > r.get("back", 1e18) + 7:
                yield "R11", f"lost node {p['leaf']} was shown {p['t0'] - r['back']:.1f} s after the restore"
        elif p["leaf"] in sure and p["got"] in ("unknown_node", "unknown_tree"):
            yield "B6 H5 R13", f"{p['got']} for acknowledged node {p['leaf']}"
        elif p["got"] == "corrupt" and p["leaf"] in sure and r["kind"] not in ("slot", "data", "manifest"):
            yield "L2 R12", f"corrupt for {p['leaf']}"
    for q in r["counts"]:
        if isinstance(q["got"], int) and q["got"] < (least := sum(a["n"] for a in kept if a["t1"] < q["t0"])):
            yield "X1 R13", f"a count of {q['got']}, under {least}"
    for f in r["refusals"]:
        if (
            f["code"] in ("conflict", "unknown_tree")
            or f["code"] == "unknown_parent"
            and f["parent"] in sure
            or f["code"] == "bad_request"
            and f["t"] < r["restored"]
        ):
            yield "W7", f["text"]
    if r["verify"][0] and r["kind"] != "levels":
        yield "R12 R14", f"verify: {r['verify']}"


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    (
        parser.add_argument("seed", type=int),
        parser.add_argument("episodes", type=int),
        parser.add_argument("--only"),
        parser.add_argument("--work"),
    )
    parser.add_argument("--port", type=int, default=7700)
    args = parser.parse_args()
    args.scenario = "loss"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    run, broken = runs.Run(args), Counter()
    cluster = faults.Cluster(
        run, ["ingest"] * 2 + ["query"] * 2 + ["compact"], {"ingest": 2048, "query": 512, "compact": 512}
    )
    try:
        run.urls, kinds = (
            [cluster.procs[name]["url"] for name in cluster.names("ingest", "query")],
            args.only.split(",") if args.only else [*KINDS_LOST, "restore"],
        )
        for n in range(args.episodes):
            r = episode(run, cluster, run.rng, f"t{n}", kinds[n % len(kinds)])
            found = list(check(r))
            print(
                f"{r['kind']} ({r['what']}): {len(r['acks'])} acknowledgements, refusals {dict(Counter(f['code'] for f in r['refusals']))},",
                "answers",
                dict(
                    Counter(q["got"] if isinstance(q["got"], str) else "ok" for q in r["paths"] + r["counts"])
                ),
                flush=True,
            )
            for promise, count in Counter(promise for promise, _ in found).items():
                print(
                    f"    BROKEN {promise}, {count} times: {next(text for name, text in found if name == promise)}",
                    flush=True,
                )
                broken[promise] += 1
            if not found:  # one node less in the record's last export must be caught
                r["exports"][0].pop(next(a["last"] for a in r["acks"]))
                broken.update(["self-test"] * (not list(check(r))))
    finally:
        cluster.close()
        calls = [e for e in run.record.read() if e["what"] in ("call", "exit", "crash")]
        print(
            dict(Counter(e["what"] for e in calls)), *[e["text"] for e in calls if e["what"] == "crash"][:1]
        )
        shutil.rmtree(run.dir)
    print(f"FAIL: {dict(broken)}" if broken else f"PASS: {args.episodes} episodes")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())

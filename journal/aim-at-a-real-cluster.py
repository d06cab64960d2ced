"""Interrupts imports, and then damages levels, query nodes, the cache of paths and a backup. Every answer is compared with a model.

ROOTLINE=target/debug/rootline PYTHONPATH=tests/repro python/.venv/bin/python journal/aim-at-a-real-cluster.py SEED
"""

import collections
import glob
import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from rig import BIN, INSTANT, KEYS, Cluster, call, final, must, run
from rig_store import objects

dice = random.Random(int(sys.argv[1]))
c = Cluster(*INSTANT, "--ingest", "2", "--query", "3", "--compact", "1", "--memory", "1GiB")
url, store = c.url("query0"), c.url("store0")
parents, events, tips, seen = {}, {}, [None], collections.Counter()


def grow(count, body_bytes):
    """One long lineage, with short branches. Gives the new keys."""
    new, tip = [], tips[-1]
    for _ in range(count):
        key, is_branch = f"{dice.getrandbits(48):x}", tip and dice.random() < 0.2
        parents[key] = dice.choice(new[-50:] or [tip]) if is_branch else tip
        kinds = dice.choices(["log", "fault", "rare"], [90, 9.9, 0.1], k=dice.choice([0, 1, 1, 3]))
        events[key] = [(kind, dice.randrange(1000), dice.randbytes(body_bytes).hex()) for kind in kinds]
        tip = tip if is_branch else key
        new.append(key)
    tips.append(tip)
    return new


def import_(new, kills):
    dice.shuffle(new)
    rows = [(key, parents[key], *event) for key in new for event in events[key] or [(None, None, None)]]
    table = pa.table(dict(zip(["key", "parent_key", "kind", "time", "body"], zip(*rows), strict=True)))
    pq.write_table(table, c.dir + "/rows.parquet", row_group_size=3001)
    command = [BIN, "import", "t", c.dir + "/rows.parquet", "--url", url]
    for kill in range(kills):
        before, job = nodes(), subprocess.Popen(command, env=KEYS, stderr=subprocess.DEVNULL)
        while job.poll() is None and nodes() == before:
            time.sleep(0.02)
        job.kill()
        if kill % 2:
            c.stop(owner := dice.choice(c.names("ingest")))
            c.start(owner)
        job.wait()
        seen["imports cut short"] += nodes() < len(parents)
    subprocess.run(command, env=KEYS, check=True, capture_output=True)
    assert nodes() == len(parents)


def nodes():
    return int(must(url, "GET", "/v1/trees/t")["nodes"])


def lineage(key):
    path = []
    while key:
        path.append(key)
        key = parents[key]
    return path[::-1]


def shown(found):
    return [(n["key"], [(e["kind"], int(e["time"]), e["body"]) for e in n["events"]]) for n in found]


def check_path(tree="t"):
    leaf = dice.choice([tips[-1], dice.choice(list(parents))])
    path, kinds = lineage(leaf), dice.choice(["fault", "rare", "fault,rare"])
    first, last = sorted(dice.choice([0, len(path), dice.randrange(len(path))]) for _ in "ab")
    first, last = dice.choice([(0, len(path)), (first, last)])
    since, until = dice.choice([(0, 1000), sorted(dice.sample(range(1000), 2))])
    keeps = lambda event: event[0] in kinds and since <= event[1] <= until
    wanted = [(key, list(filter(keeps, events[key]))) for key in path[first : last + 1]]
    [leaf_id] = must(url, "GET", f"/v1/trees/{tree}/keys?key={leaf}")["ids"]
    query = f"kinds={kinds}&from_depth={first}&to_depth={last}&from_time={since}&to_time={until}"
    if dice.random() < 0.7:
        query, wanted = query + "&nodes=matching", [node for node in wanted if node[1]]
    ask = f"/v1/trees/{tree}/nodes/{leaf_id}/path?{query}"
    assert shown(must(c.url(dice.choice(c.names("query"))), "GET", ask)["nodes"]) == wanted, ask
    seen["paths"] += 1


def check_export(tree):
    assert run("export", tree, "-o", c.dir + "/all.jsonl", "--url", url)[0] == 0
    found = [json.loads(line) for line in Path(c.dir, "all.jsonl").read_text().splitlines()]
    keys = {node["id"]: node["key"] for node in found}
    assert len(found) == len(parents) and dict(shown(found)) == events
    assert {node["key"]: keys[node["parent"]] for node in found} == {k: p or k for k, p in parents.items()}


def levels():
    key = next(key for key in objects(store, "trees/") if key.endswith("runs/manifest"))
    Path(c.dir, "manifest").write_bytes(call(store, "GET", "/rootline/" + key)[1])
    text = "".join(run("inspect", c.dir + "/manifest")[1].split())
    return text[text.find("trunks:") :][:70]


def spoil(key):
    content = bytearray(call(store, "GET", "/rootline/" + key)[1])
    if content and dice.random() < 0.7:
        content[dice.randrange(len(content))] ^= 1
        call(store, "PUT", "/rootline/" + key, bytes(content))
    else:
        call(store, "DELETE", "/rootline/" + key)


def check_scans():
    text = f"{dice.getrandbits(16):04x}"[: dice.choice([3, 4])] + "0"
    hits = {key: sum(text in body for _, _, body in own) for key, own in events.items()}
    counts = must(url, "GET", f"/v1/trees/t/counts?contains={text}")
    assert int(counts["total"]) == sum(hits.values()), text
    found, cursor = [], ""
    while cursor is not None:
        page = must(url, "GET", f"/v1/trees/t/events?contains={text}0&limit=7{cursor}")
        found += [node["key"] for node in page["nodes"]]
        cursor = page.get("cursor") and "&cursor=" + page["cursor"]
    wanted = [key for key in hits if hits[key] and any(text + "0" in body for _, _, body in events[key])]
    assert sorted(found) == sorted(wanted), text
    seen["scans"] += 1


def harm_helpers(is_over):
    while not is_over.wait(0.7):
        c.signal("query1", 19)
        c.stop("query2")
        c.start("query2")
        c.signal("query1", 18)
        is_over.wait(3)


def check_cache():
    env = KEYS | {"ROOTLINE_PATH_CACHE": c.dir + "/cache"}
    command = [
        BIN,
        "path",
        "t",
        lineage(tips[-1])[20_000],
        "--kinds",
        "fault",
        "--format",
        "jsonl",
        "--url",
        url,
    ]
    ask = lambda: subprocess.run(command, env=env, capture_output=True, check=True, timeout=120).stdout
    right = ask()
    for _ in range(30):
        [name] = glob.glob(c.dir + "/cache/*.arrows")
        content = bytearray(Path(name).read_bytes())
        starts = [at for at in range(0, len(content), 8) if content[at : at + 4] == b"\xff" * 4]
        at = min(dice.choice(starts) + dice.randrange(700), len(content) - 1)
        match dice.randrange(6):
            case 0:
                del content[dice.choice(starts) :]
            case 1:
                content[at:] = bytes(len(content) - at)
            case _:
                content[at] ^= 1 << dice.randrange(8)
        Path(name).write_bytes(content)
        assert ask() == right
        seen["damaged caches"] += 1


def stage(name):
    print(time.strftime("%T"), name, dict(seen), flush=True)


must(url, "PUT", "/v1/trees/t?partitions=2")
for _ in range(4):
    import_(grow(4000, 8), 0)
    check_path()
    time.sleep(12)  # Parents that old make promotions, and those make trunks.
import_(grow(110_000, 450), 3)
check_export("t")
stage("grown " + levels())
is_over = threading.Event()
harm = threading.Thread(target=harm_helpers, args=[is_over], daemon=True)
harm.start()
for _ in range(8):
    check_scans()
is_over.set()
harm.join()
stage(f"scanned {[line for line in call(url, 'GET', '/metrics')[1].split(b'#') if b'parts_total' in line]}")
for _ in range(6):
    for key in dice.sample([key for key in objects(store, "trees/") if "/runs/data/" in key], 2):
        spoil(key)
    c.stop(victim := dice.choice(["query1", "query2", "compact0"]))
    c.start(victim)
    for _ in range(4):
        check_path()
stage("levels damaged " + levels())
check_cache()
stage("caches damaged")
where = ["--store", "s3://rootline", "--endpoint", store, "--backups", "s3://rootline/safe"]
for _ in range(4):
    said = run("backup", "t", *where)
    assert said[0] == 0, said
    spoil(dice.choice([key for key in objects(store, "safe/") if "/data/" in key]))
    spoil(dice.choice([key for key in objects(store, "safe/") if "/checks/" in key]))
assert run("backup", "t", *where)[0] == 0
assert final(url, "DELETE", "/v1/trees/t")[0] == 200
said = run("restore", "t", *where)
assert said[0] == 0, said
check_export("t")
check_path()
stage("restored")

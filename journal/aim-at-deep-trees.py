"""Aims faults at trunks, trees of 0.9.0, old parents and spread SQL. Every answer is compared with a model.

ROOTLINE=target/debug/rootline RELEASE_0_9_0=rootline-0.9.0 PYTHONPATH=tests/repro \
    python/.venv/bin/python journal/aim-at-deep-trees.py trunks|upgrade|depths|lost|archive|sql|behind|midway|hanging|kinds|giants|lines SEED
"""

import base64
import collections
import contextlib
import functools
import json
import os
import random
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import rig
from rig import ARROW, BIN, INSTANT, Cluster, call, final, must, run, stream
from rig_store import Proxy, objects, s3_error

dice, seen, lock = random.Random(int(sys.argv[2])), collections.Counter(), threading.Lock()
EVENTS = pa.list_(pa.struct([("kind", pa.utf8()), ("time", pa.int64()), ("body", pa.binary())]))
SCHEMA = pa.schema([("id", pa.uint64()), ("parent", pa.uint64()), ("key", pa.utf8()), ("events", EVENTS)])
ids, parents, depths, batches = [], [], [], []  # A node of the model is its place in the first three.


def start(*options, partitions=3):
    global c, url, store
    c = Cluster(*INSTANT, *([] if "--compact" in options else ["--compact", "1"]), *options)
    url, store = c.url("query0"), c.url("store0")
    must(url, "PUT", f"/v1/trees/t?partitions={partitions}", patience=200)


def stage(name):
    print(time.strftime("%T"), name, dict(seen), flush=True)


def events(body_bytes):
    kinds = dice.choices(["log", "fault", "rare"], [85, 14.9, 0.1], k=dice.choice([0, 1, 1, 2]))
    when = lambda: dice.randrange(1000) if dice.random() < 0.9 else None
    return [(kind, when(), dice.randbytes(body_bytes).hex().encode()) for kind in kinds]


def send(first, aboves, body_bytes=4, last=None):
    """Each of `aboves` is a node, None, or minus the distance to an earlier one of the batch. Gives the last node."""
    base = len(ids)
    named = [None if a is None else first + at + a if a < 0 else ids[a] for at, a in enumerate(aboves)]
    keys = [
        dice.choice([None, f"k{first + at}", f"{dice.getrandbits(128):032x}"]) for at in range(len(named))
    ]
    own = [events(body_bytes) for _ in named]
    own[-1] += [(last, 0, b"end")] if last else []
    batch = pa.record_batch([list(range(first, first + len(named))), named, keys, own], schema=SCHEMA)
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, SCHEMA) as writer:
        writer.write_batch(batch)
    must(url, "POST", "/v1/trees/t/nodes", sink.getvalue().to_pybytes(), {"Content-Type": ARROW}, 300)
    with lock:
        for at, above in enumerate(aboves):
            parents.append(above if above is None or above >= 0 else base + at + above)
            depths.append(0 if above is None else depths[parents[-1]] + 1)
            ids.append(first + at)
        batches.append(batch)
    return len(ids) - 1


def extend(tip, count, streams=3, **more):
    """A lineage with a few twigs, which changes its stream a few times."""
    for _ in range(streams):
        aboves = [tip]
        while len(aboves) < count // streams:
            aboves += [-1, -2] if dice.random() < 0.03 else [-1]
        tip = send(stream(url, "t"), aboves, **more)
    return tip


def model():
    with lock:
        return pa.Table.from_batches(batches).append_column("depth", pa.array(depths, pa.uint32()))


def lineage(node):
    path = []
    while node is not None:
        path.append(node)
        node = parents[node]
    return path[::-1]


def flat(table):
    lists = table["events"].combine_chunks()
    columns = dict(zip(["kind", "time", "body"], pc.list_flatten(lists).flatten(), strict=True))
    return pa.table({"id": table["id"].take(pc.list_parent_indices(lists)), **columns})


def arrow(method, path, body=None):
    """A transfer may break, but must not end early."""
    status, data, _ = final(c.url(dice.choice(askers())), method, path, body, {"Accept": ARROW}, 300)
    assert status == 200, (path, body, status, data[:400])
    return pa.ipc.open_stream(data).read_all()


def askers():
    return ["query0"] if sys.argv[1] == "sql" else c.names("query")


def check_path(leaf):
    path, query = lineage(leaf), []
    if dice.random() < 0.6:
        ends = [0, len(path), *(dice.randrange(len(path)) for _ in "abc")]
        first, last = sorted(dice.choices(ends, k=2))
        last = dice.choice([last, last, first, first + 300])
        path, query = path[first : last + 1], [f"from_depth={first}&to_depth={last}"]
    nodes = model().take(pa.array(path, pa.int64()))
    kept = flat(nodes)
    if kinds := dice.choice([None, "fault", "rare", "log", "fault,rare", "absent"]):
        kept, query = kept.filter(pc.field("kind").isin(kinds.split(","))), [*query, "kinds=" + kinds]
    if dice.random() < 0.3:
        since, until = sorted(dice.sample(range(1000), 2))
        kept = kept.filter((pc.field("time") >= since) & (pc.field("time") <= until))
        query.append(f"from_time={since}&to_time={until}")
    if dice.random() < 0.2:
        kept, query = kept.filter(pc.match_substring(kept["body"], "ab")), [*query, "contains=ab"]
    if dice.random() < 0.5:
        nodes, query = nodes.filter(pc.is_in(nodes["id"], kept["id"])), [*query, "nodes=matching"]
    if dice.random() < 0.2:
        count = dice.choice([1, 50, 20_000])
        nodes, query = nodes.slice(max(0, len(nodes) - count)), [*query, f"last={count}"]
        kept = kept.filter(pc.is_in(kept["id"], nodes["id"]))
    keys, shown = nodes["key"], dice.choice(["all", "all", "matching", "none"])
    if shown != "all":
        has_key = pc.is_in(nodes["id"], kept["id"].slice(0, len(kept) if shown == "matching" else 0))
        keys, query = pc.if_else(has_key, keys, None), [*query, "keys=" + shown]
    ask = f"/v1/trees/t/nodes/{ids[leaf]}/path?{'&'.join(query)}"
    got = arrow("GET", ask)
    assert got["id"].equals(nodes["id"]) and got["depth"].equals(nodes["depth"]), ask
    assert got["key"].equals(keys) and flat(got).columns == kept.columns, ask
    seen["paths"] += 1


def check_others(a, b):
    shared = [x for x, y in zip(lineage(a), lineage(b), strict=False) if x == y]
    got = must(url, "GET", f"/v1/trees/t/common-ancestor?ids={ids[a]},{ids[b]}")
    assert (got["id"], got["depth"]) == (str(ids[shared[-1]]), len(shared) - 1), (ids[a], ids[b], got)
    got = arrow("POST", "/v1/trees/t/paths?kinds=rare", {"ids": [str(ids[a]), str(ids[b])]})
    assert sorted(got["id"].to_pylist()) == sorted(ids[n] for n in {*lineage(a), *lineage(b)})
    top = dice.choice(lineage(a))
    below = {top}
    for node in range(top, len(ids)):
        if parents[node] in below:
            below.add(node)
    got = arrow("GET", f"/v1/trees/t/export?under={ids[top]}&kinds=rare")
    assert sorted(got["id"].to_pylist()) == sorted(ids[n] for n in below), ids[top]
    seen["ancestors, unions and subtrees"] += 1


def check(tips, paths):
    for _ in range(paths):
        check_path(dice.choice([*tips, dice.choice(lineage(dice.choice(tips)))]))


def check_all():
    got, wanted = arrow("GET", "/v1/trees/t/export").sort_by("id"), model().sort_by("id")
    assert got["id"].equals(wanted["id"]) and got["depth"].equals(wanted["depth"])
    assert got["key"].equals(wanted["key"]) and flat(got).columns == flat(wanted).columns
    some = wanted.filter(pc.field("key").is_valid()).select(["key", "id"])
    some = some.take(dice.sample(range(len(some)), 3000)).to_pydict()
    found = must(url, "POST", "/v1/trees/t/keys", {"keys": some["key"] + [k + "x" for k in some["key"]]})
    assert found["ids"] == [[str(id)] for id in some["id"]] + [[]] * 3000
    seen["exports"] += 1


def verify(*options):
    code, said = run("verify", "t", *options, "--store", "s3://rootline", "--endpoint", store, timeout=600)
    stage(f"verify {options} exits with {code}: {said[-500:]}")
    return code


def restart(*names):
    for name in names:
        c.stop(name)
    for name in names:
        c.start(name)


def manifest_of_runs():
    key = next((key for key in objects(store, "trees/") if key.endswith("runs/manifest")), "")
    Path(c.dir, "manifest").write_bytes(call(store, "GET", "/rootline/" + key)[1])
    text = "".join(run("inspect", c.dir + "/manifest")[1].split())
    return " ".join(text[text.find(field) :][:60] for field in ["trunks:", "history:"])


def spoil(key, how):
    content = bytearray(call(store, "GET", "/rootline/" + key)[1])
    if how == "flip":
        for _ in range(3):
            content[dice.randrange(len(content))] ^= 1
    elif how == "cut":
        del content[dice.randrange(len(content)) :]
    elif how != "lose":
        content = call(store, "GET", "/rootline/" + how)[1]
    call(
        store,
        *(["DELETE", "/rootline/" + key] if how == "lose" else ["PUT", "/rootline/" + key, bytes(content)]),
    )
    seen["spoilt files"] += 1


def age(tips, rounds, count=9000):
    """Each round leaves the tips until they are stale, so that their children are promoted."""
    for _ in range(rounds):
        end = time.time() + 11
        tips = [extend(dice.choice([tip, *lineage(tip)[-2000:][:1]]), count) for tip in tips]
        check(tips, 3)
        time.sleep(max(0, end - time.time()))
    return tips


def restore_and_prune(tips):
    where = ["--store", "s3://rootline", "--endpoint", store, "--backups", "s3://rootline/safe"]
    assert (said := run("backup", "t", *where))[0] == 0, said
    assert final(url, "DELETE", "/v1/trees/t")[0] == 200
    assert (said := run("restore", "t", *where))[0] == 0, said
    time.sleep(11)
    check(tips, 10)
    tips = age(tips, 2)
    check(tips, 20)
    check_all()
    stage("restored " + manifest_of_runs())
    prune(tips)


def prune(tips):
    tips = [extend(tip, 10, 1, last="crash") for tip in tips[:2]]
    must(url, "POST", "/v1/trees/t/close")
    assert (said := run("prune", "t", "--keep", "crash", "--yes", "--url", url, timeout=600))[0] == 0, said
    check(tips, 40)
    kept = sorted(ids[n] for n in {*lineage(tips[0]), *lineage(tips[1])})
    assert sorted(arrow("GET", "/v1/trees/t/export")["id"].to_pylist()) == kept
    stage("pruned " + manifest_of_runs())
    assert verify() == 0


def trunks():
    start("--ingest", "2", "--query", "2", "--memory", "1GiB")
    tips = age([extend(None, 6000)] * 3, 9)
    is_trunk = lambda key: "/runs/data/" in key and int(key.rsplit("/")[-1], 16) & 1 << 19
    found = lambda: [key for key in objects(store, "trees/") if is_trunk(key)]
    rig.wait_for(found, 120)
    restart("query1")
    check(tips, 60)
    check_others(*tips[:2])
    stage(f"{depths[tips[0]]} deep, {len(found())} trunks, " + manifest_of_runs())
    assert verify() == 0
    for how in dice.sample(["flip", "swap", "cut", "lose"], 4):
        # A repair drops all trunks, whose files stay for a while.
        while ",files:0," in manifest_of_runs():
            tips = age(tips, 1, 6000)
        stage(f"{how}: {len(keys := found())} trunks")
        for key, other in zip(keys, keys[1:] + keys[:1], strict=True):
            spoil(key, other if how == "swap" else how)
        assert verify() == 1
        restart("query1")
        check(tips, 25)
        tips = age(tips, 1, 6000)
        verify("--repair")
    check_all()
    prune(tips)


def upgrade():
    rig.BIN = os.environ["RELEASE_0_9_0"]
    start("--ingest", "2", "--query", "2", "--memory", "1GiB")
    rig.BIN = BIN
    trunk = extend(None, 30_000, 30, body_bytes=40)
    tips = [extend(trunk, 30_000, 30, body_bytes=40) for _ in "ab"]
    assert rig.wait_for(lambda: any("/levels/data/" in key for key in objects(store, "trees/")), 120)
    time.sleep(15)
    old = [*tips, dice.choice(lineage(trunk)[15_000:])]
    is_upgraded = threading.Event()

    def write(tip):
        first = stream(url, "t")
        while not is_upgraded.wait(0.02):
            tip, first = send(first, [tip] + [-1] * 99), first + 100
        tips.append(extend(tip, 3000))

    writer = threading.Thread(target=write, args=[tips[0]])
    writer.start()
    time.sleep(3)
    nodes = [name for name in c.procs if name != "store0"]
    for name in nodes:
        c.procs[name]["command"][0] = BIN
    restart(*nodes)
    time.sleep(5)
    is_upgraded.set()
    stage("upgraded under load")
    writer.join()
    assert len(tips) == 3
    check(old + tips, 15)
    tips = age([old[2], *tips[1:]], 5)
    restart("query1")
    check(old + tips, 60)
    check_others(*tips[:2])
    check_all()
    stage("crossed " + manifest_of_runs())
    assert verify() == 0
    if ending := [None, restore_and_prune, prune][int(sys.argv[2]) % 3]:
        return ending(tips)
    for how in ["flip", "lose"]:
        spans = [key for key in objects(store, "trees/") if "/levels/data/" in key]
        for key in dice.sample(spans, (len(spans) + 2) // 3):
            spoil(key, how)
        restart("query1")
        check(old + tips, 30)
    verify("--repair")
    tips = age(tips, 3)
    check(old + tips, 40)
    stage("spans damaged " + manifest_of_runs())
    prune(tips)


def depths_():
    start("--ingest", "1", "--query", "2", "--memory", "512MiB")
    c.stop("ingest0")
    command = c.procs["ingest0"]["command"]
    command[command.index("--memory") + 1] = "64MiB"
    c.start("ingest0")
    tips, ends = [extend(None, 20_000, 20)], []
    for round in range(14):
        first, known = stream(url, "t"), len(ids)
        for _ in range(25):
            aboves = []
            while len(aboves) < 2000:
                older = dice.choice([dice.randrange(known), dice.choice(tips), len(ids) - 1])
                aboves += [older] + [-1] * dice.randrange(2, 7) + [-3] * (dice.random() < 0.1)
            last, first = send(first, aboves, 1), first + len(aboves)
            tips = [*tips[-200:], *(last - dice.randrange(len(aboves)) for _ in range(4))]
        ends.append(first)
        # A thin lineage that fills its trail, across batches and within one.
        thin = extend(extend(dice.randrange(known), 48, 12), 12_000 * (round % 4 == 3) + 9, 1)
        for end in ends:
            asked = {"nodes": [rig.node(stream(url, "t"), end + dice.choice([0, 0, 1, 4000]))]}
            assert final(url, "POST", "/v1/trees/t/nodes", asked)[0] == 422
            seen["unknown parents"] += 1
        check([thin, *dice.sample(tips, 3)], 10)
        check_others(thin, dice.choice(tips))
        text = call(c.url("ingest0"), "GET", "/metrics")[1].decode().splitlines()
        stage(f"{len(ids)} nodes, {[line for line in text if line.startswith('rootline_parents')]}")
        if round == 10:
            restart("ingest0", "query1")
    check_all()
    assert verify() == 0
    prune([thin, tips[-1]])


def lost():
    """The tree and the logs go back, while the running owners keep the depths of the lost nodes."""
    start("--ingest", "2", "--query", "2", "--memory", "512MiB")
    for name in c.names("ingest"):
        command = c.procs[name]["command"]
        command[command.index("--memory") + 1] = "64MiB"
    restart(*c.names("ingest"))
    trunk = extend(None, 3000)
    is_of_tree = lambda key: key.startswith(("trees/", "log-", "acks/", "checkpoints/"))
    read = lambda key: call(store, "GET", "/rootline/" + key)
    time.sleep(12)
    copy = {key: reply[1] for key in filter(is_of_tree, objects(store)) if (reply := read(key))[0] == 200}
    for _ in range(24):
        first = stream(url, "t")
        for _ in range(25):
            send(first, [above for _ in range(500) for above in [dice.randrange(trunk), -1, -1, -1]], 1)
            first += 2000
    time.sleep(15)
    from_depths = lambda: sum(
        rig.metric(c, n, "rootline_parents_from_depths_total") for n in c.names("ingest")
    )
    old = dice.sample(range(trunk + 1, 300_000), 300)
    check([send(stream(url, "t"), [node]) for node in old[:40]], 20)
    stage(f"{from_depths()} parents from depths")
    for name in (paused := [*c.names("ingest"), "compact0"]):
        c.signal(name, 19)
    for key in filter(is_of_tree, objects(store)):
        call(store, "DELETE", "/rootline/" + key)
    for key, content in copy.items():
        call(store, "PUT", "/rootline/" + key, content)
    for name in paused:
        c.signal(name, 18)
    for node in old[40:50]:
        asked = {"nodes": [rig.node(first, ids[node])]}
        status = call(c.url(dice.choice(c.names("ingest"))), "POST", "/v1/trees/t/nodes", asked, timeout=3)[0]
        seen[f"{status} before the recovery"] += 1
        assert status != 200
    code, said = run(
        "recover", "t", "--failover", "--store", "s3://rootline", "--endpoint", store, timeout=300
    )
    stage(f"recover exits with {code}: {said[-700:]}; alive: {[name for name in c.procs if c.alive(name)]}")
    for name in c.procs:
        if not c.alive(name) or name in askers():
            restart(name)
    answers = {}
    for node in old[40:100] + dice.sample(range(trunk), 20):
        child = stream(url, "t")
        answers[node, child] = final(
            url, "POST", "/v1/trees/t/nodes", {"nodes": [rig.node(child, ids[node])]}
        )[0]
    restart("query0", "query1")
    kept = set(arrow("GET", "/v1/trees/t/export?kinds=")["id"].to_pylist())
    for (node, child), status in answers.items():
        seen[f"{status} for a {'kept' if ids[node] in kept else 'lost'} parent"] += 1
        assert (status == 200) == (ids[node] in kept) == (child in kept), (ids[node], child, status)
        if status == 200:
            got = arrow("GET", f"/v1/trees/t/nodes/{child}/path?kinds=")
            assert got["id"].to_pylist() == [*(ids[n] for n in lineage(node)), child]
    stage(f"{from_depths()} parents from depths")
    assert verify() == 0


def archive():
    """Paths through archived files, with no levels, and then with damage to those files."""
    start("--ingest", "1", "--query", "2", "--memory", "1GiB", partitions=1)
    tips, streams = [None], [stream(url, "t") for _ in range(40)]
    for _ in range(1500):
        at, count = dice.randrange(40), dice.randrange(1, 150)
        tips.append(send(streams[at], [dice.choice(tips[-3:])] + [-1] * (count - 1), 2000))
        streams[at] += count
    time.sleep(15)
    c.stop("compact0")
    key = next(key for key in objects(store, "trees/") if key.endswith("/0/manifest"))
    Path(c.dir, "manifest").write_bytes(call(store, "GET", "/rootline/" + key)[1])
    stage(re.findall(r"archive:.{0,200}", "".join(run("inspect", c.dir + "/manifest")[1].split())))
    for key in objects(store, "trees/"):
        if "/runs/" in key:
            spoil(key, "lose")
    for _ in range(8):
        restart("query0", "query1")
        check(tips[1:600], 4)
    check_all()
    files = [key for key, size in objects(store, "trees/").items() if "/0/data/" in key and size > 4 << 20]
    for key in files:
        content = bytearray(call(store, "GET", "/rootline/" + key)[1])
        content[dice.randrange(3000, 30_000)] ^= 1  # The heads follow the index.
        call(store, "PUT", "/rootline/" + key, bytes(content))
    for _ in range(15):
        restart("query0")
        for leaf in dice.sample(range(len(ids) // 3), 6):
            status, data, _ = call(url, "GET", f"/v1/trees/t/nodes/{ids[leaf]}/path?kinds=&last=200")
            seen[f"{status} beside damage"] += 1
            found = status == 200 and [int(node["id"]) for node in json.loads(data)["nodes"]]
            assert status in (0, 500, 503) or found == [ids[n] for n in lineage(leaf)[-200:]], (
                status,
                data[:300],
            )


QUERIES = """
SELECT kind, count(*) FROM events GROUP BY kind
SELECT count(*), count(time), count(key), count(parent), sum(depth), sum(time), min(time), max(body) FROM events
SELECT count(*) FROM events WHERE depth > 9000
SELECT kind, count(*) FROM events WHERE time < 500 GROUP BY kind
SELECT kind, count(*) FROM events WHERE kind IN ('rare', 'absent') GROUP BY kind
SELECT count(*) FROM events WHERE kind <> 'log'
SELECT count(*) FROM events WHERE body LIKE '%abcd%'
SELECT count(*) FROM events WHERE key IS NULL
SELECT count(*) FROM events WHERE id = {id}
SELECT kind, count(*) FROM (SELECT substr(body, 1, 1) AS kind FROM events) GROUP BY kind
SELECT count(*) FROM (SELECT body FROM events WHERE body LIKE '%abc%' LIMIT 777)
SELECT count(*) FROM (SELECT body FROM events WHERE body LIKE '%abc%' OFFSET 777)
SELECT count(*) FROM (SELECT body FROM events LIMIT 12345 OFFSET 9)
SELECT count(*) FROM (SELECT DISTINCT substr(body, 1, 3) FROM events LIMIT 4000)
SELECT count(DISTINCT substr(body, 1, 4)), count(DISTINCT time), count(*) FROM events
SELECT id, seq FROM events ORDER BY body LIMIT 20 OFFSET 1000
SELECT id, seq FROM events WHERE body LIKE 'a%' ORDER BY time DESC NULLS FIRST, body LIMIT 300
SELECT substr(body, 1, 3) AS b, max(depth) AS m FROM events GROUP BY b ORDER BY m DESC, b LIMIT 7
SELECT m FROM (SELECT time, max(body) AS m FROM events GROUP BY time ORDER BY m DESC LIMIT 7)
SELECT kind, time % 3, count(*), min(body) FROM events GROUP BY ROLLUP (kind, time % 3)
SELECT min(body), max(body) FROM events WHERE time > 5
SELECT kind, first(id ORDER BY body), count(*) FILTER (WHERE body < '1') FROM events GROUP BY kind
SELECT count(*) FROM events WHERE body > (SELECT max(body) FROM events WHERE time = 7)
SELECT id FROM events ORDER BY abs(depth - (SELECT min(depth) FROM events WHERE kind = 'rare' AND time > 500)), body LIMIT 9
SELECT count(*), sum(b.time) FROM events a JOIN events b ON a.id = b.parent WHERE a.body LIKE 'ab%' AND b.body > '8'
SELECT count(*) FROM events WHERE body LIKE 'a%' AND id NOT IN (SELECT id FROM events WHERE body LIKE '%b')
SELECT count(*) FROM events a WHERE body LIKE 'a%' AND EXISTS (SELECT 1 FROM events b WHERE b.parent = a.id AND b.body LIKE 'b%')
SELECT count(*) FROM (SELECT id FROM events WHERE body LIKE 'a%' UNION ALL SELECT id FROM events WHERE body LIKE 'a%')
WITH w AS (SELECT id, body FROM events ORDER BY body LIMIT 5) SELECT a.id, b.id FROM w a, w b
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY kind ORDER BY body) AS n FROM events WHERE time < 50) WHERE n <= 2
SELECT count(*), sum(depth), count(key), count(DISTINCT parent) FROM nodes
SELECT count(*), sum(c) FROM (SELECT body, count(*) AS c FROM events GROUP BY body)
"""


def sql():
    start("--ingest", "2", "--query", "3", "--memory", "2GiB")
    tips = [extend(None, 3000)]
    for _ in range(12):
        tips.append(extend(dice.choice(tips), 15_000, body_bytes=400))
    duck, nodes = duckdb.connect(config={"threads": 2}), model()
    duck.register("nodes", nodes)
    duck.execute("""CREATE TABLE events AS SELECT id, parent, depth::bigint AS depth, key, seq, e.kind, e.time, decode(e.body) AS body
        FROM (SELECT *, unnest(events) AS e, generate_subscripts(events, 1) - 1 AS seq FROM nodes)""")

    def harm():
        while not is_over.wait(dice.uniform(0.2, 1.5)):
            c.signal("query1", 19)
            children = Path(f"/proc/{c.procs['query2']['pid']}/task").glob("*/children")
            helpers = [int(pid) for file in children for pid in file.read_text().split()]
            if helpers and dice.random() < 0.6:
                os.kill(helpers[0], 9)
                seen["killed processes of helpers"] += 1
            else:
                restart("query2")
            c.signal("query1", 18)
            is_over.wait(3)

    is_over = threading.Event()
    for faults in [None, threading.Thread(target=harm, daemon=True)]:
        if faults:
            faults.start()
        for text in QUERIES.format(id=dice.choice(ids)).strip().splitlines():
            ours = text.replace("first(", "first_value(").encode()
            status, data, _ = final(url, "POST", "/v1/trees/t/sql", ours, patience=200)
            shown = lambda rows: sorted(tuple(map(str, row)) for row in rows)
            if status != 200:
                stage(f"REFUSED {text}: {status} {data[:300]}")
            elif (got := shown(json.loads(data)["rows"])) != (wanted := shown(duck.sql(text).fetchall())):
                stage(f"WRONG {text}: {got[:5]} for {wanted[:5]}")
            seen["queries"] += 1
        stage([line for line in call(url, "GET", "/metrics")[1].splitlines() if b"parts_total" in line])
    is_over.set()
    faults.join()
    check_all()


def start_old(refuses, partitions=3):
    """A cluster of 0.9.0, whose compact node may not write the keys that `refuses` picks."""
    rig.BIN = os.environ["RELEASE_0_9_0"]
    start("--ingest", "2", "--query", "2", "--memory", "1GiB", partitions=partitions)
    rig.BIN = BIN
    answer = lambda verb, key, _: s3_error(503, "SlowDown", "") if verb == "PUT" and refuses(key) else None
    command = c.procs["compact0"]["command"]
    command[command.index("--endpoint") + 1] = Proxy(store, answer).url
    for name in c.names("ingest"):
        c.procs[name]["command"] += ["--commit-interval", "3"]
    restart("compact0", *c.names("ingest"))


def replace_nodes(number=9):
    nodes = [name for name in c.procs if name != "store0"]
    for name in nodes:
        c.stop(name, number)
        command = c.procs[name]["command"]
        command[0], command[command.index("--endpoint") + 1] = BIN, store
    for name in nodes:
        c.start(name, wait=False)
    must(url, "GET", "/v1/trees/t")


def spans():
    return [key for key in objects(store, "trees/") if "/levels/data/" in key]


def behind():
    """The old levels stand still for thousands of slots. Compact nodes are killed while they sort the history."""
    is_stuck = threading.Event()
    start_old(lambda key: is_stuck.is_set() and "/levels/" in key, partitions=2)
    tips = [extend(extend(None, 20_000, 20), 20_000, 20) for _ in "ab"]
    assert rig.wait_for(spans, 120)
    time.sleep(15)
    is_stuck.set()
    old, firsts = list(tips), [stream(url, "t") for _ in tips]
    for step in range(1500):
        tips = [send(first + 20 * step, [tip] + [-1] * 19) for first, tip in zip(firsts, tips, strict=True)]
    time.sleep(70)
    stage(f"{len(spans())} files of spans; {must(url, 'GET', '/v1/trees/t/status')}")
    replace_nodes()
    old += tips
    for _ in range(12):
        tips = [extend(tip, 900) for tip in tips]
        check(old + tips, 8)
        stage(f"{len(spans())} files of spans, " + manifest_of_runs())
        restart(dice.choice(["compact0", "query1"]))
        time.sleep(dice.uniform(0, 5))
    while spans():
        check(old + tips, 3)
        time.sleep(1)
    restart("query1")
    check(old + tips, 60)
    check_others(tips[0], old[0])
    check_all()
    stage("the spans are gone, " + manifest_of_runs())
    assert verify() == 0
    prune(tips)


def midway():
    """0.9.0 is stopped within a pruning: in its copy, before the copy's levels, or within those. Or it has finished."""
    original, written, case = [], set(), int(sys.argv[2]) % 4

    def refuses(key):
        if not original or original[0] in key or "/trees/" not in key:
            return False
        written.add(key)
        has_spans = any("/levels/data/" in key for key in written)
        return ["/1/manifest" in key, "/levels/" in key, has_spans and "/levels/manifest" in key, False][case]

    start_old(refuses)
    trunk = extend(None, 30_000, 30)
    tips = [extend(extend(trunk, 30_000, 30), 10, 1, last="crash") for _ in "ab"]
    extend(trunk, 20_000)
    original.append(next(iter(objects(store, "trees/"))).split("/")[1])
    must(url, "POST", "/v1/trees/t/close")
    must(url, "POST", "/v1/trees/t/prune", {"keep": {"kinds": ["crash"]}})
    assert rig.wait_for(lambda: written, 200)
    time.sleep(30)
    stage(f"before: {must(url, 'GET', '/v1/trees/t/prune')}, {len(written)} keys")
    replace_nodes(15)
    while must(url, "GET", "/v1/trees/t")["state"] != "pruned":
        check(tips, 2)
        stage(str(must(url, "GET", "/v1/trees/t/prune")))
        time.sleep(3)
    kept = sorted(ids[n] for n in {*lineage(tips[0]), *lineage(tips[1])})
    where = ["--store", "s3://rootline", "--endpoint", store, "--backups", "s3://rootline/safe"]
    for _ in "restored", "or not":
        time.sleep(15)
        restart("query1")
        check(tips, 40)
        assert sorted(arrow("GET", "/v1/trees/t/export")["id"].to_pylist()) == kept
        stage(
            str(must(url, "GET", f"/v1/trees/t/nodes/{ids[tips[0]]}/path?kinds=crash&nodes=matching"))[-300:]
        )
        assert verify() == 0
        assert (said := run("backup", "t", *where))[0] == 0, said
        assert final(url, "DELETE", "/v1/trees/t")[0] == 200
        assert (said := run("restore", "t", *where))[0] == 0, said


def hanging():
    """Three compact nodes of very different sizes. Their uploads hang by turns, and land after others have taken the jobs."""
    start("--ingest", "2", "--query", "2", "--memory", "1GiB", "--compact", "3")
    slow = {}

    def answer(name, verb, key, _):
        if verb == "PUT" and "/runs/" in key and slow.get(name, "none") in key:
            seen["held writes"] += 1
            time.sleep(dice.uniform(12, 25))

    for name, memory in zip(c.names("compact"), ["64MiB", "128MiB", "4GiB"], strict=True):
        command = c.procs[name]["command"]
        command[command.index("--endpoint") + 1] = Proxy(store, functools.partial(answer, name)).url
        command[command.index("--memory") + 1] = memory
    restart(*c.names("compact"))
    tips = [extend(None, 6000)] * 3
    for _ in range(8):
        slow.clear()
        slow[dice.choice(c.names("compact"))] = dice.choice(["/runs/data/", "/runs/data/", "/runs/manifest"])
        end = time.time() + 30
        while time.time() < end:
            tips = [extend(dice.choice([tip, parents[tip]]), 900, body_bytes=600) for tip in tips]
            check_path(dice.choice(tips))
        restart("query1")
        stage(f"{slow}: {must(url, 'GET', '/v1/trees/t/status')['levels']}")
    slow.clear()
    time.sleep(40)
    check(tips, 30)
    check_all()
    assert verify() == 0


def kinds():
    """Some stretches of a deep path have so many kinds that the levels store them as rows, between others that are copies."""
    global events
    start("--ingest", "2", "--query", "2", "--memory", "1GiB")
    usual, tips = events, [extend(None, 6000)] * 2
    many = lambda size: [*usual(size), (f"{dice.randrange(50_000):0200}", 1, b"ab")]
    for round in range(7):
        events = usual if round % 3 == 2 else many
        tips = age(tips, 1, 12_000)
    time.sleep(25)
    restart("query1")
    check(tips, 60)
    check_others(*tips)
    check_all()
    stage(manifest_of_runs())
    assert verify() == 0
    prune(tips)


def giants():
    """Cells that compact nodes of 64 MiB cannot hold: many lineages, a few with many dead ends, or one of large nodes."""
    start("--ingest", "2", "--query", "2", "--memory", "1GiB", "--compact", "2")
    for name in c.names("compact"):
        command = c.procs[name]["command"]
        command[command.index("--memory") + 1] = "64MiB"
    restart(*c.names("compact"))
    lineages, dead_ends, steps = [(150, 0, 12), (4, 440, 10), (1, 0, 1800)][int(sys.argv[2]) % 3]
    tips, firsts = [extend(None, 30)] * lineages, [stream(url, "t") for _ in range(5)]
    for round in range(150):
        aboves = [above for tip in tips for above in [tip] * (dead_ends + 1) + [-1] * (steps - 1)]
        last = send(firsts[round % 5], aboves, 1000)
        firsts[round % 5] += len(aboves)
        tips = [last - (dead_ends + steps) * later for later in reversed(range(lineages))]
        time.sleep(0.6)
        if round % 15 == 14:
            check(tips, 2)
            restart(dice.choice(["query1", *c.names("compact")]))
    time.sleep(30)
    restart("query1")
    check([*tips, *dice.sample(range(len(ids)), 3)], 40)
    manifest_of_runs()
    text = "".join(run("inspect", c.dir + "/manifest")[1].split())
    stage(re.findall(r"tier:(\d+).*?largest_cell:\(\d+,(\d+)", text))
    stage(must(url, "GET", "/v1/trees/t/status")["levels"])
    check_others(tips[0], tips[-1])
    check_all()
    assert verify() == 0
    prune(tips * 2)


ODD = [*'"\\{}[],: -+.e019\t\r\x7f\u2028\ufeff\xa0é😀', "", "null", "\\u0041", "\\ud800", '\\"', "9223372036854775807",
       ',"time":1', ',"body":"b"', ',"key":"z"', ',"events":[]', '{"kind":"k","body":""}', ',"body_base64":"/w"']  # fmt: skip


def as_python_reads(line):
    """The key and the events. It raises an error for a line that the agent should refuse."""

    def fields(pairs):
        assert len(dict(pairs)) == len(pairs)
        return {name: value for name, value in pairs if value is not None or name not in names}

    def event(kind, time=None, body=None, body_base64=None):
        assert (body is None) != (body_base64 is None) and kind.encode()
        assert time is None or (type(time) is int and -(2**63) <= time < 2**63)
        if body is None:
            body = base64.b64decode(
                body_base64.rstrip("=") + "=" * (-len(body_base64.rstrip("=")) % 4), validate=True
            )
            assert base64.b64encode(body).decode().rstrip("=") == body_base64.rstrip("=")
        return {"kind": kind, "time": time, "body": body if body_base64 is not None else body.encode()}

    names = ["parent_key", "events", "time", "body", "body_base64"]
    node = json.loads(line.lstrip("\ufeff"), object_pairs_hook=fields)
    assert set(node) <= {"key", "events"} and node["key"].encode() and type(node.get("events", [])) is list
    return node["key"], [event(**one) for one in node.get("events", [])]


def lines():
    """The agent gets usual lines with up to three odd changes each. What it saves is compared with Python's reading."""
    start("--ingest", "1", "--query", "1")
    sent, wanted = [], {}
    for number in range(200_000):
        own = [
            {"kind": "log", "time": dice.choice([0, -7, 10, -(2**63)]), "body": "é, {}"},
            {"kind": "b", "body_base64": "/w"},
        ]
        node = {"key": "@", "parent_key": None, "events": own[: dice.randrange(3)]}
        line = json.dumps(node, ensure_ascii=False, separators=dice.choice([None, (",", ":")]))
        for _ in range(dice.randrange(4)):
            at = dice.randrange(len(line) + 1)
            line = line[:at] + dice.choice(ODD) + line[at + dice.choice([0, 0, 1, 4]) :]
        if "@" in line and re.search('"parent_key": ?null', line):
            sent.append(line.replace("@", f"<{number}>"))
            with contextlib.suppress(Exception):
                key, own = as_python_reads(sent[-1])
                wanted[key] = (own, sent[-1])
    command = [BIN, "agent", "t", "--url", url, "--spool", c.dir + "/spool"]
    subprocess.run(command, input="\n".join(sent).encode(), capture_output=True, check=False)
    got = {row["key"]: row["events"] for row in arrow("GET", "/v1/trees/t/export").to_pylist()}
    refusals = {
        it["line"]: it["error"]
        for it in map(json.loads, Path(c.dir, "spool/refused.jsonl").read_bytes().split(b"\n")[:-1])
    }
    stage(f"{len(sent)} lines, {len(got)} saved, {len(refusals)} refused, {len(wanted)} valid")
    assert all(key in wanted and wanted[key][0] == own for key, own in got.items())
    assert len(got) + len(refusals) == len(sent)
    missing = [line for key, (_, line) in wanted.items() if key not in got]
    stage(
        collections.Counter(re.sub(r"\d+", "N", refusals.get(line, "?")) for line in missing).most_common(9)
    )


globals()[{"depths": "depths_"}.get(sys.argv[1], sys.argv[1])]()
stage("nothing else was found")

"""Readers. They ask and record, and judge nothing."""

import io
import json
import subprocess
import time
import warnings

import numpy as np
import pyarrow.parquet as pq
import rootline
from wire import *
from writers import ANY, HUBS, TIPS, Tree

warnings.simplefilter("ignore")
# Near twins, which a cache must tell apart.
FILTERS = [
    {"kinds": []},
    {"kinds": ["fault"]},
    {"kinds": ["rare"]},
    {"kinds": ["fault", "rare"]},
    {"kinds": ["rare", "fault", "nosuch"]},
    {"kinds": ["fault"], "contains": "disk"},
    {"kinds": ["fault"], "regex": "disk"},
    {"kinds": ["fault"], "regex": "^net (slow|ok)"},
    {"kinds": ["fault"], "contains": "^net (slow|ok)"},
    {"kinds": ["fault"], "from_time": 30000},
    {"kinds": ["fault"], "to_time": 30000},
    {"kinds": ["fault"], "regex": "^$"},
    {"kinds": ["cov"], "contains": "lost 3"},
    {"contains": "clock slow 1"},
    {"regex": "ünï lost [12]$", "from_time": -500, "to_time": 65000},
    {"kinds": ["crash", "pass", "relay"]},
]
PRECURSORS = [
    (["fault"], None),
    (["fault"], "disk"),
    (["rare"], None),
    (["rare", "relay"], "net"),
    (["cov"], "lost"),
]


def narrowing(rng, depth, small=False):
    params = dict(
        rng.choice(FILTERS)
        if rng.random() < 0.85
        else rng.choice([{}, {"kinds": ["log"]}, {"from_time": rng.randint(0, depth + 1)}])
    )
    somewhere = lambda: max(
        0, rng.choice([rng.randint(0, depth + 1), depth - rng.randint(-2, 300), rng.randint(0, 3)])
    )
    if rng.random() < 0.25:
        params["nodes"] = "matching"
    if rng.random() < 0.25:
        params["from_depth"] = somewhere()
    if rng.random() < 0.35:
        params["to_depth"] = max(somewhere(), params.get("from_depth", 0))
    if rng.random() < 0.2 or small:
        params["last"] = rng.choice([1, 2, 100, 3000] + [40000] * (not small))
    return params


def selection(tree, rng, kinds):
    params = {
        "kinds": kinds,
        **rng.choice(
            [
                {},
                {},
                {},
                {"contains": "disk"},
                {"regex": "(net|clock) lost"},
                {"from_time": 60000},
                {"from_time": 0, "to_time": 70000},
            ]
        ),
    }
    if rng.random() < 0.4:
        pool = rng.choice([TIPS, TIPS, ANY, ANY, HUBS])
        params["under"] = tree.pick(rng, pool)[0]
        if (
            pool == TIPS and rng.random() < 0.7
        ):  # past a million events, the node walks down the subtree instead
            params["kinds"] = ["log", "cov", "crash"]
    if rng.random() < 0.4:
        earlier, text = rng.choice(PRECURSORS)
        params[rng.choice(["preceded_by", "not_preceded_by"])] = earlier
        if text is None and rng.random() < 0.3:
            params.update(preceded_by=["fault"], not_preceded_by=["rare"])
        params.update(
            {"preceded_by_contains": text} if text else {},
            **rng.choice([{}, {"within": 0}, {"within": 1}, {"within": 150}, {"within": 6000}]),
        )
    return params


def options(params):
    flat = lambda v: ",".join(v) if isinstance(v, list) else v
    return [f"--{k.replace('_', '-')}={flat(v)}" for k, v in params.items()]


def cli(tree, rng, command, *args, params, format):
    urls = ",".join(rng.sample(tree.run.urls, 2))
    done = subprocess.run(
        [
            tree.run.program,
            command,
            tree.name,
            *map(str, args),
            *options(params),
            "--format",
            format,
            "--url",
            urls,
            "--retry-for",
            "3",
        ],
        capture_output=True,
        stdin=subprocess.DEVNULL,
        check=False,
    )
    if done.returncode:
        raise Failed(
            done.returncode,
            "too_large" if b"fewer paths" in done.stderr else "cli",
            done.returncode == 75,
            done.stderr[-400:],
        )
    if format == "parquet":
        return from_table(pq.read_table(io.BytesIO(done.stdout)))
    return from_json(
        [json.loads(line) for line in done.stdout.split(b"\n") if line]
        if format == "jsonl"
        else json.loads(done.stdout)["nodes"]
    )


def python(tree, rng, method, leaf, params):
    url = rng.choice(tree.run.urls)
    client = tree.run.clients.get(url) or tree.run.clients.setdefault(url, rootline.Client(url, retry_for=2))
    arguments = {k: v for k, v in params.items() if k != "nodes"}
    try:
        return from_table(
            getattr(client.tree(tree.name), method)(leaf, matching_only="nodes" in params, **arguments)
        )
    except rootline.RootlineError as error:
        raise Failed(-1, error.code, error.retryable, str(error))


def ask(tree, type, params, answer, **more):
    """Records one question. `answer` may give its own t0 and t1: the time within which its snapshot was taken."""
    entry = dict(type=type, tree=tree.label, params=params, t0=now(), **more)
    try:
        entry.update(answer())
    except Failed as failure:
        entry["failed"] = (failure.code, failure.retryable, str(failure))
    entry.setdefault("t1", now())
    tree.run.record.add("question", **entry)
    return entry


def path(tree, rng, url=None):
    leaf, depth = tree.pick(rng, rng.choice([TIPS, TIPS, ANY]))
    via = rng.choice(
        ["arrow", "arrow", "compact", "compact", "json"] + ["python", "python", "python", "cli"] * (not url)
    )
    params = narrowing(rng, depth, small=via == "json" and rng.random() < 0.9)
    if via not in ("python", "cli") and rng.random() < 0.4:
        params["keys"] = rng.choice(["none", "matching"])

    def answer():
        headers = {}
        if via == "python":
            nodes = python(tree, rng, "path", leaf, params)
        elif via == "cli":
            nodes = cli(
                tree,
                rng,
                "path",
                "--id",
                leaf,
                params=params,
                format=rng.choice(["parquet"] * 6 + ["jsonl", "json"]),
            )
        else:
            data, headers = tree.call(
                rng,
                "GET",
                f"/nodes/{leaf}/path",
                params,
                None,
                {"Accept": {"arrow": ARROW, "compact": COMPACT, "json": JSON}[via]},
                url=url,
            )
            nodes = decode(data, headers)
        return {
            "rows": len(nodes["id"]),
            "digest": digest(row_hashes(**nodes)),
            "headers": headers and (int(headers["Rootline-Nodes"]), int(headers["Rootline-Rows"])),
        }

    ask(tree, "path", params, answer, leaf=leaf, via=via)


def union(tree, rng, url=None):
    leaves = [tree.pick(rng, rng.choice([TIPS, TIPS, ANY])) for _ in range(rng.choice([1, 2, 5, 40]))]
    ids, via = (
        [leaf[0] for leaf in leaves],
        rng.choice(["arrow", "arrow", "json"] + ["python", "cli"] * (not url)),
    )
    params = narrowing(rng, leaves[0][1], small=via == "json" or rng.random() < 0.3)
    if via not in ("python", "cli") and rng.random() < 0.4:
        params["keys"] = rng.choice(["none", "matching"])

    def answer():
        if via == "python":
            nodes = python(tree, rng, "paths", ids, params)
        elif via == "cli":
            nodes = cli(tree, rng, "paths", "--ids", *ids, params=params, format="parquet")
        else:
            nodes = decode(
                *tree.call(
                    rng,
                    "POST",
                    "/paths",
                    params,
                    {"ids": list(map(str, ids))},
                    {"Accept": ARROW if via == "arrow" else JSON},
                    url=url,
                )
            )
        order = np.argsort(nodes["id"])
        at = order[
            np.searchsorted(nodes["id"], nodes["parent"], sorter=order).clip(0, max(0, len(order) - 1))
        ]
        late = int(((nodes["id"][at] == nodes["parent"]) & (at > np.arange(len(at)))).sum())
        return {"rows": len(order), "digest": digest(np.sort(row_hashes(**nodes))), "before_parent": late}

    ask(tree, "union", params, answer, leaves=ids, via=via)


def pages(tree, rng, route, params, pause=0, url=None):
    """All pages, each from any node. Only the first decides the snapshot."""
    get = lambda more: json.loads(
        tree.call(rng, "GET", route, {**params, "limit": limit, **more}, url=url)[0]
    )
    limit, t0 = rng.choice([1, 7, 100, 10000]), now()
    page = get({})
    t1, parts = now(), [from_json(page["nodes"])]
    while page["cursor"]:
        if len(parts) == 1 and pause:
            tree.run.stop.wait(pause)
        limit = min(10000, limit * 8)
        page = retry(lambda: get({"cursor": page["cursor"]}))
        parts.append(from_json(page["nodes"]))
    return dict(
        rows(parts),
        t0=t0,
        t1=t1,
        pages=len(parts),
        since=page.get("since"),
        unknown=sorted(page["unknown_kinds"]),
    )


def some_kinds(rng):
    return rng.choice(
        [
            ["crash"],
            ["relay"],
            ["relay"],
            ["rare"],
            ["crash", "relay"],
            ["fault"],
            ["crash", "pass"],
            ["rare", "nosuch"],
        ]
    )


def search(tree, rng, url=None, pause=0):
    params = selection(tree, rng, some_kinds(rng))
    if rng.random() < 0.1:
        start = rng.randint(0, 90000)
        params.update(kinds=["log", "cov"], from_time=start, to_time=start + 300)
    return ask(tree, "search", params, lambda: pages(tree, rng, "/events", params, pause, url))


def children(tree, rng, url=None):
    node, params = tree.pick(rng, rng.choice([HUBS, HUBS, TIPS, ANY]))[0], rng.choice(FILTERS + [{}] * 8)
    ask(
        tree,
        "children",
        params,
        lambda: pages(tree, rng, f"/nodes/{node}/children", params, url=url),
        node=node,
    )


def simple(tree, rng, type, route, params, url, **more):
    ask(
        tree,
        type,
        params,
        lambda: {"reply": json.loads(tree.call(rng, "GET", route, params, url=url)[0])},
        **more,
    )


def counts(tree, rng, url=None):
    params = selection(tree, rng, some_kinds(rng) if rng.random() < 0.93 else ["cov", "fault"])
    simple(tree, rng, "counts", "/counts", {**params, "group_by": rng.choice(["kind", "body"])}, url)


def outcomes(tree, rng, url=None):
    leaf = tree.pick(rng, rng.choice([TIPS, ANY]))[0]
    simple(
        tree,
        rng,
        "outcomes",
        f"/nodes/{leaf}/outcomes",
        selection(tree, rng, some_kinds(rng)),
        url,
        leaf=leaf,
    )


def keys(tree, rng, url=None):
    simple(tree, rng, "keys", "/keys", {"key": rng.choice(KEYS)}, url)


def describe(tree, rng, url=None):
    simple(tree, rng, "describe", "", {}, url)


def ancestor(tree, rng, url=None):
    simple(
        tree,
        rng,
        "ancestor",
        "/common-ancestor",
        {"ids": [tree.pick(rng, rng.choice([TIPS, ANY]))[0] for _ in range(rng.choice([2, 2, 4]))]},
        url,
    )


def exported(tree, rng, params, pause=0, url=None):
    t0 = now()
    plan = json.loads(tree.call(rng, "GET", "/export/plan", params, url=url)[0])
    t1, parts = now(), rng.sample(plan["parts"], len(plan["parts"]))
    tree.run.stop.wait(pause)

    def read():
        for part in parts:
            data = retry(
                lambda: tree.call(rng, "GET", "/export", {"part": part}, None, {"Accept": ARROW}, url=url)
            )[0]
            yield from (from_table(pa.Table.from_batches([batch])) for batch in pa.ipc.open_stream(data))

    return dict(rows(read()), t0=t0, t1=t1, total=plan["nodes"], since=plan["since"], pages=len(parts))


def export(tree, rng, url=None, whole=False):
    params = {} if whole else {"under": tree.pick(rng, rng.choice([TIPS, TIPS, TIPS, HUBS]))[0]}
    streamed = lambda: rows(
        [decode(*tree.call(rng, "GET", "/export", params, None, {"Accept": ARROW}, url=url))]
    )
    ask(
        tree,
        "export",
        params,
        streamed if rng.random() < 0.5 else lambda: exported(tree, rng, params, url=url),
    )


QUESTIONS = [path] * 14 + [
    union,
    union,
    search,
    search,
    search,
    children,
    children,
    counts,
    counts,
    counts,
    outcomes,
    outcomes,
    keys,
    describe,
    ancestor,
]


def asker(tree, rng):
    while tree.run.going():
        (export if rng.random() < 0.01 else rng.choice(QUESTIONS))(tree, rng)
        time.sleep(tree.run.think * rng.random())


def relatives(tree, rng):
    """Paths only, without a pause, so that most meet cached segments."""
    while tree.run.going():
        path(tree, rng, rng.choice(tree.run.well_urls()) if rng.random() < 0.7 else None)


def dawdler(tree, rng):
    """Keeps a cursor past the collector's grace."""
    while tree.run.going():
        search(tree, rng, pause=rng.uniform(13, 30))
        time.sleep(0.2)


def follow(tree, rng, params, since=None):
    name, round = f"{rng.getrandbits(40):x}", 0
    while True:
        is_last = tree.run.settled.is_set()
        asked = {**params, "since": since} if since else params
        entry = ask(
            tree,
            "follow",
            params,
            lambda: pages(tree, rng, "/events", asked),
            follower=name,
            round=round,
            from_now=since == "now",
        )
        if "failed" not in entry:
            since, round = entry["since"], round + 1
        if is_last and ("failed" not in entry or not entry["failed"][1]) or now() > tree.run.end.value + 200:
            return
        tree.run.stop.wait(rng.uniform(13, 25) if rng.random() < 0.004 else 0)
        time.sleep(0.15)


def followers(tree, rng):
    fixed = lambda params, since=None: lambda rng: follow(tree, rng, params, since)
    return [
        fixed({"kinds": ["relay"]}),
        fixed({"kinds": ["relay", "crash"]}, "now"),
        fixed({"kinds": ["crash", "pass"], "preceded_by": ["fault"], "within": 150}),
        fixed({"kinds": ["crash", "fault"], "under": tree.pick(rng, TIPS)[0]}),
        lambda rng: follow(tree, rng, {"kinds": ["cov", "relay"], "contains": "net"}, "now"),
    ]


def exporter(tree, rng):
    """Reads a whole export long after its plan, and checks that its `since` goes on where it ends."""
    while tree.run.going():
        name = f"{rng.getrandbits(40):x}"
        entry = ask(
            tree, "export", {}, lambda: exported(tree, rng, {}, pause=rng.uniform(13, 35)), follower=name
        )
        if "failed" not in entry:
            params = {"kinds": ["relay", "crash", "fault"]}
            ask(
                tree,
                "after_export",
                params,
                lambda: retry(lambda: pages(tree, rng, "/events", {**params, "since": entry["since"]})),
                follower=name,
            )
        tree.run.stop.wait(1 if "failed" in entry else 15)


def churn(run, rng):
    """Drops a tree and creates it again, and asks every node about it at once."""
    old = None
    for generation in range(10**6):
        tree = Tree(run, "churn", f"churn#{generation}", np.zeros((3, 128, 2), U))
        retry(lambda: tree.call(rng, "PUT", "", timeout=30))
        incarnation = json.loads(retry(lambda: tree.call(rng, "GET", "/incarnation", timeout=4))[0])[
            "incarnation"
        ]
        streams, tips = [tree.open(rng) for _ in range(2)], [(0, -1)]
        for _ in range(2):
            tree.grow(rng, rng.choice(streams), tips, 1500)
        for url in rng.sample(run.well_urls(), 2):
            for question in rng.sample(
                [
                    describe,
                    counts,
                    search,
                    children,
                    outcomes,
                    union,
                    path,
                    keys,
                    lambda *a: export(*a, whole=True),
                ],
                5,
            ):
                question(tree, rng, url)
            if old:
                ask(
                    tree,
                    "refusal",
                    {},
                    lambda: {
                        "reply": tree.call(rng, "GET", "/events", {"since": old}, url=url, timeout=5)[0][:200]
                    },
                    why="a dropped tree's token",
                    codes=["bad_request"],
                )
        old = retry(lambda: pages(tree, rng, "/events", {"since": "now"}))["since"]
        if not run.going():
            return
        try:
            retry(lambda: tree.call(rng, "DELETE", "", {"incarnation": incarnation}, timeout=30))
        except Failed as failure:
            if failure.code != "unknown_tree":
                raise
        late = {"nodes": [{"id": str(streams[0][1]), "parent": None}]}
        ask(
            tree,
            "refusal",
            {},
            lambda: {"reply": tree.call(rng, "POST", "/nodes", None, late, timeout=5)[0]},
            why="an append after a drop",
            codes=["unknown_tree"],
        )
        if rng.random() < 0.15:
            time.sleep(10)
            for url in run.well_urls():
                ask(
                    tree,
                    "refusal",
                    {},
                    lambda: {
                        "reply": tree.call(
                            rng, "GET", f"/nodes/{tips[0][0]}/path", {"last": 1}, url=url, timeout=5
                        )[0]
                    },
                    why="a read 10 s after a drop",
                    codes=["unknown_tree"],
                )


def flood(tree, rng):
    """Load whose replies are drained and not decoded, so that the recorder's own delays stay out of the refusals' times."""
    while tree.run.going():
        leaf, depth = tree.pick(rng, TIPS)
        method, route, params, body = rng.choice(
            [
                ("GET", f"/nodes/{leaf}/path", {}, None),
                ("GET", f"/nodes/{leaf}/path", narrowing(rng, depth), None),
                ("GET", "/export", {}, None),
                ("GET", "/counts", {**selection(tree, rng, ["log"]), "group_by": "body"}, None),
                ("GET", f"/nodes/{leaf}/outcomes", {"kinds": ["crash", "cov"]}, None),
                ("GET", "/events", {**selection(tree, rng, ["log"]), "limit": 10000}, None),
                ("GET", f"/nodes/{tree.pick(rng, HUBS)[0]}/children", {"limit": 10000}, None),
                ("POST", "/paths", {}, {"ids": [str(tree.pick(rng, ANY)[0]) for _ in range(30)]}),
            ]
        )
        try:
            tree.call(
                rng,
                method,
                route,
                params,
                body,
                {"Accept": rng.choice([ARROW, JSON])},
                keep=False,
                timeout=30,
            )
        except Failed:
            time.sleep(0.3)


def flood_appends(run, rng):
    tree = Tree(run, "flood", "flood", None)
    retry(lambda: tree.call(rng, "PUT", ""))
    stream, n = tree.open(rng), 20000
    events = pa.array([[{"kind": "log", "body": b"%d" % (at % 97) * 60}] for at in range(n)])
    while run.going():
        ids = np.arange(n, dtype=U) + U(stream[1])
        data = stream_of(
            pa.table(
                {"id": ids, "parent": pa.array(ids - U(1), mask=np.arange(n) % 50 == 0), "events": events}
            )
        )
        while run.going():
            try:
                tree.call(rng, "POST", "/nodes", None, data, {"Content-Type": ARROW}, timeout=30)
                stream[1] += n
                break
            except Failed:
                time.sleep(0.3)

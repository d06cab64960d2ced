"""Writers. Each batch is recorded before it is sent, and again when it is acknowledged."""

import itertools
import json
import queue
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import numpy as np
from wire import *

TIPS, ANY, HUBS = 0, 1, 2


class Tree:
    """One incarnation of a tree. `known` has acknowledged nodes, as (id, depth), for other writers and the readers."""

    def __init__(self, run, name, label, known):
        self.run, self.name, self.label, self.known, self.base = run, name, label, known, f"/v1/trees/{name}"

    def call(self, rng, method, path, *args, url=None, **options):
        return call(
            self.run.record, url or rng.choice(self.run.urls), method, self.base + path, *args, **options
        )

    def open(self, rng, name=None):
        data, headers = retry(lambda: self.call(rng, "POST", "/streams", name and {"name": name}, timeout=4))
        first = int(json.loads(data)["first_id"])
        self.run.record.add(
            "open",
            tree=self.label,
            tree_name=self.name,
            name=name,
            first=first,
            receipt=headers["Rootline-Receipt"],
        )
        return [first] * 2  # first and next id

    def pick(self, rng, pool):
        while True:
            id, depth = self.known[pool, rng.randrange({TIPS: 128, ANY: self.known.shape[1], HUBS: 8}[pool])]
            if id:
                return int(id), int(depth)

    def offer(self, rng, pool, node):
        if not self.known[pool].any():
            self.known[pool] = node
        self.known[pool, rng.randrange({TIPS: 128, ANY: self.known.shape[1], HUBS: 8}[pool])] = node

    def prepare(self, rng, stream, plan):
        """Gives events to a plan of (parent, depth, last event's kind or -1), and records the batch."""
        r, n = np.random.default_rng(rng.getrandbits(60)), len(plan)
        parent, depth, final = (
            np.array(column, type) for column, type in zip(zip(*plan), (U, np.int64, np.int64))
        )
        count = r.choice([0, 1, 2, 4], n, p=[0.35, 0.5, 0.12, 0.03]) + (final >= 0)
        kind = r.choice([LOG, COV, FAULT, RARE], count.sum(), p=[0.75, 0.242, 0.0078, 0.0002])
        kind[np.cumsum(count)[final >= 0] - 1] = final[final >= 0]
        nodes = {
            "id": np.arange(n, dtype=U) + U(stream[1]),
            "parent": parent,
            "count": count.astype(np.int8),
            "kind": kind.astype(np.int8),
            "key": np.where(
                r.random(n) < rng.choice([0, 0.01, 0.01, 0.3, 1]), r.integers(0, len(KEYS), n), -1
            ).astype(np.int16),
            "body": np.where(
                kind == BLOB, r.integers(SMALL, len(BODIES), len(kind)), r.integers(0, SMALL, len(kind))
            ).astype(np.int16),
            "time": np.where(
                r.random(len(kind)) < 0.1,
                NO_TIME,
                np.repeat(depth, count) - 1000 + r.integers(-3, 4, len(kind)),
            ),
        }
        self.run.record.add("batch", tree=self.label, stream=stream[0], first=stream[1], nodes=nodes, t=now())
        stream[1] += n
        return stream[1] - n, to_arrow(nodes), nodes

    def attempt(self, rng, batch, **options):
        self.send(rng, batch[2], batch[1], **options)
        self.run.record.add("ack", tree=self.label, first=batch[0], t=now())

    def send(self, rng, nodes, data=None, **options):
        data = data or (to_json(nodes) if len(nodes["id"]) < 300 and rng.random() < 0.5 else to_arrow(nodes))
        headers = self.call(
            rng,
            "POST",
            "/nodes",
            None,
            data,
            {"Content-Type": JSON if isinstance(data, dict) else ARROW},
            **options,
        )[1]
        self.run.record.add(
            "receipt",
            tree=self.label,
            tree_name=self.name,
            ids=(int(nodes["id"][0]), int(nodes["id"][-1]) + 1),
            receipt=headers["Rootline-Receipt"],
        )

    def claim(self, promise, holds, text):
        self.run.record.add(
            "claim",
            promise=promise,
            holds=bool(holds),
            text=None if holds else f"{self.label} at {now():.2f}: {text}",
        )

    def append(self, rng, stream, plan, pieces=1):
        cuts = sorted({0, len(plan), *(rng.randrange(len(plan)) for _ in range(pieces - 1))})
        batches = [self.prepare(rng, stream, plan[a:b]) for a, b in itertools.pairwise(cuts)]
        with ThreadPoolExecutor(len(batches)) as pool:
            list(
                pool.map(
                    lambda batch: retry(lambda: self.attempt(rng, batch, timeout=rng.choice([2, 4, 10]))),
                    batches,
                )
            )

    def grow(self, rng, stream, lineages, size):
        """Advances lineages in turns, with twigs that end in a verdict."""
        plan, first, longest = [], stream[1], rng.choice([1, 4, 40, 300])

        def extend(node, n, final=-1):
            for left in range(n, 0, -1):
                plan.append((node[0], node[1] + 1, final if left == 1 else -1))
                node = (first + len(plan) - 1, node[1] + 1)
            return node

        while len(plan) < size:
            at = rng.randrange(len(lineages))
            lineages[at] = extend(lineages[at], rng.randint(1, longest))
            if rng.random() < min(0.9, longest / 100):
                top = (
                    self.pick(rng, rng.choice([ANY, HUBS]))
                    if rng.random() < 0.3 and self.known[HUBS, 0, 0]
                    else lineages[at]
                )
                extend(top, rng.randint(1, 8), rng.choice([CRASH, PASS, PASS]))
        self.append(rng, stream, plan, rng.choice([1, 1, 3]))
        for node in lineages:
            self.offer(rng, TIPS, node)
        for at in rng.sample(range(len(plan)), min(len(plan), 12)):
            self.offer(rng, ANY, (first + at, plan[at][1]))
        if not self.known[HUBS, 0, 0] or rng.random() < 0.02:
            self.offer(rng, HUBS, lineages[0])


def preload(tree, rng, depth):
    """Three trunks of two roots, which hop between streams."""

    def trunk(rng, start):
        streams, lineage = [tree.open(rng) for _ in range(4)], [start]
        while lineage[0][1] < depth:
            tree.grow(rng, rng.choice(streams), lineage, rng.choice([30, 200, 1500]))

    first = [(0, -1)]
    tree.grow(rng, tree.open(rng), first, 20000)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(trunk, [type(rng)(rng.random()) for _ in range(3)], [first[0], first[0], (0, -1)]))


def lineages(tree, rng):
    """Lineages pass from stream to stream. A swarm of them, one node a batch each, makes thin entries."""
    pool = queue.Queue()
    for _ in range(24):
        pool.put(tree.pick(rng, TIPS))

    def worker(rng):
        stream = tree.open(rng)
        while tree.run.going():
            mine = [pool.get() for _ in range(rng.randint(1, 4))]
            if rng.random() < 0.08:
                mine[0] = tree.pick(rng, rng.choice([TIPS, TIPS, ANY]))
            tree.grow(rng, stream, mine, rng.choice([5, 100, 400, 1200]))
            list(map(pool.put, mine))
            if rng.random() < 0.04:
                stream = tree.open(rng)  # also reaches new partitions
            time.sleep(rng.random() * 0.2)

    def swarm(rng):
        streams, tips = [tree.open(rng) for _ in range(3)], [tree.pick(rng, TIPS) for _ in range(400)]
        while tree.run.going():
            stream = rng.choice(streams)
            rng.shuffle(tips)
            first, plan = stream[1], [(id, depth + 1, -1) for id, depth in tips]
            tree.append(rng, stream, plan)
            tips = [(first + at, step[1]) for at, step in enumerate(plan)]
            tree.offer(rng, TIPS, tips[0])
            if rng.random() < 0.1:
                pool.put(tips[1])
                tips[1] = pool.get()

    return [worker] * 5 + [swarm]


def relay(tree, rng):
    """Sends a child to another partition the moment that its parent is acknowledged, to tempt a snapshot."""
    streams, node = [tree.open(rng) for _ in range(6)], tree.pick(rng, ANY)
    while tree.run.going():
        stream = rng.choice(streams)
        tree.append(rng, stream, [(node[0], node[1] + 1, RELAY)])
        node = (stream[1] - 1, node[1] + 1)
        if rng.random() < 0.1:
            tree.offer(rng, TIPS, node)
        if rng.random() < 0.02:
            streams[rng.randrange(6)] = tree.open(rng)


def blobs(tree, rng, stream, batches):
    """About 4.5 MiB a batch that does not compress, in twigs."""
    for _ in range(batches):
        first, plan = stream[1], []
        while len(plan) < 1200:
            top = tree.pick(rng, rng.choice([TIPS, ANY, ANY]))
            for step in range(20):
                plan.append((top[0], top[1] + 1, BLOB if step < 19 else rng.choice([CRASH, PASS])))
                top = (first + len(plan) - 1, top[1] + 1)
        tree.append(rng, stream, plan)
        tree.offer(rng, ANY, top)


def probe(tree, rng):
    """Offers one node every 0.2 s to nodes without a fault, without waiting for earlier attempts: how soon can a writer go on?"""
    stream, node = tree.open(rng), tree.pick(rng, ANY)
    with ThreadPoolExecutor(48) as pool:
        while tree.run.going():
            batch, attempts, t0 = tree.prepare(rng, stream, [(node[0], node[1] + 1, -1)]), set(), now()
            while now() < t0 + 150:
                attempts.add(
                    pool.submit(tree.attempt, rng, batch, url=rng.choice(tree.run.well_urls()), timeout=8)
                )
                pause = now() + 0.2
                done, attempts = wait(attempts, 0.2, FIRST_COMPLETED)
                if any(not attempt.exception() for attempt in done):
                    break
                time.sleep(max(0, pause - now()))
            tree.run.record.add("probe", stream=stream[0], t0=t0, t1=now())
            node = (batch[0], node[1] + 1)
            time.sleep(0.05)

"""Writers that try the terms of appending: recut and changed resends, unknown parents, seals, names, gaps, and drops under load.

What one reply settles is recorded as a `claim`. The rest goes into the record as batches, so every reader's answer is held against it."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import readers
import writers
from wire import *
from writers import ANY, TIPS, Tree


def outcome(attempt):
    """The final one: "ok", or the failure."""
    try:
        retry(attempt)
        return "ok", {}
    except Failed as failure:
        return failure.code, failure.error or {}


def pieces(tree, rng, stream, count, tip):
    """Recorded batches that go on from `tip`, with parents in their own stream and in others. Returns them and the new tip."""
    made, own = [], []
    for _ in range(count):
        plan = []
        for _ in range(rng.choice([1, 1, 3, 20, 150, 1100])):
            roll = rng.random()
            parent = tip if roll < 0.9 else rng.choice(own) if own and roll < 0.96 else tree.pick(rng, ANY)
            plan.append((parent[0], parent[1] + 1, rng.choice([CRASH, PASS]) if rng.random() < 0.01 else -1))
            own.append(tip := (stream[1] + len(plan) - 1, parent[1] + 1))
        made.append(tree.prepare(rng, stream, plan))
    return made, tip


def send_pieces(tree, rng, some, **options):
    tree.send(rng, joined([piece[2] for piece in some]), **options)
    for piece in some:
        tree.run.record.add("ack", tree=tree.label, first=piece[0], t=now())


def recut(tree, rng, made):
    """Several senders at once, each with its own cuts, impatient at first."""

    def sender(rng):
        at = 0
        while at < len(made):
            start, end = max(0, at - rng.choice([0, 0, 1, 3])), at + rng.randint(1, 4)
            try:
                send_pieces(tree, rng, made[start:end], timeout=rng.choice([0.02, 0.1, 1, 4, 10]))
                at = end
            except Failed as failure:
                if not failure.retryable or now() > tree.run.end.value + 120:
                    return tree.claim("W7", False, f"a recut batch got {failure}")
                time.sleep(0.05)
        tree.claim("W7", True, "")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(sender, [type(rng)(rng.random()) for _ in range(rng.randint(1, 3))]))


def changed(rng, nodes):
    nodes = {name: column.copy() for name, column in nodes.items()}
    name = rng.choice(["parent", "key"] + ["kind", "time", "body"] * bool(len(nodes["kind"])))
    at = rng.randrange(len(nodes[name]))
    old = int(nodes[name][at])
    nodes[name][at] = {
        "parent": 0,
        "key": -1 if old >= 0 else 5,
        "kind": LOG if old != LOG else COV,
        "time": 0 if old == NO_TIME else rng.choice([NO_TIME, old + 1]),
        "body": (old + 1) % SMALL,
    }[name]
    return nodes, name


def seal(tree, rng, stream):
    data, headers = retry(
        lambda: tree.call(rng, "POST", f"/streams/{stream[0]}/seal", timeout=rng.choice([0.05, 2, 8]))
    )
    end = int(json.loads(data)["next_id"])
    tree.run.record.add(
        "receipt",
        tree=tree.label,
        tree_name=tree.name,
        ids=(stream[0], end),
        receipt=headers["Rootline-Receipt"],
    )
    tree.run.record.add("seal", tree=tree.label, stream=stream[0], end=end, t=now())
    return end


def peek(tree, rng, piece):
    """A batch in doubt: once its first node shows, all of it is there for good."""
    ask = lambda id: outcome(lambda: tree.call(rng, "GET", f"/nodes/{id}/path", {"last": 1}, timeout=5))[0]
    first = ask(piece[0])
    tree.claim("H5", first in ("ok", "unknown_node"), f"a look at a node in doubt got {first}")
    if first == "ok":
        tree.run.record.add("ack", tree=tree.label, first=piece[0], t=now(), shown=True)
        last = ask(int(piece[2]["id"][-1]))
        tree.claim(
            "B2 W19", last == "ok", f"the first node of a batch was shown, and then its last got {last}"
        )


def contract(tree, rng):
    saved, sealed, stream, tip = [], [], tree.open(rng), tree.pick(rng, ANY)
    expect = lambda promise, nodes, wanted, what: (
        tree.claim(
            promise,
            (got := outcome(lambda: tree.send(rng, nodes, timeout=8)))[0] == wanted,
            f"{what} ({nodes['id'][0]}) got {got}",
        )
        or got[1]
    )
    while tree.run.going():
        made, tip = pieces(tree, rng, stream, rng.randint(1, 6), tip)
        recut(tree, rng, made)
        tree.offer(rng, TIPS, tip)
        saved.append(joined([piece[2] for piece in made]))
        old = rng.choice(saved)
        start = rng.randrange(len(old["id"]))
        part, roll = sliced(old, start, rng.randint(start + 1, len(old["id"]))), rng.random()
        if roll < 0.2:
            expect("W8", part, "ok", "a recut resend")
        elif roll < 0.4:
            other, name = changed(rng, part)
            expect("W8 B3", other, "conflict", f"a resend with another {name}")
        elif roll < 0.5:  # a stream of its own, since a refused attempt may be repeated late
            spare, bad = (
                tree.open(rng),
                rng.choice(
                    [stream[0] - 1, stream[1] + 10**7, rng.getrandbits(63), *[end for _, end in sealed[-3:]]]
                ),
            )
            nodes = {
                **part,
                "id": np.arange(len(part["id"]), dtype=U) + U(spare[0]),
                "parent": np.full(len(part["id"]), tip[0], U),
            }
            nodes["parent"][-1] = bad
            error = expect("W6 B4", nodes, "unknown_parent", "an unknown parent")
            tree.claim(
                "W6 B4",
                error.get("parent") == str(bad) and seal(tree, rng, spare) == spare[0],
                f"a refused batch was saved, or another parent named: {error}",
            )
        elif roll < 0.55:
            expect(
                "W5",
                {
                    **part,
                    "id": np.arange(len(part["id"]), dtype=U) + U(stream[0] ^ 1 << 52),
                    "parent": np.zeros(len(part["id"]), U),
                },
                "bad_request",
                "a stream that was never opened",
            )
        elif roll < 0.6:
            try:
                tree.send(
                    rng,
                    {
                        **part,
                        "id": np.arange(len(part["id"]), dtype=U) + U(stream[1] + 10**6),
                        "parent": np.zeros(len(part["id"]), U),
                    },
                    timeout=8,
                )
                tree.claim("W9", False, "a batch after a gap got 200")
            except Failed as failure:
                tree.claim(
                    "W9",
                    failure.retryable
                    and (failure.code != "sequence_gap" or failure.error["next_id"] == str(stream[1])),
                    f"a batch after a gap at {stream[1]} got {failure.error}",
                )
        elif roll < 0.7 and sealed:
            first, end = rng.choice(sealed)
            tree.claim(
                "W11", (again := seal(tree, rng, [first])) == end, f"a later seal gave {again}, not {end}"
            )
            expect(
                "W11",
                {**sliced(part, 0, 1), "id": np.array([end], U), "parent": np.zeros(1, U)},
                "conflict",
                "a node after the seal",
            )
        elif roll < 0.9:  # seals race batches in flight, and each other
            made, _ = pieces(tree, rng, stream, rng.randint(1, 8), tip)

            def once(piece, rng):
                time.sleep(rng.random() * 0.1)
                try:
                    send_pieces(tree, rng, [piece], timeout=rng.choice([0.02, 3]))
                except Failed as failure:
                    tree.claim(
                        "W7",
                        failure.retryable or failure.code == "conflict",
                        f"a batch beside a seal got {failure}",
                    )

            with ThreadPoolExecutor(12) as pool:
                jobs = [pool.submit(once, piece, type(rng)(rng.random())) for piece in made] + [
                    pool.submit(peek, tree, type(rng)(rng.random()), made[0])
                ]
                time.sleep(rng.random() * 0.15)
                ends = list(
                    pool.map(lambda seed: seal(tree, type(rng)(seed), stream), [rng.random(), rng.random()])
                )
                [job.result() for job in jobs]
            piece = rng.choice(made)
            expect("W11", piece[2], "ok" if piece[0] < ends[0] else "conflict", "a resend after the seal")
            sealed.append((stream[0], ends[0]))
            stream, tip = tree.open(rng), tree.pick(rng, ANY)
        else:  # two jobs with one name
            name = f"job{rng.getrandbits(40)}"
            with ThreadPoolExecutor(3) as pool:
                stream = next(
                    iter(
                        pool.map(
                            lambda seed: tree.open(type(rng)(seed), name), [rng.random() for _ in range(3)]
                        )
                    )
                )
        time.sleep(rng.random() * 0.1)


def heavy(run, rng):
    """Uneven bursts into two partitions, fast enough that owners merge from memory. The tree is read whole, dropped under its writers, and made again."""
    for generation in range(10**6):
        tree = Tree(run, "heavy", f"heavy#{generation}", np.zeros((3, 128, 2), U))
        retry(lambda: tree.call(rng, "PUT", "", {"partitions": 2}, timeout=30))
        incarnation = json.loads(retry(lambda: tree.call(rng, "GET", "/incarnation", timeout=4))[0])[
            "incarnation"
        ]
        tree.grow(rng, tree.open(rng), [(0, -1)], 1500)
        state = {"batches": 0, "done": False, "dropped": float("inf")}

        def burster(rng):
            stream = tree.open(rng)
            while run.going() and state["batches"] < run.heavy_batches:
                n = rng.choice([1, 4, 12])
                state["batches"] += n
                writers.blobs(tree, rng, stream, n)
                run.stop.wait(rng.choice([0, 0, 1, 4]))

        def asker(rng):
            while not state["done"]:
                rng.choice(
                    [readers.path] * 4
                    + [readers.describe, readers.counts, readers.keys, readers.search, readers.children]
                )(tree, rng, rng.choice(run.urls))
                time.sleep(rng.random() * 0.6)

        def to_the_end(rng):
            stream = tree.open(rng)
            for _ in range(2000):
                batch, t0 = tree.prepare(rng, stream, [(0, 0, RELAY)]), None
                while True:
                    t0 = now()
                    try:
                        tree.attempt(rng, batch, timeout=4)
                        break
                    except Failed as failure:
                        if not failure.retryable:
                            return tree.claim(
                                "W2 W4 W7",
                                state.get("dropping") and failure.code in ("unknown_tree", "bad_request"),
                                f"an append beside a drop got {failure}",
                            )
                        if now() > run.end.value + 200:
                            return
                        time.sleep(0.1)
                tree.claim(
                    "W2", t0 < state["dropped"], "an append that was sent after the drop was acknowledged"
                )
                if state.get("last"):
                    return
                time.sleep(0.1)

        askers, last = run.threads(rng, [asker] * 2), run.threads(rng, [to_the_end] * 2)
        [thread.join() for thread in run.threads(rng, [burster] * 3)]
        readers.ask(tree, "export", {}, lambda: retry(lambda: readers.exported(tree, rng, {})))
        state["done"] = True
        [thread.join() for thread in askers]
        if not run.going():
            state["last"] = True
            return [thread.join() for thread in last]
        state["dropping"] = True
        got = outcome(lambda: tree.call(rng, "DELETE", "", {"incarnation": incarnation}, timeout=30))[0]
        state["dropped"] = now()
        tree.claim("W2", got in ("ok", "unknown_tree"), f"the drop got {got}")
        run.record.add("dropped", incarnation=incarnation)
        [thread.join() for thread in last]

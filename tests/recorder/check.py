"""python check.py FOLDER: checks a record against the promises, then damages it to show that each check can fail."""

import copy
import functools
import multiprocessing as mp
import os
import signal
import sys
from collections import Counter, defaultdict

import numpy as np
from model import Model, Wrong, require
from wire import *

MODELS, CASES = {}, []


def path(m, q):
    nodes = m.narrowed(q["leaf"], q["params"])
    require(q["rows"] == len(nodes), f"{q['rows']} rows, not {len(nodes)}")
    require(q["digest"] == digest(m.hashes(nodes, q["params"], with_parent=False)), "the rows differ")
    require(
        not q["headers"] or q["headers"] == (m.depth[m.find([q["leaf"]])[0]] + 1, len(nodes)),
        f"headers {q['headers']}",
    )
    return "over 50,000 deep" if m.depth[m.find([q["leaf"]])[0]] > 50000 else None


def union(m, q):
    nodes = np.unique(np.concatenate([m.narrowed(leaf, q["params"]) for leaf in q["leaves"]]))
    require(q["rows"] == len(nodes), f"{q['rows']} rows, not {len(nodes)}")
    require(q["digest"] == digest(np.sort(m.hashes(nodes, q["params"]))), "the rows differ")
    require(not q["before_parent"], "a node comes before its parent")


def one_snapshot(m, q, wanted, hashes, seen=None, excused=None, in_order=True):
    """The rows must be just the `wanted` nodes of a snapshot in the question's window, less the batches `seen` before."""
    got, (must, may) = m.find(q["ids"]), m.window(q)
    seen = np.zeros(len(may), bool) if seen is None else seen
    require(len(np.unique(got)) == len(got) and not seen[m.batch[got]].any(), "a node is repeated")
    require(not in_order or (q["ids"][1:] > q["ids"][:-1]).all(), "not in id order")
    require(np.isin(got, wanted, kind="table").all() if len(got) else True, "a node does not match")
    require((hashes(got) == q["hashes"]).all(), "a node's content differs")
    require(may[m.batch[got]].all(), "a node was sent after the first page came")
    shown = seen.copy()
    shown[m.batch[got]] = True
    absent = wanted[~np.isin(wanted, got, kind="table")] if len(got) else wanted
    absent = absent[~(seen if excused is None else seen | excused & ~shown)[m.batch[absent]]]
    for mask, fault in (
        (must, "stale: acknowledged before, but missing"),
        (m.closed(shown), "not closed: missing, though later nodes that stand on them are shown"),
    ):
        missing = absent[mask[m.batch[absent]]]
        require(not len(missing), f"{fault}: {len(missing)} nodes, such as {m.id[missing[:2]]}")
    return shown


def raced(m, q, nodes):
    must, may = m.window(q)
    return "raced appends" if (may & ~must)[m.batch[nodes]].any() else None


def search(m, q):
    events = m.selected(q["params"])
    wanted = np.unique(m.node_of[events])
    one_snapshot(m, q, wanted, lambda nodes: m.hashes(nodes, events=events))
    must, _may = m.window(q)
    for kind in q["params"]["kinds"]:
        batches = m.batch[m.node_of[m.of_kinds((kind,))]]
        require(
            not must[batches].any() if kind in q["unknown"] else kind in KINDS,
            f"unknown_kinds is wrong for {kind}",
        )
    return raced(m, q, wanted)


def children(m, q):
    wanted = np.flatnonzero(m.up == m.find([q["node"]])[0])
    one_snapshot(m, q, wanted, lambda nodes: m.hashes(nodes, q["params"]))
    return raced(m, q, wanted)


def export(m, q):
    top = m.find([q["params"]["under"]])[0] if q["params"] else None
    wanted = np.arange(m.n) if top is None else np.flatnonzero((m.pre >= m.pre[top]) & (m.pre < m.post[top]))
    require(
        q.get("total") in (None, len(q["ids"])),
        f"the plan says {q.get('total')} nodes, the parts hold {len(q['ids'])}",
    )
    shown = one_snapshot(m, q, wanted, lambda nodes: m.hashes(nodes, {}), in_order=False)
    if "then" in q:
        events = m.selected(q["then"]["params"])
        one_snapshot(
            m,
            q["then"],
            np.unique(m.node_of[events]),
            lambda nodes: m.hashes(nodes, events=events),
            seen=shown,
        )
        return "with a search from its token"
    return "whole" if top is None else None


def follow(m, q):
    events, seen, excused = m.selected(q["params"]), None, None
    wanted = np.unique(m.node_of[events])
    for round in q["rounds"]:
        try:
            if round["from_now"]:
                require(not len(round["ids"]), "since=now gave nodes")
                seen, excused = m.window(round)
            else:
                seen = one_snapshot(
                    m, round, wanted, lambda nodes: m.hashes(nodes, events=events), seen, excused
                )
        except Wrong as wrong:
            raise Wrong(f"round {round['round']} at {round['t0']:.2f}: {wrong}")


def counts(m, q):
    events, reply, by_body = m.selected(q["params"]), q["reply"], q["params"]["group_by"] == "body"
    nodes, groups = m.node_of[events], m.kind[events].astype(np.int64) * 1000 + m.body[events] * by_body
    name = lambda g: KINDS.index(g["kind"]) * 1000 + (body_code(g) if by_body else 0)
    got, (must, may), batches = {name(g): g["count"] for g in reply["groups"]}, m.window(q), m.batch[nodes]
    require(
        reply["total"] == sum(got.values())
        and reply["total_groups"] == len(got) == len(reply["groups"])
        and all(got.values()),
        "the totals do not add up",
    )
    order = [(-g["count"], g["kind"], BODIES[name(g) % 1000]) for g in reply["groups"]]
    require(order == sorted(order), "the groups are not in order")
    is_exact = m.explain(q, batches, groups, got)
    for g in reply["groups"]:
        members = nodes[groups == name(g)]
        sure, (least, newest) = (
            members[must[m.batch[members]]],
            m.find([int(g["shallowest"]), int(g["newest"])]),
        )
        require(
            least in members
            and newest in members
            and may[m.batch[[least, newest]]].all()
            and m.depth[least] == g["shallowest_depth"],
            f"not of the group: {g}",
        )
        require(
            not (
                (m.depth[sure] < m.depth[least])
                | (m.depth[sure] == m.depth[least]) & (m.id[sure] < m.id[least])
            ).any(),
            f"not the shallowest: {g}",
        )
        require(
            not (m.sent[m.batch[sure]] > m.acked[m.batch[newest]]).any(),
            f"not the newest: {g}",
        )
    return raced(m, q, nodes) if is_exact else "bounds only"


def outcomes(m, q):
    """Counts each event at the depth where it leaves the path."""
    line, events, forks, got = m.path(q["leaf"]), m.selected(q["params"]), q["reply"]["forks"], Counter()
    require(
        forks
        and forks[0]["depth"] == 0
        and all(f["depth"] < len(line) and m.id[line[f["depth"]]] == int(f["id"]) for f in forks),
        "a fork is not on the path",
    )
    for fork, below in zip(forks, forks[1:] + [{"depth": len(line), "counts": {}}]):
        require(
            fork["depth"] < below["depth"]
            and fork["counts"] != below["counts"]
            and set(fork["counts"]) == set(q["params"]["kinds"]),
            f"a needless or malformed fork: {fork}",
        )
        for kind, count in fork["counts"].items():
            got[(below["depth"] - 1) * 100 + (KINDS.index(kind) if kind in KINDS else 99)] = count - below[
                "counts"
            ].get(kind, 0)
    pre = m.pre[m.node_of[events]]
    leaves_at = (
        np.minimum(np.searchsorted(m.pre[line], pre, "right"), np.searchsorted(-m.post[line], -pre, "left"))
        - 1
    )
    events, leaves_at = events[leaves_at >= 0], leaves_at[leaves_at >= 0]
    return (
        raced(m, q, m.node_of[events])
        if m.explain(q, m.batch[m.node_of[events]], leaves_at * 100 + m.kind[events], got)
        else "bounds only"
    )


def describe(m, q):
    reply, (must, may) = q["reply"], m.window(q)
    require(
        m.depth[must[m.batch]].max() <= reply["max_depth"] <= m.depth[may[m.batch]].max()
        and reply["nodes_by_level"][0] == reply["nodes"],
        f"max_depth or levels: {reply}",
    )
    got = {
        99: reply["nodes"],
        **{KINDS.index(kind): count for kind, count in reply["events_by_kind"].items()},
    }
    is_exact = m.explain(
        q,
        np.concatenate([m.batch, m.batch[m.node_of]]),
        np.concatenate([np.full(m.n, 99), m.kind]),
        got,
        with_ancestors=False,
    )
    return None if is_exact else "bounds only"


def keys(m, q):
    nodes, got, (must, may) = (
        np.flatnonzero(m.key == KEYS.index(q["params"]["key"])),
        m.find(list(map(int, q["reply"]["ids"]))),
        m.window(q),
    )
    require(
        len(set(got)) == len(got)
        and set(nodes[must[m.batch[nodes]]]) <= set(got) <= set(nodes[may[m.batch[nodes]]]),
        f"wrong ids: {q['reply']}",
    )


def ancestor(m, q):
    shared = functools.reduce(np.intersect1d, map(m.path, q["params"]["ids"]))
    require(
        q["reply"]
        == (
            {"id": str(m.id[shared[-1]]), "depth": len(shared) - 1}
            if len(shared)
            else {"id": None, "depth": None}
        ),
        f"wrong: {q['reply']}",
    )


CHECKS = {
    check.__name__: check
    for check in (path, union, search, children, export, follow, counts, outcomes, describe, keys, ancestor)
} | {"restore": export}


def judge(q):
    """(violation, note)"""
    try:
        if "failed" in q:
            code, retryable, text = q["failed"]
            if code in q.get("codes", []):
                return None, q["why"]
            if code == "too_large" and q["type"] in (
                "counts",
                "outcomes",
                "union",
            ):  # api.md, Limits: what one answer may hold
                return None, "too_large"
            if code == "bad_request" and (negated := q["params"].get("not_preceded_by")):
                model = MODELS[q["tree"]]
                must, _ = model.window(q)
                are_saved = [must[model.node_of[model.of_kinds((kind,))]].any() for kind in negated]
                require(not all(are_saved), f"it has all these kinds: {text}")
                return None, "a kind has not come yet"
            require(retryable, f"a final error: {text}")
            return None, "retryable error"
        require(q["type"] != "refusal", f"{q.get('why')} got 200: {q.get('reply')}")
        return None, CHECKS[q["type"]](MODELS[q["tree"]], q)
    except Wrong as wrong:
        return str(wrong), None


def judge_case(at):
    return judge(CASES[at])


def damaged(q):
    """Copies of a right answer, each with one lie."""

    def lie(name, change):
        other = copy.deepcopy(q)
        change(other)
        return f"{q['type']}: {name}", other

    keep = lambda x, at: x.update(ids=x["ids"][at], hashes=x["hashes"][at], total=None)
    m = MODELS[q["tree"]]
    if "digest" in q and q["rows"] > 10:
        yield lie("other rows", lambda x: x.update(digest="0"))
        yield lie("a row short", lambda x: x.update(rows=x["rows"] - 1))
    if len(q.get("ids", [])) > 3 and m.window(q)[0][m.batch[m.find(q["ids"]).min()]]:
        nodes = m.find(q["ids"])
        yield lie("a node lost", lambda x: keep(x, nodes != nodes.min()))
        yield lie("a node twice", lambda x: keep(x, [0, *range(len(nodes))]))
        yield lie("an event changed", lambda x: x["hashes"].__setitem__(1, 7))
        yield lie("from the future", lambda x: x.update(t0=0, t1=m.sent[m.batch[nodes.max()]] - 0.001))
        if q["type"] in ("export", "restore") and not q["params"]:
            yield lie(
                "stale",
                lambda x: x.update(t0=1e18, t1=1e18) or keep(x, m.batch[nodes] != m.batch[nodes.max()]),
            )
            yield lie(
                "a child without its parent, neither acknowledged",
                lambda x: x.update(t0=0) or keep(x, m.batch[nodes] != 0),
            )
    for at in [at for at, round in enumerate(q.get("rounds", [])[:-1]) if len(round["ids"])][3:4]:
        yield lie("a node lost", lambda x: keep(x["rounds"][at], slice(1, None)))
        yield lie("a round missed", lambda x: x["rounds"].pop(at))
        yield lie("a round repeated", lambda x: x["rounds"].insert(at, x["rounds"][at]))
    if (
        q["type"] in ("counts", "outcomes", "describe", "keys")
        and not (m.window(q)[1] & ~m.window(q)[0]).any()
    ):
        reply = q["reply"]
        if reply.get("groups"):
            yield lie(
                "one too many",
                lambda x: (
                    x["reply"].update(total=reply["total"] + 1)
                    or x["reply"]["groups"][0].update(count=reply["groups"][0]["count"] + 1)
                ),
            )
        if len(reply.get("forks", [])) > 2:
            yield lie("a fork lost", lambda x: x["reply"]["forks"].pop(1))
        if reply.get("events_by_kind"):
            yield lie(
                "an event lost",
                lambda x: x["reply"]["events_by_kind"].update(log=reply["events_by_kind"]["log"] - 1),
            )
        if reply.get("ids"):
            yield lie("an id lost", lambda x: x["reply"]["ids"].pop())


def operations(by, wrong):
    """The promises that are not about an answer's content."""
    calls = by["call"]
    print(
        "calls:",
        len(calls),
        dict(
            Counter(
                c["error"]["code"] if c["status"] not in (0, 200) else c["status"] or "broken or timed out"
                for c in calls
            )
        ),
    )
    print(
        "faults:",
        dict(Counter(f["how"] for f in by["fault"])),
        "| on the coordinator:",
        sum(f["has_coordinator"] for f in by["fault"]),
        "| on several:",
        sum(len(f["names"]) > 1 for f in by["fault"]),
        "| freezes over 12 s:",
        sum(f["how"] == "freeze" and f["t1"] - f["t0"] > 12 for f in by["fault"]),
        "|",
        dict(Counter(n["name"] for n in by["note"])),
    )
    print("proxies:", *[e["hits"] for e in by["hits"]])
    print("tools:", dict(Counter(f"{t['command']} {t['exit']}" for t in by["tool"])))
    for s in by["storage"]:
        print(
            f"stored: spans by level {s['spans']}, {s['partitions']} partitions, {s['archived']} archived runs"
        )
        if (
            s["scenario"] != "alone"
            and not all(s["spans"].values())
            or s.get("scenario") == "archive"
            and not s["archived"]
        ):
            wrong("the run reached its aim", "a level or the archive is empty: run longer")
    for c in calls:
        if (
            c["status"] in (429, 503)
            and not (c["error"]["retryable"] and c["retry_after"] and "retry_after_ms" in c["error"])
            or c["status"] == 500
            or c["status"] not in (0, 200)
            and c["error"]["retryable"]
            != (c["error"]["code"] in ("sequence_gap", "overloaded", "unavailable"))
            or c["status"] in (429, 503)
            and int(c["retry_after"]) != -(-c["error"]["retry_after_ms"] // 1000)
        ):
            wrong("errors", f"{c['path']}: {c['status']} {c['error']}")
    for t in by["tool"]:
        if t["exit"] not in (0, 75, "killed") or t["exit"] and t["command"] != "backup":
            wrong("backup", f"{t['command']} at {t['t']:.1f} exited with {t['exit']}: {t['output']}")
    for e in by["exit"]:
        if e["had_served"]:
            wrong("no process ends by itself", f"{e['name']} at {e['t']:.1f}: {e['log']}")
    for e in by["crash"]:
        wrong("every writer and reader gets through", e["text"])
    for e in by["memory"]:
        print(f"peak MiB, of {e['budget']}:", e["peaks"])
        for name, peak in e["peaks"].items():
            if peak > 1.25 * e["budget"][name.split("-")[0]]:
                wrong("memory", f"{name} reached {peak} MiB of {e['budget']}")
        refusals = [c for c in calls if c["status"] == 429]
        if refusals:
            print(
                f"429s: {len(refusals)}; seconds to the refusal, p50, p99 and most:",
                np.percentile([c["wait"] for c in refusals], [50, 99, 100]).round(2),
            )
        if e["scenario"] == "overload":  # elsewhere a frozen node or store may be the delay
            if not refusals:
                wrong("the run reached its aim", "nothing was refused")
            for c in sorted(refusals, key=lambda c: -c["wait"]):
                if c["wait"] > 2:
                    wrong("refusal within 2 s, " + c["route"], f"{c['wait']:.2f} s: {c['error']['message']}")
    for f in by["fault"]:
        if f["bound"] and f["t1"] - f["t0"] > f["bound"]:
            spans = [
                (max(p["t0"], f["t0"]), p["t1"])
                for p in by["probe"]
                if p["t1"] > f["t0"] and p["t0"] < f["t1"]
            ]
            pause = max(end - start for start, end in spans)
            after = max(
                (p["t1"] - p["t0"] for p in by["probe"] if f["t1"] <= p["t0"] < f["t1"] + 4), default=0
            )
            text = f"{f['how']} {'+'.join(f['names'])}{' (with the coordinator)' * f['has_coordinator']} at {f['t0']:.1f}: appends paused {pause:.2f} s, bound {f['bound']}; {after:.2f} s on its return"
            print(" ", text)
            if pause > f["bound"]:
                wrong("appends resume", text)


def terms(by, wrong, void, tell=print):
    """Opens, receipts, seals and claims. A seal settles its stream's batches: they count as acknowledged, or as `void`."""
    firsts, named, incarnations, seals, streams = {}, {}, {}, {}, defaultdict(list)
    for e in by["open"] + by["receipt"]:
        name, incarnation, *ids = e["receipt"].split()
        if (name, *map(int, ids)) != (
            e["tree_name"],
            *e.get("ids", [e.get("first")] * 2),
        ) or incarnations.setdefault(e["tree"], incarnation) != incarnation:
            wrong("W12", f"a wrong receipt: {e}")
    for e in by["open"]:
        owner = (e["tree"], e["name"]) if e["name"] else id(e)
        if firsts.setdefault((e["tree_name"], e["first"] >> 32), owner) != owner or e["first"] < 2**42:
            wrong("W4", f"a stream was given out twice, or is too low: {e}")
        if e["name"] and named.setdefault(owner, e["first"]) != e["first"]:
            wrong("W10", f"one name has two streams: {e}")
    for b in by["batch"]:
        streams[b["tree"], b["stream"]].append((b["first"], b["first"] + len(b["nodes"]["id"])))
    acked = {(ack["tree"], ack["first"]) for ack in by["ack"]}
    for e in by["seal"]:
        key = e["tree"], e["stream"]
        if seals.setdefault(key, e["end"]) != e["end"] or e["end"] not in [
            e["stream"],
            *(end for _, end in streams[key]),
        ]:
            wrong("W11", f"seals disagree, or end inside a batch: {e}")
        for first, _ in streams[key]:
            if first < e["end"]:
                by["ack"].append({"tree": e["tree"], "first": first, "t": e["t"]})
            elif (e["tree"], first) in acked:
                wrong("W11 B1", f"batch {first} was acknowledged or shown, but the seal ends before it: {e}")
            else:
                void[e["tree"]].add(first)
    for e in by["claim"]:
        if not e["holds"]:
            wrong(e["promise"], e["text"])
    for e in by["stop"]:
        if e["exit"] != 0 or e["seconds"] > 25:
            wrong("D2", str(e))
    tell(
        f"terms: {len(by['open'])} opens, {len(named)} names, {len(by['receipt'])} receipts, {len(by['seal'])} seals, {sum(map(len, void.values()))} batches sealed out, {len(by['stop'])} SIGTERMs;",
        "claims:",
        dict(Counter(e["promise"] for e in by["claim"])),
    )


def damaged_terms(by):
    """Whether each lie about an open, a receipt or a seal is caught."""
    first = lambda what, holds=lambda e: True: [e for e in by[what] if holds(e)][:1]
    lies = [("open: a stream twice", "open", dict(e)) for e in first("open", lambda e: not e["name"])]
    lies += [
        (
            "open: a name with two streams",
            "open",
            {
                **e,
                "first": e["first"] + 2**40,
                "receipt": " ".join(e["receipt"].split()[:2] + [str(e["first"] + 2**40)] * 2),
            },
        )
        for e in first("open", lambda e: e["name"])
    ]
    lies += [("receipt: other ids", "receipt", {**e, "ids": (1, 2)}) for e in first("receipt")]
    lies += [
        ("seal: before an acknowledged batch", "seal", {**e, "end": e["stream"]})
        for e in first("seal", lambda e: e["end"] > e["stream"])
    ]
    for name, what, entry in lies:
        before, after = [], []
        for found, more in ((before, []), (after, [entry])):
            terms(
                defaultdict(list, {**by, "ack": list(by["ack"]), what: by[what] + more}),
                lambda *text: found.append(text),
                defaultdict(set),
                lambda *_: None,
            )
        yield name, len(after) > len(before)


def report(folder):
    by, acks, batches, violations = defaultdict(list), defaultdict(dict), defaultdict(list), defaultdict(list)
    wrong = lambda check, text: violations[check].append(text)
    for entry in Record(folder).read():
        by[entry["what"]].append(entry)
    void = defaultdict(set)
    terms(by, wrong, void)
    for ack in sorted(by["ack"], key=lambda ack: -ack["t"]):
        acks[ack["tree"]][ack["first"]] = ack["t"]
    for batch in by["batch"]:
        batches[batch["tree"]].append(batch)
    MODELS.update({tree: Model(batches[tree], acks[tree], void[tree]) for tree in batches})
    main, chains = MODELS["main"], defaultdict(list)
    print(
        f"appended: {main.n} nodes in {len(main.sent)} batches, {main.depth.max()} deep; {len(MODELS) - 1} lives of a dropped tree"
    )
    for q in by["question"]:
        (chains[q["follower"]] if "follower" in q and "failed" not in q else CASES).append(q)
    for first, *rest in chains.values():
        CASES.append(
            {**first, "ids": [], "rounds": [first, *rest]}
            if first["type"] == "follow"
            else {**first, "then": rest[0]}
            if rest
            else first
        )
    for q in CASES:  # once, before the workers fork
        if q["tree"] == "main" and "failed" not in q:
            [
                main.precursors(tuple(q["params"][name]), q["params"].get("preceded_by_contains", ""))
                for name in ("preceded_by", "not_preceded_by")
                if name in q["params"]
            ]
    # A worker that has inherited a handler may outlive the signal that ends it, and the pool then waits for ever.
    with mp.Pool(
        min(4, len(os.sched_getaffinity(0))), signal.signal, (signal.SIGTERM, signal.SIG_DFL)
    ) as pool:
        verdicts = pool.map(judge_case, range(len(CASES)), chunksize=4)
    tally, lies = defaultdict(Counter), {}
    for q, (violation, note) in zip(CASES, verdicts):
        name = q["type"] + (" " + q["via"] if q["type"] == "path" else "")
        tally[name].update(
            {
                "answered": len(q.get("rounds", [0])) * ("failed" not in q),
                note: 1,
                "paged": q.get("pages", 0) > 1,
                "WRONG": bool(violation),
            }
        )
        if violation:
            wrong(
                q["type"],
                f"{q['tree']} at {q['t0']:.2f}..{q['t1']:.2f} { ({k: q[k] for k in ('params', 'leaf', 'leaves', 'node', 'via') if k in q}) }: {violation}",
            )
    for name, counter in sorted(tally.items()):
        print(f"  {name:13}", ", ".join(f"{n} {note}" for note, n in counter.items() if n and note))
    for name in CHECKS.keys() - {"restore", "export"} - {q["type"] for q in CASES if "failed" not in q}:
        wrong("the run reached its aim", f"no {name} was answered")
    operations(by, wrong)
    right = [q for q, (violation, note) in zip(CASES, verdicts) if not violation and "failed" not in q]
    for type in CHECKS:
        mine = sorted((q for q in right if q["type"] == type), key=lambda q: (q["tree"] != "main", -q["t0"]))
        for q in mine[: 2 if type in ("follow", "restore", "export") else 25]:
            for name, lie in damaged(q):
                if name not in lies:
                    lies[name] = judge(lie)[0]
    lies.update(damaged_terms(by))
    print(f"self-test: {sum(map(bool, lies.values()))} of {len(lies)} damaged records were caught")
    for name, was_caught in lies.items():
        if not was_caught:
            wrong("self-test", f"missed {name}")
    for check, texts in violations.items():
        print(f"BROKEN {check}: {len(texts)}", *(text[:900] for text in texts[:4]), sep="\n    ")
    total = sum(counter["answered"] for counter in tally.values())
    return (
        "FAIL: " + "; ".join(f"{check} ({len(texts)})" for check, texts in violations.items())
        if violations
        else f"PASS: {total} answers, {len(by['fault'])} faults"
    )


if __name__ == "__main__":
    print(verdict := report(sys.argv[1]))
    sys.exit(not verdict.startswith("PASS"))

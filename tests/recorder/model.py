"""A tree as the record says it was sent, and the plain answer to each question."""

import functools
import re

import numpy as np
from wire import *


class Wrong(Exception):
    pass


def require(holds, message):
    if not holds:
        raise Wrong(message)


class Model:
    """Nodes are numbered in the order of sending, so parents come first. A snapshot is a mask of batches."""

    def __init__(self, batches, acks, void=()):
        batches = sorted(batches, key=lambda b: b["t"])
        for name in ("id", "parent", "key", "count", "kind", "time", "body"):
            setattr(self, name, np.concatenate([b["nodes"][name] for b in batches]))
        self.count, self.n = self.count.astype(np.int64), len(self.id)
        self.sent, self.acked = (
            np.array([np.inf if b["first"] in void else b["t"] for b in batches]),
            np.array([acks.get(b["first"], np.inf) for b in batches]),
        )
        sizes = [len(b["nodes"]["id"]) for b in batches]
        self.batch, self.node_of, self.starts = (
            np.repeat(np.arange(len(batches)), sizes),
            np.repeat(np.arange(self.n), self.count),
            np.cumsum(self.count) - self.count,
        )
        self.by_id = np.argsort(self.id)
        self.sorted_ids = self.id[self.by_id]
        self.up = np.full(self.n, -1)
        self.up[self.parent != 0] = self.find(self.parent[self.parent != 0])
        self.number()
        # For each batch, how many batches of each stream it stands on, itself included.
        streams, self.stream, self.place, last = {}, [], [], {}
        for b in batches:
            self.stream.append(streams.setdefault(b["stream"], len(streams)))
        self.stream, self.place, self.needs = (
            np.array(self.stream),
            np.zeros(len(batches), int),
            np.zeros((len(batches), len(streams)), np.int32),
        )
        for at, ups in enumerate(np.split(self.up, np.cumsum(sizes)[:-1])):
            before = last.get(self.stream[at])
            self.place[at], last[self.stream[at]] = 0 if before is None else self.place[before] + 1, at
            self.needs[at] = self.needs[
                [at, *np.unique(self.batch[ups[ups >= 0]]), *([] if before is None else [before])]
            ].max(0)
            self.needs[at, self.stream[at]] = self.place[at] + 1

    def number(self):
        """Depths, and each subtree as a range pre..post of a walk."""
        up, depth, size, pre, free, roots = (
            self.up.tolist(),
            [0] * self.n,
            [1] * self.n,
            [0] * self.n,
            [0] * self.n,
            0,
        )
        for at in range(self.n - 1, -1, -1):
            if up[at] >= 0:
                size[up[at]] += size[at]
        for at, parent in enumerate(up):
            if parent < 0:
                pre[at], roots = roots, roots + size[at]
            else:
                depth[at], pre[at] = depth[parent] + 1, free[parent]
                free[parent] += size[at]
            free[at] = pre[at] + 1
        self.depth, self.pre = np.array(depth), np.array(pre, np.int32)
        self.post = self.pre + np.array(size, np.int32)

    def find(self, ids):
        ids = np.asarray(ids, U)
        at = np.searchsorted(self.sorted_ids, ids).clip(0, self.n - 1)
        require(
            (self.sorted_ids[at] == ids).all(),
            f"ids that were never sent: {ids[self.sorted_ids[at] != ids][:3]}",
        )
        return self.by_id[at]

    def path(self, id):
        at = self.find([int(id)])[0]
        return np.flatnonzero((self.pre[: at + 1] <= self.pre[at]) & (self.post[: at + 1] > self.pre[at]))

    def closed(self, batches):
        return self.place < self.needs[batches].max(0, initial=0)[self.stream]

    def window(self, question):
        """What the snapshot must hold, and what it may."""
        return self.closed(self.acked < question["t0"]), self.sent < question["t1"]

    def events_of(self, nodes):
        count = self.count[nodes]
        return np.repeat(self.starts[nodes] - (np.cumsum(count) - count), count) + np.arange(count.sum())

    @functools.lru_cache(None)  # noqa: B019
    def of_kinds(self, kinds):
        return np.flatnonzero(np.isin(self.kind, [KINDS.index(kind) for kind in kinds if kind in KINDS]))

    def filtered(self, events, p):
        if "kinds" in p:
            events = events[np.array([kind in p["kinds"] for kind in KINDS])[self.kind[events]]]
        if "contains" in p or "regex" in p:
            events = events[bodies(p.get("contains", ""), p.get("regex", ""))[self.body[events]]]
        if "from_time" in p or "to_time" in p:
            time = self.time[events]
            events = events[
                (time != NO_TIME)
                & (time >= p.get("from_time", NO_TIME))
                & (time <= p.get("to_time", -NO_TIME))
            ]
        return events

    @functools.lru_cache(None)  # noqa: B019
    def precursors(self, kinds, text):
        """For each node: its first such event, and the depth of the nearest proper ancestor with one."""
        events = self.filtered(self.of_kinds(kinds), {"contains": text})
        first = np.full(self.n, len(self.kind))
        first[self.node_of[events[::-1]]] = events[::-1]
        has, near = np.append(first < len(self.kind), True), np.append(self.up, -1)
        while not (done := has[near]).all():
            near = np.where(done, near, near[near])
        return first, np.where(near[:-1] >= 0, self.depth[near[:-1]], -(2**40))

    def selected(self, p):
        events = self.filtered(
            self.of_kinds(tuple(p["kinds"])) if "kinds" in p else np.arange(len(self.kind)), p
        )
        if "under" in p:
            top, pre = self.find([p["under"]])[0], self.pre[self.node_of[events]]
            events = events[(pre >= self.pre[top]) & (pre < self.post[top])]
        for name, wanted in (("preceded_by", True), ("not_preceded_by", False)):
            if name in p:
                (first, above), nodes = (
                    self.precursors(tuple(p[name]), p.get("preceded_by_contains", "")),
                    self.node_of[events],
                )
                events = events[
                    ((first[nodes] < events) | (self.depth[nodes] - above[nodes] <= p.get("within", 2**32)))
                    == wanted
                ]
        return events

    def hashes(self, nodes, p=None, events=None, with_parent=True):
        """Of these nodes, with the events that pass the filter, or with those of the given ones that are theirs."""
        own = self.events_of(nodes)
        keep = (
            np.isin(own, self.filtered(own, p) if events is None else events, kind="table")
            if len(own)
            else np.zeros(0, bool)
        )
        count, own = (
            np.bincount(np.repeat(np.arange(len(nodes)), self.count[nodes])[keep], minlength=len(nodes)),
            own[keep],
        )
        key = np.where(
            {"all": True, "none": False, "matching": count > 0}[(p or {}).get("keys", "all")],
            self.key[nodes],
            -1,
        )
        return row_hashes(
            self.id[nodes],
            self.depth[nodes],
            self.parent[nodes] * U(with_parent),
            key,
            count,
            self.kind[own],
            self.time[own],
            self.body[own],
        )

    def narrowed(self, leaf, p):
        nodes = self.path(leaf)[p.get("from_depth", 0) : p.get("to_depth", 2**32) + 1]
        if p.get("nodes") == "matching":
            nodes = np.unique(self.node_of[self.filtered(self.events_of(nodes), p)])
        return nodes[-p["last"] :] if "last" in p else nodes

    def explain(self, question, batches, groups, got, with_ancestors=True):
        """Seeks a snapshot in which each group has as many items as `got` says. False if the search was too long to end."""
        must, may = self.window(question)
        names, groups = np.unique(
            np.concatenate([groups, np.array(list(got), np.int64)]), return_inverse=True
        )
        groups, rest = (
            groups[: len(batches)],
            np.array([got.get(name, 0) for name in names.tolist()], np.int64),
        )
        low, high = (np.bincount(groups[mask[batches]], minlength=len(names)) for mask in (must, may))
        for at in np.flatnonzero((rest < low) | (rest > high))[:1]:
            raise Wrong(
                f"{'stale' if rest[at] < low[at] else 'too many'}: group {names[at]} has {rest[at]}, not {low[at]}..{high[at]}"
            )
        is_open, columns = (may & ~must)[batches], np.flatnonzero(high > low)
        doubtful, row = np.unique(batches[is_open], return_inverse=True)
        table = np.zeros((len(doubtful), len(columns)), np.int64)
        np.add.at(table, (row, np.searchsorted(columns, groups[is_open])), 1)
        stream, place = self.stream[doubtful], self.place[doubtful]
        stands_on = (
            place[None, :] < self.needs[doubtful][:, stream]
            if with_ancestors
            else (stream[None, :] == stream[:, None]) & (place[None, :] <= place[:, None])
        )
        stack = [((rest - low)[columns], np.ones(len(doubtful), bool))]
        for _ in range(3000):
            require(
                stack,
                f"no snapshot of whole batches with their ancestors gives these counts ({len(doubtful)} in doubt)",
            )
            rest, free = stack.pop()
            if not rest.any():
                return True
            if (rest >= 0).all() and (table[free].sum(0) >= rest).all():
                at = np.flatnonzero(free)[table[free].sum(1).argmax()]
                stack += [
                    (rest, free & ~stands_on[:, at]),
                    (rest - table[free & stands_on[at]].sum(0), free & ~stands_on[at]),
                ]
        return False


@functools.lru_cache(None)
def bodies(text, pattern):
    pattern = re.compile(pattern.encode().replace(b"$", rb"\Z"))
    return np.array([text.encode() in body and bool(pattern.search(body)) for body in BODIES])

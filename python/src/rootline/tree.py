"""The calls about one tree."""

import math
import re
import warnings
from collections.abc import Iterable, Mapping
from dataclasses import replace
from types import EllipsisType
from typing import Any, Literal, SupportsIndex, Unpack
from urllib.parse import quote

import pyarrow as pa

from rootline import forest, limits, sql, streams, tables, triage
from rootline.batch import check_id, exact_text
from rootline.causes import Causes, read_causes
from rootline.errors import AmbiguousKey, BadRequest, ThinnedWarning, UnknownKindWarning, UnknownNode
from rootline.filters import Filter, Kinds, Selection, kind_names, of_filter, of_selection
from rootline.held import HeldPaths
from rootline.keys import NodeName, plain, resolve
from rootline.outbox import Outbox, note_sealed
from rootline.pages import Follower, Pages
from rootline.parallel import map_on_threads
from rootline.path import Keys, PathQuery, narrowing
from rootline.reports import (
    CommonAncestor,
    Counts,
    Diff,
    Fork,
    Group,
    LevelStatus,
    Outcomes,
    PartitionStatus,
    RecoveryStatus,
    SearchPage,
    TreeDescription,
    TreeStatus,
    TurningPoint,
    from_json,
)
from rootline.transport import Reply, Transport
from rootline.writer import Writer

#: A search without a `limit` is refused past this many nodes, before it fills the caller's memory.
SEARCH_NODES = 1_000_000
#: This many ids fit the 8 KB that proxies allow a URL.
ANCESTOR_GROUP = 300


class Tree:
    """One named tree; `Client.tree` and `Client.create_tree` return it.

    Safe to share between threads and to pickle. Wherever a node is asked for, text is taken as its key.
    """

    def __init__(self, transport: Transport, held: HeldPaths, name: str) -> None:
        if not re.fullmatch(r"[a-z0-9][a-z0-9_-]{0,62}(--rootline-copies)?", name):
            rule = "1 to 63 of a-z, 0-9, _ and -, starting with a letter or a digit"
            raise BadRequest(f"{name!r} is not a tree's name: use {rule}")
        self.name = exact_text(name)
        self._transport = transport
        self._held = held
        self._seen_kinds: set[str] = set()
        self._path = f"/v1/trees/{self.name}"

    def __repr__(self) -> str:
        return f"Tree({self.name!r})"

    def writer(
        self,
        *,
        batch_bytes: int = 2 << 20,
        in_flight: int = 8,
        linger: float = 0.05,
        wait_for_parents: bool = False,
    ) -> Writer:
        """Opens a new stream. It holds at most `in_flight + 1` batches of `batch_bytes`.

        A batch is sent when it is full, when it is `linger` seconds old, or when someone waits for it.
        `wait_for_parents` allows parents that other writers have not had saved yet. Each node with a parent
        in another stream then begins a batch, so it suits writers that take few states over.
        """
        if not 1 <= in_flight <= limits.STREAM_BATCHES_IN_FLIGHT:
            raise BadRequest(f"in_flight is from 1 to {limits.STREAM_BATCHES_IN_FLIGHT}")
        if not 1 <= batch_bytes <= limits.BATCH_BYTES // 2:
            raise BadRequest(f"batch_bytes is from 1 to {limits.BATCH_BYTES // 2:,}")
        if math.isnan(linger):
            raise BadRequest("linger is a number of seconds")
        stream = streams.Stream(self._transport, self.name, wait_for_parents)
        return Writer(Outbox(stream, batch_bytes, in_flight, linger), self.node)

    def seal(self, first_id: SupportsIndex) -> int:
        """Ends the stream that starts at `first_id` for good. Exactly its ids below the result are saved.

        If this process has the stream's writer, its other nodes no longer fail the program.
        """
        first_id = check_id(first_id)
        end = streams.seal(self._transport, self.name, first_id)
        note_sealed(self.name, first_id)
        return end

    def path(
        self,
        leaf: NodeName,
        *,
        kinds: Kinds = None,
        matching_only: bool = False,
        from_depth: int | None = None,
        to_depth: int | None = None,
        last: int | None = None,
        keys: Keys = "all",
        **where: Unpack[Filter],
    ) -> pa.Table:
        """Every node from the root to `leaf`, in order and checked to be whole, as `NODE_SCHEMA`.

        Args:
            kinds: Keeps the events of these kinds.
            matching_only: Leaves out the nodes with no event left.
            from_depth: The first depth to keep; the root has depth 0.
            to_depth: The last depth to keep.
            last: Keeps the last N nodes of what remains.
            keys: Which nodes carry their key: "all", "matching" (those with an event left) or "none".
                Where every node has one, they are most of a reply for a rare kind.
            where: `contains`, `regex`, `from_time` and `to_time`, which keep fewer events.
        """
        names = kind_names(kinds)
        events = of_filter(names, where)
        table = self._fetch(
            PathQuery(resolve(leaf, self.node), events, matching_only, from_depth, to_depth, last, keys)
        )
        self._warn(self._unknown_among(names, table))
        return table

    def paths(
        self,
        leaves: Iterable[NodeName],
        *,
        kinds: Kinds = None,
        matching_only: bool = False,
        from_depth: int | None = None,
        to_depth: int | None = None,
        last: int | None = None,
        keys: Keys = "all",
        parents: Literal["own", "kept"] = "own",
        **where: Unpack[Filter],
    ) -> pa.Table:
        """The union of the paths to `leaves`, each narrowed as in `path`: every node once, after its parent.

        Here a key stands for all the nodes that have it. With `matching_only` and `parents="kept"`, a node's
        `parent` is its nearest ancestor in the table.
        """
        names = kind_names(kinds)
        query = {**of_filter(names, where), **narrowing(matching_only, from_depth, to_depth, last, keys)}
        table, is_thinned = forest.union(
            self._transport, self._path, self._ids_or_keys(leaves), query | {"parents": parents}
        )
        self._warn(self._unknown_among(names, table), is_thinned)
        return table

    def search(
        self,
        kinds: Kinds = None,
        *,
        limit: int | EllipsisType | None = ...,
        since: str | None = None,
        **where: Unpack[Selection],
    ) -> pa.Table:
        """Every node of the whole tree with a selected event, in id order, as `FOREST_SCHEMA`.

        Args:
            limit: Keeps only the first so many. Left out, more than a million raise `TooLarge`; `None`
                takes any number.
            since: Keeps what was committed after an earlier search or export; see `rootline.since`.
            where: As for `path`, and `under`, `preceded_by`, `not_preceded_by`, `preceded_by_contains`
                and `within`.
        """
        found = self._search(kinds, where, since).join(limit, SEARCH_NODES)
        self._warn(found.unknown_kinds, found.thinned)
        return tables.with_since(found.nodes, found.since)

    def search_page(
        self,
        kinds: Kinds = None,
        *,
        limit: int = 100,
        cursor: str | None = None,
        since: str | None = None,
        **where: Unpack[Selection],
    ) -> SearchPage:
        """One page of a search. Pass its `cursor` to get the next."""
        return self._search(kinds, where, since).page(limit, cursor)

    def follow(
        self,
        kinds: Kinds = None,
        *,
        since: str | None = None,
        cursor: str | None = None,
        **where: Unpack[Selection],
    ) -> Follower:
        """The nodes that `search` finds, and then those that it would as they are committed, each once.

        With `since="now"`, only those committed after this call.
        """
        pages = self._search(kinds, where, "now")
        now = pages.page(1, None)
        self._warn(now.unknown_kinds, now.thinned)
        return Follower(replace(pages, since=now.since if since == "now" else since), cursor)

    def children(
        self,
        parent: NodeName,
        *,
        kinds: Kinds = None,
        limit: int | EllipsisType | None = ...,
        **where: Unpack[Filter],
    ) -> pa.Table:
        """The children of `parent` in id order. The filter narrows their events, and leaves out no child."""
        path = f"{self._path}/nodes/{resolve(parent, self.node)}/children"
        found = Pages(self._transport, path, of_filter(kinds, where)).join(limit, SEARCH_NODES)
        self._warn(found.unknown_kinds, found.thinned)
        return found.nodes

    def counts(
        self,
        kinds: Kinds = None,
        *,
        group_by: Literal["kind", "body"] = "kind",
        limit: int | None = None,
        **where: Unpack[Selection],
    ) -> Counts:
        """The selected events of the whole tree, counted in groups. `limit` keeps the largest groups."""
        query = of_selection(kinds, where, self.node)
        reply = self._transport.json("GET", f"{self._path}/counts", group_by=group_by, limit=limit, **query)
        self._warn(reply["unknown_kinds"])
        groups = [
            Group(
                group["kind"],
                tables.json_body(group) if group_by == "body" else None,
                group["count"],
                int(group["shallowest"]),
                group["shallowest_depth"],
                int(group["newest"]),
                group["newest_ms"],
                int(group["first"]),
                group["first_ms"],
            )
            for group in reply["groups"]
        ]
        return Counts(reply["total"], reply["total_groups"], groups)

    def sql(self, query: str) -> pa.Table:
        """The answer to one `SELECT` over `nodes`, `events`, `path_to(ID)` and `under(ID)`.

        It reads one snapshot. `OVER path` and `OVER subtree` carry aggregates along the tree.
        """
        table, caveats = sql.answer(self._transport, self._path, query)
        self._warn(caveats["unknown_kinds"], caveats["thinned"])
        return table

    def outcomes(
        self, leaf: NodeName, kinds: str | Iterable[str], *, of: Kinds = None, **where: Unpack[Selection]
    ) -> Outcomes:
        """The selected events of each kind below the root, and below each fork of the path to `leaf`.

        `of` names the kinds in question, by default the first. They share one turning point, and `contains`
        and `regex` narrow only them.
        """
        path, names = f"{self._path}/nodes/{resolve(leaf, self.node)}/outcomes", kind_names(kinds) or []
        in_question = ",".join(kind_names(of) or names[:1])
        reply = self._transport.json("GET", path, of=in_question, **of_selection(names, where, self.node))
        self._warn(reply["unknown_kinds"])
        return Outcomes(
            [Fork(fork["depth"], int(fork["id"]), fork["counts"]) for fork in reply["forks"]],
            {kind: from_json(TurningPoint, point) for kind, point in reply["turning_points"].items()},
        )

    def bugs(
        self,
        kinds: Kinds = "crash",
        *,
        against: "str | Tree | None" = None,
        hide: triage.Status | Iterable[triage.Status] = (),
        limit: int | None = None,
    ) -> triage.Bugs:
        """The tree's crashes, grouped into bugs by their signatures.

        Args:
            against: An earlier tree, against which each bug gets a `trend`.
            hide: Leaves out the bugs with these statuses, unless they have returned.
            limit: Keeps the largest bugs.
        """
        reply = self._transport.json(
            "GET",
            f"{self._path}/bugs",
            against=against.name if isinstance(against, Tree) else against,
            hide=hide if isinstance(hide, str) else ",".join(hide),
            limit=limit,
            **of_filter(kinds, {}),
        )
        self._warn(_that_matter(reply, kinds) if reply["total"] else reply["unknown_kinds"])
        if removed := reply.get("removed_kinds"):
            message = f"the kinds {removed} are left out, since a pruning has not kept their bugs"
            warnings.warn(message, ThinnedWarning, stacklevel=2)
        return triage.read_bugs(reply)

    def causes(
        self,
        bug: str | triage.Bug,
        *,
        kinds: Kinds = "crash",
        of: Kinds = "fault",
        against: "str | Tree | None" = None,
    ) -> Causes:
        """The combinations of earlier faults that predict a bug, which may be given by its signature.

        Args:
            of: The kinds of the events that may cause it.
            against: An earlier tree, against which each cause gets a `trend`.
        """
        signature = bug.signature if isinstance(bug, triage.Bug) else bug
        reply = self._transport.json(
            "GET",
            f"{self._path}/bugs/{quote(signature, safe='')}/causes",
            of=of_filter(of, {})["kinds"],
            against=against.name if isinstance(against, Tree) else against,
            **of_filter(kinds, {}),
        )
        self._warn(_that_matter(reply, kinds))
        return read_causes(reply)

    def mark(
        self, signature: str, status: triage.Status, *, link: str | None = None, kinds: Kinds = "crash"
    ) -> triage.Mark:
        """Gives a bug a status in all the trees of this one's project. Its link stays unless one is given."""
        path = f"{self._path}/bugs/{quote(signature, safe='')}/mark"
        parameters = {**of_filter(kinds, {}), "revision": self._project_revision()}
        reply = self._transport.json("PUT", path, status=status, link=link, **parameters)
        return from_json(triage.Mark, reply)

    def project(self) -> triage.Project:
        """The rules and the marks that this tree shares with the others of its project."""
        return triage.read_project(self._transport.json("GET", f"{self._path}/project"))

    def set_rules(self, rules: Iterable[triage.Rule]) -> None:
        r"""Replaces the project's rules. Each is like `("mask", r"user \w+")`."""
        self._transport.call(triage.rules_request(self._path, self._project_revision(), rules), Reply.json)

    def _project_revision(self) -> str:
        """With it, a late or repeated request undoes nothing newer."""
        return str(self._transport.json("GET", f"{self._path}/project/revision")["revision"])

    def export(
        self, *, under: NodeName | None = None, kinds: Kinds = None, since: str | None = None
    ) -> pa.RecordBatchReader:
        """Streams every node of one snapshot, in no order, as `FOREST_SCHEMA`.

        With `under`, that node's subtree, in which it has no parent. `kinds` narrows the events, and leaves
        out no node. `since` keeps what was committed after an earlier export; see `rootline.since`.
        """
        names, top = kind_names(kinds), None if under is None else resolve(under, self.node)
        unknown = self._unknown_among(names, tables.FOREST_SCHEMA.empty_table())
        plan = self._transport.json("GET", f"{self._path}/export/plan", under=top, since=since)
        self._warn(unknown, plan.get("thinned", False))
        return forest.export(
            self._transport, self._path, plan, top, of_filter(names, {}), may_lack_top=bool(since)
        )

    def find_key(self, key: str) -> list[int]:
        """The ids of all nodes with this key."""
        return self._find_key(key, wants_all=True)

    def _find_key(self, key: str, *, wants_all: bool) -> list[int]:
        if not isinstance(key, str):
            raise TypeError(f"a key is text, not {key!r:.80}")
        found = self._transport.json("GET", f"{self._path}/keys", key=key)
        self._warn({}, found.get("thinned", False) and (wants_all or not found["ids"]))
        return [int(node) for node in found["ids"]]

    def node(self, key: str) -> int:
        """The id of the one node with this key."""
        ids = self._find_key(key, wants_all=False)
        if not ids:
            advice = "; an id is an integer, not text" if key.isdecimal() else ""
            raise UnknownNode(f"no node of {self.name} has the key {key!r}{advice}")
        if len(ids) > 1:
            error = AmbiguousKey(f"{len(ids):,} nodes have the key {key!r}, among them {ids[:10]}")
            error.ids = ids
            raise error
        return ids[0]

    def common_ancestor(self, nodes: Iterable[NodeName]) -> CommonAncestor | None:
        """The deepest node on the paths of all `nodes`; `None` if they share no root."""
        if isinstance(nodes, str | bytes):
            raise TypeError(f"nodes is a list of ids or keys, not {nodes!r:.80}")
        ids = [resolve(node, self.node) for node in nodes]
        if len(ids) > ANCESTOR_GROUP:
            starts = range(0, len(ids), ANCESTOR_GROUP)
            groups = [self.common_ancestor(ids[start : start + ANCESTOR_GROUP]) for start in starts]
            return None if None in groups else self.common_ancestor(group.id for group in groups if group)
        found = self._transport.json("GET", f"{self._path}/common-ancestor", ids=",".join(map(str, ids)))
        return None if found["id"] is None else CommonAncestor(int(found["id"]), found["depth"])

    def diff(
        self,
        a: NodeName,
        b: NodeName,
        *,
        kinds: Kinds = None,
        matching_only: bool = False,
        keys: Keys = "all",
        **where: Unpack[Filter],
    ) -> Diff:
        """Where the paths to `a` and `b` part, and what each saw after that, filtered as in `path`."""
        names = kind_names(kinds)
        events = of_filter(names, where)
        leaves = [resolve(leaf, self.node) for leaf in (a, b)]
        ancestor = self.common_ancestor(leaves)
        start = 0 if ancestor is None else ancestor.depth + 1
        queries = [PathQuery(leaf, events, matching_only, start, None, None, keys) for leaf in leaves]
        sides = map_on_threads(self._fetch, queries, threads=2)
        self._warn(self._unknown_among(names, pa.concat_tables(sides)))
        return Diff(ancestor, *sides)

    def unknown_kinds(self, kinds: str | Iterable[str]) -> dict[str, list[str]]:
        """Those of `kinds` that the tree has never seen, each with the nearest ones that it has."""
        joined = ",".join(kind_names(kinds) or [])
        return dict(self._transport.json("GET", f"{self._path}/kinds", kinds=joined)["unknown_kinds"])

    def describe(self) -> TreeDescription:
        return from_json(TreeDescription, self._transport.json("GET", self._path))

    def status(self) -> TreeStatus:
        """Who serves each partition, and how far merging and the levels lag."""
        status = self._transport.json("GET", f"{self._path}/status")
        partitions = [from_json(PartitionStatus, partition) for partition in status["partitions"]]
        levels = [from_json(LevelStatus, level) for level in status["levels"]]
        recoveries = [from_json(RecoveryStatus, recovery) for recovery in status.get("recoveries", [])]
        parts = {"partitions": partitions, "levels": levels, "recoveries": recoveries}
        return from_json(TreeStatus, {**status, **parts})

    def _search(self, kinds: Kinds, where: Selection, since: str | None) -> Pages:
        return Pages(self._transport, f"{self._path}/events", of_selection(kinds, where, self.node), since)

    def _ids_or_keys(self, leaves: Iterable[NodeName]) -> list[int] | list[str]:
        if isinstance(leaves, str | bytes):
            raise TypeError(f"leaves is a list of ids or keys, not {leaves!r:.80}")
        names = [plain(leaf) for leaf in leaves]
        keys, ids = (
            [name for name in names if isinstance(name, str)],
            [name for name in names if isinstance(name, int)],
        )
        # `node` raises for a key that no node has.
        return (
            keys
            if not ids
            else ids + [node for key in keys for node in self.find_key(key) or [self.node(key)]]
        )

    def _fetch(self, query: PathQuery) -> pa.Table:
        return query.fetch(self._transport, self._path, self._held)

    def _unknown_among(self, kinds: list[str] | None, nodes: pa.Table) -> dict[str, list[str]]:
        if not (unseen := set(kinds or ()) - self._seen_kinds):
            return {}
        absent = tables.kinds_not_in(nodes, unseen)
        self._seen_kinds |= unseen - absent
        return self.unknown_kinds(absent) if absent else {}

    def _warn(self, unknown: Mapping[str, list[str]], is_thinned: bool = False) -> None:
        if is_thinned:
            message = f"{self.name} was pruned, and this leaves out the nodes that were removed"
            warnings.warn(message, ThinnedWarning, stacklevel=3)
        for kind, nearest in unknown.items():
            advice = f"; did you mean {' or '.join(map(repr, nearest))}?" if nearest else ""
            warnings.warn(
                f"{self.name} has no event of kind {kind!r}{advice}", UnknownKindWarning, stacklevel=3
            )


def _that_matter(reply: Mapping[str, Any], kinds: Kinds) -> dict[str, list[str]]:
    """Of the unknown kinds. The server always tries `crash`, which a tree need not have."""
    is_named = "crash" in (kind_names(kinds) or [])
    return {kind: nearest for kind, nearest in reply["unknown_kinds"].items() if is_named or kind != "crash"}

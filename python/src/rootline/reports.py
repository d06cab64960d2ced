"""The results of calls, other than bare tables."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from typing import TYPE_CHECKING, Any, Literal, TypeVar

import pyarrow as pa

if TYPE_CHECKING:
    from _typeshed import DataclassInstance

Report = TypeVar("Report", bound="DataclassInstance")


def from_json(report: type[Report], values: Mapping[str, Any]) -> Report:
    """Fields that a newer server adds are ignored."""
    return report(**{field.name: values[field.name] for field in fields(report) if field.name in values})


@dataclass(frozen=True)
class TreeDescription:
    nodes: int
    max_depth: int
    #: Entry k counts the nodes of skiptree level k or more.
    nodes_by_level: list[int]
    events_by_kind: dict[str, int]
    #: The tree has more kinds than are counted, so `events_by_kind` is partial.
    kinds_truncated: bool
    partitions: int
    files: int
    bytes: int
    merge_lag_s: float
    pack_lag_s: float
    #: When a writer last wrote to it, in milliseconds since 1970.
    last_write_ms: int | None = None
    #: `None` for a tree that was created by 0.7.0 or earlier.
    created_ms: int | None = None
    state: Literal["open", "closing", "closed", "pruning", "pruned"] = "open"
    #: These two are as in the HTTP reply.
    policy: dict[str, Any] | None = None
    pruned: dict[str, Any] | None = None
    #: Why the last pruning has left the tree as it was.
    prune_failure: str | None = None
    #: The policy does nothing until it is set again, since the store may have gone back to an older copy.
    policy_held: bool = False
    #: The policy's time has passed. Only an append or a change of the policy keeps the tree as it is.
    policy_due: bool = False
    #: About how many more seconds the tree is due.
    policy_due_s: int | None = None


@dataclass(frozen=True)
class PruneResult:
    nodes_before: int
    nodes_kept: int
    bytes_before: int
    #: A dry run estimates it from the share of the nodes.
    bytes_kept: int


@dataclass(frozen=True)
class MemberStatus:
    role: Literal["ingest", "query", "compact"]
    url: str


@dataclass(frozen=True)
class PartitionStatus:
    partition: int
    #: The ingest node that takes its appends.
    owner: str | None
    #: The compact node that merges its files.
    compactor: str | None
    nodes: int
    runs: int
    log_slots: int
    merge_lag_s: float


@dataclass(frozen=True)
class LevelStatus:
    level: int
    spans: int
    files: int
    bytes: int
    #: The compact node of each job that is running.
    builders: list[str]


@dataclass(frozen=True)
class RecoveryStatus:
    """What `rootline recover` last gave up in a partition. Times are in milliseconds since 1970."""

    partition: int
    at_ms: int
    #: The partition has lost appends from after then.
    kept_until_ms: int | None
    readable_nodes: int


@dataclass(frozen=True)
class TreeStatus:
    partitions: list[PartitionStatus]
    levels: list[LevelStatus]
    packer: str | None
    pack_lag_s: float
    recoveries: list[RecoveryStatus]


@dataclass(frozen=True)
class PathSummary:
    #: The whole path's length, however the reply was narrowed.
    nodes: int
    snapshot: str
    store_reads: int
    store_bytes: int
    store_rounds: int
    #: The node read on while it sent the reply, and the three counts may leave out those reads.
    cost_is_partial: bool = False


@dataclass(frozen=True)
class SearchPage:
    """A page may be short, even empty, and still have a cursor; only `None` ends the search."""

    nodes: pa.Table
    cursor: str | None
    #: Each kind that was asked for but that the tree has never seen, with the nearest ones it has.
    unknown_kinds: dict[str, list[str]]
    #: On a search's last page: asks for what is committed after this search.
    since: str | None = None
    #: A pruning may have removed nodes that would be here.
    thinned: bool = False


@dataclass(frozen=True)
class Group:
    kind: str
    #: `None` if events are grouped by kind.
    body: bytes | None
    count: int
    #: The node of least depth with such an event: the shortest reproduction.
    shallowest: int
    shallowest_depth: int
    #: The one that was committed last, and when, in milliseconds since 1970.
    newest: int
    newest_ms: int
    #: The one that was written first, and when.
    first: int
    first_ms: int

    @property
    def text(self) -> str:
        """The body, in which bytes that are not UTF-8 appear as `\\xNN`."""
        return (self.body or b"").decode(errors="backslashreplace")


@dataclass(frozen=True)
class Counts:
    #: All the selected events, and all their groups, whatever `limit` leaves out.
    total: int
    total_groups: int
    #: Largest first.
    groups: list[Group]


@dataclass(frozen=True)
class Fork:
    depth: int
    id: int
    #: The selected events of each kind in this node's subtree, its own included.
    counts: dict[str, int]


@dataclass(frozen=True)
class TurningPoint:
    #: An index into the forks.
    fork: int
    #: No counted branch leaves the path between these depths, so the cause may lie at any of them.
    from_depth: int
    to_depth: int


@dataclass(frozen=True)
class Outcomes:
    #: The root, then each node of the path whose counts differ from its parent's.
    forks: list[Fork]
    #: Where each kind became likely. A kind is left out if the counts show no such place.
    turning_points: dict[str, TurningPoint]

    def turning_point(self, kind: str) -> int | None:
        """The index of the fork at which `kind` became likely, if the counts show one."""
        return self.turning_points[kind].fork if kind in self.turning_points else None


@dataclass(frozen=True)
class CommonAncestor:
    id: int
    depth: int


@dataclass(frozen=True)
class Diff:
    #: The last node that both paths share; `None` if they have different roots.
    ancestor: CommonAncestor | None
    #: What each path saw after that node.
    a: pa.Table
    b: pa.Table

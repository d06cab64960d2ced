"""Rootline's Python client: append the nodes of a search tree, and read paths as Arrow tables.

tree = rootline.Client("http://127.0.0.1:7400").create_tree("campaign")
with tree.writer() as w:
    root = w.append(None, [("log", "boot")])
    leaf = w.append(root, [("crash", "disk full")])
print(rootline.events(tree.path(leaf), text=True))
"""

from rootline import warm_up  # noqa: F401
from rootline.batch import Event, EventLike
from rootline.causes import Cause, CauseEvent, Causes
from rootline.client import Client
from rootline.durable import Durable
from rootline.errors import (
    AmbiguousKey,
    BadRequest,
    CallbackFailed,
    Closed,
    Conflict,
    Corrupt,
    FinalError,
    Forbidden,
    IncompleteReply,
    Overloaded,
    ParentPending,
    Removed,
    RetryableError,
    RootlineError,
    SequenceGap,
    ThinnedWarning,
    TlsError,
    TooLarge,
    Unauthorized,
    Unavailable,
    UnexpectedReply,
    UnknownKindWarning,
    UnknownNode,
    UnknownParent,
    UnknownTree,
)
from rootline.pages import Follower
from rootline.reports import (
    CommonAncestor,
    Counts,
    Diff,
    Fork,
    Group,
    LevelStatus,
    MemberStatus,
    Outcomes,
    PartitionStatus,
    PathSummary,
    PruneResult,
    RecoveryStatus,
    SearchPage,
    TreeDescription,
    TreeStatus,
    TurningPoint,
)
from rootline.tables import FOREST_SCHEMA, NODE_SCHEMA, events, since, summary
from rootline.tree import Tree
from rootline.triage import Bug, Bugs, Mark, Project
from rootline.writer import Writer

__all__ = [
    "FOREST_SCHEMA", "NODE_SCHEMA", "AmbiguousKey", "BadRequest", "Bug", "Bugs", "CallbackFailed", "Cause",
    "CauseEvent", "Causes", "Client", "Closed", "CommonAncestor", "Conflict", "Corrupt", "Counts", "Diff",
    "Durable", "Event", "EventLike", "FinalError", "Follower", "Forbidden", "Fork", "Group",
    "IncompleteReply", "LevelStatus", "Mark", "MemberStatus", "Outcomes", "Overloaded", "ParentPending",
    "PartitionStatus", "PathSummary", "Project", "PruneResult", "RecoveryStatus", "Removed", "RetryableError",
    "RootlineError", "SearchPage", "SequenceGap", "ThinnedWarning", "TlsError", "TooLarge", "Tree",
    "TreeDescription", "TreeStatus", "TurningPoint", "Unauthorized", "Unavailable", "UnexpectedReply",
    "UnknownKindWarning", "UnknownNode", "UnknownParent", "UnknownTree", "Writer", "events", "since",
    "summary",
]  # fmt: skip

"""A tree's bugs, and the marks and rules of its project."""

import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal

from rootline.reports import from_json
from rootline.transport import Request

Status = Literal["none", "known", "fixed"]
#: What to do with the text that a regular expression matches.
Rule = tuple[Literal["mask", "keep", "only"], str]


@dataclass(frozen=True)
class Bug:
    """A bug that only the tree `against` has comes with a count of 0, and without nodes."""

    signature: str
    #: What its crashes' bodies have in common.
    text: str
    count: int
    #: The nodes that were committed first and last, and when, in milliseconds since 1970.
    first: int | None
    first_ms: int | None
    newest: int | None
    newest_ms: int | None
    #: The node of least depth: the shortest reproduction.
    shallowest: int | None
    shallowest_depth: int | None
    trend: Literal["new", "ongoing", "gone", "unseen"] | None
    count_against: int | None
    status: Status
    link: str | None
    #: It is marked as fixed, and has crashed again since.
    returned: bool
    #: Why it may have returned, although it is ongoing. It then counts in `new_bugs`.
    doubt: str | None = None
    #: The signature of the bug on other lines that it is taken for, since an edit seems to have moved that.
    moved_from: str | None = None


@dataclass(frozen=True)
class Bugs:
    #: All the tree's crashes and bugs, whatever `hide` and `limit` leave out.
    total: int
    total_bugs: int
    #: The bugs that have returned, or that have no status and are not surely in the tree `against`.
    new_bugs: int
    #: Largest first.
    bugs: list[Bug]
    #: Those that `@crash` leaves out because of a pruning of either tree. They may have new bugs too.
    removed_kinds: list[str] = field(default_factory=list)


@dataclass(frozen=True)
class Mark:
    signature: str
    status: Status
    link: str | None
    #: The tree through which it was made, and when, in milliseconds since 1970.
    tree: str
    marked_ms: int


@dataclass(frozen=True)
class Project:
    name: str
    rules: list[Rule]
    marks: list[Mark]


def read_bugs(reply: Mapping[str, Any]) -> Bugs:
    def read(bug: Mapping[str, Any]) -> Bug:
        nodes = {name: int(bug[name]) for name in ("first", "newest", "shallowest") if bug[name] is not None}
        return from_json(Bug, {**bug, **nodes})

    return from_json(Bugs, {**reply, "bugs": [read(bug) for bug in reply["bugs"]]})


def read_project(reply: Mapping[str, Any]) -> Project:
    rules = [pair for rule in reply["rules"] for pair in rule.items()]
    return Project(reply["name"], rules, [from_json(Mark, mark) for mark in reply["marks"]])


def rules_request(tree_path: str, revision: str, rules: Iterable[Rule]) -> Request:
    body = json.dumps({"rules": [{action: pattern} for action, pattern in rules]})
    return Request("PUT", f"{tree_path}/project/rules?revision={revision}", body=body.encode())

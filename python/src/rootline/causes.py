"""The earlier faults that predict a bug."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from rootline.reports import from_json


@dataclass(frozen=True)
class CauseEvent:
    id: int
    depth: int
    kind: str
    #: Its body, masked; and the start of its body as it is.
    text: str
    body: str


@dataclass(frozen=True)
class Cause:
    """Earlier events that together predict the crash. It is an association, and no proof."""

    #: Their masked bodies: the oldest first if they are `ordered`, and otherwise sorted.
    events: list[str]
    #: The data shows that their order matters; that they must share a masked value, such as a node's number.
    ordered: bool
    same_target: bool
    #: They lie at most so many depths apart, and so many above the crash.
    span: int
    within: int
    #: The sampled crashes that they explain.
    crashes: int
    #: How many are left if those that share these very events count once. Below about ten, it is uncertain.
    unrelated: int
    #: The share of random nodes at such depths that have them too.
    base_rate: float
    #: The shallowest of those crashes, and the events on its path. `None` if a pruning has removed it.
    example: int | None
    example_depth: int
    example_events: list[CauseEvent]
    trend: Literal["new", "ongoing"] | None


@dataclass(frozen=True)
class Causes:
    #: The bug's text, or `None` if the tree has no crash with this signature.
    text: str | None
    #: Its crashes, and those that were examined. Each of those has one cause, or is unexplained.
    total: int
    sampled: int
    unexplained: int
    #: Those that explain most come first. Empty where the data shows no cause.
    causes: list[Cause]


def read_causes(reply: Mapping[str, Any]) -> Causes:
    def read(cause: Mapping[str, Any]) -> Cause:
        events = [
            from_json(CauseEvent, {**event, "id": int(event["id"])}) for event in cause["example_events"]
        ]
        example = None if cause["example"] is None else int(cause["example"])
        return from_json(Cause, {**cause, "example": example, "example_events": events})

    return from_json(Causes, {**reply, "causes": [read(cause) for cause in reply["causes"]]})

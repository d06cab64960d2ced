"""Reads the folders that run.py has written."""

import json
import re
import zlib
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from sampling import Sample

UNITS_S = {"ns": 1e-9, "µs": 1e-6, "ms": 1e-3, "s": 1.0}


class Span(NamedTuple):
    """In seconds of the wall clock."""

    start: float
    end: float

    @property
    def seconds(self) -> float:
        return self.end - self.start

    def holds(self, other: "Span") -> bool:
        return self.start <= other.start and other.end <= self.end


@dataclass(eq=False)
class Machine:
    """One run of one role."""

    name: str
    folder: Path
    samples: list[Sample]

    def ran_in(self, span: Span) -> bool:
        """For most of it."""
        shared = min(span.end, self.samples[-1]["time"]) - max(span.start, self.samples[0]["time"])
        return shared > span.seconds / 2

    def around(self, span: Span) -> list[Sample]:
        """The samples within `span`, and one on each side."""
        first, last = (bisect_left(self.samples, edge, key=lambda sample: sample["time"]) for edge in span)
        return self.samples[max(first - 1, 0) : last + 1]

    def at(self, series: str, time: float) -> float:
        """Between two samples, a series rises evenly."""
        near = self.around(Span(time, time))
        before, after = near[0], near[-1]
        share = (time - before["time"]) / (after["time"] - before["time"]) if len(near) > 1 else 0
        return before.get(series, 0) + share * (after.get(series, 0) - before.get(series, 0))

    def gain(self, series: str, span: Span) -> float:
        return self.at(series, span.end) - self.at(series, span.start)

    @cached_property
    def work(self) -> list["Work"]:
        """The requests and jobs in its log."""
        lines = (self.folder / "log").read_text().split("\n")[:-1]
        logged = (json.loads(line) for line in lines if line.startswith("{"))
        return [Work(self, span_of(fields), fields) for fields in logged if {"ms", "took"} & fields.keys()]


class Work(NamedTuple):
    machine: Machine
    span: Span
    fields: dict[str, Any]


def span_of(fields: dict[str, Any]) -> Span:
    number, unit, _ = re.split(r"(\D+)$", fields.get("took") or f"{fields['ms']}ms")
    end = datetime.fromisoformat(fields["timestamp"]).timestamp()
    return Span(end - float(number) * UNITS_S[unit], end)


def read_samples(path: Path) -> list[Sample]:
    """The file of a role that still runs has no end, which `gzip` would refuse."""
    text = zlib.decompressobj(wbits=31).decompress(path.read_bytes()).decode()
    samples: list[Sample] = []
    for line in text.split("\n")[:-1]:
        # A role that did not answer in time keeps its last counts.
        samples.append((samples[-1] if samples else {}) | json.loads(line))
    return samples


def read_roles(folders: list[Path]) -> dict[str, list[Machine]]:
    roles = defaultdict(list)
    for folder in folders:
        for path in sorted(folder.rglob("*.samples.gz")):
            machine = Machine("/".join(path.resolve().parts[-3:-1]), path.parent, read_samples(path))
            roles[path.name.partition(".")[0]].append(machine)
    return dict(sorted(roles.items()))


def short(value: float | None) -> str:
    if value is None:
        return "-"
    for unit, suffix in [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")]:
        if abs(value) >= unit:
            return f"{value / unit:.3g}{suffix}"
    return f"{value:.3g}"

#!/usr/bin/env python3
"""Prints the course of each phase as Markdown, from what run.py has recorded on a cluster: what the clients
saw in each stretch of seconds, and what the ingest nodes did meanwhile."""

import argparse
import json
from itertools import pairwise
from pathlib import Path
from statistics import mean, median
from typing import Any

from records import Machine, Span, read_roles
from time_table import print_table, stolen_percent, total

OWNERS_SERIES = {
    "reads": 'store_requests_total{verb="get"}',
    "listings": 'store_requests_total{verb="list"}',
    "parents from the store": "parents_from_store_total",
    "takeovers": "takeovers_total",
    "idle cores": "idle_s",
    "stolen cores": "stolen_s",
}
COLUMNS = ["seconds", "nodes/s", "acknowledgement median, s", "p99", "longest", "queries/s", "their p99, s"]


def stretch_row(seconds: dict[str, Any], first: int, end: int) -> list[str | float]:
    acks, queries = (seconds.get(name, [])[first:end] or [{}] for name in ["ack", "query"])

    def each(of: list[dict[str, float]], figure: str) -> list[float]:
        return [second.get(figure) or 0 for second in of]

    return [
        f"{first} to {end}",
        mean(each(acks, "done")),
        median(each(acks, "p50_ms")) / 1e3,
        median(each(acks, "p99_ms")) / 1e3,
        max(each(acks, "max_ms")) / 1e3,
        mean(each(queries, "done")),
        median(each(queries, "p99_ms")) / 1e3,
    ]


def print_course(phase: dict[str, Any], owners: list[Machine], warmup: float, step: int) -> None:
    began = phase["measured_unix_s"]["start"] - warmup
    length = round(phase["measured_unix_s"]["end"] - began)
    rows = []
    for first, end in pairwise([*range(0, length, step), length]):
        span = Span(began + first, began + end)
        running = [owner for owner in owners if owner.ran_in(span)]
        rates = [total(running, series, span) / span.seconds for series in OWNERS_SERIES.values()]
        most_stolen = max((stolen_percent(owner, span) for owner in running), default=0)
        rows.append([*stretch_row(phase["seconds"], first, end), *rates, most_stolen])
    title = (
        f"`{phase['phase']}`. Medians and p99s are the medians of each second's. "
        "From `reads` on, the figures are of all ingest nodes together, a second."
    )
    print_table(title, [*COLUMNS, *OWNERS_SERIES, "most stolen from one, %"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="report.json of the first generator")
    parser.add_argument("folders", type=Path, nargs="+", help="where the machines' --out folders were copied")
    parser.add_argument("--warmup", type=float, required=True, help="the benchmark's")
    parser.add_argument("--step", type=int, default=20, help="the seconds in a row")
    args = parser.parse_args()
    owners = read_roles(args.folders).get("ingest", [])
    for phase in json.loads(args.report.read_text())["phases"]:
        if phase["measured_unix_s"] and phase["seconds"]:
            print_course(phase, owners, args.warmup, args.step)


if __name__ == "__main__":
    main()

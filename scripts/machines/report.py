#!/usr/bin/env python3
"""Prints what run.py has recorded on the machines of one cluster: each phase's figures, and what each role
used in each quarter of it."""

import argparse
import json
import re
from itertools import pairwise
from pathlib import Path

from records import read_roles, short
from sampling import Sample

Samples = list[Sample]

FIGURES = r"^(trees?|appends|refusals|bill|queries|ack_ms|query_ms|query_mean|store)$|by_quarter|^per_node"
SERIES = (
    r"^(process_s|busy_s|idle_s|stolen_s|(resident|received|sent|free_disk)_bytes|resent_segments|gets|puts|lists"
    r"|throttled|bytes_stored|store_requests_total.*|(appended_nodes|store_hedges|takeovers)_total)$"
)
# These are shown as they stand at a quarter's end, and all others as their gain in a second.
GAUGES = re.compile(
    r"resident|free_disk|bytes_stored|objects$|lag_milli|in_use|live_members|connections$|queue_bytes|yardstick"
)


def measure(samples: Samples, series: str, start: float, end: float) -> float:
    samples = [sample for sample in samples if series in sample]
    if not samples:
        return 0
    first, last = (min(samples, key=lambda sample: abs(sample["time"] - edge)) for edge in (start, end))
    if GAUGES.search(series):
        return last[series]
    return (last[series] - first[series]) / (last["time"] - first["time"] or 1)


def print_role(role: str, machines: list[Samples], wanted: str, start: float, end: float) -> None:
    machines = [samples for samples in machines if any(start <= sample["time"] <= end for sample in samples)]
    print(f"  {len(machines)} x {role}, by quarter: all together (the least to the most of one)")
    quarters = list(pairwise(start + (end - start) * number / 4 for number in range(5)))
    names = dict.fromkeys(name for samples in machines for sample in samples for name in sample)
    for series in filter(re.compile(wanted).search, names):
        values = [[measure(samples, series, *quarter) for samples in machines] for quarter in quarters]
        if any(map(any, values)):
            cells = (f"{short(sum(each))} ({short(min(each))} to {short(max(each))})" for each in values)
            print(f"    {series:<36} {' '.join(f'{cell:<25}' for cell in cells).rstrip()}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="report.json of the first generator")
    parser.add_argument("folders", type=Path, nargs="+", help="where the machines' --out folders were copied")
    parser.add_argument("--figures", default=FIGURES, metavar="REGEX", help="the benchmark's rows to show")
    parser.add_argument("--series", default=SERIES, metavar="REGEX", help="the machines' series to show")
    args = parser.parse_args()
    roles = read_roles(args.folders)
    for phase in json.loads(args.report.read_text())["phases"]:
        print(phase["phase"], *phase["notes"], sep="\n  note: ")
        for row, figures in phase["figures"].items():
            if re.search(args.figures, row):
                print(f"  {row:<38}", *(f"{name} {short(value)} " for name, value in figures.items()))
        if times := phase["measured_unix_s"]:
            for role, machines in roles.items():
                samples = [machine.samples for machine in machines]
                print_role(role, samples, args.series, times["start"], times["end"])


if __name__ == "__main__":
    main()

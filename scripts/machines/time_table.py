#!/usr/bin/env python3
"""Prints where the time of each phase went, as Markdown, from what run.py has recorded on a cluster.

A burst has no times in the report. It is taken to be the first paths in the query nodes' logs, so restart
those nodes before it, and leave out the folders of their earlier runs.
"""

import argparse
import json
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import mean, median
from typing import Any

from records import Machine, Span, Work, read_roles, short

Roles = dict[str, list[Machine]]

FIGURES = re.compile(
    r"^(tree|appends|catching_up|queries|query_(mean|rounds|reads|slowest_percent)|(ack|query)\w*_ms)$"
    r"|^(merge|pack)_lag_s$"
)
# A machine has finished a load once its role's counter has all but stopped.
PROGRESS = {
    "bench": "sent_bytes",
    "ingest": "appended_nodes_total",
    "compact": "store_written_bytes_total",
    "store": "bytes_written",
}
FINISHED = 0.9999
COMMIT_STAGES = ["gather", "encode", "write", "order", "look", "record"]
# A shorter call to a compact node is no share of a job.
SHORTEST_SHARE_S = 0.1
HALF_TO_LAST = [0.5, 0.9, 1.0]
NAMED_MACHINES = 3


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(title: str, columns: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    cells = [[cell if isinstance(cell, str) else short(cell) for cell in row] for row in rows]
    if cells:
        lines = (f"| {' | '.join(row)} |" for row in [columns, ["---"] * len(columns), *cells])
        print(f"\n{title}\n", *lines, sep="\n")


def total(machines: list[Machine], series: str, span: Span) -> float:
    return sum(machine.gain(series, span) for machine in machines)


def stolen_percent(machine: Machine, span: Span) -> float:
    """Of the time in which the machine wanted to run."""
    stolen = machine.gain("stolen_s", span)
    return 100 * stolen / (stolen + machine.gain("busy_s", span))


def circumstances(machine: Machine, span: Span) -> list[float]:
    return [
        stolen_percent(machine, span),
        median(sample["yardstick_us"] for sample in machine.around(span)),
        machine.gain("sent_bytes", span) / span.seconds / 1e6,
        machine.gain("resent_segments", span) / span.seconds,
    ]


CIRCUMSTANCES = ["stolen, %", "yardstick, µs", "sent, MB/s", "resent a second"]


def print_shares(roles: Roles, span: Span, link_mb_per_s: float) -> None:
    shares, limits = [], []
    for role, machines in roles.items():
        used = {
            name: total(machines, f"{name}_s", span)
            for name in ["busy", "idle", "io_wait", "stolen", "process", "process_kernel"]
        }
        core_s = used["busy"] + used["idle"] + used["stolen"]
        computing = used["process"] - used["process_kernel"]
        parts = [computing, used["busy"] - computing, used["io_wait"], used["stolen"]]
        parts.append(used["idle"] - used["io_wait"])
        name = f"{len(machines)} {role}, {core_s / span.seconds:.0f} cores"
        shares.append([name, *(f"{100 * part / core_s:.1f}" for part in parts)])
        megabytes = [total(machines, f"{way}_bytes", span) / 1e6 for way in ["sent", "received"]]
        least_s = [
            used["busy"] / core_s * span.seconds,
            max(megabytes) / len(machines) / link_mb_per_s,
            total(machines, "disk_busy_s", span) / len(machines),
        ]
        limits.append([role, *(f"{size / span.seconds:.0f}" for size in megabytes), *map(short, least_s)])
    title = "Percent of the cores' time. `sending` is the kernel and every other process, tunnels included."
    print_table(title, ["machines", "computing", "sending", "disk", "stolen", "waiting"], shares)
    title = f"The least time for the work of these {span.seconds:.1f} s, if it were spread evenly."
    print_table(title, ["role", "sent, MB/s", "received", "by cores, s", "by links", "by disks"], limits)


def finish_of(machine: Machine, series: str, span: Span) -> float:
    goal = machine.at(series, span.start) + FINISHED * machine.gain(series, span)
    return next(sample["time"] for sample in machine.around(span) if sample.get(series, 0) >= goal)


def print_finishes(roles: Roles, span: Span) -> None:
    rows: list[list[str | float]] = []
    for role in sorted(roles.keys() & PROGRESS):
        series = PROGRESS[role]
        machines = [machine for machine in roles[role] if machine.gain(series, span)]
        if not machines:
            continue
        took = {machine: finish_of(machine, series, span) - span.start for machine in machines}
        last = max(took, key=took.__getitem__)
        work = last.gain(series, span) * len(machines) / total(machines, series, span)
        times = (f"{percentile(took.values(), share):.0f}" for share in HALF_TO_LAST)
        rows.append([role, *times, last.name, work, *circumstances(last, span)])
    columns = ["role", "half, s", "90%", "last", "which was", "its work to the mean", *CIRCUMSTANCES]
    print_table("When the machines had finished.", columns, rows)


def print_commits(owners: list[Machine], span: Span) -> None:
    def stages_ms(machines: list[Machine]) -> list[float]:
        slots = total(machines, "log_slots_total", span)
        series = (f'log_slot_microseconds_total{{stage="{stage}"}}' for stage in COMMIT_STAGES)
        return [total(machines, name, span) / slots / 1e3 for name in series]

    def row(name: str, machines: list[Machine]) -> list[str | float]:
        nodes = total(machines, "appended_nodes_total", span) / len(machines) / span.seconds
        around = map(mean, zip(*(circumstances(machine, span) for machine in machines)))
        return [name, *stages_ms(machines), nodes, *around]

    owners = [owner for owner in owners if owner.gain("log_slots_total", span)]
    if owners:
        slowest = sorted(owners, key=lambda owner: -sum(stages_ms([owner])))[:NAMED_MACHINES]
        rows = [row("all", owners), *(row(owner.name, [owner]) for owner in slowest)]
        title = "What a commit waits for, in ms, and the slowest owners."
        print_table(title, ["owner", *COMMIT_STAGES, "nodes/s", *CIRCUMSTANCES], rows)


def print_jobs(machines: list[Machine], span: Span) -> None:
    took = defaultdict(list)
    for work in (work for machine in machines for work in machine.work if span.holds(work.span)):
        if "stage" in work.fields:
            took[re.sub(r"(?<=.)([A-Z])", r"_\1", work.fields["stage"]).lower()].append(work.span.seconds)
    rows: list[list[str | float]] = []
    for stage, seconds in sorted(took.items()):
        costs = ["cpu_microseconds", "read_bytes", "written_bytes"]
        rates = (total(machines, f'stage_{cost}_total{{stage="{stage}"}}', span) / 1e6 for cost in costs)
        times = (percentile(seconds, share) for share in [0.5, 0.99, 1])
        rows.append([stage, len(seconds), *times, *(rate / span.seconds for rate in rates)])
    columns = ["job", "count", "median, s", "p99", "longest", "cores", "read, MB/s", "written"]
    print_table("The jobs.", columns, rows)


def print_levels(machines: list[Machine], span: Span) -> None:
    """A share is a call that a compact node answers during a job, so a few are of other levels' jobs."""
    logged = [work for machine in machines for work in machine.work if span.holds(work.span)]
    calls = [work for work in logged if work.fields.get("path") == "/v1/peer"]
    calls = [call for call in calls if call.span.seconds >= SHORTEST_SHARE_S]
    jobs = []
    for job in (work.span for work in logged if work.fields.get("tree") and work.fields.get("level") == 0):
        shares = sorted((call for call in calls if job.holds(call.span)), key=lambda call: call.span.end)
        if len(shares) > 1:
            ends = [share.span.end - job.start for share in shares]
            first = min(share.span.start for share in shares) - job.start
            times = [first, *(percentile(ends, share) for share in HALF_TO_LAST), job.seconds]
            stolen = [stolen_percent(share.machine, job) for share in shares]
            jobs.append([len(shares), *times, median(stolen), stolen[-1]])
    if jobs:
        rows = (
            [name, *(short(percentile(column, share)) for column in zip(*jobs))]
            for name, share in [("median", 0.5), ("p99", 0.99)]
        )
        columns = ["", "shares", "first began, s", "half ended", "90%", "last", "job ended"]
        columns += ["stolen from the median share, %", "from the last"]
        print_table(f"The shares of the lowest level's {len(jobs)} jobs.", columns, rows)


def paths_of(machines: list[Machine]) -> list[Work]:
    paths = (work for machine in machines for work in machine.work)
    return [work for work in paths if re.search(r"/nodes/\d+/path$", work.fields.get("path", ""))]


def print_paths(paths: list[Work], span: Span) -> None:
    took = defaultdict(list)
    for path in paths:
        took[path.machine].append(path.span)
    p99 = percentile((path.span.seconds for path in paths), 0.99)
    slowest = Counter(path.machine for path in paths if path.span.seconds >= p99)
    rows: list[list[str | float]] = []
    for machine, spans in sorted(took.items(), key=lambda item: -slowest[item[0]]):
        times = (percentile((each.seconds for each in spans), share) for share in [0.5, 0.99])
        finished = max(each.end for each in spans) - span.start
        rows.append([machine.name, len(spans), *times, slowest[machine], finished])
        rows[-1] += circumstances(machine, span)
    columns = ["node", "paths", "median, s", "p99", "of the slowest 1%", "finished, s", *CIRCUMSTANCES]
    print_table("Paths, until a node's socket has taken their last byte.", columns, rows)


def print_phase(phase: dict[str, Any], roles: Roles, link_mb_per_s: float) -> None:
    figures, paths = phase["figures"], paths_of(roles.get("query", []))
    if phase["measured_unix_s"]:
        span = Span(**phase["measured_unix_s"])
        paths = [path for path in paths if span.start <= path.span.end <= span.end]
    elif phase["phase"].startswith("burst") and paths:
        paths = sorted(paths, key=lambda path: path.span)[: int(figures["query_ms"]["count"])]
        span = Span(paths[0].span.start, max(path.span.end for path in paths))
    else:
        return
    print(f"\n## {phase['phase']}", *phase["notes"], sep="\n\n")
    rows = (
        [name, ", ".join(f"{name} {short(value)}" for name, value in row.items())]
        for name, row in figures.items()
        if FIGURES.search(name)
    )
    print_table("The generators' figures.", ["row", "figures"], rows)
    running = {role: [each for each in machines if each.ran_in(span)] for role, machines in roles.items()}
    roles = {role: machines for role, machines in running.items() if machines}
    if "catching_up" in figures:
        print_finishes(roles, Span(span.start, span.end + figures["catching_up"]["seconds"]))
    if phase["measured_unix_s"]:
        print_shares(roles, span, link_mb_per_s)
    else:
        ends = {path.machine: path.span.end for path in sorted(paths, key=lambda path: path.span.end)}
        took = [percentile(ends.values(), share) - span.start for share in HALF_TO_LAST]
        print_table("When the query nodes had finished.", ["half, s", "90%", "last"], [took])
        print_shares(roles, Span(span.start, span.start + took[1]), link_mb_per_s)
    print_commits(roles.get("ingest", []), span)
    print_jobs(roles.get("ingest", []) + roles.get("compact", []), span)
    print_levels(roles.get("compact", []), span)
    if paths:
        print_paths(paths, span)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path, help="report.json of the first generator")
    parser.add_argument("folders", type=Path, nargs="+", help="where the machines' --out folders were copied")
    parser.add_argument("--link", type=float, required=True, metavar="MB/S", help="from hardware.py")
    args = parser.parse_args()
    roles = read_roles(args.folders)
    for phase in json.loads(args.report.read_text())["phases"]:
        print_phase(phase, roles, args.link)


if __name__ == "__main__":
    main()

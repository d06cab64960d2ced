#!/usr/bin/env python3
"""Draws overload.png from curve.csv. Needs matplotlib.

Each row is one run, in millions of nodes a second, with `surge_nodes_per_s` added over the generators:

    rootline bench --url URLS --store-url URLS --shard I/N --nodes 1M --depth 5k --writer-changes 20 \\
        --partitions 9 --phases surge --seconds 105 --surge-in MORE --writers W --rate R --surge OFFERED/R

W and R were 400 and 400k for nodes, 667 and 250k for batches, and 402 and 150k for writers.
"""

import csv
from pathlib import Path

from matplotlib import pyplot

HERE = Path(__file__).resolve().parent
TITLES = {"nodes": "larger batches", "batches": "more batches", "writers": "more writers, all at once"}

rows = list(csv.DictReader((HERE / "curve.csv").read_text().splitlines()))
figure, plots = pyplot.subplots(1, 3, figsize=(10, 3.2), layout="constrained")
for plot, (more, title) in zip(plots, TITLES.items(), strict=True):
    for release, colour in [("0.3.0", "darkgrey"), ("0.4.0", "tab:blue")]:
        runs = [row for row in rows if (row["more"], row["release"]) == (more, release)]
        times, taken = ([float(run[column]) for run in runs] for column in ("times", "taken"))
        plot.plot(times, taken, "o-", color=colour, label=release)
    plot.axhline(0.8 * max(taken), color="tab:blue", linestyle=":", label="80% of its best")
    plot.set(title=title, xlabel="load offered, times the first", xticks=times, ylim=(0, None))
plots[0].set_ylabel("million nodes/s taken")
plots[0].legend(loc="lower right")
figure.savefig(HERE / "overload.png", dpi=110)

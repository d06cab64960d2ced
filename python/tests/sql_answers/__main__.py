"""Prints each query whose answer differs or is refused, and ends with 1 if there was one."""

import argparse
import sys
import tempfile
from collections import Counter
from pathlib import Path

from cluster import cluster_up

from .draw import Draw
from .twins import Twins

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--first", type=int, default=0, help="the seed of the first query")
parser.add_argument("--queries", type=int, default=1000)
parser.add_argument("--nodes", type=int, default=40)
parser.add_argument("--tree-seed", type=int, default=1)
args = parser.parse_args()

outcomes: Counter[str] = Counter()
with tempfile.TemporaryDirectory() as folder, cluster_up(Path(folder)) as cluster:
    twins = Twins(cluster.url, "t", args.nodes, args.tree_seed)
    for seed in range(args.first, args.first + args.queries):
        query = Draw(seed, twins.ids).query()
        outcome, remark = twins.judge(query)
        outcomes[outcome] += 1
        if remark:
            print(f"{outcome}\t{seed}\t{remark!r:.400}\t{query.ours}", flush=True)
print(dict(outcomes))
sys.exit(bool(outcomes.keys() - {"same", "no judge"}))

"""Loads the peers' tree into a new Rootline cluster and times bursts of queries, in turns with the peers.

Prints JSON lines, and then a table.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import defaultdict
from itertools import product
from pathlib import Path

import numpy as np
from burst import CORES, Burst, Outcome, run
from cluster import Cluster, call
from tree import TREE, Tree

KINDS = ("fault", "all")


def load(cluster: Cluster, tree: Tree) -> None:
    address = cluster.ingest[0].address
    seconds = tree.load(address)
    began = time.perf_counter()
    while True:
        time.sleep(2)
        state = call(address, "GET", TREE)
        if state["merge_lag_s"] <= 1 and state["pack_lag_s"] <= 1:
            break
        assert time.perf_counter() - began < 300, f"packing has not caught up: {state}"
    assert state["nodes"] == tree.truth["nodes"]
    report(
        load_s=seconds, catching_up_s=time.perf_counter() - began, files=state["files"], bytes=state["bytes"]
    )


def report(**figures: object) -> None:
    rounded = {
        name: round(value, 3) if isinstance(value, float) else value for name, value in figures.items()
    }
    print(json.dumps(rounded), flush=True)


def report_burst(burst: Burst, nodes: str, outcome: Outcome) -> float:
    """Returns the p99."""
    answers = outcome.answers
    p50, p99 = np.percentile([answer.ended - outcome.began for answer in answers], [50, 99])
    report(
        **vars(burst),
        query_nodes=nodes,
        p50=p50,
        p99=p99,
        right=sum(answer.right for answer in answers),
        client_cpu_s=outcome.cpu_s,
        store_reads=sum(answer.cost.store_reads for answer in answers),
        waited_for_store=sum(answer.cost.store_rounds > 0 for answer in answers),
        most_rounds=max(answer.cost.store_rounds for answer in answers),
    )
    assert all(answer.right for answer in answers), "wrong answers"
    return float(p99)


def time_rootline(cluster: Cluster, tree: Tree) -> dict[Burst, float]:
    """The p99 of each sort of burst, on query nodes that have answered one burst for other leaves."""

    def ask(leaves: list[int], burst: Burst) -> Outcome:
        return run([node.address for node in cluster.query], tree, leaves, burst)

    others, p99s = tree.other_leaves(), {}
    clients = ((CORES, 1), (len(tree.leaves), 1), (len(tree.leaves), CORES))
    for kinds, client in product(KINDS, clients):
        burst = Burst(kinds, *client)
        cluster.replace_query_nodes()
        ask(others, burst)
        p99s[burst] = report_burst(burst, "warm", ask(tree.leaves, burst))
    return p99s


def time_peers(command: str, work: Path) -> dict[str, float]:
    """The better peer's p99 for each of `KINDS`, from the lines that the command adds to their results."""
    results = work / "results.jsonl"
    earlier = len(results.read_text().splitlines())
    subprocess.run(command, shell=True, check=True)
    lines = map(json.loads, results.read_text().splitlines()[earlier:])
    bursts = [line for line in lines if line["what"] == "burst" and line["finished"] == line["asked"]]
    print("peers:", *(f"{it['peer'][:4]} {it['kinds']} {it['workers']} {it['p99']:.2f};" for it in bursts))
    return {kinds: min(burst["p99"] for burst in bursts if burst["kinds"] == kinds) for kinds in KINDS}


def compare(cluster: Cluster, tree: Tree, arguments: argparse.Namespace) -> None:
    peers: list[dict[str, float]] = []
    ours: defaultdict[Burst, list[float]] = defaultdict(list)
    for _ in range(arguments.rounds):
        peers.append(time_peers(arguments.peers, arguments.work))
        for burst, p99 in time_rootline(cluster, tree).items():
            ours[burst].append(p99)
    print("| kinds | connections | processes | p99 (s) | the better peer's | times better |")
    print("|---" * 6 + "|")
    for burst, p99s in ours.items():
        theirs = [best[burst.kinds] for best in peers]
        columns = (p99s, theirs, np.divide(theirs, p99s))
        cells = [", ".join(f"{value:.2f}" for value in column) for column in columns]
        print("|", " | ".join(map(str, [*vars(burst).values(), *cells])), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", type=Path, help="the peers' work folder, with the generated tree in data/")
    parser.add_argument("peers", help="a shell command that times the peers once, into WORK/results.jsonl")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--program", type=Path, default=Path("target/release/rootline"))
    arguments = parser.parse_args()
    tree = Tree(arguments.work / "data")
    with tempfile.TemporaryDirectory(dir=arguments.work) as folder:
        cluster = Cluster(arguments.program.resolve(), Path(folder))
        try:
            cluster.start()
            load(cluster, tree)
            compare(cluster, tree, arguments)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()

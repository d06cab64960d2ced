"""Times the recipes of docs/guides/sql.md on a warm node, and three questions in DuckDB on a local copy.

    taskset -c 0-7 python/.venv/bin/python python/benchmarks/sql.py target/release/rootline

It starts a cluster with one query node, on a stand-in store without delays. Both sides must agree.
"""

import argparse
import random
import re
import runpy
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import duckdb

import rootline

REPOSITORY = Path(__file__).resolve().parents[2]
GUIDE = (REPOSITORY / "docs/guides/sql.md").read_text()
RECIPES: dict[str, str] = dict(re.findall(r"(?s)### ([^\n]*)\n.*?```sql\n(.*?)```", GUIDE))

TEXT = "SELECT count(*) FROM events WHERE body LIKE '%leaders%'"
BY_FIELD = RECIPES["Faults by a field of their JSON"]
#: For each question, our query and DuckDB's.
COMPARED = {
    "a text": (TEXT, TEXT),
    "a JSON field": (BY_FIELD, BY_FIELD),
    "along paths": (
        RECIPES["Crashes after a snapshot, with no election between"],
        """WITH RECURSIVE below(id, kind) AS (
            SELECT id, kind FROM loaded WHERE kind = 'snapshot' UNION ALL
            SELECT e.id, e.kind FROM loaded e JOIN below ON e.parent = below.id
            WHERE e.kind NOT IN ('snapshot', 'election'))
        SELECT id FROM below WHERE kind = 'crash'""",
    ),
}
OTHERS = {
    "SELECT 1": "SELECT 1",
    "all events by kind": "SELECT kind, count(*) FROM events GROUP BY kind",
    **{
        f"a window over {share} of all events": f"""SELECT max(n) FROM (
            SELECT count(*) FILTER (WHERE kind = 'fault') OVER path AS n
            FROM events WHERE random() < {share})"""
        for share in (0.5, 0.75, 1)
    },
}


def timed(ask: Callable[[], object]) -> str:
    """The median of five runs after a first, and their range."""
    times = []
    for _ in range(6):
        began = time.perf_counter()
        try:
            ask()
        except rootline.TooLarge:
            return "too large"
        times.append(1000 * (time.perf_counter() - began))
    return f"{statistics.median(times[1:]):.0f} ms ({min(times[1:]):.0f} to {max(times[1:]):.0f})"


def write(tree: rootline.Tree, runs: int, is_varied: bool) -> None:
    campaign = runpy.run_path(str(REPOSITORY / "python/examples/sql_campaign.py"))
    plain = campaign["step"]

    def varied(dice: random.Random) -> tuple[str, str]:
        kind, body = plain(dice)
        if kind == "fault":
            return kind, f'{{"at": {dice.getrandbits(40)}, "seed": "{dice.getrandbits(64):x}", {body[1:]}'
        request, time_us, term = dice.getrandbits(32), dice.randrange(9000), dice.randrange(99)
        return kind, f"request {request} {body} took {time_us} us in term {term}"

    campaign["write"].__globals__["step"] = varied if is_varied else plain
    campaign["write"](tree, runs, forks_among=10**9)


def measure(tree: rootline.Tree, file: Path, with_recipes: bool) -> None:
    while (description := tree.describe()).merge_lag_s or description.pack_lag_s:
        time.sleep(1)
    print(f"{description.nodes:,} nodes, {description.max_depth} deep")
    db = duckdb.connect()
    db.register("nodes", tree.export())
    db.execute(f"""COPY (SELECT id, parent, depth, e.kind, decode(e.body) AS body
        FROM (SELECT *, unnest(events) AS e FROM nodes)) TO '{file}'""")
    db.execute(f"CREATE VIEW events AS FROM '{file}'")
    # On the file itself, the recursive query is over a hundred times slower.
    db.execute("CREATE TABLE loaded AS FROM events")

    def in_duckdb(query: str) -> list[tuple[object, ...]]:
        return db.execute(query).fetchall()

    for name, (ours, theirs) in COMPARED.items():
        assert sorted(tuple(row.values()) for row in tree.sql(ours).to_pylist()) == sorted(in_duckdb(theirs))
        print(f"{name}: {timed(partial(tree.sql, ours))}; DuckDB {timed(partial(in_duckdb, theirs))}")
    node = tree.sql("SELECT min(id) FROM nodes WHERE depth = 200")[0][0]
    for name, query in (OTHERS | RECIPES if with_recipes else {"SELECT 1": "SELECT 1"}).items():
        print(f"{name:.44}:", timed(partial(tree.sql, re.sub(r"\d{19}", str(node), query))), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--runs", type=int, default=50_000, help="each has about 40 nodes")
    parser.add_argument("--varied", action="store_true", help="hardly any two bodies are equal")
    parser.add_argument("--no-recipes", action="store_true")
    parser.add_argument("--memory", default="4GiB")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        options = f"--port 0 --query 1 --compact 1 --store-profile instant --memory {args.memory}".split()
        command = [args.program, "up", "--dir", folder, *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
            try:
                url = next(line for line in cluster.stdout or [] if line.startswith("Ready at")).split()[2]
                tree = rootline.Client(url.rstrip(".")).create_tree("campaign")
                write(tree, args.runs, args.varied)
                measure(tree, Path(folder, "events.parquet"), not args.no_recipes)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()

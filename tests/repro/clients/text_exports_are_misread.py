"""A tree has 200,000 plain log lines, and among them a crash with a key and a binary body, and a fault with a `;` and quotes.

It is exported as JSON Lines and CSV, and read "as it is":
1. Polars' `read_ndjson` gives no `key` column and a null for the crash's body, with no error.
2. DuckDB refuses the JSON Lines, for an "unknown key".
3. DuckDB reads the CSV's `a; "b"` as `"a; ""b\"\"\"`, with no error.
4. In CSV, `body_base64` of one binary body in 64 is `'+...`, which is not base64: DuckDB's `from_base64` fails.

Promise: I10 (cli.md: Parquet, `csv`, `jsonl` or `json`; "DuckDB and Polars query it as it is").
Cause: these readers take the shape from the first rows (100 in Polars, 20,480 in DuckDB). crates/protocol/src/json/write.rs
leaves out `key` and `body_base64` where there is none, and crates/cli/src/output/export.rs writes no quote until a cell needs
one (a quoted heading would do). It also passes base64 through `spreadsheet_text`, which the docs give only for text.
Expected: each reader gives what was appended, or the docs say which options it needs.
The same goes for JSON Lines from a pipe.
--control: such nodes are everywhere, and the binary body's base64 does not begin with `+`.
"""

import duckdb
import polars
import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []
dump, text = b"\xff\xff\xfe" if CONTROL else b"\xfb\xff\xfe", 'a; "b"'
rare, logs = [("crash", dump, "run-1"), ("fault", text, None)], [("log", "step", None)] * 100_000
with rootline.Client(url).create_tree("t").writer() as w:
    last = None
    for kind, body, key in rare * 100_001 if CONTROL else logs + rare + logs:
        last = w.append(last, [(kind, body)], key=key)
jsonl, piped, csv = c.dir + "/t.jsonl", c.dir + "/piped.jsonl", c.dir + "/t.csv"


def export_with_rare_nodes_late():
    """An export is in no order. JSON Lines may move nodes up, so the CSV before and after it shows how they arrived."""

    def are_late():
        assert not run("export", "t", "-o", csv, "--url", url)[0]
        return "run-1" not in "".join(open(csv).readlines()[:30_000])

    were_late = are_late()
    assert not run("export", "t", "-o", jsonl, "--url", url)[0]
    words = [BIN, "export", "t", "-o", "-", "-f", "jsonl", "--url", url]
    with open(piped, "wb") as file:
        file.write(subprocess.run(words, env=KEYS, capture_output=True, check=True).stdout)
    return CONTROL or (were_late and are_late())


assert wait_for(export_with_rare_nodes_late, 60)


def check(name, read, expected):
    try:
        got = read()
    except duckdb.Error as error:
        got = str(error)[:200]
    print(name, repr(got))
    bad.extend([name] * (got != expected))


for file in (jsonl, piped):
    crash = next(row for row in polars.read_ndjson(file).to_dicts() if row["events"][0]["kind"] == "crash")
    check(
        f"Polars loses a key and a body of {os.path.basename(file)}",
        lambda: (crash.get("key"), "body_base64" in crash["events"][0]),
        ("run-1", True),
    )
    check(
        f"DuckDB refuses {os.path.basename(file)}",
        lambda: len(duckdb.sql(f"from '{file}'").fetchall()),
        200_002,
    )
check(
    "DuckDB alters a body",
    lambda: duckdb.sql(f"select distinct body from '{csv}' where kind = 'fault'").fetchall(),
    [(text,)],
)
check(
    "base64 is invalid",
    lambda: duckdb.sql(
        f"select distinct from_base64(body_base64) from '{csv}' where kind = 'crash'"
    ).fetchall(),
    [(dump,)],
)
verdict(bad, "; ".join(bad))

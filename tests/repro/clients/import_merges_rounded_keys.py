"""Keys that were rounded to floats are imported without a word, and nodes whose keys became equal are merged into one.

1. DuckDB writes a HUGEINT, such as a 128-bit state hash, to Parquet as a DOUBLE. 2. The same in JSON Lines. 3. A CSV key
from 2^53 on that is written without a `+`, as pandas (up to 1e16), Java, Spark and Rust do.

Promise: I13 (cli.md: a number "that may have lost digits is refused: from 2^53 on").
Cause: crates/cli/src/import/spelling.rs, `whole_float`: from 1e20 on `parse_decimal` overflows, and that counts as "not a number"
(`Ok(None)`), as does `1e16` without a point. source/csv/mod.rs, `Table::emit`, checks a key only if it holds a `+`.
Expected: each file is refused, or gives its three nodes.
--control: the numbers are small.
"""

import duckdb
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []
large, middle = (1000, 1000) if CONTROL else (2**100, 2**53)
duckdb.sql(f"""copy (select {large}::hugeint + i as key, null::hugeint as parent_key, 'log' as kind, 'run ' || i as body
               from range(3) t(i)) to '{c.dir}/parquet' (format parquet)""")
open(c.dir + "/jsonl", "w").write(
    "".join(json.dumps({"key": float(large + i), "kind": "log", "body": f"run {i}"}) + "\n" for i in range(3))
)
open(c.dir + "/csv", "w").write(
    "key,parent_key,kind,body\n" + "".join(f"{float(middle + i)},,log,run {i}\n" for i in range(3))
)
for name in ("parquet", "jsonl", "csv"):
    code, said = run("import", name, f"{c.dir}/{name}", "--url", url)
    nodes = [] if code else must(url, "GET", f"/v1/trees/{name}/events")["nodes"]
    print(name, code, said, [(n["key"], [e["body"] for e in n["events"]]) for n in nodes])
    bad += [name] if not code and len(nodes) != 3 else []
verdict(bad, "rounded keys were accepted, and nodes merged, from " + ", ".join(bad))

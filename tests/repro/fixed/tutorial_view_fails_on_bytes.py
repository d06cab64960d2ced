"""The tutorial's DuckDB view and its "crashes by message", on a tree in which one crash's body is not UTF-8.

Expected: two groups, since bodies are bytes. Runs the first two SQL blocks of docs/start/tutorial.md, under REPO or the working
folder. The tutorial's Polars lines fail likewise. Needs duckdb.
"""

import re

import duckdb
from rig import *

view, question = re.findall(
    r"```sql\n(.*?)```", open(os.environ.get("REPO", ".") + "/docs/start/tutorial.md").read(), re.DOTALL
)[:2]
c = Cluster(*SMALL, *INSTANT)
url, file = c.url("query0"), c.dir + "/demo.parquet"
must(url, "PUT", "/v1/trees/t?partitions=1")
f = stream(url, "t")
append(
    url,
    "t",
    [
        node(f, None, ("crash", "lost write")),
        {"id": str(f + 1), "parent": str(f), "events": [{"kind": "crash", "body_base64": "YmFkIP8="}]},
    ],
)
assert run("export", "t", "-o", file, "--url", url)[0] == 0
try:
    duckdb.sql(view.replace("demo.parquet", file))
    groups = duckdb.sql(question.replace("demo.parquet", file)).fetchall()
    print(groups)
except duckdb.Error as error:
    groups = []
    print(str(error)[:120])
verdict(len(groups) != 2, "one body that is not UTF-8 fails the tutorial's query")

"""Only the last node of a long path has a time, and Polars reads the path's JSON Lines with its defaults.

Promise I10: what the command line writes reads back as it is.
Cause: readers guess the fields from the first lines. An export puts nodes with every field first, and a path's order is fixed.

Expected: the time, which the option in docs/reference/limits.md must give. --control gives every node one.
"""

# Limit: Polars misses a field that comes late in the JSON Lines of a path

import polars
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "512MiB")
url, file = c.url("query0"), c.dir + "/path.jsonl"
must(url, "PUT", "/v1/trees/t")
first = stream(url, "t")
nodes = [node(first + n, first + n - 1 if n else None, ("log", "step")) for n in range(1000)]
for timed in nodes if "--control" in sys.argv else nodes[-1:]:
    timed["events"][0]["time"] = 7
append(url, "t", nodes)
status, said = run("path", "t", first + 999, "--format", "jsonl", "-o", file, "--url", url)
assert status == 0, said
advised = polars.read_ndjson(file, infer_schema_length=None).row(-1, named=True)
assert advised["events"][0]["time"] == 7, advised
try:
    last = polars.read_ndjson(file).row(-1, named=True)
except polars.exceptions.PolarsError as error:
    last = {"events": [{}], "error": str(error)}
verdict(last["events"][0].get("time") != 7, f"the last node reads as {last}")

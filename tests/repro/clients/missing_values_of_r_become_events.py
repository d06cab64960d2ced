"""R's `write.csv` quotes all text, and writes a missing value as a bare `NA`. In a file of edges only, with no missing time, `import` exits
with 0, gives each node without events an event of the kind `NA`, and saves `NA` for a missing body. The rows are as R 4 writes them.

Promise: I14 (a file that could mean two things is refused). Here the quotes even say which is meant.
Cause: crates/cli/src/import/source/csv/nulls.rs, `note`, speaks up only if a parent or a time is `NA` too, and is not told which cells are quoted.
Expected: the file is refused, or has one event with an empty body.
--control: `--null NA` is given.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, null = c.url("query0"), ["--null", "NA"] * ("--control" in sys.argv)
with open(f"{c.dir}/edges.csv", "w") as file:
    file.write('"","key","parent_key","kind","body"\n"1","a","r",NA,NA\n"2","b","a","pass",NA\n')
code, said = run("import", "t", file.name, "--roots", "unlisted", *null, "--url", url)
path = None if code else rootline.Client(url).tree("t").path("b")
saved = None if code else rootline.events(path, text=True).select(["kind", "body"]).to_pylist()
print(code, said, saved)
verdict(not code and saved != [{"kind": "pass", "body": ""}], f"the events were saved as {saved}")

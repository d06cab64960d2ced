"""`import` takes whole data rows for "titles above the header", drops them without a word, and exits with 0.

1. Two CSV files are joined with `cat`, and the first has a further column (alone it is refused: "would be lost").
2. A small file has been through `sort`, so its header is in the middle.

Promise: I12, I13, I14 (cli.md: rows come "in any order", the header may be repeated, a malformed row "is named, and nothing is
imported").
Cause: crates/cli/src/import/source/csv/mod.rs, `Table::find`, takes the first of 200 lines that is a valid header. It passes
over all above it, even a header that it has just refused and rows that have the table's own shape.
Expected: each file is refused, or imported whole.
--control: the first file has no further column, and the header stays on top.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []
HEADER = "key,parent_key,kind,body"
chain = lambda name: [f"{name}{i},{name + str(i - 1) if i else ''},log,step {i}" for i in range(150)]
files = {
    "joined": [line + ("" if CONTROL else ",score") for line in [HEADER, *chain("a")]]
    + [HEADER, *chain("b")],
    "sorted": (list if CONTROL else sorted)([HEADER, *chain("fuzz"), *chain("replay")]),
}
for name, lines in files.items():
    open(f"{c.dir}/{name}.csv", "w").write("\n".join(lines) + "\n")
    code, said = run("import", name, f"{c.dir}/{name}.csv", "--url", url)
    nodes = 0 if code else must(url, "GET", f"/v1/trees/{name}")["nodes"]
    print(name, code, said)
    bad += [f"{name}: {nodes} of 300"] if not code and nodes != 300 else []
verdict(bad, "import exited with 0 and left rows out (" + "; ".join(bad) + ")")

"""A path is saved as CSV, opened in a spreadsheet and saved again, which turns each id into `5.22651E+18`, and is imported.

`import` exits with 0. The path of 50 nodes has become one root with 50 events, for good. The same happens with the 15 digits
that a spreadsheet keeps in a column of numbers. In the file of `paths`, sibling crashes become one node with all their events.

Promise: I13 (cli.md: a number "that may have lost digits is refused: from 2^53 on, or shortened as in `1.78E+09`") and I11.
Cause: crates/cli/src/import/source/csv/mod.rs, `Table::emit`, checks for rounded numbers only in an edge list's `key`, not in an
export's `id` and `parent`. source/rows.rs, `PathEnd::parent_of`, looks at `depth` only where the id changes, and
gathered.rs never compares it, so rows of one id and 50 depths are one node.
Expected: the file is refused, or gives the nodes that it had.
--control: the ids are left as they were.
"""

import csv

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
client = rootline.Client(url)
tree, leaf = client.create_tree("t"), None
with tree.writer() as w:
    for step in range(50):
        leaf = w.append(leaf, [("log", f"step {step}")])
with tree.writer() as w:
    root = w.append(None, [("log", "boot")])
with tree.writer() as w:
    crashes = [w.append(root, [("crash", f"bug {number}")]) for number in range(5)]

for name, command, nodes, spelling in (
    ("shown", ("path", "t", leaf), 50, ".5E"),
    ("siblings", ("paths", "t", *crashes), 6, ".14E"),
):
    rows = list(csv.DictReader(run(*command, "--format", "csv", "--url", url)[1].splitlines()))
    for row in [] if "--control" in sys.argv else rows:
        row.update(
            {column: format(int(row[column]), spelling) for column in ("id", "parent") if row.get(column)}
        )
    with open(f"{c.dir}/{name}.csv", "w", newline="") as file:
        sheet = csv.DictWriter(file, rows[0])
        sheet.writeheader()
        sheet.writerows(rows)
    code, said = run("import", name, f"{c.dir}/{name}.csv", "--url", url)
    print(name, rows[-1]["id"], code, said)
    if not code and (saved := client.tree(name).describe().nodes) != nodes:
        bad.append(f"{nodes} nodes were imported as {saved}")
verdict(bad, " and ".join(bad))

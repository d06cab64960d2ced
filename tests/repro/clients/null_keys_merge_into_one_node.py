"""A database writes NULL for missing values. Two rows of its edge list have no key, and it is imported with `--null NULL`.

`import` exits with 0, and the two rows have become one node with the key "NULL". With empty cells the file is refused.

Promise: I13 (a bad row is named, and nothing is imported); cli.md: "`--null NULL` if it is always an empty cell".
Cause: crates/cli/src/import/source/csv/mod.rs, `Table::emit`: the branch for the key comes before the one for `--null`.
Expected: "the key is empty", and no tree.
--control: the two keys are empty cells.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, missing = c.url("query0"), "" if "--control" in sys.argv else "NULL"
with open(c.dir + "/edges.csv", "w") as file:
    file.write(
        f"key,parent_key,kind,body\nroot,NULL,log,boot\n{missing},root,pass,run 1\n{missing},root,crash,run 2\n"
    )
code, said = run("import", "t", c.dir + "/edges.csv", "--null", "NULL", "--url", url)
print(code, said, "" if code else run("search", "t", "--url", url)[1], sep="\n")
verdict(not code, "rows without a key were merged into one node")

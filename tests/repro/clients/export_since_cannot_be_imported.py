"""A tree's export is imported into a copy. The tree grows, and the `export --since` that the first one printed gives the new
nodes. `import` refuses that file. Its advice, `--roots unlisted`, succeeds, and hangs them for good from a false root.

Promises I8 and I11, and docs/reference/cli.md#importing-again: `import` reads what `export` writes, a nightly job may import "just
its new rows", and later exports go by the recorded ids, so that "the target keeps the source's shape".
Cause: `Nodes::link` in crates/cli/src/import/forest.rs seeks an export's parents only in the file, and not in the records.
`advice_on_missing` ignores that the row's depth shows that its parent is no root.
Right: the copy gets the source's shape. The control imports a whole second export.
"""

from rig_clients import *

c, url = small_cluster()
file = f"{c.dir}/nodes.parquet"
must(url, "PUT", "/v1/trees/source")
root = stream(url, "source")
append(url, "source", [node(root, None, ("log", "boot")), node(root + 1, root, ("fault", "partition"))])
since = re.search(r"--since (\S+)`", run("export", "source", "-o", file, "--url", url)[1])[1]
assert run("import", "copy", file, "--url", url)[0] == 0
append(url, "source", [node(root + 2, root + 1, ("crash", "lost write"), key="run-1")])
assert run("export", "source", "-o", file, *([] if CONTROL else ["--since", since]), "--url", url)[0] == 0
code, said = run("import", "copy", file, "--url", url)
print(said)
if "--roots unlisted" in said:
    print(run("import", "copy", file, "--roots", "unlisted", "--url", url)[1])
roots = sum(row["depth"] == 0 for row in nodes_of(url, "copy"))
verdict(
    shape(url, "copy") != shape(url, "source"),
    f"the import ends with {code}, and after any advice the copy has {roots} roots for the source's 1",
)

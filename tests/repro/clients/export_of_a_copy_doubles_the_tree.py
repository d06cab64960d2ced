"""A tree without keys is imported into an archive, and the archive into a working copy. The copy gains a crash, and its export
is imported back. The import ends with 0, and the archive has every node twice for good. It used to add only the crash.

Promise, docs/reference/cli.md#importing-again: a node without a record "counts as saved if its parent does, and has a child with the
same key and events."
Cause: `find` in crates/cli/src/import/target/overlap.rs takes a recorded root for another one if the file has neither its
source's id nor its own. A copy gives all its nodes new ids.
Right: the archive gets the copy's shape, or the file is refused. In the control the root has a key.
"""

from rig_clients import *

c, url = small_cluster()


def carry_over(source, target):
    file = f"{c.dir}/{source}.parquet"
    assert run("export", source, "-o", file, "--url", url)[0] == 0
    code, said = run("import", target, file, "--url", url)
    print(said)
    return code


must(url, "PUT", "/v1/trees/run")
first = stream(url, "run")
root = node(first, None, ("log", "boot"), **({"key": "root"} if CONTROL else {}))
append(url, "run", [root, *(node(first + n, first + n - 1, ("log", f"step {n}")) for n in range(1, 100))])
assert carry_over("run", "archive") == carry_over("archive", "work") == 0
leaf = max(nodes_of(url, "work"), key=lambda row: row["depth"])["id"]
append(url, "work", [node(stream(url, "work"), leaf, ("crash", "lost write"))])
code, saved = carry_over("work", "archive"), count_of(url, "archive")
verdict(
    saved != (100 if code else 101), f"the import ends with {code}, and the archive has {saved} nodes for 101"
)

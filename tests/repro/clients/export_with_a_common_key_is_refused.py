"""A tree has over a million nodes with one key. An export whose root has no key, and whose first key is that one, is imported into it.
Nothing is imported. The same befalls the second run of the import that brought those nodes. 0.5.1 imports the file.

Promise: cli.md (an export "imports to the same keys, parents and events"; "a second run continues an interrupted one").
Cause: crates/cli/src/import/upload.rs, `nodes_with_first_key`, now looks up the first key of any node, where it took only the root's. A look-up
lists at most 1,000,000 nodes, and its `too_large` ends the import, although it serves only to find a twin and to warn.
Expected: exit 0, and two more nodes.
--control: the tree has a thousand nodes with that key.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "2GiB")
url = c.url("query0")


def import_path(steps):
    with open(f"{c.dir}/export.csv", "w") as file:
        file.write("depth,id,parent,key,kind\n0,1,,,boot\n")
        file.writelines(f"{depth},{depth + 1},{depth},step,\n" for depth in range(1, steps + 1))
    return run("import", "t", file.name, "--url", url)


steps = 1000 if "--control" in sys.argv else 1_000_001
code, said = import_path(steps)
assert not code, said
again, other = import_path(steps), import_path(1)
print(again, other, sep="\n")
verdict(again[0] or other[0], f"the same file again exits with {again[0]}, and another with {other[0]}")

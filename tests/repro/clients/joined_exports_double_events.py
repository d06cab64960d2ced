"""Two crashes' paths are saved with `rootline paths`, one file each, and imported together: `cat a b | rootline import`.

The files share their trunk. `import` exits with 0, and every node of the trunk has each of its events twice, for good:
one injected fault has become two. The same happens to a follower's log in which a page was repeated.

Promise: I11 (cli.md: what `paths` writes "imports to the same keys, parents and events"; joined files are accepted, "the
header repeated") and I14 (a file that could mean two things is refused).
Cause: crates/cli/src/import/forest.rs, `Gathered::add`, adds the events of every row with the node's name. In an export
a JSON or Parquet row is a whole node, so a second row with that `id` is the node again and not more events. Only its
parent is compared.
Expected: the trunk has its one fault, or the file is refused.
--control: one `paths` command names both leaves.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
client = rootline.Client(url)
with client.create_tree("t").writer() as w:
    root = w.append(None, [("fault", "disk full")], key="root")
    for key in "ab":
        w.append(root, [("crash", key)], key=key)
for format in ("jsonl", "csv"):
    groups = [["a", "b"]] if "--control" in sys.argv else [["a"], ["b"]]
    with open(f"{c.dir}/joined", "w") as file:
        file.writelines(
            run("paths", "t", *leaves, "--format", format, "--url", url)[1] + "\n" for leaves in groups
        )
    code, said = run("import", format, f"{c.dir}/joined", "--url", url)
    kinds = [] if code else rootline.events(client.tree(format).path("a"))["kind"].to_pylist()
    print(format, code, said, kinds)
    bad += [format] * (not code and kinds != ["fault", "crash"])
verdict(bad, "the events of shared nodes were saved twice, from " + " and ".join(bad))

"""Each night's run begins at a new root, with the same key and event. Its `export --since` is imported into another cluster,
as CSV. The import takes the new root for the last night's, ends with 0, and hangs the new run from the old one.

Promise, docs/reference/cli.md#importing-again: "the target keeps the source's shape." docs/reference/limits.md names this exception.
Cause: text has no room to say that it is a later export, and the exports of two trees with one root's key must be merged.
Right: the copy gets the source's shape, or the import refuses and asks for `--source`. The control adds `--source same`.
"""

from rig_exports import *

mirror, (_, elsewhere), codes = Mirror(), small_cluster(), []
file, since = f"{mirror.cluster.dir}/nodes.csv", []
for ending in (("pass", ""), ("crash", "lost write")):
    mirror.add(mirror.add(None, ("log", "boot"), key="boot"), ending)
    said = run("export", "source", "-o", file, *since, "--url", mirror.url)[1]
    since = ["--since", re.search(r"--since (\S+)`", said)[1]]
    code, said = run("import", "copy", file, *["--source", "same"] * CONTROL, "--url", elsewhere)
    assert code == 0 or not CONTROL and "--source" in said, said
    codes.append(code)
verdict(
    not any(codes) and shape(elsewhere, "copy") != shape(mirror.url, "source"),
    f"the imports end with 0, and the copy has {count_of(elsewhere, 'copy')} of 4 nodes",
)

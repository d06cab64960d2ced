r"""A tree logs the cells of a database, so one body is `\N`, and another has a backslash, as in `a\tb`. `import` refuses the CSV that `export` and
`path` write for it, and first advises `--quoting postgres`, which alters both bodies of the path. Up to 0.6.0 both files were read rightly.

Promise: I11 (what `export`, `paths` and `path` write imports to the same keys, parents and events).
Cause: crates/cli/src/import/source/csv/escapes.rs, `check`, spares an export the doubt about Spark, but not that about `COPY`.
Expected: both files are imported.
--control: no body is `\N`.
"""

import rootline
from rig import *

BODIES = ["N" if "--control" in sys.argv else r"\N", r"a\tb"]
c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url = c.url("query0")
client, wrong = rootline.Client(url), {}
with client.create_tree("t").writer() as writer:
    writer.append(None, [("cell", body) for body in BODIES], key="a")
for command, nodes in {"export": [], "path": ["a"]}.items():
    file = f"{c.dir}/{command}.csv"
    assert run(command, "t", *nodes, "-o", file, "--url", url)[0] == 0
    code, said = run("import", command, file, "--url", url)
    if code or rootline.events(client.tree(command).path("a"), text=True)["body"].to_pylist() != BODIES:
        wrong[command] = said
verdict(wrong, f"our own files did not come back: {wrong}")

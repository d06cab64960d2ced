"""0.8.0 imports an export. The source gains a run whose first step looks like that of an older run, and the new release copies its path. The
copy hangs the run from the older run's step, and records that pair. Each later whole export is then refused for a key with "another parent";
without keys it succeeds, and saves the older run a second time. 0.8.0 also forks wrongly here, but takes the export and saves each node once.

Promise: I12 and I14 (cli.md: "a nightly job may import a file that has grown", and "each node is still saved once").
Cause: crates/cli/src/import/target/pairing.rs, `pair`. One free node on each side is joined and recorded as certain, though a few paths do not show
the source's other siblings, and neither subtree fits into the other.
Expected: the copy is right or refused, and after the whole export the target has the source's shape.
--control: no copy comes between the imports.
"""

# Needs: RELEASE_0_8_0

import rootline
from rig_clients import *

c, url = small_cluster()
file, wrong = f"{c.dir}/export.parquet", []
for source in ("keyed", "keyless"):
    target = f"{source}-copy"
    with rootline.Client(url).create_tree(source).writer() as w:
        root = w.append(None, key="start")
        for name, program in (("run-1", os.environ["RELEASE_0_8_0"]), ("run-2", BIN)):
            booted = w.append(root, [("log", "booted")])
            leaf = w.append(booted, [("crash", name)], key=name if source == "keyed" else None)
            w.wait_durable()
            if name == "run-2" and not CONTROL:
                print(run("copy-paths", source, target, leaf, "--url", url))
            assert run("export", source, "-o", file, "--url", url)[0] == 0
            status = subprocess.call([program, "import", target, file, "--url", url], env=KEYS)
    if status or shape(url, source) != shape(url, target):
        wrong.append(f"{source}: status {status}, and {count_of(url, target)} nodes for the source's 5")
verdict(wrong, "after the whole export, " + "; ".join(wrong))

"""A campaign like that of the guide for simulators is exported and imported into another tree. It grows, and is exported and imported
again. The import succeeds, but saves new nodes below the wrong parents: runs fork from other runs than in the source.

Promise: I12 and I8 (cli.md: "a nightly job may import a file that has grown"). `ancestor`, `diff`, `outcomes` and `under` then answer wrongly,
and a saved parent never changes.
Cause: crates/cli/src/import/target/pairing.rs, `pair` and `propose`. Siblings without keys that have the same events are paired greedily, by
the first descendant that fits. After a wrong guess, nodes are paired "anywhere", so with a node that is not below their parent's partner.
Expected: the copy has the source's shape. That is always possible, since the copy is a part of the source.
--control: the steps have bodies of their own, so no siblings look alike.
"""

# Open: grown export hangs nodes from the wrong twin

import random

import rootline
from rig_clients import *

c, url = small_cluster()
source, rng, checkpoints = rootline.Client(url).create_tree("source"), random.Random(1), []
for night in (1, 2):
    with source.writer() as w:
        checkpoints = checkpoints or [(w.append(None, key="start"), 0)]
        for number in range(200):
            at, clock = rng.choice(checkpoints)
            for step in range(clock + 1, clock + 11):
                kind, blocks = ("fault", 30) if rng.random() < 0.05 else ("log", 1)
                at = w.append(
                    at, [(kind, f"wrote {blocks} blocks" + f" in {night}-{number}" * CONTROL, step)]
                )
            w.append(at, [("pass", "", step)])
            checkpoints.append((at, step))
    file = f"{c.dir}/night-{night}.parquet"
    assert run("export", "source", "-o", file, "--url", url)[0] == 0
    status, said = run("import", "copy", file, "--url", url)
    print(said)
    if status:
        verdict(True, f"the export of night {night} is refused")

ours, theirs = shape(url, "source"), shape(url, "copy")
verdict(
    ours != theirs,
    f"{(theirs - ours).total()} of the copy's {theirs.total()} nodes have a subtree that the source lacks",
)

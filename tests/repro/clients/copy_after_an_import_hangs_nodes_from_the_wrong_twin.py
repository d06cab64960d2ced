"""A tree is exported and imported into another, grows, and is brought up to date by a `copy-paths` of all its nodes. Or some of its paths are
copied first, and then its whole export is imported. Both succeed with the right number of nodes, but save some below the wrong parents.

Promise: I14 and I12 (cli.md: a copy "adds only what the target lacks", and "A node that is already there, as from an import, is recognised").
Cause: crates/cli/src/import/target/pairing.rs, `pair` and `propose`, pair siblings that look alike greedily. An import records no origins, and
`Target::take_turn` does not read a copy's for a file.
Expected: the target has the source's shape. The second step names every node, and the target is a part of the source.
--control: no siblings look alike.
"""

# Open: copy after an import hangs nodes from the wrong twin

import random

import rootline
from rig_clients import *

c, url = small_cluster()
rng, wrong = random.Random(1), []


def grow(tree, ids, count):
    with rootline.Client(url).create_tree(tree).writer() as w:
        for _ in range(count):
            body = rng.choice(["kill", "pause"]) + f" {len(ids)}" * CONTROL
            ids.append(w.append(rng.choice(ids) if ids else None, [("fault", body)]))
    return ids


def succeed(*words):
    status, said = run(*words, "--url", url)
    assert status == 0, said


def export_and_import(source, target):
    succeed("export", source, "-o", f"{c.dir}/all.parquet")
    succeed("import", target, f"{c.dir}/all.parquet")


for number in range(8):
    source, target = f"source-{number}", f"target-{number}"
    ids = grow(source, [], 150)
    if number % 2:
        export_and_import(source, target)
        succeed("copy-paths", source, target, *grow(source, ids, 100))
    else:
        succeed("copy-paths", source, target, *rng.sample(ids, 30))
        export_and_import(source, target)
    if shape(url, source) != shape(url, target):
        wrong.append("a copy after an import" if number % 2 else "an import after a copy")
verdict(wrong, f"{len(wrong)} of 8 targets have another shape than their source: {dict(Counter(wrong))}")

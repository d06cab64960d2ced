"""A job imports a file or copies paths, and closes the tree. When the job is repeated, the import and the copy fail, although they have
nothing to add.

Promise: I12 and I14 (cli.md: "Imports may be interrupted, repeated or run at the same time"; a copy "adds only what the target lacks").
Cause: crates/cli/src/import/target/mod.rs, `Target::add`, opens a stream before it has compared the plan with the tree.
Expected: the status 0, as on an open tree. A file with a new row must still fail.
--control: the trees stay open.
"""

# Open: repeated import fails on a closed tree

import rootline
from rig_clients import *

c, url = small_cluster()
with open(f"{c.dir}/rows.csv", "w") as file:
    file.write("key,parent_key,kind,body\nroot,,log,boot\nleaf,root,crash,disk full\n")
jobs, failed = {"t": ["import", "t", file.name], "kept": ["copy-paths", "t", "kept", "leaf"]}, []
for tree, words in jobs.items():
    assert run(*words, "--url", url)[0] == 0
    if not CONTROL:
        rootline.Client(url).close_tree(tree)
    status, said = run(*words, "--url", url)
    print(status, said)
    failed += [words[0]] * bool(status)
    assert count_of(url, tree) == 2

with open(file.name, "a") as file:
    file.write("late,leaf,verdict,flaky\n")
assert run(*jobs["t"], "--url", url)[0] == (0 if CONTROL else 1)
verdict(failed, f"a repeated {' and '.join(failed)} with nothing to add fail")

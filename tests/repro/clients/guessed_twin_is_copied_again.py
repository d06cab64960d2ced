"""One of two look-alike siblings is copied into `mine`, whose export is imported into `open`. So is a whole export of `night`.
The other sibling then comes through `mine` too, and `open` gets a third one, with status 0.

Promise, docs/reference/cli.md: a copy "adds only what the target lacks".
Cause: `compare_file` in crates/cli/src/import/target/mod.rs must guess among the twins, since `open` knows only the ids in
`mine`. Where that guess is wrong, the records of both trees name one node for both siblings.
Right: `open` has the shape of `night`. The control has `copy-paths` in place of the first file.
"""

from rig_clients import *

c, url = small_cluster()
counts = []
for first in (1, 2):
    night, mine, target = (f"{name}-{first}" for name in ("night", "mine", "open"))
    must(url, "PUT", f"/v1/trees/{night}")
    root = stream(url, night)
    append(url, night, [node(root, None), *(node(root + at, root, ("fault", "kill")) for at in (1, 2))])

    def do(words):
        code, said = run(*words.split(), "--url", url)
        assert code == 0, said
        return next((line for line in said.splitlines() if line.isdigit()), None)

    leaf = do(f"copy-paths {night} {mine} --ids {root + first}")
    for source in (mine, night):
        if CONTROL and source == mine:
            do(f"copy-paths {mine} {target} --ids {leaf}")
        else:
            do(f"export {source} -o {c.dir}/{source}.csv")
            do(f"import {target} {c.dir}/{source}.csv")
    leaf = do(f"copy-paths {night} {mine} --ids {root + 3 - first}")
    do(f"copy-paths {mine} {target} --ids {leaf}")
    counts.append(count_of(url, target))
verdict(counts != [3, 3], f"the targets have {counts} nodes, and not 3 each")

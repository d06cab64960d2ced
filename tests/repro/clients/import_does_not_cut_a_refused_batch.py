"""A file has 5,000 nodes, each with 100 kinds of its own. Its import into nodes with `--memory 64MiB` fails with "send at most
1966 such nodes at once", which no option of `import` can do. 0.8.0 imports it.

Promise I8: `import` reads such a file.
Cause: crates/engine/ingest refuses a batch of the import's usual size. Both writers cut a batch that gets
`too_large`, but crates/cli/src/import/target/upload.rs does not.
Right: all nodes are imported. The control has 100 kinds in all.
"""

import itertools
import string

from rig_clients import *

NODES = 5000
c = Cluster(*SMALL, *INSTANT, "--memory", "64MiB")
url = c.url("query0")
names = map("".join, itertools.product(string.ascii_lowercase, repeat=4))
kinds = itertools.cycle(itertools.islice(names, 100 if CONTROL else None))
with open(f"{c.dir}/coverage.csv", "w") as file:
    file.write("key,parent_key,kind,body\n")
    file.writelines(f"k{row // 100},,{next(kinds)},\n" for row in range(100 * NODES))
code, said = run("import", "runs", file.name, "--null", "", "--url", url)
print(said)
saved = count_of(url, "runs")
verdict((code, saved) != (0, NODES), f"the import ends with {code}, and {saved} of {NODES} nodes are saved")

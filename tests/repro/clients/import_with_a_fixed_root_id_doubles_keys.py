"""Another program writes its tree with the columns of an export. The root's id is always 0, and the other ids are drawn anew for each file.
The second import of the same keys and events saves all but the root again, with status 0 and no warning. 0.8.0 adds nothing.

Promise: I11 (cli.md: "`import` adds only the keys that the tree lacks").
Cause: crates/cli/src/import/target/origins.rs, `pair`. One shared id counts as proof of the same source, so all recorded nodes become `Taken`.
Neither the pairing nor `first_misplaced` in overlap.rs then looks at their keys.
Expected: nothing is added.
--control: the root's id is drawn anew too.
"""

import uuid

from rig_clients import *

c, url = small_cluster()
for _ in range(2):
    root = uuid.uuid4() if CONTROL else 0
    with open(f"{c.dir}/tree.csv", "w") as file:
        file.write(f"depth,id,parent,key,kind,body\n0,{root},,start,log,booted\n")
        file.writelines(f"1,{uuid.uuid4()},{root},run-{number},crash,oops\n" for number in range(10))
    status, said = run("import", "runs", file.name, "--url", url)
    print(said)
    assert status == 0

nodes = count_of(url, "runs")
verdict(nodes != 11, f"the tree has {nodes} nodes for 11 keys")

"""A spreadsheet has rounded the ids of an export's two roots, which have no keys, to one id. `import` saves one node.

Promise: cli.md (an export imports to the same keys, parents and events, or is refused if its ids were rounded).
Cause: crates/cli/src/import/source/csv/ids.rs needs two ids that look rounded. The rows also fit one root with two events.
Expected: two nodes, or the file is refused.
--control: the ids have all their digits.
"""

from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, is_control = c.url("query0"), "--control" in sys.argv
ids = [2253278781595470000 + is_control * last for last in (1, 2)]
with open(f"{c.dir}/events.csv", "w") as file:
    file.write("depth,id,parent,key,kind,body\n" + "".join(f"0,{id},,,log,{n}\n" for n, id in enumerate(ids)))
code, said = run("import", "t", file.name, "--url", url)
print(code, said)
verdict(code == 0 and must(url, "GET", "/v1/trees/t")["nodes"] != 2, "two roots became one")

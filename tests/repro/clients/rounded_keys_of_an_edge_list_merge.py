"""An edge list whose keys are 19-digit ids has been through a spreadsheet, which keeps 15 digits and writes zeros for the rest.

`import` exits with 0. Twenty runs that were forked from one state become one node with twenty events, and no node has its own key.
The same cells under an export's header are refused.

Promise: I13 (a "number that may have lost digits is named, and nothing is imported").
Cause: crates/cli/src/import/source/csv/mod.rs, `emit`, gives `Ids::note` only an export's `id`. An edge list's `key` is checked
only if it has a `.` or a `+`.
Expected: the file is refused.
--control: the keys have all their digits.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, root = c.url("query0"), 1772360123456789012
shown = str if "--control" in sys.argv else lambda number: str(number)[:15] + "0000"
with open(f"{c.dir}/runs.csv", "w") as file:
    file.write(f"key,parent_key,kind,body\n{shown(root)},,log,boot\n")
    file.writelines(
        f"{shown(root + 4194304 + index)},{shown(root)},{'pass' if index else 'crash'},run {index}\n"
        for index in range(20)
    )
code, said = run("import", "t", file.name, "--url", url)
nodes = None if code else rootline.Client(url).tree("t").describe().nodes
print(code, said)
verdict(not code and nodes != 21, f"21 nodes were saved as {nodes}")

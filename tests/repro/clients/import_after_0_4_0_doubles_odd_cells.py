"""0.4.0 has imported files with cells that it read otherwise, and each command is run again with this release.

Promise: importing a file again adds nothing.
Cause: `import` finds a saved node by its key, and 0.4.0 saved another key.
Expected: nothing is added, and a new tree takes the file.
--control: the first import is by this release too.
"""

# Needs: PREVIOUS_ROOTLINE

import uuid

import pyarrow as pa
import pyarrow.parquet as pq
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
first = os.environ["ROOTLINE" if "--control" in sys.argv else "PREVIOUS_ROOTLINE"]
EXPORT = "depth,id,key,kind,time,body,body_base64,parent\n0,1,a,log,,boot,,\n"
ids = pa.array([uuid.UUID(int=n).bytes for n in (1, 2)], pa.uuid())
lists = pa.ListArray.from_arrays([0, 0, 1], ids)
files = {
    "null-time": (EXPORT + "1,2,b,log,-1,x,,1\n", "--null=-1"),
    "null-base64": (EXPORT + "1,2,b,log,,,NULL,1\n", "--null=NULL"),
    "null-key-once": (EXPORT + "1,2,NA,log,,x,,1\n1,2,,log,,y,,1\n", "--null=NA"),
    "null-row": ("key,parent_key\na,NA\nNA,NA\n", "--null=NA"),
    "marked-formula": (EXPORT + "1,2,b,log,,'\ufeff=1,,1\n",),
    "signed-parent": ("key,parent_key\n1,\n2,+1\n", "--roots=unlisted"),
    "tiny-key": ('{"key":"a"}\n{"key":1.5e-20,"parent_key":"a"}\n',),
    "tiny-float": (pa.table({"key": [1.0, 1.5e-20], "parent_key": [None, 1.0]}),),
    "uuid-parents": (pa.table({"key": ids, "parent_key": lists}), "--roots=unlisted"),
    "json-column": (pa.table({"key": pa.array(["1e5", "2"], pa.json_()), "parent_key": [None, "1e5"]}),),
}
for tree, (content, *options) in files.items():
    file = f"{c.dir}/{tree}"
    if isinstance(content, str):
        with open(file, "w", encoding="utf-8") as out:
            out.write(content)
    else:
        pq.write_table(content, file)
    subprocess.run([first, "import", tree, file, "--url", url, *options], env=KEYS, check=True)
    before = must(url, "GET", f"/v1/trees/{tree}")["nodes"]
    code, _ = run("import", tree, file, "--url", url, *options)
    if (nodes := must(url, "GET", f"/v1/trees/{tree}")["nodes"]) != before:
        bad.append(f"{tree}: exit {code}, {nodes} nodes for {before}")
    code, said = run("import", f"new-{tree}", file, "--url", url, *options)
    assert code == 0, said
verdict(bad, "; ".join(bad))

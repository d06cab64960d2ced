"""0.4.0 has imported a file that it misread, and the same command is run again with this release.

Promise: importing a file again adds nothing.
Expected: nothing is added. The tree does not hold the rows as written, so the exit code is not 0. Another tree takes the file, once.
--control: both runs are of this release, and both succeed.
"""

# Limit: the unlisted root 1.0 is taken for the 1 that 0.4.0 saved, so nothing is added but the status is 0
# Needs: PREVIOUS_ROOTLINE

import io

import pyarrow as pa
import pyarrow.parquet as pq
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, CONTROL, bad = c.url("query0"), "--control" in sys.argv, []
first, parquet = BIN if CONTROL else os.environ["PREVIOUS_ROOTLINE"], io.BytesIO()
bodies = [{"e": 1.5, "s": "NaN"}, {"e": float("nan"), "s": ""}, {"e": float("-inf"), "s": None}]
columns = {"key": list("abc"), "parent_key": [None, "a", "a"], "kind": ["k"] * 3, "body": bodies}
pq.write_table(pa.table(columns), parquet)
export = "depth,id,key,kind,body,parent\n0,1,r,k,x,\n"
files = {
    "struct": (parquet.getvalue(),),
    "bare": ('{"key": "a", "kind": "k", "body": "NaN"}\n{"key": "b", "kind": "k", "body": NaN}\n',),
    "listed": ('{"key": "a", "events": [{"kind": "k", "body": NaN}, {"kind": "k", "body": 1}]}\n',),
    "kindless": ('{"key": "a", "body": NaN}\n{"key": "b", "body": NaN, "time": 1}\n', "--kind", "k"),
    "padded": ('key, parent_key, kind, body\na, , k,"  x"\n',),
    "joined": (export + "1,2,a,,,1\n" + export + "1,3,b,,,1\n",),
    "merge": ("key,parent_key,kind\na,,k\nb,,k\nz,a,k\nz,b,k\n", "--first-parent"),
    "unlisted": ("key,parent_key\n1.1,1.0\n", "--roots", "unlisted"),
}
size = lambda tree: must(url, "GET", f"/v1/trees/{tree}")["nodes"]
for name, (content, *options) in files.items():
    with open(f"{c.dir}/{name}", "wb") as file:
        file.write(content.encode() if isinstance(content, str) else content)
    words = (file.name, "--url", url, *options)
    subprocess.run([first, "import", name, *words], env=KEYS, check=True)
    before, (code, said) = size(name), run("import", name, *words)
    print(name, code, said)
    if size(name) != before or bool(code) == CONTROL:
        bad.append(f"{name}: exit {code}, {size(name)} nodes for {before}")
    if any(run("import", f"new-{name}", *words)[0] for _ in range(2)) or size(f"new-{name}") != before:
        bad.append(f"{name}: a new tree does not take it once")
verdict(bad, "; ".join(bad))

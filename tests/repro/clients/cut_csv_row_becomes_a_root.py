"""A CSV export is cut inside its last row, as by a full disk or a broken pipe, and is imported.

The row has 6 cells under a header of 8. `import` exits with 0, and saves the crash as a root of its own, with half its message.
An edge list whose last column is not `body` is taken too, and loses the end of its last body and that event's time.

Promise: I13 (cli.md: "a malformed row ... is named, and nothing is imported") and I11.
Cause: crates/cli/src/import/source/csv/mod.rs, `check_length`, refuses a short row only if it lacks `key`, `parent_key` or
`body`. An export's `parent` is its last column and is not among those, nor are `body_base64` and `time`.
Expected: the file is refused.
--control: the files are whole.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
client = rootline.Client(url)
with client.create_tree("t").writer() as w:
    fault = w.append(w.append(None, [("log", "boot")]), [("fault", "slow disk")])
    w.append(fault, [("crash", "lost 3136 writes", 9)], key="run-1")
files = {
    "export": run("paths", "t", "run-1", "--format", "csv", "--url", url)[1] + "\n",
    "edges": "key,parent_key,kind,body,time\na,,log,boot,1\nb,a,fault,slow disk,2\nrun-1,b,crash,lost 3136 writes,9\n",
}
for name, text in files.items():
    with open(f"{c.dir}/{name}.csv", "w") as file:
        file.write(text if "--control" in sys.argv else text[: text.index("36 writes")])
    code, said = run("import", name, f"{c.dir}/{name}.csv", "--url", url)
    last = None if code else rootline.events(client.tree(name).path("run-1"), text=True).to_pylist()[-1]
    print(name, code, said, last)
    if last and (last["depth"], last["body"], last["time"]) != (2, "lost 3136 writes", 9):
        bad.append(f"from the {name}, the crash is at depth {last['depth']} and says {last['body']!r}")
verdict(bad, "; ".join(bad))

"""A file has `time` and `body`, and also a log tool's own `_time` or `_body`. It is refused for having two such columns, so
the user adds `--columns skip=_time`.

`import` exits with 0, and has left out `time` as well: no event has a time, or with `skip=_body` a body, for good.

Promise: I12 (keys, kinds and bodies are stored byte for byte) and I14 (cli.md: nothing is left out unless it is named).
Cause: crates/cli/src/import/source/header.rs. `is_same` compares only letters and digits, and `meaning` and `refuse_unknown`
apply one item of `--columns` to every column that it matches so, even where one has exactly that name.
Expected: only the column of that very name is left out, or the file is refused.
--control: the further column is named `extra`.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
for column in ("time", "body"):
    further = "extra" if "--control" in sys.argv else f"_{column}"
    with open(f"{c.dir}/runs.csv", "w") as file:
        file.write(f"key,parent_key,kind,time,body,{further}\na,,crash,480,disk full,other\n")
    code, said = run("import", column, f"{c.dir}/runs.csv", "--columns", f"skip={further}", "--url", url)
    events = None if code else rootline.Client(url).tree(column).path("a")["events"][0].as_py()
    print(further, code, said, events)
    if not code and events != [{"kind": "crash", "time": 480, "body": b"disk full"}]:
        bad.append(f"skip={further} also left out {column}")
verdict(bad, " and ".join(bad))

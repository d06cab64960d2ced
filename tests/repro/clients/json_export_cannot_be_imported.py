"""A node holds two memory dumps of 3 MiB of zeros, far within the limits. Its tree is exported as JSON Lines and as JSON.

`import` refuses both files whole, so such an archive cannot be restored. Any node of over 32 MiB of text does the same.

Promise: I11 (cli.md: what `export` writes, "in any format but text ... imports to the same keys, parents and events").
Cause: crates/cli/src/import/source/mod.rs, `ROW_BYTES`, has room for one escaped body. In these formats a row is a whole node,
which may have 64 MiB, and six times that when escaped (source/json.rs, `read_lines` and `read_items`).
Expected: both files import.
--control: the dumps are of the letter x.
"""

import rootline
from rig import *

c = Cluster(*SMALL, *INSTANT, "--memory", "1GiB")
url, bad = c.url("query0"), []
with rootline.Client(url).create_tree("t").writer() as w:
    w.append(None, [("dump", (b"x" if "--control" in sys.argv else b"\0") * (3 << 20))] * 2)
for format in ("jsonl", "json"):
    exported = run("export", "t", "-o", f"{c.dir}/t.{format}", "--url", url)[0]
    code, said = run("import", format, f"{c.dir}/t.{format}", "--url", url)
    print(format, exported, code, said[-110:])
    bad += [format] * bool(code and not exported)
verdict(bad, "import refuses the program's own export as " + " and ".join(bad))

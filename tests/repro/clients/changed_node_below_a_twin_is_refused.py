"""An export is imported, one body of a node without a key is corrected in it, and it is imported again. If that node lies below one of two
siblings that look alike, the file is refused: "No record says which is which". Their ids are recorded and unchanged, and the advice, to import a
whole export, is what has just failed. 0.8.0 adds the changed node.

Promise: limits.md ("A node without a key has changed since an earlier import: it is added as a new node, with all that is below it").
Cause: crates/cli/src/import/target/origins.rs, `pair`. One id that disagrees makes it pass over the whole record, however many random ids agree.
Expected: one node is added.
--control: the siblings differ.
"""

from pathlib import Path

import rootline
from rig_clients import *

c, url = small_cluster()
with rootline.Client(url).create_tree("source").writer() as w:
    root = w.append(None, key="start")
    for body in ("disk full", "tiemout"):
        w.append(w.append(root, [("log", "booted" + "." * len(body) * CONTROL)]), [("crash", body)])
file = Path(c.dir, "export.jsonl")
assert run("export", "source", "-o", file, "--url", url)[0] == 0
assert run("import", "copy", file, "--url", url)[0] == 0

file.write_text(file.read_text().replace("tiemout", "timeout"))
status, said = run("import", "copy", file, "--url", url)
verdict((status, count_of(url, "copy")) != (0, 6), f"the second import ends with {status}: {said}")

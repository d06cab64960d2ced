"""Runs are numbered in hexadecimal, and each night's file has only the new ones. The second is refused, since its key `1e0`
is taken for the saved `1`. No option lets it in.

Promise I11, and docs/reference/cli.md#importing-again: a nightly job may import "just its new rows". 0.8.0 imports both files.
Cause: `other_spellings` in crates/cli/src/import/target/respelled.rs reads any text that parses as a float as a number.
Right: the tree has all 513 nodes. The control numbers the runs in decimal.
"""

from rig_import import *

form = "d" if "--control" in sys.argv else "x"
for runs in range(256), range(256, 512):
    rows = "".join(f"{run:{form}},root,pass,ok\n" for run in runs)
    saved = imported("runs", f"key,parent_key,kind,body\nroot,,log,boot\n{rows}".encode())
verdict(len(saved or ()) != 513, "the second night's file is refused")

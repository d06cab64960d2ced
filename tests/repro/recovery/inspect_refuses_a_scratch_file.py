"""`rootline inspect` is given a sound scratch file of a pruning.

Promise: it prints any stored object.
Cause: such a file has no magic number, and crates/engine/src/format/inspect.rs does not know it.
Expected: it exits with 0."""

# Open: inspect refuses a scratch file

from pathlib import Path

from rig_recovery import *

bucket = Path(__file__).resolve().parents[3] / "crates/engine/tests/formats/buckets/v8-release"
code, said = show("inspect", str(min(bucket.glob("trees/*/pruning/*"))))
verdict(code != 0, f"inspect says: {said}")

"""One crash with a history of small objects, 3.8 MB of JSON, takes a query node far beyond its `--memory`.

Promise M1: a node keeps to `--memory`, and a quarter more is enough for a hard limit.
Cause: `readable` in crates/protocol/src/signature/rules.rs does not cut JSON, and `json::summary` parses all of it into
a `Value`, which takes some 700 bytes for each object.
Right: the node stays under 320 MiB, as at a803c6be. In the control the history is one text of the same length.
"""

import json

from rig import INSTANT, SMALL, verdict
from rig_door import anonymous_peak
from rig_triage import CONTROL, Site

MEMORY = 256
site = Site(*SMALL, *INSTANT, "--memory", f"{MEMORY}MiB")
history = "step 1 is ok. " * 270_000 if CONTROL else [{"w": {"x": at % 10}} for at in range(270_000)]
site.night("raft", json.dumps({"error": "two leaders", "history": history}, separators=",:"))
assert "two leaders" in site.do("bugs", "raft")
peak = anonymous_peak(site.cluster, "query0")
verdict(peak > 1.25 * MEMORY, f"one crash took the query node to {peak} MiB of --memory {MEMORY}MiB")

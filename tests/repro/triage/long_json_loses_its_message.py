"""A crash is JSON of over 64 KiB, with the error first and a log after it. The signature is the end of the log, so all such
crashes are one bug, although the error lies in the first 32 KiB, which are said to be read.

Promises T3 and T4: of JSON, a signature keeps the text fields.
Cause: `ends` in crates/protocol/src/signature/rules.rs leaves two lines that are no JSON. `log::worst_lines` finds a level
such as INFO in each, and takes the last.
Right: two errors are two bugs. In the control the log is shorter.
"""

import json

from rig_triage import CONTROL, judge

LOG = [f"INFO step {step} done" for step in range(2000 if CONTROL else 5000)]


def with_log(log):
    return lambda error, n: json.dumps({"error": error, "seed": n, "log": log})


ERRORS = "an entry is lost", "two leaders in one term"
judge([("a list of lines", with_log(LOG), *ERRORS), ("one text", with_log("\n".join(LOG)), *ERRORS)])

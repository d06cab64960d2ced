"""A bug's text is cut at 1,024 bytes before it is hashed, so a long message loses its function, and a long
JSON field pushes out the message. The bodies have under 3 KiB.

Promises T3 and T4: a signature keeps the message and the function. The only stated limit is 64 KiB of the
body.
Cause: `Rules::text` in crates/protocol/src/signature/rules.rs clips the whole text, and not each of its
parts.
Right: the two bugs are apart, as in the control, whose texts are short.
"""

# Open: long text merges bugs

import json

from rig_triage import CONTROL, java, judge

WORDS = ["owner", "region", "status", "amount", "currency", "ledger", "period", "origin", "target", "remark"]
COLUMNS = [f"{first}_{second}" for first in WORDS for second in WORDS][: 3 if CONTROL else None]
QUERY = f"select {', '.join(COLUMNS)} from accounts"


def exception(own, n):
    return java(f"java.sql.SQLException: could not run {QUERY}", [f"sim.Bank.{own}"], n)


def logged(message, n):
    return json.dumps({"message": message, "command": QUERY, "seed": n})


judge(
    [
        ("a long message", exception, "transfer", "audit"),
        ("a long field", logged, "the balance is negative", "a committed row is missing"),
    ]
)

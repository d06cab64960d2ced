"""A JSON crash loses the text that names its failure if that is in a field `log` or `data`, or in a list.

Promises T3 and T4: a JSON object keeps its text fields, except those that say where or when it happened.
Cause: in crates/protocol/src/signature/json.rs, `is_circumstance` also names `log`, `data` and others, whose
text is kept only if it has three plain words. `describe` drops lists, but for the first item under a few
names.
Right: two failures are two bugs, whatever the host and the seed. The control has the text in `message`.
"""

# Open: json drops the field that names the bug

import json

from rig_triage import CONTROL, judge


def crash(fields):
    def report(text, n):
        telling = {"message": text} if CONTROL else fields(text)
        return json.dumps({"type": "failure", "host": ["alder", "birch"][n % 2], "seed": n, **telling})

    return report


NAMES = "ElectionSafety", "LogMatching"
judge(
    [
        ("log", crash(lambda text: {"log": text}), "panic: double vote", "fatal: checksum mismatch"),
        ("data", crash(lambda text: {"data": f"{text} violated"}), *NAMES),
        ("within data", crash(lambda text: {"data": {"property": text}}), *NAMES),
        (
            "a list",
            crash(lambda text: {"failed_checks": [text]}),
            "two leaders were elected",
            "a committed entry was lost",
        ),
    ]
)

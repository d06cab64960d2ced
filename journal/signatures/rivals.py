"""Simpler signatures, on the output of real_reports.py: `rivals.py REPORTS.jsonl`."""

import json
import re
import sys
from collections import Counter, defaultdict


def digits(text):
    return re.sub(r"\d+", "N", text)


def hexadecimal(text):
    return digits(re.sub(r"\b(0x)?[0-9a-f]*\d[0-9a-f]*\b", "N", text))


METHODS = {
    "the body": lambda body: body,
    "the body, digits masked": digits,
    "the body, hex and digits masked": hexadecimal,
    "the first line, hex and digits masked": lambda body: hexadecimal(body.strip().split("\n")[0]),
    "the first two lines, the same": lambda body: hexadecimal(" ".join(body.strip().split("\n")[:2])),
}

with open(sys.argv[1]) as file:
    reports = [json.loads(line) for line in file]
for name, method in METHODS.items():
    groups = defaultdict(set)
    for report in reports:
        groups[method(report["body"])].add(report["key"].split("/")[0])
    spread = Counter(bug for bugs in groups.values() for bug in bugs)
    joined = {bug for bugs in groups.values() if len(bugs) > 1 for bug in bugs}
    right = sum(count == 1 and bug not in joined for bug, count in spread.items())
    print(f"| {name} | {len(groups)} | {len(joined)} | {right} |")

"""Splits a profile of ingest nodes by what each sample's stack works for."""

import re
import subprocess
from collections import Counter

# The first that matches counts.
PARTS = {
    "faults": "exc_page_fault",
    "merge": "engine::compact::|lsm::scan|run_writer|excerpt|driftsort",
    "compress": "pack_each|pack_events|contents::pack\\b",
    "blocks": "Draft::encode",
    "pieces": "Pieces::(make|commit|try_commit)|FileWriter|quicksort",
    "decode": "protocol::(append|arrow|compact_batch)::",
    "link": "build::build",
    "parents": "parents::|bundles::|answer_peer|peers::|axum::middleware.*Node::answer",
    "store": "engine::store::|object_store|hyper::client",
    "engine": "Node::append",
    "sockets": "do_syscall.*Connections::",
    "http": "Connections::",
    "threads": "",
}


def split(profile, total):
    script = ["perf", "script", "-i", profile, "-F", "ip,sym"]
    stacks = subprocess.check_output(script, text=True).strip().split("\n\n")
    stacks = [[frame.split(None, 1)[-1] for frame in stack.strip().splitlines()] for stack in stacks]
    parts = Counter(
        next(part for part, pattern in PARTS.items() if re.search(pattern, " ".join(stack)))
        for stack in stacks
    )
    leaves = Counter(stack[0][-28:] for stack in stacks if stack).most_common(16)
    shares = [(part, parts[part]) for part in PARTS] + leaves
    return ", ".join(f"{name} {total * count / len(stacks):.2f}" for name, count in shares)

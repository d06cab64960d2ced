"""judge.py PROGRAM FOLDER SEED... imports each campaign, and compares `causes` with the truth. Needs a cluster at ROOTLINE_URL."""

import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

program, folder, *seeds = sys.argv[1:]


def ask(*arguments):
    return json.loads(subprocess.check_output([program, *arguments, "--format", "json"]))


score = Counter()
for seed in seeds:
    tree = f"raft-{seed}"
    subprocess.run([program, "import", tree, f"{folder}/t{seed}.csv"], check=True, capture_output=True)
    plan, *crashes = Path(f"{folder}/t{seed}.truth").read_text().splitlines()
    truth = Counter(" ".join(sorted(crash.split()[1:])) for crash in crashes)
    print(f"seed {seed}: {plan} {dict(truth)}")
    named = set()
    for bug in ask("bugs", tree)["bugs"]:
        began = time.monotonic()
        found = ask("causes", tree, bug["signature"])
        print(
            f"  {bug['count']} {bug['text'][:50]}: {found['unexplained']} unexplained, {time.monotonic() - began:.1f} s"
        )
        for cause in found["causes"]:
            faults = " ".join(sorted(event.split()[0] for event in cause["events"]))
            named.add(faults)
            details = {name: cause[name] for name in ("crashes", "unrelated", "within", "same_target")}
            print(f"    {'right' if faults in truth else 'WRONG'} {faults} {details}")
    due = {faults for faults, count in truth.items() if count >= 30}
    print("  missed:", due - named, flush=True)
    score.update(planted=len(due), found=len(due & named), wrong=len(named - truth.keys()))
print(dict(score))

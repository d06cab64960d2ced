"""Upgrades a project of 0.9.0 by the changelog's steps, and compares what 0.9.0's command line says before and after.

ROOTLINE=target/debug/rootline RELEASE_0_9_0=rootline-0.9.0 PYTHONPATH=tests/repro \
    python/.venv/bin/python journal/aim-at-the-upgrade.py
"""

import difflib
import json
import os
import random
import subprocess
import time
from pathlib import Path

import rig_site
from rig import BIN, KEYS, verdict, wait_for
from rig_site import FLAWS, Site, expect, say

OLD, site, dice = os.environ["RELEASE_0_9_0"], Site(), random.Random(1)
NODES = ["query0", "ingest0", "ingest1", "compact0"]
TREES = ["p-open", "p-closed", "p-pruned", "p-twice", "p-restored", "p-copy", "p-empty"]
BACKUPS = ["--backups", "s3://backups/old"]
rig_site.TOKENS["ROOTLINE_APPEND_TOKEN"] = "team name=team trees=p-open,p-c*"


def cli(*words, program=OLD, token="admin", code=0):
    env = KEYS | {"ROOTLINE_URL": site.urls["query0"], "ROOTLINE_TOKEN": token, "ROOTLINE_PATH_CACHE": "off"}
    done = subprocess.run([program, *map(str, words)], env=env, capture_output=True, text=True, check=False)
    expect(code in (None, done.returncode), (words, done.returncode, done.stderr))
    return done.returncode, done.stdout, done.stderr


def edges(name, count, first=0):
    rows = ["key,parent_key,kind,body"]
    for n in range(first, first + count):
        parent = (
            "" if n == 0 else f"n{n - 1 if dice.random() < 0.995 else dice.randrange(max(0, n - 900), n)}"
        )
        kind = dice.choices(["log", "fault", "pass", "crash"], [970, 20, 8, 2])[0]
        crash = dice.choice([f"no quorum for {dice.choice(['bob', 'eve'])}", f"disk full at {n}", "bad term"])
        rows.append(f"n{n},{parent},{kind},{crash if kind == 'crash' else f'{kind} {n % 7}'}")
    Path(site.dir, name).write_text("\n".join(rows) + "\n")
    return Path(site.dir, name)


def answers(program=OLD):
    found = {}

    def ask(*words, **more):
        code, out, err = cli(*words, program=program, code=None, **more)
        lines = out.splitlines()
        found[words, str(more)] = [f"exit {code}", *(sorted(lines) if words[0] == "export" else lines)]
        found[words, str(more)] += err.splitlines() if code else []
        return out

    ask("trees", token="team")
    for tree in TREES:
        ask("export", tree, "-o", "-", "-f", "csv")
        ask("rules", tree)
        ask("counts", tree, token="team")
        ask("search", tree, "-k", "crash", "-f", "csv")
        ask("bugs", tree, "--against", "p-pruned", "--fail-on", "new")
        ask("bugs", tree, "--against", "p-closed", "--fail-on", "new")
        ask("key", tree, "n0")
        bugs = json.loads(ask("bugs", tree, "-f", "json") or '{"bugs": []}')["bugs"]
        for bug in bugs:
            leaf = bug["newest"]
            ask("causes", tree, bug["signature"])
            ask("path", tree, leaf, "-f", "csv")
            ask("path", tree, leaf, "-k", "fault", "--last", 9, "-f", "csv")
            ask("outcomes", tree, leaf, "-k", "crash,pass")
            ask("diff", tree, leaf, bugs[0]["shallowest"], "-k", "fault")
    return found


def compare(name, before, after):
    for words in before:
        changes = list(difflib.unified_diff(before[words], after.get(words, []), n=0, lineterm=""))
        expect(not changes, (name, words, [line[:200] for line in changes[2:8]]))
    say(f"{name}: {len(before)} answers")


site.start(OLD, *NODES)
for tree in TREES[:5]:
    cli("import", tree, edges(tree + ".csv", 30_000))
rig_site.must(site.urls["query0"], "PUT", "/v1/trees/p-empty", headers=rig_site.AUTH)
cli("rules", "p-open", "--mask", "bob|eve")
bugs = json.loads(cli("bugs", "p-restored", "-f", "json")[1])["bugs"]
cli("mark", "p-restored", bugs[0]["signature"], "--status", "fixed")
cli(
    "mark", "p-open", bugs[1]["signature"], "--status", "known", "--link", "https://t.example/1", token="team"
)
cli("copy-paths", "p-open", "p-copy", "n29000", "n15000")
for tree in TREES[1:4]:
    cli("close", tree)
expect(site.do(OLD, "backup", "--all", *BACKUPS)[0] == 0, "backup")
cli("prune", "p-pruned", "--keep", "crash", "--yes")
cli("prune", "p-twice", "--keep", "crash,pass", "--yes")
cli("prune", "p-twice", "--keep", "crash", "--yes")
cli("drop", "p-restored", "--yes")
expect(site.do(OLD, "restore", "p-restored", *BACKUPS)[0] == 0, "restore")
cli("import", "p-brief", edges("brief.csv", 10))
cli("retain", "p-closed", "--after", "30d", "--keep", "crash", "--yes")
time.sleep(30)
before = answers()
say(cli("status")[1])
cli("retain", "p-brief", "--after", "20s", "--drop", "--yes")
expect(site.do(OLD, "backup", "--all", *BACKUPS)[0] == 0, "backup")
site.stop(*NODES)

site.start(BIN, *NODES)
compare("upgraded", before, answers())
time.sleep(50)
say(cli("trees", "--long")[1], cli("status")[1], cli("status", "p-open")[1], cli("describe", "p-open")[1])
expect("p-brief" in cli("trees")[1], "a held policy has acted")
cli("retain", "--all", "--resume", program=BIN)
expect(wait_for(lambda: "p-brief" not in cli("trees")[1], 120, 2), "a resumed policy has not acted")
compare("later", before, answers())
for program in OLD, BIN:
    say(cli("copy-paths", "p-open", "p-copy", "n29000", "n15000", program=program, code=None))
    say(cli("import", "p-open", Path(site.dir, "p-open.csv"), program=program))
compare("imported and copied again", before, answers())
for tree in TREES:
    expect(site.do(BIN, "verify", tree)[0] == 0, f"verify {tree}")
site.stop(*NODES)

for name, program in ("back", OLD), ("forth", BIN), ("updated", BIN):
    if name == "updated":
        expect(site.do(BIN, "backup", "--all", *BACKUPS)[0] == 0, "backup")
    expect(site.do(program, "restore", "--all", *BACKUPS, prefix=name)[0] == 0, name)
    site.start(program, *NODES, prefix=name)
    compare(name, before, answers())
    site.stop(*NODES)
code, said = site.do(BIN, "restore", "p-twice", "--before-pruning", *BACKUPS, prefix="whole")
expect(code == 0 and "30000 nodes" in said, said)
verdict(FLAWS, f"{len(FLAWS)} flaws")

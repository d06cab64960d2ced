"""Backups by 0.8.0 are restored after the upgrade. One brings back a rule that was removed before the upgrade. Another goes to
a store whose project has some other rule, and its own is left out.

Promise T8, and docs/guides/triage.md#projects: a restore adds the rules that the store lacks, and undoes no later change.
Cause: crates/engine/base/src/format/old/project.rs turns an emptied list into no entry at all. `ProjectRecord::merge` in
crates/engine/base/src/format/project.rs takes rules without a time only if their scope has no entry, even a timed one of another rule.
Right: the removed rule stays away, and the saved one arrives. The control removes after the upgrade, and adds after the restore.
"""

# Needs: RELEASE_0_8_0

import os

import rig
from rig_store import Node
from rig_triage import CONTROL, Site

NEW, rig.BIN = rig.BIN, os.environ["RELEASE_0_8_0"]
site, MASK = Site(), r"user \w+"
store = site.cluster.url("store0")


def do(*words):
    code, said = rig.run(*words)
    assert code == 0, said
    return said


def copy(verb, tree, prefix=""):
    stores = ("--store", f"s3://rootline{prefix}", "--backups", "s3://rootline/backups")
    do(verb, tree, *stores, "--endpoint", store)


for tree in "raft-1", "wal-1":
    site.night(tree, "denied to user ann", "denied to user bob")
    site.do("rules", tree, "--mask", MASK)
    copy("backup", tree)
if not CONTROL:
    site.do("rules", "raft-1", "--remove", 1)

rig.BIN, nodes = NEW, ("ingest0", "query0", "compact0")
for name in nodes:
    site.cluster.stop(name, 15)
for name in nodes:
    site.cluster.procs[name]["command"][0] = NEW
    site.cluster.start(name)

if CONTROL:
    site.do("rules", "raft-1", "--remove", 1)
assert MASK not in site.do("rules", "raft-1")
rig.must(site.url, "DELETE", "/v1/trees/raft-1")
copy("restore", "raft-1")
wrong = ["a removed rule is back"] * (MASK in site.do("rules", "raft-1"))

other = Node("ingest", "s3://rootline/other", store).url
rig.must(other, "PUT", "/v1/trees/wal-2")
if CONTROL:
    copy("restore", "wal-1", "/other")
do("rules", "wal-2", "--keep", r"HTTP \d+", "--url", other)
if not CONTROL:
    copy("restore", "wal-1", "/other")
wrong += ["a saved rule is missing"] * (MASK not in do("rules", "wal-1", "--url", other))
rig.verdict(wrong, "after a restore, " + " and ".join(wrong))

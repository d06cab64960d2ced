# A young partition's damaged manifest had no remedy

- **Found by** a tester of recovery, a model.
- **Showed as** status 1 from `verify --repair` and `recover` after one flipped bit, although the log had every node.
- **Cause.** The rebuilding stopped if the store listed a manifest.
- **Fix.** Both commands set one that fails its checksum aside, and replace that very version. Nodes do not.
- **Cost.** None.
- **Test.** The script `recovery/repair_leaves_a_damaged_young_manifest`.

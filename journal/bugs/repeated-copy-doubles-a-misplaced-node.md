# A repeated copy doubles a node that 0.8.0 had misplaced

**Found by:** the tester of the clients' fixes, a model.

**How it showed.** After the upgrade, the same `copy-paths` saved a crash again, with no warning.

**Cause.** The [new pairing](../telling-twins-apart.md) dropped a recorded pair whose parents differ. I had listed that as a cost, and overlooked the keys.

**Fix.** A record of the copy's own source counts wherever the node hangs.

**Cost.** The node stays below the twin that 0.8.0 chose.

**Tests.** The script `copy_repeated_after_0_8_0_doubles_keys`.

# After a killed recovery, the levels answered with nodes that were given up

- **Found by** a tester of the fix for merged orphans, a model.
- **Showed as** a path with the wrong root and 16,000 nodes that were given up, after a stream had taken their ids again.
- **Cause.** Only the command's last step deleted the levels, and a node could thaw the tree without it. I had seen that gap, and wrongly trusted writers to open new streams. A named stream does not.
- **Fix.** The levels go before the swaps, and again in the thaw of a thinned partition, whoever does that. This replaces a comparison of clocks.
- **Test.** The script `recovery/killed_recovery_leaves_orphans_in_the_levels`.

# The first recovery that kept survivors had six holes

Two testers of the fixes, both models, found them within half an hour of [that change](../keeping-what-survives.md). None was released. The scripts are in `recovery/`.

| showed as | cause | fix | script |
|---|---|---|---|
| One run over several trees lost the survivors of all but one, also with status 0 | The command gave each tree the same seed, and so the same log. A slot that was taken passed for the recovery's own. No story recovered two trees with one environment | The seed includes the tree's name, and the log's first slot is read back | `recover_of_several_trees_gives_up_their_survivors`, `recover_of_several_trees_mixes_their_nodes` |
| After a killed recovery and the later loss of a manifest, sound nodes were given up | The search of all logs took the killed one's pieces for history | They count only if a manifest or a receipt names their epoch | `killed_recovery_is_taken_for_history` |
| A whole stream was given up for the slot with its opening | Nothing showed where it began | If acknowledged slots are lost, it begins at its first stored node. Earlier ids are then not its own, so no seal vouches for them | `recover_gives_up_a_stream_for_its_opening` |
| With `--auto-recover`, appends were refused for 30 s | The node stops for its own cut, before it thaws the tree | A node takes a frozen manifest for a loss, and so finishes the recovery | `auto_recovery_leaves_the_tree_frozen` |
| A rewrite of 800 pieces outlasted the freeze, and began again | It read one piece at a time | It reads 32 of each of 8 partitions. The seal is still not renewed, so a longer one needs the nodes stopped | `long_recovery_never_ends_beside_a_writer` |
| One denied snapshot made `restore --all` restore nothing | The sorting by age passed the error on | That tree goes last | `restore_all_stops_at_one_denied_snapshot` |

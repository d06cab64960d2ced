# Commands for all trees stopped early or succeeded wrongly

- **Found by** a tester of recovery, a model.
- **Showed as** `backup --all | head` with status 0 after one of three trees; a `recover` that ended at a tree which had just been dropped; and one that exited with 0 and no output under a mistyped prefix.
- **Cause.** A failure to print was an error, and the program takes a broken pipe for success. `recover` had a loop of its own, which ended at any error but `corrupt` and took no trees for none that are damaged.
- **Fix.** The three commands share one loop, which ignores failures to print and goes on past any tree. `recover` fails where it finds neither a tree nor the store's marker.
- **Cost.** None.
- **Tests.** The scripts `recovery/closed_pipe_hides_a_failed_backup`, `recovery/recover_stops_at_a_dropped_tree` and `recovery/recover_succeeds_in_the_wrong_place`.

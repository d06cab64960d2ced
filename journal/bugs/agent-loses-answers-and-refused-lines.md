# Small losses at the agent's edges

**Found by** testers, which are models.

| how it showed | cause | fix | test |
|---|---|---|---|
| 2,960 waits got no answer on a non-blocking pipe | `EAGAIN` was taken for a reader that had left | The write is tried again, and so is such a read. Other errors fail the exit status | `every_wait_is_answered_on_an_output_that_does_not_block` |
| The agent did not start while a gateway answered 404 | Only a process that has had an answer takes that for an outage | So does an agent whose spool has reached its tree. A wrong URL then acts like a wrong port | `a_spool_that_has_reached_its_tree_starts_behind_a_gateway_without_nodes` |
| A refused line of 8 MiB was kept as 36 MiB, too long to be sent again | Zero bytes are UTF-8, and take six bytes each as text | Each body gets its shorter spelling, in the C header too | `a_late_parent_fails_the_wait_and_only_the_user_gives_its_children_up`, and `header.c` |
| 740 of 124,900 refused lines were in no file after `mv` to another file system | Lines came between its copy and its deletion | See below | `lines_that_are_added_between_the_copy_and_the_deletion_of_a_move_are_kept` |

A write to `refused.jsonl` now counts only if the file still has its name afterwards. That makes a rename exact, and the manual's command renames.

Nothing shows how much a copy has read. So after a deletion, the lines of the last second are written again. The tester's script then lost none of 163,680. It is a guess by time: a `mv` that pauses for longer before it deletes can still lose lines, and some lines come twice.

# A sound copy was `corrupt` after a failover

**Found by.** The testers of 0.8.0, models, as N6.

**How it showed.** A slot that was on its way landed in the replica behind a gap, and the tree needed `recover`. So it did if an owner lived through a short rollback.

**Cause.** The late slot vouches for all before it. And the owner wrote the ends of its logs into its witness in the older copy.

**Fix.** A whole record of acknowledgements overrules slots and fences, and witnesses no longer hold ends. [The design](../sections-of-the-record.md#late-slots) has the argument.

**Cost.** A short rollback is now reported as a long one is: by the nodes' exits, and no longer by `corrupt`.

**What stays.** Whatever shows a loss can itself land late, and the copy then has the very bytes of a store that has lost acknowledged appends. A reader that served one would serve the other. That is so for a record whose key's last write the copy has, and for a partition's first receipt or run file (`stored/late_upload_corrupts_an_empty_partition`). I began to let a run's file with no manifest pass for a late one, and stopped: a partition that has nothing else would read as empty after the loss of its manifest.

**Tests.** `last_slots::a_late_slot_leaves_a_sound_copy_readable`. These now demand a copy that needs no recovery: `a_copy_of_a_slot_that_lands_a_second_time_…`, `a_slot_that_lands_a_second_time_before_a_child_…`, `overtaken_deletes_cost_a_copy_…`, `an_owner_merges_nothing_from_memory_…`, and the scripts `stored/busy_commit_after_a_short_restore`, `quiet_commit_overtaken_by_a_short_restore` and `commit_outlives_its_parent_in_a_restore`.

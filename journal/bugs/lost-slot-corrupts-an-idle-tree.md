# A lost slot made a tree `corrupt` that had nothing in it

**Found by.** A tester of the log, a model.

**How it showed.** A tree that had appended nothing in or after a log's lost slots needed `recover`.

**Cause.** Only a later piece's number could show that the lost slots held nothing of a partition.

**Fix.** A section's record has each epoch's last slot in it. A reader that meets a gap asks that.

**Cost.** Six bytes in each record for each epoch with a piece in the section. Epochs go by 32 bits of their ids, and a clash only gives `corrupt`.

**Tests.** `shared_logs::a_tree_with_nothing_in_or_after_the_lost_slots_goes_on`.

# A CSV file that is cut inside its last row is imported

**Found by:** the tester of the clients, a model.

**How it showed.** Exit code 0, with the last node as a root and half its body.

**Cause.** A short row was refused only if it lacked `key`, `parent_key` or `body`.

**Fix.** A row that lacks an export's `parent` is refused. So is a last row without a line end, if it has an event and too few cells, or if an export's last cell is empty where it may have had a value.

**Cost.** Such a row needs a line end.

**What no fix can see.** A file that is cut inside an unquoted last cell has the same bytes as a whole file with a shorter cell and no last line end. RFC 4180 allows that file and 0.4.0 takes it,
so to refuse one is to refuse the other. The script `csv_cut_in_its_last_cell_is_imported` is marked as open.

**Tests.** `what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not`; the script `cut_csv_row_becomes_a_root`.

**On the way.** Refusing every short row would refuse files that leave out empty cells at the end, which 0.4.0 read right.

**Since then.** That cut is [a limit](../refusing-the-doubt.md#what-has-no-fix). Its script was deleted, and is back as an expected failure.

**A last look.** The script's file ends in `a,,log,disk is fu`. The whole file of a node with that body, as an editor saves it, is the same bytes, and the tree is empty in both cases. So any rule gives both one answer.
Other signs are outside the bytes, and prove nothing: a file's age, or a writer that still has it open, says nothing of one that a full disk has cut.

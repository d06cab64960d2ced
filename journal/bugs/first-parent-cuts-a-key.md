# `--first-parent` cuts a key at its space

**Found by:** the tester of the clients, a model.

**How it showed.** The cell `main retry|side` hung a merge from `main`, and `None left|side` made it a root.

**Cause.** A cell was cut at its first separator, although a key may have one in it.

**Fix.** The file is refused if a longer beginning of the cell, up to a later separator, is a node too.

**Cost.** Such a cell must be reduced to its first parent, or be a list. Cutting it rightly would give other nodes than three releases saved, and need a fourth reading of each file.

**Tests.** `a_cell_is_not_cut_inside_a_key`; the script `first_parent_cuts_a_key_at_its_space`.

# `verify --repair` left a lost second record

- **Found by** a tester of the operator's tools, a model.
- **Showed as** a tree that vanished in silence when its descriptor was lost too.
- **Cause.** An absent second record may never have been written, so it is no damage. The repair only mended damage.
- **Fix.** It also writes the absent second records of the tree's name, its streams' names and its project.
- **Not chosen.** To write an absent watermark: that would forbid the manifest's rebuilding, and the next collection writes it anyway. Nor `ends/P`, for which the descriptor stands in.
- **Tests.** `a_repair_writes_lost_second_records_of_names_again`; the script `recovery/repair_leaves_a_lost_name_record`.

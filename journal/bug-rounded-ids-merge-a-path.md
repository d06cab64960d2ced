# Ids that a spreadsheet has rounded merge the nodes of an export

**Found by:** the tester of the clients, a model.

**How it showed.** A path of 50 nodes with ids such as `5.22651E+18` became one node with 50 events.

**Cause.** Only an edge list's keys were checked for lost digits, and a path's depth only where its id changed.

**Fix.** Ids get the check of keys, and an id may have only one depth in a path. A file is also refused if two ids have 18 digits or more and no id has any but zeros after the 15th.

**Cost.** A sound export of two nodes meets that rule less than once in 100,000 times. Roots that were all rounded to one id, written in full, still merge: the script `roots_rounded_to_one_id_merge` is marked as open.

**Tests.** `what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not`; the script `rounded_ids_merge_a_path`.

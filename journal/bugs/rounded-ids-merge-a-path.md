# Ids that a spreadsheet has rounded merge the nodes of an export

**Found by:** the tester of the clients, a model.

**How it showed.** A path of 50 nodes with ids such as `5.22651E+18` became one node with 50 events.

**Cause.** Only an edge list's keys were checked for lost digits, and a path's depth only where its id changed.

**Fix.** Ids get the check of keys, and an id may have only one depth in a path. A file is also refused if two rows have ids of over 15 digits and no id has any but zeros after the 15th.
If that is one id, the file is believed under a quoted header, as exports have it and spreadsheets do not.

**Cost.** A sound export of two nodes meets that rule a few times in 100,000 at most. One of a single node with several events does about once in 300 times, if it is from 0.4.0 or another program has rewritten it.

**Tests.** `what_may_be_cut_rounded_or_misnamed_is_refused_and_its_sound_twin_is_not` and `roots_that_may_have_been_rounded_to_one_id_are_refused`; the scripts `rounded_ids_merge_a_path` and `roots_rounded_to_one_id_merge`.

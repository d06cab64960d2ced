# A builder's failing merge kept a repair from a damaged table

- **Found by** the tester of the operator's tools, a model.
- **Showed as** `verify --repair` waiting 30 s for each damaged file of a level's table, and exiting with 1, for five minutes.
- **Cause.** Since [builders wait out garbled reads](bad-reads-leave-holes.md), a merge fails on such a file and is claimed anew in the same swap. The repair left claimed segments alone.
- **Fix.** The repair revokes that claim in the swap that makes its own.
- **Rejected on paper.** With no patience for the levels' own tables, a spell of garbled reads would drop their rows.
- **Cost.** Without a repair, the merge still fails for five minutes.
- **Tests.** `a_merge_that_fails_on_a_damaged_table_gives_way_to_its_repair`; the script `builder_keeps_repair_from_a_damaged_table`.

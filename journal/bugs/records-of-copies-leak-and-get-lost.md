# The records of copies leak to other tokens, and a restore loses them

**Found by:** the tester of the command line's fixes, a model. Only a line of its report was left, so the case was built anew.

**How it showed.** A token for `kept-*` could read, write and drop `kept--rootline-copies`, and long names that began alike shared one tree of records. After a restore of the source or the target, a copy took one run for its twin.

**Cause.** Patterns were matched against the records' own name, which was cut to 46 characters. Records were filed under incarnations, which a restore into the same store changes, and no backup held them.

**Fix.** The name is never cut, and a token is matched against the target's. Records go by each tree's origin, which a restore keeps. The server drops them with the target and leaves them out of the list; `backup` and `restore` take them along.

**Cost.** `GET …/incarnation` gains `origin`. A name may pass 63 characters by that suffix, which nodes of 0.4.0 refuse, so a copy into a name of over 46 needs upgraded nodes. A drop, a backup and a restore each look for one more tree.

**Test.** `the_records_go_with_their_target_for_a_token_a_listing_and_a_drop`; the scripts `copy_forgets_after_a_restore` and `restored_tree_forgets_its_copies`.

**On the way.** Filing records under the source's name needs no new field, but then a new tree of that name would get its trunk copied again.

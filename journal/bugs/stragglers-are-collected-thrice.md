# Several collectors emptied one dropped partition

- **Found by** the story `a_folder_that_takes_long_to_list_is_collected_from_a_store_that_fails_now_and_then`, once deletes reread their manifest more often.
- **Cause.** Each late job or nudge spawned a collector of its own. They deleted the same objects, and held each other up.
- **Fix.** That is now a chore, which runs once at a time.

# One damaged tree hid the lost files of others

- **Found by** a tester of recovery, a model.
- **Showed as** "1 of 2 trees were not recovered" while both were `corrupt`.
- **Cause.** `recover` returned after its first step if that had failed for any tree.
- **Fix.** It checks the files of the other trees, and counts both kinds of failure. If another attempt may cure all failures, it says that the files were not checked and exits with 75 at once, since a failover waits for that attempt.
- **Test.** The script `recovery/one_damaged_tree_hides_the_lost_files_of_others`, which now demands the file's name.

# Forwarded appends used up the files

**Found by:** the tester of the door, a model.

**How it showed.** 670 writers through a query node with 1,024 files: it logged "Too many open files" 112 times, and could not accept 47 times.

**Cause.** Calls to other nodes were bounded by ports, and reads from the store by a constant, whatever the limit on files.

**Fix.** `Limits::within_files` divides them all. Forwarded commands and other calls each have a pool, which the called nodes share as callers do. A bound on calls is not enough, since the HTTP library keeps idle connections for each host apart. So `transport/lines.rs` keeps them, and closes an idle one before it passes the bound.

**Cost.** Forwards beyond their part get 429, and lookups of parents go to the store. With 20,000 files a node has 2,222 reads in flight at the store, from 4,096. Writes to the store are not counted: they grow with partitions, not with clients.

**Test.** `forwarded_commands_get_only_their_part_of_the_files`, `idle_lines_are_used_again_and_make_way_for_those_to_other_nodes`; the script `forwarded_appends_use_up_the_files`.

# `verify` passed over damaged names and fences

**Found by** the tester of the operator's tools, a model.

**How it showed.** One bit flipped in a stream's name or a merged fence. Every backup failed and advised `verify`, which said sound.

**Cause.** It read only what the manifests list, and the log from the floor on.

**Fix.** It lists both folders, and checks each fence with the function that `backup` uses.

**Cost.** A listing of each log and of the names, and a read or two of each object.

**Tests.** `verify_names_the_fence_or_the_name_that_stops_a_backup`; the script `verify_misses_names_and_fences`.

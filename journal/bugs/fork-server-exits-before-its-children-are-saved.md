# The guide's fork server exited with 0 while its children's nodes were unsaved

**Found by** a model that compared the manual's pages.

**Cause.** A wait covers only its own connection. The parent waited for `saved`, and the children that passed never waited.

**Fix.** Each child waits for `saved`, and the parent checks how each has ended. The children now run side by side, or each would cost a commit.

**Test.** `the_fork_server_fails_if_a_node_of_a_child_that_passes_is_refused`.

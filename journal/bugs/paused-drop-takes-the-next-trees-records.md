# A paused drop took the records of copies of the name's next tree

- **Found by** the tester of the operator's tools, a model.
- **Showed as** `copy-paths` taking a run for another that looked alike, adding nothing and exiting with 0.
- **Cause.** The server dropped the tree, and then its records by the incarnation that they had before. The next tree adopts records that it finds, so that incarnation was by then its own.
- **Fix.** Whoever finishes a drop begins that of the records before it frees the name, and only of records that it saw while the tree was still being dropped.
- **Rejected.** Dropping the records first: if the tree's drop then fails, a live tree has lost them. Looking for a next tree just before: the pause can come after the look.
- **Cost.** One more read in each drop, and four for a tree with records. A drop that a node of 0.6.0 or earlier serves still has the bug.
- **Test.** The script `paused_drop_takes_the_next_trees_records`, also with `--restore`.

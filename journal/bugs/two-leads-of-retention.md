# A resume behind a closed pipe, and a pruned tree on a full store

A tester, a model, found both by reading. The scripts were written with the fixes, and are their tests.

| script | how it showed | cause | fix |
|---|---|---|---|
| `retention/closed_pipe_resumes_no_policy` | `retain --all --resume` exited with 0 and resumed nothing | It printed its table first, and a closed pipe counts as success | A failure to print the table no longer ends it |
| `retention/full_store_keeps_a_pruned_tree` | A drop by the incarnation from before a pruning failed for good | Making room compared only with the current incarnation | It asks `is_or_was`, as the drop does |

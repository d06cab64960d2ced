# Caches outlived the views that could check them

- **Found by** the project's own journal.
- **Showed as** an idle node that showed a lost node and called a new one unknown, after one tree went back.
- **Cause.** An idle tree's views were dropped, and its cached heads, parents, indexes and bodies were not.
- **Fix.** They go together. While a tree is open, each renewal of a manifest also looks for the log's last slot.
- **Cost.** A pass over the caches when a tree falls idle, and a cold start after it. One read beside a renewal.
- **Test.** `a_node_forgets_what_it_has_cached_of_a_tree_with_the_tree`; the script `single_tree_restore_leaves_stale_caches`.

# A first use, from the docs alone

A model that had only the docs, the program (6b9afdfd) and the Python client wired in a simulator of its own with four workers. Its counts and causes matched the bugs that it had planted, and all 159 paths to crashes were unchanged by a pruning. It then failed over to an older copy of the store three times, and each tree that it verified was sound.

| what it met | state |
|---|---|
| It set a policy to drop a tree after 40 s, copied the store, withdrew the policy, and failed over. The policy came back and dropped 119,609 nodes | Fixed: policies are [held](held-policies.md) |
| Five of five Python writers that lived through the failover were still retrying after 110 s. The servers answered that their streams had a gap | Fixed: the writer ends with a final error |
| `recover` said that the logs had "lost nothing", with 254,402 acknowledged nodes gone. It can only find gaps | It now says that they have no gap |
| A new bug with an old bug's signature passes `--fail-on new` | The docs say so. `causes` has no `--fail-on` |
| The docs said that a fixed bug returns once any tree has it, but each tree shows its own | The docs are corrected |
| No page says how to try a failover locally | Unchanged |

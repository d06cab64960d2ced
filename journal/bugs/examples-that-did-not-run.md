# Examples in the manual did not run as printed

**Found by:** a developer of the clients, a model.

**How it showed.** Three commands named nodes such as `CRASHED`, and one a tree that did not exist yet. Two had words after them without a `#`, two had brackets, and one a `SIGNATURE`.

**Cause.** Only the tutorial, the Python manual, the guide and five other commands were tested.

**Fix.** They name the demo's runs. `test_manual.py` takes the commands from the pages and runs them, and the Rust manual's example is compiled and run.

**Cost.** About half a minute of tests.

**Tests.** `test_manual.py` and `the_clients_manual_follows_a_tree_without_an_error`. Commands that build, measure, break or deploy a cluster are only checked for their options and files.

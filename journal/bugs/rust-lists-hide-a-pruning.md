# The Rust client's lists did not say that a pruning had thinned them

**Found by:** a tester of retention, a model, for `paths` and named streams. The rest turned up in a search for the same mistake.

**How it showed.** `paths` by key, a follower's rows and `POST /keys` were short with no mark. The command line and the page said of a removed key that no node has it. A named stream gave `closed`, which means that its nodes were never saved.

**Cause.** The client dropped the header, and the look-up of many keys had no field. A pruning does not copy the names of streams, so the node tried to open a new one.

**Fix.** `Rows` has `thinned`, which the client sets where it decodes a page or a stream. The look-up has the field too. Each message about a missing key names the pruning, and a name of a stream gives `removed`.

**Cost.** A program that builds `Rows` from all its fields needs one more. `find_key` and `find_keys` return bare ids, and so still cannot say it; their twins do.

**Tests.** `pruned::every_short_list_is_marked_and_a_streams_name_is_removed` and `test_a_pruned_tree_says_which_figures_and_lists_are_short`.

**On the way.** A wrapper around the result would have broken `for id in rows.ids`. Refusing every key of a pruned tree would have broken the look-up of a kept crash. Copying the names would not help trees that are pruned already, and a repeated job would meet `removed` at its first batch anyway.

# Nodes never shows a new kind of crash

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** After By message, a following Nodes view missed crashes of a new kind.

**Cause.** The tab's link fixed the kinds that were known then.

**Fix.** While the kinds are `implied`, new kinds of crash join them, and are sought from the view's first token. A press on a chip ends that.

**Cost.** Such a view reads the description before it searches.

**Test.** `test_nodes_follows_new_kinds_of_crash_as_by_message_does`.

# The page does not count `ASan` as a crash

**Found by:** a tester who used the page as an engineer would, a model.

**How it showed.** Twenty `ASan` events and one `crash` made "1 crash". So with `SegFault`, `core_dump`, `SIGKILL` and others.

**Cause.** Names were split at capitals and marks before the words were compared, and some words were not listed.

**Fix.** Two neighbouring parts also count as one word, and the list has the missing sanitizers and signals.

**Cost.** A kind named `SIGKILL` that records an injected fault now counts as a crash, until the lane's kinds are named.

**Test.** `test_sanitizers_and_signals_are_crashes_however_they_are_written`.

# A wait got `ok` for refused lines

**Found by** a tester, which is a model, in plain use.

**How it showed.** Two waits for `saved` were in flight on a closed tree. The first reported all 22 refusals, and the second got `{"ok": true}` for 21 lines that the tree lacked.

**Cause.** A refused number was blamed on the first wait whose numbers reached past it. A child that comes before its parent is numbered late, so its wait covered the next one's numbers.

**Fix.** A line carries its `Source` through the spool: its connection, and the count of that connection's waits. Nothing is guessed from ranges. It costs about 5 bytes of spool for a node.

**Wrong guess.** I first meant to keep the entry as it was, and to tell the wait by a line's number or ticket, which both rise. But a second sender joins a parked node under an older ticket.

**Test.** `each_of_two_waits_in_flight_reports_its_own_refusals`.

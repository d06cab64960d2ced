# A maintenance page was taken for a damaged marker

- **Found by** a tester of the fixes, a model.
- **Showed as** a node that started while a gateway answered 200 with a page of its own, exited, and advised deleting the sound `stripe` markers.
- **Cause.** A regression of b989d36. Three equal replies counted as damage, whoever sent them.
- **Fix**, in the server's `store/marker.rs`. Damage takes ten equal reads, and before each of the last seven the store must say that it lacks a key which nothing writes. A gateway gives its page for that key too, which is an outage.
- **Rejected on paper.** To ask whether the bytes look like a marker. A marker that is zeroed or overwritten would be an outage for ever.
- **Cost.** 17 small reads, where there were three, at each start beside a damaged marker.
- **Not covered.** A link that flips the same bit in every reply still looks like damage, so the advice now says to read the marker with another client first.
- **Tests.** `a_page_that_comes_for_any_key_is_an_outage`; the script `maintenance_page_is_taken_for_a_damaged_marker`.

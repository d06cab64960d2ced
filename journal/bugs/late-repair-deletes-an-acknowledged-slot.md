# A late delete of `verify --repair` destroyed a slot that was acknowledged after the repair

- **Found by** a tester of the operator's tools.
- **Showed as** `corrupt` for a node that was appended after a repair had set slots aside. Its bytes were gone. It took one delete that got a 503 and landed late as well, or two repairs at once.
- **Cause.** The repair freed a stray's key with a plain delete, and the log uses that key again within its next two slots.
- **Fix.** It replaces the stray, with `If-Match`, by a void slot that follows a random epoch. So no view takes that, and releases from 0.5.0 on already pass it over and replace it. 0.4.0 does so for up to two in a row.
  `If-Match` alone is not enough: a paused repair would read the new slot's version. So it reads the versions first, and finds the log's end afterwards.
- **Elsewhere.** Collection and the search for orphans delete only slots below the floor, whose keys the log never uses again. A backup changes its folder where a name could come back.
  A repair's late delete of a damaged manifest of the levels can hit its successor: the levels are then built once more, and no answer depends on them. That is left as it is.
- **Cost.** Until the log has passed the voids, each proof reads them, and a damaged record of the log's end must be deleted by hand, as beside any stray. A repair by an earlier release still deletes.
- **Test.** `a_late_repair_spares_the_slots_that_were_acknowledged_after_another`, `a_repairs_request_that_lands_again_spares_the_slots_that_were_acknowledged_since`, and
  `stored/late_repair_deletes_an_acknowledged_slot`, which now holds back a put as well as a delete.

# `verify --repair` gave up acknowledged slots behind a hole that a stray record hid

- **Found by** the simulation's seed 3000000000022, when a change to the collector, which was not kept, had shifted its history.
- **Showed as** a tree that was sound after the repair, and lacked nodes that the copy had held. The repair said that it had given them up, and moved a sound slot aside.
- **Cause.** A failover overtook deletes, with no replica lag to guard against that, and also the write of the record of the log's end. That record was a stray, and had replaced the one that showed the hole.
  With no record to go by, the repair took the slot behind the hole for a stray too.
- **Fix.** A record is sent after its slots have landed. So the repair refuses to move a slot that any record covers, and the tree stays `corrupt` until the slots are put back or the record is deleted.
- **Left.** If the deletes take all of the log's last slots, a stray record still hides their loss. That needs a copy older than `--replica-lag`, and a collector that ends before it has put them back. It was not run.
- **Test.** `a_repair_gives_up_no_slot_behind_a_hole_that_an_overtaken_record_hides`.

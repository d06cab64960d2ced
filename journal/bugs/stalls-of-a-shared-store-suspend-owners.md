# Stalls of a shared store suspended owners

- **Found by** a tester of the fixes, a model.
- **Showed as** sound owners that were suspended while two stores each held one request in five, whoever sent it.
- **Cause.** A regression of 89b7aea. A trial sent one upload to each store, so one stalled request failed it. An owner only had to be unlucky twice, around a peer that was not.
- **Fix**, in `store/liveness.rs`. The owner's second trial, which decides, sends each upload up to eight times, spread over its limit.
- **Rejected on paper.** Copies in all trials: they would add load where all links are slow, and lengthen the peer's time, which is the yardstick. More trials in a row: with many stores nearly every one meets a stall.
- **Cost.** On a slow link the copies share it, so an idle owner needs up to three times as long for that trial. Its limit is at least twelve times the peer's time. Its key is deleted 20 s later if a copy was sent.
- **Tests.** `stores_that_stall_some_requests_of_all_nodes_move_nothing`; the script `stalls_of_a_shared_store_suspend_owners`.

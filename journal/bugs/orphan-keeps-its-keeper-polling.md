# An orphan kept a compact node polling an idle tree

- **Found by** seeds 4501200000953 and 4751200004559 on 79f87c72, which have the shipped `--replica-lag`.
- **Showed as** a read of the descriptor every 4 s, for 15 minutes.
- **Cause.** A search that has found an orphan sleeps through the grace period, and no driver rested beside a search. I first suspected the tables of bugs, since both seeds have triage. The cause was found by reading, and fits the traces.
- **Fix.** The driver rests until the search goes on.
- **Test.** `an_orphan_waits_for_the_lag_at_no_cost_in_requests`.

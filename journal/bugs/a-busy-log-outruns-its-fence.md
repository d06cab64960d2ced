# A busy log outran its fence, so `recover` failed

**Found by:** CI, in `a_store_that_goes_back_keeps_its_copy_and_all_later_appends`, at a load of 200 on 32 cores.

**How it showed.** `recover --failover` ended with "another node keeps writing to its log". By the nodes' logs it had fenced one of three logs. It had already drawn new series, so the other two owners went on opening streams in the old ones until they next read the descriptors. Those streams then ended, after the command had. That broke `never-refused` and `resends`. The checker was right, and is unchanged.

**Cause.** A fence may be offered only where all earlier slots count, and a lost race costs two round trips. An owner with several slots in flight has sent the next one long before. The code counted on the owner to learn soon that it should stop, which a replaced one does from the roster. Nothing tells it of a recovery, and other trees keep its log busy even if one is frozen. So the fence won only in a pause of the writers, and gave up after 10 s.

The load only made the store slow. In a story with 40 writers, `recover` failed with all four seeds at 200, 700 and 1,500 ms a request, and with none at 30 ms.

**Fix.** After three lost races in a row, the fencer raises the versions of the keys of the record of acknowledgements. The owner replaces those on condition, so its next write fails, and it gives the log up as it always did then. Its busiest key may win that race too, but it turns to a resting one every 16 slots. A fence is also given up only after 16 attempts, since 10 s could pass before the first.

| a request takes | 30 ms | 100 ms | 200 ms | 400 ms | 700 ms | 1,500 ms |
|---|---|---|---|---|---|---|
| ending the streams, worst of 12 seeds, simulated | 0.4 s | 5.3 s | 7.4 s | 16 s | 34 s | 72 s |

**Options that lost,** none of them built:

- More patience. Against a steady writer no time is enough.
- A fence further ahead. A fence vouches for all slots before it, so it would turn unwritten places into lost ones.
- Asking the owner to release its partitions. A command may reach the store and no node.
- Waiting until the owners have read the descriptor. That serves a failover, but not a recovery that has to cut a tree.

**Cost.** None for a dead or quiet owner. Against a busy one, a listing, and a read and a write of each key.

**Test.** `a_failover_stops_an_owner_that_wins_every_race_for_its_logs_next_place`.

With the fix, the commands of all four tests in `cli/tests/chaos.rs` passed with all their processes on one shared core, with and without SQL, at a load of 55 to 105. In one of those runs an owner's log showed the halt. The old build was not squeezed that way. The fencer also halts a writer that passes twelve places between its listing and its reads, and no test is known to need that.

# New seeds on 0.10.0

The levels, the placement and the finding of parents had all been replaced since the last sweep. **No seed showed a loss or a wrong answer of the engine.**
Two causes were fixed, and four new ones are in the known issues.

A seed took about 0.6 s of CPU. The 32 cores were shared with builds, at a load of 45 to 120. Every run was `sweep --mixed`, except the third, which had only the family that loses objects.

| engine | first seed | seeds | failed |
|---|---|---|---|
| fdb3a1b5 | 1,000,000,000 | over 7,000 | 5 |
| 639c5338 | 1,100,000,000 | over 3,000 | 2 |
| with the fix for a rebuilt manifest | 2,001,200,000,000 | 3,000 | 1 |
| d1eec557 | 1,300,000,000 | over 4,000 | 1 |
| **09a9bebf** | 1,400,000,000 | **over 20,600** | 4 |

The runs marked "over" were stopped early, and the sweep prints its count only every 1,000 seeds.
The last was three runs side by side: 9,600 seeds from that number, 6,000 from 1,400,009,600, and 5,000 from 1,400,020,000. Its failures are the seeds with 14000 in their middle.

09a9bebf was meant to be the final engine. Two small changes came later, and no new seed has run on them: 16625718 in the failure detector, and 4a231ca5 in the reader of the levels.

## The failures

| seed | what it was | outcome |
|---|---|---|
| 2751000004477 | [A stop that the coordinator never heard of](#a-stop-that-the-coordinator-never-heard-of) | fixed |
| 2001100000309 | [A slow follower of a rebuilt manifest](bugs/slow-follower-of-a-rebuilt-manifest-stops.md) exited | fixed |
| 2751400003517 | A dropped tree's manifest was lost just after its collector had closed it. Each delete needs that manifest, and the collector took the refusals for an empty folder. One file stayed | a known issue, with a story |
| 2001200000425 | A manifest was lost twice in three seconds. A slow repair of the first loss landed after the second, so the manifest had gone back, and its owner exited | added to the known issue of a late write in a manifest's place |
| 2501400012625 | A manifest was lost again while a node was still repairing its first loss. The node took it for written, found none, and exited | a known issue, with a story |
| 1501400008943 | `bugs` was refused for ever on nodes of 1 MiB. A question whose answer finds no room starts again with memory set aside. But the table of bugs is made in a shared task, outside that loop | a known issue, with a story |
| 2751000005437, 2751000007116 | An idle tree's levels lost their manifest, and were not built again. In the second seed that showed as two files too many | a known issue |
| 1751000006307, 1001100001012 | Appends of large events waited over 90 s in a surge, on links of 20 kB/s | known issues |
| 1001400024374 | One compact node did 175 merge jobs of 2 kB in turn, on a store of 150 ms. They ended 84 s after the last append, and its witness was still written when the checker's 90 s ran out | of the known family of many tiny files |
| 3751000003319 | A slow collector had checked the store just before a rollback, and sent a delete just after it. That took a file of a pruned tree's older copy | the stated limit of a delete that is on its way. The checker excuses only deletes that were sent before the rollback |
| 3001300002100 | The checker reports a wrong answer: a node with no parent. Its writer had sent a saved batch again with that parent taken out, to see it refused. The store went back and lost the original, so the altered batch was rightly saved | the checker's, as in 0.9.0 |

The checker was not changed. Each of its two errors showed once in these runs. To excuse them would loosen its checks of deletes and of answers after a rollback.

### A stop that the coordinator never heard of

A node that stops for a lost write tells all members once, so that the cluster's uptime ends and policies are held. Only the coordinator can begin the next uptime.
Here the link to the coordinator was cut, and a keeper did hear. It then refused its policy for ever, although the policy did not show as held. A keeper that had not heard would have carried it out.

A member that has heard of a stop now tells the coordinator at each beat, until the uptime changes. Having the stopped node try again would not do, since it exits.

### Why the dropped tree's file was left

The fix is probably to fail the collection when the gate refuses a file, so that it starts again and closes a new manifest. That was not tried, because the engine was final by then.

## The untraced seeds of 0.9.0

A build of c2cc578e still fails these in the same way except the last, although two are from earlier builds. A breakpoint on `Store::has_lost` named the caller of each exit at once, where reading the traces had not.

| seed | cause |
|---|---|
| 2750720019596, 2000740007789, 2500740023177 | All three exit in `adopt_rebuilt`, like the slow follower above. With no grace for collection, a few seconds are slow enough. This was the commonest exit, so it was fixed, although a real node needs a pause of 15 minutes for it |
| 2500740018377 | A node lost its witness and then its birth, and stopped as designed. The checker [has since learned that rule](shifted-simulations.md#seed-2250000000005-the-checker-did-not-know-one-rule) |
| 3000740000661 | The older copy lacked one key of the record of acknowledgements, whose first write kept failing. A late slot then landed far behind the gap, under the third key alone. A query does not list that key, and rightly served the copy. The log's fence met the slot, and an incomplete record cannot show that the gap was never acknowledged. So `recover` reported a loss, which was real. It is now among the limits |
| 3250740001158, 1000740007976 | With no cache, files of 1 kB and a store of 150 ms, a question across the tree took 31 to 34 s on each try. A reply counts as lost after 30 s. It is of the family of many tiny files |
| 1000730016620 | The known issue of a small node on a very slow link, which refuses one large batch |
| 2500700007821 | It passes on this build, and is in `failed-seeds.txt` under the lost manifests. It was not run on its own build |

## Seeds that failed while 0.10.0 was built

| seed | cause |
|---|---|
| 2125000000005 | Run again on 026e20c4. A partition's file was lost while jobs of the levels read it, and rows were missing from the spine afterwards. That is the top that [never got its row](cells-by-default.md), which 93297fa3 fixed |
| 500000000002 | Not run on the build that failed it, which had an uncommitted change. It had a surge on links of 20 kB/s, like the two seeds above |
| 3750900025799 | **Not traced,** since the build that failed it was not recorded. It passes on d1eec557. [The suspected cause](cells-by-default.md) is fixed, and no new seed had a pruning that did not end |

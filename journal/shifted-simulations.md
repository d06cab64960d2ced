# Four simulations that the changes of 0.10.0 shifted

The longer check at start-up shifts every seed, and four tests then failed. Each was traced. None lost a node or gave a wrong answer,
and no cause was new. Two causes were in the engine, and two in the tests. No limit or seed was changed.

## Seed 6001014: each lookup found the same damage again

The levels' manifest rotted at 11 s, and was not repaired. A search under a node then took 39 s or more, and a reply counts as lost after 30 s.
A damaged record never counted as read. So each lookup of a span waited for the ten reads that tell damage from a garbled reply, about a second.
One search did that 43 times, with 435 reads of the manifest.

A finding of damage now stands for as long as a sound version would, and is renewed in the background in the same way.
Only queries rely on it, and they read the blocks instead. Builders and `verify` still read afresh.
The price is that a node may read blocks for three seconds after a repair.

Excusing slow replies while the levels are damaged was the other option. It would have hidden a cost that users pay.

## A thousand small trees: 77,438 requests, where 77,000 are allowed

The first guess was a regression from the checked listings. But the counts of listings were the same, and the excess was in reads of manifests,
which vary with the timing. The story runs only seed 0.

| seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | mean |
|---|---|---|---|---|---|---|---|---|
| 0.9.0 | 75,993 | 76,033 | 76,531 | 75,454 | 74,913 | 76,062 | 76,543 | 75,933 |
| before the fix | 77,438 | 76,104 | 76,554 | 77,572 | 75,976 | 75,890 | 74,858 | 76,342 |

The means differ by less than the seeds do. So the bound lay within the noise, and the engine had to get cheaper.

After each listing, the search for orphans read the root again. Only a deletion needs that. If the root at hand keeps every listed file,
the search now ends there. That saves a read for each small partition, and seed 0 takes 75,793 requests.

One more saving was not tried. A builder that takes runs without a job drops the result of its swap, and reads two manifests again.
Going on from that result would leave the gauge of its lag stale.

## Seed 2250000000005: the checker did not know one rule

A query node lost its witness at 1 s, and the record of its birth at 6.5 s. It stopped, and the checker called that a false alarm.
But this is the rule in `store/witness.rs`: a store that is being emptied loses those objects one after the other, so a node that has seen two go stops.
The checker knew the rule only for the witness and the roster.

It now also allows the stop of the one node that has lost both its witness and its birth, if the message names that witness.
The loss of either alone must still stop nobody. Making the node forget the first loss would have traded a protection for a passing test.

## A reader and a refilled slot: the story's trap had a gap

The story freezes an owner, and wakes it with its reads of the roster refused, so that it writes on as if it were the owner.
With seed 2, a read of the roster was on its way at the freeze. A request's fate is drawn when it is sent, so that read passed the later trap.
The owner learned of its suspension, and rightly passed its appends to its rival, which the story keeps frozen. So the story never reached its subject.

The set-up now refuses the owner's reads of the roster for 0.1 s before the freeze, so that none is on its way. The assertions are the same.

## A fifth: an expected failure that passed by chance

`a_repair_makes_a_lost_merge_of_runs_again` is a known issue, and ran only seed 0. There the repair did make the file again, from its slots.
With six other seeds it could not. The first guess was that those had lost their slots to collection. That was wrong: the story's grace keeps them in every seed.
The seeds differ in their random events, which probably decide whether the slots give the same bytes as the merge of runs.
The story now runs eight seeds, with seed 0 among them, and all must be repaired before the issue counts as fixed.

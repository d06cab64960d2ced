# The last check of 0.8.0

A model that wrote none of the product recorded what clients sent and got back under faults, and checked that against each promise. No person took part.

**On the final code it found no lost data and no wrong answer.** That code, whose product is that of 12cd90bb, had 15 runs with 321 faults and 767,626 calls, and 15 held. They cover every family of faults, and power loss on separate machines. Earlier code gave one wrong answer, which is fixed.

That verdict has limits:

- Runs 501 to 510 met a load average of 100 to 280, which stretched their deadlines. In 502 and 503, reads were not held to freshness for 50 to 90 s after each rollback, in place of 9 s. Appends were checked in full, and in 515 and 516 that time was about 10 s.
- Short runs on real processes miss narrow races. **The simulation did find a wrong answer in the same code,** which is open: in seed 2000900011122 a dropped tree acknowledged an append, with its manifest lost and its owner cut off.
- No run aimed at the [known issues](../docs/reference/known-issues.md), some of which lose data.

## What is promised

The checker read the brief and the docs, and compared their promises with [the last list](checking-the-shared-log.md#what-is-promised) and with the code of `rootline chaos`. That list still holds. These promises were missing from it, or were tried too lightly.

| promise | before | now |
|---|---|---|
| Pruning keeps every kept path as it was | Only trees of a few thousand nodes | `--pruned`: trees of about 50,000 nodes with levels and up to six partitions, read back whole |
| A pruned tree's counts and outcomes are exact or `removed`, and its bugs keep their counts | not asked | They must equal those of the whole tree |
| A withdrawn policy does nothing | not asked | Policies are withdrawn at about the time when they would act |
| Imports and copies may be killed, repeated or run at once, and save each node once | not run | `--imports`, which also brings in the Rust writer |
| A Python writer's durable nodes are saved, also across hand-overs | Python only read | `--python` runs three writers |
| After a rollback, no hand-over is acknowledged on a lost parent | no hand-overs in rollbacks | They have them |
| The stand-in store survives power loss, and the cluster real partitions | not run | Runs on 12 machines |

**Not checked:** limits, TLS, tokens for some trees, sampled pruning, policies that prune, trends, outlines and turning points. Nor are rollbacks together with pruning, triage, other faults or several stores, which only the simulation has. No run used a real cloud, or had more than a few million nodes.

## The audit of the checker

The last checker's changes were read again. Their new checks are sound, and each has a doctored record that fails it. Three excuses are wider than they need be, and stay:

- Deadlines stretch with any thread's wait for a CPU, also that of a thread with low priority. The report now prints how long each final wait really took.
- An exit is excused if the roster and a witness were both lost at any earlier time, even if the first was written again.
- Any retryable error during the load passes. `takeovers` times only single nodes that are offered to every server. In run 331 it held while ordinary batches waited 8.4 s.

### Changes to the checker

Another model read the changes to the checks and the proxies. It found them as strict or stricter, but for the hand-overs' refusals after a rollback.

| change | effect |
|---|---|
| The new loads and checks above | Stricter. After a rollback, a hand-over may get `unknown_parent` with no seal |
| A removed node's key may give `unknown_node`; the audit of leftovers counts the records of imports | Two of the new checks were wrong, and failed runs 314 and 321. The docs state both behaviours |
| The proxies find the senders of open connections before a link's fault begins | Slightly milder. With 80,000 sockets on the machine, that search took 0.6 s and delayed calls between healthy nodes too. It may explain the long waits of run 331 |
| The proxy's own test waits for each arrival | As strict. It had failed once on a busy machine |

## The runs

All but 401 and 402 ran on one shared machine of 32 cores, at a load average of 17 to 280. Each seed ran once.

| code | seed and options | faults | calls | result |
|---|---|---|---|---|
| 600f7647 | 301, `--faults timed-stops --seconds 180 --writers 6 --readers 3 --trees 16 --relays 4` | 13 | 87,648 | held |
| 600f7647 | 302, `--faults timed-cuts --seconds 200 --writers 6 --readers 3 --trees 16 --relays 4` | 13 | 89,793 | held |
| 600f7647, debug | 303, `--faults rollbacks --seconds 160 --writers 10 --readers 3 --trees 16` | 4 | 62,837 | held |
| 600f7647, debug | 304, `--faults losses --seconds 215 --writers 6 --readers 3 --trees 12 --relays 4` | 10 | 72,715 | held |
| 600f7647, debug | 305, `--faults long --seconds 180 --writers 6 --readers 3 --trees 20 --relays 4` | 4 | 35,613 | held |
| 600f7647 | 306, `--overload --overlap 0 --memory 256MiB --ingest 2 --seconds 40` | 0 | 18,999 | held |
| 600f7647 | 310, `--overlap 3 --stores 3 --lose-copies --backups --tokens --writers 6 --readers 3 --trees 24 --relays 6 --python python` | 41 | 31,789 | **Failed** `no-crashes` |
| 600f7647 | 311, `--faults kills --overlap 3 --writers 6 --readers 3 --trees 24 --relays 6` | 56 | 58,826 | **Failed** `sound` |
| 600f7647, debug | 312, `--faults rollbacks --auto-recover --seconds 160 --writers 10 --readers 3 --trees 16` | 4 | 44,687 | **Failed** `errors` |
| 600f7647, debug | 313, `--faults links --overlap 4 --writers 6 --readers 3 --trees 24 --relays 8 --seconds 150` | 39 | 38,219 | held |
| 600f7647, debug | 314, `--faults kills --overlap 3 --seconds 100 --writers 3 --readers 2 --trees 4 --pruned 2 --imports --python python` | 54 | 28,434 | **Failed** `prunes`, `sound`: the checker was wrong |
| 600f7647 | 315, `--faults rollbacks --auto-recover --seconds 160 --writers 6 --readers 3 --trees 6 --relays 8` | 4 | 20,709 | held |
| 600f7647, debug | 321, `--seconds 100 --writers 3 --readers 2 --trees 8 --pruned 2 --imports --python python --tokens` | 23 | 22,018 | **Failed** `prunes`: the checker was wrong |
| 128be38c | 330, `--overlap 4 --stores 3 --lose-copies --tokens --seconds 150 --writers 4 --readers 2 --trees 10 --relays 6 --pruned 3 --imports --python python` | 73 | 35,762 | **Failed** `no-crashes` |
| 128be38c | 331, `--faults timed-cuts --seconds 200 --writers 4 --readers 2 --trees 8 --relays 4 --pruned 1` | 12 | 76,404 | **Failed** `receipts` |
| 128be38c | 332, `--faults rollbacks --seconds 160 --writers 4 --readers 2 --trees 6 --relays 10` | 4 | 34,283 | held |
| 128be38c | 333, `--faults losses --stores 3 --seconds 215 --writers 4 --readers 2 --trees 6 --relays 4 --pruned 1` | 10 | 71,192 | held |
| 128be38c | 334, `--faults links,long --overlap 4 --seconds 160 --writers 4 --readers 2 --trees 10 --relays 6 --pruned 3 --imports --ingest 5 --compact 3` | 22 | 27,240 | held |
| 128be38c | 335, `--faults basic,groups --overlap 3 --heavy 60 --depth 70000 --large-events --backups --memory 256MiB --writers 3 --readers 3 --trees 4 --pruned 2 --imports` | 47 | 22,324 | held |
| before f2d19518, debug | 340, `--faults timed-cuts --seconds 170 --writers 4 --readers 2 --trees 8 --relays 4` | 11 | 68,100 | held |
| before f2d19518, debug | 341, `--faults links,groups --overlap 3 --stores 3 --lose-copies --seconds 130 --writers 4 --readers 6 --trees 10 --relays 6 --pruned 1 --imports` | 45 | 26,459 | **Failed** `resumes` |
| d29df9fe | 342, `--faults links --overlap 4 --stores 3 --seconds 120 --writers 4 --readers 2 --trees 10 --relays 6 --pruned 2` | 29 | 25,641 | held |
| d29df9fe | 401, on 12 machines | 19 | 92,089 | held |
| final | 402, on 12 machines | 19 | 94,678 | held |
| final | 501, `--overlap 3 --stores 3 --lose-copies --backups --tokens --seconds 150 --writers 4 --readers 3 --relays 6 --trees 16 --pruned 2 --imports --python python` | 48 | 29,799 | held |
| final | 502, `--faults rollbacks --seconds 200 --writers 4 --readers 3 --relays 6 --trees 12` | 5 | 84,136 | held |
| final | 503, `--faults rollbacks --auto-recover --seconds 160 --writers 10 --readers 3 --relays 6 --trees 16` | 4 | 103,561 | held |
| final | 504, `--faults links --overlap 4 --stores 3 --lose-copies --seconds 150 --writers 4 --readers 3 --relays 6 --trees 16 --pruned 2 --imports` | 41 | 25,650 | held |
| final | 505, `--faults kills --overlap 3 --writers 4 --readers 3 --relays 6 --trees 24 --pruned 2 --imports --python python` | 64 | 45,499 | held |
| final | 506, `--faults losses --seconds 215 --writers 4 --readers 3 --relays 6 --trees 8 --pruned 1` | 11 | 65,750 | held |
| final | 507, `--depth 70000 --trunks 24 --memory 256MiB --query 3 --large-events --branchers 1 --heavy 60 --writers 4 --readers 3 --relays 6 --trees 4 --pruned 1 --python python` | 32 | 25,148 | held |
| final | 508, `--faults timed-stops --seconds 150 --writers 4 --readers 3 --relays 6 --trees 12 --pruned 1` | 11 | 61,229 | held |
| final | 509, `--faults timed-cuts --seconds 200 --writers 4 --readers 3 --relays 6 --trees 12 --pruned 1` | 13 | 90,256 | held |
| final | 510, `--faults long --seconds 160 --writers 4 --readers 3 --relays 6 --trees 16 --pruned 2 --imports` | 6 | 32,641 | held |
| final | 511, `--overload --overlap 0 --memory 256MiB --ingest 2 --seconds 60` | 0 | 26,226 | held |
| final | 512, `--faults basic,groups --overlap 4 --ingest 5 --compact 3 --backups --seconds 150 --writers 4 --readers 3 --relays 6 --trees 16 --pruned 2 --imports` | 62 | 43,215 | held |
| final | 515, `--faults rollbacks --auto-recover --seconds 80 --writers 4 --readers 2 --relays 4 --trees 16` | 2 | 20,348 | held |
| final | 516, `--faults rollbacks --seconds 80 --writers 4 --readers 2 --relays 4 --trees 8` | 3 | 19,490 | held |

Runs 401 and 402 had two stores, nine nodes and the recorder on 12 virtual machines. Their 19 faults were eight power losses (five of stores, and one of every machine but the recorder's), six partitions (three of them one-way), three pauses and two kills. Afterwards `verify` read every tree.

## What was found

| finding | state |
|---|---|
| **A wrong answer** (331). A seal that overlapped a drop got a receipt with the next tree's incarnation and the old tree's ids. The server asked for the two apart, as 0.7.0 did | Fixed |
| A node that starts behind a gateway's 403 exits (310, 330) | Fixed |
| A small closed tree got its levels 120 s after the last fault (311). Its news had died with all nodes, and the sweep takes a second for each tree | Fixed for trees that were just closed. An idle open tree can still wait so |
| With `--auto-recover`, trees gave `corrupt` for 30 s (312). Every node recovered all 17 trees one by one, in the same order | Fixed. In run 503 it lasted up to 18 s, on a starved machine |
| A compact node did nothing for 95 s after lost replies, so a pruning and a policy stalled (341). The likely cause was a read of unknown length, which counted as 4 GiB on the link | That cause is fixed |
| Under overload, query nodes took 305 MiB of a `--memory` of 256, and ingest nodes 276 (511) | Open, and within the quarter that the docs allow |

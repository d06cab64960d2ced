# Light and idle trees

## The problem

With 100 trees that each got one node every 2 s, an append cost 40 requests, 25.6 of them by compact nodes. The owner nudged the keeper each second, which read the descriptor and probed the log.
It merged every 10 s. After each merge, the levels' builder read all 9 partitions' manifests every 2 s, until its garbage was collected. And when a compact node restarted beside 2,000 idle trees,
the store got 2,305 requests a second for at least 45 s.

## The changes

1. **The owner says when a light log is worth a merge:** after a minute, 256 slots or 4 MiB, or after a silence of twice its writers' longest recent pause. It has the log in memory, so waiting costs nothing.
   A fixed silence cannot work: a short one merges after every append of a slow writer, and a long one keeps a finished import waiting.
2. **One driver rests.** The partition's loop and the levels' loop each had their own retries, rule for lost claims, and polling. Both are now planners of `jobs/driver.rs`, which sleeps until a request comes or garbage is due.
3. **A tree starts with one partition.**
4. **A sweep takes one idle tree a second,** and trees in use at once.

In the simulation: 20 such trees for 300 s, with collection (`an_append_to_a_light_tree_costs_compact_nodes_few_requests`). Each row leaves one change out.

| | compact nodes' requests for each append | a month, for all nodes |
|---|---|---|
| **all changes** | **5.5** | **$557** |
| the owner tells at once | 15.3 | $804 |
| no rest | 6.2 | $564 |
| 9 partitions | 7.4 | $608 |
| none of these three | 23.3 | $988 |

The last row is not 0.7.0: its keeper still does not poll a light log. With processes, the script's 100 trees went from 25.6 to 5.7, and from 40 to 22 in all. The other 16 are the commit's own.

Uneven trees, from `examples/bill --writers 2000 --batch-nodes 25 --batch-interval 1000 --warmup 80 --seconds 60`, which is 50,000 nodes/s.

| | compact nodes | ingest nodes |
|---|---|---|
| 1 tree | $451 | $2,773 |
| 200 trees with 8 partitions | $10,668 | $60,023 |
| 200 trees that grow by themselves | $4,495 | $32,652 |

**That is far from twice one tree's bill.** Commits are nearly all of it, since each partition has its own log. Of the compact nodes' part, $2,774 is reads of slots: a merge reads each one's start and then all of it,
and its probes pass the log's end. The rest is $9 for each tree.

## Growing from one partition

Growth by load takes 30 s, and a stream never leaves its partition. So 4,000 workers that start together would all stay in the first. The only earlier sign is the number of streams. I first meant the owner to count
them, but it cannot send an opening back cheaply: thousands are on their way before any sender hears of the growth. So each node counts those that it is asked for, grows the tree before it routes more,
and fills the new partitions first. The count was at first 32 for each node, which in a large cluster would have put hundreds of streams into one partition. It is now a node's part of 64. 4,000 streams opened in a second end with 400 to 490 in each of 9.

`bench --ingest 3 --phases ingest --warmup 0` on a new tree, single runs on a busy machine:

| writers, and nodes/s offered | 0.7.0 | now |
|---|---|---|
| 4,000, 1.5M, the first 12 s | 1.46M | 1.46M |
| 16, 1.5M, 8 s | 1.54M | **0.72M** |
| 16, 4M, 8 s | 2.26M | **0.82M** |

**A few very heavy writers lose.** When they open their streams they look like a few light ones, and the table above shows what partitions cost those. They need `?partitions=N`, or new streams once the tree has grown.
A real cure is for a client's writer to go on in a new stream when its owner says so.

## The sweep

| option | verdict |
|---|---|
| 20 trees a second, as before | 9,498 requests in the 45 s after a restart beside 500 idle trees |
| **1 a second, newest first** | 820 to 844. With processes and 2,000 trees, 25 a second |
| the same, and no more | two stories with 300 and 1,000 busy trees never fell silent in time. So a nudge now sweeps its tree at once, and the sweep passes over it |
| each node stores the names of the trees that it works on | not built. It would make a restart nearly free, but adds an object, and a write that lands late still needs a sweep to be found |

**An idle tree is therefore cheap at a restart, and not free:** it costs about 20 requests, some time in the next half hour if there are 2,000. The price is that work which a dead node leaves in a tree that
nobody appends to waits as long. That slows the queries for its newest nodes, and changes no answer.

## What I had wrong

The outbox looked at its news once a second, so the first merge of every tree came a second late, which only a story about the sizes of reads noticed. It now wakes when news is due.
Of the stories that then failed, four did so in one seed of 24 and one in one of 8. Any change in the order of requests picks new ones among such stories.

## On the shared log

Commits no longer grow with the trees, so the bill of many trees became compaction's. A keeper read each piece of a light log, up to 14 a second for each tree, and an owner reread each manifest every second.

| option for a light log | requests for a merge of 500 pieces, in reads' worth (a write is 12.5) | |
|---|---|---|
| the keeper reads the pieces | about 570, and 400 more for its visit and the levels | as it was |
| the keeper reads whole slots for all its trees | few, but every compact node reads every byte of every log | not built |
| one file and one manifest for many trees | few, but a drop must rewrite other trees' files, and the format changes | not built |
| **the owner merges from memory** | about 70. The keeper hears of every eighth | chosen |

Memory bounds the wait. For the fewest merges in a given memory, a log's period must go with one over the root of its rate, which merging by bytes times age gives. An owner of up to 16 logs still merges early and
tells of every run, since few trees are cheap anyway.

`bill --nodes 3 --writers 2000 --batch-nodes 25 --batch-interval 1000`, with a slot every 70 ms. One tree cost $1,750 a month, of which commits were $1,600.

| 1,000 uneven trees | a month | over one tree |
|---|---|---|
| owners merge, after a minute at most | $4,593 | 2.6 |
| after two minutes | $3,419 | 1.95 |

With processes, from `bench --phases fleet --rate 500k --writers 3000 --ingest 3 --compact 3`. These are single runs on a machine with a load of about 100. By then descriptors were renewed half as often,
and the log had changed too.

| | reads/s | writes/s | a month | acknowledgement p50 / p99, ms | cores of ingest / compact nodes |
|---|---|---|---|---|---|
| 1 tree, 40 s | 1,244 | 172 | $3,523 | 144 / 284 | 3.6 / 0.3 |
| 1,000 trees, of which 103 ended, 240 s | 2,731 | 318 | $7,095 | 148 / 299 | 3.6 / 0.4 |
| 1,000 trees on the shared log as it first was, 60 s. It took only 183,000 nodes/s | 11,048 | 208 | $15,106 | 47,000 / 63,000 | 1.9 / 1.6 |

That is 2.01 times, and flatters the fleet a little: in six minutes its lightest trees had not yet had a run merge or a job in the levels.
The script with 100 trees counts 4.4 requests for an append in place of 22, but it ends before their first merge.

Commits are most of one tree's bill, so a longer `--commit-interval` makes the ratio worse: the fleet's extra $3.60 a tree stays. In a run with 333 trees, the keeper still merged about one light log in twenty,
for 145 reads a second. I have not traced why.

**A restart is still not free.** The sweep costs the same whatever the number of trees, but it visits them all. It is also what finds late writes and deleted levels, so a list of the trees in work cannot replace it.

## Logs that end, and nodes that die

**Why a keeper merged light logs piece by piece.** When a log's writers stopped, its owner nudged the keeper, which then read up to two minutes of pieces. In a fleet, trees end all the time. An owner of many logs now
merges such a log itself when three quarters of that silence have passed, and the keeper reads no slot for it (`the_logs_of_many_light_trees_that_end_are_merged_from_memory`). I found this by reading, and have not
run the fleet with processes again to see whether it was the only cause.

**A busy log's end waited a minute.** The nudge went out during the owner's last merge. The news of that run came behind it, and told the keeper to leave the log to its owner again. It showed as 60 s
of `settle` after a run of `relay`.

**A dead compact node's work waited for the sweep,** a second for each newer tree, and the sweep began again from the first at each change of members. The fault checker saw a pruning stand for 135 s.

| option | verdict |
|---|---|
| each node stores its trees | A new object, a write each second in a fleet, and someone to delete it |
| **each node tells three members of any role, which nudge those trees when it is gone** | Chosen. It makes no request to the store |
| that, and no sweep | Not built. After a restart of all nodes nobody knows anything, and to tell that case from others is a protocol of its own. A sweep costs 25 requests a second, or 4 cents for 2,000 trees |

An interrupted sweep now goes on with the trees that it had not come to.

**The collector still reads a run before it deletes it,** if the store has a replica. That copy is what puts the file back when the delete lands after a failover. It is one read beside a merge's four writes, or 2% of their price.

`bill --nodes 3 --trees 1000 --writers 2000 --batch-nodes 25 --batch-interval 1000 --warmup 130 --seconds 240`, with the default commit interval and before these changes:

| | a month |
|---|---|
| slots, and looks at them | $1,437 |
| merges: their files, and three swaps each | $506 |
| reads of descriptors | $270 |
| reads of manifests | $176 |
| watermarks, which a tree writes once | $155 |
| all that compact nodes do | $17 |
| in all | $2,594 |

One tree costs $1,758, so that is 1.48 times. But the run is too short for most trees' first run merge or job in the levels.

## Closed trees, and query nodes that come and go

**Small closed trees got their levels minutes late.** In the fault checker's seed 311, the news of a close died with all the nodes, and the sweep took a second for each of 123 trees. An open tree's next append tells the keeper again, but a closed one has none.

| option | verdict |
|---|---|
| A description that shows a lag nudges the keeper | Every test that watches the lag would then cause what it waits for |
| A faster sweep for all | Each restart would cost as many times more requests a second |
| **Trees whose descriptors changed in the last five minutes go first, ten a second** | Chosen. The sweep's listings already have the times. A tree that was only created does not count |

An open tree whose writers have stopped still waits for its turn, if its news was lost.

**Each suspension of a query node began a whole sweep.** With 1,000 trees on separate machines, overloaded query nodes were suspended one after another. After the first, the stores' listings rose from 200 to 2,900 a second, and the cluster collapsed 15 s later.
The first run merges fell into the same seconds, and list too, so the sweep's share is not known. The light trees' first merges were suspected, but owners made 80 a second then, and had made 91 a minute before.
A query node that leaves or returns now causes no visit to an idle tree.

I first spared idle trees every join of a query or ingest node too. Many seeds failed, since the simulation adds a query node when it wants late writes collected, and so does a story about lost levels. That would save 4 cents
for 2,000 trees, so I put the rule back and left the tests alone. Another story found a real mistake in it: the last ingest node keeps its work when it dies, so I had taken its death for no change.

# Checking a real cluster from outside

## The problem
A recorded history has calls that overlap, and calls whose outcome nobody learnt. The checker has to accept every order that the
contract allows and no other, for a million nodes a run, and it must not share a mistake with the code that it checks.

## The choice
A general linearizability search was not built. Nodes never change, so the only open question about one is when it was saved.
That lies between its first sending and the first reply that proves it, and each reply can be held against those two times. A reply
proves more than it shows: the node's ancestors, the earlier nodes of its stream and the rest of its batch. Taking replies in order
of their ends marks each node once.

Content is a function of tree and id, and replies are kept as hashes. A 30 s run of 110,000 nodes made a history of 12 MB.

Before the engine existed, the workload ran against a throwaway in-memory server in Python that refused 3% of calls before and 3%
after their effect. It raised no false alarm in 6,261 calls.

## What the checker got wrong
- **Recovery seemed to take 22 s** after a freeze. The slow calls were resends that go once to the frozen node and are never retried.
  The batches that writers were retrying had waited 3 s. The figure now counts only those.
- **One run never finished.** A create sent to a frozen node took effect 26 s later, and revived a dropped name. A writer forked
  from the old tree and was rightly refused, then retried the batches behind that one for ever. It now gives them up. No check changed.

## What it found
All of these showed on a shared machine with a load average of 100 to 220 on 32 cores. No run lost, changed or invented a node.

| finding | seen with |
|---|---|
| A final 413 for small replies, one of them with no rows, while deeper whole paths were served | `--seed 13 --overlap 3 --seconds 180 --memory 64MiB`: 27 times |
| A search that matched nothing scanned for over 40 s a page, and retries piled up | `--seed 34 --seconds 200 --writers 64 --readers 24 --memory 1GiB` |
| Every node dropped every member, itself included, apparently while the store's writes were slow; appends waited 16 s | `--seed 31 --seconds 240 --store-profile instant --readers 16` |

Only what a reply holds now counts towards its limit, a page's time is bounded, and no member is dropped while writes stall. None of the
three came back when those seeds ran again, though the machine was less busy by then.

# A second checker, before 0.3.0

All judgements here are model-labelled.

## The problem
`rootline chaos` and the simulation were written beside the product, and chaos did not yet ask the questions across a tree. Many fault
tests had also changed with the code. A shared mistake would pass them all.

## Method
A recorder and a checker in Python were written from the documents alone, before any reading of the engine, and kept outside the repository.
They speak plain HTTP to a cluster from `rootline up`, and keep every reply whole.

- **Load.** Seven writers pass 3 deep, 40 middling and 720 thin lineages between streams, shuffled within batches, and add to a hot fork.
  A run has 0.6 to 1.3 million nodes, paths of 100,000 to 230,000 and spans in all three levels. Writers also hang up and race a seal, send the later
  of two batches first, resend recut or changed, and name absent parents. Eight readers ask every question in all three formats, three followers use
  `since`, and a second tree is dropped and created again under its writers. For overload, 96 more callers flood nodes of 64 MiB.
- **Faults.** Each role and the store are killed and frozen, some for 24 s, and all at once. The store has outages, errors, lost replies, stalls, corrupt
  reads and late writes. The upgrade from 0.2.0 follows the changelog under the same load.
- **Check.** The final seals say what is saved. A reply must hold the batches acknowledged before it began, the batches of the nodes that it
  shows, and all that those depend on, and nothing sent after it ended. Counts and outcomes lie between those two sets, and are exact at the end.
  Each of 32 doctored records was caught.

## What it found
| fault | how it showed | cure |
|---|---|---|
| Each page of children took its own snapshot | a third page held a child that was sent after the first had ended | the cursor holds the first page's cut. Bare log ends would be cheaper than a snapshot, but can hold a batch without one that it depends on |
| A stream's receipt named a dropped tree | once in some 50 drops: a node that remembered the old tree forwarded the opening, and the owner answered from the new one. Our clients would refuse every later receipt | the owner's reply names its incarnation |
| `newest` was not the last committed, where 0.2.0 had merged all of a group | its runs keep no time for a node | the API now says so, and the check exempts such groups |
| 3,000 small trees settle slowly | they were still busy after 125 s in one run and quiet after 124 s in another, at 600 requests a tree. The load average was near 190 | none. At a load average near 30 they were quiet after 61 s |
| A restore under a busy ingest node left a hole in the log | in 1 of 7 tries the tree answered `corrupt` after all nodes had restarted. Nothing had been acknowledged | open. Perhaps the roster's check ends the node between its commit and the void that should replace it |

The last runs, on 15176f8, broke no promise. Nor did `rootline chaos --seed 9202`, in 42,983 calls under 40 faults.

| run | calls | faults | nodes | deepest |
|---|---|---|---|---|
| faults, 256 MiB | 8,739 | 31 | 1,023,880 | 180,302 |
| overload and faults, 64 MiB | 10,081 | 26 | 909,429 | 163,091 |
| upgrade, then faults | 8,772 | 15 | 1,126,614 | 196,503 |

At `--memory 64MiB`, nodes peaked at 74 to 139 MiB. This checker cuts no network, and leaves out tokens, TLS, limits, backups and the cost headers.

Replacing the query nodes last makes them answer `corrupt`, so the changelog's order matters.

## The changed tests
A test was held to be as strict if it still failed with its guard removed, or kept every assertion. Guards were removed for the fence, the
contender's floor check, the refilled slot, the identical retry, the owner's freshness and the merge's balance.

| test | judgement |
|---|---|
| `a_frozen_owner_cannot_commit_after_takeover_and_collection` | **Unchanged, yet it had stopped testing the fence.** Falling silent had come to take 20 s, so the frozen commit was past its deadline. It now also wakes early |
| the check of documented metrics | It skipped a series that no test named. That series is now checked |
| `cost_follows_the_answer_and_not_the_tree` | A sixth had become a quarter for all three costs. Two have their sixth back. A subtree's count reads 18%, and keeps the wider bound |
| `many_small_trees_wait…`, and late moves in balancing | Their first bounds, 80 requests a tree and no move, were never met. The story takes 195 of its 200, so it guards against worse and does not show that the cost is good |
| files of two rows, left out of the random settings | With them, 14 of 500 seeds are still busy after 90 s. Given longer, all 14 fall silent and pass the audit: such tables are slow, and no livelock was hidden |
| the packs' stories, the path past its budget, the twin imports | obsolete; their successors assert as much or more |
| the others | only the set-up followed a changed protocol or format |

A guard's removal should be held against the story that the documents name for it. That some test notices hid the first row.

# A third check, before 0.4.0

## Method
The list of promises came from the documents alone. `rootline chaos` covers it, but for limits, tokens, backups, restores and the cost headers.
Its load is light, so a script of 140 lines added what this release has changed: 2 partitions on nodes of 2 GiB, about 10 MB/s, a key on every node, chains of 2,000
nodes and bodies of up to 1 MiB. It compared each receipt, each path under `keys=all`, `matching` and `none`, a key's lookup after each, and at the end the
whole export. The machine's load average was 55 to 110 on 32 cores, so times are rough.

The metrics showed that the new parts were in play. One owner wrote 103 MB of runs and read nothing for them. To strike inside a merge, the store held a data
file's write, and the owners were killed or frozen once it had caught one. With no compact node alive, for about a minute, that write could only be an owner's.

| run | calls | faults | nodes | checks | result |
|---|---|---|---|---|---|
| chaos 40411, 2 GiB | 47,374 | 51 | 1,513,990 | 25.1M | held; `verify` sound |
| chaos 40412, 256 MiB | 23,299 | 41 | 671,851 | 9.3M | **failed**, see below; `verify` sound |
| chaos 40413, 2 GiB | 21,894 | 39 | 596,778 | 8.1M | held |
| heavy: 4 strikes in merges, no compact node, full links, slow keys, all killed | 4,240 | 8 | 3,490,930 | 724 paths, 717 keys | held; `verify` sound |
| heavy, upgraded from 0.3.0, then 2 strikes and the like | 3,733 | 5 | 3,555,640 | 607 paths, 605 keys | held; `verify` sound |
| `check_upgrade.py` from 0.3.0 | 3,820 | | 677,800 | 380 paths | held; an append waited 3.5 s at most |

These ran on 761796f or shortly before it. Of 7,500 new seeds on 483799f, 3 failed. None gave a wrong answer.
On 801829c, 2,200 more passed, and 40406040 still failed.

## What it found
All were open when this was written.

| where | what |
|---|---|
| seed 40406040 | A tree is created again, and its owner merges its log. The compact node never reads the new tree, so its levels are not built while it is idle |
| seed 40403200 | Three writes land late in a partition of 2,470 objects, and a sweep searches only 2,000. The documents allow that, and the audit does not |
| seed 40405904 | With files of two rows, a compact node searches for orphans ten times in the 45 s after the last write, and misses the 90 s for falling silent |
| slow keys | With a tenth of the keys 2 s slow, 8 writers fall from 67 batches/s to 3.4, 2.5 and 11.2 in three runs. With 0.3.0 they kept 14.7, 8.9 and 11.1. A commit now reads more keys, which is the likely cause |
| chaos 40412 | An ingest node of 256 MiB refused counts by body with `too_large`. That limit is documented, and the checker does not know it |

## The changed tests
| test | judgement |
|---|---|
| `aged_tree` | **Weaker.** Requests and a path's reads may grow 2 times in place of 1.25, and lookups take 126 reads in place of 16 and 32. The default run spans 7 times the age, not 24. Its load is harder, and the week would pass 1.25 |
| `thin_branches_do_not_each_copy…` | Its lower bound in bytes was halved. It now counts the copied nodes too. It fails without `shared-trunks` |
| `a_builder_that_dies…` | A restarted builder may take its own job, but the lost job's file must now be gone. That line fails without `lost-builders` |
| `a_query_outlives…` | As strict: it fails without `retry-after-collection` |
| `a_hole_that_damage_below…` and `files_that_were_lost…` | Together as strict: at least 4 of 8 seeds must have a hole, and all are repaired |
| `a_restore_replaces_no_live_tree…` | The refusal after a drop went with the behaviour, and a new story restores a dropped tree |
| liveness, restores, a second backup, many small trees, a subtree's cost, balancing | Tighter bounds, or only additions |

37 of the 42 new guards were removed, and a story that is about each failed. To save builds, up to ten were out at once, so a failure was put down to a guard
by its story and often its message. Not removed: `link-order`, `copies-budget`, `absence-is-named`, `key-at-the-node` and `rows-read-ahead`.

## Not covered
Restores and backups on real processes, several machines, tokens, TLS, limits and the cost headers. No metric shows that a chain was copied as a dense one: the load
had that shape, and three levels were built.

## Link faults, restart loops and backups

Only the recorder had these, and CI does not run it. The checker's proxies now read each request's head, so a rule can choose requests by sender, method and object, and lose, delay or repeat them.
Calls between nodes do not name their sender in HTTP, so the proxy finds the process at a connection's other end in `/proc`, and only while a rule needs that.
A restored backup is read like any tree, and its answers are recorded with the backup's start and end. So the usual checks judge it, with no rule of their own.

Of the first five runs, one failed, and the checker was at fault. A query node forwarded a batch, which was saved, and the reply was held. Meanwhile the tree was dropped and created again, so the node's next try got 400: the stream was not opened in this tree.
The checker took that for proof that the batch was never saved. It already excused `unknown_tree` in the same place, and now excuses this 400 too, but only if a drop and a create may both lie within the call.

Still only in the recorder: lost objects and a store that goes back (`loss.py`), the bounds on recovery times and on memory, named streams and receipts, and the count of leftover objects.

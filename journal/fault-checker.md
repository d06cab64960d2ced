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

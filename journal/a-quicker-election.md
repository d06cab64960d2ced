# Polls begin when a heartbeat goes unanswered

Of two ways to shorten the failover, A is in the code, and passes all stories. B gains more, and is kept as a patch.

`zones::a_third_of_the_nodes_are_killed` and `…_cut_off` allow an append to wait 2 s. With 18 nodes and the coordinator among the lost, they were marginal, and then failed with up to 2.14 s ([proofs-as-of-the-call.md](proofs-as-of-the-call.md)).

## The cause

Only the coordinator watches the members. When it dies, a candidate learns who has died with it from its own polls, which must go unanswered for 0.5 s. The polls began only once the coordinator had been silent for 0.5 s, so the two waits came one after the other. A second dead owner was found after 1 s of the coordinator's silence, or after 1.2 s if a candidate of the second turn won the swap.

## The patches

In both, the turns of polling begin once the coordinator has been silent for 0.25 s, so the two waits overlap.

- **A**: a member notices that at its next heartbeat, after 0.4 s. It gains 0.13 s, and changes nothing while heartbeats are answered.
- **B**, [a-quicker-election-b.patch](a-quicker-election-b.patch): a member also judges between two heartbeats, and notices it after 0.3 s. It gains 0.25 s. Its further wakes shift every simulation.

The rules for a verdict are the same. A member votes, and reads the roster, only after 0.5 s of silence. A candidate announces or stands only after the coordinator's full patience, with a majority, and another member still has 0.5 s to answer a poll.

## The options

The longest wait of an append in seconds, as mean and worst. Both stories were told with `STORY_ROUND` 0, 1 and 3, which makes 24 tellings for each cell. The row of B has rounds 0 and 3. All rows come from one build of 38acac47 with switches. The waits spread by 0.08 to 0.15 s.

| | 9 nodes, the coordinator lost | 18 nodes, the coordinator lost | 9 nodes, not it | 18 nodes, not it |
|---|---|---|---|---|
| Before | 1.49, 1.74 | 1.82, 2.14 | 1.40, 1.64 | 1.50, 1.69 (8 tellings) |
| A: polls begin at the next heartbeat, after 0.4 s | 1.39, 1.61 | 1.69, 1.86 | 1.39, 1.64 | 1.48, 1.69 |
| A, and a winner swaps the roster only once it has judged all | 1.39, 1.54 | 1.68, 1.95 | 1.39, 1.64 | 1.48, 1.69 |
| B: polls begin after 0.3 s | 1.38, 1.61 | 1.57, 1.77 | 1.40, 1.65 | 1.51, 1.86 |
| B, and the later swap | 1.38, 1.52 | 1.54, 1.74 | 1.40, 1.65 | 1.50, 1.86 |

The later swap keeps a second turn's winner from discarding the first turn's evidence. Its gain is within the spread, and it needs a second rule, so it was left out.

A shorter fence was not tried. Two heirs that fence one log take about 0.3 s, and the third key is part of that protection.

## What fails with B

All stories were told once with B on 943a254e. Both stories of zones passed, and 25 others failed:

- `uneven_owners::owners_that_all_become_slower_keep_their_partitions`, seed 1: one owner loses partitions. On 38acac47 it fails with B, and passes with A and with neither.
- `requests::a_writer_that_waits_for_each_acknowledgement_is_not_paced`: 153 and 151 ms, of 150. Not traced.
- `segments::a_popular_path_is_sent_in_large_chunks_…`, seed 2. Not traced.
- 21 stories of `fleets`, in their shared start: compact nodes make 3 merges in the calm. The one that was told on 38acac47 passes there with B.
- `repairs::a_merge_that_fails_on_a_damaged_table_…`, which also fails on 38acac47 without a patch.

## The costs

- If a heartbeat's answer is 0.2 s later than usual, or 0.1 s with B, a member of the first turn polls every seat for nothing. That asks nothing of the store.
- With B, a member wakes ten times a second, and woke five times. So it also notices its own stalls of 0.3 to 0.4 s more surely, after which it is more patient with others.
- Neither was measured on real machines.

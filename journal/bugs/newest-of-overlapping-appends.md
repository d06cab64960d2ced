# `newest` is not the later commit where appends overlap (defined, since no fix exists)

- **Found by** a tester of the core, a model.
- **Shows as** counts that name B as the newest, although a search showed B before A had landed. It takes a slow write of A, in another partition.
- **Cause.** A slot is stamped before it is sent, and counts compare stamps. The docs promised "the one committed last".

## Why no other order exists

Take appends A and B in two partitions, whose writes begin at 0 s and 1 s. In one history A's write lands at 0.5 s and its reply is slow. In the other
the request is slow, and lands at 2 s. B lands at 1.1 s in both, and both owners hear at 3 s and are killed at once. "Committed last" is B in the first and A in the second.
But every byte that either owner wrote is the same in both, since each was chosen before the two histories differ. A query that reads those bytes cannot give two answers.

| what else could tell them apart | why it does not |
|---|---|
| The store's `Last-Modified` | S3 gives it to a second. With several stores it is several clocks. A backup or a replica gives the object a new one, so the answer would change |
| A second record, written once the reply is in | The owner may die first. Until the record lands, a count has only the first stamp, and then its answer changes with no append. It also doubles the writes |
| What a reader saw | Readers write nothing. Two of them can see A without B and B without A, since each reads the logs at different moments. So there is not even one order that all readers saw |
| One log for all partitions, or a sequencer | This gives an order, at the price of one writer for each tree. The partitions exist because one log cannot take the rate |

## What is promised now

The stamps put all appends in one order, which is the same on every node and after every merge. In it, an append that was sent after another's
acknowledgement comes later. `newest` is the last in that order. The fault checker has always checked exactly this.

`queries/newest_is_not_the_commit_that_came_last` asked for the impossible order, and is gone. The story
`appends_that_overlap_have_one_order_and_a_later_one_is_newer` stages the same race, and checks the promise.
`newest_is_the_commit_that_came_last` keeps the old demand, and is expected to fail.

# Only a partition's owner vouches for its parents

## The problem

A parent whose owner was 0.7 s late was sought in the store. The reader then had to check the ties of that owner's unmerged pieces, and so proved the ends of the tree's other live logs.
One late owner thus gave every other more work, and made them late too. On 45 machines, owners read the store up to 62,000 times a second before any had failed.

## The rule

An ingest node asks the owner, for parents and for ties, and waits. `catalog/owners.rs` has the one loop that does so. Gone are the three rounds of askees, the use of cached foreign parents, and the views that each owner kept of the others' partitions.

| question | the owner's answer | after the child's write |
|---|---|---|
| parents that it has cached, in a partition that it writes | at once, with its mark | the mark is checked, once for the slot |
| any other parent | after its reads, in a call for that tree only | without a mark, the owner is asked again |
| do these ties hold? | one look at its log serves all its partitions | |
| which ties do your unmerged pieces have? | from its view | |

The last two make up a search for orphans, so after a cold start each partition is read by its owner alone. Compact nodes and commands still read for themselves.

## The models

`crates/model` came first. It has the three models of [the shared log](shared-log.md), and new ones of the record with stalls, and of parents. Their 46 variants each lack one rule, and must fail.
The model of parents changed the design twice.

**A slot cannot say how far the checks have passed.** The plan was such a number in each slot, so that an heir checks only later pieces. But a child that was acknowledged can land a second time in an older copy, with the later slot behind it.
The heir then trusts an orphan, and acknowledges its child. If one of several stores goes back alone, no late write is even needed. The number would have to carry the nonces of all slots that it covers.
It is not built, and the format is unchanged. An heir checks all inherited ties, which now costs a call to each owner and no read of their logs.

**A look at each log cannot replace the search after a change of owners.** A rollback may take only the last slots of writers that have died, and nobody has their marks. So the search stays, as calls.
The model also found a gap in the old rule. A child and a grandchild land after a clean search, and the grandchild is merged, since its own tie holds. A merge of inherited pieces now needs a search that has seen them. Only the model shows that, and no story.

Reading for the model showed a worse one. An owner with no mark confirmed its view *before* it replied, and nothing was checked after the child's write.
`no_child_is_acknowledged_on_a_lost_parent_that_came_without_a_mark` got its acknowledgement in all four seeds before the change.

The model takes a search for one step, and an heir for one that has opened its epoch. An owner that only reads a partition looks for its last slot without the nonce, as before.

## The gain

The stories of `failures/late_owners.rs`, with one seed: nine owners, S3's latencies, and each batch forks from another partition. Wide is 2 trees of 36 partitions, and light is 60 of 4. These are the requests beyond calm in 20 s, where calm has about 19,000 and 22,000.

| fault | before | with this change alone | and with the stored placement |
|---|---|---|---|
| one owner stops five times, for up to 1.1 s; wide | 8,836 (47%) | 646 (3%) | none |
| a third is killed; wide | 28,452 | 9,274 | 4,108 |
| a third is paused for 8 s; wide | 36,704 | 19,176 | 9,702 |
| a third is killed; light | 20,854 | 14,456 | 5,839 |
| a third is paused for 8 s; light | 34,229 | 26,635 | 18,147 |

The longest waits at a kill or a pause stay at 2 to 2.5 s. Beside the late owner, the longest fell from 2.1 to 1.4 s.
Among 24 owners, an append that does not fork from the late one waited at most 1.75 s before, and 0.62 to 0.74 s now. With no fault that is 0.34 to 0.38 s.

The rule alone left 4,295 of the first row's 8,836 requests. Partitions whose appends were waiting looked idle, so compact nodes read their logs to merge them. An append that waits for other owners now keeps that news back.

### Real processes

Twelve owners, two trees of 48 partitions, and one owner that stops four times for 1 s. Single runs, on a machine with a load of 35 to 145 on 32 cores. "Before" is a release build, and the others are development builds.

| build | more requests in 40 s | longest wait | takeovers |
|---|---|---|---|
| before | 160,700 | 20.7 s | 73 |
| this change alone | 51,785 | 4.2 s | 73 |
| and with the stored placement | 7,638, which is 5.5% | 3.6 s | 16 |

In the first two the owner was suspended and fenced twice. Another run of the old build fell to 8% of its rate, and had not recovered at its end.
With 300 light trees and a third of nine owners killed, this change alone took 47,006 more requests against 56,909, and the longest wait from 8.6 to 6.7 s.

## What is left

- **Heirs' passes over the failed logs** are most of a kill's requests. The passes' ranked queues stay, since an heir's merges still share them with its takeovers.
- **The second question holds up its partition** if that owner turns late just then. Reading instead would bring back the reads of others' logs.
- **An heir's first appends wait for every owner** that its inherited pieces have ties to.
- **Each owner of a tree searches by itself.** The calls are not shared, and each costs the other owner a read of the manifest.
- **A waiting append holds its memory,** so a long wait can fill the node for others. That was not measured.
- **A lost call costs its questions 7 s,** where it cost 0.7 s and a read of the store.
- **`a_few_slow_keys_leave_most_appends_fast` failed** once this change met the stored placement. Seed 0 has a median of 200 ms, and the bound is under 200. Five other seeds have 181 to 190, and six with this change alone have 181 to 193. The test is unchanged, and nothing was made faster for it.
- **Both stories of `zones` that lose a third failed then too,** with six owners and seed 1. An append waited 2.003 and 2.085 s, against 2 s. Both passed with this change alone. An heir without a mark checks its ties, then its view, and its view again after the child's write, one after another.
  [A patch](only-owners-vouch/quicker-heirs.patch) brings the longest to 1.95 s. To run the first two checks side by side did not do that alone (2.04 s). So an heir that has its epoch also skips the check before the write, as an owner with a mark does.
  A rollback in that moment then leaves a refused orphan for `recover`, where it left nothing. The stories of damage, restores, zones and late owners pass with it. It is not applied. [The waits of an append](waits-of-an-append.md) has what was done instead.

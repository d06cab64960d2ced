# Pruning a tree that is still written

**Only the model is part of the program.** The engine's core is [a patch](live-pruning/core.patch), which passes its own stories and has never run on real processes. [What remains](live-pruning/remaining.md) lists the rest.

## The problem

At 1.5M nodes a second a tree gains 3 to 12 TB a day, and only a closed tree can be [pruned](retention.md). The aim is

    rootline retain TREE --older-than 6h --keep crash --sample pass=1%

on a tree whose writers go on. The hard part is a fork. A writer may name an old parent at any moment, from any owner's cache, and its batch may land any time later.

## A pass

```text
ages ─► mark ─► bar ─► end the epochs ─► mark again ─► seal, look ─► verdict ─► remove ─► retake the levels
```

The tree's keeper leads. A node is **old** if it was committed before the **horizon**, which is a slot in each partition. **Marks** name the old nodes that stay: those with a kept event, and the ancestors of those and of all young nodes.

| step | what happens | a fork from an unmarked old node |
|---|---|---|
| mark | Today's sweep runs over a snapshot, with every young node as a seed. A dry run ends here | is saved |
| bar | One swap stores the marks in the descriptor | is saved, or gets 503 |
| end the epochs | As in a close, but only those that exist now. Seals of takeovers are broken | gets 503 |
| mark again | The same sweep, with the bar's marks as further seeds. It spares the parents of the forks that got in | gets 503 |
| seal, look | As before today's switch. From the seal on, a withdrawal comes too late | gets 503 |
| verdict | One swap stores the second marks | is saved if its parent was spared, or gets `removed` |
| remove | Each manifest gets an order, and the usual jobs write its runs again | the same, for good |

A fork from a young or marked node is saved at every step. A new leader goes back to the bar, or goes on removing.

### The barrier is a change of epoch

A takeover reads the descriptor after it has sealed the manifest, since closes need that. So an owner whose epoch opened after the bar knows of it, and no earlier one can commit. That covers batches in flight, paused owners and new partitions with no new message or state.

**The child's owner checks the parents,** once, just before it builds the batch. The parent's owner only adds each parent's slot to its answer. It cannot be the one to check: it may have no epoch to end, and its answer may wait at the child's owner for any time.
A young parent costs a comparison. An old one costs a page of marks, which is cached. In a tree without marks, a lookup and a batch each test one flag.

**The verdict's marks stay until the next verdict.** So no cache of parents, depths or heads is ever emptied, and none has to be right. A query's leaf is checked in the same way.

### Age needs no clock

The keeper reads a count, waits on its monotonic clock, and adds the part of the wait in which it was on duty. Four times within the rule's time it also notes where the logs end. Every later wait begins after that note is stored. So once the count has risen by the rule's time, those slots are at least that old.
Of two keepers only the first adds its wait. An outage or a lost record only delays a pass. The notes count only for one setting of the rule and one series of streams, and a rule is [held](held-policies.md) in another uptime.

So **ages count from when the rule is set.** The first pass over an old tree comes six hours later, and nodes last for up to a quarter longer than asked, plus the pass. A dry run removes nothing, and so goes by the stamps.

The count has a record of its own. In the descriptor it would make every long scan start again at each wait.

### Who goes on through a pass

| who | how |
|---|---|
| writers and the agent | The incarnation, the streams and their series stay. Each partition has one takeover in a pass, which the entry node's retries hide |
| a stream whose last nodes are removed | Its seal stays, and the rows of saved ids give its next id. No path is kept for that |
| a resend of removed nodes | It gets `removed`, or 200 while a cache has them |
| ties | A tie to a removed parent holds by those rows |
| followers | Slots keep their numbers and epochs, and blocks their stamps, so a cursor or a `since` means what it did. Only an export's parts are refused after a verdict, since they must all lack the same nodes |
| paths | A kept leaf's ancestors are all there at every moment. A removed leaf gets `removed` once the node has read the descriptor |
| scans | Runs are thinned one by one, so for a while a condemned child may outlast its parent. A scan therefore leaves out what its verdict lacks, and gets 503 if it meets a later one |

### What shrinks

| part | how |
|---|---|
| runs | A job thins one run with today's gaps, and makes its index rows anew. It publishes only if it has met every marked node, and has dropped as many as the marks count |
| the archive's tables | They cannot lose rows. So the archive's runs return to the manifest, as in a recovery, and are archived again |
| levels | Their runs and their spine are forgotten, and all slots are taken again |
| marks | Each pass deletes those of earlier ones |
| backups | **Not built;** such a tree is refused. A backup should copy the verdict's marks, never span a removal, and drop the files that its record no longer names. It then holds what the tree held at its last run |

The second and third rows are the simplest that is right, and will not do at full size. Six hours are about 1,250 runs a partition, by estimate, and all return to the manifest. And every path is slow until the levels are back.

## The model

    cargo test --package rootline-model pruning -- --nocapture

It has three owners in two partitions, of which one is added at any time. Parents are vouched for from a cache that never forgets. Two leaders may each stop or be late at any step, and there are a withdrawal and a recovery. That is 364,789 states. With one leader and a store that goes back there are 261,905.
Each of 17 variants lacks one rule, and fails. It leaves out ages, marking itself and the levels, and takes a fence from `hand_over`.

**It changed the design once.** I had put the seal before the second marking, and let a withdrawal lift the bar until the verdict. But then an owner can send a fork after the withdrawal, the store can go back to the seal, and both the fork and the late verdict land in the copy.
So the seal now comes last, and cannot be withdrawn. A recovery still lifts a sealed bar, so a recovery that a failover then loses is outside the model.

## The patch's stories

There are twelve, in `retention/passes.rs`. At each delete of a run's file they look for its needed nodes in the other files. A node is needed if it lies on the path to a saved crash or to a young node.
They hold forks at each step, owners that cannot read the descriptor, dead leaders, a clock that jumps by a year, and random forks beside failing nodes, followers and exports. All pass with ten sets of seeds. One tree goes through ten passes, at 15 nodes a step.

Thirteen rules were taken out one at a time, with seed 0, and eleven made a story fail. **No story notices** a step that does not compare the stored passes, or a scan that goes on past a later verdict.

## Options

None of the others was built.

| option | why not |
|---|---|
| A new incarnation, as for a closed tree | It copies the young nodes in each pass, and ends streams and tokens |
| Barring all old parents, with no first marking | Forks from kept checkpoints would wait for a whole marking, which takes minutes |
| Asking each owner to drain its batches and commit a note | It saves a takeover, but needs a message, a count of batches, and a takeover anyway for an owner that is silent |
| Emptying the caches at the switch | Every cache that is added later would have to know. One for depths came within the hour |
| Keeping each stream's last node | A fleet opens 5,000 streams a second, and each would keep a path |
| Closing the archive into volumes | Tables would shrink for nothing, and it may be needed. But every reader of the archive changes, and a light tree's old nodes are in no archive |
| Staging all runs, and one swap in each manifest | Scans would need no filter. But files in a live folder need claims, and the partitions still do not switch at one moment |

## Wrong guesses

- *A removed parent is absent.* It may lie in a block's gap, and the append then got `corrupt`. A story found that.
- *A cached parent has its slot.* The cache of depths has that of its chain's first node, which may be on another page of marks. So a refusal is confirmed by the parent's head.
- *A pass can reach its verdict beside an owner that cannot read the descriptor.* It waits, since every member is asked before the seal. Two stories had counted on that.
- *Only merges of the log change the counts of kinds.* A merge stored the totals that it had begun with, and so undid a removal's. A story found 24 events too many.
- *It is enough to forget the levels' runs that had removed nodes.* The spine goes too, and the other runs' cells got no rows again. `verify` found that in one seed.
- *Today's check of the kinds refuses a typo.* In a thinned tree any kind may have been removed, so none counts as unknown. A pass now needs an event of each kind in the totals.

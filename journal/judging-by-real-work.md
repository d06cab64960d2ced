# Judging an owner by its real work

[Five faults](bugs/half-broken-owners.md) stopped a partition's appends for good while its owner passed every probe. Only the last option was built, so the others have no numbers.

| option | verdict |
|---|---|
| A probe for each fault | The next fault passes them all |
| Suspend a node whose commands fail | One tree with a denied key would suspend one owner after another, and move all their trees. And a suspended node has no work by which to prove itself, so it returns after each probation |
| Drop the probes altogether | An idle peer has no work to compare. With one of three stores lost to all, partitions would move for nothing, which `a_store_that_all_have_lost_moves_nothing` forbids |
| Count slow commands too | Slow links and slow keys are often shared, and a move begins a long upload again |
| **Move only the partition whose commands fail** | Chosen. The move is itself the comparison with a peer, and the roster's pins were there already |

The node that routes a command records its outcome, since an owner that cannot read the descriptor does not know the partition. Nothing moves unless half of the owner's peers have no failures, nor from an owner that is full or fails its probes.

What is left: a quiet partition's pin ends after ten minutes, so under a lasting fault it returns and stalls once more. Batches that hang on their way only above some size larger than a packet look like a slow link, and move nothing. Nor does an owner whose commits succeed slowly.

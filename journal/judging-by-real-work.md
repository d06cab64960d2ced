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

## Why probes remain

The aim was to have this measure replace the probes. I designed that, with each node reporting its oldest real request that nothing of its sort has overtaken. I did not build it, because three stories that must pass rule it out.

- `an_owner_on_a_slow_link_loses_its_partitions` and `a_busy_owner_keeps_its_partitions_beside_idle_peers_whose_links_are_as_slow` show the same real work: one upload that has not ended after 5 s, and idle peers. One must move and the other must not. Only something that the peers try tells them apart.
- In `an_owner_that_is_late_to_release_some_partitions_keeps_its_log`, a slot's keys hang for 5 s while the owner is sound. Real work alone would suspend it and fence its log. Only its own try at other keys tells that from uploads that hang.

So the roles are now these. Only real work accuses a node. A probe is one repeat of whatever has stalled, of the same sort and size, and no longer a fixed small upload. And real work overrules it both ways: appends that keep failing or never end move their partition whatever the probes say, and a node that gets on with its work keeps it for 20 s although they fail.

The first repeat has at most 256 KiB, since a larger one would not pass in time on a busy owner's share of a sound link. [Later ones grow](bugs/very-large-uploads-hang.md).

# Samples that do not depend on ids

## The problem

Ids are random, so the same data gave [other causes](bugs/causes-vary-with-ids.md) in each tree: other percentages always, and about one time in fifteen another order.

## The options

Only the last was built.

| option | where it fails |
|---|---|
| Hash a node's offset in its stream | The demo would repeat, but not the same tree from other writers |
| Hash its depth, key and events | Most nodes have no key and dull events, so ids would break the ties |
| Store a hash of each path at ingest | A new format and work for every append; old trees lack it; equal runs would be sampled all or none |
| Take all nodes at some depths | A large tree is too wide |
| **Read the tree's links, faults and crashes, and label it canonically** | It reads the whole tree |

So it is done up to 4 million nodes and 32 MiB, and a larger tree keeps its samples by id. Exactness there needs the stored hash.

## What it gave

Three demos gave the same output. Python's campaign, with 24 seeds, got exactly its two planted causes each time, and their order in 23.
The demo's one sample happens not to show that the slow disk comes first. I changed the tutorial, and did not try other hashes until it did.

The ends of runs are now leaves, as in the generator on which the method was tuned. The trials in [causes.md](causes.md) were not repeated.

## Cost

One more scan of the tree for each snapshot that is asked about. It was not timed on a release build. On a growing tree each append may draw a wholly new sample, so fewer histories are cached.
A node that lacks the memory uses ids, so nodes of very different sizes can disagree.

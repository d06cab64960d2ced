# Recording a drop with no write

## Problem

[Ballast](ballast.md) left two holes. A store that was further past its limit than 32 MiB refused every drop. And beside running writers, their retries took the room of the ballast before the drop did: a tester, a model, left a store 1.5 MB past its limit with no ballast and no drop (`writers_eat_the_ballast_of_a_drop`).

A drop has to free such a store, and must never leave a tree half deleted. So its record has to be made of deletes.

## Options

Only the last was built. The others were judged on paper.

| option | verdict |
|---|---|
| Hold large writes back for 10 s after the store has said "full" | It protects the ballast, but does nothing for a store that is further gone, and delays appends after every cure |
| An option that deletes the files first | A kill leaves a live tree without its files, which was 0.9.0's bug |
| Delete the descriptor | A delete has no condition, so it can beat a confirmed withdrawal, or land on the name's next tree. After a kill the name is `corrupt` |
| Delete a marker of the tree's own | One lost object would drop a tree. Several markers cost requests for every tree and revision, and old trees have none |
| **Delete a pattern out of 256 objects that the cluster shares** | 257 writes in a cluster's life, and one listing at a node's start and after a close, pruning or policy |

## Why it is proof

The pattern is 32 objects, by a hash of the incarnation and the revision. After one drop, no other pattern fits but with a chance of 10^-40. With half of the card gone, by four or five drops or by accident, a given tree fits with a chance of 2^-32. At 160 holes it is 3 in 10^7, and with more the card counts as lost.

A drop punches, and then reads the descriptor. A change writes the descriptor, and then reads the card. So one sees the other. A drop that sees the change deletes nothing, and its pattern is void, since the revision is another. A change that sees the drop writes it, and fails.

Writers may still take the ballast's room. That now costs only time, so the halving of the ballast is gone and nothing holds writers back.

## The logs

With the default `--replica-lag`, a young tree has more bytes in the logs than in its files. So a drop also deletes its merged slots, and the second copies of the others. With the limit at a tenth of the stored bytes, a merged tree shrank the store from 212 to 8 MiB in 22 s, and appends went on at once. One that was mostly unmerged shrank it only from 187 to 60 MiB, and the store stayed full.

Deleting those last copies too left 9 MiB, but the owner then exited, most likely since it took the gap for a rollback. I took that out again. The nodes would first have to give up the tree's epochs with no write.

## What it costs and leaves

- A drop on a store that stays full takes three or four of the store's deadlines of 7 s.
- A node that has been told "full" lists the card twice a second, and before it reads a descriptor.
- The card holds four or five drops until the store takes a write. It is first written once a node has written 128 KiB, so a store that fills before that, or before the upgrade, has only the ballast.
- One copy stays of each slot from a log's first unmerged one on. `a_drop_frees_the_log_of_a_tree_that_was_never_merged` is expected to fail.
- Commands that read the store themselves, such as `verify` and `backup`, do not read the card. They call such a tree damaged until a node has written its drop.
- By reading, two races remain. Each needs the store to gain room within the seconds of a drop, and the dropping node to be killed or to have given up: a change lands and its node is killed before it reads the card; or a renewal of the card that was on its way fills a hole of a second drop. The tree is then `corrupt` until it is dropped again.
- The simulation runs without the card, since it has no full store. The tests are on real processes, in `crates/cli/tests/serve/full_store.rs`.

# The collector deleted the original of two prunings that a failover had lost

**Found by** a tester of several stores, a model: `retention/collector_deletes_the_original_of_two_lost_prunings`, which is also the test.

**How it showed.** A tree was pruned twice within `--replica-lag`, and one of two stores went back to before both. Five trees of twenty lost their crash for good.

**Cause.** [The guard for one pruning](collector-deletes-the-original-of-a-lost-pruning.md) kept only what the last had replaced, which was itself a copy with holes.

**Fix.** While the current copy lacks objects, every uncollected incarnation that it descends from stays. `recover` goes back to the latest whole one, and undoes all prunings since.
Each manifest is compared with those of all the others, since two copies may have lost theirs alike.

**The same mistake elsewhere.** On a full store, the collector and a refused drop made room from any retired incarnation. They now spare these too. No test shows that case, which needs a failover and a full store at once.

**Cost.** With several stores, the collector reads each such incarnation's manifests.

# A repair emptied a young partition

**Found by.** A tester of these fixes, a model.

**How it showed.** With its manifest and receipt lost, `verify --repair` called a partition of 20 nodes sound and empty.

**Cause.** Two fixes met. One has a first commit write `ends/P`. The other took that record for a restored log's, and wrote a fence in the receipt's place.

**Fix.** A record that ends after the first slot proves no fence. The tree stays `corrupt` until the objects are put back, or `recover` reports that it gives the partition up. The manifest could be rebuilt from the logs instead, which is not built.

**Tests.** Script `recovery/repair_empties_a_young_partition`.

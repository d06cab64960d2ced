# Each gap in the levels cost a path a round

**Found by:** a tester of the levels, a model.

**How it showed.** A lineage had a snapshot of 1.1 MB in every 200th node, which the levels leave out. Its path of 400,000 nodes took 185 rounds with the levels, and a few without.

**Cause.** While a climb's pages were read, every ancestor up to the cell's top waited, although the climb would end at the next gap.

**Fix.** A climb says how far it will reach. Ancestors above a gap do not wait, and the node in the gap is looked up beside the pages. After four lookups in one cell, nothing waits for a climb whose reach is unknown. A node that only a route has named is used only above the last wanted depth, where the pieces below it prove it.

With a snapshot in every other node, a path of 16,000 nodes was then answered, but in 129 rounds and 21 s. An ancestor waited for any lookup within 48 consecutive ids below it, as if they shared a block. It now waits only within twice the path's recent stays. In the simulation 200 such nodes then take 8 rounds, and 17 without levels. The large case was not run again.

**Test.** `nodes_that_the_levels_leave_out_do_not_take_a_round_each` takes 38 rounds on 0.10.0, and 8 now.

**Cost.** None is known. The path above now takes 19 rounds, where blocks alone took 3.

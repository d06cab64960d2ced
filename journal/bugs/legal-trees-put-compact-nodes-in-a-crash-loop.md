# Legal trees put compact nodes in a crash loop

**Found by** a tester of the levels, a model, with default settings and no fault.

**How it showed.** Under a hard limit of 1.25 times `--memory`, a compact node was killed, took the same job again, and was killed again.

| tree | cause | fix |
|---|---|---|
| Nine million tiny nodes that fork in lockstep | A chain followed the highest child. Ties cut the main run into one chain for each fork, and every node's route listed them all. The routes were held outside any budget | A chain follows the largest subtree. The writer holds one leg of each route, and makes the rest as it compresses them |
| One lineage of 500 kB nodes | A cell of up to 4,096 nodes was never giant, whatever its bytes | A cell is counted in bytes, page by page, and [written in parts](../cells-in-parts.md) |
| Chains of bare nodes | A merge decoded 8 MiB of stored pages at once, at 0.04 bytes a node | It opens one cell's pages at a time. A node also counts as two bytes when a merge is cut into jobs |

All three had one root: the job guessed its memory from compressed bytes, cut the guess to what the node had, and went on.

**The same mistake elsewhere,** found by reading:

| place | now |
|---|---|
| A window's forest and files were not counted | They get what the nodes leave of the reservation, and a cell or a file that does not fit is cut |
| A window read a partition's run whole, heads and bodies | It reads a sixteenth of a job's memory at a time |
| One slot was always sorted, however large | It may have all the levels' memory. Its further blocks are left out, with a warning |
| A doubted file was read whole | It is read in pieces |
| A trunk could have 24 MiB on any node, and was counted after it was decoded | Its limit follows the node's memory, and each page is counted first |
| A job's rows were not counted | Past its share, the remaining tops are put off |
| A merge of the spine counted 56 bytes for a row of kilobytes | It goes by its inputs' bytes, takes fewer of them, or leaves the merge to a larger node |

**Still estimates.** The spine's merge takes a row for eight times its stored bytes. Vectors that double can hold up to twice what was counted. The levels have 31% of `--memory`, which leaves room for both.

**Wrong guesses.**
- I counted a forest for all the nodes of a page that several cells share. That gave merges up on small nodes, although only one cell's share is ever arranged.
- I took a run to have one such page open at a time. It can have two, where one ends with the cell that the next begins with. Seeds 84 and 106 of `shapes` showed that.
- The lockstep shapes of `shapes` pass on 0.10.0. I blamed batches that ended within a step, and ended them with one, which changed nothing. Probably a window of that small node has too few steps for long routes. So a test of the routes themselves guards that fix.

**Cost.** See [the measurements](../cells-in-parts.md#measurements).

**Tests.** `shapes`, which draws trees under an allocator that refuses. On 0.10.0, two of its twelve seeds and the lineage of large nodes ran out of memory. `the_routes_of_forks_in_lockstep_grow_no_faster_than_their_nodes` fails there too. `a_merge_of_long_rows_shrinks_to_its_nodes_memory` checks only the plan of the spine's merge, whose memory was not measured.

# A path's climbs were outside every budget

**Found by:** a tester of the levels, a model. The heads of copies with very many kinds were [known](very-many-kinds.md).

**How it showed.** With `--memory 512MiB`, four paths of a wide search took 1,232 MiB. Twelve queries for the last 20 ids of lineages with events of 30 kB took 855 MiB.

**Cause.** A climb wanted all of a cell's routes, or all its pages, started every read at once, and kept what it had opened. Only its pieces were counted.

**Fix.** See [the design](../memory-of-climbs.md). The two cases now take 131 and 80 MiB, in one run each.

**Tests.** In `shapes`: `the_routes_of_a_wide_search_fit`, `the_end_of_a_lineage_of_large_nodes_does_not_read_its_cell`, `paths_through_many_copies_with_very_many_kinds_fit` and `the_levels_make_no_answer_worse_in_any_shape`. Each fails on 0.10.0.

The last of those first met another overrun: a union held the heads of 512 leaves, however small its node was. It now holds four for each path that it may resolve at once.

**Cost.** Queries may take three quarters as much as their pool besides, though the cache mostly has the same bytes. A query that turns to the blocks has first spent a few rounds on a row and an index.

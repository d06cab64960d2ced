# Runs of large events piled up

**Found by** a tester of 0.10.0, a model. It was [a known issue](../large-cells.md#lineages-of-large-events).

**How it showed.** One lineage of 20 kB events left its runs unmerged for good, and a path took 36 rounds and 970 MB.

**Cause.** A run had one file for a cell, and a job held that cell whole. So one cell that was too large ended the whole merge.

**Fix.** Such a cell is [written in parts](../cells-in-parts.md). If its ids fit, it loses the same dead ends as any other, so large events no longer cost it the long branches that have ended. Runs that 0.10.0 made final are merged after the upgrade.

**Cost.** A giant cell of long branches is now copied once, where its merge used to be given up.

**Still open.** One cell is one job. A cell with too many ids to hold still loses the long branches that end within its merge. A trunk that is too large is gathered again, up to its limit, by each job that meets it.

**Tests.** The stories in `large_cells.rs`, and `a_cell_that_does_not_fit_is_written_in_parts_and_loses_the_same_dead_ends`. `a_giant_cell_of_long_branches_is_merged_whole_and_its_paths_stay_in_the_levels` used to demand final runs. It now forbids them, and has the same bound on reads.

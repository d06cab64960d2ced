//! Stories of paths, questions and triage, and the levels that serve them.

#[path = "../kit/mod.rs"]
mod kit;

mod across;
mod admission;
mod backlogs;
mod bugs;
mod causes;
mod cell_jobs;
mod cell_paths;
mod cell_repairs;
mod columns;
mod deadly_jobs;
mod freshness;
mod gate;
mod hang_ups;
mod interleaved;
mod kept_parents;
mod keys;
mod large_cells;
mod levels;
mod marks;
mod path_costs;
mod properties;
mod reads;
mod renamed_bugs;
mod repairs;
mod segments;
mod shortfalls;
mod slow_builders;
mod slow_readers;
mod spread;
mod sql;
mod streaming;
mod windows;

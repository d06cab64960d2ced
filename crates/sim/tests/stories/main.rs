//! Directed stories. Each sets up one race or failure, and the checked client judges every reply in it.
//!
//! `RUST_LOG=debug cargo test -p rootline-sim --test stories NAME -- --nocapture` prints a story's trace.

mod acknowledgements;
mod across;
mod admission;
mod archive;
mod backup_mishaps;
mod backups;
mod bugs;
mod causes;
mod closing;
mod collection;
mod columns;
mod commits;
mod cut_off_compactors;
mod damage;
mod damaged_drops;
mod fencing;
mod freshness;
mod hand_overs;
mod hang_ups;
mod histories;
mod holes;
mod hot_objects;
mod ids;
mod keys;
mod kinds;
mod kit;
mod last_resorts;
mod late_writes;
mod levels;
mod lifecycle;
mod liveness;
mod load;
mod losses;
mod lost_manifests;
mod lowest_level;
mod many_trees;
mod mended_logs;
mod merging;
mod named_streams;
mod overtaken;
mod parents;
mod path_costs;
mod properties;
mod publishing;
mod reads;
mod recoveries;
mod refusals;
mod repairs;
mod replica_lag;
mod requests;
mod restores;
mod rival_restores;
mod second_records;
mod slow_appends;
mod slow_commits;
mod slow_links;
mod strangers;
mod streaming;
mod tails;
mod takeovers;
mod ties;
mod unfit_owners;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

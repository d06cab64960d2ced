//! Stories of nodes and links that die, freeze or crawl.

#[path = "../kit/mod.rs"]
mod kit;

mod busy_logs;
mod checkpoints;
mod cut_off_compactors;
mod fleets;
mod forks;
mod hot_objects;
mod last_resorts;
mod late_owners;
mod liveness;
mod moves;
mod placements;
mod slow_links;
mod stalls;
mod standstills;
mod strangers;
mod takeovers;
mod uneven_owners;
mod unfit_owners;
mod zones;

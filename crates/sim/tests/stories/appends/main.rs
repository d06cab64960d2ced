//! Stories of appends, and the merges and collection behind them.

#[path = "../kit/mod.rs"]
mod kit;

mod acknowledgements;
mod archive;
mod collection;
mod commits;
mod fencing;
mod hand_overs;
mod ids;
mod kinds;
mod late_writes;
mod lifecycle;
mod load;
mod logs_behind;
mod many_trees;
mod merging;
mod named_streams;
mod parents;
mod refusals;
mod requests;
mod resends;
mod slow_appends;
mod slow_commits;
mod tails;
mod waiting_appends;

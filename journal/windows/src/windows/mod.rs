//! Time windows in heavy-path order.
//!
//! A window of tier 1 copies all the nodes between two cuts of the logs, in preorder with the heaviest child
//! first, so a path is a few ranges of it. Eight windows make one of the next tier, which keeps only their
//! trunks. `schedule` cuts and hands out the jobs, `input` reads a forest, `order` prunes and orders it, `write`
//! stores it in `format`, and `read` finds nodes in it again. `roll` lists a tree's windows.

pub mod format;
mod input;
mod order;
pub mod read;
pub mod roll;
pub mod schedule;
mod write;

/// Windows of one tier that make one of the next.
const FAN_IN: u64 = 8;
/// No node, or no position.
const NONE: u32 = u32::MAX;

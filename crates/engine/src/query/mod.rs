//! Queries. A path query has three steps: `resolve` finds the path's `piece`s through the skiptree,
//! `load` reads their events into `part`s, and `reply` sends those.
//! Nothing is sent until the first two have succeeded.

mod allowance;
pub mod ancestor;
pub mod describe;
pub mod keys;
pub mod kinds;
mod load;
mod part;
pub mod path;
mod piece;
mod reply;
mod resolve;
pub mod search;
mod select;

pub use path::PathReply;

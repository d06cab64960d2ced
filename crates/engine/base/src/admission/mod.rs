//! Decides which queries run, in what order, and with how much memory.
//!
//! All queries share one [`Pool`] of bytes, and get it through a fair [`Queue`]. `limits` derives each queue's share
//! from the node's memory and cores. A query's [`Admission`] is its way to the queues, `read_ahead` bounds what it
//! reads before it needs it, and its `standing` says when it is refused.

mod limits;
mod query;
mod queue;
mod read_ahead;
mod standing;
mod waiters;

pub use limits::{Class, Limits, Need};
pub use query::Admission;
pub use queue::{Permit, Pool, Queue, Share};
pub use read_ahead::{ReadAhead, Room};
pub use standing::{PATIENCE, in_time};

//! Who is alive, who does what, and how nodes talk. All of it only decides who *tries*: fences and
//! claims in the store decide who succeeds.
//!
//! ```text
//!             heartbeat, 5 a second ──►                  swap, at most 1 a second
//!   member    ◄── the roster, if newer     coordinator ─────────────────────────►  roster
//!      │      ◄── probe of its address                                           in the store
//!      └────────────── reads it at the start, and while the coordinator is late ──────┘
//! ```
//!
//! One member is the `coordinator`. It takes each member's `pulse`, suspends those that its `detector` finds
//! worse than their peers, and keeps the `placement` of partitions. Its `mover` changes that a step at a time. Single
//! partitions also move to `balance` the `load`, or because they are `stuck`.
//! If it fails, the others hold an `election`.
//! `membership` runs all this in one node, and `roster` turns the result into a node for each partition.
//! The `messenger` carries the other `messages`, round a broken link if need be, and paces `forwards`, which take `turns` at a
//! slow owner. The `gate` keeps other clusters' nodes out.
//!
//! A node only ever measures time on its own clock.

mod balance;
mod coordinator;
mod detector;
mod election;
mod forwards;
mod gate;
mod load;
mod membership;
mod messages;
mod messenger;
mod mover;
mod placement;
mod pulse;
mod roster;
mod stuck;
mod timing;
mod turns;

pub use crate::base::limits::LARGE_BYTES as LARGE_FORWARD_BYTES;
pub use membership::Membership;
pub use messages::{
    AboutTies, Address, Attendance, Call, Command, Lookup, Nudge, Proofs, RecentBatches, RecentHead, Reply,
    Request, SlotStart, Tail, WantedHead,
};
use messenger::Messenger;
pub use messenger::ask_from_outside;
pub use roster::Roster;
pub use stuck::Outcome;
pub use timing::{ABANDONED_AFTER, SILENT_AFTER};

//! Who is alive, who does what, and how nodes talk. All of it only decides who *tries*: fences and
//! claims in the store decide who succeeds.

mod membership;
mod messages;
mod placement;

pub use membership::Membership;
pub use messages::{Command, Messenger, REROUTE_INTERVAL, Reply, Request};
pub use placement::Roster;

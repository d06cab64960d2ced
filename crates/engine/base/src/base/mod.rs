//! What every layer builds on: ids, errors, settings, and the host's clock, threads and randomness.

mod backoff;
mod budget;
mod callers;
pub mod chunks;
mod clock;
mod containment;
mod context;
mod cpu;
mod effort;
pub mod fault;
mod flights;
pub mod id;
mod limiter;
pub mod limits;
mod link;
pub mod metrics;
#[cfg(any(test, feature = "testing"))]
pub mod races;
pub mod runtime;
mod settings;
mod stage;
pub mod sync;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod trace;
pub mod wire;

pub use backoff::Backoff;
pub use budget::{Budget, Reservation};
pub use callers::{Caller, Holdings, may_be_refused};
pub use clock::MOST_SKEW;
pub use containment::{contained, is_contained, run_contained};
pub use cpu::{CpuTimes, CpuUse};
pub use effort::Overdue;
pub use flights::{Flights, Refresher, Refreshers};
pub use limiter::{Limit, Limiter, Load, Permit};
pub use link::{LONG, Link, QUEUED, Transfer, transfer_time};
pub use runtime::{Environment, Host, Peers, Runtime};
pub use settings::Shares;
pub use settings::{RunSettings, Settings, TableSettings, Tiers};
pub use stage::{Rank, Stage};
pub use trace::Trace;

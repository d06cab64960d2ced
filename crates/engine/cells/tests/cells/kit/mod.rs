//! Stands in for the rest of the engine, in memory: `log` for ingest, `runs` for the jobs, and `query` for the resolver.
//! The example `cells_speed` uses it too.

mod log;
pub mod query;
mod runs;

pub use log::Log;
pub use query::{Cache, path};
pub use runs::Runs;

//! Runs a Rootline cluster on one machine, each node as its own process.
//!
//! ```no_run
//! # async fn example() -> anyhow::Result<()> {
//! use rootline_local::{Cluster, Config, Role};
//!
//! let mut cluster = Cluster::start(Config::new(std::env::current_exe()?, "data")).await?;
//! let victim = cluster.indexes(Role::Ingest)[0];
//! cluster.kill(victim).await?;
//! cluster.restart(victim).await?;
//! cluster.shutdown().await
//! # }
//! ```

mod cluster;
mod config;
mod ports;
mod process;
mod session;

pub use cluster::Cluster;
pub use config::{Bucket, Config, Front};
pub use nix::sys::signal::Signal;
pub use ports::Port;
pub use process::{ClusterFile, Process, Role};
pub use session::take_own_session;

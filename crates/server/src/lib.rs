//! HTTP around the engine, and the production form of everything that the engine is handed.
//!
//! A request passes through `transport` (sockets, TLS, slow clients), `telemetry` (its id, metrics and
//! log line), `tokens` and `admission`, to a handler in `routes` that parses, calls the engine and renders.
//! The engine reaches the world through `store`, `transport::peers` and `host`.

mod admission;
mod backup;
mod core_times;
mod each_tree;
mod health;
mod host;
mod memory;
mod panics;
mod recover;
mod reread;
mod routes;
mod scan_priority;
mod serve;
mod server;
mod sql_process;
mod store;
mod telemetry;
mod tokens;
mod transport;
mod verify;
mod wake_ups;

pub use admission::Limits;
pub use backup::{BackupArgs, RestoreArgs, run_backup, run_restore};
pub use memory::cgroup_memory_limit;
pub use recover::{RecoverArgs, run_recover};
pub use serve::{Args, run};
pub use server::{Config, Server};
pub use store::{StoreArgs, describe_marker};
pub use telemetry::output;
pub use tokens::{Token, Tokens};
pub use transport::tls::TlsArgs;
pub use verify::{VerifyArgs, run_verify};

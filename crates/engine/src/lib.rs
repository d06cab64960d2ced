//! Rootline's engine. The store, the network, the clock and the randomness are all passed in as an
//! [`Environment`], so the same code runs in production and in a deterministic simulation.
//!
//! From the bottom up:
//!
//! | folder | job |
//! |---|---|
//! | `skiptree` | the index: levels, towers, trails, and the plan of a descent. No I/O |
//! | `format` | the bytes of every stored object. No I/O |
//! | `store` | the object store with retries, hedging, caching and counting |
//! | `tree` | the catalog, each partition's view, and lookups by id or row |
//! | `cluster` | who is alive, who does what, and messages between nodes |
//! | `ingest` | streams, the parent check, group commit and takeover |
//! | `compact` | merging and collection |
//! | `packs` | copies of paths in path order: building and reading them |
//! | `query` | paths, search, keys, common ancestors and descriptions |

mod chunks;
mod cluster;
mod compact;
mod context;
mod fault;
mod format;
mod id;
mod ingest;
mod metrics;
mod node;
mod packs;
mod query;
mod runtime;
mod settings;
mod skiptree;
mod store;
mod tree;
mod verify;

pub use format::inspect::inspect;
pub use ingest::Routed;
pub use node::Node;
pub use query::PathReply;
pub use runtime::{Environment, Host, Peers};
pub use settings::Settings;
pub use verify::{Verification, verify};

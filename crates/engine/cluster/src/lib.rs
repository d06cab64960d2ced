//! The object store and the other nodes. This crate knows keys and members, but no trees.
//!
//! Each folder uses only those before it.
//!
//! | folder | job |
//! |---|---|
//! | `store` | the object store with retries, hedging, caching and counting |
//! | `cluster` | who is alive, who does what, and messages between nodes |

pub mod cluster;
pub mod store;

use rootline_engine_base::{base, format};

//! The contract's JSON. Ids are decimal strings, because many JSON readers round numbers past 2^53.
//!
//! Small replies are the serde types exported here. Lists of nodes are read and written straight from
//! and to `Payloads`, with nothing allocated for a node.

mod bodies;
mod chunks;
mod lookups;
mod packed;
mod read;
mod request;
mod utf8;
mod write;

pub use bodies::*;
pub(crate) use chunks::Reader;
pub use lookups::{IdList, KeyList, MatchesOfKeys};
pub use packed::{unpack, unpacked_len};
pub(crate) use read::{read_arriving_nodes, read_nodes};
pub use request::parse_request;
pub(crate) use request::refusal;
pub use write::write_lines;
pub(crate) use write::{pack_part, write_batch, write_part};

pub(crate) const OPENING: &[u8] = br#"{"nodes":["#;
pub(crate) const CLOSING: &[u8] = b"]}";

//! What a node takes on at once. The excess is refused at the door with 429, before it costs anything.
//! Appends and queries draw on separate pools, so that neither can starve the other.

mod bodies;
mod door;
mod patterns;
mod pool;

use std::time::Duration;

pub use bodies::{Bodies, receive_question};
pub use patterns::PATTERN_TURNS;
pub use pool::{Caller, Permit, Pool, PoolMetrics};

const MEMORY_PER_CONNECTION: u64 = 256 << 10;
/// A connection's buffers take a twelfth of this, or a seventh once it has carried a large body.
const MEMORY_PER_UNPARKED_CONNECTION: u64 = 512 << 10;
/// Room for 4,000 writers and their forwarded appends on any node.
const MIN_CONNECTIONS: u64 = 10_000;
/// A query holds up to a quarter of this outside the engine's budgets: what is too little to queue for, and
/// the chunks on their way to its client.
const MEMORY_PER_QUERY: u64 = 2 << 20;
const MOST_QUERIES: u64 = 1024;

/// The places among the queries that one takes whose body or rendered reply holds this much.
pub fn query_places(bytes: usize) -> u64 {
    1 + bytes as u64 / (MEMORY_PER_QUERY / 4)
}

#[derive(Clone, Debug)]
pub struct Limits {
    /// The bytes of appends that one caller may have in flight.
    pub body_bytes: u64,
    /// The queries that one caller may have in flight.
    pub queries: u64,
    /// How long an append waits for the CPU before it is refused.
    pub cpu_wait: Duration,
    pub connections: usize,
    /// Those that keep their buffers between requests.
    pub unparked_connections: usize,
    /// How long a client may stop sending a body or reading a reply.
    pub patience: Duration,
}

impl Limits {
    /// As long as a refusal within 2 s allows: waiting costs nothing, and being refused half as much as being saved.
    pub const DEFAULT_CPU_WAIT_MS: u64 = 1500;

    /// The engine takes the other three quarters.
    pub fn for_memory(bytes: u64) -> Self {
        Limits {
            body_bytes: bytes / 4,
            queries: (bytes / MEMORY_PER_QUERY).clamp(1, MOST_QUERIES),
            cpu_wait: Duration::from_millis(Self::DEFAULT_CPU_WAIT_MS),
            connections: (bytes / MEMORY_PER_CONNECTION).max(MIN_CONNECTIONS) as usize,
            unparked_connections: (bytes / MEMORY_PER_UNPARKED_CONNECTION) as usize,
            patience: Duration::from_secs(10),
        }
    }
}

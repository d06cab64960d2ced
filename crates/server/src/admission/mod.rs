//! What a node takes on at once. The excess is refused at the door with 429, before it costs anything.
//! Appends and queries draw on separate pools, so that neither can starve the other.

mod arrival;
mod bodies;
mod door;
pub mod forwarded;
mod pool;

use std::hash::{Hash, Hasher};
use std::time::Duration;

pub use bodies::{Bodies, receive_question, receive_sql};
pub use pool::{PEERS, Permit, Pool, PoolMetrics};
pub use rootline_engine::Caller;
use xxhash_rust::xxh3::Xxh3Default;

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

pub fn caller(origin: impl Hash, name: impl Hash) -> Caller {
    fn number(identity: impl Hash) -> u64 {
        let mut hasher = Xxh3Default::new();
        identity.hash(&mut hasher);
        hasher.finish()
    }
    Caller { origin: number(origin), name: number(name) }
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
    /// Connections to other nodes.
    pub calls: usize,
    /// Reads in flight at the store, each on a connection.
    pub store_reads: usize,
    /// How long a client may stop sending a body or reading a reply.
    pub patience: Duration,
}

impl Limits {
    /// As long as a refusal within 2 s allows: waiting costs nothing, and being refused half as much as being saved.
    pub const DEFAULT_CPU_WAIT_MS: u64 = 1500;
    pub(crate) const MOST_CALLS: usize = 1 << 20;
    /// Otherwise one slow store would gather the reads of every node, each on a new connection, until it had no
    /// files left.
    pub(crate) const MOST_STORE_READS: usize = 4096;

    /// The engine takes the other three quarters.
    pub fn for_memory(bytes: u64) -> Self {
        Limits {
            body_bytes: bytes / 4,
            queries: (bytes / MEMORY_PER_QUERY).clamp(1, MOST_QUERIES),
            cpu_wait: Duration::from_millis(Self::DEFAULT_CPU_WAIT_MS),
            connections: (bytes / MEMORY_PER_CONNECTION).max(MIN_CONNECTIONS) as usize,
            unparked_connections: (bytes / MEMORY_PER_UNPARKED_CONNECTION) as usize,
            calls: Self::MOST_CALLS,
            store_reads: Self::MOST_STORE_READS,
            patience: Duration::from_secs(10),
        }
    }

    /// Divides the process's files. What is left is for writes to the store, heartbeats and the node's own files.
    pub fn within_files(self, files: usize) -> Self {
        let connections = self.connections.min(files / 3 * 2);
        let rest = files - connections;
        Limits {
            connections,
            calls: self.calls.min(rest / 2),
            store_reads: self.store_reads.min(rest / 3),
            ..self
        }
    }

    /// The requests that one caller may have in progress. All callers together leave an eighth of the connections
    /// idle, so that one can always be closed for `/healthz` or another node.
    pub fn requests(&self) -> u64 {
        rootline_engine::Holdings::share_of(self.connections as u64 / 8 * 7)
    }
}

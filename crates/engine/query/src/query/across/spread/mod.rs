//! Spreads one scan over all query nodes.
//!
//! The node that was asked **leads**. It divides the snapshot into `parts`, begins on them, and invites the other query
//! nodes. A **helper** prepares the same `job`, asks for a few parts, and reports each one's result as it asks for more:
//!
//! ```text
//! leader                              helper
//!   │── invitation: cut, job ──────────►│  takes a place, and proves the cut
//!   │◄───────────── report: nothing ────│
//!   │── parts 3, 4, 5 ─────────────────►│
//!   │◄──────── report: result of 4 ─────│
//!   │── part 9 ────────────────────────►│
//! ```
//!
//! So a slow node gets fewer parts. The `ledger` gives each part one holder at a time, and a result counts only if it is
//! whole and comes from the holder. The leader takes back what a helper holds when that fails, or keeps it waiting at the
//! end. A helper's error is never the question's: the leader meets it too, if it is one of the tree.
//!
//! A part names slots and ids, and no file. Any node reads the same nodes in it, whatever has been merged meanwhile.

mod helper;
mod job;
mod leader;
mod ledger;
pub(super) mod parts;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::stream::BoxStream;
pub use helper::answer;
pub(super) use job::Job;
pub(super) use leader::{Scope, spread};
use parking_lot::Mutex;
use rootline_protocol::{Error, Result};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use self::parts::Part;
use super::sources::Sources;
use super::tables::StartReducing;
use crate::base::Runtime;
use crate::base::wire::{compress, decompress, expanded_len};

/// The most parts that one node works on at once.
const MOST_PARTS_AT_ONCE: usize = 8;

pub type Outputs<T> = BoxStream<'static, Result<T>>;

/// Scans some blocks. So many other scans of the question may run beside it, itself included.
pub type Work<T> = Arc<dyn Fn(Sources, usize) -> Outputs<T> + Send + Sync>;

/// What a node needs to lead scans, and to help with them.
#[derive(Default)]
pub struct Spreading {
    /// The scans that it leads, by their numbers.
    led: Mutex<FxHashMap<u64, ToLeader>>,
    /// Without it, the node does not help with SQL that has steps of its own.
    pub reducing: OnceLock<StartReducing>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    /// Its reply comes when the helper has ended.
    Invitation(Box<Invitation>),
    /// Its reply is [`Given`].
    Report(Report),
}

#[derive(Serialize, Deserialize)]
struct Invitation {
    scan: u64,
    tree: String,
    /// A token, which names the tree's incarnation and history too.
    cut: String,
    /// For the fair queues: an origin and a name.
    caller: (u64, u64),
    job: Job,
}

#[derive(Serialize, Deserialize)]
struct Report {
    scan: u64,
    helper: u64,
    /// All the outputs of each of these parts.
    finished: Vec<(usize, Vec<Bytes>)>,
    wants_more: bool,
}

type ToLeader = mpsc::UnboundedSender<(Report, oneshot::Sender<Given>)>;

/// Parts with their numbers.
type Given = Vec<(usize, Part)>;

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("it is plain data").into()
}

pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|_| unreadable())
}

/// For one of about so many `bytes`.
async fn pack(runtime: &Runtime, bytes: usize, message: Message) -> Bytes {
    runtime.compute(bytes, move || compress(&encode(&message)).into()).await
}

async fn unpack(runtime: &Runtime, packed: Bytes) -> Result<Message> {
    let bytes = expanded_len(&packed).ok_or_else(unreadable)? as usize;
    runtime.compute(bytes, move || decode(&decompress(&packed).ok_or_else(unreadable)?)).await
}

fn unreadable() -> Error {
    Error::unavailable("a node sent a part of a scan that this version cannot read")
}

//! What a node and its child process say to each other, over the child's standard input and output. Both are the same
//! program, so none of this is public or lasting.
//!
//! The child makes **calls**, which it numbers. If one fails, the node ends the child, and the query has that error.
//!
//! ```text
//! message = (its length: u32) postcard
//! ```

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Caveats, Finding, Scan};
use crate::{Error, Format, NodeId};

/// The program's only argument when it is such a child.
pub const ARGUMENT: &str = "sql-process";

/// The node's first message.
#[derive(Serialize, Deserialize)]
pub struct Start {
    pub task: Task,
    /// In bytes.
    pub memory: u64,
    pub threads: usize,
    /// By so many steps it lowers its priority.
    pub niceness: i32,
}

#[derive(Serialize, Deserialize)]
pub enum Task {
    Query {
        text: String,
        format: Format,
    },
    /// Of a scan of another node's query. Here the node numbers the calls: each is one part's rows.
    Steps(Scan),
}

/// The node's later messages, each with the number of its call.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The first reply to a scan.
    Caveats(Caveats),
    Found(Finding),
    EndOfScan,
    Ancestors(Vec<Option<u32>>),
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The node sends findings while those that are not taken weigh at most [`Finding::AHEAD`].
    Scan {
        call: u32,
        scan: Scan,
    },
    /// A finding of this weight was taken.
    More {
        call: u32,
        weight: u32,
    },
    /// What the steps have made of a part.
    Reduced {
        call: u32,
        bytes: Bytes,
    },
    /// For each id, the index of its nearest ancestor among them.
    Ancestors {
        call: u32,
        ids: Vec<NodeId>,
    },
    /// No more replies are wanted.
    Cancel {
        call: u32,
    },
    /// The next bytes of the answer.
    Answer(Bytes),
    End(Ending),
}

#[derive(Serialize, Deserialize)]
pub enum Ending {
    Whole,
    OutOfMemory,
    Failed(Error),
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

/// With its length before it.
pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).expect("writing to memory");
    let length = u32::try_from(frame.len() - 4).expect("a message is under 4 GiB");
    frame[..4].copy_from_slice(&length.to_le_bytes());
    frame
}

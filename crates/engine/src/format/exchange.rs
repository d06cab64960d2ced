//! The tasks by which compact nodes sort a window's nodes by path, and the parcels that they leave for one another.

use std::ops::Range;

use rootline_protocol::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::span_row::Place;
use crate::base::wire::{compress, decompress, frame, unframe};
use crate::skiptree::Link;

/// The start of a parcel: a magic number and a version. One of another version counts as lost, which costs only time.
pub const HEADER: &[u8] = b"RLPA\x01\0";

#[derive(Serialize, Deserialize)]
pub struct Task {
    pub tree: String,
    pub incarnation: u64,
    /// The names of the files that it may write, in the levels' folder.
    pub files: Range<u64>,
    /// The ids at which one range ends and the next begins.
    pub bounds: Vec<NodeId>,
    pub step: Step,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Plan { share: u16, marks: Vec<Link> },
    Trace(Inbox),
    Gather(Inbox),
}

/// The parcels for one range of ids. Where they are too much work, each of several tasks takes a part.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inbox {
    pub places: Vec<Place>,
    pub part: usize,
    pub parts: usize,
    /// About the memory that the part takes.
    pub bytes: u64,
}

/// A share of a window, and one of its buckets.
pub type BucketId = (u16, u16);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Destination {
    /// With the number of a range of ids.
    Trace(usize),
    Gather(usize),
    Stretches(BucketId),
    Nodes(BucketId),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Parcel {
    pub to: Destination,
    pub place: Place,
    /// About the memory that its receiver needs for it.
    pub bytes: u64,
}

/// The parcels for one bucket.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    pub stretches: Place,
    pub nodes: Vec<Place>,
    pub bytes: u64,
}

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("parcels are plain data");
    frame([HEADER, &compress(&plain)[..]].concat())
}

pub fn unpack<T: DeserializeOwned>(parcel: &[u8]) -> Option<T> {
    postcard::from_bytes(&decompress(unframe(parcel)?.strip_prefix(HEADER)?)?).ok()
}

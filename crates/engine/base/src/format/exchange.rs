//! The parcels that compact nodes leave for one another while they sort a window's nodes by path.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::base::wire::{compress, decompress, frame, unframe};

/// The start of a parcel: a magic number and a version. One of another version counts as lost, which costs only time.
pub const HEADER: &[u8] = b"RLPA\x01\0";

pub fn pack(value: &impl Serialize) -> Vec<u8> {
    let plain = postcard::to_stdvec(value).expect("parcels are plain data");
    frame([HEADER, &compress(&plain)[..]].concat())
}

pub fn unpack<T: DeserializeOwned>(parcel: &[u8]) -> Option<T> {
    postcard::from_bytes(&decompress(unframe(parcel)?.strip_prefix(HEADER)?)?).ok()
}

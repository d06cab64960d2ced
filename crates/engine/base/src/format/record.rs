//! Small objects that are read whole: one frame of magic number, version and a postcard value.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{VERSION, after_header};
use crate::base::wire::{frame, unframe};

pub trait Record: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];
    const VERSION: u16 = VERSION;

    fn encode(&self) -> Bytes {
        self.encode_as(Self::VERSION)
    }

    fn encode_as(&self, version: u16) -> Bytes {
        framed(Self::MAGIC, version, self)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(after_header(unframe(bytes)?, Self::MAGIC, Self::VERSION)?).ok()
    }
}

pub(super) fn framed(magic: [u8; 4], version: u16, value: &impl Serialize) -> Bytes {
    let header = [&magic[..], &version.to_le_bytes()].concat();
    frame(postcard::to_extend(value, header).expect("records are plain data")).into()
}

/// A record that is replaced with If-Match. An ETag is a hash of the content, so each version carries a
/// rising number: otherwise a value that came back would pass a stale swap.
pub trait Versioned: Record + Clone + Default + PartialEq + Sync {
    fn version(&mut self) -> &mut u64;
}

/// The content of a probe of the store, and of a heartbeat in formats 1 and 2. It only has to differ from the last.
#[derive(Debug, Serialize, serde::Deserialize)]
pub struct Beat(pub u64);

impl Record for Beat {
    const MAGIC: [u8; 4] = *b"RLHB";
}

/// The second record of a tree's name, or of a witness. It has the bytes of a witness with no logs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, serde::Deserialize)]
pub struct Count {
    version: u64,
    pub count: u64,
}

impl Count {
    pub const ONE: Count = Count { version: 1, count: 1 };
}

impl Record for Count {
    const MAGIC: [u8; 4] = *b"RLWI";
}

impl Versioned for Count {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

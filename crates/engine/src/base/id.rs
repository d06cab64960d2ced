//! A node id is `partition (10 bits) | stream (22 bits) | sequence (32 bits)`, so that sorting by id
//! groups a writer's nodes, and the id alone says which log holds the node.

use rootline_protocol::NodeId;

const SEQUENCE_BITS: u32 = 32;
const STREAM_BITS: u32 = 22;

/// How many streams a partition can open, over all the trees that have had one name.
pub const STREAMS: u32 = 1 << STREAM_BITS;

pub fn first_of_stream(partition: u16, stream: u32) -> NodeId {
    (u64::from(partition) << STREAM_BITS | u64::from(stream)) << SEQUENCE_BITS
}

pub fn partition(id: NodeId) -> u16 {
    (id >> (SEQUENCE_BITS + STREAM_BITS)) as u16
}

/// The stream's number within its partition.
pub fn stream(id: NodeId) -> u32 {
    (id >> SEQUENCE_BITS) as u32 % STREAMS
}

pub fn sequence(id: NodeId) -> u32 {
    id as u32
}

/// The first id of the stream that holds `id`.
pub fn stream_start(id: NodeId) -> NodeId {
    id - u64::from(sequence(id))
}

pub fn same_stream(a: NodeId, b: NodeId) -> bool {
    stream_start(a) == stream_start(b)
}

/// SplitMix64's finaliser. Levels and checksums depend on it, so it is part of the stored format.
pub fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

//! A node id is `bank (10 bits) | stream (22 bits) | sequence (32 bits)`, so that sorting by id groups a
//! writer's nodes. A tree's descriptor says which partition each of its banks belongs to.

use std::ops::RangeInclusive;

use rootline_protocol::NodeId;

const SEQUENCE_BITS: u32 = 32;
const STREAM_BITS: u32 = 22;

/// Half of what the bits allow, so that ids fit a signed integer.
pub const BANKS: u16 = 512;
/// The stream numbers of one bank.
pub const STREAMS: u32 = 1 << STREAM_BITS;

pub fn new(bank: u16, stream: u32, sequence: u32) -> NodeId {
    (u64::from(bank) << STREAM_BITS | u64::from(stream)) << SEQUENCE_BITS | u64::from(sequence)
}

pub fn bank(id: NodeId) -> u16 {
    (id >> (SEQUENCE_BITS + STREAM_BITS)) as u16
}

pub fn in_bank(bank: u16) -> RangeInclusive<NodeId> {
    new(bank, 0, 0)..=new(bank, STREAMS - 1, u32::MAX)
}

/// The stream's number within its bank.
pub fn stream(id: NodeId) -> u32 {
    (id >> SEQUENCE_BITS) as u32 % STREAMS
}

pub fn sequence(id: NodeId) -> u32 {
    id as u32
}

/// The least id that the stream of `id` could hold. Its first node's may be higher.
pub fn stream_start(id: NodeId) -> NodeId {
    id - u64::from(sequence(id))
}

pub fn stream_end(id: NodeId) -> NodeId {
    id | u64::from(u32::MAX)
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

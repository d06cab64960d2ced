//! The memory that a node's jobs share. Each reserves what it will hold, by its decoded size, before it holds it.
//!
//! A job may wait for `buffers` or `scratch` while it has some of `held`, and for `scratch` while it has some of
//! `buffers`. It never waits the other way round.

use std::sync::Arc;

use crate::base::Budget;

const BUFFERS_SHARE: u64 = 16;
const SCRATCH_SHARE: u64 = 5;
const BUCKETS_IN_MEMORY: u64 = 16;
/// Payloads and files count their bytes in 32 bits, and a bucket may hold a few times what was guessed.
const LARGEST_BUCKET_BYTES: u64 = 256 << 20;

#[derive(Clone)]
pub struct Memory {
    /// For the nodes that wait to be copied.
    pub held: Arc<Budget>,
    /// For bytes that are being read.
    pub(super) buffers: Arc<Budget>,
    /// For what is being decoded or encoded.
    pub(super) scratch: Arc<Budget>,
}

impl Memory {
    pub fn new(bytes: u64) -> Self {
        let (buffers, scratch) = (bytes / BUFFERS_SHARE, bytes / SCRATCH_SHARE);
        let [held, buffers, scratch] =
            [bytes - buffers - scratch, buffers, scratch].map(|bytes| Arc::new(Budget::new(bytes)));
        Memory { held, buffers, scratch }
    }

    /// About the nodes that are encoded together.
    pub(super) fn bucket_bytes(&self) -> u64 {
        (self.held.bytes() / BUCKETS_IN_MEMORY).min(LARGEST_BUCKET_BYTES)
    }
}

//! Refuses a batch whose kinds would not fit the node. Each takes far more memory in a block's index than its event did.

use std::collections::BTreeSet;

use rootline_protocol::{Batch, Code, Result, limits};

use crate::Settings;

/// A kind takes up to 100 bytes while it is committed or merged, and the batch itself needs room too.
const MEMORY_PER_KIND: u64 = 192;
/// An event's kind has a length and a letter, and its body a length.
const LEAST_EVENT_BYTES: usize = 3;

pub fn check(batch: &Batch, settings: &Settings) -> Result<()> {
    let most = ((settings.memory_bytes / MEMORY_PER_KIND) as usize).max(limits::NODE_EVENTS);
    let events = || batch.payloads.iter().map(|payload| payload.raw_events().count()).sum::<usize>();
    if batch.payloads.byte_len() / LEAST_EVENT_BYTES <= most || events() <= most {
        return Ok(());
    }
    let (mut in_earlier_blocks, mut in_block, mut first) = (0, BTreeSet::new(), 0);
    for (node, payload) in batch.payloads.iter().enumerate() {
        if node - first >= settings.block_nodes
            || batch.payloads.bytes_of(first..node + 1).len() > settings.block_bytes
        {
            (in_earlier_blocks, first) = (in_earlier_blocks + std::mem::take(&mut in_block).len(), node);
        }
        in_block.extend(payload.raw_events().map(|event| event.kind));
        if in_earlier_blocks + in_block.len() > most {
            return Err(Code::TooLarge.error(format!(
                "the batch has too many kinds for this node's --memory; send at most {node} such nodes at once"
            )));
        }
    }
    Ok(())
}

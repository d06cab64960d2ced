//! Compares a batch that is sent again with what is saved.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{BoxFuture, try_join};
use rootline_protocol::{Batch, Code, NodeId, Result};

use crate::base::Trace;
use crate::base::fault::broken_links;
use crate::lsm::Partition;

/// A resend is compared with up to this many saved blocks at once.
const COMPARISONS_IN_FLIGHT: usize = 32;

/// Whether the partition has all these `ids` of the batch. One with other content is a conflict.
pub async fn is_saved(partition: &Arc<Partition>, batch: &Batch, ids: Range<NodeId>) -> Result<bool> {
    compare_in_parts(partition, batch, ids, COMPARISONS_IN_FLIGHT).await
}

/// Only a block tells where the next begins. So what is left is halved for as long as it seems to hold several.
fn compare_in_parts<'a>(
    partition: &'a Arc<Partition>,
    batch: &'a Batch,
    mut ids: Range<NodeId>,
    parts: usize,
) -> BoxFuture<'a, Result<bool>> {
    Box::pin(async move {
        while !ids.is_empty() {
            let Some(block) = compare_with_block(partition, batch, ids.clone()).await? else {
                return Ok(false);
            };
            ids.start = block.end.min(ids.end);
            if parts > 1 && ids.end - ids.start > block.end - block.start {
                let middle = ids.start.midpoint(ids.end);
                let [first, second] = [ids.start..middle, middle..ids.end]
                    .map(|half| compare_in_parts(partition, batch, half, parts / 2));
                return try_join(first, second).await.map(|(first, second)| first && second);
            }
        }
        Ok(true)
    })
}

/// Compares as many of `ids` as the block of the first holds, and returns that block's ids.
async fn compare_with_block(
    partition: &Arc<Partition>,
    batch: &Batch,
    ids: Range<NodeId>,
) -> Result<Option<Range<NodeId>>> {
    let (first, trace) = (ids.start, &Trace::default());
    let Some(head) = partition.head(first, trace).await? else { return Ok(None) };
    let parents = head.topology.parents().ok_or_else(|| broken_links(first))?;
    let saved = partition.payloads(first, &head, trace).await?;
    for (id, position) in (first..).zip(saved.positions(first..ids.end.min(head.ids().end))) {
        let sent = (id - batch.first_id) as usize;
        let same_parent = parents[(id - head.ids().start) as usize] == batch.parents[sent];
        if !head.topology.holds(id) {
            return Ok(None);
        } else if !same_parent || saved.payloads.get(position) != batch.payloads.get(sent) {
            return Err(Code::Conflict.error(format!("node {id} is already saved with other content")));
        }
    }
    Ok(Some(head.ids().start..head.ids().end.min(saved.ids.end)))
}

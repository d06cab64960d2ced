//! Sends the new nodes of a plan as one stream.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rootline_client::EncodedBatch;
use rootline_protocol::{Batch, Format, NodeId};
use tokio::task::{JoinSet, spawn_blocking};

use super::Target;
use crate::import::plan::{Parent, PlanCursor};
use crate::import::spill::DAMAGED;
use crate::import::{Memory, Plan};

const BATCH_NODES: usize = 16_384;
const BATCH_BYTES: usize = 2 << 20;
const BATCHES_IN_FLIGHT: usize = 8;
/// Where memory is plentiful. At 0.2 s each, eight allow only 650,000 nodes a second.
const MOST_BATCHES_IN_FLIGHT: usize = 32;
/// Batches that share a narrow link may all be too slow for the node. So one goes first, and each that is saved within
/// this time lets one more go.
const PROMPT: Duration = Duration::from_secs(4);
/// Fewer batches are in flight where single nodes would make them more than this.
const BYTES_IN_FLIGHT: usize = 32 << 20;

impl Target<'_> {
    /// Sends the nodes whose `ids` are `new`, and returns how many events they have.
    pub(super) async fn send(&self, plan: &Plan, ids: &[NodeId], new: Range<NodeId>) -> Result<u64> {
        let Target { client, tree, progress, .. } = self;
        progress.begin("Sending", new.end - new.start);
        let most = MOST_BATCHES_IN_FLIGHT.min(BATCHES_IN_FLIGHT * Memory::of_machine().threads().0);
        let most = (BYTES_IN_FLIGHT / plan.largest_node.max(1)).clamp(1, most);
        let mut batches = Batches { cursor: plan.read()?, ids, unsent: new, events: 0 };
        let (mut appends, mut at_once) = (JoinSet::new(), 1);
        loop {
            while appends.len() < at_once && !batches.unsent.is_empty() {
                let (batch, client, tree, bar) =
                    (batches.cut()?, (*client).clone(), tree.to_string(), progress.bar.clone());
                appends.spawn(async move {
                    // In Arrow, the largest nodes would pass the limit.
                    let encode =
                        move || batch.validate().map(|()| EncodedBatch::new(Format::Compact, &batch));
                    let (batch, sent) = (spawn_blocking(encode).await??, Instant::now());
                    client.append_prepared(&tree, &batch).await?;
                    bar.inc(batch.ids.end - batch.ids.start);
                    anyhow::Ok(sent.elapsed())
                });
            }
            at_once = match appends.join_next().await.transpose()?.transpose()? {
                Some(took) if took < PROMPT => most.min(at_once + 1),
                Some(took) if took > 2 * PROMPT => (at_once - 1).max(1),
                Some(_) => at_once,
                None => return Ok(batches.events),
            };
        }
    }
}

struct Batches<'a> {
    cursor: PlanCursor,
    ids: &'a [NodeId],
    unsent: Range<NodeId>,
    events: u64,
}

impl Batches<'_> {
    fn cut(&mut self) -> Result<Batch> {
        let mut batch = Batch { first_id: self.unsent.start, ..Batch::default() };
        while batch.len() < BATCH_NODES && !self.unsent.is_empty() {
            let bytes = self.cursor.next_bytes().context(DAMAGED)?;
            if !batch.is_empty() && batch.payloads.byte_len() + bytes > BATCH_BYTES {
                break;
            }
            let node = self.cursor.take()?.context(DAMAGED)?;
            if self.ids[node.position as usize] == self.unsent.start {
                batch.parents.push(match node.parent {
                    Parent::None => None,
                    Parent::Planned(position) => Some(self.ids[position as usize]),
                    Parent::Saved(id) => Some(id),
                });
                batch.payloads.push_payload(node.payload);
                self.events += node.payload.raw_events().count() as u64;
                self.unsent.start += 1;
            }
        }
        Ok(batch)
    }
}

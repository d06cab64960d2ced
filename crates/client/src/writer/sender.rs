//! The task that sends a writer's batches, several at a time.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rootline_protocol::{Batch, Code, Format, NodeId, Result, decode_batch};
use tokio::time::{Instant, sleep_until};

use super::Shared;
use super::ledger::{Next, Unsent};
use crate::EncodedBatch;

/// Owned by the task, so that waiters learn of its end even if its runtime drops it.
pub(super) struct Sender {
    pub shared: Arc<Shared>,
    pub most_in_flight: usize,
}

impl Sender {
    /// Runs until a batch fails for good, or the writer is dropped and all is sent.
    pub async fn run(self) {
        let shared = &*self.shared;
        // Outcomes come in the batches' order, so the durable nodes are always a prefix of the stream.
        let mut in_flight = FuturesOrdered::new();
        loop {
            let mut due = None;
            while in_flight.len() < self.most_in_flight {
                let (next, dropped) = {
                    let mut ledger = shared.ledger.lock();
                    (ledger.next(), ledger.dropped)
                };
                match next {
                    Next::Send(unsent) => {
                        in_flight.push_back(send(shared, unsent));
                        continue;
                    }
                    Next::WaitUntil(time) => due = Some(time),
                    Next::Nothing if dropped && in_flight.is_empty() => return,
                    Next::Nothing => {}
                }
                break;
            }
            tokio::select! {
                Some(outcome) = in_flight.next() => {
                    match outcome {
                        Ok((end_id, bytes)) => shared.ledger.lock().acknowledge(end_id, bytes),
                        Err(error) => return shared.ledger.lock().fail(error),
                    }
                    shared.progress.notify_waiters();
                }
                () = shared.news.notified() => {}
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
            }
        }
    }
}

/// Returns the batch's end and its bytes once it is durable. A batch that a proxy finds too large goes in halves.
async fn send(shared: &Shared, Unsent { batch, bytes, .. }: Unsent) -> Result<(NodeId, usize)> {
    let (first_id, end_id) = (batch.first_id, batch.end_id());
    // The next to send is the last.
    let mut parts = vec![EncodedBatch::new(Format::Compact, &batch)];
    drop(batch);
    while let Some(part) = parts.pop() {
        let can_be_cut = part.ids.end - part.ids.start > 1;
        if !can_be_cut || part.body.len() < shared.ledger.lock().refused_bytes {
            match send_in_turn(shared, first_id, &part).await {
                Ok(()) => continue,
                Err(error) if error.code == Code::TooLarge && can_be_cut => {
                    shared.ledger.lock().note_refused(part.body.len());
                }
                Err(error) => return Err(error),
            }
        }
        let whole = decode_batch(part.format, part.body)?;
        let middle = whole.len() / 2;
        parts.extend([middle..whole.len(), 0..middle].map(|nodes| {
            let (first_id, parents) =
                (whole.first_id + nodes.start as u64, whole.parents[nodes.clone()].to_vec());
            let mut half = Batch { first_id, parents, ..Batch::default() };
            half.payloads.extend_from(&whole.payloads, nodes);
            EncodedBatch::new(Format::Compact, &half)
        }));
    }
    Ok((end_id, bytes))
}

/// Sends all or part of the batch that starts at `first_id`.
async fn send_in_turn(shared: &Shared, first_id: NodeId, part: &EncodedBatch) -> Result<()> {
    loop {
        let durable_end = shared.ledger.lock().durable_end;
        let is_oldest = durable_end == first_id;
        match shared.client.append_to(shared.destination(), part, is_oldest).await {
            // Backing off here would stall each batch in turn, long after the missing one is saved.
            Err(gap) if gap.code == Code::SequenceGap && !is_oldest => {
                let missing = gap.next_id.unwrap_or(durable_end).clamp(durable_end, first_id - 1);
                shared.when(|ledger| (ledger.durable_end > missing).then_some(())).await;
            }
            outcome => return outcome.map(drop),
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.shared.ledger.lock().fail(Code::Unavailable.error("the writer's runtime has shut down"));
        self.shared.progress.notify_waiters();
    }
}

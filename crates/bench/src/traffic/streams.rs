//! Sends a segment's batches in an order that the contract allows: each stream's in sequence, and none
//! before its parents in other streams are acknowledged.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::{Client, EncodedBatch, WriterOptions};
use rootline_protocol::{Batch, Format, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use crate::target::Target;
use crate::tree::{Slice, Tree};

pub const OPENS_IN_FLIGHT: usize = 512;

/// The first ids of `count` new streams, each with the fork of `client` that opened it and so knows its owner.
pub async fn open_streams(
    client: &Client,
    tree: &str,
    count: u64,
    in_flight: usize,
) -> Result<(Vec<NodeId>, Vec<Client>)> {
    let open = async |client: Client| client.open_stream(tree).await.map(|first_id| (first_id, client));
    let opened =
        stream::iter(0..count).map(|_| open(client.fork())).buffer_unordered(in_flight).try_collect().await;
    let mut streams: Vec<_> = opened.context("cannot open a stream")?;
    // One commit answers many opens of a partition together. Reversing the bits of each id's rank puts
    // neighbouring writers far apart, and so in different partitions.
    streams.sort_unstable_by_key(|&(first_id, _)| first_id);
    let mut ranked: Vec<_> = streams.into_iter().enumerate().collect();
    ranked.sort_unstable_by_key(|(rank, _)| rank.reverse_bits());
    Ok(ranked.into_iter().map(|(_, stream)| stream).unzip())
}

pub struct Streams {
    pub tree: Arc<Tree>,
    name: String,
    compress: bool,
    streams: Vec<Stream>,
    in_flight: Arc<Semaphore>,
    /// Changes whenever one of this generator's batches is acknowledged.
    pub saved: watch::Sender<()>,
}

struct Stream {
    client: Client,
    /// How many of its nodes are on their way or saved.
    released: watch::Sender<u64>,
    acknowledged: watch::Sender<u64>,
    in_flight: Arc<Semaphore>,
}

/// An encoded batch, and how many nodes of which other streams must be acknowledged before it is sent.
pub struct Made {
    slice: Slice,
    body: EncodedBatch,
    needs: Vec<(usize, u64)>,
}

/// A batch that nothing holds back any more.
pub struct Ready {
    pub slice: Slice,
    /// It had to wait for a parent or for room in its stream's pipeline.
    pub was_held: bool,
    body: EncodedBatch,
    _slots: [OwnedSemaphorePermit; 2],
}

impl Streams {
    /// Each stream has one of the `clients`, and may have `each` batches in flight.
    /// Together they may have `all`.
    pub fn new(
        target: &Target,
        clients: impl IntoIterator<Item = Client>,
        tree: Arc<Tree>,
        each: usize,
        all: usize,
    ) -> Self {
        let streams = clients.into_iter().map(|client| Stream {
            client,
            released: watch::Sender::new(0),
            acknowledged: watch::Sender::new(0),
            in_flight: Arc::new(Semaphore::new(each)),
        });
        Streams {
            streams: streams.collect(),
            in_flight: Arc::new(Semaphore::new(all)),
            saved: watch::Sender::new(()),
            name: target.tree.clone(),
            compress: target.compress,
            tree,
        }
    }

    pub fn count(&self) -> usize {
        self.streams.len()
    }

    pub fn make(&self, slice: Slice) -> Made {
        let (batch, needs) = self.tree.batch(&slice);
        Made { slice, body: self.encode(&batch), needs }
    }

    fn encode(&self, batch: &Batch) -> EncodedBatch {
        EncodedBatch::new(if self.compress { Format::Compact } else { Format::Arrow }, batch)
    }

    /// Adds the stream's next slices, which have these `ends`, as a client's writer gathers what comes while it cannot send.
    /// Returns how many it has added.
    pub fn gather(&self, ready: &mut Ready, ends: impl Iterator<Item = u64>) -> u32 {
        let is_saved = |stream, count| self.acknowledged(stream) >= count;
        let Some((batch, added)) = gathered(&self.tree, &ready.slice, ends, is_saved) else { return 0 };
        ready.slice.sequences.end = ready.slice.sequences.start + batch.len() as u64;
        ready.body = self.encode(&batch);
        self.streams[ready.slice.stream].released.send_replace(ready.slice.sequences.end);
        added
    }

    /// Waits until the batch may be sent.
    pub async fn release(&self, Made { slice, body, needs }: Made) -> Ready {
        let own = &self.streams[slice.stream];
        let mut was_held = own.in_flight.available_permits() == 0;
        for (stream, count) in needs {
            was_held |= reach(&self.streams[stream].acknowledged, count).await;
        }
        reach(&own.released, slice.sequences.start).await;
        let take = async |slots: &Arc<Semaphore>| slots.clone().acquire_owned().await.expect("never closed");
        let slots = [take(&own.in_flight).await, take(&self.in_flight).await];
        own.released.send_replace(slice.sequences.end);
        Ready { slice, was_held, body, _slots: slots }
    }

    /// Returns how many attempts failed before the acknowledgement.
    pub async fn send(&self, ready: &Ready) -> Result<u32> {
        let Slice { segment, stream, ref sequences } = ready.slice;
        let sent = self.streams[stream].client.append_prepared(&self.name, &ready.body).await;
        let first_id = self.tree.segments[segment].first_ids[stream] + sequences.start;
        let appended = sent.with_context(|| format!("the batch from node {first_id} was not saved"))?;
        self.acknowledge(stream, sequences.end);
        self.saved.send_replace(());
        Ok(appended.retries)
    }

    /// Records that the stream's first `count` nodes are saved.
    pub fn acknowledge(&self, stream: usize, count: u64) {
        self.streams[stream].acknowledged.send_modify(|known| *known = count.max(*known));
    }

    pub fn acknowledged(&self, stream: usize) -> u64 {
        *self.streams[stream].acknowledged.borrow()
    }
}

/// The `first` slice and at least one more, up to a client's usual limits, or to one that has a parent which is not saved yet.
fn gathered(
    tree: &Tree,
    first: &Slice,
    ends: impl Iterator<Item = u64>,
    is_saved: impl Fn(usize, u64) -> bool,
) -> Option<(Batch, u32)> {
    let WriterOptions { batch_nodes, batch_bytes, .. } = WriterOptions::default();
    let (mut whole, mut added, mut start) = (None, 0, first.sequences.end);
    for end in ends {
        let (next, needs) = tree.batch(&Slice { sequences: start..end, ..first.clone() });
        let whole = whole.get_or_insert_with(|| tree.batch(first).0);
        let fits = whole.len() + next.len() <= batch_nodes
            && whole.payloads.byte_len() + next.payloads.byte_len() <= batch_bytes;
        if !fits || !needs.into_iter().all(|(stream, count)| is_saved(stream, count)) {
            break;
        }
        whole.payloads.extend_from(&next.payloads, 0..next.len());
        whole.parents.extend(next.parents);
        (added, start) = (added + 1, end);
    }
    whole.filter(|_| added > 0).map(|whole| (whole, added))
}

/// Waits until `counter` is at least `count`, and says whether it had to.
async fn reach(counter: &watch::Sender<u64>, count: u64) -> bool {
    let is_behind = *counter.borrow() < count;
    if is_behind {
        counter.subscribe().wait_for(|&now| now >= count).await.expect("the sender is borrowed");
    }
    is_behind
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree::{Shape, live_grid};

    #[test]
    fn a_writer_that_is_behind_gathers_all_that_fits_and_has_its_parents() {
        let first_ids = (1000..1050).map(|stream| stream << 32).collect();
        let tree = Tree::example(Shape::Search, 400_000, 2000, 20)
            .with_live(live_grid(Shape::Search, 50, 100.0), first_ids);
        let slice = |end| Slice { segment: tree.segments.len() - 1, stream: 3, sequences: 0..end };
        let gather = |due: u64, saved: u64| {
            gathered(&tree, &slice(100), (2..=due).map(|number| 100 * number), |_, count| count <= saved)
        };
        assert_eq!(gather(1, u64::MAX), None);
        assert_eq!(gather(7, u64::MAX), Some((tree.batch(&slice(700)).0, 6)));
        // Two generations of 240 nodes fork only from the history.
        assert_eq!(gather(7, 0), Some((tree.batch(&slice(400)).0, 3)));
        assert_eq!(gather(1000, u64::MAX).unwrap().0.len(), 16_300);
    }
}

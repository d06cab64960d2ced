//! Sends a segment's batches in an order that the contract allows: each stream's in sequence, and none
//! before its parents in other streams are acknowledged.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use rootline_client::{Client, EncodedBatch};
use rootline_protocol::{Format, NodeId};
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
        let format = if self.compress { Format::Compact } else { Format::Arrow };
        let body = EncodedBatch::new(format, &batch);
        Made { slice, body, needs }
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

/// Waits until `counter` is at least `count`, and says whether it had to.
async fn reach(counter: &watch::Sender<u64>, count: u64) -> bool {
    let is_behind = *counter.borrow() < count;
    if is_behind {
        counter.subscribe().wait_for(|&now| now >= count).await.expect("the sender is borrowed");
    }
    is_behind
}

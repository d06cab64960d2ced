//! Reads the heads or bodies of many blocks at once, with one request for those that lie close together.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{NodeId, Result};

use super::Partition;
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::base::wire::unframe;
use crate::format::block::Head;
use crate::format::file::{BlockEntry, Extent, Index};
use crate::format::names::FileKey;
use crate::store::Stored;

/// Reading over a gap of this size takes a millisecond or two, and saves a request.
const GAP_BYTES: u32 = 128 << 10;
const READS_IN_FLIGHT: usize = 64;

/// A block's body as it is stored, and whose it is.
pub struct Body {
    pub ids: Range<NodeId>,
    pub frame: Bytes,
}

/// Blocks of one file, in order, that one request reads.
type Cluster = (FileKey, Vec<BlockEntry>);

impl Partition {
    /// The heads of the blocks that hold these committed `ids`, in order. Those between them are cached too.
    pub async fn heads(self: &Arc<Self>, ids: &[NodeId]) -> Result<Vec<Arc<Head>>> {
        let read = async |(file, wanted): Cluster| {
            let ids = wanted[0].first_id..=wanted[wanted.len() - 1].first_id;
            let index = self.storage.indexes.get::<Index>(&Stored(file, 0));
            let entries = index.as_ref().map_or(&wanted, |index| &index.blocks).iter();
            let extents = entries.filter(|entry| ids.contains(&entry.first_id) && !entry.is_seal());
            let decode = |frame: Bytes| Head::decode(&frame).map(Arc::new);
            let mut heads = self
                .storage
                .store
                .read_frames(file, extents.map(|entry| entry.head).collect(), decode)
                .await?;
            heads.iter().for_each(|head| self.storage.heads.insert(self.key.tree, head.clone()));
            heads.retain(|head| {
                wanted.binary_search_by_key(&head.ids().start, |entry| entry.first_id).is_ok()
            });
            Ok(heads)
        };
        let read_all = || async { read_each(self.clusters(ids, |entry| entry.head).await?, &read).await };
        let mut heads = self.despite_compaction(&Trace::default(), read_all).await?;
        heads.sort_unstable_by_key(|head| head.ids().start);
        Ok(heads)
    }

    /// The bodies of the blocks that hold these committed `ids`, in order. Nothing is cached.
    pub async fn bodies(self: &Arc<Self>, ids: &[NodeId]) -> Result<Vec<Body>> {
        let read = async |(file, wanted): Cluster| {
            let extents = wanted.iter().map(|entry| entry.body).collect();
            let verify = |frame: Bytes| unframe(&frame).is_some().then_some(frame);
            let frames = self.storage.store.read_frames(file, extents, verify).await?;
            Ok(wanted.iter().zip(frames).map(|(entry, frame)| Body { ids: entry.ids(), frame }).collect())
        };
        let read_all = || async { read_each(self.clusters(ids, |entry| entry.body).await?, &read).await };
        let mut bodies = self.despite_compaction(&Trace::default(), read_all).await?;
        bodies.sort_unstable_by_key(|body: &Body| body.ids.start);
        Ok(bodies)
    }

    async fn clusters(
        self: &Arc<Self>,
        ids: &[NodeId],
        extent: fn(&BlockEntry) -> Extent,
    ) -> Outcome<Vec<Cluster>> {
        let trace = &Trace::default();
        let locate =
            |id| async move { Outcome::Ok(self.locate(id, trace).await?.ok_or_else(|| broken_links(id))?) };
        let mut found = try_join_all(ids.iter().copied().map(locate)).await?;
        found.sort_unstable_by_key(|location| (location.file.name, location.entry.first_id));
        found.dedup_by_key(|location| (location.file.name, location.entry.first_id));
        let clusters = found.chunk_by(|a, b| {
            a.file == b.file && extent(&b.entry).start <= extent(&a.entry).end().saturating_add(GAP_BYTES)
        });
        Ok(clusters.map(|close| (close[0].file, close.iter().map(|at| at.entry).collect())).collect())
    }
}

async fn read_each<T, F>(clusters: Vec<Cluster>, read: impl Fn(Cluster) -> F) -> Outcome<Vec<T>>
where
    F: Future<Output = Outcome<Vec<T>>>,
{
    let reads = clusters.into_iter().map(read).collect_vec();
    stream::iter(reads).buffer_unordered(READS_IN_FLIGHT).try_concat().await
}

//! Shards the lowest level by cell, and shuffles the pieces of its spans through the store.
//!
//! The job that takes a window plans the spans. Its mappers, one for each range of ids, write one file each,
//! sorted by shard. Each shard is then a job for any node, which reads one range of each mapper's file.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result, Rows};
use serde::{Deserialize, Serialize};

use super::Job;
use super::copy::Draft;
use super::lowest::{Cut, Gathered};
use crate::base::fault::broken_links;
use crate::base::id::mix;
use crate::format::contents::{decode_body, encode_body};
use crate::format::file::Extent;
use crate::format::levels::{SpanRow, Waiting};
use crate::format::record::Record;

pub const SHARDS: usize = 4;
const MAPPERS: usize = 8;
const FRAME_NODES: usize = 4096;

/// One shard's work in one epoch.
#[derive(Default, Serialize, Deserialize)]
pub struct Shard {
    rows: Vec<SpanRow>,
    /// The ids of the rows' spans, one after another, each as its distance from the last.
    steps: Vec<i64>,
    /// Frames with the payloads of the distinct ids, in their order.
    frames: Vec<(u64, Vec<Extent>)>,
}

impl Record for Shard {
    const MAGIC: [u8; 4] = *b"RLSH";
}

impl Job {
    pub(super) async fn scatter(
        &self,
        ids: Arc<Vec<NodeId>>,
        cuts: Vec<Cut>,
        gathered: Gathered,
    ) -> Result<()> {
        let stored = self.stored;
        let plan = move || {
            let (mut shards, mut wanted) = (<[Shard; SHARDS]>::default(), <[Vec<_>; SHARDS]>::default());
            let mut lasts = [0u64; SHARDS];
            for cut in cuts {
                let cell = stored.nearest(1, &cut.row.links).map_or(0, |root| root.id);
                let number = mix(cell) as usize % SHARDS;
                for index in cut.ids {
                    let last = std::mem::replace(&mut lasts[number], ids[index]);
                    shards[number].steps.push(ids[index].wrapping_sub(last) as i64);
                    wanted[number].push((ids[index], index as u32));
                }
                shards[number].rows.push(cut.row);
            }
            for wanted in &mut wanted {
                wanted.sort_unstable_by_key(|node| node.0);
                wanted.dedup_by_key(|node| node.0);
            }
            (shards, Arc::new(wanted))
        };
        let ((mut shards, wanted), gathered) =
            (self.runtime().compute(usize::MAX, plan).await, Arc::new(gathered));
        let map = |mapper: usize| {
            let (wanted, gathered) = (wanted.clone(), gathered.clone());
            self.writer.value_file(usize::MAX, move |file| {
                let (mut bytes, mut extents) = (Vec::new(), <[Vec<Extent>; SHARDS]>::default());
                for (wanted, extents) in wanted.iter().zip(&mut extents) {
                    let own = &wanted[wanted.len() * mapper / MAPPERS..wanted.len() * (mapper + 1) / MAPPERS];
                    for nodes in own.chunks(FRAME_NODES) {
                        let mut payloads = Payloads::with_capacity(nodes.len(), 100 * nodes.len());
                        nodes
                            .iter()
                            .filter_map(|node| gathered.get(node.1))
                            .for_each(|node| payloads.push_payload(node));
                        let frame = encode_body(&payloads, 0..payloads.len());
                        extents.push(Extent { start: bytes.len() as u32, len: frame.len() as u32 });
                        bytes.extend(frame);
                    }
                }
                ((file, extents, bytes.len()), Bytes::from(bytes))
            })
        };
        let mut bytes = 0;
        for (file, extents, length) in try_join_all((0..MAPPERS).map(map)).await? {
            shards.iter_mut().zip(extents).for_each(|(shard, extents)| shard.frames.push((file, extents)));
            bytes += length;
        }
        let nodes = shards.iter().map(|shard| shard.steps.len()).collect_vec();
        tracing::info!(?nodes, bytes, "shuffled");
        let list = |shard: Shard| {
            self.writer.file(usize::MAX, move |file| {
                let list = shard.encode();
                (Waiting { file, bytes: list.len() as u32, gain: 0, since_ms: None }, list)
            })
        };
        let lists = try_join_all(shards.into_iter().filter(|shard| !shard.rows.is_empty()).map(list)).await?;
        let since_ms = *self.since_ms.lock();
        self.built.lock()[0].waiting.extend(lists.into_iter().map(|list| Waiting { since_ms, ..list }));
        Ok(())
    }

    pub(super) async fn join_shard(&self, Shard { rows, steps, frames }: Shard) -> Result<()> {
        let folder = self.writer.files.folder;
        let read = async |(file, extents): (u64, Vec<Extent>)| {
            let frames = self.tree.storage.store.read_frames(folder.data(file), extents, Some).await?;
            let decode = move || frames.iter().map(|frame| decode_body(frame)).collect::<Option<Vec<_>>>();
            self.runtime().compute(usize::MAX, decode).await.ok_or_else(|| broken_links(0))
        };
        let parts = try_join_all(frames.into_iter().map(read).collect_vec())
            .await?
            .into_iter()
            .flatten()
            .collect_vec();
        let arrange = move || {
            let step = |id: &mut u64, step: &i64| {
                *id = id.wrapping_add_signed(*step);
                Some(*id)
            };
            let ids = steps.iter().scan(0, step).collect_vec();
            let by_id = ids.iter().copied().zip(0u32..).sorted_unstable_by_key(|node| node.0).collect_vec();
            let mut stored =
                (0..).zip(&parts).flat_map(|(part, nodes)| (0..nodes.len() as u32).map(move |at| (part, at)));
            let mut places = vec![(0, 0); ids.len()];
            for copies in by_id.chunk_by(|a, b| a.0 == b.0) {
                let place = stored.next()?;
                copies.iter().for_each(|copy| places[copy.1 as usize] = place);
            }
            let bytes = parts.iter().map(|part| part.byte_len() as u64).sum();
            Some((ids, Gathered { parts, places, bytes }))
        };
        let (ids, gathered) =
            self.runtime().compute(usize::MAX, arrange).await.ok_or_else(|| broken_links(0))?;
        let (node_bytes, mut end) = (gathered.bytes / ids.len() as u64 + Rows::ROW_BYTES as u64, 0);
        let draft = |row: SpanRow| {
            let nodes = row.depths().len();
            end += nodes;
            Draft { row, weight: nodes as u64 * node_bytes, source: end - nodes..end }
        };
        let drafts = rows.into_iter().map(draft).collect();
        self.copy(0, drafts, move |at: &Range<usize>| {
            Some((ids[at.clone()].to_vec(), gathered.payloads(at)?))
        })
        .await
    }
}

//! Writes the kept nodes of some neighbouring runs as one run of the staged incarnation.
//!
//! A block is cut at its gaps, so the new run has the usual format. A node whose parent is no longer in its block becomes
//! an entry, with the ancestry that it had. Links name only ancestors, and those are all kept.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use itertools::Itertools;
use rootline_protocol::{Code, NodeId, Payloads, Result};
use serde::{Deserialize, Serialize};

use super::blocks::{self, FILES_IN_MEMORY};
use crate::base::fault::{Outcome, broken_links};
use crate::base::id;
use crate::catalog::Tree;
use crate::format::block::{Block, sum_nodes};
use crate::format::contents::decode_body;
use crate::format::file::Item;
use crate::format::manifest::Run;
use crate::format::names::PartitionKey;
use crate::format::rows::{Children, Row, SAVED, Term, mark, saved};
use crate::format::stamps::Stamps;
use crate::format::tally::{KindCounts, Tally};
use crate::lsm::run_writer::RunWriter;
use crate::lsm::scan::BLOCK_OVERHEAD_BYTES;
use crate::lsm::{FileBlocks, Partition, StampedHead};
use crate::skiptree::{Levels, Link, Topology};

#[derive(Default, Serialize, Deserialize)]
pub struct RewriteTask {
    pub staged: u64,
    pub job: u64,
    /// The tree's first pruning makes the rows of saved ids, and later ones copy them.
    pub is_first: bool,
    pub slots: Range<u64>,
    /// In order.
    pub kept: Arc<Vec<Range<NodeId>>>,
    pub anchors: Vec<Link>,
    /// About what the kept nodes take in their present files.
    pub bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Rewritten {
    pub run: Run,
    /// Without its kinds.
    pub tally: Tally,
    pub kinds: BTreeMap<String, u64>,
}

/// What is kept of one file.
#[derive(Default)]
struct Kept {
    blocks: Vec<Block>,
    rows: Vec<Row>,
    tally: Tally,
}

impl RewriteTask {
    /// Its blocks and rows are all held until they are sorted, and then once more as files.
    pub fn memory_bytes(&self) -> u64 {
        3 * self.bytes + u64::from(BLOCK_OVERHEAD_BYTES) * self.kept.len() as u64
    }

    pub async fn run(&self, tree: &Tree, partition: &Arc<Partition>) -> Outcome<Rewritten> {
        let (storage, levels) = (&tree.storage, tree.levels());
        let runs = blocks::runs(partition, &self.slots).await?;
        let files = blocks::files(partition, &self.slots).map_ok(|file| self.read(tree, file));
        let files: Vec<Kept> = files.try_buffered(FILES_IN_MEMORY).try_collect().await?;
        let mut all = Kept { rows: self.anchors.iter().copied().map(mark).collect(), ..Kept::default() };
        for range in [SAVED, Term::STREAM.rows_from(0)] {
            all.rows.extend(blocks::rows(partition, &runs, &range).await?);
        }
        let sort = move || {
            let mut kinds = KindCounts::first(usize::MAX);
            for file in files {
                all.blocks.extend(file.blocks);
                all.rows.extend(file.rows);
                all.tally.add_nodes(&file.tally);
            }
            all.blocks
                .iter()
                .flat_map(|block| block.head.contents.kinds())
                .for_each(|kind| kinds.add(kind.name, kind.events));
            all.blocks.sort_by_key(|block| block.head.ids().start);
            all.rows.sort_unstable();
            (all, kinds.events)
        };
        let (Kept { blocks, rows, tally }, kinds) = storage.runtime.compute(usize::MAX, sort).await;
        if tally.nodes() != self.kept.iter().map(|ids| ids.end - ids.start).sum::<u64>() {
            let (folder, slots) = (partition.key.folder(), &self.slots);
            return Err(Code::Corrupt
                .error(format!("the slots {slots:?} of {folder} lack nodes that are to be kept"))
                .into());
        }

        let staged = PartitionKey { tree: self.staged, ..partition.key };
        let mut writer =
            RunWriter::new(storage.clone(), staged, levels, self.job, storage.settings.rare_kinds_share);
        for block in blocks {
            writer.push_item(Item::Block(block)).await?;
        }
        writer.push_rows(&rows).await?;
        let (files, sum) = writer.finish().await?;
        let (first_ms, last_ms) = (runs[0].first_ms, runs[runs.len() - 1].last_ms);
        Ok(Rewritten { run: Run { slots: self.slots.clone(), first_ms, last_ms, sum, files }, tally, kinds })
    }

    async fn read(&self, tree: &Tree, mut file: FileBlocks) -> Outcome<Kept> {
        let (mut kept, wanted, levels) = (Kept::default(), self.kept.clone(), tree.levels());
        if self.is_first {
            let streams = file.wanted.chunk_by(|a, b| id::same_stream(a.1.start, b.1.start));
            kept.rows.extend(streams.map(|blocks| saved(blocks[0].1.start..blocks[blocks.len() - 1].1.end)));
        }
        file.wanted.retain(|(_, ids)| within(&wanted, ids).next().is_some());
        let blocks = blocks::read(file, |_| true).await?;
        let cut = move || {
            for (block, body) in blocks {
                let added = body.and_then(|body| kept.add(&block, &body, &wanted, levels));
                added.ok_or_else(|| broken_links(block.entry.first_id))?;
            }
            Result::<_>::Ok(kept)
        };
        Ok(tree.storage.runtime.compute(usize::MAX, cut).await?)
    }
}

/// The parts of `ranges` that lie among these `ids`.
fn within(ranges: &[Range<NodeId>], ids: &Range<NodeId>) -> impl Iterator<Item = Range<NodeId>> {
    let later = &ranges[ranges.partition_point(|range| range.end <= ids.start)..];
    later
        .iter()
        .take_while(|range| range.start < ids.end)
        .map(|range| range.start.max(ids.start)..range.end.min(ids.end))
}

impl Kept {
    /// `None` if the block lacks its sum, or a new one does not decode to the same nodes.
    fn add(
        &mut self,
        old: &StampedHead,
        body: &Bytes,
        wanted: &[Range<NodeId>],
        levels: Levels,
    ) -> Option<()> {
        let (all, payloads, places) = (old.head.ids(), decode_body(body)?, old.head.topology.places()?);
        let parents = places.iter().map(|&(_, parent)| parent).collect_vec();
        (payloads.len() == parents.len() && sum_nodes(all.clone(), &parents, &payloads, 0) == old.head.sum)
            .then_some(())?;
        for ids in within(wanted, &all) {
            let nodes = (ids.start - all.start) as usize..(ids.end - all.start) as usize;
            let mut topology = Topology::starting_at(ids.start);
            for (id, parent) in ids.clone().zip(&parents[nodes.clone()]) {
                match parent
                    .filter(|parent| topology.ids().contains(parent) && !old.head.topology.is_entry(id))
                {
                    Some(parent) => topology.push_child(parent),
                    None => topology.push_entry(&old.head.topology.ancestry(id, levels)?),
                }
                self.tally.count_nodes(levels.of(id) as usize, 1);
            }
            let stamps = old.nodes.iter().map(|(stamped, stamp)| {
                ((stamped.start.max(nodes.start)..stamped.end.min(nodes.end)).len(), *stamp)
            });
            let block = Block::encode(topology, &parents[nodes.clone()], &payloads, nodes.clone())
                .with_stamps(Stamps::new(stamps.filter(|&(nodes, _)| nodes > 0)));

            let (stored, places) = (decode_body(&block.body_frame)?, &places[nodes.clone()]);
            let has_payloads = stored.iter().eq(nodes.map(|node| payloads.get(node)));
            (has_payloads && block.head.topology.places()? == places).then_some(())?;
            self.tally.max_depth =
                places.iter().map(|&(depth, _)| depth).fold(self.tally.max_depth, u32::max);
            self.add_rows(&block, &stored, levels.salt)?;
            self.blocks.push(block);
        }
        Some(())
    }

    fn add_rows(&mut self, Block { head, .. }: &Block, payloads: &Payloads, salt: u64) -> Option<()> {
        let keys = head
            .ids()
            .zip(payloads.iter())
            .filter_map(|(id, payload)| Some(Term::key(salt, payload.raw_key()?).row(id)));
        let kinds = head.contents.kinds().map(|kind| Term::kind(salt, kind.name));
        let kinds = kinds.chain(head.contents.has_any(None).then_some(Term::ANY_EVENT));
        self.rows.extend(
            keys.chain(kinds.map(|term| term.row(head.ids().end - 1))).chain(Children::rows(&head.topology)?),
        );
        Some(())
    }
}

//! Writes the kept nodes of some neighbouring runs as one run of the staged incarnation.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use rootline_protocol::{Code, NodeId, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::blocks::{self, FILES_IN_MEMORY};
use super::thinning::{join_small, thin, within};
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::catalog::Tree;
use crate::format::block::{Block, Head};
use crate::format::contents::decode_body;
use crate::format::file::Item;
use crate::format::manifest::Run;
use crate::format::names::{self, PartitionKey};
use crate::format::record::Record;
use crate::format::rows::{Children, Row, SAVED, Term, saved};
use crate::format::tally::{KindCounts, Tally};
use crate::lsm::run_writer::RunWriter;
use crate::lsm::{FileBlocks, Partition};
use crate::skiptree::Levels;

#[derive(Default, Serialize, Deserialize)]
pub struct RewriteTask {
    pub staged: u64,
    /// The tree's first pruning makes the rows of saved ids, and later ones copy them.
    pub is_first: bool,
    pub slots: Range<u64>,
    /// In order.
    pub kept: Arc<Vec<Range<NodeId>>>,
    /// About what the kept nodes take in their present files.
    pub bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Rewritten {
    pub run: Run,
    /// Without its kinds.
    pub tally: Tally,
    pub kinds: BTreeMap<String, u64>,
}

impl Record for Rewritten {
    const MAGIC: [u8; 4] = crate::format::scratch::REWRITTEN;
}

/// What is kept of one file.
#[derive(Default)]
struct Kept {
    blocks: Vec<Block>,
    rows: Vec<Row>,
}

/// The rows and the totals of some blocks.
pub struct Indexed {
    pub rows: Vec<Row>,
    pub tally: Tally,
    pub kinds: KindCounts,
}

impl RewriteTask {
    /// Its blocks and rows are all held until they are sorted, and then once more as files.
    pub fn memory_bytes(&self) -> u64 {
        3 * self.bytes + 2 * size_of_val(&self.kept[..]) as u64
    }

    /// Its result is stored, so a leader that takes over gets it for one read.
    pub async fn run_once(&self, tree: &Tree, partition: &Arc<Partition>, job: u64) -> Result<Rewritten> {
        let identity = (self.staged, partition.key, &self.slots, &self.kept);
        let name = xxh3_128(&postcard::to_stdvec(&identity).expect("a task is plain data"));
        let (store, path) = (&tree.storage.store, &names::scratch_file(tree.id, name));
        let found = store.examine(path, |bytes| Rewritten::decode(&bytes)).await?;
        // The record may have landed in an older copy of the store. The copy's check would find that only at the very end.
        let folder = &names::Folder::Partition(PartitionKey { tree: self.staged, ..partition.key });
        if let Ok(rewritten) = &found.content {
            let is_stored = async |name| store.lists(&folder.data(name).path()).await;
            let files = Vec::from_iter(rewritten.run.files.iter().map(|file| is_stored(file.name)));
            if !try_join_all(files).await?.contains(&false) {
                return Ok(rewritten.clone());
            }
        }
        let rewritten =
            partition.despite_compaction(&Trace::default(), || self.run(tree, partition, job)).await?;
        let _or_another_attempts = store.replace(path, found, rewritten.encode()).await?;
        Ok(rewritten)
    }

    async fn run(&self, tree: &Tree, partition: &Arc<Partition>, job: u64) -> Outcome<Rewritten> {
        let (storage, levels) = (&tree.storage, tree.levels());
        let runs = blocks::runs(partition, &self.slots).await?;
        let files = blocks::files(partition, &self.slots).map_ok(|file| self.read(tree, file));
        let files: Vec<Kept> = files.try_buffered(FILES_IN_MEMORY).try_collect().await?;
        let mut all = Kept::default();
        for range in [SAVED, Term::STREAM.rows_from(0)] {
            all.rows.extend(blocks::rows(partition, &runs, &range).await?);
        }
        let shared = storage.clone();
        let finish = move || {
            for file in files {
                all.blocks.extend(file.blocks);
                all.rows.extend(file.rows);
            }
            all.blocks.sort_by_key(|block| block.head.ids().start);
            let blocks = join_small(all.blocks, &shared.settings).map_err(broken_links)?;
            let mut index = Indexed::of(all.rows);
            for block in &blocks {
                index.add(block, levels).ok_or_else(|| broken_links(block.head.ids().start))?;
            }
            index.rows.sort_unstable();
            Result::<_>::Ok((blocks, index))
        };
        let (blocks, Indexed { rows, tally, kinds }) = storage.runtime.compute(usize::MAX, finish).await?;
        if tally.nodes() != self.kept.iter().map(|ids| ids.end - ids.start).sum::<u64>() {
            let (folder, slots) = (partition.key.folder(), &self.slots);
            return Err(Code::Corrupt
                .error(format!("the slots {slots:?} of {folder} lack nodes that are to be kept"))
                .into());
        }

        let staged = PartitionKey { tree: self.staged, ..partition.key };
        let mut writer =
            RunWriter::new(storage.clone(), staged, levels, job, storage.settings.rare_kinds_share);
        for block in blocks {
            writer.push_item(Item::Block(block)).await?;
        }
        writer.push_rows(&rows).await?;
        let (files, sum) = writer.finish().await?;
        let (first_ms, last_ms) = (runs[0].first_ms, runs[runs.len() - 1].last_ms);
        Ok(Rewritten {
            run: Run { slots: self.slots.clone(), first_ms, last_ms, sum, files },
            tally,
            kinds: kinds.events,
        })
    }

    async fn read(&self, tree: &Tree, mut file: FileBlocks) -> Outcome<Kept> {
        let (mut kept, wanted) = (Kept::default(), self.kept.clone());
        if self.is_first {
            kept.rows.extend(blocks::streams(&file).map(saved));
        }
        file.wanted.retain(|(_, ids)| within(&wanted, ids).next().is_some());
        let blocks = blocks::read(file, |_| true).await?;
        let cut = move || {
            for (block, body) in blocks {
                let thinned = body.and_then(|body| thin(&block, &body, &wanted));
                kept.blocks.push(thinned.ok_or_else(|| broken_links(block.entry.first_id))?);
            }
            Result::<_>::Ok(kept)
        };
        Ok(tree.storage.runtime.compute(usize::MAX, cut).await?)
    }
}

impl Indexed {
    pub fn of(rows: Vec<Row>) -> Self {
        Indexed { rows, tally: Tally::default(), kinds: KindCounts::first(usize::MAX) }
    }

    /// Makes no rows.
    pub fn count(&mut self, head: &Head, levels: Levels) -> Option<()> {
        let places = head.topology.places()?;
        for node in head.topology.held().flatten() {
            self.tally.count_nodes(levels.of(head.ids().start + node as u64) as usize, 1);
            self.tally.max_depth = self.tally.max_depth.max(places[node].0);
        }
        head.contents.kinds().for_each(|kind| self.kinds.add(kind.name, kind.events));
        Some(())
    }

    pub fn add(&mut self, Block { head, body_frame, .. }: &Block, levels: Levels) -> Option<()> {
        let (payloads, salt) = (decode_body(body_frame)?, levels.salt);
        self.count(head, levels)?;
        for node in head.topology.held().flatten() {
            let id = head.ids().start + node as u64;
            self.rows.extend(payloads.get(node).raw_key().map(|key| Term::key(salt, key).row(id)));
        }
        let kinds = head.contents.kinds().map(|kind| Term::kind(salt, kind.name));
        let kinds = kinds.chain(head.contents.has_any(None).then_some(Term::ANY_EVENT));
        self.rows
            .extend(kinds.map(|term| term.row(head.ids().end - 1)).chain(Children::rows(&head.topology)?));
        Some(())
    }
}

//! Opens every part of every run and trunk, and holds the pages' nodes against their blocks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::Result;

use super::damage;
use super::sums;
use crate::base::Trace;
use crate::base::fault::{Fault, Outcome};
use crate::catalog::Tree;
use crate::format::cell_runs::{CellFile, RunsManifest};
use crate::format::names::Folder;
use crate::format::span_row::Place;
use crate::format::spine::Exit;
use crate::format::tally::Sum;
use crate::runs::cells::format::{CopyFrames, Index, Page, PageFence, Routes};
use crate::runs::cells::label::Cell;
use crate::runs::{labels, read};
use crate::skiptree::{IdRuns, Link};
use crate::store::Fetched;

/// A page or the routes of a file are read together with their neighbours up to about this size.
const READ_BYTES: u32 = 4 << 20;
const READS_IN_FLIGHT: usize = 8;
/// So many share their reads of blocks, at about 40 bytes of memory each.
const NODES_IN_A_BATCH: usize = 16 << 20;

#[derive(Default)]
pub struct Found {
    pub pages: u64,
    /// By the number of the file.
    pub faults: BTreeMap<u64, String>,
    pub tops: Vec<Top>,
}

/// Of a cell that begins in a file, and has a long chain's worth of nodes there.
pub struct Top {
    pub node: Link,
    pub tier: u8,
    file: u64,
}

/// Of some pages.
#[derive(Default)]
struct Summary {
    ids: IdRuns,
    nodes: usize,
    sum: Sum,
    /// How many nodes each cell has, and its top if that is a parent here.
    cells: BTreeMap<Cell, (usize, Option<Link>)>,
}

/// Nodes whose blocks are still to be read, with their files.
#[derive(Default)]
struct Batch {
    parts: Vec<(u64, IdRuns, Sum)>,
    nodes: usize,
}

pub async fn check(tree: &Arc<Tree>, manifest: &RunsManifest) -> Result<Found> {
    let (mut found, mut batch) = (Found::default(), Batch::default());
    for run in &manifest.runs {
        for file in &run.files {
            if let Err(fault) = damage(check_file(tree, file, run.tier, &mut batch, &mut found).await)? {
                found.faults.insert(file.number, fault.to_string());
            }
        }
    }
    batch.compare(tree, &mut found).await?;
    // Such a file's tops may be no nodes of the tree.
    found.tops.retain(|top| !found.faults.contains_key(&top.file));
    Ok(found)
}

/// Says what is wrong with the trunks of these exits.
pub async fn check_trunks(tree: &Arc<Tree>, exits: impl Iterator<Item = &Exit>) -> Result<Vec<String>> {
    let (mut found, mut batch) = (Found::default(), Batch::default());
    let read = async |exit: &Exit| (exit.trunk[0].file, read_trunk(tree, exit).await);
    let mut reads = stream::iter(exits.map(read).collect_vec()).buffered(READS_IN_FLIGHT);
    while let Some((number, summary)) = reads.next().await {
        match damage(summary)? {
            Ok(summary) => batch.add(tree, number, summary, &mut found).await?,
            Err(fault) => drop(found.faults.insert(number, fault.to_string())),
        }
    }
    batch.compare(tree, &mut found).await?;
    Ok(found.faults.into_values().collect())
}

/// Its index repeats what the row says, and ends the file.
async fn read_trunk(tree: &Tree, exit: &Exit) -> Outcome<Summary> {
    let file = Folder::Runs(tree.id).data(exit.trunk[0].file);
    let (path, bytes) = (file.path(), tree.storage.store.read_whole(file, Some).await?);
    let (exit, work) = (exit.clone(), 4 * bytes.len());
    let summarise = move || {
        let (mut summary, mut last) = (Summary::default(), None);
        let index_at =
            exit.trunk.iter().map(|own| own.copy.map_or(own.extent, |[.., body]| body)).next_back()?;
        let index = Index::decode(bytes.get((index_at.start + index_at.len) as usize..)?)?;
        (index.pages.len() == exit.trunk.len()).then_some(())?;
        for (fence, own) in index.pages.iter().zip(&exit.trunk) {
            let whole = fence.whole().within(&bytes, 0)?;
            let page = Page::open_whole(fence, &whole)?;
            let only = page.outline.fragments.iter().exactly_one().ok()?;
            let is_as_named = (own.extent, own.copy.map(CopyFrames::from)) == (fence.extent, fence.copy)
                && own.depths == (only.depth..only.depth + fence.nodes);
            (is_as_named && (last.is_none() || last == only.parent)).then_some(())?;
            last = page.outline.ids.last().copied();
            summary.add(fence, &page, &whole)?;
        }
        (last == Some(exit.node.id)).then_some(summary)
    };
    tree.storage.runtime.compute(work, summarise).await.ok_or_else(|| Fault::Damaged(path.to_string()))
}

async fn check_file(
    tree: &Arc<Tree>,
    file: &CellFile,
    tier: u8,
    batch: &mut Batch,
    found: &mut Found,
) -> Outcome<()> {
    let (number, store) = (file.number, &tree.storage.store);
    let (path, trace) = (&Folder::Runs(tree.id).data(number).path(), &Trace::default());
    let index = store.read(path, file.index_at, trace, |read: Fetched| Index::decode(&read.bytes)).await?;
    for fences in index.routes.chunk_by(|a, b| a.extent.start / READ_BYTES == b.extent.start / READ_BYTES) {
        let extents = fences.iter().map(|fence| fence.extent).collect();
        let open = |frame: Bytes| Routes::open(&frame).map(drop);
        store.read_frames(Folder::Runs(tree.id).data(number), extents, open).await?;
    }

    let read = async |fences: &[PageFence]| {
        let whole = fences[0].whole().through(fences[fences.len() - 1].whole());
        let open = |read: Fetched| {
            let open = |fence: &PageFence| {
                let bytes = fence.whole().within(&read.bytes, whole.start)?;
                Some((*fence, Page::open_whole(fence, &bytes)?, bytes))
            };
            fences.iter().map(open).collect::<Option<Vec<_>>>()
        };
        let pages = store.read(path, whole, trace, open).await?;
        let summarise = move || {
            let mut summary = Summary::default();
            let is_right =
                pages.into_iter().all(|(fence, page, bytes)| summary.add(&fence, &page, &bytes).is_some());
            is_right.then_some(summary)
        };
        let summary = tree.storage.runtime.compute(4 * whole.len as usize, summarise).await;
        summary.ok_or_else(|| Fault::Damaged(path.to_string()))
    };
    let reads = index.pages.chunk_by(|a, b| a.extent.start / READ_BYTES == b.extent.start / READ_BYTES);
    let mut reads = stream::iter(reads.map(read).collect_vec()).buffered(READS_IN_FLIGHT);
    let mut cells = Summary::default();
    while let Some(summary) = reads.try_next().await? {
        summary.cells.iter().for_each(|(&cell, &(nodes, top))| cells.count(cell, nodes, top));
        batch.add(tree, number, summary, found).await?;
    }
    let long_chain = labels::rules(tree).long_chain;
    let tops = cells.cells.into_values().filter(|(nodes, _)| *nodes >= long_chain).filter_map(|(_, top)| top);
    found.tops.extend(tops.map(|node| Top { node, tier, file: number }));
    found.pages += index.pages.len() as u64;
    Ok(())
}

impl Summary {
    /// `None` if the page disagrees with itself.
    fn add(&mut self, fence: &PageFence, page: &Page, bytes: &Bytes) -> Option<()> {
        let (ids, payloads, mut sum) = (&page.outline.ids, page.payloads()?, Sum::default());
        for fragment in &page.outline.fragments {
            let mut parent = fragment.parent;
            for at in fragment.nodes.clone() {
                sum += sums::of_node(ids[at], parent.replace(ids[at]), payloads.get(at).as_bytes());
            }
            let top = fragment.parent.filter(|&id| Cell::under(id) == fragment.cell);
            let top = top.map(|id| Link { id, depth: fragment.depth - 1 });
            self.count(fragment.cell, fragment.nodes.len(), top);
        }
        // A query takes a copy's ids, its digest and its columns from its own frames.
        if let Some(frames) = fence.copy {
            let copy = read::as_span(page, 0, frames)?;
            let cut = |place: Place| Some((place, place.extent.within(bytes, fence.extent.start)?));
            let frames = copy.places().map(cut).collect::<Option<BTreeMap<_, _>>>()?;
            let (_, sums) = sums::check(&copy, |place| frames.get(&place))?;
            (sums.last() == Some(&sum)).then_some(())?;
        }
        let runs = ids.chunk_by(|id, next| id + 1 == *next);
        self.ids.0.extend(runs.map(|run| run[0]..run[run.len() - 1] + 1));
        self.nodes += ids.len();
        self.sum += sum;
        (fence.nodes as usize == ids.len()).then_some(())
    }

    fn count(&mut self, cell: Cell, nodes: usize, top: Option<Link>) {
        let (all, least) = self.cells.entry(cell).or_default();
        (*all, *least) = (*all + nodes, least.iter().copied().chain(top).min());
    }
}

impl Batch {
    async fn add(&mut self, tree: &Arc<Tree>, file: u64, summary: Summary, found: &mut Found) -> Result<()> {
        self.parts.push((file, summary.ids, summary.sum));
        self.nodes += summary.nodes;
        if self.nodes >= NODES_IN_A_BATCH { std::mem::take(self).compare(tree, found).await } else { Ok(()) }
    }

    async fn compare(self, tree: &Arc<Tree>, found: &mut Found) -> Result<()> {
        let (ids, stored): (_, Vec<_>) =
            self.parts.into_iter().map(|(file, ids, sum)| (ids, (file, sum))).unzip();
        for ((file, sum), of_blocks) in stored.into_iter().zip(sums::of_blocks(tree, ids).await?) {
            // guard verify-compares-spans: if $ && false
            if sum != of_blocks {
                let path = Folder::Runs(tree.id).data(file).path();
                found.faults.insert(file, format!("{path} has nodes that are not those of the blocks"));
            }
        }
        Ok(())
    }
}

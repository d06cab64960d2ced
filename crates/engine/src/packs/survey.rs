//! Decides which stretches a job's marks need packed.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashSet;

use super::errands::Crew;
use super::memory::Memory;
use super::plan::{Route, Step, route_of};
use super::read;
use super::stretches::{self, Stretch};
use crate::fault::{Outcome, broken_links};
use crate::format::manifest::Run;
use crate::format::names::{FileName, PACKS};
use crate::format::rows::{Row, marked_anchor};
use crate::id;
use crate::skiptree::Link;
use crate::store::Trace;
use crate::tree::Tree;

/// Anchors that are not recent are looked up in tasks of this many, and so many tasks at once.
const TASK_ANCHORS: usize = 32;
const TASKS_IN_FLIGHT: usize = 32;
/// A piece is about this share of a pack of tier 1, and a stretch is large if it has more than so many.
const PIECE_SHARE: u64 = 24;
const LARGE_PIECES: usize = 4;
/// An anchor is old once this many times the packer's memory has been appended after it.
const OLD_AFTER: u64 = 3;

/// Takes one job's marks, shallowest first.
pub struct Survey<'a> {
    crew: &'a Arc<Crew>,
    memory: &'a Mutex<Memory>,
    /// The anchors of the stretches that were returned, which may not have their routes yet.
    found: FxHashSet<NodeId>,
}

impl<'a> Survey<'a> {
    pub fn new(crew: &'a Arc<Crew>, memory: &'a Mutex<Memory>) -> Self {
        Survey { crew, memory, found: FxHashSet::default() }
    }

    /// The stretches that the marks need, and those above them that have no pack yet, shallowest first.
    /// The anchor above each is that of an earlier stretch, or has its route in the memory.
    pub async fn unpacked_stretches(&mut self, marks: &[Row]) -> Result<Vec<Arc<Stretch>>> {
        let mut stretches = Vec::new();
        let (mut anchors, mut needed): (BTreeSet<Link>, _) =
            (marks.iter().map(marked_anchor).collect(), false);
        while !anchors.is_empty() {
            let unpacked = self.unpacked(anchors, needed).await?;
            self.found.extend(unpacked.iter().map(|anchor| anchor.id));
            let more = stretches::find(self.crew, &unpacked).await?;
            (anchors, needed) = (more.iter().filter_map(|stretch| stretch.above).collect(), true);
            stretches.extend(more.into_iter().flat_map(|stretch| self.unshared(stretch)).map(Arc::new));
        }
        stretches.sort_unstable_by_key(|stretch| stretch.anchor);
        Ok(stretches)
    }

    /// A branch's first stretch starts at the anchor above its fork. If that is far, each of a thousand thin
    /// branches would copy the same trunk. So from the second on they are cut into pieces, which they share.
    fn unshared(&mut self, stretch: Stretch) -> Vec<Stretch> {
        let (settings, mut memory) = (&self.crew.tree.context.settings, self.memory.lock());
        let piece_bytes = (settings.pack_tier_bytes[0] / PIECE_SHARE) as usize;
        let is_large = stretch.memory_bytes() > LARGE_PIECES * piece_bytes
            && stretch.bytes <= settings.largest_pack_bytes;
        if !is_large || !stretch.first_id().is_some_and(|first_id| memory.has_large_sibling(first_id)) {
            return vec![stretch];
        }
        let nodes = (piece_bytes * stretch.nodes() as usize / stretch.memory_bytes()).next_power_of_two();
        let is_new = |piece: &Stretch| {
            piece.anchor == stretch.anchor
                || (memory.route(piece.anchor.id).is_none() && self.found.insert(piece.anchor.id))
        };
        stretch.pieces(nodes as u32).into_iter().take_while(is_new).collect()
    }

    async fn unpacked(&self, anchors: BTreeSet<Link>, needed: bool) -> Result<Vec<Link>> {
        let (mut unpacked, older): (Vec<_>, Vec<_>) = {
            let memory = self.memory.lock();
            let is_unknown =
                |anchor: &Link| !self.found.contains(&anchor.id) && memory.route(anchor.id).is_none();
            anchors.into_iter().filter(is_unknown).partition(|anchor| memory.is_recent(anchor.id))
        };
        for (&anchor, finding) in older.iter().zip(examine_all(&self.crew.tree, &older, needed).await?) {
            match finding {
                Finding::Packed(step) => self.memory.lock().remember(anchor.id, step),
                Finding::Unpacked => unpacked.push(anchor),
                Finding::NotWorthIt => {}
            }
        }
        Ok(unpacked)
    }
}

enum Finding {
    Packed(Arc<Step>),
    Unpacked,
    NotWorthIt,
}

async fn examine_all(tree: &Arc<Tree>, anchors: &[Link], needed: bool) -> Result<Vec<Finding>> {
    let start = |anchors: Vec<Link>| {
        let for_task = tree.clone();
        tree.context.runtime.spawn_child(async move {
            try_join_all(anchors.into_iter().map(|anchor| examine(&for_task, anchor.id, needed))).await
        })
    };
    let tasks = anchors.chunks(TASK_ANCHORS).map(<[Link]>::to_vec).collect_vec();
    stream::iter(tasks).map(start).buffered(TASKS_IN_FLIGHT).try_concat().await
}

/// An anchor is `needed` if a stretch below it is being packed.
async fn examine(tree: &Tree, anchor: NodeId, needed: bool) -> Result<Finding> {
    if let Some(step) = read::usable(tree, stored_route(tree, anchor).await)?.flatten() {
        return Ok(Finding::Packed(step));
    }
    if needed || !is_old(tree, anchor).await? {
        return Ok(Finding::Unpacked);
    }
    // An old stretch costs two reads a block. Forks from old nodes mark many, so one waits until the
    // path has three stretches in a row without a pack.
    let trace = Trace::default();
    let climbed = tree.head(anchor, &trace).await?.and_then(|head| head.topology.climb(anchor));
    let (entry, _) = climbed.ok_or_else(|| broken_links(anchor))?;
    let Some(above) = entry.marked_anchor() else { return Ok(Finding::NotWorthIt) };
    let address = read::usable(tree, read::address(tree, above.id, &trace).await)?.flatten();
    Ok(if address.is_some() { Finding::NotWorthIt } else { Finding::Unpacked })
}

/// Whether so much has been appended since `id` that its neighbours' blocks are unlikely to be wanted too.
async fn is_old(tree: &Tree, id: NodeId) -> Result<bool> {
    let (partition, trace) = (tree.partition(id::partition(id)), Trace::default());
    let location = partition.despite_compaction(&trace, || partition.locate(id, &trace)).await?;
    let Some(FileName::Data(name)) = location.map(|location| location.file.name) else { return Ok(false) };
    let (view, packed) =
        (partition.known(), tree.partition(PACKS).known().manifest.packing.cursor(partition.key.number));
    let since = view.manifest.runs.iter().skip_while(|run| run.files.iter().all(|file| file.name != name));
    let bytes: u64 = since.take_while(|run| run.slots.end <= packed).map(Run::bytes).sum();
    Ok(bytes * u64::from(tree.partition_count()) > OLD_AFTER * tree.context.pack_budget.bytes())
}

async fn stored_route(tree: &Tree, anchor: NodeId) -> Outcome<Route> {
    let trace = Trace::default();
    let Some(address) = read::address(tree, anchor, &trace).await? else { return Ok(None) };
    let pack = read::head(tree, address, &trace).await?;
    let above = read::whole_route(tree, &pack, &trace).await?;
    Ok(route_of([pack.reference()].into_iter().chain(above)))
}

//! The job that sorts some slots of every partition into a run.
//!
//! It goes by **portions**: the slots that one of a partition's runs holds. A portion's heads say how much memory its nodes
//! will take. So the job reads those first, and leaves its last portions to the next window if it has no room for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{BugsQuery, Code, Payload, Result};

use super::root::Sorted;
use super::{Stored, most_job_bytes};
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Budget, Trace};
use crate::catalog::Tree;
use crate::cells::build::{Part, Window};
use crate::cells::label::Labels;
use crate::format::cell_runs::Slots;
use crate::format::names::FILES_IN_FLIGHT;
use crate::labels;
use crate::lsm::table::Writer;
use crate::lsm::{FileBlocks, Region, StampedHead};

/// A window's memory is usually at most so many times its stored blocks.
pub const GROWTH: u64 = 3;
/// What it holds for a node and for a chain, besides their payloads.
const NODE_BYTES: usize = 8;
const CHAIN_BYTES: usize = 64;
/// In each of the two steps: reading heads, and sorting.
const PORTIONS_IN_FLIGHT: usize = 4;
/// Its nodes shrink to about a third when they are stored, so a file is about as large as a partition's.
const PART_FILES: usize = 4;
/// People ask for the paths to crashes, and to other rare events. Those of the rarest kinds are kept, up to one in so many nodes.
const NODES_FOR_A_RARE_EVENT: u64 = 4096;
/// So many of its cells get their rows in the spine before any merge, and so do those above them. Each takes a few reads, and most of
/// the others will prove to be dead ends. They are taken from all depths, so that a long path is walked side by side.
pub const MOST_TOPS: usize = 256;

struct Portion {
    region: Region,
    blocks: Vec<Labelled>,
    /// For reading from their files.
    reader: Option<FileBlocks>,
    is_damaged: bool,
}

struct Labelled {
    stamped: StampedHead,
    labels: Labels,
}

/// The memory that a job has reserved, and how much of that it has filled.
struct Room<'a> {
    memory: &'a Budget,
    reservations: Vec<crate::base::Reservation>,
    reserved: u64,
    filled: u64,
}

#[boxed]
pub async fn run(tree: &Arc<Tree>, slots: &[Range<u64>], memory: &Budget, writer: &Writer) -> Result<Sorted> {
    let (runtime, began_ms) = (&tree.storage.runtime, tree.storage.runtime.unix_ms());
    let (regions, stored_bytes) = list(tree, slots).await?;
    let mut room = Room::reserve(memory, GROWTH * stored_bytes).await;
    let read = |region| runtime.spawn_child(Portion::read_unless_damaged(tree.clone(), region));
    let mut portions = stream::iter(regions).map(read).buffered(PORTIONS_IN_FLIGHT);

    let mut taken = slots.iter().map(|slots| slots.start..slots.start).collect_vec();
    let (mut sorting, mut windows) = (FuturesOrdered::new(), Vec::new());
    let (mut appended, mut first_ms, mut last_ms) = (0, u64::MAX, 0);
    while let Some(mut portion) = portions.try_next().await? {
        let fits = room.try_fill(portion.memory_bytes());
        if !fits && room.filled > 0 {
            break;
        } else if !fits {
            portion.keep_first_slots(most_job_bytes(memory));
            // It waits with empty hands, and so holds up no other job.
            drop(room);
            room = Room::reserve(memory, portion.memory_bytes()).await;
        }
        taken[usize::from(portion.region.partition.key.number)].end = portion.region.slots.end;
        for (nodes, stamp) in portion.blocks.iter().flat_map(|block| &block.stamped.nodes) {
            appended += nodes.len() as u64;
            (first_ms, last_ms) = (first_ms.min(stamp.ms), last_ms.max(stamp.ms));
        }
        sorting.push_back(runtime.spawn_child(portion.sort_unless_damaged(tree.clone())));
        if !fits {
            break;
        } else if sorting.len() >= PORTIONS_IN_FLIGHT {
            windows.extend(sorting.try_next().await?);
        }
    }
    drop(portions);
    windows.extend(sorting.try_collect::<Vec<_>>().await?);
    let (windows, damaged): (Vec<_>, Vec<Region>) = windows.into_iter().partition_result();
    let mut left_out = Slots::default();
    damaged.into_iter().for_each(|region| left_out.insert(region.partition.key.number, region.slots));

    let bytes = windows.iter().map(Window::memory_bytes).sum::<usize>();
    let parts = Window::divide(windows, bytes / (PART_FILES * tree.storage.settings.file_bytes));
    let write = |part: Part| async move {
        let mut written = runtime.compute(part.memory_bytes(), || part.finish()).await;
        let tops = std::mem::take(&mut written.tops);
        Result::<_>::Ok((Stored::upload(writer, written).await?, tops))
    };
    let mut stored = Stored::default();
    let files: Vec<_> = stream::iter(parts).map(write).buffered(FILES_IN_FLIGHT).try_collect().await?;
    files.iter().for_each(|(file, _)| stored.add(file));
    tracing::debug!(tree = tree.name, appended, bytes, reserved = room.reserved, "sorted a window");
    drop(room);
    let tops = files.into_iter().flat_map(|(_, tops)| tops).sorted().rev().collect_vec();
    let tops = tops.iter().copied().step_by(tops.len().div_ceil(MOST_TOPS).max(1)).collect_vec();
    Ok(Sorted {
        slots: taken,
        left_out,
        began_ms,
        seconds: first_ms / 1000..=last_ms / 1000,
        appended,
        stored,
        tops,
    })
}

/// Does all that a window does with one portion, and keeps nothing.
pub async fn read_again(tree: &Tree, mut region: Region, memory: &Budget) -> Outcome<()> {
    while !region.slots.is_empty() {
        let mut portion = Portion::read(tree, region.clone()).await?;
        portion.keep_first_slots(most_job_bytes(memory));
        region.slots.start = portion.region.slots.end;
        let _room = Room::reserve(memory, portion.memory_bytes()).await;
        portion.sort(tree).await?;
    }
    Ok(())
}

/// The portions, and the bytes of their files. The partitions take turns, so that any first few are about the oldest.
async fn list(tree: &Tree, slots: &[Range<u64>]) -> Result<(Vec<Region>, u64)> {
    let files = |(number, slots): (u16, &Range<u64>)| {
        Region::new(tree.partition(number), slots.clone()).files().try_collect::<Vec<_>>()
    };
    let (mut regions, mut bytes) = (Vec::new(), 0);
    let listed = try_join_all((0..).zip(slots).map(files).collect_vec()).await?;
    for ((number, slots), files) in (0..).zip(slots).zip(listed).filter(|((_, slots), _)| !slots.is_empty()) {
        bytes += files.iter().map(|file| file.bytes).sum::<u64>();
        // A run of fences has no file.
        let ends = files.iter().map(|file| file.region.slots.end).chain([slots.end]).dedup();
        let own = [slots.start].into_iter().chain(ends).tuple_windows().collect_vec();
        for (at, &(start, end)) in own.iter().enumerate() {
            regions.push((1000 * (2 * at + 1) / own.len(), Region::new(tree.partition(number), start..end)));
        }
    }
    Ok((regions.into_iter().sorted_by_key(|(turn, _)| *turn).map(|(_, region)| region).collect(), bytes))
}

impl<'a> Room<'a> {
    async fn reserve(memory: &'a Budget, bytes: u64) -> Self {
        let reserved = bytes.min(most_job_bytes(memory));
        Room { memory, reservations: vec![memory.reserve(reserved).await], reserved, filled: 0 }
    }

    fn try_fill(&mut self, bytes: u64) -> bool {
        let lacking = (self.filled + bytes).saturating_sub(self.reserved);
        let may_grow = self.reserved + lacking <= most_job_bytes(self.memory);
        let Some(more) = may_grow.then(|| self.memory.try_reserve(lacking)).flatten() else { return false };
        self.reservations.push(more);
        (self.reserved, self.filled) = (self.reserved + lacking, self.filled + bytes);
        true
    }
}

impl Labelled {
    /// For each of its nodes. A quarter is added for the room in which vectors grow, and for what is read and written.
    fn node_bytes(&self) -> u64 {
        let (topology, contents) = (&self.stamped.head.topology, &self.stamped.head.contents);
        let bytes = contents.bytes + NODE_BYTES * topology.len() + CHAIN_BYTES * topology.chains().len();
        if self.labels.are_all_loose() { 1 } else { (bytes * 5 / 4).div_ceil(topology.nodes().max(1)) as u64 }
    }
}

impl Portion {
    async fn read(tree: &Tree, region: Region) -> Result<Portion> {
        let files: Vec<_> = region.files().and_then(|file| file.open()).try_concat().await?;
        let reader = files.first().cloned();
        let heads =
            try_join_all(files.into_iter().map(FileBlocks::heads)).await?.into_iter().flatten().collect_vec();
        let bytes = heads.iter().map(|head| head.entry.head.len as usize).sum();
        let labels =
            labels::of_blocks(tree, heads.iter().map(|own| own.head.clone()).collect(), bytes).await?;
        let blocks =
            heads.into_iter().zip(labels).map(|(stamped, labels)| Labelled { stamped, labels }).collect();
        Ok(Portion { region, blocks, reader, is_damaged: false })
    }

    async fn read_unless_damaged(tree: Arc<Tree>, region: Region) -> Result<Portion> {
        let read = unless_damaged(&tree, &region, Portion::read(&tree, region.clone()).await)?;
        Ok(read.unwrap_or(Portion { region, blocks: Vec::new(), reader: None, is_damaged: true }))
    }

    fn bytes_of_slots(&self) -> impl Iterator<Item = (u64, u64)> {
        self.blocks.iter().flat_map(|block| {
            let each = block.node_bytes();
            block.stamped.nodes.iter().map(move |(nodes, stamp)| (stamp.slot, nodes.len() as u64 * each))
        })
    }

    fn memory_bytes(&self) -> u64 {
        self.bytes_of_slots().map(|(_, bytes)| bytes).sum()
    }

    /// As many as fit, and at least one.
    fn keep_first_slots(&mut self, most_bytes: u64) {
        let mut bytes = 0;
        let mut slots = self.bytes_of_slots().sorted_unstable().skip_while(|(_, more)| {
            bytes += more;
            bytes <= most_bytes
        });
        let Some((end, _)) = slots.next() else { return };
        let end = end.max(self.region.slots.start + 1);
        self.region.slots.end = end;
        self.blocks.retain_mut(|block| {
            block.stamped.nodes.retain(|(_, stamp)| stamp.slot < end);
            !block.stamped.nodes.is_empty()
        });
    }

    /// Otherwise gives its slots.
    async fn sort_unless_damaged(self, tree: Arc<Tree>) -> Result<Result<Window, Region>> {
        if self.is_damaged {
            return Ok(Err(self.region));
        }
        let (region, first_try) = (self.region.clone(), Mutex::new(Some(self)));
        let sort = || async {
            let at_hand = first_try.lock().take();
            match at_hand {
                Some(portion) => portion.sort(&tree).await,
                None => Portion::read(&tree, region.clone()).await?.sort(&tree).await,
            }
        };
        let sorted = region.partition.despite_compaction(&Trace::default(), sort).await;
        Ok(unless_damaged(&tree, &region, sorted)?.ok_or(region))
    }

    async fn sort(self, tree: &Tree) -> Outcome<Window> {
        let (bodies, rules, bytes) = (self.bodies().await?, labels::rules_of_jobs(tree), self.memory_bytes());
        let sort = move || {
            let (mut window, mut bodies, asked_for) =
                (Window::new(rules), bodies.iter(), self.kinds_asked_for());
            for Labelled { stamped: StampedHead { head, nodes, .. }, labels } in &self.blocks {
                let body = if labels.are_all_loose() { &[][..] } else { bodies.next().expect("it was read") };
                let kinds =
                    head.contents.kinds().map(|kind| kind.name).filter(|kind| asked_for.contains(kind));
                let kinds = kinds.map(str::as_bytes).collect_vec();
                let is_asked_for = |node: Payload| {
                    !kinds.is_empty() && node.raw_events().any(|event| kinds.contains(&event.kind))
                };
                let positions = nodes[0].0.start..nodes[nodes.len() - 1].0.end;
                window
                    .add((&head.topology, labels, body), positions, is_asked_for)
                    .ok_or_else(|| broken_links(head.ids().start))?;
            }
            Ok(window)
        };
        tree.storage.runtime.compute(bytes as usize, sort).await
    }

    /// Of the blocks that are not all loose, in order.
    async fn bodies(&self) -> Outcome<Vec<Bytes>> {
        let Some(reader) = &self.reader else { return Ok(Vec::new()) };
        let heads =
            self.blocks.iter().filter(|block| !block.labels.are_all_loose()).map(|block| &block.stamped);
        let (heads, mut reads) = (heads.collect_vec(), Vec::new());
        for heads in heads.chunk_by(|a, b| a.file == b.file) {
            let (mut reader, extents) = (reader.clone(), heads.iter().map(|head| head.entry.body).collect());
            reader.file = heads[0].file;
            reads.push(async move { reader.frames(extents).await });
        }
        Ok(try_join_all(reads).await?.concat())
    }

    fn kinds_asked_for(&self) -> Vec<&str> {
        let (mut events, mut nodes, crashes) = (BTreeMap::<&str, u64>::new(), 0, BugsQuery::default().kinds);
        for Labelled { stamped, .. } in &self.blocks {
            nodes += stamped.head.topology.nodes() as u64;
            stamped
                .head
                .contents
                .kinds()
                .for_each(|kind| *events.entry(kind.name).or_default() += kind.events);
        }
        let mut kept = 0;
        let is_asked_for = |&(kind, events): &(&str, u64)| {
            kept += events;
            kept <= nodes / NODES_FOR_A_RARE_EVENT || crashes.contains(kind)
        };
        events
            .into_iter()
            .sorted_by_key(|(_, events)| *events)
            .filter(is_asked_for)
            .map(|(kind, _)| kind)
            .collect()
    }
}

/// The runs go on without the nodes of a damaged portion, until it can be read. A query then reads their blocks, and finds out for itself.
fn unless_damaged<T>(tree: &Tree, region: &Region, read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(error) if error.code == Code::Corrupt => {
            let (partition, slots) = (region.partition.key.number, &region.slots);
            tracing::warn!(tree = tree.name, partition, ?slots, %error, "the levels leave out damaged blocks");
            tree.storage.metrics.job_failures.inc();
            Ok(None)
        }
        read => read.map(Some),
    }
}

//! Merges log slots or runs into one run, streaming. Small neighbouring blocks are joined, and full ones
//! are copied without being decompressed. On the way blocks get their stamps, and the log's get rows for children.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use rootline_protocol::{Code, NodeId, Result};
use tokio::sync::Semaphore;

use super::summary::LogSummary;
use crate::base::fault::{Outcome, broken_links};
use crate::base::{Budget, Settings};
use crate::catalog::Tree;
use crate::format::block::Block;
use crate::format::file::Item;
use crate::format::manifest::{Manifest, Run, RunFile, Work};
use crate::format::rows::{Children, Row, sum_row};
use crate::format::stamps::Stamp;
use crate::format::tally::Sum;
use crate::lsm::Storage;
use crate::lsm::run_writer::{FILES_IN_MEMORY, RunWriter};
use crate::lsm::scan::{self, BLOCK_OVERHEAD_BYTES, Scan, WINDOW_BYTES, WINDOWS_AHEAD};
use crate::lsm::table::{Files, Writer};
use crate::lsm::{Slot, Source, View};

/// Blocks are joined on other threads, about this many bytes at a time, a few such units at once.
const UNIT_BYTES: usize = 512 << 10;
const UNITS_IN_FLIGHT: usize = 4;
/// Joining larger blocks saves 3% of their bytes, and doubles the merge's CPU.
const JOINED_NODES: usize = 256;
/// Blocks of this share of a full one, 4 KiB, are joined without being compressed again, which would save an eighth
/// of their bytes and be most of the merge's CPU.
const PARTS_IN_A_BLOCK: usize = 24;
/// Rows are sorted together, this many from each input at a time.
const ROWS_AT_ONCE: usize = 1024;
/// A small run that is made from the log is soon merged again, so it gets excerpts only of kinds that are this much rarer.
const RARER_IN_LOG: usize = 4;
/// The least and the most to which a merge of the log is limited, in files' worth of input.
const FILES_IN_A_LOG_MERGE: [u64; 2] = [4, 12];
const CORES_FOR_A_LONG_MERGE: usize = 4;

/// The memory and the cores for a node's merges.
pub struct Budgets {
    /// Two budgets, so that long merges of runs never hold up the log's. Those mostly wait for the store, so how
    /// many fit at once bounds the rate of appends.
    logs: Budget,
    pub runs: Budget,
    /// A tree's partitions fill their tiers at the same moment. All at once, those merges would hold the levels up for minutes.
    pub long_merges: Semaphore,
}

impl Budgets {
    pub fn new(bytes: u64, cores: usize) -> Self {
        let long_merges = Semaphore::new(cores.div_ceil(CORES_FOR_A_LONG_MERGE));
        Budgets { logs: Budget::new(bytes / 3 * 2), runs: Budget::new(bytes / 3), long_merges }
    }

    /// How much of a log one merge takes.
    ///
    /// By [`log_merge_bytes`], about four fit in memory at once, and on a node that `is_small` one.
    pub fn log_input_bytes(&self, is_small: bool, settings: &Settings) -> u64 {
        let [least, most] = FILES_IN_A_LOG_MERGE.map(|files| files * settings.file_bytes as u64);
        if is_small { least.min(self.logs.bytes() / 4) } else { (self.logs.bytes() / 8).clamp(least, most) }
    }
}

pub struct Merged {
    pub run: Run,
    /// What the manifest takes over from the slots, if the input was the log.
    log: Option<LogSummary>,
}

impl Merged {
    /// The floor passes a slot only when all slots before it are in runs.
    pub fn turn(&self, manifest: &Manifest) -> Ordering {
        if self.log.is_some() { self.run.slots.start.cmp(&manifest.floor) } else { Ordering::Equal }
    }

    pub fn publish(&self, manifest: &mut Manifest) {
        manifest.replace_runs(self.run.clone());
        if let Some(log) = &self.log {
            let slots = &self.run.slots;
            assert_eq!(slots.start, manifest.floor, "a log's merges are published in order");
            manifest.floor = slots.end;
            manifest
                .jobs
                .revoke(|rival| matches!(&rival.work, Work::Merge(same) if slots.contains(&same.start)));
            log.publish(manifest);
        }
    }
}

/// Merges the runs that hold the `claimed` slots, or if there are none, those slots of `view`'s log.
pub async fn merge(
    files: Files,
    budgets: &Budgets,
    view: &View,
    tree: &Tree,
    claimed: Range<u64>,
    job: u64,
) -> Result<Merged> {
    let storage = files.storage.clone();
    let runs: Vec<_> = view.manifest.runs_in(&claimed).collect();
    let slots: Vec<_> = view
        .tail
        .iter()
        .filter(|slot| runs.is_empty() && claimed.contains(&slot.header.number))
        .cloned()
        .collect();

    assert!(
        !runs.is_empty() || slots.len() as u64 == claimed.end - claimed.start,
        "a merge has all the pieces that it claims"
    );

    let window_bytes = (WINDOWS_AHEAD + 1) as u64 * u64::from(WINDOW_BYTES);
    let run_bytes: u64 = runs.iter().map(|run| run.bytes()).sum();
    let log_bytes: u64 = slots.iter().map(|slot| slot.bytes).sum();
    let _memory = if runs.is_empty() {
        let unread: u64 = slots.iter().filter(|slot| slot.whole.is_none()).map(|slot| slot.bytes).sum();
        let blocks: u64 = slots.iter().map(|slot| slot.index.blocks.len() as u64).sum();
        let needed = log_merge_bytes(log_bytes, unread, blocks, &storage.settings);
        budgets.logs.reserve(needed + LogSummary::memory_bytes(&slots)).await
    } else {
        let held: u64 = runs.iter().map(|run| run.bytes().min(window_bytes)).sum();
        budgets.runs.reserve(held + output_bytes(run_bytes, &storage.settings)).await
    };

    let read_slots = try_join_all(slots.iter().map(|slot| view.whole_slot_source(&storage, slot)));
    let (partition, epochs) = (tree.partition(view.key.number), view.manifest.log.unmerged.iter());
    let begun = epochs.filter(|logged| runs.is_empty() && claimed.contains(&logged.epoch.start));
    let receipts = try_join_all(begun.map(|logged| partition.ensure_receipt(logged)));
    // guard merges-wait-for-ties: `&slots` -> `&slots[..0]`
    let parents = tree.rule_out_orphans(&partition, &slots);
    let (read_slots, ..) = futures::try_join!(read_slots.err_into(), receipts, parents)?;
    let (written, sum) = write_run(tree, view, &runs, (&slots, &read_slots), job, false).await?;
    storage.metrics.merges.inc();

    let writer = Writer::after(files, job, written.len());
    let log = if runs.is_empty() { Some(LogSummary::of(tree, view, &slots, &writer).await?) } else { None };
    let of_runs = runs.iter().flat_map(|run| [run.first_ms, run.last_ms]);
    let times: Vec<_> = of_runs.chain(slots.iter().map(|slot| slot.header.written_ms)).collect();
    let (first_ms, last_ms) = (times[0], times[times.len() - 1]);
    Ok(Merged { run: Run { slots: claimed, first_ms, last_ms, sum, files: written }, log })
}

/// Writes the files of one run from `runs`, or from `slots` that have been `read`. The same input gives the same bytes.
pub async fn write_run(
    tree: &Tree,
    view: &View,
    runs: &[&Run],
    (slots, read): (&[Arc<Slot>], &[Source]),
    job: u64,
    is_dry_run: bool,
) -> Result<(Vec<RunFile>, Sum)> {
    let (storage, log_bytes) = (tree.storage.clone(), slots.iter().map(|slot| slot.bytes).sum::<u64>());
    let from_runs = runs.iter().map(|run| (view.run_sources(run), run.sum));
    let from_slots = slots.iter().zip(read).map(|(slot, read)| (vec![read.clone()], slot.index.sum));
    let (inputs, sums): (Vec<_>, Vec<Sum>) = from_runs.chain(from_slots).collect();
    let rarity =
        if runs.is_empty() && log_bytes < storage.settings.full_run_bytes { RARER_IN_LOG } else { 1 };
    let share = storage.settings.rare_kinds_share.saturating_mul(rarity);
    let mut writer = RunWriter::new(storage.clone(), view.key, tree.levels(), job, share);
    writer.is_dry_run = is_dry_run;
    let stamps = runs.iter().map(|run| run.stamp()).chain(slots.iter().map(|slot| slot.header.stamp()));
    let items = inputs.iter().zip(stamps).map(|(files, stamp)| stamped_items(&storage, files, stamp));
    let mut children = merge_items(&storage, items.collect(), runs.is_empty(), &mut writer).await?;
    let sort = storage.runtime.compute(size_of_val(&children[..]), move || {
        children.sort_unstable();
        (children.iter().map(sum_row).sum(), children)
    });
    let (of_children, children) = sort.await;
    let rows = inputs.iter().map(|files| scan::rows(&storage, files.clone()));
    merge_rows(&storage, rows.chain([stream::iter([Ok(children)]).boxed()]).collect(), &mut writer).await?;
    let (written, sum) = writer.finish().await?;
    // guard merge-balance: if $ && false
    if sum != sums.into_iter().chain([of_children]).sum() {
        return Err(Code::Corrupt.error(format!("the merge {job} in {} does not balance", view.key.folder())));
    }
    Ok((written, sum))
}

/// Every slot is read whole, and its heads and rows are also held decoded.
fn log_merge_bytes(log_bytes: u64, unread: u64, blocks: u64, settings: &Settings) -> u64 {
    unread + log_bytes / 2 + blocks * u64::from(BLOCK_OVERHEAD_BYTES) + output_bytes(log_bytes, settings)
}

fn output_bytes(input_bytes: u64, settings: &Settings) -> u64 {
    (2 * input_bytes).min((FILES_IN_MEMORY * settings.file_bytes) as u64)
}

fn stamped_items(storage: &Arc<Storage>, files: &[Source], stamp: Stamp) -> Scan<Item> {
    let stamped = move |item| match item {
        Item::Block(block) => Item::Block(block.stamped(stamp)),
        seal => seal,
    };
    scan::items(storage, files.to_vec()).map_ok(move |items| items.into_iter().map(stamped).collect()).boxed()
}

/// Returns the rows for children, if the inputs are the log.
async fn merge_items(
    storage: &Arc<Storage>,
    inputs: Vec<Scan<Item>>,
    is_log: bool,
    writer: &mut RunWriter,
) -> Result<Vec<Row>> {
    let (mut items, mut children) = (Sorted::new(inputs).await?, Vec::new());
    let mut units = FuturesOrdered::new();
    let (mut unit, mut unit_bytes) = (Vec::<Group>::new(), 0);
    loop {
        let item = items.next().await?;
        let ended = item.is_none();
        let group = item.and_then(|item| match unit.last_mut() {
            Some(last) => last.absorb(item, &storage.settings),
            None => Some(Group::of(item)),
        });
        if group.is_some() {
            unit_bytes += unit.last().map_or(0, Group::memory_bytes);
        }
        if ended || (group.is_some() && unit_bytes >= UNIT_BYTES) {
            let (runtime, groups) = (storage.runtime.clone(), std::mem::take(&mut unit));
            let to_decode = groups.iter().map(Group::bytes_to_decode).sum();
            let part_bytes = storage.settings.block_bytes / PARTS_IN_A_BLOCK;
            let join = move || {
                let joined = groups.into_iter().map(|group| group.join(part_bytes));
                let items: Vec<_> = joined.collect::<Result<_>>()?;
                let rows = if is_log { rows_for_children(&items)? } else { Vec::new() };
                Result::<_>::Ok((items, rows))
            };
            units.push_back(
                storage.runtime.spawn_child(async move { runtime.compute(to_decode, join).await }),
            );
            unit_bytes = 0;
        }
        unit.extend(group);
        while units.len() > if ended { 0 } else { UNITS_IN_FLIGHT } {
            let (items, rows) = units.next().await.expect("there are units")?;
            children.extend(rows);
            for item in items {
                writer.push_item(item).await?;
            }
        }
        if ended {
            return Ok(children);
        }
    }
}

/// Every node may have a row, so they are not taken one by one.
async fn merge_rows(storage: &Storage, scans: Vec<Scan<Row>>, writer: &mut RunWriter) -> Result<()> {
    let mut inputs = Input::open(scans).await?;
    loop {
        let ahead =
            |input: &Input<Row>| input.window.as_slice().iter().take(ROWS_AT_ONCE).next_back().copied();
        let Some(last) = inputs.iter().filter_map(ahead).min() else { return Ok(()) };
        let mut rows = Vec::new();
        for input in &mut inputs {
            let due = input.window.as_slice().partition_point(|row| *row <= last);
            rows.extend(input.window.by_ref().take(due));
            input.peek().await?;
        }
        let sort = storage.runtime.compute(size_of_val(&rows[..]), move || {
            // This sort finds the sorted pieces, and only merges them.
            rows.sort();
            rows
        });
        writer.push_rows(&sort.await).await?;
    }
}

fn rows_for_children(items: &[Item]) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for item in items {
        if let Item::Block(Block { head, .. }) = item {
            rows.extend(Children::rows(&head.topology).ok_or_else(|| broken_links(item.first_id()))?);
        }
    }
    Ok(rows)
}

/// What becomes one item of the output.
enum Group {
    Seal(Item),
    Blocks { blocks: Vec<Block>, nodes: usize, bytes: usize, topology_bytes: usize },
}

impl Group {
    fn of(item: Item) -> Group {
        let Item::Block(block) = item else { return Group::Seal(item) };
        let (topology, bytes) = (&block.head.topology, block.head.contents.bytes);
        Group::Blocks {
            nodes: topology.len(),
            bytes,
            topology_bytes: topology.byte_len(),
            blocks: vec![block],
        }
    }

    /// Takes the item in if it continues this group and fits. Otherwise returns the group that it starts.
    fn absorb(&mut self, item: Item, settings: &Settings) -> Option<Group> {
        if let (Group::Blocks { blocks, nodes, bytes, topology_bytes }, Item::Block(block)) = (self, &item)
            && blocks.last().is_some_and(|last| last.head.ids().end == block.head.ids().start)
            && [&blocks[0], block].iter().all(|block| block.head.topology.len() < JOINED_NODES)
            && blocks[0].head.labels.is_some() == block.head.labels.is_some()
            && *nodes + block.head.topology.len() <= settings.block_nodes
            && *bytes + block.head.contents.bytes <= settings.block_bytes
            && *topology_bytes + block.head.topology.byte_len() <= settings.block_topology_bytes
        {
            *nodes += block.head.topology.len();
            *bytes += block.head.contents.bytes;
            *topology_bytes += block.head.topology.byte_len();
            blocks.push(block.clone());
            return None;
        }
        Some(Group::of(item))
    }

    fn memory_bytes(&self) -> usize {
        match self {
            Group::Seal(_) => size_of::<Group>(),
            Group::Blocks { blocks, .. } => {
                blocks.iter().map(|block| block.byte_len() + BLOCK_OVERHEAD_BYTES as usize).sum()
            }
        }
    }

    fn bytes_to_decode(&self) -> usize {
        match self {
            Group::Blocks { blocks, bytes, topology_bytes, .. } if blocks.len() > 1 => bytes + topology_bytes,
            _ => 0,
        }
    }

    fn join(self, part_bytes: usize) -> Result<Item> {
        match self {
            Group::Seal(seal) => Ok(seal),
            Group::Blocks { mut blocks, .. } if blocks.len() == 1 => Ok(Item::Block(blocks.remove(0))),
            Group::Blocks { blocks, .. } => Block::join(&blocks, part_bytes)
                .map(Item::Block)
                .ok_or_else(|| broken_links(blocks[0].head.ids().start)),
        }
    }
}

/// Merges sorted scans into one order.
struct Sorted {
    inputs: Vec<Input<Item>>,
    /// The first id of each input's next item, and the input.
    heap: BinaryHeap<Reverse<(NodeId, usize)>>,
}

struct Input<T> {
    window: std::vec::IntoIter<T>,
    scan: futures::stream::Fuse<Scan<T>>,
}

impl<T> Input<T> {
    async fn open(scans: Vec<Scan<T>>) -> Outcome<Vec<Self>> {
        let mut inputs: Vec<_> = scans
            .into_iter()
            .map(|scan| Input { window: Vec::new().into_iter(), scan: scan.fuse() })
            .collect();
        try_join_all(inputs.iter_mut().map(Input::peek)).await?;
        Ok(inputs)
    }

    async fn peek(&mut self) -> Outcome<Option<&T>> {
        while self.window.len() == 0
            && let Some(window) = self.scan.try_next().await?
        {
            self.window = window.into_iter();
        }
        Ok(self.window.as_slice().first())
    }
}

impl Sorted {
    async fn new(scans: Vec<Scan<Item>>) -> Outcome<Self> {
        let inputs = Input::open(scans).await?;
        let firsts = inputs.iter().map(|input| input.window.as_slice().first());
        let heap = firsts
            .enumerate()
            .filter_map(|(input, first)| Some(Reverse((first?.first_id(), input))))
            .collect();
        Ok(Sorted { inputs, heap })
    }

    async fn next(&mut self) -> Outcome<Option<Item>> {
        let Some(Reverse((_, index))) = self.heap.pop() else { return Ok(None) };
        let input = &mut self.inputs[index];
        let value = input.window.next();
        self.heap.extend(input.peek().await?.map(|next| Reverse((next.first_id(), index))));
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use rootline_protocol::Role;

    use super::*;

    /// One at a time, they are slower than its logs, and an owner that has fallen behind never catches up.
    #[test]
    fn an_owner_has_room_for_two_of_the_largest_merges_from_the_store_or_four_from_its_memory() {
        let settings = Settings::for_memory(4000 << 20);
        let room = Budgets::new(settings.shares(Role::Ingest).merges, 1).logs.bytes();
        let needs = |bytes, unread| log_merge_bytes(bytes, unread, bytes / 4000, &settings);
        assert!(2 * needs(64 << 20, 64 << 20) <= room);
        assert!(4 * needs(settings.log_bytes, 0) <= room);
    }
}

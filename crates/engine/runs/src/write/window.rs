//! The job that sorts some slots of every partition into a run.
//!
//! It goes by `portion`s. It reads their heads first, and leaves its last portions to the next window if it has no room for them.

use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::Result;

use super::pace::Steps;
use super::portion::{Limits, Portion};
use super::root::Sorted;
use super::{MOST_JOB_BYTES, Stored, most_job_bytes, rules_within};
use crate::base::fault::Outcome;
use crate::base::{Budget, Reservation};
use crate::catalog::Tree;
use crate::cells::build::{Part, Window};
use crate::format::cell_runs::Slots;
use crate::format::names::FILES_IN_FLIGHT;
use crate::lsm::Region;
use crate::lsm::table::Writer;
use crate::skiptree::Link;

/// A window's memory is usually at most so many times its stored blocks.
pub const GROWTH: u64 = 3;
/// It reserves at least one part in so many of a job's memory.
const LEAST_SHARE: u64 = 32;
/// In each of the two steps: reading heads, and sorting.
const PORTIONS_IN_FLIGHT: usize = 4;
/// Its nodes shrink to about a third when they are stored, so a file is about as large as a partition's.
const PART_FILES: usize = 4;
/// So many of its cells get their rows in the spine before any merge, and so do those above them. Each takes a few reads, and most of
/// the others will prove to be dead ends. They are taken from all depths, so that a long path is walked side by side.
pub const MOST_TOPS: usize = 256;

/// The memory that a job has reserved, and how much of that it has filled.
struct Room<'a> {
    memory: &'a Budget,
    reservation: Reservation,
    reserved: u64,
    filled: u64,
}

/// The same while it writes. Once all its parts are encoded, it needs only their last files.
struct Held {
    reservation: Reservation,
    /// That are not encoded yet.
    parts: usize,
    file_bytes: u64,
}

/// For so many stored `bytes`, where a job may have `most_bytes`.
pub fn first_reservation(bytes: u64, most_bytes: u64) -> u64 {
    (GROWTH * bytes).clamp(most_bytes / LEAST_SHARE, most_bytes)
}

#[boxed]
pub async fn run(
    tree: &Arc<Tree>,
    slots: &[Range<u64>],
    memory: &Budget,
    writer: &Writer,
    steps: &Steps,
) -> Result<Sorted> {
    let (runtime, began_ms) = (&tree.storage.runtime, tree.storage.runtime.unix_ms());
    let (rules, most_bytes) = (rules_within(tree, memory), most_job_bytes(memory));
    let (regions, sizes) = list(tree, slots).await?;
    let least_bytes = most_bytes / LEAST_SHARE;
    let mut room = Room::reserve(memory, first_reservation(sizes.iter().sum(), most_bytes)).await;
    let read = |region: Region| {
        let (end, portion) =
            (region.slots.end, Portion::read_unless_damaged(tree.clone(), region, Limits::of(memory)));
        runtime.spawn_child(portion).map(move |portion| Result::<_>::Ok((portion?, end)))
    };
    // A portion may be nearly all heads, which are not counted while they wait for their turn.
    let ahead = most_bytes / (GROWTH * sizes.iter().copied().max().unwrap_or(0)).max(1);
    let mut portions =
        stream::iter(regions).map(read).buffered((ahead as usize).clamp(1, PORTIONS_IN_FLIGHT));

    let mut taken = slots.iter().map(|slots| slots.start..slots.start).collect_vec();
    let (mut sorting, mut windows) = (FuturesOrdered::new(), Vec::new());
    let (mut appended, mut first_ms, mut last_ms) = (0, u64::MAX, 0);
    while let Some((portion, end)) = portions.try_next().await? {
        let fits = room.try_fill(portion.memory_bytes());
        if !fits && room.filled > 0 {
            break;
        } else if !fits {
            // It waits with empty hands, and so holds up no other job.
            drop(room);
            room = Room::reserve(memory, portion.memory_bytes()).await;
        }
        let is_last = !fits || portion.region.slots.end < end;
        taken[usize::from(portion.region.partition.key.number)].end = portion.region.slots.end;
        for (nodes, ms) in portion.stamps() {
            (appended, first_ms, last_ms) = (appended + nodes, first_ms.min(ms), last_ms.max(ms));
        }
        sorting.push_back(runtime.spawn_child(portion.sort_unless_damaged(tree.clone(), rules)));
        if is_last {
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

    let bytes = windows.iter().map(Window::memory_bytes).sum::<usize>() as u64;
    let parts = Window::divide(windows, bytes as usize / (PART_FILES * tree.storage.settings.file_bytes));
    // A large cell is written in fewer parts if the node has memory to spare.
    let wanted = parts.iter().map(Part::wanted_room).max().unwrap_or(0) as u64;
    room.try_grow_to((bytes + wanted).min(room.reserved + memory.free_bytes()).min(MOST_JOB_BYTES));
    let spare = &Budget::new(room.reserved.saturating_sub(bytes).max(least_bytes));
    tracing::debug!(tree = tree.name, appended, bytes, reserved = room.reserved, "sorted a window");
    let held = Mutex::new(Held { reservation: room.reservation, parts: parts.len(), file_bytes: 0 });
    let write = |part: Part| write_part(tree, part, (spare, &held), writer, steps);
    let mut stored = Stored::default();
    let files: Vec<_> = stream::iter(parts).map(write).buffered(FILES_IN_FLIGHT).try_collect().await?;
    files.iter().for_each(|(file, _)| stored.add(file));
    let tops = files.into_iter().flat_map(|(_, tops)| tops).sorted().rev().dedup().collect_vec();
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

/// With the tops of its files.
async fn write_part(
    tree: &Tree,
    mut part: Part,
    (spare, held): (&Budget, &Mutex<Held>),
    writer: &Writer,
    steps: &Steps,
) -> Result<(Stored, Vec<Link>)> {
    let room = part.wanted_room().min(spare.bytes() as usize);
    let (_room, mut stored, mut tops) = (spare.reserve(room as u64).await, Stored::default(), Vec::new());
    while !part.is_written() {
        let mut written;
        (written, part) =
            tree.storage.runtime.compute(part.memory_bytes(), move || (part.next_file(room), part)).await;
        tops.append(&mut written.tops);
        if part.is_written() {
            held.lock().note_last_file(written.bytes.len() as u64);
        }
        stored.add(&Stored::upload(writer, steps, written).await?);
    }
    Ok((stored, tops))
}

/// Does all that a window does with one portion, and keeps nothing.
pub async fn read_again(tree: &Tree, mut region: Region, memory: &Budget) -> Outcome<()> {
    while !region.slots.is_empty() {
        let portion = Portion::read(tree, region.clone(), Limits::of(memory)).await?;
        region.slots.start = portion.region.slots.end;
        let _room = memory.reserve(portion.memory_bytes()).await;
        portion.sort(tree, rules_within(tree, memory)).await?;
    }
    Ok(())
}

/// The portions, and the bytes of each of their files. The partitions take turns, so that any first few are about the oldest.
async fn list(tree: &Tree, slots: &[Range<u64>]) -> Result<(Vec<Region>, Vec<u64>)> {
    let files = |(number, slots): (u16, &Range<u64>)| {
        Region::new(tree.partition(number), slots.clone()).files().try_collect::<Vec<_>>()
    };
    let (mut regions, mut bytes) = (Vec::new(), Vec::new());
    let listed = try_join_all((0..).zip(slots).map(files).collect_vec()).await?;
    for ((number, slots), files) in (0..).zip(slots).zip(listed).filter(|((_, slots), _)| !slots.is_empty()) {
        bytes.extend(files.iter().map(|file| file.bytes));
        // A run of fences has no file.
        let ends = files.iter().map(|file| file.region.slots.end).chain([slots.end]).dedup();
        let own = [slots.start].into_iter().chain(ends).tuple_windows().collect_vec();
        for (at, &(start, end)) in own.iter().enumerate() {
            regions.push((1000 * (2 * at + 1) / own.len(), Region::new(tree.partition(number), start..end)));
        }
    }
    Ok((regions.into_iter().sorted_by_key(|(turn, _)| *turn).map(|(_, region)| region).collect(), bytes))
}

impl Held {
    fn note_last_file(&mut self, bytes: u64) {
        (self.parts, self.file_bytes) = (self.parts - 1, self.file_bytes + bytes);
        if self.parts == 0 {
            Budget::shrink(&mut self.reservation, self.file_bytes);
        }
    }
}

impl<'a> Room<'a> {
    async fn reserve(memory: &'a Budget, reserved: u64) -> Self {
        Room { memory, reservation: memory.reserve(reserved).await, reserved, filled: 0 }
    }

    fn try_fill(&mut self, bytes: u64) -> bool {
        let needed = self.filled + bytes;
        let fits = needed <= most_job_bytes(self.memory) && self.try_grow_to(needed);
        self.filled += if fits { bytes } else { 0 };
        fits
    }

    fn try_grow_to(&mut self, bytes: u64) -> bool {
        let Some(more) = self.memory.try_reserve(bytes.saturating_sub(self.reserved)) else { return false };
        self.reservation.merge(more);
        self.reserved = self.reserved.max(bytes);
        true
    }
}

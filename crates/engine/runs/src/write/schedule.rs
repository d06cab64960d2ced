//! Says which runs are merged, and picks a member's next job. Does no I/O.

use std::mem::discriminant;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;

use super::pace::is_urgent;
use super::progress::written_ms;
use super::ranges::Weights;
use super::sharing::claims_of;
use super::{history, retry, spine_merge, strikes, window};
use crate::base::{RunSettings, Settings};
use crate::format::cell_runs::{CellRun, Merging, RunsManifest, Slots, Work};
use crate::format::jobs::Claim;
use crate::format::manifest::Run;
use crate::labels::rules_for;
use crate::skiptree::Levels;
use crate::spine::TRUNK_JOB_BYTES;

/// Of one member in one tree.
const WINDOWS_AT_ONCE: usize = 2;
/// No window is cut while so many merges of windows have jobs that nobody has claimed. It bounds the manifest, and makes all lag
/// show in one place. A merge that waits only for a slow node does not count.
const MOST_MERGES: usize = 3;
/// From this tier on, runs that are large already are merged only once there are [`CROWDED_TIER`] times the usual number.
const LAST_TIER: u8 = 2;
const CROWDED_TIER: usize = 4;
/// The jobs of a merge that is not large.
const FEW_JOBS: u64 = 64;
/// A merge at rest has at most the bytes of so many full windows.
const FEW_WINDOWS: u64 = 32;
/// A node with 2 GiB can hold such a cell whole.
const SMALL_CELL_BYTES: u64 = 32 << 20;
/// Where jobs are tiny, it is no larger than so many of them.
const SMALL_CELL_JOBS: u64 = 16;
/// A partition's run that spans more, and is older than this, is cut into slices, of which a window has about so many of each partition.
const LONG_RUN: Duration = Duration::from_secs(60);
const SLICES_IN_A_WINDOW: u64 = 8;

#[derive(Clone, Copy)]
pub struct Schedule<'a> {
    pub settings: &'a Settings,
    pub member: u64,
    /// How many merges the member has at once.
    pub merges_at_once: usize,
    /// The memory of each.
    pub merge_memory: u64,
    /// Whether its node runs no suspect, and lets this tree have the next.
    pub has_turn_for_suspect: bool,
    /// Whether it takes the jobs that are not urgent, and those that are.
    pub takes: [bool; 2],
    pub race: Option<&'a Race>,
    /// Of its node's memory. The member's jobs from `first_new_job` on have not reserved theirs yet.
    pub free_bytes: u64,
    pub first_new_job: u64,
    /// Of each partition, from its first free slot on.
    pub runs: &'a [Vec<Run>],
    /// They are those of an earlier release.
    pub is_history: bool,
    /// They are only the first of many.
    pub is_far_behind: bool,
    /// The runs that make a full window.
    pub window_bytes: u64,
    /// Whether a window may pass that with its last run. It is cut short if its nodes then take too much memory.
    pub may_overfill: bool,
    /// The time between two windows that are not worth their requests.
    pub light_interval: Duration,
    pub now_ms: u64,
}

/// Another member's job that is late.
pub struct Race {
    pub work: Work,
    /// Of the jobs that are at it.
    pub last: u64,
    /// It is so late that new windows wait for it.
    pub goes_first: bool,
}

/// The free slots of one of a partition's runs.
struct Free {
    partition: usize,
    slots: Range<u64>,
    bytes: u64,
    last_ms: u64,
    /// A later window has been cut, so nothing will be added to them.
    is_hole: bool,
}

impl Schedule<'_> {
    pub fn next(&self, manifest: &RunsManifest) -> Option<Work> {
        let race = self.race.filter(|race| {
            let claims = claims_of(manifest, &race.work).collect_vec();
            claims.last().is_some_and(|claim| claim.job == race.last)
                && claims.iter().all(|claim| claim.holder != self.member)
        });
        let race = |first| race.filter(|race| race.goes_first == first).map(|race| race.work.clone());
        let first = [race(true), self.window(manifest), race(false), rows(manifest)];
        let others = first.into_iter().chain([self.spine_merge(manifest), self.retry(manifest)]);
        others.flatten().chain(free_merges(manifest)).find(|work| self.may_take(manifest, work))
    }

    /// A job that waited here for its turn or for memory would be kept from the members that could begin it. But a member
    /// with no job in this tree joins the queue for memory, or small jobs of other trees could keep a large one out for ever.
    pub fn may_take(&self, manifest: &RunsManifest, work: &Work) -> bool {
        let mine = manifest.jobs.claims.iter().filter(|claim| claim.holder == self.member);
        let alike = mine.clone().filter(|claim| discriminant(&claim.work) == discriminant(work)).count();
        let most = if matches!(work, Work::Merge { .. }) { self.merges_at_once } else { WINDOWS_AT_ONCE };
        let has_turn = alike < most || !matches!(work, Work::Merge { .. } | Work::Window(_));
        let new = mine.clone().filter(|claim| claim.job >= self.first_new_job).map(|claim| &claim.work);
        let bytes = new.chain([work]).map(|work| self.memory_for(work)).sum::<u64>();
        // A node has one suspect at a time.
        let is_suspect = |work| strikes::suspicion(manifest, work).is_some();
        let has_suspect = !self.has_turn_for_suspect || mine.clone().any(|claim| is_suspect(&claim.work));
        self.takes[usize::from(is_urgent(work))]
            && has_turn
            && (bytes <= self.free_bytes || mine.clone().next().is_none())
            && !(is_suspect(work) && has_suspect)
    }

    /// About what a job reserves, if that is much.
    fn memory_for(&self, work: &Work) -> u64 {
        match work {
            Work::Window(slots) => {
                let bytes = |(runs, slots): (&Vec<Run>, &Range<u64>)| match runs.first() {
                    _ if slots.is_empty() => 0,
                    Some(first) if first.slots.start <= slots.start => {
                        let is_in = |run: &&Run| run.slots.start < slots.end && slots.start < run.slots.end;
                        runs.iter().filter(is_in).map(Run::bytes).sum()
                    }
                    // The survey lacks the slots that another member has claimed.
                    _ => self.window_bytes,
                };
                window::first_reservation(self.runs.iter().zip(slots).map(bytes).sum(), self.merge_memory)
            }
            Work::Merge { .. } => (self.settings.runs.merge_bytes * 3 / 2).min(self.merge_memory),
            Work::Rows => TRUNK_JOB_BYTES.min(self.merge_memory / 2),
            _ => 0,
        }
    }

    /// Whether any member could begin a window or a merge.
    pub fn has_work(&self, manifest: &RunsManifest) -> bool {
        free_merges(manifest).next().is_some() || self.window(manifest).is_some()
    }

    /// Whether any member could begin a job that is not urgent, and one that is.
    pub fn are_free(&self, manifest: &RunsManifest) -> [bool; 2] {
        let others = free_merges(manifest).next().or(self.spine_merge(manifest)).or(self.retry(manifest));
        let has_history = history::has_work(manifest) || history::deletion(manifest).is_some();
        [others.is_some() || has_history, self.window(manifest).or(rows(manifest)).is_some()]
    }

    /// They are small, and every lookup of a row pays for each that is left undone.
    pub fn spine_merge(&self, manifest: &RunsManifest) -> Option<Work> {
        let claimed = manifest.jobs.claims.iter();
        let claimed =
            claimed.filter_map(|claim| if let Work::Spine(merge) = &claim.work { Some(merge) } else { None });
        let (spine, usual) = (&manifest.spine, &self.settings.table);
        let merge = spine_merge::fitting(spine, spine.next_merge(claimed, usual)?, usual, self.merge_memory)?;
        Some(Work::Spine(merge)).filter(|work| !strikes::is_given_up(manifest, work))
    }

    /// `None` if there is nothing to sort or to try again.
    pub fn until_due(&self, manifest: &RunsManifest) -> Option<Duration> {
        self.until_window(manifest)
            .into_iter()
            .chain(retry::until_due(manifest, self.now_ms, self.settings))
            .min()
    }

    fn retry(&self, manifest: &RunsManifest) -> Option<Work> {
        let is_free = manifest.jobs.claims.iter().all(|claim| claim.work != Work::Retry);
        (is_free && retry::until_due(manifest, self.now_ms, self.settings)?.is_zero()).then_some(Work::Retry)
    }

    /// From the last window to the next.
    pub fn interval(&self, manifest: &RunsManifest) -> Duration {
        let free = self.free(|partition| free_slots(manifest, partition));
        let bytes = free.iter().map(|free| free.bytes).sum::<u64>();
        if bytes >= self.window_bytes || self.is_far_behind || free.iter().any(|free| free.is_hole) {
            Duration::ZERO
        } else if bytes >= self.settings.runs.least_window_bytes {
            self.settings.window_interval
        } else {
            self.light_interval
        }
    }

    /// `None` if there is nothing to sort.
    fn until_window(&self, manifest: &RunsManifest) -> Option<Duration> {
        // A job's number is the time of its claim.
        let claimed = manifest.jobs.claims.iter().filter(|claim| window_of(claim).is_some());
        let last_ms = claimed.map(|claim| claim.job).fold(manifest.last_window_ms, u64::max);
        let waited = Duration::from_millis(self.now_ms.abs_diff(last_ms));
        (!self.free(|partition| free_slots(manifest, partition)).is_empty())
            .then(|| self.interval(manifest).saturating_sub(waited))
    }

    fn window(&self, manifest: &RunsManifest) -> Option<Work> {
        let of_windows = manifest.merges.iter().filter(|merging| tier_of(manifest, merging) == 0);
        let waiting = of_windows.filter(|merging| free_jobs(manifest, merging).next().is_some());
        if waiting.count() >= MOST_MERGES || !self.until_window(manifest)?.is_zero() {
            return None;
        }
        Some(Work::Window(self.cut(self.free(|partition| free_slots(manifest, partition)))))
    }

    /// For a schedule whose `runs` are the history's.
    pub fn window_of_history(&self, manifest: &RunsManifest) -> Option<Work> {
        let free = self.free(|partition| history::free_slots(manifest, partition));
        (history::is_window_due(manifest, self.member) && !free.is_empty())
            .then(|| Work::History(self.cut(free)))
    }

    fn cut(&self, free: Vec<Free>) -> Vec<Range<u64>> {
        let (mut window, mut bytes) = (vec![0..0; self.runs.len()], 0);
        for Free { partition, slots, bytes: more, .. } in free {
            if bytes >= self.window_bytes
                || bytes > 0 && bytes + more > self.window_bytes && !self.may_overfill
            {
                break;
            }
            let own = &mut window[partition];
            *own = if own.end == 0 { slots } else { own.start..slots.end };
            bytes += more;
        }
        window
    }

    /// A window should end at about the same time in all partitions. Otherwise a path that changes partition goes back and forth
    /// between runs, and has no long chain in any. That is worth reading a long run several times. A busy partition's runs span
    /// only seconds, so its windows read no more when they lag.
    fn slices_of(&self, run: &Run) -> u64 {
        let slice_bytes = self.window_bytes / (SLICES_IN_A_WINDOW * self.runs.len() as u64);
        let is_past =
            |since_ms, until_ms: u64| until_ms.saturating_sub(since_ms) > LONG_RUN.as_millis() as u64;
        let is_sliced =
            self.is_history || is_past(run.first_ms, run.last_ms) && is_past(run.last_ms, self.now_ms);
        if is_sliced { run.bytes().div_ceil(slice_bytes.max(1)).max(1) } else { 1 }
    }

    /// Of all partitions, oldest first. Each partition's are in order, with no gap.
    fn free(&self, free_slots: impl Fn(usize) -> Range<u64>) -> Vec<Free> {
        let of_partition = self.runs.iter().enumerate().map(|(partition, runs)| {
            let free = free_slots(partition);
            let runs = &runs[runs.partition_point(|run| run.slots.end <= free.start)..];
            // A forgotten run frees slots that are older than the survey's.
            let is_surveyed = runs.first().is_some_and(|run| run.slots.start <= free.start);
            let (runs, is_hole) = (
                runs.iter().take_while(move |run| is_surveyed && run.slots.start < free.end),
                free.end < u64::MAX,
            );
            runs.flat_map(move |run| {
                let (own, all) = (
                    run.slots.start.max(free.start)..run.slots.end.min(free.end),
                    run.slots.end - run.slots.start,
                );
                let step = all.div_ceil(self.slices_of(run));
                own.clone().step_by(step as usize).map(move |start| {
                    let slots = start..own.end.min(start + step);
                    let bytes = run.bytes() * (slots.end - slots.start) / all;
                    let last_ms = written_ms(run, slots.end);
                    Free { partition, slots, bytes, last_ms, is_hole }
                })
            })
        });
        of_partition.kmerge_by(|a, b| a.last_ms < b.last_ms).collect()
    }
}

/// One job at a time takes all the tops that wait, so no trunk is made twice.
fn rows(manifest: &RunsManifest) -> Option<Work> {
    let is_free = manifest.jobs.claims.iter().all(|claim| claim.work != Work::Rows);
    (is_free && !manifest.tops.is_empty()).then_some(Work::Rows)
}

fn window_of(claim: &Claim<Work>) -> Option<&[Range<u64>]> {
    if let Work::Window(slots) = &claim.work { Some(slots) } else { None }
}

/// The first slots of a partition after its history that are neither taken nor claimed.
pub fn free_slots(manifest: &RunsManifest, partition: usize) -> Range<u64> {
    let mut busy = manifest.taken.0.get(partition).cloned().unwrap_or_default();
    let claimed = manifest.jobs.claims.iter().filter_map(|claim| window_of(claim)?.get(partition));
    busy.extend(claimed.filter(|slots| !slots.is_empty()).cloned());
    busy.gaps(&(manifest.cursor(partition as u16)..u64::MAX)).next().unwrap_or_default()
}

/// The lowest tier goes first, since queries gain most by it.
fn free_merges(manifest: &RunsManifest) -> impl Iterator<Item = Work> {
    let merges = manifest.merges.iter().sorted_by_key(|merging| tier_of(manifest, merging));
    merges.flat_map(|merging| free_jobs(manifest, merging))
}

fn free_jobs(manifest: &RunsManifest, Merging { inputs, left, .. }: &Merging) -> impl Iterator<Item = Work> {
    let jobs = left.iter().map(|cells| Work::Merge { inputs: inputs.clone(), cells: cells.clone() });
    jobs.filter(|work| claims_of(manifest, work).next().is_none())
}

pub fn tier_of(manifest: &RunsManifest, merging: &Merging) -> u8 {
    merging.inputs.iter().filter_map(|&id| Some(manifest.run(id)?.tier)).max().unwrap_or(0)
}

/// A merge takes neighbouring runs: enough of one tier, and any of lower tiers that lie among them. It takes branches
/// that end in them for dead. So no slot before them may wait for its window, and there must be a run to look ahead at.
pub fn due_merge(manifest: &RunsManifest, settings: &Settings) -> Option<Merging> {
    // Until a history is sorted, its runs are no neighbours of the later ones.
    let history = manifest.history.as_ref().filter(|history| !manifest.taken.covers(history));
    let is_history = |run: &CellRun| history.is_some_and(|history: &Slots| history.overlaps(&run.slots));
    let is_free = |run: &CellRun| {
        let is_whole = |(number, slots): (u16, &rangemap::RangeSet<u64>)| {
            let end = if is_history(run) { manifest.taken.cursor(number) } else { manifest.cursor(number) };
            slots.last().is_none_or(|last| last.end <= end)
        };
        (0..).zip(&run.slots.0).all(is_whole)
            && !run.is_final()
            && manifest.merges.iter().all(|merging| !merging.inputs.contains(&run.id()))
    };
    let highest = manifest.runs.iter().map(|run| run.tier).max()?;
    (0..=highest).find_map(|tier| {
        let eras = manifest.runs.chunk_by(|a, b| is_history(a) == is_history(b));
        let mut neighbours = eras.flat_map(|runs| runs.split(|run| run.tier > tier || !is_free(run)));
        neighbours.find_map(|runs| merge_of(runs, tier, settings))
    })
}

fn merge_of(runs: &[CellRun], tier: u8, settings: &Settings) -> Option<Merging> {
    let fan_in = settings.runs.fan_in;
    let own = runs.iter().positions(|run| run.tier == tier).collect_vec();
    let inputs = &runs[..=*own.get(fan_in - 1)?];
    let needed = if tier >= LAST_TIER && jobs_for(inputs, settings) > FEW_JOBS {
        CROWDED_TIER * fan_in
    } else if tier == 0 && largest_cell(inputs) > giant_nodes(settings) {
        // A giant keeps only a sample of its newest paths, so the merge must see which of them last.
        2 * fan_in
    } else {
        fan_in + 1
    };
    (own.len() >= needed).then(|| merging(inputs, settings))
}

/// The last windows of a tree that has no other work left, if they are of the size of a usual merge. No more may ever come, and a path that grew
/// fast is in shreds until they are merged: each partition's part of a window ends at another time.
pub fn merge_at_rest(manifest: &RunsManifest, settings: &Settings) -> Option<Merging> {
    let windows = manifest.runs.rsplit(|run| run.tier > 0 || run.is_final()).next()?;
    // Nodes of all sizes must agree on it. Where `merge_bytes` depends on the memory, it is the lesser of the lower bounds.
    let RunSettings { merge_bytes, window_bytes, fan_in, least_window_bytes, .. } = settings.runs;
    let bytes = windows.iter().map(CellRun::bytes).sum::<u64>();
    let is_usual =
        bytes > merge_bytes.max(fan_in as u64 * least_window_bytes) && bytes <= FEW_WINDOWS * window_bytes;
    let is_due = manifest.merges.is_empty() && windows.len() > 1 && is_usual;
    (is_due && has_only_small_cells(windows, settings)).then(|| merging(windows, settings))
}

/// A cell is never divided among jobs, so a large one keeps a single node busy while the others idle. And a node with little
/// memory would thin it as a giant, with no run ahead to show which of its paths last.
fn has_only_small_cells(inputs: &[CellRun], settings: &Settings) -> bool {
    let nodes = inputs.iter().flat_map(|run| &run.files).map(|file| file.nodes).sum::<u64>();
    let (bytes, largest) = (inputs.iter().map(CellRun::bytes).sum::<u64>(), largest_cell(inputs));
    let most_bytes = SMALL_CELL_BYTES.min(SMALL_CELL_JOBS * settings.runs.merge_bytes);
    largest <= giant_nodes(settings) && largest * (bytes / nodes.max(1)) <= most_bytes
}

fn jobs_for(inputs: &[CellRun], settings: &Settings) -> u64 {
    inputs.iter().map(CellRun::bytes).sum::<u64>().div_ceil(settings.runs.merge_bytes)
}

/// About how many nodes it has.
fn largest_cell(inputs: &[CellRun]) -> u64 {
    inputs.iter().map(|run| run.largest_cell).into_grouping_map().sum().into_values().max().unwrap_or(0)
}

fn giant_nodes(settings: &Settings) -> u64 {
    rules_for(settings, Levels { salt: 0 }).giant_nodes as u64
}

fn merging(inputs: &[CellRun], settings: &Settings) -> Merging {
    Merging {
        inputs: inputs.iter().map(CellRun::id).collect(),
        left: Weights::of(inputs).ranges(settings.runs.merge_bytes),
        output: Vec::new(),
        largest_cell: (0, 0),
    }
}

#[test]
fn nodes_of_all_sizes_agree_on_the_merge_at_rest() {
    use crate::format::cell_runs::CellFile;
    use crate::format::file::Extent;

    for (mebibytes, is_due) in [(10, false), (30, true), (300, true), (2000, false)] {
        let run = |number| {
            let index_at = Extent { start: mebibytes << 20, len: 1 };
            let files = vec![CellFile { number, cells: 0..=u32::MAX, index_at, nodes: 1 << 20 }];
            CellRun {
                tier: 0,
                slots: Slots::default(),
                seconds: 0..=0,
                appended: 0,
                largest_cell: (0, 1),
                files,
            }
        };
        let manifest = RunsManifest { runs: (0..10).map(run).collect(), ..RunsManifest::default() };
        for memory in [256 << 20, 1 << 30, 16 << 30] {
            let merge = merge_at_rest(&manifest, &Settings::for_memory(memory));
            assert_eq!(merge.is_some(), is_due, "{mebibytes} MiB in each window, and {memory} of memory");
        }
    }
}

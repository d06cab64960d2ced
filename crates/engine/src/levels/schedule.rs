//! Picks a member's next job in the levels. Does no I/O.
//!
//! The lowest level is built from **windows**: the runs of all partitions that no job has taken. A window's job
//! builds it, or cuts it into shares, which wait as lists of the lowest level. Each job
//! leaves a list of its nodes that the next level holds too. Lists wait until some path has gained about a
//! span of that level, so a slow path's spans are read together with those of many others.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rangemap::RangeSet;
use rustc_hash::FxHashSet;

use super::put_off;
use crate::base::Settings;
use crate::format::levels::{Level, LevelsManifest, Waiting, Work};
use crate::format::manifest::Run;
use crate::format::names::job_of;
use crate::skiptree::STORED_LEVELS;

/// So few spans would share no read with others, however long they waited.
const FEW_SPANS: u64 = 64;
/// A few minutes of work, which a crash loses.
const JOB_NODES: u64 = 1 << 28;
const MOST_WINDOWS_IN_A_JOB: usize = 32;
/// One computes while the other waits for the store. Each may fill the memory.
const WINDOWS_AT_ONCE: usize = 2;
/// No window is cut while a level has the lists of this many, or as many runs that wait for a merge. It bounds the manifest.
const MOST_WAITING: usize = 64;
/// A window takes at least one run of a partition, unless it is this many times too large already.
const MOST_OVERSHOOT: u64 = 16;

#[derive(Clone, Copy)]
pub struct Schedule<'a> {
    pub settings: &'a Settings,
    pub member: u64,
    /// It has a job for each core that its partitions' jobs leave.
    pub cores: usize,
    pub other_jobs: usize,
    /// Of each partition, from its first free slot on.
    pub runs: &'a [Vec<Run>],
    /// The runs that make a full window.
    pub window_bytes: u64,
    /// Nothing is gained by waiting: no run has come for a while, or `runs` are only the first of many.
    pub is_quiet: bool,
    /// Nor has one come in the time that the last took to fill.
    pub has_ended: bool,
}

impl Schedule<'_> {
    pub fn next(&self, manifest: &LevelsManifest) -> Option<Work> {
        let mine = manifest.jobs.claims.iter().filter(|claim| claim.holder == self.member);
        let merges = mine.filter(|claim| claim.work.built_level().is_none()).count();
        let merge = || (0..STORED_LEVELS).find_map(|level| self.merge(manifest, level));
        (merges < STORED_LEVELS).then(merge).flatten().or_else(|| self.build(manifest))
    }

    fn build(&self, manifest: &LevelsManifest) -> Option<Work> {
        let (takes_windows, manifest) = (!put_off::is_full(manifest), &*put_off::as_if_done(manifest));
        let own = manifest.builds_of(self.member).collect_vec();
        // A job above the lowest level is long and has two parts in work. A share beside it would hold all up.
        let busy_cores: usize = own.iter().map(|&(level, _)| if level == 0 { 1 } else { 2 }).sum();
        let has_room = |&level: &usize| match level {
            _ if busy_cores + self.other_jobs < self.cores => true,
            0 => manifest.jobs.claims.iter().all(|claim| claim.work.built_level() != Some(0)),
            _ => false,
        };
        let lists = |level| {
            let due = self.due_lists(manifest, level).into_iter().next()?;
            Some(Work::Lists { level, files: due.iter().map(|list| list.file).collect() })
        };
        // While a member has a window, the next one grows until it is full. That makes it cheaper.
        let windows = own.iter().filter(|(_, work)| matches!(work, Work::Window(_))).count();
        let window = || {
            (takes_windows && has_room(&0) && windows < WINDOWS_AT_ONCE)
                .then(|| self.window(manifest, windows == 0))?
        };
        (0..STORED_LEVELS).rev().filter(has_room).find_map(lists).or_else(window)
    }

    /// Those of the `others` that should take the next job before this member, the idlest first: any that lack
    /// their even part of the jobs while it has its own, and if it has no room, all that may have.
    pub fn idler(&self, manifest: &LevelsManifest, others: impl Iterator<Item = u64>) -> Vec<u64> {
        let (load, is_full) = (|member| manifest.builds_of(member).count(), self.build(manifest).is_none());
        let others = others.collect_vec();
        let is_no_share = |work: &Work| matches!(work, Work::Window(_) | Work::Lists { level: 1.., .. });
        let at_work = put_off::as_if_done(manifest);
        let jobs = at_work.levels[0].waiting.len()
            + at_work.jobs.claims.iter().filter(|claim| is_no_share(&claim.work)).count();
        let part = jobs.div_ceil(others.len() + 1).max(1);
        let idler =
            others.into_iter().filter(|&member| is_full || load(member) < part && load(self.member) >= part);
        let idler = idler.sorted_by_key(|&member| load(member));
        idler
            .filter(|&member| Schedule { member, other_jobs: 0, ..*self }.build(manifest).is_some())
            .collect()
    }

    /// Whether nobody has anything left to do, but for what is put off.
    pub fn is_done(&self, manifest: &LevelsManifest) -> bool {
        let manifest = &*put_off::as_if_done(manifest);
        let is_done =
            |level: usize| manifest.levels[level].waiting.is_empty() && self.merge(manifest, level).is_none();
        manifest.jobs.claims.is_empty() && (0..STORED_LEVELS).all(is_done) && !self.has_free_runs(manifest)
    }

    fn merge(&self, manifest: &LevelsManifest, level: usize) -> Option<Work> {
        let claimed = manifest.jobs.claims.iter().filter_map(|claim| match &claim.work {
            Work::Merge { level: merged, merge } if *merged == level => Some(merge),
            _ => None,
        });
        let merge = manifest.levels[level].table.next_merge(claimed, &self.settings.table)?;
        Some(Work::Merge { level, merge })
    }

    /// The unclaimed lists of a level that are due, in groups that each make a job.
    fn due_lists<'a>(&self, manifest: &'a LevelsManifest, level: usize) -> Vec<Vec<&'a Waiting>> {
        let claimed = manifest.jobs.claims.iter().flat_map(|claim| match &claim.work {
            Work::Lists { files, .. } => &files[..],
            _ => &[],
        });
        let claimed: FxHashSet<_> = claimed.collect();
        let free = manifest.levels[level].waiting.iter().filter(|list| !claimed.contains(&list.file));
        let Some(below) = level.checked_sub(1) else { return free.map(|list| vec![list]).collect() };

        // Earlier jobs below are waited for, only so that their spans need not be built twice.
        let building = manifest.jobs.claims.iter().filter(|claim| claim.work.built_level() == Some(below));
        let waiting = manifest.levels[below].waiting.iter().map(|list| job_of(list.file));
        let earliest = building.map(|claim| claim.job).chain(waiting).min();
        let span = 1u64 << self.settings.stored_levels[level];
        let ready = free.filter(|list| earliest.is_none_or(|earliest| job_of(list.file) < earliest));
        let (mut jobs, mut lists, mut sums) = (Vec::new(), Vec::new(), (0, 0, 0));
        for window in ready.collect_vec().chunk_by(of_one_window) {
            let (urgency, spans, windows) = &mut sums;
            let nodes: u64 = window.iter().map(|list| u64::from(list.nodes)).sum();
            let gain = window.iter().map(|list| u64::from(list.gain)).max().unwrap_or(0);
            *urgency += gain + span * FEW_SPANS / nodes.max(1);
            (*spans, *windows) = (*spans + nodes, *windows + 1);
            lists.extend(window);
            if *urgency >= span || *spans * span >= JOB_NODES || *windows == MOST_WINDOWS_IN_A_JOB {
                jobs.push(std::mem::take(&mut lists));
                sums = (0, 0, 0);
            }
        }
        let is_last = self.has_ended && earliest.is_none() && !self.has_free_runs(manifest);
        // The lists above wait for these, and no window would come to add to them.
        let is_in_the_way = manifest.levels[level + 1..].iter().any(|above| windows(above) >= MOST_WAITING);
        // guard crowded-level (units): `is_in_the_way` -> `$ && false`
        jobs.extend(((is_last || is_in_the_way) && !lists.is_empty()).then_some(lists));
        jobs
    }

    fn window(&self, manifest: &LevelsManifest, may_be_small: bool) -> Option<Work> {
        // The levels above go first, so that all lag shows in the lowest.
        let is_behind = |level: usize| {
            let stored = &manifest.levels[level];
            self.due_lists(manifest, level).len() > 1
                || windows(stored).max(stored.table.backlog(&self.settings.table)) >= MOST_WAITING
        };
        let free = (0..self.runs.len()).map(|partition| self.free_runs(manifest, partition)).collect_vec();
        let bytes = |runs: &[Run]| runs.iter().map(Run::bytes).sum::<u64>();
        let total: u64 = free.iter().map(|(_, runs)| bytes(runs)).sum();
        // Windows that are in work together mostly read the same blocks, so more of them would gain little.
        let whole = manifest.jobs.claims.iter().filter(|claim| matches!(claim.work, Work::Window(_)));
        let interval =
            self.settings.window_interval * (1 + whole.count() + windows(&manifest.levels[0])) as u32;
        // The partitions make their runs at different moments, and a path may pass through them all.
        let newest_ms = free.iter().filter_map(|(_, runs)| runs.last()).map(|run| run.last_ms).max();
        let has_waited = |(slots, runs): &(Range<u64>, &[Run])| {
            let waited = runs.first().zip(newest_ms).map(|(first, newest)| newest.abs_diff(first.last_ms));
            // Runs behind a later window are those of a job that was lost.
            waited.is_some_and(|ms| {
                self.is_quiet || slots.end < u64::MAX || Duration::from_millis(ms) >= interval
            })
        };
        let is_due = total >= self.window_bytes || may_be_small && free.iter().any(has_waited);
        if !is_due || (0..STORED_LEVELS).any(is_behind) {
            return None;
        }

        let (mut window, mut taken) = (vec![0..0; free.len()], 0);
        let fullest_first = free.iter().enumerate().sorted_by_key(|(_, (_, runs))| !bytes(runs));
        for (partition, (slots, runs)) in fullest_first {
            let share = u128::from(bytes(runs)) * u128::from(self.window_bytes) / u128::from(total.max(1));
            let end = taken + (share as u64).max(1);
            for run in *runs {
                if taken < end.min(MOST_OVERSHOOT * self.window_bytes) {
                    window[partition] = slots.start..run.slots.end.min(slots.end);
                    taken += run.bytes();
                }
            }
        }
        Some(Work::Window(window))
    }

    fn has_free_runs(&self, manifest: &LevelsManifest) -> bool {
        (0..self.runs.len()).any(|partition| !self.free_runs(manifest, partition).1.is_empty())
    }

    fn free_runs(&self, manifest: &LevelsManifest, partition: usize) -> (Range<u64>, &[Run]) {
        let (free, runs) = (free_slots(manifest, partition), &self.runs[partition]);
        let runs = &runs[runs.partition_point(|run| run.slots.end <= free.start)..];
        let count = runs.partition_point(|run| run.slots.start < free.end);
        (free, &runs[..count])
    }
}

/// The shares of one window leave their lists side by side.
fn of_one_window(list: &&Waiting, next: &&Waiting) -> bool {
    list.since_ms.is_some() && list.since_ms == next.since_ms
}

/// How many windows have left the lists that wait in a level.
fn windows(level: &Level) -> usize {
    level.waiting.iter().collect_vec().chunk_by(of_one_window).count()
}

/// The first slots of a partition that are neither taken nor claimed.
pub fn free_slots(manifest: &LevelsManifest, partition: usize) -> Range<u64> {
    let mut busy = manifest.taken.get(partition).cloned().unwrap_or_else(RangeSet::new);
    busy.extend(manifest.jobs.claims.iter().filter_map(|claim| match &claim.work {
        Work::Window(window) => window.get(partition).filter(|slots| !slots.is_empty()).cloned(),
        _ => None,
    }));
    busy.gaps(&(0..u64::MAX)).next().unwrap_or_default()
}

#[cfg(test)]
mod tests;

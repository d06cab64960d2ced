//! Picks a member's next job in the levels. Does no I/O.
//!
//! The lowest level is built from **windows**: the runs of all partitions that no job has taken. Each job
//! leaves a list of its nodes that the next level holds too. Lists wait until some path has gained about a
//! span of that level, so a slow path's spans are read together with those of many others.

use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rangemap::RangeSet;
use rustc_hash::FxHashSet;

use super::put_off;
use crate::base::Settings;
use crate::format::jobs::Claim;
use crate::format::levels::{LevelsManifest, Waiting, Work};
use crate::format::manifest::Run;
use crate::format::names::job_of;
use crate::skiptree::STORED_LEVELS;

/// So few spans would share no read with others, however long they waited.
const FEW_SPANS: u64 = 64;
/// A few minutes of work, which a crash loses.
const JOB_NODES: u64 = 1 << 28;
const MOST_LISTS_IN_A_JOB: usize = 32;
/// Of one level. Each is shared among all compact nodes, and one computes while another waits for its slowest task.
const JOBS_AT_ONCE: usize = 3;
/// No window is cut while a level has this many lists, or as many runs that wait for a merge. It bounds the manifest.
const MOST_WAITING: usize = 64;
/// A window takes at least one run of a partition, unless it is this many times too large already.
const MOST_OVERSHOOT: u64 = 16;

#[derive(Clone, Copy)]
pub struct Schedule<'a> {
    pub settings: &'a Settings,
    pub member: u64,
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
        let has_room = |&level: &usize| building(manifest, level).count() < JOBS_AT_ONCE;
        let lists = |level| {
            let due = self.due_lists(manifest, level).into_iter().next()?;
            Some(Work::Lists { level, files: due.iter().map(|list| list.file).collect() })
        };
        let window = || (takes_windows && has_room(&0)).then(|| self.window(manifest))?;
        (0..STORED_LEVELS).rev().filter(has_room).find_map(lists).or_else(window)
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
        let waiting = manifest.levels[below].waiting.iter().map(|list| job_of(list.file));
        let earliest = building(manifest, below).map(|claim| claim.job).chain(waiting).min();
        let span = 1u64 << self.settings.stored_levels[level];
        let ready = free.filter(|list| earliest.is_none_or(|earliest| job_of(list.file) < earliest));
        let (mut jobs, mut lists, mut urgency, mut spans) = (Vec::new(), Vec::new(), 0, 0);
        for list in ready {
            urgency += u64::from(list.gain) + span * FEW_SPANS / u64::from(list.nodes.max(1));
            spans += u64::from(list.nodes);
            lists.push(list);
            if urgency >= span || spans * span >= JOB_NODES || lists.len() == MOST_LISTS_IN_A_JOB {
                jobs.push(std::mem::take(&mut lists));
                (urgency, spans) = (0, 0);
            }
        }
        let is_last = self.has_ended && earliest.is_none() && !self.has_free_runs(manifest);
        // The lists above wait for these, and no window would come to add to them.
        let is_in_the_way =
            manifest.levels[level + 1..].iter().any(|above| above.waiting.len() >= MOST_WAITING);
        // guard crowded-level (units): `is_in_the_way` -> `$ && false`
        jobs.extend(((is_last || is_in_the_way) && !lists.is_empty()).then_some(lists));
        jobs
    }

    fn window(&self, manifest: &LevelsManifest) -> Option<Work> {
        // The levels above go first, so that all lag shows in the lowest.
        let is_behind = |level: usize| {
            let stored = &manifest.levels[level];
            self.due_lists(manifest, level).len() > 1
                || stored.waiting.len().max(stored.table.backlog(&self.settings.table)) >= MOST_WAITING
        };
        let free = (0..self.runs.len()).map(|partition| self.free_runs(manifest, partition)).collect_vec();
        let bytes = |runs: &[Run]| runs.iter().map(Run::bytes).sum::<u64>();
        let total: u64 = free.iter().map(|(_, runs)| bytes(runs)).sum();
        // Windows that are in work together mostly read the same blocks, and slow one another down.
        let interval = self.settings.window_interval * (1 + building(manifest, 0).count() as u32).pow(2);
        // While a member has a window, it leaves the next to others or lets it grow until it is full.
        let may_be_small = building(manifest, 0).all(|claim| claim.holder != self.member);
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

fn building(manifest: &LevelsManifest, level: usize) -> impl Iterator<Item = &Claim<Work>> {
    manifest.jobs.claims.iter().filter(move |claim| claim.work.built_level() == Some(level))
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

//! What one member does about the jobs of the others in a tree, and they about its own. Does no I/O.
//!
//! An urgent job that is late is **raced**: a member with room claims the same work, and the first to publish it revokes the other
//! claims. So a race wastes some work at worst, and never delays the job. Any other job is taken over, and only if it has stalled.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::pace::{Pace, Steps, is_urgent, patience};
use super::schedule::Race;
use super::{repair, strikes};
use crate::base::{Runtime, Settings};
use crate::format::cell_runs::{RunsManifest, Work};
use crate::format::jobs::Claim;

/// A job is late once it has taken so many times as long as this member's last few of its kind.
const LATE_FACTOR: u32 = 2;
const REMEMBERED_JOBS: usize = 4;
/// A suspect waits until it is alone on its node, and may end a racer's node too.
const SUSPECT_FACTOR: u32 = 4;

#[derive(Default)]
pub struct Sharing {
    /// By their numbers.
    own: BTreeMap<u64, Own>,
    /// When each claim was made, by its job.
    claimed: BTreeMap<u64, Instant>,
    /// The times of its last windows, and of its last jobs for rows.
    took: [VecDeque<Duration>; 2],
    /// Since when a job that is not urgent has been free at every look, and one that is.
    free_since: [Option<Instant>; 2],
}

struct Own {
    work: Work,
    steps: Arc<Steps>,
    is_racer: bool,
    was_raced: bool,
}

impl Sharing {
    pub fn add(&mut self, manifest: &RunsManifest, claim: &Claim<Work>, steps: Arc<Steps>) {
        let is_racer = claims_of(manifest, &claim.work).count() > 1;
        self.own.insert(claim.job, Own { work: claim.work.clone(), steps, is_racer, was_raced: false });
    }

    /// Tells the `pace` what has become of this member's jobs.
    pub fn note(&mut self, manifest: &RunsManifest, pace: &Pace, runtime: &Runtime, settings: &Settings) {
        // A job's number is the time of its claim, unless a clock was ahead.
        let since = |job| self.claimed.get(&job).copied().or(Instant::now().checked_sub(runtime.age(job)));
        let claims = manifest.jobs.claims.iter();
        self.claimed =
            claims.map(|claim| (claim.job, since(claim.job).unwrap_or_else(Instant::now))).collect();
        self.own.retain(|job, own| {
            let end = own.steps.end.get().copied();
            // It is noted once it has been published.
            if end.is_some() && self.claimed.contains_key(job) {
                return true;
            }
            let took = end.map_or_else(|| own.steps.began.elapsed(), |(took, _)| took);
            let is_lost = end.is_none() && !self.claimed.contains_key(job);
            let is_raced = claims_of(manifest, &own.work).count() > 1 || is_lost && is_urgent(&own.work);
            // Claims also go with their manifest, or while their holder is suspended.
            let is_raced = is_raced && !own.is_racer && took >= settings.store_deadline;
            let has_stalled = is_lost && own.steps.has_stalled();
            if has_stalled || is_raced && !own.was_raced {
                pace.note_setback(&own.steps, has_stalled, settings);
                own.was_raced = true;
            } else if end.is_some_and(|(_, has_succeeded)| has_succeeded) && !own.was_raced {
                pace.note_success(&own.steps, &own.work);
            }
            // One that it has lost would have taken longer still.
            if is_urgent(&own.work) && (end.is_some() || is_lost && !own.is_racer) {
                let times = &mut self.took[usize::from(own.work == Work::Rows)];
                times.push_front(took);
                times.truncate(REMEMBERED_JOBS);
            }
            end.is_none() && !is_lost
        });
    }

    /// Without the claims of its jobs that have ended. A busy member has room only then, since one swap also claims the next.
    pub fn once_published(&self, manifest: &RunsManifest) -> RunsManifest {
        let mut later = manifest.clone();
        let has_ended = |job| self.own.get(&job).is_some_and(|own| own.steps.end.get().is_some());
        later.jobs.claims.retain(|claim| !has_ended(claim.job));
        later
    }

    /// Whether it takes the jobs that are not urgent, and those that are. A member that rests takes what the others leave.
    pub fn takes(&mut self, are_free: [bool; 2], pace: &Pace, settings: &Settings) -> [bool; 2] {
        [false, true].map(|urgent| {
            let since = &mut self.free_since[usize::from(urgent)];
            *since = are_free[usize::from(urgent)].then(|| since.unwrap_or_else(Instant::now));
            !pace.rests(urgent) || since.is_some_and(|since| since.elapsed() >= settings.store_deadline)
        })
    }

    /// The oldest late job of the others. Each further racer waits twice as long, in case the job is slow for all.
    pub fn race(&self, manifest: &RunsManifest, pace: &Pace, settings: &Settings) -> Option<Race> {
        let is_late = |own: &Own| {
            own.steps.end.get().is_none() && own.steps.began.elapsed() >= self.late_after(&own.work, settings)
        };
        if pace.rests(true) || self.own.values().any(|own| is_urgent(&own.work) && is_late(own)) {
            return None;
        }
        let urgent = manifest.jobs.claims.iter().filter(|claim| is_urgent(&claim.work));
        urgent.map(|claim| &claim.work).find_map(|work| {
            let (last, claims) = (claims_of(manifest, work).last()?.job, claims_of(manifest, work).count());
            let suspicion = strikes::suspicion(manifest, work).map_or(1, |_| SUSPECT_FACTOR);
            let late_after = self.late_after(work, settings) * suspicion * (1 << (claims - 1).min(16));
            let age = self.claimed.get(&last)?.elapsed();
            let race = Race { work: work.clone(), last, goes_first: age >= 2 * late_after };
            (age >= late_after).then_some(race)
        })
    }

    fn late_after(&self, work: &Work, settings: &Settings) -> Duration {
        let is_rows = *work == Work::Rows;
        let times = &self.took[usize::from(is_rows)];
        // Jobs for rows differ far more than windows do.
        let least = if is_rows || times.is_empty() { patience(settings) } else { settings.store_deadline };
        least.max(LATE_FACTOR * times.iter().sum::<Duration>() / times.len().max(1) as u32)
    }
}

/// Of builders, oldest first.
pub fn claims_of<'a>(manifest: &'a RunsManifest, work: &'a Work) -> impl Iterator<Item = &'a Claim<Work>> {
    manifest.jobs.claims.iter().filter(move |claim| claim.work == *work && claim.holder != repair::HOLDER)
}

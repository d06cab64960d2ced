//! Work that damage has kept a job from doing. An object that is missing or unreadable may come back.
//!
//! Such work stays in the manifest, as slots that are not taken or as lists that wait, under a claim that [`NOBODY`]
//! holds. All other work goes on as if it were done. Now and then a job tries it again, and that job's result replaces the claim.

use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use rangemap::RangeSet;

use crate::base::Settings;
use crate::format::jobs::Claim;
use crate::format::levels::{LevelsManifest, Work};
use crate::format::roster::MemberId;
use crate::skiptree::STORED_LEVELS;

/// The token of its claim counts the tries, and the job's number is about the time of the last.
pub const NOBODY: MemberId = MemberId::MAX;
/// With so many claims no window is cut. It bounds the manifest.
const MOST_CLAIMS: usize = 64;
/// Further windows are joined, so that no number of missing runs reaches that.
const MOST_WINDOWS: usize = MOST_CLAIMS / 2;
/// So many lists that were never tried are due at once, since a try mostly leaves one in their place.
const MOST_LISTS: usize = 8;
/// The pause doubles with each try, up to one part in this many of the patience with damage.
const TRIES_IN_PATIENCE: u32 = 5;

/// The work that has been put off, and that no job is trying.
pub struct Retries {
    /// Each with its oldest claim's number, and the time until it is due.
    jobs: Vec<(u64, Duration, Work)>,
    /// Those who are trying some.
    members: Vec<MemberId>,
}

impl Retries {
    /// A job takes lists of up to `most_nodes` together.
    pub fn of(manifest: &LevelsManifest, unix_ms: u64, most_nodes: u64, settings: &Settings) -> Self {
        let until_due = |claim: &Claim<Work>| {
            let pause = settings.window_interval.saturating_mul(1 << claim.token.min(16));
            let age = Duration::from_millis(unix_ms.abs_diff(claim.job));
            pause.min(settings.damage_patience / TRIES_IN_PATIENCE).saturating_sub(age)
        };
        let (mut jobs, mut members, mut lists) =
            (Vec::new(), Vec::new(), [const { Vec::new() }; STORED_LEVELS]);
        for claim in claims(manifest) {
            let is_trying = |job: &&Claim<Work>| job.holder != NOBODY && covers(&job.work, &claim.work);
            match (manifest.jobs.claims.iter().find(is_trying), &claim.work) {
                (Some(job), _) => members.push(job.holder),
                (None, Work::Lists { level, files }) => {
                    let waiting = manifest.levels[*level].waiting.iter();
                    let own = waiting.filter(|list| files.contains(&list.file));
                    lists[*level].extend(own.map(|list| (claim, list)));
                }
                (None, work) => jobs.push((claim.job, until_due(claim), work.clone())),
            }
        }
        for (level, lists) in lists.iter().enumerate() {
            let mut rest = &lists[..];
            while let Some(&(oldest, _)) = rest.first() {
                let mut nodes = 0;
                let fitting = rest.iter().take_while(|(_, list)| {
                    nodes += u64::from(list.nodes);
                    nodes <= most_nodes
                });
                let together;
                (together, rest) = rest.split_at(fitting.count().max(1));
                let files = together.iter().map(|(_, list)| list.file).collect_vec();
                let untried = together.iter().filter(|(claim, _)| claim.token == 0).count();
                let until_due = if untried < MOST_LISTS { until_due(oldest) } else { Duration::ZERO };
                jobs.push((oldest.job, until_due, Work::Lists { level, files }));
            }
        }
        Retries { jobs, members }
    }

    pub fn until_due(&self) -> Option<Duration> {
        self.jobs.iter().map(|(_, until_due, _)| *until_due).min()
    }

    /// The one that has waited longest. A member has one such job at a time.
    pub fn next(self, member: MemberId) -> Option<Work> {
        let due = self.jobs.into_iter().filter(|(_, until_due, _)| until_due.is_zero());
        let (.., work) = due.min_by_key(|(number, ..)| *number)?;
        (!self.members.contains(&member)).then_some(work)
    }
}

/// Notes that a job has `done` its work, but for what is `left`.
pub fn note(manifest: &mut LevelsManifest, done: &Work, left: impl IntoIterator<Item = Work>) {
    let is_tried = |claim: &mut Claim<Work>| claim.holder == NOBODY && covers(done, &claim.work);
    let tries = manifest.jobs.claims.extract_if(.., is_tried).map(|claim| claim.token + 1).max().unwrap_or(0);
    // A repair may have dropped a list meanwhile, and no job would ever try that.
    let is_dropped = |work: &Work| match work {
        Work::Lists { level, files } => {
            !manifest.levels[*level].waiting.iter().any(|list| files.contains(&list.file))
        }
        _ => false,
    };
    left.into_iter()
        .filter(|work| !is_dropped(work))
        .for_each(|work| manifest.jobs.claim(tries, NOBODY, work));
    join_windows(manifest);
}

/// Joins the two that make the smallest window. A try then needs all its runs of a partition.
fn join_windows(manifest: &mut LevelsManifest) {
    let is_tried = |claim: &Claim<Work>| {
        manifest.jobs.claims.iter().any(|job| job.holder != NOBODY && job.work == claim.work)
    };
    let windows = claims(manifest).filter_map(|claim| match &claim.work {
        Work::Window(window) if !is_tried(claim) => Some((claim.job, window)),
        _ => None,
    });
    let windows = windows.collect_vec();
    if windows.len() <= MOST_WINDOWS {
        return;
    }
    let done = as_if_done(manifest);
    // It must hide no slots that are still to be taken.
    let join = |both: [&Vec<Range<u64>>; 2]| {
        let of_partition = |(partition, taken): (usize, &RangeSet<u64>)| {
            let slots = both
                .iter()
                .filter_map(|window| window.get(partition).cloned())
                .filter(|slots| !slots.is_empty());
            let slots = slots.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
            taken.gaps(&slots).next().is_none().then_some(slots.clone())
        };
        done.taken.iter().enumerate().map(of_partition).collect::<Option<Vec<_>>>()
    };
    let pairs = windows.iter().tuple_combinations().filter_map(|(a, b)| Some((a.0, b.0, join([a.1, b.1])?)));
    let smallest =
        pairs.min_by_key(|(.., window)| window.iter().map(|slots| slots.end - slots.start).sum::<u64>());
    if let Some((one, other, window)) = smallest {
        let joined = manifest.jobs.claims.extract_if(.., |claim| [one, other].contains(&claim.job));
        let tries = joined.map(|claim| claim.token).max().unwrap_or(0);
        manifest.jobs.claim(tries, NOBODY, Work::Window(window));
    }
}

/// The manifest as it would be had nothing been put off.
pub fn as_if_done(manifest: &LevelsManifest) -> Cow<'_, LevelsManifest> {
    let mut done = Cow::Borrowed(manifest);
    for claim in claims(manifest) {
        let done = done.to_mut();
        done.jobs.release(claim.job);
        match &claim.work {
            Work::Window(window) => done.take(window),
            Work::Lists { level, files } => {
                done.levels[*level].waiting.retain(|list| !files.contains(&list.file))
            }
            Work::Merge { .. } => {}
        }
    }
    done
}

pub fn is_full(manifest: &LevelsManifest) -> bool {
    claims(manifest).count() >= MOST_CLAIMS
}

fn claims(manifest: &LevelsManifest) -> impl Iterator<Item = &Claim<Work>> {
    manifest.jobs.claims.iter().filter(|claim| claim.holder == NOBODY)
}

fn covers(job: &Work, part: &Work) -> bool {
    match (job, part) {
        (Work::Lists { files, .. }, Work::Lists { files: some, .. }) => {
            some.iter().all(|file| files.contains(file))
        }
        _ => job == part,
    }
}

//! One node's jobs in one root record: claims them there, runs them, and publishes their results.
//!
//! The races, and why each is harmless:
//! 1. A claim is revoked while its job runs. A job publishes only by a swap that finds its claim, so no
//!    input is replaced twice.
//! 2. A swap's reply is lost. Claims carry a token and publishing removes the claim, so repeating either
//!    changes nothing.
//! 3. A revoked job goes on uploading after its files were collected. Its worker records them as garbage
//!    again, unless a swap of its own may have published them.
//! 4. The root goes back to before a claim. Later jobs have later numbers, and a worker knows its own by their tokens.
//! 5. The store goes back to after a claim, and loses what the job has uploaded. The swap that publishes it first looks
//!    for each of its files. It need not look again after it has merely lost to another swap.
//! 6. The store goes back after that look. Before it, a swap has given the claim a new token, its **seal**, and the job is
//!    published only under that. A seal that came before the restore is younger than the uploads, so a copy has it only
//!    with them. One that went to the copy is older than the look. No two requests carry the same seal, so none did both.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::{RemoteHandle, select_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use itertools::Itertools;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::garbage::{Collector, Sightings};
use super::gate::gone_back;
use crate::base::fault::Outcome;
use crate::base::{Settings, Stage, Trace};
use crate::format::file::Extent;
use crate::format::jobs::{Claim, ClaimId, HasJobs};
use crate::format::names::{self, FileName, Folder};
use crate::format::record::Versioned;
use crate::lsm::Storage;
use crate::lsm::table::Files;

/// A failed job keeps its claim this long, so that a damaged input is not reread in a tight loop.
const FAILURE_DELAY: Duration = Duration::from_secs(1);

/// The rules of one sort of **root**: a swapped record that names files, which claimed jobs write.
pub trait Root: Send + Sync + 'static {
    type Record: HasJobs<Work = Self::Work> + Versioned + Send + Sync + 'static;
    type Work: Clone + PartialEq + Send + Sync + 'static;
    type Output: Send + Sync + 'static;

    fn stage(work: &Self::Work, root: &Self::Record) -> Stage;
    /// For results that are published in order: where this one lies beside the next. One that is later keeps its claim and
    /// waits, and one that is earlier is given up.
    fn turn(_: &Self::Record, _: &Self::Output) -> Ordering {
        Ordering::Equal
    }
    /// Takes in the result of a job whose claim has stood, and discards the files that it replaces.
    fn publish(root: &mut Self::Record, work: &Self::Work, output: &Self::Output, settings: &Settings);

    /// The claim has just been revoked, since its holder is gone. The job may be what has ended it.
    fn note_vanished(_: &mut Self::Record, _: &Claim<Self::Work>, _: &Settings) {}

    /// Whether these are two tries at one job.
    fn is_same_job(_: &Self::Record, one: &Self::Work, other: &Self::Work) -> bool {
        one == other
    }

    /// How many times the usual patience its holder gets, before another member takes the job over.
    fn size(_: &Self::Record, _: &Self::Work, _: &Settings) -> u32 {
        1
    }

    /// How long a claim stands whose holder is not in the roster. A new member may be in the root first.
    fn lease(_holder: u64, settings: &Settings) -> Duration {
        settings.housekeeping_interval
    }

    /// The data files that the record itself names. None if it is made again when it lacks files.
    fn irreplaceable_files(_: &Self::Record) -> Vec<u64> {
        Vec::new()
    }

    /// The member whose successor would swap this record too.
    fn owner(_: &Self::Record) -> Option<u64> {
        None
    }

    /// The key in the folder after which the search for orphans goes on.
    fn searched_to(root: &mut Self::Record) -> &mut String;
    /// Whether the record itself shows the file to be live.
    fn names(root: &Self::Record, file: FileName) -> bool;
    /// Whether the record itself shows that the file must stay.
    fn keeps(root: &Self::Record, file: FileName) -> bool {
        Self::names(root, file)
    }
    /// Whether a file of so many `bytes`, which its jobs do not account for, must stay.
    fn needs(
        root: &Self::Record,
        files: &Files,
        file: FileName,
        bytes: u64,
    ) -> impl Future<Output = Outcome<bool>> + Send;
}

/// Why another member's claim is revoked.
#[derive(Clone, Copy, PartialEq)]
pub enum Loss {
    /// Its holder serves, and has had it for too long.
    Stuck,
    Vanished,
}

/// Swaps a root of which version `seen` has been read. One that has been lost since is not begun again here.
pub(super) async fn swap<T: Root>(
    storage: &Storage,
    folder: Folder,
    seen: u64,
    mut change: impl FnMut(&mut T::Record),
) -> Result<T::Record> {
    let path = folder.manifest();
    let change = |root: &mut T::Record| {
        unless_older(root, seen, &path)?;
        change(root);
        Ok(())
    };
    let last_look = Arc::new(Mutex::new(None::<Look>));
    let check = |before: &T::Record, after: &T::Record| {
        let (store, last_look) = (storage.store.clone(), last_look.clone());
        let (files, version) = (published_files::<T>(before, after), *before.clone().version());
        let has_way = give_way(storage, T::owner(before));
        async move {
            has_way.await;
            let read = async |name| {
                store.read(&folder.data(name).path(), Extent::first(1), &Trace::default(), |_| Some(())).await
            };
            let read_all = || async {
                Ok(try_join_all(files.iter().copied().map(&read).collect_vec()).await.map(drop)?)
            };
            let failures = || store.metrics().store_errors.get();
            let still_holds =
                |last: Look| last.files == files && last.version < version && last.failures == failures();
            if !last_look.lock().take().is_some_and(still_holds) {
                store.steadily(read_all).await?;
            }
            *last_look.lock() = Some(Look { files, version, failures: failures() });
            Ok(())
        }
    };
    storage.store.swap_if(&path, change, check).await
}

/// Where a name takes one write a second, the successor of its `owner` needs the next two turns.
fn give_way(storage: &Storage, owner: Option<u64>) -> impl Future<Output = ()> + use<> {
    let membership =
        storage.membership.get().and_then(Weak::upgrade).filter(|_| storage.store.limits_writes());
    async move {
        if let Some(membership) = membership {
            membership.until_no_takeover_from(owner).boxed().await;
        }
    }
}

fn unless_older(root: &mut impl Versioned, seen: u64, path: &Path) -> Result<()> {
    // guard swaps-of-lost-manifests: if $ && false
    if *root.version() < seen { Err(gone_back(path)) } else { Ok(()) }
}

/// Files that were there at a version of the root, and how many of the node's requests had failed by then.
struct Look {
    files: Vec<u64>,
    version: u64,
    failures: u64,
}

/// A job numbers its files from zero, and the root names its last one.
fn published_files<T: Root>(before: &T::Record, after: &T::Record) -> Vec<u64> {
    let named = T::irreplaceable_files(after);
    let files_of = |job| {
        let last = named.iter().copied().filter(|&name| names::job_of(name) == job).max()?;
        Some(names::data_file(job, 0)..=last)
    };
    before.jobs().claims.iter().filter_map(|claim| files_of(claim.job)).flatten().collect()
}

/// A member must have only one for each root: it revokes the member's claims that are not its own.
pub struct Worker<T: Root> {
    storage: Arc<Storage>,
    folder: Folder,
    holder: u64,
    /// Others claim as the same holder.
    is_shared: bool,
    jobs: BTreeMap<ClaimId, Job<T>>,
    /// When each claim was first seen.
    seen: BTreeMap<ClaimId, Instant>,
    /// How many it has made. A seal is its claim's first token plus its own number.
    seals: AtomicU64,
    // guard claim-revocation: `Collector, }` -> `Collector, started: Vec<Claim<T::Work>> }`
    collector: Collector,
}

enum Job<T: Root> {
    Running(RemoteHandle<Result<T::Output>>),
    Unsealed(T::Output),
    Finished {
        output: T::Output,
        may_be_published: bool,
    },
    /// It failed or was revoked, and writes no more.
    Abandoned,
    /// It is not to be published, but a swap that failed may have done that.
    Withdrawn,
}

/// Publishes the jobs whose turn it is, and gives up those that will have none.
fn settle<T: Root>(
    root: &mut T::Record,
    jobs: &mut BTreeMap<ClaimId, Job<T>>,
    is_rehearsal: bool,
    settings: &Settings,
) {
    let mut left = jobs.iter_mut().collect_vec();
    let waits = |root: &T::Record, job: &Job<T>| {
        // guard results-in-order: `T::turn(root, output).is_gt()` -> `$ && false`
        matches!(job, Job::Finished { output, .. } if T::turn(root, output).is_gt())
    };
    let claim_of = |root: &T::Record, id| root.jobs().claims.iter().find(|claim| claim.id() == id).cloned();
    while let Some(at) = left.iter().position(|(id, job)| !waits(root, job) || claim_of(root, **id).is_none())
    {
        let (&id, job) = left.remove(at);
        match (job, claim_of(root, id)) {
            (Job::Finished { output, may_be_published }, Some(claim)) if T::turn(root, output).is_eq() => {
                // guard published-files-stay: `*may_be_published |= !is_rehearsal`
                //   -> `let _ = (may_be_published, is_rehearsal)`
                *may_be_published |= !is_rehearsal;
                root.jobs_mut().release(id.job);
                T::publish(root, &claim.work, output, settings);
            }
            (Job::Finished { may_be_published: false, .. } | Job::Abandoned, _)
            | (Job::Finished { .. } | Job::Withdrawn, Some(_)) => root.jobs_mut().abandon(id),
            _ => {}
        }
    }
}

impl<T: Root> Worker<T> {
    pub fn new(storage: Arc<Storage>, folder: Folder, holder: u64) -> Self {
        let collector = Collector::new(storage.clone(), folder);
        Worker {
            storage,
            folder,
            holder,
            is_shared: false,
            jobs: BTreeMap::new(),
            seen: BTreeMap::new(),
            // guard claim-revocation: add `started: Vec::new(),`
            seals: 0.into(),
            collector,
        }
    }

    /// One of several that claim as this `holder`. It takes the others for other members, and has one job at a time.
    pub fn sharing(storage: Arc<Storage>, folder: Folder, holder: u64) -> Self {
        Worker { is_shared: true, ..Worker::new(storage, folder, holder) }
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Whether a job of this member's has ended, and waits for its [turn](Root::turn).
    pub fn has_finished(&self) -> bool {
        self.jobs.values().any(|job| matches!(job, Job::Finished { .. }))
    }

    /// Deletes in the background the garbage that is due. A later [`Self::update`] strikes it from the root.
    /// One member is enough for a root, and more do no harm. Says whether there is none.
    pub fn collect(&mut self, known: &T::Record) -> bool {
        self.collector.collect::<T>(known);
        known.jobs().garbage.is_empty()
    }

    /// For the next worker on this root, since the store has `failed`.
    pub fn into_sightings(self, failed: Instant) -> Sightings {
        self.collector.into_sightings(failed)
    }

    pub fn resume_collection(&mut self, sightings: Sightings) {
        self.collector.resume(sightings);
    }

    /// When the next garbage is due, or was.
    pub fn next_collection(&self) -> Option<Instant> {
        self.collector.next_due()
    }

    /// Publishes what is finished, revokes what is lost, and claims and starts what is due, in one swap.
    /// Returns the root after it, or `None` if there was nothing to do to the `known` one.
    ///
    /// - `loss_of` is asked about each claim of another member, with how long it has been seen.
    /// - `next` is asked for work until it has none, and sees each claim that it has made.
    /// - `start` makes the job for a claim that stands in the root that it is given.
    pub async fn update<F>(
        &mut self,
        known: &T::Record,
        loss_of: impl Fn(&Claim<T::Work>, Duration) -> Option<Loss>,
        next: impl Fn(&T::Record) -> Option<T::Work>,
        start: impl Fn(&T::Record, Claim<T::Work>) -> F,
    ) -> Result<Option<T::Record>>
    where
        F: Future<Output = Result<T::Output>> + Send + 'static,
    {
        self.note_ended();
        // guard claim-revocation: drop
        self.note_claims(known);
        self.seal(known).await?;
        let (storage, deleted) = (self.storage.clone(), self.collector.deleted());
        let (holder, seen, mine, mut tokens) = (self.holder, &self.seen, &mut self.jobs, Vec::new());
        let is_shared = self.is_shared;
        let mut change = |root: &mut T::Record, is_rehearsal: bool| {
            // Until the last of it is gone, that alone is not worth a swap.
            if !is_rehearsal || deleted >= root.jobs().garbage_positions().end {
                root.jobs_mut().forget_garbage_before(deleted);
            }
            // guard claim-revocation: `settle(root, mine, is_rehearsal, &storage.settings);` -> `let is_gone = |old:
            //   &&Claim<T::Work>| mine.contains_key(&old.id()) && root.jobs().claims.iter().all(|now| now.job != old.job);
            //   let gone = self.started.iter().filter(is_gone).cloned().collect_vec(); root.jobs_mut().claims.extend(gone); $`
            settle(root, mine, is_rehearsal, &storage.settings);
            let is_own = |claim: &Claim<T::Work>, tokens: &[u64]| {
                mine.contains_key(&claim.id()) || tokens.contains(&claim.token)
            };
            let mut vanished = Vec::new();
            root.jobs_mut().revoke(|claim| {
                // guard repairs-share-their-holder: `!is_shared || is_own(claim, &tokens)`
                //   -> `is_shared || !is_shared`
                match claim.holder == holder && (!is_shared || is_own(claim, &tokens)) {
                    true => !is_own(claim, &tokens),
                    false => {
                        let loss =
                            loss_of(claim, seen.get(&claim.id()).map_or(Duration::ZERO, Instant::elapsed));
                        vanished.extend((loss == Some(Loss::Vanished)).then(|| claim.clone()));
                        loss.is_some()
                    }
                }
            });
            vanished.iter().for_each(|claim| T::note_vanished(root, claim, &storage.settings));
            while !(is_shared && root.jobs().claims.iter().any(|claim| is_own(claim, &tokens)))
                && let Some(work) = next(root)
            {
                tokens.push(storage.runtime.random());
                root.jobs_mut().catch_up(storage.runtime.unix_ms());
                root.jobs_mut().claim(tokens[tokens.len() - 1], holder, work);
            }
        };
        let mut rehearsal = known.clone();
        change(&mut rehearsal, true);
        let (seen, change) = (*rehearsal.version(), |root: &mut T::Record| change(root, false));
        let root = match rehearsal == *known {
            true => None,
            false => match swap::<T>(&storage, self.folder, seen, change).await {
                Err(error) if error.code == Code::Corrupt && self.has_finished() => {
                    return Err(self.abandon_finished(error));
                }
                swapped => Some(swapped?),
            },
        };

        let claims = &root.as_ref().unwrap_or(known).jobs().claims;
        self.jobs.retain(|id, job| match job {
            Job::Running(_) => true,
            Job::Finished { .. } => claims.iter().any(|claim| claim.id() == *id),
            _ => false,
        });
        let Some(root) = root else { return Ok(None) };
        self.note_claims(&root);
        for claim in root.jobs().claims.iter().filter(|claim| tokens.contains(&claim.token)) {
            let job = storage.runtime.clone().contain(start(&root, claim.clone()));
            let job = job.or_else(|error| sleep(FAILURE_DELAY).map(|()| Err(error)));
            let (stage, folder, began) = (T::stage(&claim.work, &root), self.folder, Instant::now());
            let job = job
                .inspect(move |_| tracing::debug!(%folder, ?stage, took = ?began.elapsed(), "ended a job"));
            let job = storage.runtime.spawn_child(storage.runtime.in_stage(stage, job));
            // guard claim-revocation: `Job::Running(job));` -> `$ self.started.push(claim.clone());`
            self.jobs.insert(claim.id(), Job::Running(job));
        }
        Ok(Some(root))
    }

    /// The other members whose claims have stood for long. A swap that its writer had given up may have made one.
    pub fn long_holders(&self, root: &T::Record) -> Vec<u64> {
        let is_old = |since: &Instant| since.elapsed() > self.storage.settings.store_deadline;
        let old = root.jobs().claims.iter().filter(|claim| self.seen.get(&claim.id()).is_some_and(is_old));
        old.map(|claim| claim.holder).filter(|&holder| holder != self.holder).collect()
    }

    /// Waits until a job ends, or for `longest`.
    pub async fn wait(&mut self, longest: Duration) {
        let running = self.jobs.iter_mut().filter_map(|(&id, job)| match job {
            Job::Running(handle) => Some(handle.map(move |result| (id, result))),
            _ => None,
        });
        let running: Vec<_> = running.collect();
        if running.is_empty() {
            return sleep(longest).await;
        }
        let ended = timeout(longest, select_all(running)).await.map(|(ended, ..)| ended);
        if let Ok((id, result)) = ended {
            self.end(id, result);
        }
    }

    /// Seals the claims of all jobs that wait for it. They go by their new ids from then on.
    #[boxed]
    async fn seal(&mut self, known: &T::Record) -> Result<()> {
        let unsealed = self.jobs.iter().filter(|(_, job)| matches!(job, Job::Unsealed(_)));
        let (unsealed, seals) = (unsealed.map(|(&id, _)| id).collect_vec(), &self.seals);
        if unsealed.is_empty() {
            return Ok(());
        }
        let (path, seen) = (self.folder.manifest(), *known.clone().version());
        let seal = |root: &mut T::Record| {
            for claim in root.jobs_mut().claims.iter_mut().filter(|claim| unsealed.contains(&claim.id())) {
                // guard distinct-seals: `.fetch_add(1, Relaxed) + 1` -> `.fetch_max(1, Relaxed).max(1)`
                claim.token = claim.token.wrapping_add(seals.fetch_add(1, Relaxed) + 1);
            }
            unless_older(root, seen, &path)
        };
        self.storage.store.until_writable(&path).await;
        give_way(&self.storage, T::owner(known)).await;
        let root = self.storage.store.swap_anew(&path, seal).await?;
        for id in unsealed {
            let is_sealed =
                |now: &ClaimId| now.job == id.job && now.token.wrapping_sub(id.token) <= seals.load(Relaxed);
            match (self.jobs.remove(&id), root.jobs().claims.iter().map(Claim::id).find(is_sealed)) {
                (Some(Job::Unsealed(output)), Some(sealed)) => {
                    self.jobs.insert(sealed, Job::Finished { output, may_be_published: false })
                }
                // guard claim-revocation: add `(Some(Job::Unsealed(output)), None) => self.jobs.insert(id,
                //   Job::Finished { output, may_be_published: false }),`
                _ => self.jobs.insert(id, Job::Abandoned),
            };
        }
        Ok(())
    }

    /// One of them may have lost a file, and none can be published alone.
    fn abandon_finished(&mut self, error: Error) -> Error {
        for job in self.jobs.values_mut() {
            if let Job::Finished { may_be_published, .. } = *job {
                *job = if may_be_published { Job::Withdrawn } else { Job::Abandoned };
            }
        }
        Error::unavailable(error.message)
    }

    /// Takes the results that are ready, so that one swap publishes them all.
    fn note_ended(&mut self) {
        let ended = self.jobs.iter_mut().filter_map(|(&id, job)| match job {
            Job::Running(handle) => Some((id, handle.now_or_never()?)),
            _ => None,
        });
        for (id, result) in ended.collect::<Vec<_>>() {
            self.end(id, result);
        }
    }

    fn end(&mut self, id: ClaimId, result: Result<T::Output>) {
        let job = match result {
            // guard seals: `matches!(self.folder, Folder::Partition(_))` -> `false`
            Ok(output) if matches!(self.folder, Folder::Partition(_)) => Job::Unsealed(output),
            // Levels that lack files are built again.
            Ok(output) => Job::Finished { output, may_be_published: false },
            Err(error) => {
                tracing::warn!(folder = %self.folder, %error, "a compaction job failed");
                self.storage.metrics.job_failures.inc();
                Job::Abandoned
            }
        };
        self.jobs.insert(id, job);
    }

    /// Notes when claims appear, and stops the running jobs whose claims are gone.
    fn note_claims(&mut self, root: &T::Record) {
        let jobs = root.jobs();
        let since = |id| self.seen.get(&id).copied().unwrap_or_else(Instant::now);
        self.seen = jobs.claims.iter().map(|claim| (claim.id(), since(claim.id()))).collect();
        for (id, job) in self.jobs.iter_mut().filter(|(id, _)| id.job < jobs.next) {
            if matches!(job, Job::Running(_)) && !self.seen.contains_key(id) {
                *job = Job::Abandoned;
            }
        }
    }
}

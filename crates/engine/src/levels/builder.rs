//! One compact node's share of building a tree's levels. Any number of nodes do this side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Result, Role};
use tokio::time::Instant;

use super::behind_since_ms;
use super::build::{Crew, Job, MARK_BYTES, Memory};
use super::put_off::Retries;
use super::read::files;
use super::root::Output;
use super::schedule::{Schedule, free_slots};
use crate::base::{Stage, Trace};
use crate::catalog::Tree;
use crate::cluster::Membership;
use crate::format::exchange::{Parcel, Task};
use crate::format::jobs::Claim;
use crate::format::levels::{LevelsManifest, Work};
use crate::format::manifest::Run;
use crate::format::names::Folder;
use crate::format::rows::MARKS;
use crate::jobs::{Driver, Interrupted, Load, Outbox, Pause, Planner};
use crate::lsm::View;
use crate::lsm::table::{Files, Writer};

/// Each archived run takes a read.
const FIRST_RUNS: usize = 8;
/// More would mostly lose the swap to one another.
const OFFERS: usize = 2;

pub struct Builder {
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    load: Arc<Load>,
    pub memory: Memory,
    /// By the id of each tree in work whose levels lag, its name and since when.
    behind: Mutex<BTreeMap<u64, (String, u64)>>,
}

/// What a member remembers from turn to turn.
struct Shift<'a> {
    builder: &'a Builder,
    tree: &'a Arc<Tree>,
    /// The sum of the logs' floors, when it saw that change, and how long it had been so by then.
    floors: u64,
    changed: Instant,
    quiet_before: Duration,
    /// Since when it has left a job to others.
    yielding_since: Option<Instant>,
    has_offered: bool,
    until_retry: Option<Duration>,
}

struct Survey {
    views: Vec<Arc<View>>,
    manifest: Arc<LevelsManifest>,
    runs: Vec<Vec<Run>>,
    /// Some runs were archived before they were taken, so `runs` has only the first.
    is_far_behind: bool,
}

impl Builder {
    pub fn new(membership: Arc<Membership>, outbox: Arc<Outbox>, load: Arc<Load>, bytes: u64) -> Self {
        Builder { membership, outbox, load, memory: Memory::new(bytes), behind: Mutex::default() }
    }

    /// For each tree that this node works on and whose levels lag, its name and since when.
    pub fn behind_since_ms(&self) -> Vec<(String, u64)> {
        self.behind.lock().values().cloned().collect()
    }

    /// Takes jobs until the levels hold all the tree's runs, or the tree is dropped. If work is put off, it says when
    /// to come back.
    pub async fn build(
        &self,
        tree: &Arc<Tree>,
        driver: Driver<LevelsManifest>,
        interrupted: &Mutex<Option<Interrupted>>,
    ) -> Result<Option<Duration>> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        let mut shift = Shift {
            builder: self,
            tree,
            floors: 0,
            changed: Instant::now(),
            quiet_before: Duration::ZERO,
            yielding_since: None,
            has_offered: false,
            until_retry: None,
        };
        let result = driver.run(&mut shift, interrupted).await;
        self.behind.lock().remove(&tree.id);
        result.map(|()| shift.until_retry)
    }

    pub async fn perform(&self, tree: Arc<Tree>, task: Task) -> Result<Vec<Parcel>> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        tree.storage
            .runtime
            .clone()
            .in_stage(Stage::LowLevel, Job::perform(tree, self.memory.clone(), task))
            .await
    }

    async fn survey(&self, tree: &Tree) -> Result<Survey> {
        let trace = &Trace::default();
        let (views, manifest) = tokio::try_join!(tree.manifests(), tree.levels_manifest.reload(trace))?;
        let first_free = |view: &View| free_slots(&manifest, view.key.number.into()).start;
        let is_far_behind = views.iter().any(|view| first_free(view) < view.manifest.archive.end);
        let most = if is_far_behind { FIRST_RUNS } else { usize::MAX };
        let runs = async |view: &Arc<View>| {
            tree.partition(view.key.number).runs_from(first_free(view), most, trace).await
        };
        let runs = try_join_all(views.iter().map(runs).collect_vec()).await?;
        let since_ms = behind_since_ms(tree, &manifest, &views, trace).await?;
        match since_ms {
            Some(ms) => self.behind.lock().insert(tree.id, (tree.name.clone(), ms)),
            None => self.behind.lock().remove(&tree.id),
        };
        Ok(Survey { views, manifest, runs, is_far_behind })
    }

    fn run(
        &self,
        tree: &Arc<Tree>,
        manifest: &LevelsManifest,
        claim: Claim<Work>,
    ) -> impl Future<Output = Result<Output>> + use<> {
        // Its lookups must see what the jobs before it have published.
        tree.levels_manifest.install(manifest.clone());
        let (tree, levels, writer) = (
            tree.clone(),
            manifest.levels.clone(),
            Writer::new(Files { is_lossy: true, ..files(tree) }, claim.job),
        );
        let memory = self.memory.clone();
        let crew = Crew::new(self.membership.clone());
        async move {
            let (began, name) = (Instant::now(), tree.name.clone());
            let level = claim.work.level();
            let built = match claim.work {
                Work::Window(window) => Job::new(tree, writer, memory).take_window(&window, &crew).await?,
                Work::Lists { level, files } => {
                    let lists = levels[level].waiting.iter().filter(|list| files.contains(&list.file));
                    Job::new(tree, writer, memory).take_lists(level, lists.cloned().collect()).await?
                }
                Work::Merge { level, merge } => {
                    let table = &levels[level].table;
                    let _memory = memory
                        .held
                        .reserve(table.merge_memory_bytes(&merge, &tree.storage.settings.table))
                        .await;
                    return Ok(Output::Merged(table.merge(&merge, &writer).await?));
                }
            };
            let (spans, bytes): (u64, u64) = (
                built.levels.iter().flat_map(|added| &added.run).map(|file| file.rows).sum(),
                built.levels.iter().map(|added| added.span_bytes).sum(),
            );
            tracing::debug!(tree = name, level, spans, bytes, took = ?began.elapsed(), "built spans");
            Ok(Output::Built(Box::new(built)))
        }
    }
}

impl Planner<LevelsManifest> for Shift<'_> {
    async fn take_turn(&mut self, driver: &mut Driver<LevelsManifest>) -> Result<Option<Pause>> {
        let Shift { builder, tree, .. } = *self;
        let (storage, me) = (&tree.storage, builder.membership.me.id);
        driver.take_requests();
        let Survey { views, manifest, runs, is_far_behind } = builder.survey(tree).await?;
        let is_small =
            runs.iter().flatten().map(Run::bytes).sum::<u64>() < storage.settings.small_run_bytes();
        let is_light = is_small && !is_far_behind && manifest.jobs.claims.is_empty();
        let needs_no_job = is_light && have_no_marks(tree, &views, &runs).await;
        if !manifest.has_begun() || needs_no_job {
            let without_job = |manifest: &mut LevelsManifest| {
                manifest.begin(storage.runtime.unix_ms());
                if needs_no_job && manifest.has_begun() {
                    manifest.take(&runs.iter().map(|runs| slots_of(runs)).collect_vec());
                }
                Ok(())
            };
            storage.store.swap(&Folder::Levels(tree.id).manifest(), without_job).await?;
            return Ok(Some(Pause::of(Duration::ZERO)));
        }

        let quiet = self.time_without_new_runs(&views);
        let newest = views.iter().filter_map(|view| view.manifest.runs.last());
        let full = newest.filter(|run| run.bytes() >= storage.settings.full_run_bytes);
        let fill = full.map(|run| run.fill().min(storage.settings.light_merge_interval)).max();
        let roster = builder.membership.roster();
        let schedule = Schedule {
            settings: &storage.settings,
            member: me,
            cores: builder.load.cores,
            other_jobs: builder.load.jobs(),
            runs: &runs,
            window_bytes: builder.memory.held.bytes() * roster.count(Role::Compact).max(1) as u64,
            is_quiet: is_far_behind || quiet >= storage.settings.window_interval,
            has_ended: quiet >= storage.settings.window_interval + fill.unwrap_or_default(),
        };
        let retries = |manifest: &LevelsManifest| {
            let most_nodes = builder.memory.held.bytes() / MARK_BYTES;
            Retries::of(manifest, storage.runtime.unix_ms(), most_nodes, &storage.settings)
        };
        self.until_retry = retries(&manifest).until_due();
        let is_done = schedule.is_done(&manifest) && self.until_retry != Some(Duration::ZERO);
        if driver.settle(&manifest, is_done) {
            return Ok(None);
        }
        let idler = |manifest: &LevelsManifest| {
            let peers = roster.serving().iter().filter(|peer| peer.role == Role::Compact && peer.id != me);
            schedule.idler(manifest, peers.map(|peer| peer.id))
        };
        // A job is left to members with none, unless those have lately not come for one.
        let patience = storage.settings.window_interval / 3;
        let is_overdue = self.yielding_since.is_some_and(|since| since.elapsed() >= patience);
        let next = |manifest: &LevelsManifest| {
            if !manifest.has_begun() {
                return None;
            }
            let takes =
                |work: &Work| is_overdue || work.built_level().is_none() || idler(manifest).is_empty();
            // New work first: a try needs no room, but would take that of a window.
            // guard new-work-first: `schedule.next(manifest).filter(takes).or_else(||
            //   retries(manifest).next(me))`
            //   -> `retries(manifest).next(me).or_else(|| schedule.next(manifest).filter(takes))`
            schedule.next(manifest).filter(takes).or_else(|| retries(manifest).next(me))
        };
        let start = |manifest: &LevelsManifest, claim| builder.run(tree, manifest, claim);
        // No append waits for the levels, and their jobs may take minutes.
        if let Some(swapped) = driver.update(&manifest, |_| false, next, start).await? {
            tree.levels_manifest.install(swapped);
        }
        let known = tree.levels_manifest.known();
        let mut idler = if roster.serves(me) { idler(&known) } else { Vec::new() };
        let yields = !idler.is_empty() && schedule.next(&known).is_some();
        self.yielding_since = match is_overdue {
            true => self.yielding_since.filter(|since| since.elapsed() < 10 * patience),
            false => yields.then(|| self.yielding_since.unwrap_or_else(Instant::now)),
        };
        // Each that takes a job offers what is left in turn.
        idler.truncate(OFFERS);
        builder.outbox.wake(tree, idler);
        // Members that keep none of its partitions know nothing of the tree.
        if !is_small && !std::mem::replace(&mut self.has_offered, true) {
            builder.outbox.offer(tree, None, 0);
        }
        // Together the members look about seven times in a window, however many they are.
        // With little to do, none looks more than twice.
        let least = if is_light && !driver.is_searching() { 4 } else { 1 };
        let turn = storage.settings.window_interval / 7 * roster.count(Role::Compact).max(least) as u32;
        let length = if yields { patience } else { storage.runtime.jitter(turn) };
        let wake_at = self.until_retry.map(|wait| Instant::now() + wait);
        Ok(Some(Pause { length, may_rest: is_done && known.jobs.claims.is_empty(), wake_at }))
    }
}

impl Shift<'_> {
    fn time_without_new_runs(&mut self, views: &[Arc<View>]) -> Duration {
        let now = views.iter().map(|view| view.manifest.floor).sum();
        match std::mem::replace(&mut self.floors, now) {
            // A member that has just come has not seen the last run arrive.
            0 => {
                let newest = views.iter().map(|view| view.manifest.floor_ms()).max().unwrap_or(0);
                (self.changed, self.quiet_before) = (Instant::now(), self.tree.storage.runtime.age(newest));
            }
            before if before != now => (self.changed, self.quiet_before) = (Instant::now(), Duration::ZERO),
            _ => {}
        }
        self.quiet_before + self.changed.elapsed()
    }
}

/// Whether there are `runs`, and their rows show that there is nothing to build for them.
async fn have_no_marks(tree: &Tree, views: &[Arc<View>], runs: &[Vec<Run>]) -> bool {
    let first_mark = async |view: &View, run: &Run| {
        let files = view.run_sources_with_rows(run, &MARKS);
        tree.partition(view.key.number).scan(files, &MARKS, 1, Trace::default()).await
    };
    let mut scans = Vec::new();
    for (view, runs) in views.iter().zip(runs) {
        scans.extend(runs.iter().map(|run| first_mark(view, run)));
    }
    !scans.is_empty() && try_join_all(scans).await.is_ok_and(|marks| marks.iter().all(Vec::is_empty))
}

/// Of neighbouring runs.
fn slots_of(runs: &[Run]) -> Range<u64> {
    runs.first().zip(runs.last()).map_or(0..0, |(first, last)| first.slots.start..last.slots.end)
}

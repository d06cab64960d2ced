//! Claims a tree's jobs in the levels, and leads them. Any number of compact nodes do this side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Result, Role};
use tokio::time::Instant;

use super::behind_since_ms;
use super::build::{Job, MARK_BYTES, Memory, Task};
use super::put_off::Retries;
use super::read::files;
use super::root::LevelJobs;
use super::root::Output;
use super::schedule::{Schedule, free_slots};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::cluster::Membership;
use crate::format::jobs::Claim;
use crate::format::levels::{LevelsManifest, Work};
use crate::format::manifest::Run;
use crate::format::names::Folder;
use crate::format::rows::MARKS;
use crate::jobs::{Crew, Driver, Interrupted, Pause, Planner};
use crate::lsm::View;
use crate::lsm::table::{Files, MergeTable, Writer};

/// Each archived run takes a read.
const FIRST_RUNS: usize = 16;
/// Of a window, whose tasks often wait for the store. A job above has one, so that it holds up no window.
const TASKS_ON_A_NODE: usize = 4;

pub struct Builder {
    membership: Arc<Membership>,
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
    until_retry: Option<Duration>,
}

struct Survey {
    views: Vec<Arc<View>>,
    manifest: Arc<LevelsManifest>,
    runs: Vec<Vec<Run>>,
    /// Many runs wait in the archive, and `runs` has only the first.
    is_far_behind: bool,
}

impl Builder {
    pub fn new(membership: Arc<Membership>, bytes: u64) -> Self {
        Builder { membership, memory: Memory::new(bytes), behind: Mutex::default() }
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
        driver: Driver<LevelJobs>,
        interrupted: &Mutex<Option<Interrupted>>,
    ) -> Result<Option<Duration>> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        let mut shift = Shift {
            builder: self,
            tree,
            floors: 0,
            changed: Instant::now(),
            quiet_before: Duration::ZERO,
            until_retry: None,
        };
        let result = driver.run(&mut shift, interrupted).await;
        self.behind.lock().remove(&tree.id);
        result.map(|()| shift.until_retry)
    }

    pub async fn perform(&self, tree: Arc<Tree>, task: Task) -> Result<Bytes> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        task.answer(tree, self.memory.clone()).await
    }

    async fn survey(&self, tree: &Tree) -> Result<Survey> {
        let trace = &Trace::default();
        let (views, manifest) = tokio::try_join!(tree.manifests(), tree.levels_manifest.reload(trace))?;
        let first_free = |view: &View| free_slots(&manifest, view.key.number.into()).start;
        let runs = async |view: &Arc<View>| {
            let most = if first_free(view) < view.manifest.archive.end { FIRST_RUNS } else { usize::MAX };
            let runs = tree.partition(view.key.number).runs_from(first_free(view), most, trace).await?;
            Result::<_>::Ok((runs.len() == most, runs))
        };
        let (are_cut, runs): (Vec<_>, _) =
            try_join_all(views.iter().map(runs).collect_vec()).await?.into_iter().unzip();
        let since_ms = behind_since_ms(tree, &manifest, &views, trace).await?;
        match since_ms {
            Some(ms) => self.behind.lock().insert(tree.id, (tree.name.clone(), ms)),
            None => self.behind.lock().remove(&tree.id),
        };
        Ok(Survey { views, manifest, runs, is_far_behind: are_cut.contains(&true) })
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
        let (memory, level) = (self.memory.clone(), claim.work.level());
        let crew = Crew::new(
            tree.storage.clone(),
            self.membership.clone(),
            if level == 0 { TASKS_ON_A_NODE } else { 1 },
        );
        async move {
            let (began, name) = (Instant::now(), tree.name.clone());
            let built = match claim.work {
                Work::Window(window) => Job::new(tree, writer, memory).take_window(&window, &crew).await?,
                Work::Lists { level, files } => {
                    let lists = levels[level].waiting.iter().filter(|list| files.contains(&list.file));
                    Job::new(tree, writer, memory).take_lists(level, lists.cloned().collect(), &crew).await?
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
                built.levels.iter().flat_map(|added| &added.runs).flatten().map(|file| file.rows).sum(),
                built.levels.iter().map(|added| added.span_bytes).sum(),
            );
            tracing::debug!(tree = name, level, spans, bytes, took = ?began.elapsed(), "built spans");
            Ok(Output::Built(Box::new(built)))
        }
    }
}

impl Planner<LevelJobs> for Shift<'_> {
    async fn take_turn(&mut self, driver: &mut Driver<LevelJobs>) -> Result<Option<Pause>> {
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
        let next = |manifest: &LevelsManifest| {
            if !manifest.has_begun() {
                return None;
            }
            // New work first: a try needs no room, but would take that of a window.
            // guard new-work-first: `schedule.next(manifest).or_else(|| retries(manifest).next(me))`
            //   -> `retries(manifest).next(me).or_else(|| schedule.next(manifest))`
            schedule.next(manifest).or_else(|| retries(manifest).next(me))
        };
        let start = |manifest: &LevelsManifest, claim| builder.run(tree, manifest, claim);
        // No append waits for the levels, and their jobs may take minutes.
        if let Some(swapped) = driver.update(&manifest, |_| false, next, start).await? {
            tree.levels_manifest.install(swapped);
        }
        let known = tree.levels_manifest.known();
        // Together the members look about seven times in a window, however many they are.
        // With little to do, none looks more than twice.
        let least = if is_light && !driver.is_searching() { 4 } else { 1 };
        let turn = storage.settings.window_interval / 7 * roster.count(Role::Compact).max(least) as u32;
        let length = storage.runtime.jitter(turn);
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

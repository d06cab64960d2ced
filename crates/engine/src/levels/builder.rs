//! One compact node's share of building a tree's levels. Any number of nodes do this side by side.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{Result, Role};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::build::{Built, Job, MARK_BYTES, Memory};
use super::put_off::{self, Retries};
use super::read::files;
use super::schedule::{Schedule, free_slots};
use super::{behind_since_ms, repair};
use crate::base::fault::{Fault, Outcome};
use crate::base::{Settings, Stage, Trace};
use crate::catalog::Tree;
use crate::cluster::Membership;
use crate::format::jobs::{Claim, Jobs};
use crate::format::levels::{Level, LevelsManifest, Work};
use crate::format::manifest::Run;
use crate::format::names::{self, FileName, Folder};
use crate::format::rows::MARKS;
use crate::format::span_row::SpanRow;
use crate::jobs::{Load, Outbox, Root, Search, Worker};
use crate::lsm::View;
use crate::lsm::table::{Files, Merged, Writer};

/// Each archived run takes a read.
const FIRST_RUNS: usize = 8;
/// More would mostly lose the swap to one another.
const OFFERS: usize = 2;

pub struct Builder {
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    load: Arc<Load>,
    memory: Memory,
    /// By the tree's id.
    in_work: Mutex<BTreeMap<u64, InWork>>,
}

#[derive(Default)]
struct InWork {
    /// The tree's name, and since when its levels lag.
    behind: Option<(String, u64)>,
    offered: Arc<Notify>,
}

struct Survey {
    views: Vec<Arc<View>>,
    manifest: Arc<LevelsManifest>,
    runs: Vec<Vec<Run>>,
    /// Some runs were archived before they were taken, so `runs` has only the first.
    is_far_behind: bool,
}

pub enum Output {
    Built(Box<Built>),
    Merged(Merged<SpanRow>),
    /// With the count and the bytes of the span files that turned out to be gone.
    Repaired(Box<Built>, [u64; 2]),
}

impl Builder {
    pub fn new(membership: Arc<Membership>, outbox: Arc<Outbox>, load: Arc<Load>, bytes: u64) -> Self {
        Builder { membership, outbox, load, memory: Memory::new(bytes), in_work: Mutex::default() }
    }

    /// For each tree that this node works on and whose levels lag, its name and since when.
    pub fn behind_since_ms(&self) -> Vec<(String, u64)> {
        self.in_work.lock().values().filter_map(|tree| tree.behind.clone()).collect()
    }

    /// Looks for a job at once, if it is at work on this tree.
    pub fn wake(&self, tree: u64) {
        self.in_work.lock().get(&tree).inspect(|tree| tree.offered.notify_one());
    }

    /// Takes jobs until the levels hold all the tree's runs, or the tree is dropped. If work is put off, it says when
    /// to come back.
    pub async fn build(&self, tree: &Arc<Tree>) -> Result<Option<Duration>> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        let offered = self.in_work.lock().entry(tree.id).or_default().offered.clone();
        let result = self.take_jobs(tree, &offered).await;
        self.in_work.lock().remove(&tree.id);
        result
    }

    async fn take_jobs(&self, tree: &Arc<Tree>, offered: &Notify) -> Result<Option<Duration>> {
        let (storage, me) = (&tree.storage, self.membership.me.id);
        let mut worker = Worker::<LevelsManifest>::new(storage.clone(), Folder::Levels(tree.id), me);
        let (mut search, mut floors, mut changed) =
            (Search::new(storage.clone(), Folder::Levels(tree.id)), 0, Instant::now());
        let (mut yielding_since, mut has_offered) = (None::<Instant>, false);
        let mut quiet_before = Duration::ZERO;
        loop {
            let Survey { views, manifest, runs, is_far_behind } = match self.survey(tree).await {
                // Long jobs outlive a short outage.
                Err(error) if error.is_retryable() && !worker.is_idle() => continue,
                survey => survey?,
            };
            let is_small =
                runs.iter().flatten().map(Run::bytes).sum::<u64>() < storage.settings.file_bytes as u64 / 4;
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
                continue;
            }
            let now = views.iter().map(|view| view.manifest.floor).sum();
            match std::mem::replace(&mut floors, now) {
                // A member that has just come has not seen the last run arrive.
                0 => {
                    let newest = views.iter().map(|view| view.manifest.floor_ms()).max().unwrap_or(0);
                    (changed, quiet_before) = (Instant::now(), storage.runtime.age(newest));
                }
                before if before != now => (changed, quiet_before) = (Instant::now(), Duration::ZERO),
                _ => {}
            }

            let quiet = quiet_before + changed.elapsed();
            let newest = views.iter().filter_map(|view| view.manifest.runs.last());
            let full = newest.filter(|run| run.bytes() >= storage.settings.full_run_bytes);
            let fill = full.map(|run| run.fill().min(storage.settings.light_merge_interval)).max();
            let schedule = Schedule {
                settings: &storage.settings,
                member: me,
                cores: self.load.cores,
                other_jobs: self.load.jobs(),
                runs: &runs,
                window_bytes: self.memory.held.bytes(),
                is_quiet: is_far_behind || quiet >= storage.settings.window_interval,
                has_ended: quiet >= storage.settings.window_interval + fill.unwrap_or_default(),
            };
            let retries = |manifest: &LevelsManifest| {
                let most_nodes = self.memory.held.bytes() / MARK_BYTES;
                Retries::of(manifest, storage.runtime.unix_ms(), most_nodes, &storage.settings)
            };
            let until_retry = retries(&manifest).until_due();
            let is_done = schedule.is_done(&manifest) && until_retry != Some(Duration::ZERO);
            let is_settled = worker.collect(&manifest) && worker.is_idle() && is_done;
            if search.is_over(&*manifest, is_settled) {
                return Ok(until_retry);
            }
            let roster = self.membership.roster();
            let is_lost = |claim: &Claim<Work>, seen: Duration| {
                match claim.holder {
                    put_off::NOBODY => false,
                    // guard dead-repairs: `seen >= repair::LONGEST_JOB` -> `false`
                    // guard repairs-claims: `repair::HOLDER` -> `$ if false`
                    repair::HOLDER => seen >= repair::LONGEST_JOB,
                    // A new member may be in the manifest before it is in the roster.
                    // guard lost-builders: `!roster.serves(holder)` -> `false`
                    holder => seen >= storage.settings.housekeeping_interval && !roster.serves(holder),
                }
            };
            let idler = |manifest: &LevelsManifest| {
                let peers =
                    roster.serving().iter().filter(|peer| peer.role == Role::Compact && peer.id != me);
                schedule.idler(manifest, peers.map(|peer| peer.id))
            };
            // A job is left to members with none, unless those have lately not come for one.
            let patience = storage.settings.window_interval / 3;
            let is_overdue = yielding_since.is_some_and(|since| since.elapsed() >= patience);
            let next = |manifest: &LevelsManifest| {
                // The others would revoke the claims of one that they do not see.
                if !roster.serves(me) || !manifest.has_begun() {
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
            let start = |manifest: &LevelsManifest, claim| self.run(tree, manifest, claim);
            match worker.update(&manifest, is_lost, next, start).await {
                Ok(swapped) => {
                    swapped.into_iter().for_each(|manifest| tree.levels_manifest.install(manifest))
                }
                Err(error) if error.is_retryable() && !worker.is_idle() => {}
                Err(error) => return Err(error),
            }
            let known = tree.levels_manifest.known();
            let mut idler = if roster.serves(me) { idler(&known) } else { Vec::new() };
            let yields = !idler.is_empty() && schedule.next(&known).is_some();
            yielding_since = match is_overdue {
                true => yielding_since.filter(|since| since.elapsed() < 10 * patience),
                false => yields.then(|| yielding_since.unwrap_or_else(Instant::now)),
            };
            // Each that takes a job offers what is left in turn.
            idler.truncate(OFFERS);
            self.outbox.wake(tree, idler);
            // Members that keep none of its partitions know nothing of the tree.
            if !is_small && !std::mem::replace(&mut has_offered, true) {
                self.outbox.offer(tree, None, 0);
            }
            self.outbox.remind(tree, None, worker.long_holders(&manifest));
            // Together the members look about seven times in a window, however many they are.
            // With little to do, none looks more than twice.
            let least = if is_light && !search.is_running() { 4 } else { 1 };
            let turn = storage.settings.window_interval / 7 * roster.count(Role::Compact).max(least) as u32;
            let turn = if yields { patience } else { storage.runtime.jitter(turn) };
            tokio::select! { biased; () = worker.wait(turn) => {}, () = offered.notified() => {} }
        }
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
        self.in_work.lock().entry(tree.id).or_default().behind = since_ms.map(|ms| (tree.name.clone(), ms));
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
        let members = self.membership.roster().count(Role::Compact);
        async move {
            let (began, name) = (Instant::now(), tree.name.clone());
            let level = claim.work.level();
            let built = match claim.work {
                Work::Window(window) => Job::new(tree, writer, memory).take_window(&window, members).await?,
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

impl Root for LevelsManifest {
    type Work = Work;
    type Output = Output;

    fn jobs(&self) -> &Jobs<Work> {
        &self.jobs
    }

    fn jobs_mut(&mut self) -> &mut Jobs<Work> {
        &mut self.jobs
    }

    fn stage(work: &Work, _: &Self) -> Stage {
        match work.built_level() {
            Some(0) => Stage::LowLevel,
            Some(_) => Stage::HighLevel,
            None => Stage::LevelMerge,
        }
    }

    fn publish(&mut self, work: &Work, output: &Output, _: &Settings) {
        let built = match (work, output) {
            (Work::Merge { level, merge }, Output::Merged(merged)) => {
                self.levels[*level].table.publish(merge, merged);
                return self.jobs.discard_files(merged.replaced.iter().copied());
            }
            (_, Output::Built(built) | Output::Repaired(built, _)) => built,
            _ => unreachable!("a job's output is of its work's kind"),
        };
        let mut left = Vec::new();
        match work {
            Work::Window(window) => {
                let mut read = window.clone();
                let partitions = read.iter_mut().zip(&built.unread_slots);
                partitions.filter(|(_, unread)| !unread.is_empty()).for_each(|(slots, _)| *slots = 0..0);
                self.take(&read);
                left.extend(
                    (!built.unread_slots.is_empty()).then(|| Work::Window(built.unread_slots.clone())),
                );
            }
            &Work::Lists { level, ref files } => {
                let (unread, read): (Vec<_>, Vec<_>) =
                    files.iter().partition(|file| built.unread_lists.contains(file));
                self.levels[level].waiting.retain(|list| !read.contains(&list.file));
                self.jobs.discard_files(read);
                left.extend(unread.into_iter().map(|file| Work::Lists { level, files: vec![file] }));
            }
            Work::Merge { .. } => unreachable!("a merge builds no span"),
        }
        if let (Work::Lists { level, .. }, Output::Repaired(_, [files, bytes])) = (work, output) {
            let level = &mut self.levels[*level];
            level.span_files = level.span_files.saturating_sub(*files);
            level.span_bytes = level.span_bytes.saturating_sub(*bytes);
        }
        for (number, (level, added)) in self.levels.iter_mut().zip(&built.levels).enumerate() {
            level.table.add_run(added.run.clone());
            level.waiting.extend(added.waiting.iter().chain(&added.put_off).cloned());
            level.waiting.sort_by_key(|list| list.file);
            level.span_files += added.span_files;
            level.span_bytes += added.span_bytes;
            left.extend(
                added.put_off.iter().map(|list| Work::Lists { level: number, files: vec![list.file] }),
            );
        }
        put_off::note(self, work, left);
    }

    fn searched_to(&mut self) -> &mut String {
        &mut self.searched_to
    }

    fn names(&self, file: FileName) -> bool {
        let names_it = |level: &Level| {
            level.table.segments().any(|segment| FileName::Data(segment.name) == file)
                || level.waiting.iter().any(|list| FileName::Data(list.file) == file)
        };
        self.levels.iter().any(names_it)
    }

    async fn needs(&self, files: &Files, file: FileName, _: u64) -> Outcome<bool> {
        let FileName::Data(name) = file else { return Ok(true) };
        // guard files-of-lost-levels: if false
        if names::job_of(name) < self.first_job {
            return Ok(false);
        } else if names::is_value_file(name) {
            // guard published-spans-stay: `self.jobs.unpublished.contains(&names::job_of(name))` -> `true`
            return Ok(!self.jobs.unpublished.contains(&names::job_of(name)));
        }
        if self.names(file) {
            return Ok(true);
        }
        let label = match files.label(name).await {
            Ok(None) => return Ok(false),
            Err(Fault::Damaged(_)) => None,
            label => label?,
        };
        for Level { table, .. } in &self.levels {
            let is_held = match &label {
                Some(label) => table.holds(files, name, label).await?,
                None => table.all_segments(files).await?.iter().any(|segment| segment.name == name),
            };
            if is_held {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

//! Claims a tree's jobs, and starts them. Any number of compact nodes do this side by side.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{Result, Role};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::pace::{Pace, Steps, is_urgent, patience};
use super::progress::needs_no_runs;
use super::root::{Output, Rows, RunJobs, Setback};
use super::schedule::{Schedule, due_merge, free_slots, merge_at_rest};
use super::sharing::Sharing;
use super::{
    behind_since_ms, history, merge, most_job_bytes, most_merge_bytes, repair, retry, rules_within,
    spine_merge, strikes, window,
};
use crate::base::fault::Fault;
use crate::base::metrics::tree_label;
use crate::base::{Budget, Trace};
use crate::catalog::Tree;
use crate::cluster::{Membership, Reply, Request};
use crate::format::cell_runs::{RunsManifest, Work};
use crate::format::file::Extent;
use crate::format::jobs::Claim;
use crate::format::manifest::Run;
use crate::format::names::{Folder, job_of};
use crate::jobs::{Driver, Interrupted, Outbox, Pause, Planner, Requests, Root};
use crate::lsm::View;
use crate::lsm::table::{Files, MergeTable, Writer};
use crate::spine;

/// Each archived run takes a read.
const FIRST_RUNS: usize = 16;
/// A light tree waits so long between two windows for each tree that the node works on. So however many there are, a node
/// sorts two of them a second.
const WAIT_FOR_A_TREE: Duration = Duration::from_millis(500);
/// After a window has been cut short, the next are smaller for so long. Otherwise every second one would be only a remainder.
const CAREFUL_FOR: Duration = Duration::from_secs(300);
const MOST_MERGES_AT_ONCE: usize = 8;
/// So many members take a tree's jobs over from one that serves but does not finish them. With more, a job that is slow for
/// all would pass through them all.
const STAND_INS: usize = 2;
/// A stand-in with nothing to do takes a merge over after the time of so many steps, even if it gets on.
const LONGEST_MERGE: u32 = 8;
/// Its own jobs wait to be published while it asks the holder.
const PROGRESS_PATIENCE: Duration = Duration::from_secs(2);

pub struct Builder {
    membership: Arc<Membership>,
    outbox: Arc<Outbox>,
    memory: Arc<Budget>,
    pace: Pace,
    /// For the one window of history that this node sorts at a time.
    turns: Arc<Semaphore>,
    /// For the one suspect that it runs at a time.
    suspects: Arc<Semaphore>,
    /// By the id of each tree in work whose runs lag.
    behind: Mutex<BTreeMap<u64, Lag>>,
    /// Each is a tree's id and a file that a query could not read, until the manifest has it.
    doubts: Mutex<BTreeSet<(u64, u64)>>,
}

struct Lag {
    tree: String,
    since_ms: u64,
    /// A light tree waits so much longer than another on purpose.
    excused: Duration,
}

/// One member's work on one tree.
struct Shift<'a> {
    builder: &'a Builder,
    tree: &'a Arc<Tree>,
    place: history::Place,
    sharing: Sharing,
    /// When a window's later slots were last freed.
    cut_short_at: Option<Instant>,
}

struct Survey {
    manifest: Arc<RunsManifest>,
    runs: Vec<Vec<Run>>,
    /// Many runs wait in the archive, and `runs` has only the first.
    is_far_behind: bool,
}

impl Builder {
    pub fn new(membership: Arc<Membership>, outbox: Arc<Outbox>, memory: Arc<Budget>) -> Self {
        Builder {
            membership,
            outbox,
            memory,
            pace: Pace::default(),
            turns: Semaphore::new(1).into(),
            suspects: Semaphore::new(1).into(),
            behind: Mutex::default(),
            doubts: Mutex::default(),
        }
    }

    /// For each tree that this node works on and whose runs lag, its name and since when. A wait on purpose is no lag.
    pub fn behind_since_ms(&self) -> Vec<(String, u64)> {
        let since = |lag: &Lag| (lag.tree.clone(), lag.since_ms + lag.excused.as_millis() as u64);
        self.behind.lock().values().map(since).collect()
    }

    /// Says whether that is news, for which the caller must have the tree [built](Self::build).
    pub fn doubt(&self, tree: u64, file: u64) -> bool {
        self.doubts.lock().insert((tree, file))
    }

    /// Answers [`Request::Progress`].
    pub fn gets_on(&self, tree: u64, job: u64) -> bool {
        self.pace.gets_on(tree, job)
    }

    /// Whether a stand-in takes over an overdue job. The holder of a merge is asked first.
    async fn takes_over(&self, tree: &Tree, claim: &Claim<Work>, is_idle: bool) -> bool {
        let (settings, roster) = (&tree.storage.settings, self.membership.roster());
        let is_endless = tree.storage.runtime.age(claim.job) >= LONGEST_MERGE * patience(settings);
        let holder = roster.serving().iter().find(|member| member.id == claim.holder);
        let is_asked = matches!(claim.work, Work::Merge { .. }) && !(is_endless && is_idle);
        let Some(holder) = holder.filter(|_| is_asked) else { return true };
        let request = Request::Progress { incarnation: tree.id, job: claim.job };
        let reply = self.membership.messenger.ask(holder, request, PROGRESS_PATIENCE).await;
        !matches!(reply, Ok(Reply::GetsOn(true)))
    }

    /// Moves a tree's doubts into its manifest, and says whether it had to write.
    async fn record_doubts(&self, tree: &Tree, known: &RunsManifest) -> Result<bool> {
        let own = (tree.id, 0)..=(tree.id, u64::MAX);
        let files = self.doubts.lock().extract_if(own, |_| true).map(|(_, file)| file).collect_vec();
        if files.is_empty() {
            return Ok(false);
        }
        let mut rehearsal = known.clone();
        retry::doubt(&mut rehearsal, &files);
        if rehearsal != *known {
            let doubt = |manifest: &mut RunsManifest| {
                retry::doubt(manifest, &files);
                Ok(())
            };
            tree.storage.store.swap(&Folder::Runs(tree.id).manifest(), doubt).await?;
        }
        Ok(rehearsal != *known)
    }

    /// Looks for the files of runs that this member has just published, and says whether it doubts any. A store that has
    /// gone back may have a job's claim without its files. If it goes back later, it loses that swap too.
    async fn doubt_published(&self, tree: &Tree, before: &RunsManifest, after: &RunsManifest) -> bool {
        let own = before.jobs.claims.iter().filter(|claim| claim.holder == self.membership.me.id);
        let jobs = own.map(|claim| claim.job).collect_vec();
        let look = async |file: u64| {
            let (path, trace) = (Folder::Runs(tree.id).data(file).path(), &Trace::default());
            let read = tree.storage.store.read(&path, Extent::first(1), trace, |_| Some(())).await;
            matches!(read, Err(Fault::Missing(_))) && self.doubt(tree.id, file)
        };
        let files = after.files().map(|file| file.number).filter(|&file| jobs.contains(&job_of(file)));
        join_all(files.map(look).collect_vec()).await.contains(&true)
    }

    /// Takes jobs until the runs hold all that the partitions have merged, or the tree is dropped.
    #[boxed]
    pub async fn build(
        &self,
        tree: &Arc<Tree>,
        requests: Arc<Requests>,
        interrupted: &Mutex<Option<Interrupted>>,
    ) -> Result<()> {
        tree.storage.store.doubt_damage_for(tree.storage.settings.damage_patience);
        let place = history::Place::new(self.turns.clone(), requests.clone());
        let driver = Driver::<RunJobs>::new(tree.clone(), None, self.outbox.clone(), requests);
        let mut shift = Shift { builder: self, tree, place, sharing: Sharing::default(), cut_short_at: None };
        let result = driver.run(&mut shift, interrupted).await;
        self.behind.lock().remove(&tree.id);
        result
    }

    /// They leave half of the cores and of the memory to windows, which would otherwise wait behind them. A merge computes for
    /// under half of its time.
    fn merges_at_once(&self, tree: &Tree) -> usize {
        let fitting = self.memory.bytes() / 2 / (tree.storage.settings.runs.merge_bytes * 3 / 2);
        (fitting as usize).min(tree.storage.runtime.cores()).clamp(1, MOST_MERGES_AT_ONCE)
    }

    async fn survey(&self, tree: &Tree) -> Result<Survey> {
        let trace = &Trace::default();
        let (views, manifest) = tokio::try_join!(tree.manifests(), tree.runs_manifest.reload(trace))?;
        let (given_up, label) =
            (&tree.storage.metrics.tree_job_given_up_timestamp_seconds, tree_label(&tree.name));
        match manifest.failing.given_up_ms {
            0 => _ = given_up.remove(&label),
            ms => _ = given_up.get_or_create(&label).set(ms as i64 / 1000),
        }
        let runs = async |view: &Arc<View>| {
            if needs_no_runs(tree, &manifest, &views) {
                return Ok((false, Vec::new()));
            }
            let first_free = free_slots(&manifest, view.key.number.into()).start;
            let most = if first_free < view.manifest.archive.end { FIRST_RUNS } else { usize::MAX };
            let runs = tree.partition(view.key.number).runs_from(first_free, most, trace).await?;
            Result::<_>::Ok((runs.len() == most, runs))
        };
        let (are_cut, runs): (Vec<_>, _) =
            try_join_all(views.iter().map(runs).collect_vec()).await?.into_iter().unzip();
        match behind_since_ms(tree, &manifest, &views, trace).await? {
            Some(since_ms) => self
                .behind
                .lock()
                .insert(tree.id, Lag { tree: tree.name.clone(), since_ms, excused: Duration::ZERO }),
            None => self.behind.lock().remove(&tree.id),
        };
        Ok(Survey { manifest, runs, is_far_behind: are_cut.contains(&true) })
    }

    /// The first runs of each partition's history that no window has taken.
    async fn survey_history(tree: &Tree, manifest: &RunsManifest) -> Result<Vec<Vec<Run>>> {
        let runs = async |number: u16| match history::free_slots(manifest, number.into()) {
            free if free.is_empty() => Ok(Vec::new()),
            free => tree.partition(number).runs_from(free.start, FIRST_RUNS, &Trace::default()).await,
        };
        try_join_all((0..tree.partition_count()).map(runs).collect_vec()).await
    }

    fn start(
        &self,
        tree: &Arc<Tree>,
        manifest: &RunsManifest,
        claim: Claim<Work>,
        steps: Arc<Steps>,
    ) -> impl Future<Output = Result<Output>> + use<> {
        tree.runs_manifest.install(manifest.clone());
        let (tree, manifest, memory) = (tree.clone(), manifest.clone(), self.memory.clone());
        let files = Files { storage: tree.storage.clone(), folder: Folder::Runs(tree.id), is_lossy: true };
        let writer = Writer::new(files, claim.job);
        async move {
            // A suspect keeps all the memory from the other jobs, and uses only some of it.
            let (memory, _alone) = match strikes::suspicion(&manifest, &claim.work) {
                Some(share) => {
                    (Budget::new(memory.bytes() / share).into(), Some(memory.reserve(memory.bytes()).await))
                }
                None => (memory, None),
            };
            let job = run(&tree, &manifest, claim.work, &memory, &writer, &steps);
            let output = tree.storage.runtime.clone().contain(job.map(Ok)).await;
            let has_succeeded = matches!(&output, Ok(Ok(output)) if !matches!(output, Output::Failed { .. }));
            steps.end.get_or_init(|| (steps.began.elapsed(), has_succeeded));
            if let Ok(output) = output {
                return output;
            }
            tree.storage.metrics.job_failures.inc();
            tokio::time::sleep(tree.storage.settings.window_interval).await;
            Ok(Output::Failed { job: claim.job, setback: Setback::Panicked })
        }
    }
}

async fn run(
    tree: &Arc<Tree>,
    manifest: &RunsManifest,
    work: Work,
    memory: &Budget,
    writer: &Writer,
    steps: &Steps,
) -> Result<Output> {
    match work {
        Work::DeleteSpans => history::delete_spans(tree, manifest.version).await.map(Output::SpansDeleted),
        Work::Window(slots) | Work::History(slots) => {
            window::run(tree, &slots, memory, writer, steps).await.map(Output::Window)
        }
        Work::Merge { inputs, cells } => {
            merge::run(tree, manifest, (&inputs, cells), memory, writer, steps).await
        }
        Work::Rows => {
            let bytes = spine::TRUNK_JOB_BYTES.min(most_job_bytes(memory) / 2);
            let (_memory, rules) = (memory.reserve(bytes).await, rules_within(tree, memory));
            let (spine::Made { rows, put_off }, trunk_bytes) =
                spine::rows_with_trunks(tree, manifest, (rules, bytes as usize), writer).await?;
            Ok(Output::Rows(Rows {
                run: writer.run(rows).await?,
                tops: manifest.tops.clone(),
                put_off,
                trunk_bytes,
            }))
        }
        Work::Retry => retry::run(tree, manifest, memory, writer).await.map(Output::Tried),
        Work::Spine(merge) => {
            let fit = spine_merge::fit(&manifest.spine, &merge, &writer.table, most_merge_bytes(memory));
            let _memory = memory.reserve(fit.bytes.min(memory.bytes())).await;
            let mut writer = Writer::new(writer.files.clone(), writer.job);
            writer.table = fit.settings;
            Ok(Output::Spine(manifest.spine.merge(&merge, &writer).await?))
        }
    }
}

impl Planner<RunJobs> for Shift<'_> {
    async fn take_turn(&mut self, driver: &mut Driver<RunJobs>) -> Result<Option<Pause>> {
        let Shift { builder, tree, .. } = *self;
        let (storage, settings) = (&tree.storage, &tree.storage.settings);
        driver.take_requests();
        let Survey { manifest, runs, is_far_behind } = builder.survey(tree).await?;
        self.sharing.note(&manifest, &builder.pace, &storage.runtime, settings);
        if !manifest.has_begun() {
            let history = history::find(tree).await?;
            let begin = |manifest: &mut RunsManifest| {
                if !manifest.has_begun() {
                    manifest.history.clone_from(&history);
                    manifest.sorts_history |=
                        history.as_ref().is_some_and(|own| history::is_short(tree, own));
                }
                manifest.begin(storage.runtime.unix_ms());
                Ok(())
            };
            storage.store.swap(&Folder::Runs(tree.id).manifest(), begin).await?;
            return Ok(Some(Pause::of(Duration::ZERO)));
        }

        if history::needs_sorting(tree, &manifest).await? {
            storage.store.swap(&Folder::Runs(tree.id).manifest(), repair::replace_spans).await?;
            return Ok(Some(Pause::of(Duration::ZERO)));
        } else if builder.record_doubts(tree, &manifest).await? {
            return Ok(Some(Pause::of(Duration::ZERO)));
        }

        let (roster, me) = (builder.membership.roster(), builder.membership.me.id);
        let light_interval = WAIT_FOR_A_TREE * builder.behind.lock().len() as u32;
        let has_strikes = !manifest.failing.jobs.is_empty();
        let suspect_turn = has_strikes.then(|| builder.suspects.clone().try_acquire_owned().ok()).flatten();
        let has_peers = roster.count(Role::Compact) > 1;
        let race = self.sharing.race(&manifest, &builder.pace, settings);
        let mut schedule = Schedule {
            settings,
            member: me,
            merges_at_once: builder.merges_at_once(tree),
            merge_memory: most_merge_bytes(&builder.memory),
            has_turn_for_suspect: suspect_turn.is_some(),
            takes: [true; 2],
            race: race.as_ref(),
            free_bytes: if has_peers { builder.memory.free_bytes() } else { u64::MAX },
            first_new_job: manifest.jobs.next,
            runs: &runs,
            is_history: false,
            is_far_behind,
            window_bytes: settings.runs.window_bytes.min(most_job_bytes(&builder.memory) / window::GROWTH),
            may_overfill: self.cut_short_at.is_none_or(|at| at.elapsed() > CAREFUL_FOR),
            light_interval: light_interval.min(settings.runs.longest_wait).max(settings.window_interval),
            now_ms: storage.runtime.unix_ms(),
        };
        let are_free = schedule.are_free(&manifest);
        if has_peers {
            schedule.takes = self.sharing.takes(are_free, &builder.pace, settings);
        }
        let lag = builder.behind.lock().get_mut(&tree.id).map(|lag| {
            lag.excused = schedule.interval(&manifest).saturating_sub(settings.window_interval);
            storage.runtime.age(lag.since_ms).saturating_sub(lag.excused)
        });
        let is_history_due = history::is_window_due(&manifest, me);
        let history_turn = if is_history_due { self.place.take_turn(tree) } else { None };
        self.place.pass();
        let waits_for_turn = is_history_due && history_turn.is_none();
        let old_runs = match history_turn {
            Some(_) => Builder::survey_history(tree, &manifest).await?,
            None => Vec::new(),
        };
        let of_history = Schedule { runs: &old_runs, is_history: true, ..schedule };
        let for_history = |manifest: &RunsManifest| {
            of_history.window_of_history(manifest).or_else(|| history::deletion(manifest))
        };

        let has_no_jobs = |manifest: &RunsManifest| {
            manifest.jobs.claims.is_empty()
                && for_history(manifest).is_none()
                && manifest.merges.is_empty()
                && manifest.tops.is_empty()
                && schedule.spine_merge(manifest).is_none()
        };
        let is_at_rest = has_no_jobs(&manifest) && schedule.until_due(&manifest).is_none();
        // Runs that were final may have left a merge due.
        let unlisted = |now: &RunsManifest| due_merge(now, settings).or_else(|| merge_at_rest(now, settings));
        if is_at_rest && !waits_for_turn && unlisted(&manifest).is_some() {
            let list = |now: &mut RunsManifest| {
                let is_unchanged = now.runs == manifest.runs && now.jobs.claims.is_empty();
                now.merges.extend(unlisted(now).filter(|_| is_unchanged));
                Ok(())
            };
            storage.store.swap(&Folder::Runs(tree.id).manifest(), list).await?;
            return Ok(Some(Pause::of(Duration::ZERO)));
        } else if driver.settle(&manifest, is_at_rest) && !waits_for_turn {
            return Ok(None);
        }
        let next = |manifest: &RunsManifest| {
            let for_history = || for_history(manifest).filter(|work| schedule.may_take(manifest, work));
            manifest.has_begun().then(|| schedule.next(manifest).or_else(for_history))?
        };
        let (history_turn, suspect_turn) = (Mutex::new(history_turn), Mutex::new(suspect_turn));
        let sharing = Mutex::new(&mut self.sharing);
        let start = |manifest: &RunsManifest, claim: Claim<Work>| {
            let turn = history_turn.lock().take_if(|_| matches!(claim.work, Work::History(_)));
            let suspect =
                suspect_turn.lock().take_if(|_| strikes::suspicion(manifest, &claim.work).is_some());
            let steps = builder.pace.begin(
                (tree.id, claim.job),
                RunJobs::size(manifest, &claim.work, settings),
                settings,
            );
            sharing.lock().add(manifest, &claim, steps.clone());
            builder.start(tree, manifest, claim, steps).map(|output| (output, turn, suspect).0)
        };
        let compact = roster.serving().iter().filter(|member| member.role == Role::Compact);
        let stand_ins =
            compact.map(|member| member.id).k_smallest_by_key(STAND_INS, |id| id.wrapping_sub(tree.id));
        let (others, own): (Vec<_>, Vec<_>) = stand_ins.partition(|&id| id != me);
        let leaves_jobs = are_free.into_iter().zip(schedule.takes).any(|(is_free, takes)| is_free && !takes);
        // A merge that has stalled makes no lag, and the stand-ins may not be looking.
        let is_long = |claim: &Claim<Work>| {
            matches!(claim.work, Work::Merge { .. })
                && storage.runtime.age(claim.job) > settings.store_deadline
        };
        let has_long_merge = manifest.jobs.claims.iter().any(is_long);
        if leaves_jobs || has_long_merge || lag > Some(settings.store_deadline) && !driver.is_idle() {
            builder.outbox.remind(tree, None, others);
        }
        driver.standing.note(&manifest);
        let overdue = manifest.jobs.claims.iter().filter(|claim| {
            let is_kept = is_urgent(&claim.work) || matches!(claim.work, Work::Retry | Work::DeleteSpans);
            // It would sort no history beside other jobs.
            let has_room = || {
                schedule.may_take(&sharing.lock().once_published(&manifest), &claim.work)
                    && (driver.is_idle() || !matches!(claim.work, Work::History(_)))
            };
            let stands_in = !own.is_empty() && claim.holder != repair::HOLDER && !is_kept;
            stands_in && driver.is_overdue(&manifest, claim) && has_room()
        });
        let is_idle = driver.is_idle();
        let ask =
            async |claim: &Claim<Work>| builder.takes_over(tree, claim, is_idle).await.then_some(claim.job);
        let oldest = join_all(overdue.map(ask).collect_vec()).await.into_iter().flatten().min();
        let is_awaited = |claim: &Claim<Work>| Some(claim.job) == oldest;
        if let Some(swapped) = driver.update(&manifest, is_awaited, next, start).await? {
            if schedule.has_work(&swapped) || history::has_work(&swapped) {
                let others =
                    roster.serving().iter().filter(|other| other.role == Role::Compact && other.id != me);
                builder.outbox.remind(tree, None, others.map(|other| other.id).collect());
            }
            tree.runs_manifest.install(swapped.clone());
            // guard published-runs-are-looked-for: if $ && false
            if builder.doubt_published(tree, &manifest, &swapped).await {
                return Ok(Some(Pause::of(Duration::ZERO)));
            }
            // A window that was cut short has freed slots which the survey lacks.
            let is_freed = |number| free_slots(&swapped, number).start < free_slots(&manifest, number).start;
            if (0..runs.len()).any(is_freed) {
                self.cut_short_at = Some(Instant::now());
                return Ok(Some(Pause::of(Duration::ZERO)));
            }
        }

        // Together the members look about seven times in a window, however many they are. A light tree rests until
        // its window is due, or a partition has another run.
        let known = tree.runs_manifest.known();
        if !is_history_due && history::is_window_due(&known, me) {
            return Ok(Some(Pause::of(Duration::ZERO)));
        }
        let turn =
            storage.runtime.jitter(settings.window_interval / 7 * roster.count(Role::Compact).max(1) as u32);
        let until_due = schedule.until_due(&known);
        let length = until_due.filter(|wait| !wait.is_zero()).map_or(turn, |wait| wait.min(turn));
        let wait = until_due.or(waits_for_turn.then_some(history::LONGEST_REST));
        let wake_at = wait.map(|wait| Instant::now() + wait);
        Ok(Some(Pause { length, may_rest: has_no_jobs(&known), wake_at }))
    }
}

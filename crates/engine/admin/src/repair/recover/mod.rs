//! The one remedy for a log that has lost appends for good: gives them up, with their descendants and the rest of their streams.
//!
//! It begins with the repairs that give nothing up, in `mend`.
//!
//! 1. The `plan` cuts each partition before its first piece that is lost, or has a parent behind a cut.
//! 2. The tree is frozen, so that it gains no more children of those nodes, and the plan is made again.
//! 3. The `survivors` among the nodes behind the cuts get a `rewrite`, and runs with `merged_orphans` a `thinning`.
//! 4. All streams are ended, so that no lost id is given out again. Each manifest then takes the new pieces and runs, by one swap.
//! 5. The tree thaws once every node has had to notice. One that has seen the old pieces stops.
//!
//! It may run beside a live cluster.

mod failover;
mod freeze;
mod give_up;
mod later_runs;
mod lost_folders;
mod lost_growth;
mod merged_orphans;
mod plan;
mod remains;
mod rewrite;
mod stranded;
mod stray_files;
mod survivors;
mod thinning;

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::failover::{are_nodes_running, end_streams, forget_rollbacks};
pub(super) use self::freeze::thaw_abandoned;
use self::freeze::{Pulse, freeze, thaw};
use self::give_up::{
    discard_levels, give_up_from, shut_out_late_receipt, tidy_after_cut, write_receipts_of_sequels,
};
use self::plan::{Ending, plan, still_holds, stranded_behind};
use self::rewrite::{Rewriter, Sequel};
use self::stranded::Stranded;
use self::survivors::Survivors;
use self::thinning::Thinned;
use crate::base::{Environment, Settings, Trace};
use crate::catalog::{Catalog, Tree, has_streams_to_end};
use crate::format::descriptor::Descriptor;
use crate::format::epoch::LoggedEpoch;
use crate::format::findings::StoredFindings;
use crate::format::manifest::Manifest;
use crate::format::names;
use crate::jobs::{note_manifest, nudge_from_outside};
use crate::lsm::Storage;
use crate::repair::fencing::fence_open_log;
use crate::repair::mend::{self, fences};
use crate::triage::has_findings;
use crate::verify::as_problem;

const MEMORY_BYTES: u64 = 1 << 30;
/// Writers may add children of what was given up, until their nodes notice.
const MOST_ROUNDS: usize = 16;
pub const RECOVERIES_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub given_up: Vec<GivenUp>,
    /// Partitions that keep all that the logs have, but have lost whatever could show that no later append was made.
    pub in_doubt: Vec<u16>,
    /// What an earlier run has given up, if that was killed before it could say so.
    pub given_up_before: Vec<GivenUp>,
    /// A log's last slots may be lost with no trace, since its record of acknowledgements is damaged.
    pub may_hide_a_loss: bool,
    pub has_ended_streams: bool,
    /// It has met a loss that no failover causes.
    pub has_lost_objects: bool,
    /// Objects that were moved out of a partition's folder, and where to.
    pub set_aside: Vec<String>,
    /// Objects that were written again, or stand in for lost ones.
    pub replaced: Vec<String>,
    /// Damage that giving up appends does not mend.
    pub problems: Vec<String>,
}

/// What one partition has lost.
#[derive(Clone, Debug)]
pub struct GivenUp {
    pub partition: u16,
    /// When its last commit before the loss was written, if it has any.
    pub after_ms: Option<u64>,
    /// How many of the nodes could still be read. How many more were lost is not known.
    pub readable_nodes: u64,
    /// Later nodes that stay.
    pub kept_nodes: u64,
    pub cause: String,
}

/// What passes from each round to the next.
#[derive(Default)]
struct Progress {
    /// Of each partition, when the tree's open logs were last fenced or it was cut.
    seals: Vec<u64>,
    /// `None` until a round has settled it.
    has_cut: Option<bool>,
    /// Since the tree was last frozen.
    has_ended_streams: bool,
}

/// [`recover_logs`], and then [`check_files`].
#[boxed]
pub async fn recover(environment: Environment, name: &str, dry_run: bool) -> Result<Recovered> {
    let mut done = recover_logs(environment.clone(), name, dry_run).await?;
    let Recovered { replaced, problems, .. } = check_files(environment, name, dry_run).await?;
    done.replaced.extend(replaced);
    done.problems.extend(problems);
    Ok(done)
}

/// Afterwards the tree serves, unless a merged file is damaged. With `dry_run`, it only says what it would give up.
#[boxed]
pub async fn recover_logs(environment: Environment, name: &str, dry_run: bool) -> Result<Recovered> {
    let mut done = Recovered::default();
    match run_rounds(environment, name, dry_run, &mut done).await {
        Err(error) if !dry_run && !done.given_up.is_empty() => Err(error.code.error(format!(
            "{}. Some appends were given up before that, which `rootline status` shows",
            error.message
        ))),
        outcome => outcome.map(|()| done),
    }
}

/// Mends what no reader needs at once, and reads all the tree's merged files. It returns what it has replaced, and the
/// problems that are left. A `dry_run` only reads those files.
#[boxed]
pub async fn check_files(environment: Environment, name: &str, dry_run: bool) -> Result<Recovered> {
    let mut replaced = Vec::new();
    loop {
        let tree = open(&environment, name).await?;
        let mut problems = remains::of_files(&tree).await?;
        if !dry_run {
            // guard recoveries-mend-copies: drop
            replaced.extend(mend::copies(&tree).await?);
            while let remade @ [_, ..] = &mend::runs(&tree, &problems).await?[..] {
                replaced.extend_from_slice(remade);
                problems = remains::of_files(&tree).await?;
            }
        }
        if !dry_run || give_up_lost_findings(&tree, dry_run).await?.is_none() {
            problems.extend(remains::of_findings(&tree).await?);
        }
        // The files of a tree that has been dropped or pruned are no loss.
        if problems.is_empty() || tree.is_still_live().await? {
            return Ok(Recovered { replaced, problems, ..Recovered::default() });
        }
    }
}

async fn open(environment: &Environment, name: &str) -> Result<Arc<Tree>> {
    let storage = Storage::new(environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
    Catalog::new(storage).open(name, &Trace::default()).await
}

async fn run_rounds(
    mut environment: Environment,
    name: &str,
    dry_run: bool,
    done: &mut Recovered,
) -> Result<()> {
    let (mut progress, mut pulse) = (Progress::default(), Pulse::default());
    // One environment may serve several trees, whose recoveries must not share a log.
    environment.seed = xxh3_64_with_seed(name.as_bytes(), environment.seed);
    for round in 0..MOST_ROUNDS {
        // Afresh, since a node that remembers what it has given up takes that for a loss.
        let mut tree = open(&environment, name).await?;
        // guard recoveries-regrow: `round == 0 || dry_run` -> `round == MOST_ROUNDS`
        if (round == 0 || dry_run)
            && let Some(grown) = lost_growth::regrow(&tree, dry_run).await?
        {
            let (count, verb) = (grown.partition_count(), if dry_run { "would be" } else { "has been" });
            done.replaced
                .push(format!("its descriptor had gone back, and {verb} given its {count} partitions again"));
            tree = grown;
        }
        environment.seed = tree.storage.runtime.random();
        let may_be_frozen = !progress.seals.is_empty() || progress.has_cut.is_some();
        let outcome = tokio::select! {
            biased;
            outcome = run_round(&tree, &environment, dry_run, &mut progress, done) => outcome,
            never = pulse.keep_beating(&tree.storage, tree.id), if may_be_frozen => match never {},
        };
        let damage = match &outcome {
            Err(error) if error.code == Code::Corrupt => vec![error.message.clone()],
            Ok(true) => done.problems.clone(),
            _ => Vec::new(),
        };
        // guard recoveries-remake-runs: `dry_run` -> `true`
        let remade = if dry_run { Vec::new() } else { mend::runs(&tree, &damage).await? };
        match outcome {
            _ if !remade.is_empty() => done.replaced.extend(remade),
            Ok(true) if may_be_frozen => {
                let _only_scratch = tree.storage.store.delete(&[names::pulse_of_recovery(tree.id)]).await;
                return Ok(());
            }
            Ok(true) => return Ok(()),
            Ok(false) => {}
            // It has been pruned or dropped, or another recovery has given up what this one has read.
            Err(_) if tree.storage.runtime.unless_stopped().is_err() => {}
            Err(error) if error.code == Code::UnknownTree => tree.refuse_if_half_dropped().await?,
            Err(error) => return Err(error),
        }
    }
    Err(Error::unavailable("the tree keeps changing; stop the ingest and compact nodes, and run this again"))
}

/// Says whether it was the last.
#[boxed]
async fn run_round(
    tree: &Tree,
    environment: &Environment,
    dry_run: bool,
    progress: &mut Progress,
    done: &mut Recovered,
) -> Result<bool> {
    if progress.has_cut == Some(true) {
        stop_late_children(tree).await?;
        progress.has_cut = Some(false);
    }
    let mended = mend::logs(tree, dry_run).await?;
    done.replaced.extend(mended.done);
    done.has_lost_objects |= mended.has_lost_objects;
    done.may_hide_a_loss |= mended.may_hide_a_loss;
    mended.obstacle.map_or(Ok(()), Err)?;
    lost_folders::replace_manifests(tree, dry_run, done).await?;
    let mut endings = plan(tree).await?;
    let has_whole_logs = endings.iter().all(|ending| ending.cause.is_none());
    let is_frozen = endings.iter().map(|ending| &ending.view.manifest.log.seal).eq(&progress.seals);
    if progress.seals.is_empty() && progress.has_cut.is_none() {
        done.given_up_before = endings.iter().filter_map(left_by_a_killed_run).collect();
    }
    if has_whole_logs && !dry_run {
        // An earlier recovery may have been killed just after its cut.
        let was_cut = |Ending { view, .. }: &Ending| view.manifest.log.last_recovery.is_some();
        if progress.has_cut.is_none() && endings.iter().any(was_cut) && tree.partition_count() > 1 {
            progress.has_cut = Some(true);
            return Ok(false);
        }
        renew_ties(tree).await?;
    }
    // Otherwise it is about to freeze the tree, and to plan again.
    if has_whole_logs || is_frozen || dry_run {
        merged_orphans::add_to(tree, &mut endings).await?;
    }
    let cuts = endings.iter().filter(|ending| ending.cause.is_some()).collect_vec();
    if cuts.is_empty() && !dry_run {
        finish(tree, &endings, environment, done).await?;
        return Ok(done.problems.is_empty() || tree.is_still_live().await?);
    } else if !still_holds(tree, &cuts).await? {
        return Ok(false);
    }
    try_join_all(cuts.iter().map(|cut| later_runs::rule_out(tree, cut)).collect_vec()).await?;
    if !dry_run && !is_frozen {
        (progress.seals, progress.has_ended_streams) = (freeze_all(tree, &endings).await?, false);
        return Ok(false);
    }
    give_up(tree, &endings, &cuts, dry_run, progress, done).await?;
    if dry_run {
        done.replaced.extend(give_up_lost_findings(tree, dry_run).await?);
    }
    Ok(dry_run)
}

/// A recovery reports only once its tree has thawed.
fn left_by_a_killed_run(Ending { view, cause, .. }: &Ending) -> Option<GivenUp> {
    let cut = view.manifest.log.last_recovery.filter(|_| view.manifest.is_frozen() && cause.is_none())?;
    Some(GivenUp {
        partition: view.key.number,
        after_ms: cut.kept_until_ms,
        readable_nodes: cut.readable_nodes,
        kept_nodes: 0,
        cause: String::new(),
    })
}

/// A damaged file leaves them as they are, and is reported later.
async fn renew_ties(tree: &Tree) -> Result<()> {
    let renew = async |number| tree.renew_ties(number).await.or_else(|error| as_problem(error).map(drop));
    try_join_all((0..tree.partition_count()).map(renew).collect_vec()).await?;
    tree.storage.runtime.unless_stopped()
}

/// Returns each partition's seal.
async fn freeze_all(tree: &Tree, endings: &[Ending]) -> Result<Vec<u64>> {
    let seal = async |Ending { view, cause, .. }: &Ending| match view.manifest.version {
        // Its manifest is lost, which keeps owners away too.
        0 if cause.is_some() => Ok(0),
        _ => freeze(&tree.partition(view.key.number), view).await,
    };
    let seals = try_join_all(endings.iter().map(seal).collect_vec()).await?;
    // guard fences-before-the-cut: drop
    fence_open_logs(tree).await?;
    Ok(seals)
}

async fn fence_open_logs(tree: &Tree) -> Result<()> {
    let fence = async |number| fence_open_log(&tree.partition(number)).await;
    try_join_all((0..tree.partition_count()).map(fence).collect_vec()).await.map(drop)
}

/// It leaves a partition that has changed meanwhile, and then those that show the loss.
#[boxed]
async fn give_up(
    tree: &Tree,
    endings: &[Ending],
    cuts: &[&Ending],
    dry_run: bool,
    progress: &mut Progress,
    done: &mut Recovered,
) -> Result<()> {
    let (series, has_streams) = (tree.series(), has_streams_to_end(&tree.name, &tree.descriptor()));
    let stranded = stranded_behind(tree, endings, !dry_run).await?;
    let lacks_objects = |(cut, stranded): &(&Ending, Stranded)| {
        stranded.lacks_acknowledged || cut.view.manifest.version == 0 && stranded.has_all_from(cut.end)
    };
    done.has_lost_objects |= stranded.iter().any(lacks_objects);
    let rewriter = Rewriter::new(tree, Survivors::find(tree, endings, &stranded).await?, &stranded);
    if dry_run {
        rewriter.sequels.iter().for_each(|sequel| done.note(sequel, "would be"));
        done.has_ended_streams |= has_streams && !cuts.is_empty();
        return Ok(());
    }
    let mut thinned = Vec::new();
    for sequel in &rewriter.sequels {
        let Some(runs) = rewriter.thin(sequel).await? else { return Ok(()) };
        thinned.push(runs);
    }
    let writes = rewriter.sequels.iter().map(|sequel| rewriter.write(sequel)).collect_vec();
    let epochs: Vec<_> = stream::iter(writes).buffered(RECOVERIES_AT_ONCE).try_collect().await?;
    if !still_holds(tree, cuts).await? {
        return Ok(());
    }
    if !progress.has_ended_streams {
        // guard recoveries-end-streams: drop
        tree.end_series(series).await?;
        (progress.has_ended_streams, done.has_ended_streams) = (true, done.has_ended_streams || has_streams);
    }
    if thinned.iter().any(Option::is_some) {
        // A thinned partition's thaw does that again, but another may thaw first.
        // guard levels-go-before-a-thinning: drop
        discard_levels(&tree.partition(0)).await?;
    }
    let all = itertools::izip!(&rewriter.sequels, epochs, &thinned).collect_vec();
    // What shows the loss goes last, so a recovery that is run again comes to the same result.
    for shows_loss in [false, true] {
        let due = all.iter().filter(|(sequel, ..)| sequel.ending.lost.is_some() == shows_loss).collect_vec();
        let swaps = due.iter().map(|&&(sequel, epoch, thinned)| {
            publish(
                tree,
                sequel,
                epoch,
                thinned.as_ref(),
                done.readable_nodes_of(sequel.ending.view.key.number),
            )
        });
        let seals = join_all(swaps.collect_vec()).await;
        let mut published = Vec::new();
        for (&(sequel, ..), seal) in due.iter().zip(&seals) {
            if let &Ok(Some(seal)) = seal {
                let number = sequel.ending.view.key.number;
                (progress.seals[usize::from(number)], progress.has_cut) = (seal, Some(true));
                done.note(sequel, "have been");
                published.push(tidy_up(tree, sequel.ending));
            }
        }
        done.set_aside.extend(try_join_all(published).await?.concat());
        if seals.into_iter().collect::<Result<Vec<_>>>()?.contains(&None) {
            break;
        }
    }
    Ok(())
}

/// Returns the partition's new seal, unless it has changed. Earlier rounds have given up `earlier_nodes` of it.
#[boxed]
async fn publish(
    tree: &Tree,
    sequel: &Sequel<'_>,
    epoch: Option<LoggedEpoch>,
    thinned: Option<&Thinned>,
    earlier_nodes: u64,
) -> Result<Option<u64>> {
    let (ending @ Ending { view, end, .. }, now_ms) = (sequel.ending, tree.storage.runtime.unix_ms());
    let record = (sequel.loses_anything() || view.manifest.version == 0)
        .then(|| ending.record(now_ms, sequel.given_up_nodes + earlier_nodes));
    let thin = |manifest: &mut Manifest| thinned.is_none_or(|thinned| thinned.publish(manifest));
    forget_restores_past(tree, ending).await?;
    give_up_from(&tree.partition(view.key.number), (view, *end), epoch, record, thin).await
}

/// A stray may be all that shows a loss, until the manifest records it. Returns what has been set aside.
#[boxed]
async fn tidy_up(tree: &Tree, Ending { view, merged, .. }: &Ending) -> Result<Vec<String>> {
    if merged.is_some() {
        // The logs no longer give this manifest.
        note_manifest(&tree.storage, view.key, 1).await?;
    }
    tidy_after_cut(&tree.partition(view.key.number)).await
}

/// Afterwards no child of a node that was given up can be committed. The next plan finds those that have been.
///
/// A node vouches for parents until its manifest is stale. A partition that is new or has thawed may accept a child until then.
async fn stop_late_children(tree: &Tree) -> Result<()> {
    // guard late-children: if false && $
    if tree.partition_count() > 1 {
        sleep(tree.storage.settings.manifest_lifetime()).await;
        tree.is_still_live().await?;
        fence_open_logs(tree).await?;
    }
    Ok(())
}

/// Recovers each tree in which this node finds a loss, and holds `at_work` meanwhile.
pub async fn keep_recovering(
    storage: Arc<Storage>,
    environment: Environment,
    at_work: Arc<tokio::sync::Mutex<()>>,
) {
    while storage.runtime.unless_stopped().is_ok() {
        let recover_one = async |tree: String| {
            let environment = Environment { seed: storage.runtime.random(), ..environment.clone() };
            match recover_logs(environment, &tree, false).await {
                Ok(Recovered { given_up, in_doubt, problems, .. }) => {
                    tracing::warn!(tree, ?given_up, ?in_doubt, ?problems, "ran a recovery")
                }
                Err(error) => tracing::warn!(tree, %error, "a recovery has failed"),
            }
        };
        // Each node has its own order, so that they share the work.
        let trees = storage.logs.take_losses().into_iter().sorted_by_cached_key(|_| storage.runtime.random());
        let held = at_work.lock().await;
        stream::iter(trees).for_each_concurrent(RECOVERIES_AT_ONCE, recover_one).await;
        drop(held);
        sleep(storage.settings.store_deadline).await;
    }
}

/// Otherwise the commits that use those numbers again would count as older than the restore.
async fn forget_restores_past(tree: &Tree, Ending { view, end, .. }: &Ending) -> Result<()> {
    let lower = |descriptor: &mut Descriptor| {
        let restores = descriptor.restores.iter_mut().filter(|_| descriptor.current.id == tree.id);
        for restored in restores.filter_map(|ends| ends.get_mut(usize::from(view.key.number))) {
            *restored = (*end).min(*restored);
        }
        Ok(())
    };
    tree.storage.store.swap(&names::descriptor(&tree.name), lower).await.map(drop)
}

async fn finish(
    tree: &Tree,
    endings: &[Ending],
    environment: &Environment,
    done: &mut Recovered,
) -> Result<()> {
    let tidy = async |Ending { view, .. }: &Ending| {
        let partition = tree.partition(view.key.number);
        let set_aside = tidy_after_cut(&partition).await?;
        shut_out_late_receipt(&partition, view).await?;
        Result::<_>::Ok(set_aside)
    };
    done.set_aside.extend(try_join_all(endings.iter().map(tidy).collect_vec()).await?.concat());
    let thaw = async |Ending { view, .. }: &Ending| thaw(&tree.partition(view.key.number), view).await;
    for is_thinned in [true, false] {
        let due = endings.iter().filter(|ending| ending.view.manifest.is_thinned() == is_thinned);
        try_join_all(due.map(thaw).collect_vec()).await?;
    }
    if endings.iter().any(|ending| ending.view.manifest.is_frozen())
        && let Err(error) = nudge_from_outside(tree, &*environment.peers).await
    {
        tracing::info!(%error, "no compact node could be told; they go on at the next append");
    }
    let replace = async |number| {
        let partition = &tree.partition(number);
        let mut replaced = fences::repair(partition).await?;
        write_receipts_of_sequels(partition).await?;
        while let Some(one) = fences::replace_lost(partition).await? {
            replaced.push(one);
        }
        Result::<_>::Ok(replaced)
    };
    done.replaced.extend(give_up_lost_findings(tree, false).await?);
    done.replaced.extend(try_join_all((0..tree.partition_count()).map(replace)).await?.into_iter().flatten());
    let views = endings.iter().map(|ending| tree.partition(ending.view.key.number).known()).collect_vec();
    done.problems = remains::problems(tree, &views).await?;
    Ok(())
}

/// Their questions then get `removed`, and the tree can be backed up. Any stored bytes stay, since only reads may be bad.
async fn give_up_lost_findings(tree: &Tree, dry_run: bool) -> Result<Option<String>> {
    if !has_findings(tree) {
        return Ok(None);
    }
    let (store, path) = (&tree.storage.store, names::findings(tree.id));
    // guard only-absent-findings-are-replaced: `Some` -> `|bytes| crate::base::wire::unframe(&bytes).map(drop)`
    let found = store.examine(&path, Some).await?;
    if found.content.is_ok() || !tree.is_still_live().await? {
        return Ok(None);
    }
    let verb = if dry_run { "would be" } else { "have been" };
    let done = format!("{path} is lost, so the bugs and causes from before the pruning {verb} given up");
    let is_done = dry_run || store.replace_unless_changed(&path, found, StoredFindings::given_up()).await?;
    Ok(is_done.then_some(done))
}

impl Recovered {
    /// It adds to what an earlier round has noted of the partition.
    fn note(&mut self, sequel: &Sequel, verb: &str) {
        let (ending @ Ending { view, cause, .. }, kept_nodes) = (sequel.ending, sequel.kept_nodes);
        let (partition, cause) = (view.key.number, cause.clone().unwrap_or_default());
        if !sequel.loses_anything() {
            self.in_doubt.extend((view.manifest.version == 0).then_some(partition));
            let nodes = format!("the last {kept_nodes} nodes of partition {partition}");
            return self.replaced.push(format!("{nodes} {verb} written again from the logs"));
        }
        let readable_nodes = sequel.given_up_nodes + self.readable_nodes_of(partition);
        self.given_up.retain(|earlier| earlier.partition != partition);
        self.given_up.push(GivenUp {
            partition,
            after_ms: ending.record(0, readable_nodes).kept_until_ms,
            readable_nodes,
            kept_nodes,
            cause,
        });
        self.given_up.sort_by_key(|given_up| given_up.partition);
    }

    fn readable_nodes_of(&self, partition: u16) -> u64 {
        self.given_up.iter().find(|end| end.partition == partition).map_or(0, |end| end.readable_nodes)
    }
}

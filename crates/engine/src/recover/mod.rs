//! The one remedy for a log that has lost appends for good: gives them up, with all that follows them in their
//! partitions and all that descends from those in others.
//!
//! It may run beside a live cluster. A node that has seen what is given up stops. Merged nodes are never given up.

mod plan;
mod remains;

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::sleep;

use self::plan::{Ending, plan, still_holds};
use crate::base::{Environment, Settings, Trace};
use crate::catalog::{Catalog, Tree};
use crate::format::descriptor::Descriptor;
use crate::format::names;
use crate::jobs::nudge_from_outside;
use crate::lsm::Storage;
use crate::verify::fences;

const MEMORY_BYTES: u64 = 1 << 30;
/// Writers may add children of what was given up, until their nodes notice.
const MOST_ROUNDS: usize = 16;
pub const RECOVERIES_AT_ONCE: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct Recovered {
    pub given_up: Vec<GivenUp>,
    /// Objects that were moved out of a partition's folder, and where to.
    pub set_aside: Vec<String>,
    /// Manifests and fences that stand in for lost ones.
    pub replaced: Vec<String>,
    /// Damage that giving up appends does not mend.
    pub problems: Vec<String>,
}

/// The end of one partition.
#[derive(Clone, Debug)]
pub struct GivenUp {
    pub partition: u16,
    /// When its last commit that stays was written, if it has any.
    pub after_ms: Option<u64>,
    /// How many of the nodes could still be read. How many more were lost is not known.
    pub readable_nodes: u64,
    pub cause: String,
}

/// With `dry_run`, it only says what it would give up.
#[boxed]
pub async fn recover(environment: Environment, name: &str, dry_run: bool) -> Result<Recovered> {
    let mut done = Recovered::default();
    match run_rounds(environment, name, dry_run, &mut done).await {
        Err(error) if !dry_run && !done.given_up.is_empty() => Err(error.code.error(format!(
            "{}. Some appends were given up before that, which `rootline status` shows",
            error.message
        ))),
        outcome => outcome.map(|()| done),
    }
}

async fn run_rounds(
    mut environment: Environment,
    name: &str,
    dry_run: bool,
    done: &mut Recovered,
) -> Result<()> {
    let mut has_cut = None;
    for _ in 0..MOST_ROUNDS {
        // Afresh, since a node that remembers what it has given up takes that for a loss.
        let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
        environment.seed = storage.runtime.random();
        let tree = Catalog::new(storage).open(name, &Trace::default()).await?;
        match run_round(&tree, &environment, dry_run, &mut has_cut, done).await {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            // It has been pruned or dropped, or another recovery has given up what this one has read.
            Err(error)
                if error.code == Code::UnknownTree || tree.storage.runtime.unless_stopped().is_err() => {}
            Err(error) => return Err(error),
        }
    }
    Err(Error::unavailable("the tree keeps changing; stop the ingest nodes, and run this again"))
}

/// Says whether it was the last. `has_cut` passes from each round to the next, and is `None` until one has settled it.
#[boxed]
async fn run_round(
    tree: &Tree,
    environment: &Environment,
    dry_run: bool,
    has_cut: &mut Option<bool>,
    done: &mut Recovered,
) -> Result<bool> {
    if *has_cut == Some(true) {
        stop_late_children(tree).await?;
        *has_cut = Some(false);
    }
    mend(tree, dry_run, done).await?;
    let endings = plan(tree).await?;
    let cuts = endings.iter().filter(|ending| ending.cause.is_some()).collect_vec();
    if !still_holds(tree, &cuts).await? {
        return Ok(false);
    }
    let count = async |Ending { view, end, .. }: &Ending| {
        let partition = tree.partition(view.key.number);
        match dry_run {
            true => partition.count_from(view, *end).await,
            false => partition.set_aside_from(view, *end).await,
        }
    };
    let counts = try_join_all(cuts.iter().map(|ending| count(ending)).collect_vec()).await?;
    if dry_run {
        cuts.iter().zip(counts).for_each(|(ending, nodes)| done.note(ending.given_up(nodes)));
        done.problems = remains::of_files(tree).await?;
        return Ok(true);
    } else if !still_holds(tree, &cuts).await? {
        return Ok(false);
    }
    let mut uncut = Vec::new();
    for (ending @ Ending { view, end, .. }, nodes) in cuts.iter().zip(counts) {
        let (number, nodes) = (view.key.number, nodes + done.readable_nodes_of(view.key.number));
        forget_restores_past(tree, ending).await?;
        match tree.partition(number).give_up_from(view, *end, nodes).await? {
            true => done.note(ending.given_up(nodes)),
            false => uncut.push(number),
        }
    }
    // An earlier recovery may have been killed just after its cut.
    let was_cut = endings.iter().any(|ending| ending.view.manifest.log.last_recovery.is_some());
    if uncut.len() < cuts.len() || has_cut.is_none() && was_cut && tree.partition_count() > 1 {
        *has_cut = Some(true);
    }
    // A stray may be all that shows a loss, until the manifest records it.
    let numbers = (0..tree.partition_count()).filter(|number| !uncut.contains(number));
    let set_aside = async |number| tree.partition(number).set_strays_aside().await;
    done.set_aside.extend(try_join_all(numbers.map(set_aside).collect_vec()).await?.concat());
    if !cuts.is_empty() || *has_cut == Some(true) {
        return Ok(false);
    }
    finish(tree, &endings, environment, done).await?;
    // The files of a tree that has been dropped or pruned are no loss.
    Ok(done.problems.is_empty() || tree.is_still_live().await?)
}

/// The loss of a manifest, of its last versions or of a fence costs no piece that the logs still have.
async fn mend(tree: &Tree, dry_run: bool, done: &mut Recovered) -> Result<()> {
    let mend = async |number| {
        let (partition, verb) = (tree.partition(number), if dry_run { "would be" } else { "has been" });
        let manifest = partition.key.manifest();
        let mut is_rewritten = partition.rebuild_or_assume_manifest(&tree.name, dry_run).await?;
        if !is_rewritten && partition.give_up_stray_files(dry_run).await? {
            let cause = format!("{manifest} is missing, and only files of its merges are left");
            return Ok((
                Vec::new(),
                Some(GivenUp { partition: number, after_ms: None, readable_nodes: 0, cause }),
            ));
        }
        let mut replaced = Vec::new();
        if partition.has_a_loss().await? {
            replaced = partition.replace_unmerged_fences(dry_run).await?;
            is_rewritten |= partition.add_lost_epochs(&tree.name, dry_run).await?;
        }
        replaced.extend(is_rewritten.then(|| format!("{manifest} {verb} written again from the logs")));
        Result::<_>::Ok((replaced, None))
    };
    for (replaced, given_up) in try_join_all((0..tree.partition_count()).map(mend).collect_vec()).await? {
        done.replaced.extend(replaced);
        done.given_up.extend(given_up);
    }
    Ok(())
}

/// Afterwards no child of a node that was given up can be committed. The next plan finds those that have been.
///
/// An owner vouches for its nodes until its manifest is stale. A child that was accepted by then may still be on its way.
async fn stop_late_children(tree: &Tree) -> Result<()> {
    // guard late-children: if false && $
    if tree.partition_count() > 1 {
        sleep(tree.storage.settings.manifest_lifetime()).await;
        tree.is_still_live().await?;
        let fence = async |number| tree.partition(number).fence_open_log().await;
        try_join_all((0..tree.partition_count()).map(fence).collect_vec()).await?;
    }
    Ok(())
}

/// Recovers each tree in which this node finds a loss.
pub async fn keep_recovering(storage: Arc<Storage>, environment: Environment) {
    while storage.runtime.unless_stopped().is_ok() {
        let recover_one = async |tree: String| {
            let environment = Environment { seed: storage.runtime.random(), ..environment.clone() };
            match recover(environment, &tree, false).await {
                Ok(Recovered { given_up, problems, .. }) => {
                    tracing::warn!(tree, ?given_up, ?problems, "ran a recovery")
                }
                Err(error) => tracing::warn!(tree, %error, "a recovery has failed"),
            }
        };
        // Each node has its own order, so that they share the work.
        let trees = storage.logs.take_losses().into_iter().sorted_by_cached_key(|_| storage.runtime.random());
        stream::iter(trees).for_each_concurrent(RECOVERIES_AT_ONCE, recover_one).await;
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
    if !done.given_up.is_empty()
        && let Err(error) = nudge_from_outside(tree, &*environment.peers).await
    {
        tracing::info!(%error, "no compact node could be told; they go on at the next append");
    }
    let replace = async |number| {
        let partition = &tree.partition(number);
        let mut replaced = fences::repair(partition).await?;
        while let Some(one) = fences::replace_lost(partition).await? {
            replaced.push(one);
        }
        Result::<_>::Ok(replaced)
    };
    done.replaced.extend(try_join_all((0..tree.partition_count()).map(replace)).await?.into_iter().flatten());
    let views = endings.iter().map(|ending| ending.view.clone()).collect_vec();
    done.problems = remains::problems(tree, &views).await?;
    Ok(())
}

impl Recovered {
    /// It replaces what an earlier round has noted of the partition.
    fn note(&mut self, given_up: GivenUp) {
        self.given_up.retain(|earlier| earlier.partition != given_up.partition);
        self.given_up.push(given_up);
    }

    fn readable_nodes_of(&self, partition: u16) -> u64 {
        self.given_up.iter().find(|end| end.partition == partition).map_or(0, |end| end.readable_nodes)
    }
}

impl Ending {
    fn given_up(&self, readable_nodes: u64) -> GivenUp {
        let (partition, cause) = (self.view.key.number, self.cause.clone().unwrap_or_default());
        GivenUp { partition, after_ms: self.view.written_before(self.end), readable_nodes, cause }
    }
}

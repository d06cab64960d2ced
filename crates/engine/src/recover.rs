//! The one remedy for a log that has lost appends for good: gives them up, with all that follows them in their
//! partitions and all that descends from those in others.
//!
//! It may run beside a live cluster. A node that has seen what is given up stops. Merged nodes are never given up.

use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::{Code, Error, Result, Role};
use tokio::time::sleep;

use crate::base::{Environment, Settings, Trace};
use crate::catalog::{Catalog, Cut, Tree};
use crate::format::descriptor::Descriptor;
use crate::format::epoch::Recovery;
use crate::format::names;
use crate::format::ties::Tie;
use crate::jobs::nudge_from_outside;
use crate::lsm::{Storage, View};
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
    /// Fences that stand in for lost ones.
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

/// A partition as far as it can be read, and the first piece that it is not to keep.
struct Ending {
    view: Arc<View>,
    end: u64,
    /// `None` if it keeps all.
    cause: Option<String>,
}

/// With `dry_run`, it only says what it would give up.
#[boxed]
pub async fn recover(mut environment: Environment, name: &str, dry_run: bool) -> Result<Recovered> {
    let mut done = Recovered::default();
    for _ in 0..MOST_ROUNDS {
        // Afresh, since a node that remembers what it has given up takes that for a loss.
        let storage = Storage::new(&environment, Settings::for_memory(MEMORY_BYTES), Role::Ingest);
        environment.seed = storage.runtime.random();
        let tree = Catalog::new(storage).open(name, &Trace::default()).await?;
        for partition in (0..tree.partition_count()).filter(|_| !dry_run).map(|number| tree.partition(number))
        {
            if !partition.rebuild_manifest(name).await? && partition.give_up_stray_files().await? {
                let cause =
                    format!("{} is missing, and only files of its merges are left", partition.key.manifest());
                done.given_up.push(GivenUp {
                    partition: partition.key.number,
                    after_ms: None,
                    readable_nodes: 0,
                    cause,
                });
            }
        }
        let endings = plan(&tree).await?;
        let cuts = endings.iter().filter(|ending| ending.cause.is_some()).collect_vec();
        if dry_run {
            return Ok(Recovered { given_up: cuts.into_iter().map(Ending::given_up).collect(), ..done });
        }
        let (is_whole, mut uncut) = (cuts.is_empty(), Vec::new());
        for ending in cuts {
            forget_restores_past(&tree, ending).await?;
            match tree.partition(ending.view.key.number).give_up_from(&ending.view, ending.end).await {
                Err(error) if error.code == Code::Unavailable => uncut.push(ending.view.key.number),
                cut => done.given_up.push(cut.map(|()| ending.given_up())?),
            }
        }
        // A stray may be all that shows a loss, until the manifest records it.
        let numbers = (0..tree.partition_count()).filter(|number| !uncut.contains(number));
        let set_aside = async |number| tree.partition(number).set_strays_aside().await;
        done.set_aside.extend(try_join_all(numbers.map(set_aside).collect_vec()).await?.concat());
        if is_whole {
            return finish(&tree, &endings, &environment, done).await;
        }
    }
    Err(Error::unavailable("the tree keeps changing; stop the ingest nodes, and run this again"))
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

/// The greatest cut in which no piece is lost, and no unmerged node lacks its parent.
async fn plan(tree: &Tree) -> Result<Vec<Ending>> {
    let read = async |number| {
        let (partition, trace) = (tree.partition(number), &Trace::default());
        let (view, cause) = match partition.prove(trace).await {
            Err(loss) if loss.code == Code::Corrupt => {
                (partition.prove_for_merge(trace).await?, Some(loss.message))
            }
            view => (view?, None),
        };
        Result::<_>::Ok(Ending { end: view.end(), view, cause })
    };
    let mut endings = try_join_all((0..tree.partition_count()).map(read)).await?;
    while let Some((number, end, parent)) = first_orphan(tree, &endings).await? {
        let cause = Some(format!("it has a child of node {parent}, which is lost"));
        endings[number] = Ending { end, cause, view: endings[number].view.clone() };
    }
    Ok(endings)
}

/// A partition, its first piece with a parent that the `endings` do not keep, and that parent.
async fn first_orphan(tree: &Tree, endings: &[Ending]) -> Result<Option<(usize, u64, u64)>> {
    for (number, ending) in endings.iter().enumerate() {
        for piece in ending.view.tail.iter().filter(|piece| piece.header.number < ending.end) {
            for tie in piece.header.ties.iter() {
                // guard recovery-follows-ties: if false && $
                if !keeps_parent(tree, endings, tie).await? {
                    return Ok(Some((number, piece.header.number, tie.parent)));
                }
            }
        }
    }
    Ok(None)
}

async fn keeps_parent(tree: &Tree, endings: &[Ending], tie: Tie) -> Result<bool> {
    let Some(partition) = tree.find_partition(tie.parent, &Trace::default()).await? else { return Ok(false) };
    if let Some(Ending { view, end, cause }) = endings.get(usize::from(partition.key.number)) {
        let holds = |ids: std::ops::Range<u64>| ids.contains(&tie.parent);
        let piece = view
            .tail
            .iter()
            .find(|piece| piece.index.around(tie.parent).0.is_some_and(|block| holds(block.ids())));
        match piece {
            Some(piece) => return Ok(piece.header.number < *end),
            None if cause.is_some() => return partition.has_at_hand(tie.parent).await,
            None => {}
        }
    }
    // It may be younger than the view.
    Ok(partition.head(tie.parent, &Trace::default()).await?.is_some())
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
    mut done: Recovered,
) -> Result<Recovered> {
    if !done.given_up.is_empty()
        && let Err(error) = nudge_from_outside(tree, &*environment.peers).await
    {
        tracing::info!(%error, "no compact node could be told; they go on at the next append");
    }
    let replace = async |number| {
        let partition = &tree.partition(number);
        Result::<_>::Ok(
            fences::repair(partition).await?.into_iter().chain(fences::replace_lost(partition).await?),
        )
    };
    done.replaced.extend(try_join_all((0..tree.partition_count()).map(replace)).await?.into_iter().flatten());
    let views = endings.iter().map(|ending| ending.view.clone()).collect_vec();
    match tree.check_ties(&views, &Cut::of(&views), &Trace::default()).await {
        Err(error) if error.code == Code::Corrupt => done.problems.push(error.message),
        checked => checked?,
    }
    Ok(done)
}

impl Ending {
    fn given_up(&self) -> GivenUp {
        let Recovery { kept_until_ms: after_ms, readable_nodes, .. } = self.view.recovery_from(self.end, 0);
        let (partition, cause) = (self.view.key.number, self.cause.clone().unwrap_or_default());
        GivenUp { partition, after_ms, readable_nodes, cause }
    }
}

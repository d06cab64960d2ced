//! Keeps a large tree's summary in the store.
//!
//! A table is one object, which any node may replace by a later one. It counts only merged slots, so making it
//! reads no log. Compact nodes keep that of the kind `crash` up to date. A question that finds its table far behind,
//! absent, damaged or of another history makes it, so nothing depends on them.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use object_store::path::Path;
use parking_lot::Mutex;
use rootline_protocol::{BugsQuery, Code, Result, Role, limits};
use tokio::sync::Semaphore;

use super::{Grouping, Triage, scan};
use crate::admission::in_time;
use crate::base::{Flights, Stage, Trace};
use crate::catalog::{Cut, History, Snapshot, Tree, unknown_tree};
use crate::cluster::Membership;
use crate::format::bug_table::BugTable;
use crate::format::names;
use crate::format::record::Record;
use crate::jobs::Outbox;
use crate::lsm::View;
use crate::query::across::Survey;
use crate::store::Examined;

/// Finding and masking a crash costs about as much as passing over this many nodes.
const CRASH_NODES: u64 = 256;

/// Who has to make the next table, by how many steps of [`crate::base::Settings::bug_table_nodes`] the last is behind.
#[derive(Clone, Copy)]
enum Turn {
    /// The compact node of the tree's first partition.
    Keeper = 1,
    OtherCompactNode = 2,
    Question = 3,
}

pub struct Tables {
    outbox: Arc<Outbox>,
    updates: Flights<Path, Arc<BugTable>>,
    /// By tree, the weight up to which this node has seen to its table.
    seen_to: Mutex<BTreeMap<u64, u64>>,
    background: Arc<Semaphore>,
}

impl Tables {
    pub fn new(outbox: Arc<Outbox>) -> Self {
        let (updates, seen_to) = Default::default();
        Tables { outbox, updates, seen_to, background: Arc::new(Semaphore::new(1)) }
    }
}

impl Turn {
    fn has_come(self, tree: &Tree, weight: u64, counted: u64) -> bool {
        weight.saturating_sub(counted) >= self as u64 * tree.storage.settings.bug_table_nodes
    }
}

impl Triage {
    /// A table that holds a part of the snapshot, or of a later one that is returned in its place.
    pub(super) async fn table_within(
        self: &Arc<Self>,
        tree: &Arc<Tree>,
        snapshot: Snapshot,
        grouping: &Grouping,
    ) -> Result<(Arc<BugTable>, Snapshot)> {
        let weight = weight(&snapshot.views, grouping);
        if !Turn::Question.has_come(tree, weight, 0) {
            return Ok((Arc::default(), snapshot));
        }
        if let Ok(table) = read(tree, grouping).await?.content
            && !Turn::Question.has_come(tree, weight, table.weight)
            && is_within(tree, &table, &snapshot.cut).await?
        {
            return Ok((Arc::new(table), snapshot));
        }
        let (triage, shared, asked) = (self.clone(), tree.clone(), grouping.clone());
        let update = |_| async move { Ok(triage.update(&shared, &asked, Turn::Question).await?) };
        let (runtime, trace) = (&tree.storage.runtime, &Trace::default());
        let table = self.tables.updates.run(runtime, path(tree, grouping), trace, update).await?;
        let snapshot = tree.snapshot(trace).await?;
        Ok((if is_within(tree, &table, &snapshot.cut).await? { table } else { Arc::default() }, snapshot))
    }

    /// On a compact node, begins to update a table that is due. It goes by the manifests that other jobs have read, so
    /// a small or idle tree costs no request.
    pub fn keep_up(self: &Arc<Self>, trees: Vec<Arc<Tree>>, membership: &Membership) {
        let Ok(permit) = self.tables.background.clone().try_acquire_owned() else { return };
        let (roster, mut seen_to) = (membership.roster(), self.tables.seen_to.lock());
        *seen_to = trees.iter().filter_map(|tree| Some((tree.id, *seen_to.get(&tree.id)?))).collect();
        let crashes = Grouping { kinds: BugsQuery::default().kinds, ..Grouping::default() };
        let if_due = |tree: Arc<Tree>| {
            let views =
                (0..tree.partition_count()).map(|number| tree.partition(number).known()).collect_vec();
            let (weight, seen) = (weight(&views, &crashes), seen_to.get(&tree.id).copied().unwrap_or(0));
            let is_keeper = membership.is_me(tree.keeper(&roster, Role::Compact, 0));
            let turn = if is_keeper { Turn::Keeper } else { Turn::OtherCompactNode };
            turn.has_come(&tree, weight, seen).then(|| (weight - seen, weight, turn, tree))
        };
        let Some((_, weight, turn, tree)) = trees.into_iter().filter_map(if_due).max_by_key(|due| due.0)
        else {
            return;
        };
        let (triage, runtime) = (self.clone(), tree.storage.runtime.clone());
        runtime.spawn(runtime.in_stage(Stage::Triage, async move {
            let update = async {
                let grouping = Grouping::of(&tree, &crashes.kinds).await?;
                triage.update(&tree, &grouping, turn).await
            };
            let seen = match update.await {
                Ok(table) if turn.has_come(&tree, weight, table.weight) => weight,
                Ok(table) => table.weight,
                Err(error) => {
                    tracing::info!(tree = tree.name, %error, "the table of bugs was not updated");
                    // What fails for good is tried again once the tree has doubled.
                    if error.is_retryable() { weight } else { 2 * weight }
                }
            };
            triage.tables.seen_to.lock().insert(tree.id, seen);
            drop(permit);
        }));
    }

    /// Gives the stored table, after adding what has been merged since if that is due.
    ///
    /// It is a query of its own, so it starts again with memory set aside if it finds no room for its summary.
    async fn update(&self, tree: &Arc<Tree>, grouping: &Grouping, turn: Turn) -> Result<Arc<BugTable>> {
        in_time(|| self.try_update(tree, grouping, turn)).await
    }

    async fn try_update(&self, tree: &Arc<Tree>, grouping: &Grouping, turn: Turn) -> Result<Arc<BugTable>> {
        // In this order, so that the manifests hold all that a sound table does.
        let mut found = read(tree, grouping).await?;
        if !tree.is_still_live().await? {
            return Err(unknown_tree(&tree.name));
        }
        let views = tree.manifests().await?;
        let (cut, weight) = (Cut::of_merged(&views), weight(&views, grouping));
        let earlier = match std::mem::replace(&mut found.content, Ok(BugTable::default())) {
            Ok(table) if is_within(tree, &table, &cut).await? => table,
            _ => BugTable::default(),
        };
        if !turn.has_come(tree, weight, earlier.weight) {
            return Ok(Arc::new(earlier));
        }
        if weight - earlier.weight > CRASH_NODES * limits::UNTABLED_CRASHES {
            let most = limits::UNTABLED_CRASHES;
            return Err(Code::TooLarge
                .error(format!("one call goes through {most} events at most; name rarer kinds")));
        }
        let history = tree.history(cut.ends(), &Trace::default()).await?;
        let survey = Survey::new(&self.queries, tree.clone(), &grouping.filter());
        let regions = cut.regions_since(&Cut::from_ends(earlier.ends), tree);
        let summary = Arc::new(scan::add(&survey, grouping, &earlier.summary, regions).await?);
        let Some(History(history)) = history else { return Ok(Arc::default()) };
        let ends = cut.ends().into_iter().map(|(_, end)| end).collect();
        let table = BugTable { ends, history, weight, summary };
        if let Err(error) = self.save(tree, grouping, found, &table).await {
            tracing::info!(tree = tree.name, %error, "the table of bugs was not saved");
        }
        Ok(Arc::new(table))
    }

    /// Loses to any other node's that was saved in the meantime.
    async fn save(
        &self,
        tree: &Arc<Tree>,
        grouping: &Grouping,
        found: Examined<BugTable>,
        table: &BugTable,
    ) -> Result<()> {
        if !tree.is_still_live().await? {
            return Ok(());
        }
        // What was scanned may be of a store that has gone back since.
        tree.storage.runtime.unless_stopped()?;
        let written = tree.storage.store.replace(&path(tree, grouping), found, table.encode()).await;
        // guard bug-table-of-a-dropped-tree: if false
        if tree.is_still_live().await != Ok(true) {
            // The tree's files may have been collected already.
            self.tables.outbox.nudge(tree, Some(0));
        }
        written.map(drop)
    }
}

fn path(tree: &Tree, grouping: &Grouping) -> Path {
    names::bug_table(tree.id, grouping.fingerprint())
}

async fn read(tree: &Tree, grouping: &Grouping) -> Result<Examined<BugTable>> {
    tree.storage.store.examine(&path(tree, grouping), |bytes| BugTable::decode(&bytes)).await
}

/// Whether the table counts only slots of this cut, and not others that had their numbers.
async fn is_within(tree: &Tree, table: &BugTable, cut: &Cut) -> Result<bool> {
    let ends = Cut::from_ends(table.ends.clone()).ends();
    if ends.iter().any(|&(partition, end)| end > cut.end(partition)) {
        return Ok(false);
    }
    // guard bug-table-of-another-history: `== Some(History(table.history))` -> `.is_some()`
    Ok(tree.history(ends, &Trace::default()).await? == Some(History(table.history)))
}

/// What a scan of the merged slots costs, in nodes.
fn weight(views: &[Arc<View>], grouping: &Grouping) -> u64 {
    let tallies = views.iter().map(|view| &view.manifest.tally);
    let crashes =
        tallies.clone().flat_map(|tally| grouping.kinds.iter().filter_map(|kind| tally.kinds.get(kind)));
    tallies.map(|tally| tally.nodes()).sum::<u64>() + CRASH_NODES * crashes.sum::<u64>()
}

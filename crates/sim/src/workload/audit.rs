//! What must hold once a cluster has been left in peace.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_engine::Settings;
use rootline_protocol::{EventFilter, Format, NodeId, PathQuery, Role, TreeDescription};
use tokio::time::{Instant, sleep};

use super::inputs;
use crate::layout::Object;
use crate::model::Model;
use crate::world::World;
use crate::{Cluster, Tree, persist};

/// Merging, the levels and collection catch up within this time.
const CATCHING_UP: Duration = Duration::from_secs(90);
/// No request to a tree for this long means that all work on it has ended.
const QUIET: Duration = Duration::from_secs(5);

pub(super) async fn audit(cluster: &Cluster, trees: &[Arc<Tree>]) {
    let live: Vec<_> = trees.iter().filter(|tree| tree.is_live()).map(|tree| &**tree).collect();
    cluster.world.store.all_writes_landed().await;
    // First, so that no later append can wake a compactor that has overlooked its work.
    fall_silent(cluster).await;
    // An idle tree makes no requests, so a write that lands in it late waits for the next sweep.
    let stragglers = cluster.world.store.stragglers.lock().clone();
    let late = files(&cluster.world).into_iter().filter(|key| stragglers.contains(key)).collect::<Vec<_>>();
    if !late.is_empty() {
        assert_no_garbage_but(cluster, &live, &late).await;
        for _ in 0..sweeps_in_a_round(cluster) {
            cluster.add(Role::Query).await;
            fall_silent(cluster).await;
        }
        // No sweep visits a tree that was dropped and collected.
        for key in late.iter().filter(|key| cluster.world.is_in_dropped_tree(key)) {
            cluster.world.store.bucket.lock().delete(key);
        }
    }
    assert_no_garbage(cluster, &live).await;
    for tree in live {
        read_back(tree).await;
        assert_verified(tree).await;
    }
}

/// A sweep searches one page of each folder for orphans, so this is 1 unless a folder has more.
fn sweeps_in_a_round(cluster: &Cluster) -> usize {
    let bucket = cluster.world.store.bucket.lock();
    let largest = bucket.keys().counts_by(|key| key.split('/').take(3).join("/")).into_values().max();
    1 + largest.unwrap_or(0) / cluster.settings.lock().orphan_search_objects
}

/// `verify` finds no damage, and counts the saved nodes.
pub async fn assert_verified(tree: &Tree) {
    let found = persist(|| tree.cluster.verify(tree.name)).await.expect("verifying");
    assert_eq!((found.problems, found.level_problems), (vec![], vec![]), "verify finds damage");
    assert_eq!(found.nodes, tree.model.lock().saved().len() as u64, "the nodes that verify counts");
}

/// Waits until the cluster makes no more store requests, the roster's aside.
pub async fn fall_silent(cluster: &Cluster) {
    // A light log waits for its merge, and garbage for its collection, with no request.
    let Settings { longest_merge_wait, collection_grace, .. } = *cluster.settings.lock();
    let (began, mut last_work) = (Instant::now(), Instant::now());
    let has_log = || !cluster.world.commits().is_empty();
    let is_waiting = |quiet| {
        quiet <= longest_merge_wait && has_log()
            || quiet <= 3 * QUIET && has_remains_of_pruning(&cluster.world)
    };
    while last_work.elapsed() <= collection_grace || is_waiting(last_work.elapsed()) {
        let requests = cluster.world.store.requests_during(sleep(QUIET)).await;
        if let Some(request) = requests.iter().rfind(|request| !request.concerns(Object::Roster)) {
            // The collection of a log begins only once it is merged.
            assert!(
                began.elapsed() < CATCHING_UP + longest_merge_wait,
                "idle trees still cause requests, such as {request}"
            );
            last_work = Instant::now();
        }
    }
}

fn has_remains_of_pruning(world: &World) -> bool {
    let read = |key: &String| rootline_engine::inspect(world.store.bucket.lock().get(key).ok()?.1).ok();
    let mut descriptors = world.stored(Object::Descriptor).into_iter().filter_map(|key| read(&key));
    descriptors.any(|text| text.contains("appends: Closed") && !text.contains("retired: []"))
}

/// Nothing lags, and the store holds only the files of these trees, besides fences and small records.
pub async fn assert_no_garbage(cluster: &Cluster, trees: &[&Tree]) {
    assert_no_garbage_but(cluster, trees, &[]).await;
}

async fn assert_no_garbage_but(cluster: &Cluster, trees: &[&Tree], late: &[String]) {
    // A log's collector makes no requests between its passes.
    // It leaves a log alone until its writer has given its idle epochs up.
    let (began, patience) = (Instant::now(), CATCHING_UP + cluster.settings.lock().idle_after);
    while cluster.world.uncollected_slots().iter().any(|key| !late.contains(key))
        && began.elapsed() < patience
    {
        sleep(QUIET).await;
    }
    let stored = files(&cluster.world);
    let may_lag = late.iter().any(|key| Object::at(key) == Some(Object::Slot));
    let mut live = 0;
    for tree in trees {
        let found = describe(tree).await;
        assert!(
            may_lag || (found.merge_lag_s, found.pack_lag_s) == (0.0, 0.0),
            "{} lags: {found:?}",
            tree.name
        );
        live += found.files as usize;
    }
    assert!((live..=live + late.len()).contains(&stored.len()), "{live} files are live, of {stored:?}");
}

fn files(world: &World) -> Vec<String> {
    let others =
        [Object::Data, Object::Spans, Object::Rows, Object::Scratch].map(|object| world.stored(object));
    [world.uncollected_slots(), others.concat()].concat()
}

/// Asks for every saved node in every way. Nothing may be in flight, and no fault in force.
pub async fn read_back(tree: &Tree) {
    end_all_doubt(tree).await;
    let (cluster, dice) = (&tree.cluster, tree.dice());
    let (paths, expected) = {
        let model = tree.model.lock();
        (covering_paths(&model), model.describe(model.saved().iter().copied()))
    };
    let read = async |&(leaf, from_depth): &(NodeId, u32)| {
        let query = PathQuery { from_depth: Some(from_depth), ..PathQuery::default() };
        persist(|| async { tree.narrowed_path(&cluster.any(), leaf, &query, Format::Json).await }).await
    };
    for paths in paths.chunks(8) {
        try_join_all(paths.iter().map(read)).await.expect("a path");
    }
    tree.search(&EventFilter::default(), 1000).await.expect("a search");
    super::ask_every_question(tree).await;
    let key = inputs::key(dice);
    persist(|| async { tree.find_key(&cluster.any(), &key).await }).await.expect("a key");
    let found = describe(tree).await;
    assert_eq!(
        (found.nodes, found.max_depth, found.events_by_kind),
        (expected.nodes, expected.max_depth, expected.events_by_kind)
    );
}

/// Seals each stream whose last nodes may or may not be saved, which tells.
async fn end_all_doubt(tree: &Tree) {
    let in_doubt = {
        let model = tree.model.lock();
        model
            .streams()
            .into_iter()
            .filter(|ids| !ids.is_empty() && !model.was_saved(ids.end - 1, model.now()))
            .collect::<Vec<_>>()
    };
    for ids in in_doubt {
        persist(|| async { tree.seal(&tree.cluster.any(), ids.start).await }).await.expect("a seal");
    }
}

async fn describe(tree: &Tree) -> TreeDescription {
    persist(|| async { tree.describe(&tree.cluster.any()).await }).await.expect("a description")
}

/// Leaves, each with the depth from which its path adds to those before it. The first is the deepest.
fn covering_paths(model: &Model) -> Vec<(NodeId, u32)> {
    let mut by_depth = model.saved().to_vec();
    by_depth.sort_by_key(|&id| Reverse(model[id].depth));
    let mut covered = BTreeSet::new();
    let cover = |leaf| {
        let ancestors = std::iter::successors(Some(leaf), |&id| model[id].parent);
        let top = ancestors.take_while(|&id| covered.insert(id)).last()?;
        // One node more shows the parent.
        Some((leaf, model[top].depth.saturating_sub(1)))
    };
    by_depth.into_iter().filter_map(cover).collect()
}

//! The store goes back to an older copy under running nodes and busy clients.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use rootline_engine::{Node, Recovered};
use rootline_protocol::{Code, NodeId};
use tokio::time::{sleep, sleep_until};

use super::{Stage, inputs, play};
use crate::layout::Object;
use crate::world::Mishap;
use crate::{Tree, persist};

/// Plays the `stage`, and goes back at its curtain. Returns the tree that the restarted nodes serve, unless a request
/// that the restore has overtaken has left that `corrupt`.
pub(super) async fn play_and_go_back(stage: &Arc<Stage>) -> Option<Arc<Tree>> {
    let (cluster, world, dice) = (&stage.cluster, &stage.cluster.world, &stage.cluster.world.dice);
    let (lost, lag) = (
        stage.trees.lock()[0].clone(),
        dice.delay(stage.plan.length.as_millis() as u64) / dice.pick(&[1, 1, 10]),
    );
    world.spawn(play(stage.clone()));
    sleep_until(stage.curtain - lag).await;
    let (copy, copied) = (world.store.bucket.lock().clone(), lost.model.lock().clone());
    sleep_until(stage.curtain).await;

    // A failover may fail no request. Otherwise all that are on their way land or fail first.
    let overtakes = dice.chance(0.3);
    let outage = (!overtakes).then(|| world.store.trap_all(Mishap::Error, |_| true));
    if outage.is_some() {
        for _ in 0..2 {
            world.store.all_writes_landed().await;
            sleep(Duration::from_secs(1)).await;
        }
    }
    world.note(format_args!("== the store goes back by {lag:?}"));
    cluster.excuses_stops.store(true, Relaxed);
    cluster.goes_back.store(true, Relaxed);
    *cluster.excuses_corrupt.lock() = true;
    *world.store.bucket.lock() = copy;
    let files = world.stored(Object::Data);
    let tree = lost.gone_back_to(&copied);
    outage.inspect(|outage| outage.release());

    let streams = tree.model.lock().streams();
    let late =
        join_all(streams.iter().filter(|_| dice.chance(0.5)).map(|ids| append_to(&tree, ids.start))).await;
    sleep(dice.delay(8000)).await;
    // So that no incident is left to start a node.
    stage.calm.notified().await;
    cluster.named(|_| true).iter().for_each(|name| cluster.kill(name));
    sleep(Duration::from_secs(1)).await;
    world.store.all_writes_landed().await;
    cluster.goes_back.store(false, Relaxed);

    // The copy is older than the replica's lag, so a delete may have taken one of its files.
    let has_lost_a_file = overtakes && files.iter().any(|file| world.store.bucket.lock().get(file).is_err());
    recover(&tree, has_lost_a_file).await;
    // What was acknowledged after the store went back must last, with its ancestors.
    late.into_iter().flatten().for_each(|id| tree.model.lock().learn_saved(id));
    cluster.restart_all().await;
    cluster.excuses_stops.store(false, Relaxed);
    // It may also have taken one copy of a slot.
    let problems = if overtakes {
        persist(|| cluster.repair(tree.name)).await.expect("repairing").problems
    } else {
        vec![]
    };
    if !problems.is_empty() {
        assert!(has_lost_a_file, "a recovery and a repair leave {problems:?}");
        let saved = tree.model.lock().saved().to_vec();
        let _right_or_corrupt = persist(|| async { tree.describe(&cluster.any()).await }).await;
        for leaf in saved {
            let _right_or_corrupt = persist(|| async { tree.path(&cluster.any(), leaf).await }).await;
        }
        return None;
    }
    *cluster.excuses_corrupt.lock() = false;
    for ids in streams {
        settle(&tree, ids.start).await;
    }
    let mut model = tree.model.lock();
    let now = model.now();
    model.go_back_to(now);
    drop(model);
    Some(tree)
}

/// A write that has landed in the copy may prove the loss. Until the operator comes, the nodes may run again.
async fn recover(tree: &Tree, has_lost_a_file: bool) {
    let (cluster, name) = (&tree.cluster, tree.name);
    let mut is_corrupt = None;
    if tree.dice().chance(0.5) {
        cluster.restart_all().await;
        sleep(tree.dice().delay(20_000)).await;
        let describe = move |node: Node| async move { node.describe_tree(name).await };
        is_corrupt = Some(persist(|| async { cluster.call(&cluster.any(), describe).await }).await.is_err());
    }
    let partitions = tree.world().partition_count(name);
    let done = persist(|| cluster.recover(name)).await;
    if !has_lost_a_file {
        let Recovered { given_up, replaced, problems, .. } = done.expect("recovering");
        assert_eq!(problems, [""; 0], "a recovery leaves damage");
        // A copy whose logs have all the commits of the epochs that its manifest lacks gets those back.
        let is_mended = replaced.iter().any(|what| what.ends_with("written again from the logs"));
        let was_whole = given_up.is_empty() && !is_mended;
        // No query looks at a partition that the descriptor lacks.
        let was_unseen = !is_mended && given_up.iter().all(|end| end.partition >= partitions);
        assert!(
            is_corrupt != Some(was_whole) || was_unseen && !was_whole,
            "corrupt: {is_corrupt:?}, given up: {given_up:?}, {replaced:?}"
        );
    }
}

/// Returns the node if it is acknowledged. Any refusal may be right.
async fn append_to(tree: &Tree, stream: NodeId) -> Option<NodeId> {
    let batch = {
        let mut model = tree.model.lock();
        let parent = tree.dice().pick(&model.streams()).last();
        let id = model.add(stream, parent, inputs::payload(tree.dice()));
        model.stream_of(stream).batch_ends.insert(id + 1);
        model.batch(id..id + 1)
    };
    let (name, node) = (tree.name, batch.first_id);
    let append = |node: Node| async move { node.append(name, batch).await.map(drop) };
    tree.cluster.call(&tree.cluster.any(), append).await.ok().map(|()| node)
}

/// Learns how much of a stream the copy has. It may not even have its opening.
async fn settle(tree: &Tree, stream: NodeId) {
    let (cluster, name) = (&tree.cluster, tree.name);
    let seal = move |node: Node| async move { node.seal(name, stream).await };
    match persist(|| async { cluster.call(&cluster.any(), seal).await }).await {
        Err(error) if error.code == Code::BadRequest => {
            let model = tree.model.lock();
            assert!(!model.was_saved(stream, model.now()), "the stream {stream} is lost: {error}");
        }
        _ => _ = persist(|| async { tree.seal(&cluster.any(), stream).await }).await.expect("a seal"),
    }
}

//! Small trees of format 7 whose logs a crash, a failover or a repair has left in an unusual state.

use std::ops::Range;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use rootline_engine::{Node, VerifyOptions, inspect, verify};
use rootline_protocol::{Code, NodeId, Role, SearchQuery};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::model::Model;
use crate::since_v4::UNTIL_SETTLED;

const BUCKET: &str = "v7-accidents";
/// Each live tree with the length of its chain.
const TREES: [(&str, usize); 5] = [
    // Nobody has written to it.
    ("empty", 0),
    // Its stream is sealed in the log.
    ("sealed", 3),
    // The store has gone back, and a later slot has landed past the end.
    ("stray", 3),
    // Its owner died between its last slot and the record of the log's end.
    ("unrecorded", 3),
    // It lost a slot, and `verify --repair` has replaced the next by a void.
    ("voided", 2),
];

/// One batch for each node.
pub fn chain(stream: NodeId, nodes: usize) -> Model {
    let (mut model, mut tip) = (Model::default(), None);
    for _ in 0..nodes {
        tip = Some(model.add(stream, &[tip]).first_id);
    }
    model
}

pub async fn assert_chain(cluster: &Cluster, node: &Node, tree: &str, model: &Model) {
    let found = node.search(tree, SearchQuery::default()).await.unwrap().rows;
    assert!(found == model.forest(model.with_events(None), None), "{tree}");
    let found = verify(cluster.environment(), tree, VerifyOptions::default()).await.unwrap();
    assert_eq!((found.nodes, found.problems), (model.nodes.len() as u64, vec![]), "{tree}");
}

#[tokio::test(start_paused = true)]
async fn each_tree_is_read_whole_with_no_writer() {
    let cluster = Cluster::from_files(BUCKET).await;
    let node = cluster.start(Role::Query).await;
    assert_eq!(node.list_trees().await.unwrap(), TREES.map(|(tree, _)| tree));
    for (tree, nodes) in TREES {
        assert_eq!(node.describe_tree(tree).await.unwrap().nodes, nodes as u64, "{tree}");
        let found = verify(cluster.environment(), tree, VerifyOptions::default()).await.unwrap();
        assert_eq!((found.nodes, found.problems), (nodes as u64, vec![]), "{tree}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_tree_goes_on_from_its_last_saved_node() {
    let cluster = Cluster::from_files(BUCKET).await;
    let node = cluster.start(Role::Ingest).await;
    cluster.start(Role::Compact).await;
    for (tree, nodes) in TREES {
        let stream = node.open_named_stream(tree, "only").await.unwrap().value;
        let mut model = chain(stream, nodes);
        assert_chain(&cluster, &node, tree, &model).await;
        if tree == "sealed" {
            let refusal = node.append(tree, model.add(stream, &[None])).await.err().unwrap();
            assert_eq!(refusal.code, Code::Conflict);
            continue;
        }
        // They differ from the nodes that were lost under the same ids.
        for _ in 0..5 {
            node.append(tree, model.add(stream, &[None, None])).await.unwrap();
        }
        sleep(UNTIL_SETTLED).await;
        assert_chain(&cluster, &cluster.start(Role::Query).await, tree, &model).await;
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_trees_are_collected_and_their_names_start_empty() {
    let cluster = Cluster::from_files(BUCKET).await;
    let mut left = Vec::new();
    let node = cluster.start(Role::Ingest).await;
    for tree in ["dropped", "half-dropped"] {
        assert_eq!(node.describe_tree(tree).await.err().unwrap().code, Code::UnknownTree);
    }
    let mut live = Vec::new();
    for (tree, _) in TREES {
        live.push(format!("{:016x}", node.incarnation(tree).await.unwrap()));
    }
    for (key, bytes) in cluster.objects().await {
        let is_dropped = key.contains("/log/") && !live.iter().any(|id| key.contains(id));
        left.extend((is_dropped && inspect(bytes).unwrap().contains("kind: Commit")).then_some(key));
    }
    assert_eq!(left.len(), 8);

    cluster.start(Role::Compact).await;
    sleep(UNTIL_SETTLED).await;
    assert!(!cluster.keys().await.iter().any(|key| left.contains(key)));
    for tree in ["dropped", "half-dropped"] {
        node.create_tree(tree, None).await.unwrap();
        assert_eq!(node.describe_tree(tree).await.unwrap().nodes, 0);
    }
}

/// No later version may take the rest of such a log for all of it.
#[tokio::test(start_paused = true)]
async fn a_log_that_lacks_any_slot_is_corrupt_until_that_is_put_back() {
    let sound = Cluster::from_files(BUCKET).await;
    let id = sound.start(Role::Query).await.incarnation("sealed").await.unwrap();
    let mut slots = sound.objects().await;
    slots.retain(|(key, _)| key.starts_with(&format!("trees/{id:016x}/0/log/")));
    assert_eq!(slots.len(), 6);
    for (key, bytes) in slots {
        let cluster = Cluster::from_files(BUCKET).await;
        let (store, key) = (cluster.environment().store, key.into());
        store.delete(&key).await.unwrap();
        let node = cluster.start(Role::Ingest).await;
        cluster.start(Role::Compact).await;
        sleep(UNTIL_SETTLED).await;
        assert_eq!(node.open_stream("sealed").await.err().unwrap().code, Code::Corrupt, "{key}");
        assert_eq!(node.describe_tree("sealed").await.err().unwrap().code, Code::Corrupt, "{key}");

        store.put(&key, bytes.into()).await.unwrap();
        sleep(UNTIL_SETTLED).await;
        node.open_stream("sealed").await.unwrap();
        assert_eq!(node.describe_tree("sealed").await.unwrap().nodes, 3, "{key}");
    }
}

async fn slot_of(tree: &str, number: u64) -> Path {
    let id = Cluster::from_files(BUCKET).await.start(Role::Query).await.incarnation(tree).await.unwrap();
    format!("trees/{id:016x}/0/log/{number:016x}").into()
}

/// A witness is deleted a week after its node has ended.
#[tokio::test(start_paused = true)]
async fn a_hole_still_shows_when_the_witnesses_are_gone() {
    let cluster = Cluster::from_files(BUCKET).await;
    let witnesses = cluster.keys().await.into_iter().filter(|key| key.starts_with("witnesses/"));
    for key in witnesses.map(Path::from).chain([slot_of("sealed", 3).await]) {
        cluster.environment().store.delete(&key).await.unwrap();
    }
    let found = cluster.start(Role::Query).await.describe_tree("sealed").await;
    assert_eq!(found.map(|tree| tree.nodes).unwrap_err().code, Code::Corrupt);
}

#[tokio::test(start_paused = true)]
async fn a_slot_of_another_epoch_does_not_join_the_log() {
    let cluster = Cluster::from_files(BUCKET).await;
    let (foreign, last) = (slot_of("sealed", 4).await, slot_of("unrecorded", 4).await);
    cluster.environment().store.copy(&foreign, &last).await.unwrap();
    assert_eq!(cluster.start(Role::Query).await.describe_tree("unrecorded").await.unwrap().nodes, 2);
}

#[tokio::test(start_paused = true)]
async fn a_closing_fence_that_has_reached_a_copy_from_before_its_drop_closes_nothing() {
    const STATE: usize = 7;
    const RETIRED: Range<usize> = 20..32;
    let cluster = Cluster::from_files(BUCKET).await;
    let (store, key) = (cluster.environment().store, "catalog/dropped".into());
    let mut live = store.get(&key).await.unwrap().bytes().await.unwrap().to_vec();
    live[STATE] = 1;
    live.splice(RETIRED, [0]);
    live.truncate(live.len() - 4);
    live.extend(crc_fast::crc32_iscsi(&live).to_le_bytes());
    assert!(inspect(live.clone().into()).unwrap().contains("state: Live"));
    store.put(&key, live.into()).await.unwrap();

    let node = cluster.start(Role::Ingest).await;
    let stream = node.open_named_stream("dropped", "only").await.unwrap().value;
    let mut model = chain(stream, 3);
    node.append("dropped", model.add(stream, &[None])).await.unwrap();
    assert_chain(&cluster, &node, "dropped", &model).await;
}

//! What the bucket of release 0.9.0 has beyond the project in [`crate::releases`]: the tree `deep` with levels, named streams, a
//! token and a fixed bug, and a backup from before a pruning.
//!
//! In `deep`, node N has the parent N - 20, and every 99th a fault. The last 1,000 nodes are only in the log.

use rootline_engine::{Node, RestoreOptions, VerifyOptions, inspect, restore_with_records, verify};
use rootline_protocol::{
    Batch, Event, Format, NodeId, PathQuery, Payloads, Role, SearchQuery, Status, Trees,
};
use tokio::time::sleep;

use crate::answers::decode;
use crate::cluster::Cluster;
use crate::since_v4::UNTIL_SETTLED;

const BUCKET: &str = "v10-release";
const NODES: u64 = 40_000;
/// They take turns of 500 nodes.
const STREAMS: [(&str, NodeId); 2] = [("even", 1504058243887010126), ("odd", 1486043845377528142)];
/// Taken after 39,000 nodes.
const SINCE: &str = "suenJ_6Cg9e97Aikpju2Bjuvq_8fSARPcpbo";

fn id(n: u64) -> NodeId {
    STREAMS[(n / 500 % 2) as usize].1 + n / 1000 * 500 + n % 500
}

pub async fn assert_whole(node: &Node) {
    assert_eq!(node.describe_tree("deep").await.unwrap().nodes, NODES);
    for leaf in NODES - 20..NODES {
        let reply = node.path("deep", id(leaf), PathQuery::default(), Format::Arrow).await.unwrap();
        let (rows, numbers) = (decode(reply.body, Format::Arrow).await, (leaf % 20..=leaf).step_by(20));
        assert_eq!(rows.ids, Vec::from_iter(numbers.clone().map(id)));
        for (row, n) in numbers.enumerate() {
            let body = format!("at {n}");
            let fault = (n % 99 == 0).then_some(Event { kind: "fault", time: None, body: body.as_bytes() });
            assert!(rows.payloads.get(row).events().eq(fault), "{n}");
        }
    }
    let later = node.search("deep", SearchQuery { since: Some(SINCE.into()), ..SearchQuery::default() });
    let mut faults = Vec::from_iter((39_000..NODES).filter(|n| n % 99 == 0).map(id));
    faults.sort_unstable();
    assert_eq!(later.await.unwrap().rows.ids, faults);
    let marks = node.project("deep", &Trees::All).await.unwrap().marks;
    let marks = Vec::from_iter(marks.iter().map(|mark| (mark.status, mark.link.as_deref())));
    assert_eq!(marks, [(Status::Fixed, Some("https://example.com/1"))]);
}

/// Levels that cannot be read change no answer, so only this shows that their format has changed.
async fn assert_sound(cluster: &Cluster, nodes: u64) {
    let found = verify(cluster.environment(), "deep", VerifyOptions::default()).await.unwrap();
    assert_eq!((found.nodes, found.problems, found.level_problems), (nodes, vec![], vec![]));
    assert!(found.spans > 0);
}

#[tokio::test(start_paused = true)]
async fn a_tree_with_levels_is_whole_and_its_writers_go_on() {
    let cluster = Cluster::from_files(BUCKET).await;
    let objects = cluster.objects().await;
    let mut slots = objects.iter().filter(|(key, _)| key.starts_with("log-a/"));
    assert!(slots.any(|(_, bytes)| inspect(bytes.clone()).unwrap().contains("Commit")));
    let query = cluster.start(Role::Query).await;
    assert_whole(&query).await;
    assert_sound(&cluster, NODES).await;

    let ingest = cluster.start(Role::Ingest).await;
    cluster.start(Role::Compact).await;
    sleep(UNTIL_SETTLED).await;
    assert_whole(&query).await;
    for (name, first_id) in STREAMS {
        assert_eq!(ingest.open_named_stream("deep", name).await.unwrap().value, first_id);
    }
    let mut payloads = Payloads::default();
    payloads.push(None::<&str>, []);
    let batch = Batch { first_id: id(NODES), parents: vec![Some(id(NODES - 20))], payloads };
    ingest.append("deep", batch).await.unwrap();
    assert_sound(&cluster, NODES + 1).await;
}

#[tokio::test(start_paused = true)]
async fn its_backup_is_restored_and_so_is_one_from_before_a_pruning() {
    let (backups, copy) = (Cluster::from_files(BUCKET).await.environment().store, Cluster::with_seed(90_000));
    for (tree, before_pruning) in [("deep", None), ("raft-pruned", Some(1))] {
        let options = RestoreOptions { before_pruning, ..RestoreOptions::default() };
        restore_with_records(copy.environment(), backups.clone(), tree, options).await.unwrap();
    }
    let node = copy.start(Role::Query).await;
    assert_whole(&node).await;
    assert_eq!(node.search("raft-pruned", SearchQuery::default()).await.unwrap().rows.len(), 40);
}

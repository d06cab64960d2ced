//! Small trees of format 8 in unusual states. Each has a chain of three nodes, which is not merged.

use rootline_engine::{VerifyOptions, verify};
use rootline_protocol::{Code, Role, SearchQuery};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::since_v4::UNTIL_SETTLED;
use crate::v7_accidents::{assert_chain, chain};

const BUCKET: &str = "v8-accidents";
const TREES: [&str; 5] = [
    "closed",
    // Its owner died with one copy of its last slot written.
    "one-copy",
    // Its manifest was lost, and written again from its receipt.
    "rebuilt",
    // A recovery has given up its fourth and fifth nodes.
    "recovered",
    // Its last slot lies in the second and third keys.
    "third-key",
];

#[tokio::test(start_paused = true)]
async fn each_tree_is_read_whole_with_no_writer() {
    let cluster = Cluster::from_files(BUCKET).await;
    let node = cluster.start(Role::Query).await;
    assert_eq!(node.list_trees().await.unwrap(), TREES);
    for tree in TREES {
        assert_eq!(node.describe_tree(tree).await.unwrap().nodes, 3, "{tree}");
        let found = verify(cluster.environment(), tree, VerifyOptions::default()).await.unwrap();
        assert_eq!((found.nodes, found.problems), (3, vec![]), "{tree}");
        assert_eq!(found.recoveries.len(), usize::from(tree == "recovered"), "{tree}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_open_tree_goes_on_and_the_old_logs_are_collected() {
    let cluster = Cluster::from_files(BUCKET).await;
    let node = cluster.start(Role::Ingest).await;
    cluster.start(Role::Compact).await;
    let mut models = Vec::new();
    for tree in TREES {
        let stream = node.search(tree, SearchQuery::default()).await.unwrap().rows.ids[0];
        let stream = node.open_named_stream(tree, "only").await.map_or(stream, |opened| opened.value);
        let mut model = chain(stream, 3);
        let appended = node.append(tree, model.add(stream, &[None, None])).await;
        assert_eq!(appended.err().map(|error| error.code), (tree == "closed").then_some(Code::Closed));
        models.extend((tree != "closed").then_some((tree, model)));
    }
    sleep(UNTIL_SETTLED).await;
    for (tree, model) in models {
        assert_chain(&cluster, &cluster.start(Role::Query).await, tree, &model).await;
    }
    for (key, bytes) in cluster.objects().await.into_iter().filter(|(key, _)| key.starts_with("log-")) {
        assert!(rootline_engine::inspect(bytes).unwrap().contains("fence"), "{key}");
    }
}

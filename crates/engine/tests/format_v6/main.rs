//! `bucket/` holds the tree of `format_v4` as format 6 writes it, with the ties between its partitions.
//! If a test here fails, the change broke stored data. Never write a released bucket again.

#[path = "../format_v1/answers.rs"]
mod answers;
#[path = "../format_v1/cluster.rs"]
mod cluster;
#[allow(dead_code, reason = "this tree does not start from that of format 1")]
#[path = "../format_v1/model.rs"]
mod model;
#[path = "../format_v4/suite.rs"]
mod suite;

use rootline_engine::inspect;
use rootline_protocol::NodeId;

const WRITERS_SEED: u64 = 14020;
/// The first ids of the streams that have names.
const STREAMS: [NodeId; 3] = [3350678071422874143, 3332663672913392159, 3350678075717841439];
/// Taken before the second owner's appends.
const SINCE: &str = "s7O66-eLlyNrBAQJhYsyzw67dweCqRIjwkGo";

#[tokio::test]
async fn slots_and_manifests_have_ties() {
    let objects = cluster::Cluster::from_files().await.objects().await;
    for in_key in ["/log/", "/manifest"] {
        let mut of_sort = objects.iter().filter(|(key, _)| key.contains(in_key));
        assert!(of_sort.any(|(_, bytes)| inspect(bytes.clone()).unwrap().contains("Tie {")), "{in_key}");
    }
}

//! Callers agree on the stream that a name stands for.

use rootline_protocol::{NodeId, Result};
use rootline_sim::Cluster;
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::world::Mishap;

use crate::kit::*;

async fn open(cluster: &Cluster, via: &str, name: &'static str) -> Result<NodeId> {
    cluster.call(via, |node| async move { Ok(node.open_named_stream("main", name).await?.value) }).await
}

#[test]
fn a_stalled_caller_gets_the_stream_of_the_one_that_overtook_it() {
    story(|world| async move {
        let (cluster, _tree) = scene(&world, [2, 1, 1]).await;
        let offer = hold(&world, "ingest-0", |request| request.writes(Object::StreamName));
        let (stalled, overtaking) = tokio::join!(biased; open(&cluster, "ingest-0", "a"), async {
            offer.sprung().await;
            let opened = open(&cluster, "query-0", "a").await;
            offer.release();
            opened
        });
        let first_id = overtaking.unwrap();
        assert_eq!(stalled, Ok(first_id));
        cluster.restart_all().await;
        assert_eq!(open(&cluster, "ingest-1", "a").await, Ok(first_id));
        assert_ne!(open(&cluster, "ingest-1", "b").await.unwrap(), first_id);
    });
}

#[test]
fn racing_callers_agree_although_replies_are_lost() {
    stories(0..32, |world| async move {
        let (cluster, _tree) = scene(&world, [2, 1, 1]).await;
        world.store.faults.lock().rates =
            vec![(Mishap::LostReply, 0.2), (Mishap::LandsLate, 0.1), (Mishap::Clash, 0.1)];
        let insist = async |via| loop {
            match open(&cluster, via, "a").await {
                Err(error) => assert!(error.is_retryable(), "{error}"),
                Ok(first_id) => return first_id,
            }
        };
        let (a, b, c) = tokio::join!(biased; insist("ingest-0"), insist("ingest-1"), insist("query-0"));
        assert_eq!([b, c, insist("query-0").await], [a; 3]);
    });
}

#[test]
fn a_name_ends_with_its_tree() {
    story(|world| async move {
        let (cluster, _tree) = scene(&world, [1, 1, 1]).await;
        let old = open(&cluster, "query-0", "a").await.unwrap();
        let replace = |node: rootline_engine::Node| async move {
            node.drop_tree("main", None).await?;
            node.create_tree("main", None).await
        };
        cluster.call("ingest-0", replace).await.unwrap();
        assert_ne!(open(&cluster, "query-0", "a").await.unwrap(), old);
        fall_silent(&cluster).await;
        assert_eq!(world.stored(Object::StreamName).len(), 1);
    });
}

#[test]
fn a_node_that_remembers_a_dropped_tree_gives_none_of_its_streams() {
    story(|world| async move {
        let settings = rootline_engine::Settings::for_memory(256 << 20);
        let (cluster, _tree) = scene_with(&world, [1, 1, 0], settings).await;
        let old = open(&cluster, "query-0", "a").await.unwrap();
        assert_eq!(open(&cluster, "query-0", "a").await.unwrap(), old);
        cluster.call("ingest-0", |node| async move { node.drop_tree("main", None).await }).await.unwrap();
        open(&cluster, "query-0", "a").await.unwrap_err();
    });
}

#[test]
fn callers_agree_although_the_name_is_lost_before_its_copy_has_landed() {
    story(|world| async move {
        let (cluster, _tree) = scene(&world, [2, 1, 1]).await;
        let copy = hold(&world, "ingest-0", |request| request.writes(Object::StreamNameCopy));
        let (stalled, overtaking) = tokio::join!(biased; open(&cluster, "ingest-0", "a"), async {
            copy.sprung().await;
            world.lose(&world.stored(Object::StreamName)[0]);
            let opened = open(&cluster, "query-0", "a").await;
            copy.release();
            opened
        });
        assert_eq!(stalled.unwrap(), overtaking.unwrap());
    });
}

//! A project that the released programs 0.8.0 and 0.9.0 each wrote, with its rules, marks, policies and backups. Their nodes
//! were then killed, so the newest appends are only in the logs.
//!
//! In each tree, node N has the key `nN` and the parent N - 2, or else the root. Every tenth from the seventh on is a crash.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use rootline_engine::{Node, Settings, refuse_beside_another_release};
use rootline_engine::{RestoreOptions, VerifyOptions, back_up, inspect, restore_with_records, verify};
use rootline_engine_base::format::record::Record;
use rootline_engine_base::format::witness::StoredWitness;
use rootline_protocol::{Code, Event, Role, Rule, SearchQuery, Status, TreeState, Trees};
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::since_v4::UNTIL_SETTLED;

/// Each with its format.
const BUCKETS: [(&str, u8); 2] = [("v8-release", 8), ("v10-release", 10)];
const ROSTER: &str = "members/roster";
/// Each with its state, its last node, and whether it has only the path to that.
const TREES: [(&str, TreeState, usize, bool); 4] = [
    ("raft-closed", TreeState::Closed, 39, false),
    ("raft-copy", TreeState::Open, 37, true),
    ("raft-open", TreeState::Open, 59, false),
    ("raft-pruned", TreeState::Pruned, 37, true),
];

async fn assert_whole(cluster: &Cluster) {
    let node = cluster.start(Role::Query).await;
    for (tree, state, last, is_one_path) in TREES {
        let numbers = Vec::from_iter((0..=last).filter(|&n| !is_one_path || n == 0 || n % 2 == 1));
        let rows = node.search(tree, SearchQuery::default()).await.unwrap().rows;
        assert_eq!(rows.len(), numbers.len(), "{tree}");
        let id = async |n: usize| node.find_key(tree, &format!("n{n}")).await.unwrap()[0];
        for &n in &numbers {
            let (own, parent) = (id(n).await, id(n.saturating_sub(2)).await);
            let row = rows.ids.iter().position(|&id| id == own).unwrap();
            let (kind, body) = match n % 10 {
                7 => ("crash", format!("no quorum for {}", ["bob", "eve"][n / 10 % 2])),
                _ => ("log", format!("step {n}")),
            };
            assert_eq!(rows.parents[row], (n > 0).then_some(parent), "{tree} {n}");
            assert!(rows.payloads.get(row).events().eq([Event { kind, time: None, body: body.as_bytes() }]));
        }

        let found = node.describe_tree(tree).await.unwrap();
        let policy = found.policy.map(|policy| (policy.after_s, policy.drop));
        let drops = [("raft-open", true), ("raft-closed", false)].into_iter().find(|of| of.0 == tree);
        assert_eq!((found.state, policy), (state, drops.map(|(_, drops)| (30 * 86_400, drops))), "{tree}");
        let bugs = node.bugs(tree, Default::default(), &Trees::All).await.unwrap().bugs;
        let crashes = numbers.iter().filter(|&n| n % 10 == 7).count() as u64;
        assert_eq!(
            Vec::from_iter(bugs.iter().map(|bug| (bug.count, bug.status))),
            [(crashes, Status::Known)]
        );
        assert_eq!(node.project(tree, &Trees::All).await.unwrap().rules, [Rule::Mask("bob|eve".into())]);
        let found = verify(cluster.environment(), tree, VerifyOptions::default()).await.unwrap();
        assert_eq!(found.problems, [""; 0], "{tree}");
    }
}

#[tokio::test(start_paused = true)]
async fn it_is_whole_before_and_after_its_logs_are_merged() {
    for (bucket, _) in BUCKETS {
        let cluster = Cluster::from_files(bucket).await;
        for (key, bytes) in cluster.objects().await {
            inspect(bytes).expect(&key);
        }
        assert_whole(&cluster).await;
        cluster.start(Role::Ingest).await;
        cluster.start(Role::Compact).await;
        sleep(UNTIL_SETTLED).await;
        assert_whole(&cluster).await;
    }
}

/// 0.8.0 noted nowhere else that a partition had been written.
#[tokio::test(start_paused = true)]
async fn an_idle_tree_whose_folder_vanishes_after_the_upgrade_is_not_empty() {
    let cluster = Cluster::from_files("v8-release").await;
    cluster.start(Role::Compact).await;
    sleep(UNTIL_SETTLED).await;
    let cluster = cluster.after_a_crash().await;
    for key in cluster.keys().await.into_iter().filter(|key| key.starts_with("trees/")) {
        cluster.environment().store.delete(&key.into()).await.unwrap();
    }
    let node = cluster.start(Role::Query).await;
    for (tree, ..) in TREES {
        let found = node.search(tree, SearchQuery::default()).await.map(|found| found.rows.len());
        assert_eq!(found.map_err(|error| error.code), Err(Code::Corrupt), "{tree}");
        let found = verify(cluster.environment(), tree, VerifyOptions::default()).await.unwrap();
        assert!(!found.problems.is_empty(), "{tree}");
    }
}

#[tokio::test(start_paused = true)]
async fn its_backups_are_restored_and_brought_up_to_date() {
    for (bucket, _) in BUCKETS {
        let cluster = Cluster::from_files(bucket).await;
        for seed in [90_000, 91_000] {
            let (copy, backups) = (Cluster::with_seed(seed), || cluster.environment().store);
            for (tree, ..) in TREES {
                restore_with_records(copy.environment(), backups(), tree, RestoreOptions::default())
                    .await
                    .unwrap();
                back_up(cluster.environment(), backups(), tree).await.unwrap();
            }
            assert_whole(&copy).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_node_locks_that_release_out() {
    let new = Cluster::default();
    new.start(Role::Query).await;
    let current = roster_of(&new).await[4];
    for (bucket, format) in BUCKETS {
        let cluster = Cluster::from_files(bucket).await;
        let format_of_roster = async || roster_of(&cluster).await[4];
        let repair = VerifyOptions { repair: true, ..VerifyOptions::default() };
        verify(cluster.environment(), "raft-open", repair).await.unwrap();
        assert_eq!(format_of_roster().await, format);
        cluster.start(Role::Query).await;
        assert_eq!(format_of_roster().await, current);
    }
}

/// A paused node of those releases exits once its witness's count has fallen. The slots of format 7 rely on the counts.
#[tokio::test(start_paused = true)]
async fn an_upgrade_sets_the_earlier_nodes_witnesses_back_unless_slots_vouch_for_them() {
    for (bucket, are_set_back) in [("v7", false), ("v8-release", true), ("v10-release", true)] {
        let cluster = Cluster::from_files(bucket).await;
        let witnesses = async || {
            let all = cluster.objects().await.into_iter().filter(|(key, _)| key.starts_with("witnesses/"));
            BTreeMap::from_iter(all.map(|(key, bytes)| (key, StoredWitness::decode(&bytes).unwrap())))
        };
        let before = witnesses().await;
        assert!(!before.is_empty() && before.values().all(|witness| witness.count > 1));
        cluster.start(Role::Query).await;
        let after = witnesses().await;
        for (key, earlier) in before {
            let count = if are_set_back { 1 } else { earlier.count };
            assert_eq!((after[&key].count, &after[&key].log_ends), (count, &earlier.log_ends), "{bucket}");
        }
    }
}

async fn roster_of(cluster: &Cluster) -> Bytes {
    cluster.environment().store.get(&ROSTER.into()).await.unwrap().bytes().await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn nodes_and_commands_refuse_to_write_until_an_earlier_release_has_stopped() {
    let (cluster, mut rosters) = (Cluster::from_files("v8-release").await, Vec::new());
    for bucket in ["v7", "v8-release"] {
        rosters.push(roster_of(&Cluster::from_files(bucket).await).await);
    }
    let start = || Node::start(Role::Query, "http://query".into(), cluster.environment(), Settings::tiny());
    // Its coordinator rewrites the roster, here once during each look.
    for (is_node, roster) in [false, true].into_iter().zip(rosters) {
        let store = cluster.environment().store;
        let rewrite = async {
            sleep(Duration::from_secs(5)).await;
            store.put(&ROSTER.into(), roster.clone().into()).await.unwrap();
        };
        let write = async {
            match is_node {
                true => start().await.map(drop),
                false => refuse_beside_another_release(cluster.environment()).await,
            }
        };
        let refusal = tokio::join!(write, rewrite).0.unwrap_err();
        assert!(
            refusal.message.contains("earlier release") && refusal.is_retryable() == is_node,
            "{refusal}"
        );
        assert_eq!(roster_of(&cluster).await, roster);
    }
    refuse_beside_another_release(cluster.environment()).await.unwrap();
    start().await.unwrap();
}

/// As one that was paused through the next upgrade. It would call that release's trees `corrupt`.
#[tokio::test(start_paused = true)]
async fn a_node_stops_once_it_meets_the_roster_of_a_later_release() {
    let cluster = Cluster::default();
    let nodes = [cluster.start(Role::Ingest).await, cluster.start(Role::Query).await];
    sleep(Duration::from_secs(10)).await;
    let mut later = roster_of(&cluster).await.to_vec();
    later.truncate(later.len() - 4);
    later[4] += 1;
    let later = rootline_engine_base::base::wire::frame(later);
    cluster.environment().store.put(&ROSTER.into(), later.clone().into()).await.unwrap();
    for node in nodes {
        let cause = tokio::time::timeout(Duration::from_secs(30), node.stopped()).await.expect("it runs on");
        assert!(cause.message.contains("later release"), "{cause}");
    }
    let start = Node::start(Role::Query, "http://query".into(), cluster.environment(), Settings::tiny());
    assert!(start.await.is_err_and(|refusal| !refusal.is_retryable()));
    assert_eq!(roster_of(&cluster).await, later);
}

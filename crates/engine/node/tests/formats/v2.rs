//! Format 2 holds what format 1 lacks: thin ancestries, starts and a compressed topology.

use std::time::Duration;

use object_store::ObjectStoreExt;
use rootline_engine::{Settings, VerifyOptions, inspect, verify};
use rootline_protocol::{Format, NodeId, PathQuery, Role};
use tokio::time::sleep;

use crate::answers::check_answers;
use crate::cluster::Cluster;
use crate::model::{Model, TREE, TRUNK};

const STEPS: usize = 150;
const UNTIL_SETTLED: Duration = Duration::from_secs(20);

fn settings() -> Settings {
    Settings {
        block_nodes: 256,
        block_bytes: 64 << 10,
        block_topology_bytes: 8 << 10,
        file_bytes: 16 << 10,
        ..Settings::tiny()
    }
}

/// Two lineages that change stream at every step, and halfway a batch of leaves under all their nodes so far.
pub fn model() -> Model {
    let (mut model, mut tips) = (Model::default(), [None; 2]);
    for step in 0..STEPS {
        let first = model.add(TRUNK[step % 2], &tips).first_id;
        tips = [Some(first), Some(first + 1)];
        if step == STEPS / 2 {
            model.add(1 << 32, &every_node(&model));
        }
    }
    model
}

fn every_node(model: &Model) -> Vec<Option<NodeId>> {
    model.nodes.keys().copied().map(Some).collect()
}

#[tokio::test(start_paused = true)]
async fn every_query_gives_the_answer_that_was_appended() {
    let cluster = Cluster::from_files("v2").await;
    check_answers(&cluster.start_with(Role::Query, settings()).await, &model()).await;
}

#[tokio::test(start_paused = true)]
async fn verify_finds_nothing() {
    let found =
        verify(Cluster::from_files("v2").await.environment(), TREE, VerifyOptions::default()).await.unwrap();
    assert_eq!(
        (found.nodes, found.problems, found.level_problems),
        (model().nodes.len() as u64, vec![], vec![])
    );
}

#[tokio::test(start_paused = true)]
async fn a_path_reads_blocks_only_below_the_marked_anchor() {
    let node = Cluster::from_files("v2").await.start_with(Role::Query, settings()).await;
    let reply = node.path(TREE, model().leaves()[0], PathQuery::default(), Format::Arrow).await.unwrap();
    assert!(reply.summary.cost.reads < STEPS as u64 / 2, "{:?}", reply.summary.cost);
}

#[tokio::test]
async fn slots_and_runs_have_thin_entries() {
    let objects = Cluster::from_files("v2").await.objects().await;
    let texts: Vec<_> = objects.into_iter().map(|(key, bytes)| (key, inspect(bytes).unwrap())).collect();
    assert!(texts.iter().all(|(_, text)| !text.contains("DAMAGED")));
    for (in_key, in_text) in [("/log/", "2 entries (2 thin)"), ("/data/", "152 entries (134 thin)")] {
        let is_there = texts.iter().any(|(key, text)| key.contains(in_key) && text.contains(in_text));
        assert!(is_there, "no {in_key} with {in_text:?}");
    }
}

/// `verify` compares each new tower with the one that follows from its parent's.
#[tokio::test(start_paused = true)]
async fn a_node_with_nothing_cached_appends_under_thin_parents() {
    let (cluster, mut model) = (Cluster::from_files("v2").await, model());
    let node = cluster.start_with(Role::Ingest, settings()).await;
    cluster.start_with(Role::Compact, settings()).await;
    node.append(TREE, model.add(TRUNK[0], &every_node(&model))).await.unwrap();
    sleep(UNTIL_SETTLED).await;

    check_answers(&cluster.start_with(Role::Query, settings()).await, &model).await;
    assert_eq!(
        verify(cluster.environment(), TREE, VerifyOptions::default()).await.unwrap().problems,
        [""; 0]
    );
}

/// As a bug would leave it: the checksum fits, but a depth, parent, trail or anchor is wrong.
#[tokio::test(start_paused = true)]
async fn verify_names_a_slot_with_any_wrong_byte_in_its_topology() {
    let cluster = Cluster::from_files("v2").await;
    let texts =
        cluster.objects().await.into_iter().map(|(key, slot)| (inspect(slot.clone()).unwrap(), key, slot));
    let (text, key, slot) =
        texts.rev().find(|(text, key, _)| key.contains("/log/") && text.contains("(2 thin)")).unwrap();
    let number_after =
        |words| -> usize { text.split(words).nth(1).unwrap().split(' ').next().unwrap().parse().unwrap() };
    // The head is a sum, the topology, three numbers of up to 5 bytes in all, kinds, digest and checksum.
    let start = number_after("index_end: ");
    let checksum = start + number_after("head ") - 4;
    let topology = start + 8..checksum - number_after("bytes (") - 5;
    assert!(topology.len() > 40, "{text}");

    for position in topology {
        let mut wrong = slot.to_vec();
        wrong[position] ^= 4;
        let fitting = crc_fast::crc32_iscsi(&wrong[start..checksum]);
        wrong[checksum..checksum + 4].copy_from_slice(&fitting.to_le_bytes());
        cluster.environment().store.put(&key.as_str().into(), wrong.into()).await.unwrap();
        let problems = verify(cluster.environment(), TREE, VerifyOptions::default()).await.unwrap().problems;
        assert!(problems.iter().any(|problem| problem.contains(&key)), "byte {position}: {problems:?}");
    }
}

//! Nodes that answer their peers, and can finish no job.

use std::sync::Arc;
use std::time::Duration;

use rootline_engine::Settings;
use rootline_sim::Tree;
use rootline_sim::layout::Object;
use rootline_sim::world::{Mishap, Request, World};

use crate::kit::*;

/// Appends go on for four minutes while the store refuses these requests of every compact node, from the middle of a merge on.
async fn assert_appends_go_on(
    world: &Arc<World>,
    compact_nodes: usize,
    is_refused: fn(&Request) -> bool,
    is_busy: bool,
) {
    let settings = Settings { backlog_slots: 256, ..busy_logs() };
    let (_, tree) = scene_with(world, [1, 1, compact_nodes], settings).await;
    let is_compact = |request: &Request| request.caller.starts_with("compact");
    let upload = world
        .store
        .trap_next(Mishap::Error, move |request| is_compact(request) && request.writes(Object::Data));
    let mut pen = Pen::start(&tree, 5).await;
    upload.sprung().await;
    let cut = world.store.trap_all(Mishap::Error, move |request| is_compact(request) && is_refused(request));
    write(&tree, &mut pen, is_busy).await;
    cut.release();
    assert_intact(&tree).await;
}

async fn write(tree: &Tree, pen: &mut Pen, is_busy: bool) {
    for _ in 0..240 {
        tree.cluster.process("ingest-0").add_busy_time(Duration::from_millis(900) * is_busy.into());
        keep_writing(tree, pen, 1).await;
    }
}

#[test]
fn appends_go_on_when_every_compact_node_loses_the_store_in_a_merge() {
    for compact_nodes in [1, 3] {
        stories(
            0..2,
            |world| async move { assert_appends_go_on(&world, compact_nodes, |_| true, false).await },
        );
    }
}

#[test]
fn appends_go_on_when_only_the_uploads_of_compact_nodes_fail() {
    stories(0..2, |world| async move {
        assert_appends_go_on(&world, 1, |request| request.writes(Object::Data), false).await
    });
}

#[test]
fn appends_go_on_in_every_history_when_only_the_uploads_of_compact_nodes_fail() {
    stories(35..36, |world| async move {
        assert_appends_go_on(&world, 1, |request| request.writes(Object::Data), false).await
    });
}

/// The owner's swaps are slow to answer, so the other would always be first to claim a merge that is free.
#[test]
fn a_compact_node_that_cannot_upload_wins_no_merge_back_until_the_log_has_drained() {
    stories(0..2, |world| async move {
        let delay = async {
            let is_swap = |request: &Request| request.is_from("ingest-0") && request.writes(Object::Manifest);
            loop {
                let reply = world.store.trap_all(Mishap::SlowReply, is_swap);
                while reply.catches() == 0 {
                    wait(0.05).await;
                }
                wait(0.6).await;
                reply.release();
            }
        };
        let is_upload = |request: &Request| request.writes(Object::Data);
        tokio::select! { biased; () = assert_appends_go_on(&world, 1, is_upload, false) => {}, () = delay => {} }
    });
}

#[test]
fn an_owner_whose_cpu_is_full_stands_in_for_compact_nodes_that_are_cut_off() {
    stories(0..2, |world| async move { assert_appends_go_on(&world, 1, |_| true, true).await });
}

#[test]
fn appends_go_on_when_each_job_of_a_compact_node_fails_at_once() {
    stories(0..2, |world| async move {
        let damage_patience = Settings::for_memory(1 << 30).damage_patience;
        let settings = Settings { backlog_slots: 256, backlog_runs: 64, damage_patience, ..busy_logs() };
        let (_, tree) = scene_with(&world, [1, 1, 1], settings).await;
        let garbling = world.store.trap_all(Mishap::CorruptRead, |request| {
            request.caller.starts_with("compact") && request.reads(Object::Data)
        });
        write(&tree, &mut Pen::start(&tree, 5).await, false).await;
        garbling.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn appends_go_on_when_only_the_owners_uploads_fail() {
    stories(0..2, |world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], Settings { backlog_slots: 256, ..busy_logs() }).await;
        let cut = world.store.trap_all(Mishap::Error, |request| {
            request.caller.starts_with("ingest") && request.writes(Object::Data)
        });
        write(&tree, &mut Pen::start(&tree, 5).await, false).await;
        cut.sprung().await;
        cut.release();
        assert_intact(&tree).await;
    });
}

#[test]
fn a_merge_that_is_slow_on_every_node_is_not_passed_back_and_forth() {
    stories(0..2, |world| async move {
        let (_, tree) = scene_with(&world, [1, 1, 1], Settings { backlog_slots: 4096, ..busy_logs() }).await;
        let slow = world.store.trap_all(Mishap::Error, |request| request.writes(Object::Data));
        let mut pen = Pen::start(&tree, 5).await;
        keep_writing(&tree, &mut pen, 45).await;
        let later = async { _ = keep_writing(&tree, &mut pen, 60).await };
        let requests = world.store.requests_during(later).await;
        let swaps = requests.iter().filter(|request| request.writes(Object::Manifest)).count();
        assert!(swaps <= 2, "{swaps} swaps");
        slow.release();
        assert_intact(&tree).await;
    });
}

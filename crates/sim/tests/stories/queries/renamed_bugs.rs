//! A mark follows its bug through a release or an edit, and `known` reaches no bug that it never meant.

use std::sync::Arc;

use rootline_protocol::{FOREIGN_IDS, Signature, Status, Trend};
use rootline_sim::Cluster;
use rootline_sim::world::World;

use crate::bugs::{against, with_tables};
use crate::gate::{copied_night, gate};
use crate::kit::*;
use crate::marks::{keep_status, mark, night, set_rules, statuses};

fn key_error(line: u32) -> String {
    format!("Traceback (most recent call last):\n  File \"a.py\", line {line}, in vote\nKeyError: term")
}

fn text_of_key_error(line: u32) -> String {
    format!("KeyError: term at N in a.vote at line {line}")
}

fn signal_in(function: &str) -> String {
    format!("Fatal signal 11\n./sim({function}+0xc)[0x5565209d0200]\n./sim(main+0x45)[0x5565209d0263]\n")
}

/// 0.10.0 stored this for a `web-1` with a `key_error`, a `signal_in` and `sim-1  | lost write`, which were all known.
/// Its clock was ahead of the simulation's.
async fn add_marks_of_0_10_0(world: &World, cluster: &Arc<Cluster>) {
    for key in ["projects/web", "projects/web.copy"] {
        world.store.bucket.lock().damage(key, |bytes| *bytes = include_bytes!("of_0_10_0/project").to_vec());
    }
    cluster.restart_all().await;
}

#[test]
fn marks_of_0_10_0_follow_their_crashes_and_reach_no_others() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday =
            night(cluster, "web-1", &[&signal_in("shape"), &key_error(40), "sim-1  | lost write"]).await;
        mark(&monday, "lost write at N", Status::Known, None).await.unwrap();
        add_marks_of_0_10_0(&world, cluster).await;
        assert_eq!(statuses(&monday, None).await, ["known"; 3]);

        let crashes =
            [&*signal_in("kern"), &signal_in("shape"), &key_error(40), &key_error(52), "lost write"];
        let tuesday = night(cluster, "web-2", &crashes).await;
        assert_eq!(statuses(&tuesday, None).await, ["none", "known", "known", "none", "known"]);
        let wednesday =
            night(cluster, "web-3", &[&signal_in("kern"), &key_error(44), "sim-1  | lost write"]).await;
        assert_eq!(statuses(&wednesday, None).await, ["none", "known", "known"]);

        monday.drop_tree().await;
        assert_eq!(statuses(&tuesday, None).await, ["none"; 5]);
        assert_eq!(statuses(&wednesday, None).await, ["none", "known", "known"]);
    });
}

#[test]
fn known_goes_to_no_part_of_a_bug_if_no_tree_shows_its_parts() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["HTTP 429"]).await;
        mark(&monday, "HTTP N at N", Status::Known, None).await.unwrap();
        monday.drop_tree().await;
        set_rules(&*night(cluster, "web-2", &["disk full"]).await, &[keep_status()], None).await.unwrap();
        let wednesday = night(cluster, "web-3", &["HTTP 500", "disk full"]).await;
        assert_eq!(statuses(&wednesday, None).await, ["none", "none"]);
        assert_eq!(gate(&wednesday, "web-2").await, Some(1));
    });
}

#[test]
fn a_bug_that_an_edit_has_moved_is_old_and_one_beside_it_is_new() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        night(cluster, "web-1", &[&key_error(40)]).await;
        let found = against(&*night(cluster, "web-2", &[&key_error(43)]).await, Some("web-1")).await;
        let rows =
            Vec::from_iter(found.bugs.iter().map(|bug| (bug.trend, bug.count_against, bug.moved_from)));
        assert_eq!(rows, [(Some(Trend::Ongoing), Some(20), Some(Signature::of(&text_of_key_error(40))))]);
        for (name, lines, new) in [("web-3", [40, 43], 1), ("web-4", [43, 47], 2), ("web-5", [212, 212], 1)] {
            let later = night(cluster, name, &[&key_error(lines[0]), &key_error(lines[1])]).await;
            assert_eq!(gate(&later, "web-1").await, Some(new), "{lines:?}");
        }
    });
}

#[test]
fn marks_follow_a_bug_that_an_edit_has_moved() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &[&key_error(40), &key_error(50), &key_error(60)]).await;
        mark(&monday, &text_of_key_error(40), Status::Known, None).await.unwrap();
        mark(&monday, &text_of_key_error(60), Status::Fixed, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &[&key_error(47), &key_error(57), &key_error(67)]).await;
        assert_eq!(statuses(&tuesday, None).await, ["known", "none", "returned"]);
        assert_eq!(statuses(&*night(cluster, "web-3", &[&key_error(50)]).await, None).await, ["none"]);

        monday.drop_tree().await;
        let wednesday = night(cluster, "web-4", &[&key_error(42)]).await;
        assert_eq!(statuses(&wednesday, None).await, ["known"]);
        mark(&wednesday, &text_of_key_error(42), Status::None, None).await.unwrap();
        assert_eq!(statuses(&*night(cluster, "web-5", &[&key_error(44)]).await, None).await, ["none"]);
    });
}

#[test]
fn known_moves_to_no_bug_that_ran_beside_it_in_the_baseline() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &[&key_error(40)]).await;
        mark(&monday, &text_of_key_error(40), Status::Known, None).await.unwrap();
        night(cluster, "web-both", &[&key_error(40), &key_error(45)]).await;
        night(cluster, "web-both-moved", &[&key_error(42), &key_error(47)]).await;
        night(cluster, "web-moved", &[&key_error(42)]).await;
        night(cluster, "web-quiet", &["disk full"]).await;
        for (name, line, baseline, status) in [
            ("web-2", 45, "web-both", "none"),
            ("web-3", 46, "web-both", "none"),
            ("web-4", 47, "web-both-moved", "none"),
            ("web-5", 41, "web-both", "known"),
            ("web-6", 45, "web-moved", "known"),
            ("web-7", 45, "web-quiet", "known"),
        ] {
            let later = night(cluster, name, &[&key_error(line)]).await;
            assert_eq!(statuses(&later, Some(baseline)).await, [status], "{line} against {baseline}");
        }
    });
}

#[test]
fn a_mark_by_a_new_signature_through_an_import_that_lacks_the_bug_hides_no_return() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let sunday = night(cluster, "web-0", &[&key_error(40)]).await;
        mark(&sunday, &text_of_key_error(40), Status::Fixed, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &[&key_error(44)]).await;
        let archive = copied_night(cluster, "web-1--rootline-copies", FOREIGN_IDS, &["torn page"]).await;
        let wednesday = night(cluster, "web-3", &["torn page"]).await;
        for (through, status) in
            [(&archive, "returned"), (&archive, "returned"), (&wednesday, "fixed"), (&archive, "fixed")]
        {
            mark(through, &text_of_key_error(44), Status::Fixed, None).await.unwrap();
            assert_eq!(statuses(&tuesday, None).await, [status], "through {}", through.name);
        }
    });
}

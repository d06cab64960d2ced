//! No bug is called old, new or returned without proof.

use std::ops::Range;
use std::sync::Arc;

use rootline_engine::Node;
use rootline_protocol::{
    BugsQuery, COPIED_IDS, Code, CopiedIds, Event, FOREIGN_IDS, NodeId, Payloads, Rule, Status, Trees, Trend,
};
use rootline_sim::layout::Object;
use rootline_sim::workload::fall_silent;
use rootline_sim::{Cluster, Tree, persist};

use crate::bugs::{against, crash, with_tables};
use crate::kit::*;
use crate::marks::{keep_status, mark, night, pruned_night, set_rules, statuses};

/// The number of new bugs, or `None` if the baseline is refused.
pub async fn gate(tree: &Tree, baseline: &str) -> Option<u64> {
    let (name, query) = (tree.name, BugsQuery { against: Some(baseline.into()), ..BugsQuery::default() });
    let ask = || {
        let query = query.clone();
        tree.cluster
            .call("query-0", move |node: Node| async move { node.bugs(name, query, &Trees::All).await })
    };
    match persist(ask).await {
        Err(error) if error.code == Code::Removed && error.message.contains("cannot show") => None,
        found => Some(found.unwrap().new_bugs),
    }
}

#[test]
fn a_baseline_whose_crashes_were_pruned_under_other_rules_is_refused_until_the_bugs_are_marked() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = pruned_night(cluster, "web-1", &["HTTP 503", "lost write"]).await;
        let (same, other) =
            (night(cluster, "web-2", &["lost write"]).await, night(cluster, "web-3", &["torn page"]).await);
        for rule in
            [Rule::Keep(r"E\d{4}".into()), Rule::Only(r"invariant \w+".into()), Rule::Mask("bob".into())]
        {
            set_rules(&monday, &[], None).await.unwrap();
            assert_eq!([gate(&same, "web-1").await, gate(&other, "web-1").await], [Some(0), Some(1)]);
            set_rules(&monday, &[rule], None).await.unwrap();
            assert_eq!([gate(&same, "web-1").await, gate(&other, "web-1").await], [None, None]);
        }
        assert_eq!(gate(&monday, "web-2").await, None);

        mark(&same, "lost write at N", Status::Known, None).await.unwrap();
        let found = against(&same, Some("web-1")).await;
        let trends = Vec::from_iter(found.bugs.iter().map(|bug| bug.trend));
        assert_eq!((found.new_bugs, trends), (0, vec![None, Some(Trend::Unseen)]));
    });
}

#[test]
fn a_pruning_that_removes_no_crash_leaves_a_baseline_for_any_rules() {
    stories(0..1, |world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 2, "HTTP 503").await;
        pen.write_alike(1, None, b"kept").await;
        tree.close().await;
        tree.run_pruning(&keep("log"), false).await.unwrap();
        set_rules(&tree, &[keep_status()], None).await.unwrap();
        assert_eq!(
            gate(&*night(&tree.cluster, "main-2", &["HTTP 503", "HTTP 500"]).await, "main").await,
            Some(1)
        );
    });
}

#[test]
fn a_known_bug_that_was_pruned_excuses_no_part_that_a_later_rule_shows() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = pruned_night(cluster, "web-1", &["HTTP 503"]).await;
        mark(&monday, "HTTP N at N", Status::Known, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["HTTP 500"]).await;
        set_rules(&monday, &[Rule::Mask("HTTP".into())], None).await.unwrap();
        assert_eq!(gate(&tuesday, "web-1").await, Some(0));
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        assert_eq!(gate(&tuesday, "web-1").await, None);
    });
}

fn overflow_in(function: &str) -> String {
    format!(
        "==1==ERROR: AddressSanitizer: SEGV on unknown address\n #0 0x1 in {function} /usr/include/font.h:13\n \
         #1 0x2 in main /src/run.c:6\ndone"
    )
}

/// 0.9.0 stored these for a `web-1` with a lost write, and overflows in `shape` and `table`. It took the overflows for
/// one bug, which was marked as known. Then it pruned all three crashes.
const FINDINGS: &[u8] = include_bytes!("of_0_9_0/findings");
const PROJECT: &[u8] = include_bytes!("of_0_9_0/project");

#[test]
fn what_0_9_0_has_pruned_and_marked_holds_wherever_that_can_be_shown() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = pruned_night(cluster, "web-1", &["lost write"]).await;
        mark(&monday, "lost write at N", Status::Known, None).await.unwrap();
        let findings = world.stored(Object::Findings).remove(0);
        for (key, stored) in
            [(&*findings, FINDINGS), ("projects/web", PROJECT), ("projects/web.copy", PROJECT)]
        {
            world.store.bucket.lock().damage(key, |bytes| *bytes = stored.to_vec());
        }
        cluster.restart_all().await;
        assert_eq!(statuses(&monday, None).await, ["known", "none"]);
        assert_eq!(
            gate(&*night(cluster, "web-2", &["lost write", "torn page"]).await, "web-1").await,
            Some(1)
        );

        let later = night(cluster, "web-3", &[&overflow_in("kern"), &overflow_in("shape")]).await;
        assert_eq!(gate(&later, "web-1").await, None);
        night(cluster, "web-4", &[&overflow_in("shape")]).await;
        assert_eq!(statuses(&later, Some("web-4")).await, ["none", "known"]);
    });
}

#[test]
fn a_copied_crash_is_no_return_and_hides_none() {
    stories(0..1, |world| async move {
        let (kept, mut own) = with_tables(&world, 1).await;
        let monday = night(&kept.cluster, "main-1", &["lost write", "torn page"]).await;
        for text in ["lost write at N", "torn page at N"] {
            mark(&monday, text, Status::Fixed, None).await.unwrap();
        }
        crash(&mut own, 1, "torn page").await;
        let mut copies = Pen::open(&kept, "query-0").await;
        let ids = crash(&mut copies, 20, "lost write").await..crash(&mut copies, 20, "torn page").await + 20;

        let records = Tree::create(&kept.cluster, "main--rootline-copies", 1).await;
        let mut pen = Pen::open(&records, "query-0").await;
        let origin = kept.cluster.call("query-0", |node| async move { node.incarnation("main").await }).await;
        let body = CopiedIds(ids).to_string();
        for (key, status) in
            [("of another tree".into(), "returned"), (format!("{:016x}", origin.unwrap()), "fixed")]
        {
            let mut payload = Payloads::default();
            payload.push(Some(&key), [Event { kind: COPIED_IDS, time: None, body: body.as_bytes() }]);
            let id = records.model.lock().add(pen.stream, None, payload);
            pen.send(id..id + 1).await;
            assert_eq!(statuses(&kept, None).await, [status, "returned"]);
        }
    });
}

/// As `copy-paths` or an import records them.
async fn record_copies(tree: &Tree, records: &'static str, kind: &'static str, ids: Range<NodeId>) {
    record_all_copies(tree, records, [(kind, ids)]).await
}

async fn record_all_copies(
    tree: &Tree,
    records: &'static str,
    copies: impl IntoIterator<Item = (&'static str, Range<NodeId>)>,
) {
    let (name, records) = (tree.name, Tree::create(&tree.cluster, records, 1).await);
    let mut pen = Pen::open(&records, "query-0").await;
    let origin = tree.cluster.call("query-0", move |node| async move { node.incarnation(name).await }).await;
    let key = format!("{:016x}", origin.unwrap());
    for (kind, ids) in copies {
        let (body, mut payload) = (CopiedIds(ids).to_string(), Payloads::default());
        payload.push(Some(&key), [Event { kind, time: None, body: body.as_bytes() }]);
        let id = records.model.lock().add(pen.stream, None, payload);
        pen.send(id..id + 1).await;
    }
}

/// Each letter is a node that has `r`un here, a `c`opy or a `f`oreign one. A capital one has the bug. After each node, another
/// campaign shows the bug, so the statuses of those tell the time of the fix.
#[test]
fn a_pruning_changes_no_return_and_no_time_of_a_fix() {
    const NIGHTS: [&str; 4] = ["main-1", "main-2", "main-3", "main-4"];
    for nodes in ["r", "rr", "rrc", "rfc", "fc", "rCC", "RCC", "RFC", "CFC", "CRr"] {
        stories(0..1, |world| async move {
            let (tree, mut pen) = with_tables(&world, 1).await;
            let root = pen.write_alike(1, None, b"kept").await;
            let sunday = night(&tree.cluster, "main-0", &["lost write"]).await;
            let (mut nights, mut copies) = (vec![tree.clone()], vec![(COPIED_IDS, root..root + 1)]);
            for (letter, name) in nodes.chars().zip(NIGHTS) {
                let id =
                    crash(&mut pen, 1, if letter.is_uppercase() { "lost write" } else { "torn page" }).await;
                match letter.to_ascii_lowercase() {
                    'c' => copies.push((COPIED_IDS, id..id + 1)),
                    'f' => copies.push((FOREIGN_IDS, id..id + 1)),
                    _ => {}
                }
                wait(1.0).await;
                nights.push(night(&tree.cluster, name, &["lost write"]).await);
            }
            record_all_copies(&tree, "main--rootline-copies", copies).await;
            tree.close().await;
            let verdicts = async || {
                let mut all = Vec::new();
                for through in [&sunday, &tree] {
                    mark(through, "lost write at N", Status::Fixed, None).await.unwrap();
                    for night in &nights {
                        all.push(statuses(night, None).await);
                    }
                }
                all
            };
            let before = verdicts().await;
            for _ in 0..2 {
                tree.run_pruning(&keep("log"), false).await.unwrap();
                assert_eq!(verdicts().await, before, "{nodes}");
            }
        });
    }
}

#[test]
fn only_a_node_that_has_run_gives_the_time_of_a_fix() {
    stories(0..1, |world| async move {
        let (monday, mut pen) = with_tables(&world, 1).await;
        pen.write_alike(1, None, b"early").await;
        let sunday = night(&monday.cluster, "main-0", &["lost write"]).await;
        pen.write_alike(1, None, b"late").await;
        wait(1.0).await;
        let tuesday = night(&monday.cluster, "main-2", &["lost write"]).await;
        let check = async |after: &str| {
            mark(&monday, "lost write at N", Status::Fixed, None).await.unwrap();
            let found = [statuses(&sunday, None).await, statuses(&tuesday, None).await];
            assert_eq!(found, [["fixed"], ["returned"]], "after {after}");
        };
        let mut idle = Pen::open(&monday, "query-0").await;
        check("a stream without nodes").await;
        let copy = crash(&mut idle, 1, "torn page").await;
        record_copies(&monday, "main--rootline-copies", COPIED_IDS, copy..copy + 1).await;
        check("a copy").await;
        fall_silent(&monday.cluster).await;
        check("merges").await;
        monday.close().await;
        check("a closing").await;
        monday.run_pruning(&keep("log"), false).await.unwrap();
        check("a pruning").await;
    });
}

#[test]
fn a_copy_is_no_return_after_a_pruning_and_a_mark_through_it_hides_none() {
    for (has_own_node, kept) in [(false, "log"), (true, "verdict"), (true, "log")] {
        stories(0..1, |world| async move {
            let (copies, mut pen) = with_tables(&world, 1).await;
            let monday = night(&copies.cluster, "main-1", &["lost write"]).await;
            mark(&monday, "lost write at N", Status::Fixed, None).await.unwrap();
            let tuesday = night(&copies.cluster, "main-2", &["lost write"]).await;
            let root = pen.write_alike(1, None, b"kept").await;
            let last = crash(&mut pen, 3, "lost write").await + 3;
            let mut verdict = Payloads::default();
            verdict.push(None, [Event { kind: "verdict", time: None, body: b"bad" }]);
            copies.model.lock().add(pen.stream, pen.tip, verdict);
            pen.send(last..last + 1).await;
            if has_own_node {
                Pen::open(&copies, "query-0").await.write_alike(1, None, b"own").await;
            }
            // The copy has stopped early.
            record_copies(&copies, "main--rootline-copies", COPIED_IDS, root..last + 2).await;
            copies.close().await;
            copies.run_pruning(&keep(kept), false).await.unwrap();
            assert_eq!(statuses(&copies, None).await, ["fixed"], "with {kept} kept");

            mark(&copies, "lost write at N", Status::Fixed, None).await.unwrap();
            for (tree, status) in [(&copies, "fixed"), (&monday, "fixed"), (&tuesday, "returned")] {
                assert_eq!(statuses(tree, None).await, [status], "{} with {kept} kept", tree.name);
            }
        });
    }
}

/// A tree whose nodes are all copies of this kind. It is named after its `records`.
pub async fn copied_night(
    cluster: &Arc<Cluster>,
    records: &'static str,
    kind: &'static str,
    messages: &[&str],
) -> Arc<Tree> {
    let tree = night(cluster, records.strip_suffix("--rootline-copies").unwrap(), messages).await;
    record_copies(&tree, records, kind, 0..NodeId::MAX).await;
    tree
}

#[test]
fn a_foreign_import_gives_a_fix_its_first_time_and_never_a_later_one() {
    for message in ["lost write", "torn page"] {
        stories(0..1, |world| async move {
            let cluster = &with_tables(&world, 1).await.0.cluster;
            let sunday = night(cluster, "web-0", &["lost write"]).await;
            let monday = copied_night(cluster, "web-1--rootline-copies", FOREIGN_IDS, &[message]).await;
            mark(&monday, "lost write at N", Status::Fixed, None).await.unwrap();
            let tuesday = night(cluster, "web-2", &["lost write"]).await;
            let archive = copied_night(cluster, "web-old--rootline-copies", FOREIGN_IDS, &[message]).await;
            mark(&archive, "lost write at N", Status::Fixed, None).await.unwrap();
            let found = [statuses(&sunday, None).await, statuses(&tuesday, None).await];
            assert_eq!(found, [["fixed"], ["returned"]], "through {message}");
        });
    }
}

#[test]
fn only_a_mark_on_the_returned_bug_settles_a_foreign_import() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["alice", "bob"]).await;
        mark(&monday, "alice at N", Status::Fixed, None).await.unwrap();
        let tuesday = copied_night(cluster, "web-2--rootline-copies", FOREIGN_IDS, &["alice", "bob"]).await;
        let kept = copied_night(cluster, "web-kept--rootline-copies", COPIED_IDS, &["alice", "bob"]).await;
        mark(&tuesday, "bob at N", Status::Fixed, None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["returned", "fixed"]);
        set_rules(&monday, &[Rule::Mask("alice|bob".into())], None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["returned"]);
        for (tree, status) in [(&kept, "returned"), (&tuesday, "fixed"), (&kept, "fixed")] {
            mark(tree, "N at N", Status::Fixed, None).await.unwrap();
            assert_eq!(statuses(&tuesday, None).await, [status], "through {}", tree.name);
        }
    });
}

#[test]
fn a_mark_through_a_campaign_undoes_those_through_foreign_imports() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["alice"]).await;
        mark(&monday, "alice at N", Status::Fixed, None).await.unwrap();
        let tuesday = copied_night(cluster, "web-2--rootline-copies", FOREIGN_IDS, &["alice"]).await;
        let wednesday = copied_night(cluster, "web-3--rootline-copies", FOREIGN_IDS, &["alice"]).await;
        for (tree, expected) in [
            (&tuesday, [["fixed"], ["returned"]]),
            (&wednesday, [["fixed"], ["fixed"]]),
            (&monday, [["returned"], ["returned"]]),
            (&wednesday, [["returned"], ["fixed"]]),
        ] {
            mark(tree, "alice at N", Status::Fixed, None).await.unwrap();
            let found = [statuses(&tuesday, None).await, statuses(&wednesday, None).await];
            assert_eq!(found, expected, "through {}", tree.name);
        }
    });
}

#[test]
fn a_mark_through_a_copy_keeps_the_time_of_the_fix_that_stands() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["alice"]).await;
        mark(&monday, "alice at N", Status::Fixed, None).await.unwrap();
        set_rules(&monday, &[Rule::Mask("alice".into())], None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["alice"]).await;
        mark(&tuesday, "N at N", Status::Fixed, None).await.unwrap();
        let wednesday = night(cluster, "web-3", &["alice"]).await;
        let kept = copied_night(cluster, "web-kept--rootline-copies", COPIED_IDS, &["alice"]).await;
        mark(&kept, "N at N", Status::Fixed, None).await.unwrap();
        let found = [statuses(&tuesday, None).await, statuses(&wednesday, None).await];
        assert_eq!(found, [["fixed"], ["returned"]]);
    });
}

#[test]
fn a_mark_through_a_copy_takes_no_time_from_the_fix_of_one_part() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["HTTP 409", "HTTP 503"]).await;
        mark(&monday, "HTTP N at N", Status::Fixed, None).await.unwrap();
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["HTTP 409", "HTTP 503"]).await;
        mark(&tuesday, "HTTP N at N [HTTP 503]", Status::Fixed, None).await.unwrap();
        set_rules(&monday, &[], None).await.unwrap();
        let kept = copied_night(cluster, "web-kept--rootline-copies", COPIED_IDS, &["HTTP 503"]).await;
        mark(&kept, "HTTP N at N", Status::Fixed, None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["returned"]);
    });
}

#[test]
fn a_misspelled_kind_is_told_from_one_that_a_pruning_has_removed() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let tree = pruned_night(cluster, "web-1", &["lost write"]).await;
        let query = BugsQuery { kinds: ["crashes".into()].into(), ..BugsQuery::default() };
        let ask = |node: Node| async move { node.bugs("web-1", query, &Trees::All).await };
        assert_eq!(tree.cluster.call("query-0", ask).await.unwrap().unknown_kinds["crashes"], ["crash"]);
    });
}

//! A mark follows its crashes when their signature changes, and no late request undoes a newer one.

use std::sync::Arc;

use rootline_engine::{Author, Node};
use rootline_protocol::identity::Revision;
use rootline_protocol::{Code, MarkQuery, Result, Rule, Signature, Status, Trees};
use rootline_sim::workload::fall_silent;
use rootline_sim::{Cluster, Tree, persist};

use crate::bugs::{against, crash, with_tables};
use crate::gate::gate;
use crate::kit::*;

/// With enough of each crash for a table of bugs.
pub async fn night(cluster: &Arc<Cluster>, name: &'static str, messages: &[&str]) -> Arc<Tree> {
    let tree = Tree::create(cluster, name, 1).await;
    let mut pen = Pen::open(&tree, "query-0").await;
    for message in messages {
        crash(&mut pen, 20, message).await;
    }
    tree
}

pub async fn mark(tree: &Tree, text: &str, status: Status, seen: Option<Revision>) -> Result<()> {
    let (name, signature) = (tree.name, Signature::of(text));
    let mark = move |node: Node| async move {
        node.mark(name, signature, MarkQuery::new(status), &Author { scope: Trees::All, seen }, &Trees::All)
            .await
    };
    persist(|| tree.cluster.call("query-0", mark)).await.map(drop)
}

pub async fn set_rules(tree: &Tree, rules: &[Rule], seen: Option<Revision>) -> Result<()> {
    let (name, rules) = (tree.name, rules.to_vec());
    let set = move |node: Node| async move {
        node.set_rules(name, &rules, &Author { scope: Trees::All, seen }).await
    };
    tree.cluster.call("query-0", set).await
}

/// Of each bug that the tree has, in the order of texts.
pub async fn statuses(tree: &Tree, earlier: Option<&str>) -> Vec<&'static str> {
    let mut bugs = against(tree, earlier).await.bugs;
    bugs.sort_by(|a, b| a.text.cmp(&b.text));
    let bugs = bugs.iter().filter(|bug| bug.count > 0);
    bugs.map(|bug| if bug.returned { "returned" } else { bug.status.name() }).collect()
}

pub fn keep_status() -> Rule {
    Rule::Keep(r"HTTP \d+".into())
}

#[test]
fn a_return_outlives_every_change_of_rules_and_the_marked_tree() {
    story(|world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["alice got HTTP 503"]).await;
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        mark(&monday, "alice got HTTP N at N [HTTP 503]", Status::Fixed, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["alice got HTTP 503"]).await;
        let (wednesday, branch) = (
            night(cluster, "web-3", &["bob got HTTP 503"]).await,
            night(cluster, "pr-7", &["alice got HTTP 503"]).await,
        );
        assert_eq!(statuses(&branch, Some("web-1")).await, ["returned"]);

        monday.drop_tree().await;
        let users = Rule::Mask("alice|bob".into());
        for rules in [vec![], vec![Rule::Only("got".into())], vec![users.clone()], vec![keep_status(), users]]
        {
            set_rules(&tuesday, &rules, None).await.unwrap();
            assert_eq!(statuses(&tuesday, None).await, ["returned"], "{rules:?}");
        }
        assert_eq!(statuses(&wednesday, None).await, ["returned"]);
    });
}

#[test]
fn a_finer_rule_leaves_known_only_what_the_marked_tree_had() {
    story(|world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["HTTP 503"]).await;
        mark(&monday, "HTTP N at N", Status::Known, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["HTTP 409", "HTTP 503"]).await;
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["none", "known"]);
        mark(&tuesday, "HTTP N at N [HTTP 503]", Status::None, None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["none", "none"]);
    });
}

#[test]
fn no_mark_on_a_joined_bug_or_of_another_project_hides_a_return() {
    story(|world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let (release, monday) =
            (night(cluster, "release", &["alice"]).await, night(cluster, "web-1", &["alice", "bob"]).await);
        mark(&monday, "alice at N", Status::Fixed, None).await.unwrap();
        mark(&monday, "bob at N", Status::Known, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["alice", "bob"]).await;
        for status in [Status::Known, Status::None] {
            mark(&release, "alice at N", status, None).await.unwrap();
            assert_eq!(statuses(&tuesday, Some("release")).await, ["returned", "known"]);
        }
        set_rules(&monday, &[Rule::Mask("alice|bob".into())], None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["returned"]);
        mark(&tuesday, "N at N", Status::Known, None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["known"]);
    });
}

#[test]
fn a_bug_that_is_fixed_through_a_quiet_night_returns_only_after_that_night() {
    story(|world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let sunday = night(cluster, "web-0", &["rare"]).await;
        let monday = night(cluster, "web-1", &["other"]).await;
        let tuesday = night(cluster, "web-2", &["rare"]).await;
        cluster.restart_all().await;
        monday.close().await;
        fall_silent(cluster).await;
        mark(&monday, "rare at N", Status::Fixed, None).await.unwrap();
        assert_eq!(
            [statuses(&sunday, None).await, statuses(&tuesday, None).await],
            [["fixed"], ["returned"]]
        );
    });
}

#[test]
fn a_late_request_undoes_no_newer_mark_or_rule() {
    story(|world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let tree = night(cluster, "web", &["HTTP 503"]).await;
        let revision = async || {
            cluster.call("query-0", |node| async move { node.project_revision("web").await }).await.ok()
        };
        let first = revision().await;
        mark(&tree, "HTTP N at N", Status::Known, first).await.unwrap();
        mark(&tree, "HTTP N at N", Status::Fixed, revision().await).await.unwrap();
        mark(&tree, "HTTP N at N", Status::Known, first).await.unwrap();
        assert_eq!(mark(&tree, "HTTP N at N", Status::None, first).await.unwrap_err().code, Code::Conflict);
        assert_eq!(statuses(&tree, None).await, ["fixed"]);

        set_rules(&tree, &[], first).await.unwrap();
        assert_eq!(set_rules(&tree, &[keep_status()], first).await.unwrap_err().code, Code::Conflict);
        set_rules(&tree, &[keep_status()], revision().await).await.unwrap();
        set_rules(&tree, &[], first).await.unwrap();
        assert!(against(&tree, None).await.bugs[0].text.ends_with("[HTTP 503]"));
    });
}

#[test]
fn a_first_mark_may_name_a_signature_of_any_earlier_rules() {
    for (status, marked, expected) in
        [(Status::Fixed, 0, "returned"), (Status::Fixed, 1, "returned"), (Status::Known, 0, "known")]
    {
        stories(0..1, |world| async move {
            let cluster = &with_tables(&world, 1).await.0.cluster;
            let crashes = &["alice got HTTP 503"];
            let nights = [night(cluster, "web-0", crashes).await, night(cluster, "web-1", &["other"]).await];
            let users = Rule::Mask("alice|bob".into());
            for rules in [vec![keep_status()], vec![users.clone()], vec![users, keep_status()]] {
                set_rules(&nights[0], &rules, None).await.unwrap();
            }
            mark(&nights[marked], "alice got HTTP N at N [HTTP 503]", status, None).await.unwrap();
            assert_eq!(statuses(&*night(cluster, "web-2", crashes).await, None).await, [expected]);
        });
    }
}

#[test]
fn or_one_of_an_earlier_release() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["exited with code 134"]).await;
        mark(&monday, "exited with code N at N", Status::Fixed, None).await.unwrap();
        let tuesday = night(cluster, "web-2", &["exited with code 134"]).await;
        assert_eq!(statuses(&tuesday, None).await, ["returned"]);
    });
}

#[test]
fn a_mark_on_a_part_that_is_gone_excuses_no_other_part() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let tuesday = night(cluster, "web-2", &["HTTP 500"]).await;
        set_rules(&tuesday, &[Rule::Keep(r"HTTP 5\d\d".into())], None).await.unwrap();
        for status in [Status::Known, Status::Fixed] {
            mark(&tuesday, "HTTP N at N", status, None).await.unwrap();
            assert_eq!(statuses(&tuesday, None).await, ["none"]);
        }
    });
}

#[test]
fn a_finer_rule_gives_no_part_of_a_pruned_bug_the_whole_count() {
    stories(0..1, |world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        let kept = crash(&mut pen, 2, "HTTP 503").await;
        pen.write_alike(1, None, b"kept").await;
        crash(&mut pen, 5, "HTTP 409").await;
        tree.close().await;
        tree.run_pruning(&keep("log"), false).await.unwrap();
        set_rules(&tree, &[keep_status()], None).await.unwrap();
        let [bug] = &against(&tree, None).await.bugs[..] else { panic!("it was split") };
        assert_eq!((&*bug.text, bug.count, bug.shallowest), ("HTTP N at N", 7, Some(kept)));

        for (name, message, new_bugs) in [("main-2", "HTTP 503", Some(0)), ("main-3", "HTTP 500", None)] {
            let later = night(&tree.cluster, name, &[message]).await;
            assert_eq!(gate(&later, "main").await, new_bugs, "{message}");
        }
    });
}

#[test]
fn rules_that_teams_have_together_taken_past_the_limit_can_be_removed() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let (own, other) = (night(cluster, "web-a", &["x"]).await, night(cluster, "web-b", &[]).await);
        let all = Vec::from_iter((0..41).map(|number| Rule::Mask(format!("word{number}"))));
        let (teams, team) =
            (all[..20].to_vec(), Author { scope: Trees::Only(vec!["web-a".into()]), seen: None });
        let set = |node: Node| async move { node.set_rules("web-a", &teams, &team).await };
        cluster.call("query-0", set).await.unwrap();
        set_rules(&other, &all[20..40], None).await.unwrap();
        assert_eq!(statuses(&own, None).await, ["none"]);
        assert_eq!(set_rules(&own, &all, None).await.unwrap_err().code, Code::TooLarge);
        set_rules(&own, &all[1..40], None).await.unwrap();
    });
}

#[test]
fn a_mark_on_a_part_hides_no_return_once_rules_join_the_parts() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = night(cluster, "web-1", &["alice", "7", "HTTP 500", "HTTP 404"]).await;
        for (text, status) in
            [("alice at N", Status::Fixed), ("N at N", Status::Known), ("HTTP N at N", Status::Fixed)]
        {
            mark(&monday, text, status, None).await.unwrap();
        }
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        mark(&monday, "HTTP N at N [HTTP 404]", Status::Known, None).await.unwrap();
        let (tuesday, user) =
            (night(cluster, "web-2", &["alice", "HTTP 500", "HTTP 404"]).await, Rule::Mask("alice".into()));
        set_rules(&monday, &[keep_status(), user.clone()], None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["known", "returned", "returned"]);
        set_rules(&monday, &[user], None).await.unwrap();
        assert_eq!(statuses(&tuesday, None).await, ["returned", "returned"]);
    });
}

#[test]
fn known_goes_to_no_part_that_the_marked_tree_got_later() {
    stories(0..1, |world| async move {
        let (tree, mut pen) = with_tables(&world, 1).await;
        crash(&mut pen, 2, "HTTP 503").await;
        mark(&tree, "HTTP N at N", Status::Known, None).await.unwrap();
        crash(&mut pen, 2, "HTTP 409").await;
        set_rules(&tree, &[keep_status()], None).await.unwrap();
        assert_eq!(statuses(&tree, None).await, ["none", "known"]);
    });
}

pub async fn pruned_night(cluster: &Arc<Cluster>, name: &'static str, messages: &[&str]) -> Arc<Tree> {
    let tree = night(cluster, name, messages).await;
    Pen::open(&tree, "query-0").await.write_alike(1, None, b"kept").await;
    tree.close().await;
    tree.run_pruning(&keep("log"), false).await.unwrap();
    tree
}

#[test]
fn a_mark_on_a_part_gives_a_pruned_bug_no_status_but_shows_its_return() {
    stories(0..1, |world| async move {
        let cluster = &with_tables(&world, 1).await.0.cluster;
        let monday = pruned_night(cluster, "web-1", &["HTTP 409"]).await;
        let tuesday = night(cluster, "web-2", &["HTTP 503"]).await;
        let wednesday = pruned_night(cluster, "web-3", &["HTTP 503"]).await;
        set_rules(&monday, &[keep_status()], None).await.unwrap();
        mark(&tuesday, "HTTP N at N [HTTP 503]", Status::Fixed, None).await.unwrap();
        assert_eq!(
            [statuses(&monday, None).await, statuses(&wednesday, None).await],
            [["none"], ["returned"]]
        );
    });
}

//! Campaigns end.

use rootline_local::Role;

use crate::support::{Http, World, chain, eventually};

#[tokio::test]
async fn a_closed_tree_refuses_new_nodes_at_every_node_and_is_still_read() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    let first = http.open("t").await;
    http.append("t", &chain(first..first + 3, None)).await.assert_ok();
    assert_eq!(program.ok(&["close", "t"]).await, "Closed t.\n");
    for http in world.every_node() {
        http.append("t", &chain(first + 3..first + 4, Some(first))).await.refused(409, "closed");
        http.call("POST", "t/streams").await.refused(409, "closed");
        http.append("t", &chain(first..first + 3, None)).await.assert_ok();
        assert_eq!(http.seal("t", first).await, first + 3);
        http.assert_path("t", first..first + 3).await;
        assert_eq!(http.get("t").await["state"], "closed");
    }
    assert!(program.ok(&["trees", "--long"]).await.contains("closed"));
    world.write("t.csv", "key,parent_key,kind,body\na,,log,x\n");
    program.fails(&["import", "t", "t.csv"], 1, &["is closed"]).await;
    program.fails(&["close", "other"], 1, &["no tree named other"]).await;
}

const CAMPAIGN: &str =
    "key,parent_key,kind,body\nroot,,log,boot\nok,root,pass,\nslow,root,fault,disk\nbad,slow,crash,oops\n";

#[tokio::test]
async fn pruning_asks_first_and_keeps_each_kept_path_byte_for_byte() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    world.write("t.csv", CAMPAIGN);
    program.ok(&["import", "t", "t.csv"]).await;
    let id =
        async |key| http.get(&format!("t/keys?key={key}")).await["ids"][0].as_str().unwrap().parse().unwrap();
    let (passed, crashed, prune) =
        (id("ok").await, id("bad").await, ["prune", "t", "--keep", "crash", "--yes"]);
    let before = http.path("t", crashed, "").await.body;

    let seal = format!("t/streams/{}/seal", http.open("t").await);
    let receipt = http.call("POST", &seal).await.headers["rootline-receipt"].clone();

    program.fails(&prune, 1, &["close it first"]).await;
    program.ok(&["close", "t"]).await;
    program.fails(&["prune", "t", "--keep", "crsh", "--yes"], 1, &["did you mean \"crash\""]).await;
    program.fails(&["prune", "t", "--sample", "pass=1"], 2, &["pass=1%"]).await;
    program.fails(&["prune", "t", "--sample", "pass=50%,pass=1%", "--yes"], 1, &["twice"]).await;
    program.fails(&prune[..4], 1, &["would keep 3 of 4 nodes", "not pruned"]).await;
    http.path("t", passed, "").await.assert_ok();

    assert!(program.ok(&prune).await.starts_with("Kept 3 of 4 nodes"));
    for http in world.every_node() {
        assert_eq!(http.path("t", crashed, "").await.body, before);
        assert_eq!(http.call("POST", &seal).await.headers["rootline-receipt"], receipt);
        http.path("t", passed, "").await.refused(410, "removed");
        http.call("GET", "t/counts?kinds=pass").await.refused(410, "removed");
        assert_eq!(http.get("t/counts?kinds=crash").await["total"], 1);
        assert_eq!(http.get("t").await["state"], "pruned");
    }
}

#[tokio::test]
async fn a_policy_is_listed_can_be_removed_and_drops_an_idle_tree() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    http.open("t").await;
    program.fails(&["retain", "t", "--after", "7d"], 2, &["--drop"]).await;
    program.fails(&["retain", "t", "--after", "0s", "--drop"], 1, &["from a second"]).await;
    program.ok(&["retain", "t", "--after", "7d", "--keep", "crash", "--sample", "pass=7%"]).await;
    assert!(program.ok(&["trees", "--long"]).await.contains("prune to crash,pass=7% after 7days"));
    program.ok(&["retain", "t", "--forever"]).await;
    assert!(http.get("t").await["policy"].is_null());
    program.ok(&["retain", "t", "--after", "2s", "--drop"]).await;
    eventually("the tree is dropped", async || http.call("GET", "t").await.status == 404).await;
}

#[tokio::test]
async fn a_due_tree_shows_in_the_list_and_the_metrics_until_its_policy_is_withdrawn() {
    let world = World::start().await;
    let (http, program) = (world.http(), world.program());
    http.open("t").await;
    program.ok(&["retain", "t", "--after", "15s", "--drop"]).await;
    assert_eq!(http.get("t").await["policy_due"], false);
    let is_alerted = async || {
        let mut metrics = String::new();
        for url in world.cluster.urls(Role::Compact) {
            let node = Http::new(&url);
            metrics += &node.send(node.request("GET", "/metrics")).await.text();
        }
        metrics.contains(r#"rootline_tree_due_seconds{tree="t"}"#)
    };
    let is_listed = async || program.ok(&["trees", "--long"]).await.contains("due: drop after 15s");
    eventually("the tree is due", async || is_alerted().await && is_listed().await).await;
    program.ok(&["retain", "t", "--forever"]).await;
    eventually("it no longer is", async || !is_alerted().await && !is_listed().await).await;
    assert_eq!(http.get("t").await["state"], "open");
}

#[tokio::test]
async fn a_restart_of_all_nodes_holds_policies_until_they_are_resumed() {
    let mut world = World::start().await;
    let (http, program) = (world.http(), world.program());
    for tree in ["a", "b", "c"] {
        http.open(tree).await;
        program.ok(&["retain", tree, "--after", "7d", "--drop"]).await;
    }
    for index in 0..world.cluster.processes().len() {
        world.cluster.kill(index).await.unwrap();
    }
    world.cluster.restart_all().await.unwrap();
    let held = async || program.ok(&["trees", "--long"]).await.matches("held: drop after 7days").count();
    eventually("all are held", async || held().await == 3).await;
    program.fails(&["retain", "--all", "--forever"], 2, &["--all"]).await;
    program.ok(&["retain", "b", "--resume"]).await;
    assert_eq!(held().await, 2);
    assert!(program.ok(&["retain", "--all", "--resume"]).await.contains("resumed: 2"));
    assert_eq!(held().await, 0);
}

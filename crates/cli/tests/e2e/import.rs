//! `rootline import`: what is saved, and what happens when it runs again.

use std::fmt::Write;

use axum::http::{HeaderMap, Method, Uri};
use bytes::Bytes;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rootline_local::{Role, Signal};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::support::{Program, World, eventually, ids_of, node, on_each_store};

const HEADER: &str = "key,parent_key,kind,time,body\n";

/// Node `n` has the key `kN`, one event, and a parent shortly before it.
fn parents(nodes: usize) -> Vec<Option<usize>> {
    let mut random = StdRng::seed_from_u64(1);
    (0..nodes).map(|node| (node > 0).then(|| node.saturating_sub(random.random_range(1..6)))).collect()
}

fn shuffled_csv(parents: &[Option<usize>], seed: u64) -> String {
    let mut rows: Vec<_> = parents.iter().enumerate().collect();
    rows.shuffle(&mut StdRng::seed_from_u64(seed));
    rows.into_iter().fold(HEADER.into(), |mut csv, (node, parent)| {
        let parent = parent.map(|parent| format!("k{parent}")).unwrap_or_default();
        writeln!(csv, "k{node},{parent},log,{node},step {node}").unwrap();
        csv
    })
}

/// Checks the path to `leaf` against a walk up the parents.
async fn assert_imported(program: &Program, parents: &[Option<usize>], leaf: usize) {
    let mut expected: Vec<_> = std::iter::successors(Some(leaf), |&node| parents[node]).collect();
    expected.reverse();
    let path = program.json(&["path", "t", "--key", &format!("k{leaf}")]).await;
    let rows = path["nodes"].as_array().unwrap();
    assert_eq!(rows.len(), expected.len());
    for (row, node) in rows.iter().zip(expected) {
        assert_eq!(row["key"], format!("k{node}"));
        assert_eq!(row["events"], json!([{"kind": "log", "time": node, "body": format!("step {node}")}]));
    }
    let steps = ids_of(&path).windows(2).filter(|pair| pair[1] != pair[0] + 1).count();
    assert!(steps as u32 <= parents.len().ilog2(), "the path lies in {steps} ranges of ids");
}

async fn nodes(world: &World) -> Value {
    world.http().get("t").await["nodes"].take()
}

#[tokio::test]
async fn rows_in_any_order_import_once() {
    on_each_store(async |world| {
        let (program, parents) = (world.program(), parents(40_000));
        world.write("one.csv", shuffled_csv(&parents, 1));
        world.write("same.csv", shuffled_csv(&parents, 2));
        assert_eq!(
            program.ok(&["import", "t", "one.csv"]).await,
            "Imported 40,000 nodes and 40,000 events into t.\n"
        );
        assert!(program.ok(&["import", "t", "same.csv"]).await.starts_with("Nothing to add"));
        assert_eq!(nodes(world).await, 40_000);
        for leaf in [0, 777, 39_999] {
            assert_imported(&program, &parents, leaf).await;
        }
    })
    .await;
}

#[tokio::test]
async fn an_interrupted_import_is_continued_and_a_changed_file_is_refused() {
    let world = World::start().await;
    let (program, parents) = (world.program(), parents(300_000));
    let csv = shuffled_csv(&parents, 1);
    world.write("tree.csv", &csv);
    world.http().open("t").await;
    // The store lets one write to the log pass at a time, until some nodes are saved. The file is longer than
    // that write and the batches in flight behind it. Each different hold releases the one before.
    let hold = |step: u64| json!({"hold": {"method": "PUT", "key_contains": "log-", "count": 1000 + step}});
    world.set_faults(hold(0)).await;
    let mut import = program.command(&["import", "t", "tree.csv"]).spawn().unwrap();
    let store = world.store();
    let is_stuck = async || store.send(store.request("GET", "/_stats")).await.ok()["held"] != 0;
    for step in 1.. {
        eventually("the import is stuck", is_stuck).await;
        if nodes(&world).await != 0 {
            break;
        }
        world.set_faults(hold(step)).await;
    }
    import.kill().await.unwrap();
    world.set_faults(json!({})).await;
    let saved = nodes(&world).await.as_u64().unwrap();
    assert!((1..300_000).contains(&saved), "{saved} nodes were saved");

    world.write("other.csv", csv.replace(",step 0\n", ",another root\n"));
    program.fails(&["import", "t", "other.csv"], 1, &[r#""k0" with other events"#]).await;

    let elsewhere = tempfile::tempdir().unwrap();
    std::fs::write(elsewhere.path().join("copy.csv"), shuffled_csv(&parents, 2)).unwrap();
    let resumed = Program::new(&world.cluster.urls(Role::Ingest)[0], elsewhere.path())
        .ok(&["import", "t", "copy.csv"])
        .await;
    assert!(resumed.contains("which already had the other"), "{resumed}");
    assert_eq!(nodes(&world).await, 300_000);
    assert!(program.ok(&["import", "t", "tree.csv"]).await.starts_with("Nothing to add"));
    assert_imported(&program, &parents, 299_999).await;
}

#[tokio::test]
async fn imports_that_start_together_save_the_file_once() {
    let world = World::with(|config| config.store_profile = "s3".into()).await;
    let parents = parents(40_000);
    world.write("tree.csv", shuffled_csv(&parents, 1));
    let machines =
        Vec::from_iter(world.every_node().iter().map(|http| Program::new(&http.url, world.dir.path())));
    join_all(machines.iter().cycle().take(6).map(|machine| machine.ok(&["import", "t", "tree.csv"]))).await;
    assert_eq!(nodes(&world).await, 40_000);
    assert_imported(&world.program(), &parents, 39_999).await;
}

#[tokio::test]
async fn imports_of_overlapping_files_that_start_together_save_each_node_once() {
    let world = World::with(|config| config.store_profile = "s3".into()).await;
    let (program, parents) = (world.program(), parents(60_000));
    let files = [20_000, 60_000, 10, 40_000].map(|nodes| {
        world.write(&nodes.to_string(), shuffled_csv(&parents[..nodes], 1));
        nodes.to_string()
    });
    join_all(files.iter().map(async |file| program.ok(&["import", "t", file]).await)).await;
    assert_eq!(nodes(&world).await, 60_000);
    assert_eq!(program.content("t", "k59999").await[0][0], "k0");
}

/// A way to the node at `url` that lets `passed` requests for one call on the target through, and holds the others until
/// it is opened.
struct Gate {
    url: String,
    requests: watch::Receiver<usize>,
    is_open: watch::Sender<bool>,
}

impl Gate {
    async fn before(url: &str, call: &'static str, passed: usize) -> Gate {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (own_url, url) = (format!("http://{}", listener.local_addr().unwrap()), url.to_owned());
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        let ((counter, requests), (is_open, opened)) = (watch::channel(0), watch::channel(false));
        let relay = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
            if uri.path().ends_with(call) && !uri.path().contains("rootline-copies") {
                counter.send_modify(|requests| *requests += 1);
                if *counter.borrow() > passed {
                    opened.clone().wait_for(|&is_open| is_open).await.unwrap();
                }
            }
            let request = client.request(method, format!("{url}{uri}")).headers(headers);
            let reply = request.body(body).send().await.unwrap();
            let (status, mut headers) = (reply.status(), reply.headers().clone());
            headers.remove("rootline-route");
            headers.remove("transfer-encoding");
            (status, headers, reply.bytes().await.unwrap())
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
        Gate { url: own_url, requests, is_open }
    }
}

#[tokio::test]
async fn a_stalled_import_neither_doubles_nor_mixes_with_one_that_overtakes_it() {
    let world = World::start().await;
    // Three batches, of which the two files share the first.
    for (file, body) in [("one.csv", "one"), ("other.csv", "other")] {
        let row = |node| format!("k{node},k{},log,,{}\n", node - 1, if node < 20_000 { "" } else { body });
        world.write(file, format!("{HEADER}k0,\n{}", String::from_iter((1..40_000).map(row))));
    }
    let overtake = async |(passed, overtaking): (usize, &str)| {
        let (tree, file) = (&format!("{overtaking}-{passed}"), &format!("{overtaking}.csv"));
        let (mut gate, program) =
            (Gate::before(world.cluster.url(), "/nodes", passed).await, world.program());
        let (stalled, args) = (Program::new(&gate.url, world.dir.path()), ["import", tree, "one.csv"]);
        let (ended, ()) = tokio::join!(stalled.run(&args), async {
            gate.requests.wait_for(|&requests| requests > passed).await.unwrap();
            program.ok(&["import", tree, file]).await;
            gate.is_open.send_replace(true);
        });
        let is_refused = ended.code == Some(1) && ended.stderr.contains(r#""k20000" with other events"#);
        assert!(
            if overtaking == "one" { ended.code == Some(0) } else { is_refused },
            "{tree}: {}",
            ended.stderr
        );
        assert_eq!(world.http().get(tree).await["nodes"], 40_000, "{tree}");
        let path = program.json(&["path", tree, "k39999", "--from-depth", "20000"]).await;
        assert!(path["nodes"].as_array().unwrap().iter().all(|node| node["events"][0]["body"] == overtaking));
    };
    join_all([(0, "one"), (1, "one"), (0, "other"), (1, "other")].map(overtake)).await;
}

/// Some of its keys are looked up before the other import has saved them, and the rest after.
#[tokio::test]
async fn an_import_that_is_overtaken_while_it_compares_does_not_refuse_its_file() {
    let world = World::start().await;
    let (program, parents) = (world.program(), parents(100_000));
    world.write("root.csv", shuffled_csv(&parents[..1], 1));
    world.write("tree.csv", shuffled_csv(&parents, 1));
    program.ok(&["import", "t", "root.csv"]).await;
    let mut gate = Gate::before(world.cluster.url(), "/keys", 1).await;
    let (slow, args) = (Program::new(&gate.url, world.dir.path()), ["import", "t", "tree.csv"]);
    let (said, ()) = tokio::join!(slow.ok(&args), async {
        gate.requests.wait_for(|&requests| requests > 1).await.unwrap();
        program.ok(&args).await;
        gate.is_open.send_replace(true);
    });
    assert!(said.starts_with("Nothing to add"), "{said}");
    assert_eq!(nodes(&world).await, 100_000);
}

#[tokio::test]
async fn nodes_that_a_writer_has_saved_are_recognised() {
    let world = World::start().await;
    let (http, first) = (world.http(), world.http().open("t").await);
    let mut saved = [node(first, None, &[]), node(first + 1, Some(first), &[])];
    (saved[0]["key"], saved[1]["key"]) = ("a".into(), "b".into());
    http.append("t", &saved).await.assert_ok();
    world.write("tree.csv", format!("{HEADER}b,a\na,\n"));
    assert!(world.program().ok(&["import", "t", "tree.csv"]).await.starts_with("Nothing to add"));
    assert_eq!(nodes(&world).await, 2);
}

#[tokio::test]
async fn a_file_is_imported_anew_after_a_drop() {
    let world = World::start().await;
    world.write("tree.csv", format!("{HEADER}b,a\na,\n"));
    for http in world.every_node() {
        let said = Program::new(&http.url, world.dir.path()).ok(&["import", "t", "tree.csv"]).await;
        assert_eq!((&*said, nodes(&world).await), ("Imported 2 nodes and 0 events into t.\n", 2.into()));
        world.program().ok(&["drop", "t"]).await;
    }
    world.http().open("t").await;
    world.http().call("POST", "/v1/trees/t/streams?name=../x").await.refused(400, "bad_request");
}

#[tokio::test]
async fn an_import_outlasts_the_death_of_an_ingest_node() {
    let mut world = World::with(|config| config.store_profile = "s3".into()).await;
    let (program, parents) = (world.program(), parents(200_000));
    world.write("tree.csv", shuffled_csv(&parents, 1));
    world.http().open("t").await;
    let import = program.ok(&["import", "t", "tree.csv", "--retry-for", "60"]);
    tokio::join!(import, async {
        eventually("the import has begun", async || nodes(&world).await != 0).await;
        let status = world.http().get("t/status").await;
        let partition = status["partitions"]
            .as_array()
            .unwrap()
            .iter()
            .find(|partition| partition["nodes"] != 0)
            .unwrap();
        let owner =
            world.cluster.processes().iter().position(|process| partition["owner"] == process.url).unwrap();
        world.cluster.signal(owner, Signal::SIGKILL).unwrap();
    });
    assert_eq!(nodes(&world).await, 200_000);
    assert_imported(&program, &parents, 199_999).await;
}

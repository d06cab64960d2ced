//! `rootline import`: what is saved, and what happens when it runs again.

use std::fmt::Write;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, Method, Uri};
use bytes::Bytes;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rootline_local::{Role, Signal};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::Barrier;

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
async fn an_interrupted_import_is_continued_and_no_other_file_takes_its_place() {
    let world = World::start().await;
    let (program, parents) = (world.program(), parents(300_000));
    let csv = shuffled_csv(&parents, 1);
    world.write("tree.csv", &csv);
    world.http().open("t").await;
    // The store lets one write to the log pass at a time, until some nodes are saved. The file is longer than
    // that write and the batches in flight behind it. Each different hold releases the one before.
    let hold = |step: u64| json!({"hold": {"method": "PUT", "key_contains": "/log/", "count": 1000 + step}});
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

    world.write(
        "other.csv",
        csv.replace(",step 0\n", ",another root\n").replace(",step 299999\n", ",another leaf\n"),
    );
    assert_eq!(
        program.ok(&["import", "t", "other.csv"]).await,
        "Imported 300,000 nodes and 300,000 events into t.\n"
    );

    let elsewhere = tempfile::tempdir().unwrap();
    std::fs::write(elsewhere.path().join("copy.csv"), shuffled_csv(&parents, 2)).unwrap();
    let resumed = Program::new(&world.cluster.urls(Role::Ingest)[0], elsewhere.path())
        .ok(&["import", "t", "copy.csv"])
        .await;
    assert!(resumed.contains("an earlier run had saved"), "{resumed}");
    assert_eq!(nodes(&world).await, 600_000);
    for file in ["tree.csv", "other.csv"] {
        assert!(program.ok(&["import", "t", file]).await.starts_with("Nothing to add"));
    }
}

#[tokio::test]
async fn imports_that_start_together_on_one_machine_save_the_file_once() {
    let world = World::with(|config| config.store_profile = "s3".into()).await;
    let program = world.program();
    world.write("tree.csv", shuffled_csv(&parents(20_000), 1));
    let said = join_all((0..4).map(|_| program.ok(&["import", "t", "tree.csv"]))).await;
    assert_eq!(said.iter().filter(|line| line.starts_with("Nothing to add")).count(), 3, "{said:?}");
    assert_eq!(nodes(&world).await, 20_000);
}

/// A way to the node at `url` that holds the first append back: it passes the barrier twice before it goes on.
async fn holding_first_append(url: &str, barrier: Arc<Barrier>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (own_url, url) = (format!("http://{}", listener.local_addr().unwrap()), url.to_owned());
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let barrier = Arc::new(Mutex::new(Some(barrier)));
    let relay = async move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| {
        let barrier = barrier.lock().unwrap().take_if(|_| uri.path().ends_with("/nodes"));
        if let Some(barrier) = barrier {
            barrier.wait().await;
            barrier.wait().await;
        }
        let request = client.request(method, format!("{url}{uri}")).headers(headers);
        let reply = request.body(body).send().await.unwrap();
        let (status, mut headers) = (reply.status(), reply.headers().clone());
        headers.remove("rootline-route");
        headers.remove("transfer-encoding");
        (status, headers, reply.bytes().await.unwrap())
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(relay)).into_future());
    own_url
}

#[tokio::test]
async fn an_import_that_meets_its_twin_from_another_machine_stops_after_one_batch() {
    const BATCH: u64 = 16_384;
    let world = World::start().await;
    let rows = (1..40_000).map(|node| format!("k{node},k{}\n", node - 1));
    world.write("chain.csv", format!("{HEADER}k0,\n{}", String::from_iter(rows)));

    // The other machine's first batch is saved after this import has looked for it. Only the same nodes are a twin.
    for (tree, is_twin) in [("same", true), ("other", false)] {
        let (http, barrier) = (world.http(), Arc::new(Barrier::new(2)));
        let url = holding_first_append(world.cluster.url(), barrier.clone()).await;
        let (program, args) = (Program::new(&url, world.dir.path()), ["import", tree, "chain.csv"]);
        let other_machine = async {
            barrier.wait().await;
            let first = http.open(tree).await;
            let keyed = |n: u64| {
                let mut node = node(first + n, n.checked_sub(1).map(|parent| first + parent), &[]);
                node["key"] = if n == 9 && !is_twin { "odd".into() } else { format!("k{n}").into() };
                node
            };
            http.append(tree, &Vec::from_iter((0..BATCH).map(keyed))).await.assert_ok();
            barrier.wait().await;
        };
        let (ended, ()) = tokio::join!(program.run(&args), other_machine);
        assert_eq!(ended.code, Some(if is_twin { 75 } else { 0 }), "{}", ended.stderr);
        if is_twin {
            assert!(ended.stderr.contains("the first 16,384 nodes twice"), "{}", ended.stderr);
            assert_eq!(http.get(tree).await["nodes"], 2 * BATCH);
            assert!(program.ok(&args).await.contains("an earlier run had saved"));
        }
        assert_eq!(http.get(tree).await["nodes"], 40_000 + BATCH);
    }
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

#[tokio::test]
async fn files_that_start_alike_are_told_apart() {
    let world = World::start().await;
    let (program, http) = (world.program(), world.http());
    let writer = http.open("t").await;
    let mut root = node(writer, None, &[]);
    root["key"] = "a".into();
    http.append("t", &[root]).await.assert_ok();

    let files =
        ["a,\nb,a\nc,b\n", "a,\nb,a\n", "a,\nb,a\nc,b\nd,c\n", "a,\nb,a\nc,a\n", "a,\nb,a\nc,b,log,1,x\n"];
    for (round, outcome) in ["Imported", "Nothing to add"].into_iter().enumerate() {
        for rows in files {
            world.write("tree.csv", format!("{HEADER}{rows}"));
            let ended = program.run(&["import", "t", "tree.csv"]).await;
            assert!(
                ended.stdout.starts_with(outcome),
                "{rows:?} in round {round}: {}{}",
                ended.stdout,
                ended.stderr
            );
            assert!(ended.stderr.contains("other nodes with keys"));
        }
    }
    assert_eq!(nodes(&world).await, 16);
    http.append("t", &[node(writer + 1, Some(writer), &[])]).await.assert_ok();
}

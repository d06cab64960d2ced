//! A store that has no room left refuses every write, and still reads and deletes.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

use futures::future::join_all;

use super::mock::{Guarded, Refusal};
use super::*;

const REFUSALS: [Refusal; 2] = [(507, "XMinioStorageFull"), (403, "QuotaExceeded")];

async fn count_keys(store: &Guarded, folder: &str) -> usize {
    let listing = format!("{}/bucket?list-type=2&prefix=some/prefix/{folder}", store.url);
    http_client().get(listing).send().await.unwrap().text().await.unwrap().matches("<Key>").count()
}

async fn has_ballast(store: &Guarded) -> bool {
    count_keys(store, "ballast/").await > 0
}

async fn has_whole_card(store: &Guarded) -> bool {
    count_keys(store, "card/").await == 257
}

async fn spawn_as(store: &Guarded, role: &str) -> Node {
    let mut serve = rootline(&format!("serve --role {role} --listen 127.0.0.1:0"), &[]);
    Node::spawn(serve.args(["--endpoint", &store.url])).await
}

async fn merged_tree() -> (Guarded, Node, Node) {
    let store = Guarded::start().await;
    let mut ingest = Node::spawn(&mut store.serve()).await;
    let mut compact = spawn_as(&store, "compact").await;
    tokio::join!(ingest.started(), compact.started());
    ingest.save_path(20).await;
    eventually("the log is merged", async || {
        let tree = Client::new(&ingest.url).unwrap().describe_tree("t").await.unwrap();
        tree.merge_lag_s == 0.0 && has_ballast(&store).await
    })
    .await;
    (store, ingest, compact)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drop_that_a_full_store_does_not_record_deletes_nothing_of_the_tree() {
    let (store, ingest, _compact) = merged_tree().await;
    let deleted = Arc::new(Mutex::new(Vec::new()));
    let note = deleted.clone();
    store.refuse(move |head| {
        let path = head.uri.path();
        if head.method == "DELETE" && ["/trees/", "/log-"].iter().any(|folder| path.contains(folder)) {
            note.lock().unwrap().push(path.to_owned());
        }
        (head.method == "PUT").then_some(REFUSALS[0])
    });
    let refused = http_client().delete(format!("{}/v1/trees/t", ingest.url)).send().await.unwrap();
    assert_eq!(refused.status(), 503);
    assert_eq!(*deleted.lock().unwrap(), [""; 0]);

    store.refuse(|_| None);
    assert_eq!(Client::new(&ingest.url).unwrap().describe_tree("t").await.unwrap().nodes, 20);
    eventually("the ballast is put back", async || has_ballast(&store).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_store_is_named_as_the_cause_and_a_drop_makes_room_in_it() {
    let cases = REFUSALS.map(async |refusal| {
        let (store, ingest, _compact) = merged_tree().await;

        // The ballast makes room for one write, and the tree's files for all.
        let (room, is_recorded) = (AtomicUsize::new(0), AtomicBool::new(false));
        store.refuse(move |head| {
            let path = head.uri.path();
            if head.method == "DELETE" && path.contains("/ballast/") {
                room.fetch_max(1, SeqCst);
            } else if head.method == "DELETE" && path.contains("/0/data/") && is_recorded.load(SeqCst) {
                room.store(usize::MAX, SeqCst);
            }
            let is_record = path.ends_with("/catalog/t");
            let fits = match room.load(SeqCst) {
                1 if head.method == "PUT" && is_record => !is_recorded.swap(true, SeqCst),
                room => room > 1,
            };
            (head.method == "PUT" && !fits).then_some(refusal)
        });
        let tree = |name| format!("{}/v1/trees/{name}", ingest.url);
        let refused = http_client().put(tree("another")).send().await.unwrap();
        assert_eq!(refused.status(), 503);
        assert!(
            refused.text().await.unwrap().contains("is full, and takes no write until a tree is dropped")
        );

        let other_incarnation = http_client().delete(tree("t?incarnation=0000000000000002")).send().await;
        assert_eq!(other_incarnation.unwrap().status(), 404);
        assert_eq!(http_client().delete(tree("t")).send().await.unwrap().status(), 200);
        assert_eq!(ingest.get("/v1/trees/t", "").await.status(), 404);
        ingest.save_path(1).await;
        eventually("the ballast is put back", async || has_ballast(&store).await).await;
    });
    join_all(cases).await;
}

/// Writes the tree `large`, which is larger than the ballast.
async fn write_large_tree(ingest: &Node) {
    let client = Client::new(&ingest.url).unwrap();
    client.create_tree("large", None).await.unwrap();
    let writer = client.writer("large").await.unwrap();
    for _ in 0..8 {
        let body = Vec::from_iter((0..100_000).map(|_| rand::random::<u8>()));
        let id = writer.append(None, None, &[Event { kind: "log", time: None, body: &body }]).await.unwrap();
        writer.wait_durable(id).await.unwrap();
    }
}

/// Its slots lie between those of `t`, and it is merged.
async fn add_large_tree(store: &Guarded, ingest: &Node) {
    write_large_tree(ingest).await;
    ingest.save_path(1).await;
    let client = Client::new(&ingest.url).unwrap();
    eventually("it is merged", async || {
        client.describe_tree("large").await.unwrap().merge_lag_s == 0.0 && has_whole_card(store).await
    })
    .await;
}

async fn drop_large_tree(node: &Node) -> u16 {
    http_client().delete(format!("{}/v1/trees/large", node.url)).send().await.unwrap().status().as_u16()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drop_frees_a_store_that_is_further_past_its_limit_than_the_ballast() {
    let (store, ingest, _compact) = merged_tree().await;
    add_large_tree(&store, &ingest).await;
    let (has_room, folder) = (AtomicBool::new(false), folder_of_large_tree(&ingest).await);
    store.refuse(move |head| {
        has_room.fetch_or(head.method == "DELETE" && head.uri.path().contains(&folder), SeqCst);
        (head.method == "PUT" && !has_room.load(SeqCst)).then_some(REFUSALS[0])
    });
    assert_eq!(drop_large_tree(&ingest).await, 200);
    assert_eq!(ingest.get("/v1/trees/large", "").await.status(), 404);
    ingest.save_path(1).await;
    eventually("the card is renewed", async || has_whole_card(&store).await).await;
}

async fn folder_of_large_tree(node: &Node) -> String {
    let found = node.get("/v1/trees/large/incarnation", "").await.text().await.unwrap();
    let found: serde_json::Value = serde_json::from_str(&found).unwrap();
    format!("trees/{}/0/data/", found["incarnation"].as_str().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drop_that_was_never_written_outlives_every_node_and_harms_no_other_tree() {
    let (store, mut ingest, mut compact) = merged_tree().await;
    add_large_tree(&store, &ingest).await;
    let folder = folder_of_large_tree(&ingest).await;
    store.refuse(|head| (head.method == "PUT").then_some(REFUSALS[0]));
    assert_eq!(drop_large_tree(&ingest).await, 200);
    assert_eq!(count_keys(&store, &folder).await, 0);
    let mut late = spawn_as(&store, "query").await;
    late.started().await;
    for node in [&ingest, &late] {
        assert_eq!(node.get("/v1/trees/large", "").await.status(), 404);
        assert_eq!(Client::new(&node.url).unwrap().list_trees().await.unwrap(), ["t"]);
    }
    tokio::try_join!(ingest.child.kill(), compact.child.kill(), late.child.kill()).unwrap();

    store.refuse(|_| None);
    let mut node = Node::spawn(&mut store.serve()).await;
    node.started().await;
    assert_eq!(node.get("/v1/trees/large", "").await.status(), 404);
    eventually("the card is renewed", async || has_whole_card(&store).await).await;
    assert_eq!(node.get("/v1/trees/large", "").await.status(), 404);
    let verified = rootline("verify t", &[]).args(["--endpoint", &store.url]).output().await.unwrap();
    let said = String::from_utf8(verified.stdout).unwrap();
    assert!(said.contains("t is sound: 21 nodes"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_is_confirmed_before_the_card_is_punched_keeps_the_tree_whole() {
    let (store, ingest, _compact) = merged_tree().await;
    add_large_tree(&store, &ingest).await;
    let folder = folder_of_large_tree(&ingest).await;
    let (files, is_punching) = (count_keys(&store, &folder).await, Arc::new(AtomicBool::new(false)));
    let note = is_punching.clone();
    // The punch is held up, and the store has room meanwhile.
    store.refuse(move |head| {
        if head.method == "DELETE" && head.uri.path().contains("/card/") {
            note.store(true, SeqCst);
            return Some((500, "InternalError"));
        }
        (head.method == "PUT" && !note.load(SeqCst)).then_some(REFUSALS[0])
    });
    let close = async {
        eventually("the drop punches", async || is_punching.load(SeqCst)).await;
        Client::new(&ingest.url).unwrap().close_tree("large").await.unwrap();
        store.refuse(|_| None);
    };
    assert_eq!(tokio::join!(drop_large_tree(&ingest), close).0, 503);
    eventually("the card is renewed", async || has_whole_card(&store).await).await;
    assert!(files > 0 && count_keys(&store, &folder).await > 0);
    assert_eq!(Client::new(&ingest.url).unwrap().describe_tree("large").await.unwrap().nodes, 8);
}

/// Open: its owner would take the gap for a rollback, so one copy of each slot stays until the store takes writes.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the log stays")]
async fn a_drop_frees_the_log_of_a_tree_that_was_never_merged() {
    let store = Guarded::start().await;
    let mut ingest = Node::spawn(store.serve().args(["--memory", "512MiB"])).await;
    ingest.started().await;
    write_large_tree(&ingest).await;
    eventually("the card is written", async || has_whole_card(&store).await).await;
    store.refuse(|head| (head.method == "PUT").then_some(REFUSALS[0]));
    assert_eq!(drop_large_tree(&ingest).await, 200);
    assert!(count_keys(&store, "log-a/").await <= 1, "the log stays");
}

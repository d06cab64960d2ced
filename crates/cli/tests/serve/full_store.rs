//! A store that has no room left refuses every write, and still reads and deletes.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

use futures::future::join_all;

use super::mock::{Guarded, Refusal};
use super::*;

const REFUSALS: [Refusal; 2] = [(507, "XMinioStorageFull"), (403, "QuotaExceeded")];

async fn has_ballast(store: &Guarded) -> bool {
    let listing = http_client()
        .get(format!("{}/bucket?list-type=2&prefix=some/prefix/ballast/", store.url))
        .send()
        .await;
    listing.unwrap().text().await.unwrap().contains("<Key>")
}

async fn merged_tree() -> (Guarded, Node, Node) {
    let store = Guarded::start().await;
    let mut ingest = Node::spawn(&mut store.serve()).await;
    let mut compact = rootline("serve --role compact --listen 127.0.0.1:0", &[]);
    let mut compact = Node::spawn(compact.args(["--endpoint", &store.url])).await;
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

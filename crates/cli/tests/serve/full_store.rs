//! A store that has no room left refuses every write, and still reads and deletes.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::join_all;

use super::mock::{Guarded, Refusal};
use super::*;

const REFUSALS: [Refusal; 2] = [(507, "XMinioStorageFull"), (403, "QuotaExceeded")];

#[tokio::test(flavor = "multi_thread")]
async fn a_full_store_is_named_as_the_cause_and_a_drop_makes_room_in_it() {
    let cases = REFUSALS.map(async |refusal| {
        let store = Guarded::start().await;
        let mut ingest = Node::spawn(&mut store.serve()).await;
        let mut compact = rootline("serve --role compact --listen 127.0.0.1:0", &[]);
        let mut compact = Node::spawn(compact.args(["--endpoint", &store.url])).await;
        tokio::join!(ingest.started(), compact.started());
        ingest.save_path(20).await;
        eventually("the log is merged", async || {
            let tree = Client::new(&ingest.url).unwrap().describe_tree("t").await.unwrap();
            tree.merge_lag_s == 0.0
        })
        .await;

        let has_room = Arc::new(AtomicBool::new(false));
        store.refuse(move |head| {
            has_room.fetch_or(head.method == "DELETE" && head.uri.path().contains("/0/data/"), SeqCst);
            (head.method == "PUT" && !has_room.load(SeqCst)).then_some(refusal)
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
    });
    join_all(cases).await;
}

//! `rootline backup`, `restore` and `verify --repair`, on stores of their own.

use super::mock::{Guarded, forward, mock};
use super::*;

async fn success(command: &mut Command) -> String {
    let output = timeout(GIVE_UP, command.output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

async fn keys(store: &Standin) -> Vec<String> {
    let listing = http_client().get(format!("{}/bucket?list-type=2", store.url())).send().await.unwrap();
    let listing = listing.text().await.unwrap();
    listing.split("<Key>").skip(1).map(|rest| rest.split_once('<').unwrap().0.to_owned()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_a_running_cluster_is_restored_onto_striped_stores() {
    let (first, backups, a, b) = &(store().await, store().await, store().await, store().await);
    let words = |verb| format!("{verb} t --backups s3://bucket/kept --backups-endpoint {}", backups.url());
    let node = Node::spawn(&mut serve(&[first])).await;
    let leaf = node.save_path(30).await;
    assert!(success(&mut rootline(&words("backup"), &[first])).await.contains("backed up t: 30 nodes"));
    node.save_path(5).await;
    assert!(success(&mut rootline(&words("backup"), &[first])).await.contains("backed up t: 35 nodes"));
    assert!(keys(backups).await.iter().all(|key| key.starts_with("kept/backups/t/")));
    node.save_path(1).await;

    assert!(failure(&mut rootline(&words("restore"), &[first])).await.contains("another prefix"));
    assert!(success(&mut rootline(&words("restore"), &[a, b])).await.contains("restored t: 35 nodes"));
    assert!(failure(&mut serve(&[b, a])).await.contains("same --endpoint list"));
    assert!(success(&mut rootline("verify t", &[a, b])).await.contains("t is sound: 35 nodes"));
    let node = Node::spawn(&mut serve(&[a, b])).await;
    let path = Client::new(&node.url).unwrap().path("t", leaf, &PathQuery::default()).await.unwrap();
    assert_eq!(path.rows.len(), 30);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_is_striped_over_real_stores_can_only_move_to_one() {
    let (a, b, backups, single) =
        &(Guarded::start().await, Guarded::start().await, store().await, store().await);
    let words =
        |verb| format!("{verb} --all --backups s3://bucket/kept --backups-endpoint {}", backups.url());
    let striped = |words: &str| {
        let mut command = rootline(words, &[]);
        command.args(["--endpoint", &a.url, "--endpoint", &b.url]);
        command
    };
    let serve_striped = "serve --role ingest --listen 127.0.0.1:0";
    let mut node = Node::spawn(&mut striped(serve_striped)).await;
    let leaf = node.save_path(30).await;
    node.child.kill().await.unwrap();

    // One real store is enough, whatever it answers, and although the other is down.
    a.refuse(|_| Some((503, "SlowDown")));
    for answer in [(400, "InvalidBucketName"), (403, "AccessDenied"), (404, "NoSuchBucket"), (200, "<html>")]
    {
        b.refuse(move |request| (request.uri.path() == "/_standin").then_some(answer));
        for words in [serve_striped, "recover", "recover --dry-run", "verify t --repair", &words("restore")] {
            let said = failure(&mut striped(words)).await;
            assert!(said.contains("a cluster has one store") && said.contains(&b.url), "{words}: {said}");
        }
    }
    a.refuse(|_| None);
    assert!(failure(&mut a.serve()).await.contains("set up as store 1 of 2"));

    assert!(success(&mut striped("verify t")).await.contains("t is sound: 30 nodes"));
    assert!(success(&mut striped(&words("backup"))).await.contains("backed up t: 30 nodes"));
    assert!(success(&mut rootline(&words("restore"), &[single])).await.contains("restored t: 30 nodes"));
    let node = Node::spawn(&mut serve(&[single])).await;
    let path = Client::new(&node.url).unwrap().path("t", leaf, &PathQuery::default()).await.unwrap();
    assert_eq!(path.rows.len(), 30);
}

/// A store that says of itself what MinIO does.
async fn as_minio(store: &Standin, status: u16, quorum: Option<&'static str>) -> [String; 2] {
    use axum::response::{AppendHeaders, IntoResponse};
    let behind = store.url().to_owned();
    let url = mock(move |request| {
        let ((head, body), behind) = (request.into_parts(), behind.clone());
        async move {
            if head.uri.path() != "/minio/health/cluster" {
                return forward(&behind, head, body).await;
            }
            let headers = AppendHeaders(quorum.map(|quorum| ("X-Minio-Write-Quorum", quorum)));
            (axum::http::StatusCode::from_u16(status).unwrap(), headers, "").into_response()
        }
    });
    ["--endpoint".to_owned(), url.await]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_on_minio_with_too_few_drives_can_only_move() {
    let (store, backups) = (&store().await, store().await);
    let words =
        |verb| format!("{verb} --all --backups s3://bucket/kept --backups-endpoint {}", backups.url());
    let mut node = Node::spawn(&mut serve(&[store])).await;
    node.save_path(3).await;
    node.child.kill().await.unwrap();

    for status in [200, 503] {
        let minio = as_minio(store, status, Some("2")).await;
        let serve = "serve --role ingest --listen 127.0.0.1:0";
        for words in [serve, "recover", "verify t --repair", &words("restore")] {
            let said = failure(rootline(words, &[]).args(&minio)).await;
            assert!(said.contains("one drive, or at least four"), "{words}: {said}");
        }
        assert!(success(rootline("verify t", &[]).args(&minio)).await.contains("t is sound: 3 nodes"));
        assert!(success(rootline(&words("backup"), &[]).args(&minio)).await.contains("t: 3 nodes"));

        let [_, url] = as_minio(&backups, status, Some("2")).await;
        let words = |verb| format!("{verb} --all --backups s3://bucket/kept --backups-endpoint {url}");
        let said = failure(&mut rootline(&words("backup"), &[store])).await;
        assert!(said.contains(&url) && said.contains("one drive, or at least four"), "{said}");
        let empty = &super::store().await;
        assert!(success(&mut rootline(&words("restore"), &[empty])).await.contains("t: 3 nodes"));
    }

    let mut node = Node::spawn(serve(&[]).args(as_minio(store, 503, None).await)).await;
    node.logged("waiting for the object store").await;
    for (status, quorum) in [(200, Some("1")), (503, Some("3")), (403, None), (501, None)] {
        Node::spawn(serve(&[]).args(as_minio(store, status, quorum).await)).await.started().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_a_stand_in_that_is_down() {
    let (up, down) = (&store().await, Guarded::start().await);
    down.refuse(|_| Some((502, "<html>")));
    let mut node = Node::spawn(serve(&[up]).args(["--endpoint", &down.url])).await;
    node.logged("waiting for the object store").await;
    assert_eq!((node.health().await, up.stats().puts), (503, 0));
    down.refuse(|_| None);
    node.started().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn marks_and_rules_go_with_a_backup_and_a_restore_undoes_no_later_mark() {
    use rootline_protocol::{MarkQuery, Rule, Signature, Status};
    let (first, backups, second) = &(store().await, store().await, store().await);
    let words = |verb| format!("{verb} t --backups s3://bucket/kept --backups-endpoint {}", backups.url());
    let (node, rules) = (Node::spawn(&mut serve(&[first])).await, vec![Rule::Mask("bob".into())]);
    node.save_path(3).await;
    let client = Client::new(&node.url).unwrap();
    client.set_rules("t", rules.clone()).await.unwrap();
    for (bug, status) in [(1, Status::Known), (2, Status::Known), (2, Status::Fixed)] {
        client.mark("t", Signature(bug), &MarkQuery::new(status)).await.unwrap();
        success(&mut rootline(&words("backup"), &[first])).await;
    }
    let saved = client.project("t").await.unwrap();

    success(&mut rootline(&words("restore"), &[second])).await;
    let node = Node::spawn(&mut serve(&[second])).await;
    let client = Client::new(&node.url).unwrap();
    assert_eq!(
        (client.project("t").await.unwrap(), saved.rules.len(), saved.marks.len()),
        (saved.clone(), 1, 2)
    );

    client.mark("t", Signature(1), &MarkQuery::new(Status::None)).await.unwrap();
    failure(&mut rootline(&words("restore"), &[second])).await;
    assert_eq!(client.project("t").await.unwrap().marks, saved.marks[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_locked_bucket_takes_a_backup_and_one_that_refuses_writes_fails_it_for_good() {
    let (store, backups) = (&store().await, Guarded::start().await);
    let words = format!("backup t --backups s3://bucket/kept --backups-endpoint {}", backups.url);
    let node = Node::spawn(&mut serve(&[store])).await;
    node.save_path(3).await;

    backups.refuse(|request| (request.method == "PUT").then_some((403, "AccessDenied")));
    assert!(failure(&mut rootline(&words, &[store])).await.contains("refuses these credentials"));
    backups.refuse(|request| {
        let has_checksum = request.headers.contains_key("x-amz-checksum-sha256");
        (request.method == "PUT" && !has_checksum).then_some((400, "InvalidRequest"))
    });
    assert!(success(&mut rootline(&words, &[store])).await.contains("backed up t: 3 nodes"));
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_changes_damaged_levels_only_when_it_is_asked_to() {
    let store = &store().await;
    let node = Node::spawn(&mut serve(&[store])).await;
    let _compactor = Node::spawn(&mut rootline("serve --role compact --listen 127.0.0.1:0", &[store])).await;
    node.save_path(200).await;
    let client = Client::new(&node.url).unwrap();
    eventually("the levels are built", async || client.describe_tree("t").await.unwrap().pack_lag_s == 0.0)
        .await;
    let key = keys(store).await.into_iter().find(|key| key.contains("/runs/data/")).unwrap();
    http_client()
        .delete(format!("{}/bucket/{key}", store.url()))
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();

    for _ in 0..2 {
        let said = failure(&mut rootline("verify t --levels-only", &[store])).await;
        assert!(
            said.contains(key.strip_prefix("some/prefix/").unwrap()) && said.contains("--repair"),
            "{said}"
        );
    }
    let said = success(&mut rootline("verify t --repair", &[store])).await;
    assert!(said.starts_with("repair: ") && !said.contains("note: "), "{said}");
    assert!(success(&mut rootline("verify t", &[store])).await.starts_with("t is sound: 200 nodes"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_lists_out_of_order_takes_no_backup_and_gives_no_partial_restore() {
    let (first, backups, second) = &(store().await, store().await, store().await);
    let behind = backups.url().to_owned();
    let backwards = mock(move |request| {
        let ((head, body), behind) = (request.into_parts(), behind.clone());
        async move {
            let is_listing = head.uri.query().is_some_and(|query| query.contains("list-type"));
            let (head, body) = forward(&behind, head, body).await.into_parts();
            let mut body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            let page = String::from_utf8_lossy(&body).into_owned();
            if is_listing && let Some((start, end)) = page.find("<Contents>").zip(page.rfind("</Contents>")) {
                let end = end + "</Contents>".len();
                let keys = String::from_iter(
                    Vec::from_iter(page[start..end].split_inclusive("</Contents>")).into_iter().rev(),
                );
                body = [&page[..start], &keys, &page[end..]].concat().into();
            }
            axum::response::Response::from_parts(head, body.into())
        }
    })
    .await;
    let words = |verb, url: &str| format!("{verb} --all --backups s3://bucket --backups-endpoint {url}");
    let mut node = Node::spawn(&mut serve(&[first])).await;
    node.started().await;
    node.save_path(3).await;
    Client::new(&node.url).unwrap().create_tree("a", None).await.unwrap();
    success(&mut rootline(&words("backup", backups.url()), &[first])).await;

    let [mut backup, mut restore] = [("backup", first), ("restore", second)]
        .map(|(verb, store)| rootline(&words(verb, &backwards), &[store]));
    let (backup, restore) = tokio::join!(failure(&mut backup), failure(&mut restore));
    assert!(backup.contains("out of order") && restore.contains("out of order"), "{backup} {restore}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_of_all_trees_goes_on_past_one_that_fails() {
    let (first, backups, second) = &(store().await, store().await, store().await);
    let words = |verb| format!("{verb} --backups s3://bucket/kept --backups-endpoint {}", backups.url());
    let node = Node::spawn(&mut serve(&[first])).await;
    let client = Client::new(&node.url).unwrap();
    client.list_trees().await.unwrap();
    assert!(failure(&mut rootline(&words("backup --all"), &[first])).await.contains("no trees"));
    node.save_path(3).await;
    for tree in ["a", "t-1", "t0"] {
        client.create_tree(tree, None).await.unwrap();
    }
    let said = success(&mut rootline(&words("backup --all"), &[first])).await;
    assert!(said.contains("backed up a: 0 nodes") && said.contains("backed up t: 3 nodes"), "{said}");

    client.drop_tree("a").await.unwrap();
    client.create_tree("a", None).await.unwrap();
    node.save_path(2).await;
    let said = failure(&mut rootline(&words("backup --all"), &[first])).await;
    assert!(said.contains("a was not backed up") && said.contains("1 of 4 trees"), "{said}");
    let said = success(&mut rootline(&words("restore --all"), &[second])).await;
    let restored =
        ["a: 0", "t: 5", "t-1: 0", "t0: 0"].map(|tree| said.contains(&format!("restored {tree} nodes")));
    assert_eq!((restored, said.lines().count()), ([true; 4], 4), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_serves_only_the_bucket_stops_no_node_and_no_command() {
    let store = Guarded::start().await;
    store.refuse(|head| (!head.uri.path().starts_with("/bucket")).then_some((503, "<html>No server</html>")));
    let mut node = Node::spawn(&mut store.serve()).await;
    node.started().await;
    node.save_path(1).await;
    success(rootline("verify t --repair", &[]).args(["--endpoint", &store.url])).await;
}

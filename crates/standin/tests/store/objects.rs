//! Writing, reading and deleting.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ClientOptions, GetOptions, GetRange, ObjectStore, ObjectStoreExt};
use reqwest::Method;
use rootline_standin::Stats;
use tokio::io::AsyncWriteExt;

use crate::support::*;

#[tokio::test]
async fn objects_of_every_size_come_back_over_both_http_versions() {
    let rig = Rig::new().await;
    for options in [ClientOptions::new(), ClientOptions::new().with_http2_only()] {
        let s3 = s3_client(&rig.store, options);
        for size in [0, 1, 256 << 10, (256 << 10) + 1, 2 << 20, 5_000_001] {
            let (path, content) = ("dir/key".into(), noise(size));
            let written = s3.put(&path, content.clone().into()).await.unwrap();
            let head = s3.head(&path).await.unwrap();
            assert_eq!((head.size, head.e_tag), (size as u64, written.e_tag));
            assert!(s3.get(&path).await.unwrap().bytes().await.unwrap() == content);
        }
    }
}

#[tokio::test]
async fn ranges_are_cut_at_the_end_of_the_object() {
    let rig = Rig::new().await;
    let content = noise(1_000_000);
    rig.put("k", content.clone()).await;
    for (range, expected) in [
        (GetRange::Bounded(0..1), 0..1),
        (GetRange::Bounded(7..700_001), 7..700_001),
        (GetRange::Bounded(999_999..2_000_000), 999_999..1_000_000),
        (GetRange::Offset(10), 10..1_000_000),
        (GetRange::Suffix(10), 999_990..1_000_000),
        (GetRange::Suffix(2_000_000), 0..1_000_000),
    ] {
        let got = rig.s3.get_opts(&"k".into(), GetOptions::new().with_range(Some(range))).await.unwrap();
        assert_eq!(got.meta.size, 1_000_000);
        assert!(got.bytes().await.unwrap() == content[expected]);
    }
}

#[tokio::test]
async fn a_range_with_no_bytes_is_refused_and_a_malformed_one_ignored() {
    let rig = Rig::new().await;
    rig.put("k", "hello").await;
    rig.put("empty", "").await;
    let get = |path, range| rig.request(Method::GET, path).header("range", range);
    for (path, range) in
        [("/b/k", "bytes=5-9"), ("/b/k", "bytes=9-"), ("/b/k", "bytes=-0"), ("/b/empty", "bytes=0-0")]
    {
        assert_s3_error(get(path, range), 416, "InvalidRange").await;
    }
    for range in ["bytes=3-1", "bytes=0-1,3-4", "lines=1-2", "bytes=-"] {
        assert_eq!(send(get("/b/k", range)).await, (200, "hello".into()));
    }
    assert_eq!(send(get("/b/k", "bytes=1-18446744073709551615")).await, (206, "ello".into()));
}

#[tokio::test]
async fn an_etag_follows_the_content() {
    let rig = Rig::new().await;
    let first = rig.put("k", "A").await;
    assert_ne!(rig.put("k", "B").await, first);
    assert_eq!(rig.put("k", "A").await, first);
}

#[tokio::test]
async fn buckets_need_no_creation_and_are_separate() {
    let rig = Rig::new().await;
    rig.put("k", "in b").await;
    assert_eq!(send(rig.request(Method::PUT, "/b2")).await.0, 200);
    assert_s3_error(rig.request(Method::GET, "/b2/k"), 404, "NoSuchKey").await;
    assert_eq!(send(rig.request(Method::PUT, "/b2/k").body("in b2")).await.0, 200);
    assert_eq!(rig.get("k").await.unwrap(), "in b");
    assert_eq!(rig.s3.list(None).count().await, 1);
}

#[tokio::test]
async fn deleting_and_replacing_free_the_files_and_the_totals_add_up() {
    let dir = tempfile::tempdir().unwrap();
    let rig = Rig::in_dir(dir.path()).await;
    for key in ["a", "a", "b&<c>", "kept", "single"] {
        rig.put(key, "12345").await;
    }
    let doomed = stream::iter(["a", "b&<c>", "never-was"]).map(|key| Ok(key.into())).boxed();
    assert_eq!(rig.s3.delete_stream(doomed).try_collect::<Vec<_>>().await.unwrap().len(), 3);
    for _ in 0..2 {
        assert_eq!(send(rig.request(Method::DELETE, "/b/single")).await.0, 204);
    }
    assert_eq!(rig.get("a").await, None);
    assert_eq!(rig.s3.get_range(&"kept".into(), 3..99).await.unwrap(), "45");
    assert_eq!(rig.s3.list(None).count().await, 1);
    assert_eq!(files(dir.path()).len(), 1);

    let stats: Stats = serde_json::from_str(&send(rig.request(Method::GET, "/_stats")).await.1).unwrap();
    let slow_disk_calls = stats.slow_disk_calls;
    let requests = Stats { gets: 2, puts: 5, lists: 1, deletes: 5, slow_disk_calls, ..Stats::default() };
    assert_eq!(stats, Stats { bytes_read: 2, bytes_written: 25, objects: 1, bytes_stored: 5, ..requests });
}

#[tokio::test]
async fn a_read_under_way_outlives_the_deletion_of_its_object() {
    let rig = Rig::new().await;
    let content = noise(30_000_000);
    rig.put("k", content.clone()).await;
    let reading = rig.s3.get(&"k".into()).await.unwrap();
    rig.s3.delete(&"k".into()).await.unwrap();
    assert!(reading.bytes().await.unwrap() == content);
}

#[tokio::test]
async fn an_upload_that_is_cut_short_leaves_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let rig = Rig::in_dir(dir.path()).await;
    rig.put("k", "old").await;
    let mut socket = rig.send_raw("PUT /b/k HTTP/1.1\r\ncontent-length: 9000000\r\n\r\n").await;
    socket.write_all(&noise(5_000_000)).await.unwrap();
    eventually("the upload has a file", || files(dir.path()).len() == 2).await;
    drop(socket);
    eventually("its file is removed", || files(dir.path()).len() == 1).await;
    assert_eq!(rig.get("k").await.unwrap(), "old");
}

#[tokio::test]
async fn calls_that_the_store_lacks_are_refused_and_change_nothing() {
    let rig = Rig::new().await;
    rig.put("k", "old").await;
    for request in [
        rig.request(Method::PUT, "/b/k").header("x-amz-copy-source", "/b/other"),
        rig.request(Method::PUT, "/b/k").header("x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"),
        rig.request(Method::PUT, "/b/k").header("if-none-match", "\"etag\""),
        rig.request(Method::PUT, "/b/k?partNumber=1&uploadId=7"),
        rig.request(Method::DELETE, "/b/k?tagging"),
        rig.request(Method::POST, "/b/k?uploads"),
        rig.request(Method::DELETE, "/b"),
    ] {
        assert_s3_error(request, 501, "NotImplemented").await;
    }
    assert_eq!(rig.get("k").await.unwrap(), "old");
}

#[tokio::test]
async fn limits_hold_exactly() {
    let rig = Rig::new().await;
    let put = |key_bytes| rig.request(Method::PUT, &format!("/b/{}", "k".repeat(key_bytes)));
    assert_eq!(send(put(1024)).await.0, 200);
    assert_s3_error(put(1025), 400, "KeyTooLongError").await;
    assert_s3_error(rig.request(Method::GET, "/b/%ff"), 400, "InvalidURI").await;

    let delete = |keys| {
        let objects = "<Object><Key>k</Key></Object>".repeat(keys);
        rig.request(Method::POST, "/b?delete").body(format!("<Delete>{objects}</Delete>"))
    };
    assert_eq!(send(delete(1000)).await.0, 200);
    assert_s3_error(delete(1001), 400, "MalformedXML").await;
    assert_s3_error(delete(0).body("<Delete><Object>"), 400, "MalformedXML").await;

    let socket = rig.send_raw("PUT /b/k HTTP/1.1\r\ncontent-length: 5368709121\r\n\r\n").await;
    assert!(read_to_close(socket).await.contains("EntityTooLarge"));
}

#[tokio::test]
async fn a_bulk_delete_takes_keys_literally() {
    let rig = Rig::new().await;
    for path in ["/b/k", "/b/%20k%20"] {
        assert_eq!(send(rig.request(Method::PUT, path)).await.0, 200);
    }
    let body = "<Delete>\n <Object>\n  <Key> k </Key>\n </Object>\n <Quiet>true</Quiet>\n</Delete>";
    let (status, text) = send(rig.request(Method::POST, "/b?delete").body(body)).await;
    assert!(status == 200 && !text.contains("<Deleted>"), "{text}");
    assert!(rig.get("k").await.is_some());
    assert_eq!(rig.store.stats().objects, 1);
}

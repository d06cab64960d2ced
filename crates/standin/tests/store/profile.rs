//! The `s3` profile reaches real requests. Only lower bounds are timed, which a slow machine cannot break;
//! the exact distribution and quotas have unit tests.

use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use object_store::{ClientOptions, ObjectStoreExt};
use reqwest::Method;
use rootline_standin::{Profile, Standin};
use serde_json::json;

use crate::support::*;

async fn timed(work: impl Future) -> Duration {
    let started = Instant::now();
    work.await;
    started.elapsed()
}

#[tokio::test]
async fn requests_wait_for_latency_and_bandwidth() {
    let rig = Rig::around(Standin::temporary(Profile::S3).await.unwrap());
    for (method, least_median_ms) in [(Method::GET, 12), (Method::PUT, 24)] {
        let mut times = join_all((0..150).map(|_| timed(send(rig.request(method.clone(), "/b/k"))))).await;
        times.sort();
        assert!(times[75] >= Duration::from_millis(least_median_ms), "{method}: {:?}", times[75]);
    }
    assert!(timed(rig.put("big", vec![7; 45_000_000])).await >= Duration::from_millis(500));
    assert!(timed(rig.get("big")).await >= Duration::from_millis(500));
}

#[tokio::test]
async fn past_the_quota_the_answer_is_slow_down_except_under_instant() {
    let rig = Rig::new().await;
    let objects: String = (0..1000).map(|n| format!("<Object><Key>dir/{n}</Key></Object>")).collect();
    let delete = || send(rig.request(Method::POST, "/b?delete").body(format!("<Delete>{objects}</Delete>")));
    assert!(join_all((0..40).map(|_| delete())).await.iter().all(|(status, _)| *status == 200));

    rig.inject(json!({"profile": "s3"})).await;
    let replies = join_all((0..40).map(|_| delete())).await;
    let slowed = replies.iter().filter(|(status, text)| *status == 503 && text.contains("SlowDown")).count();
    assert_eq!(replies.iter().filter(|(status, _)| *status == 200).count(), 40 - slowed);
    assert!((1..=37).contains(&slowed), "{slowed}");
    assert_eq!(rig.store.stats().throttled, slowed as u64);
}

#[tokio::test]
async fn a_callers_transfers_share_its_link_and_arrive_whole() {
    let (rig, content) = (Rig::new().await, noise(500_000));
    rig.inject(json!({"links": {"slow": 4e6}})).await;
    let slow = s3_client_of("slow-0", &rig.store, ClientOptions::new());
    let keys = ["a", "b", "c", "d"].map(object_store::path::Path::from);
    let puts = keys.iter().map(async |key| slow.put(key, content.clone().into()).await.unwrap());
    assert!(timed(join_all(puts)).await >= Duration::from_millis(480));
    let get = async |key| assert_eq!(slow.get(key).await.unwrap().bytes().await.unwrap(), content);
    assert!(timed(join_all(keys.iter().map(get))).await >= Duration::from_millis(480));
}

/// The large reply would take three hours.
#[tokio::test]
async fn a_full_link_streams_its_reply_and_holds_up_neither_a_small_one_nor_another_caller() {
    let (rig, large) = (Rig::new().await, noise(20_000_000));
    rig.put("large", large.clone()).await;
    rig.put("small", "hello").await;
    rig.inject(json!({"links": {"slow-0": 2000}})).await;
    let slow = s3_client_of("slow-0", &rig.store, ClientOptions::new());
    let mut chunks = slow.get(&"large".into()).await.unwrap().into_stream();
    let first = chunks.next().await.unwrap().unwrap();
    assert_eq!(slow.get(&"small".into()).await.unwrap().bytes().await.unwrap(), "hello");
    assert_eq!(rig.get("large").await.unwrap(), large);

    rig.inject(json!({})).await;
    let rest: Vec<_> = chunks.map(Result::unwrap).collect().await;
    assert!(first.len() < 1_000_000 && [&first[..], &rest.concat()].concat() == large);
}

#[tokio::test]
async fn the_same_share_of_the_keys_is_always_slow() {
    let rig = Rig::new().await;
    rig.inject(json!({"slow_key_rate": 0.25, "slow_key_ms": 3_600_000})).await;
    let answers = async |key| {
        let request = rig.request(Method::GET, &format!("/b/{key}")).timeout(Duration::from_secs(3));
        request.send().await.is_ok()
    };
    let [first, second] = [(); 2].map(|()| join_all((0..100).map(answers)));
    let (first, second) = tokio::join!(first, second);
    assert_eq!(first, second);
    assert!((60..90).contains(&first.iter().filter(|&&answered| answered).count()));
}

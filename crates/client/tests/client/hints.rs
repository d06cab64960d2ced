//! `Rootline-Route`: followed once the address is proven, and otherwise of no cost and no harm.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rootline_client::protocol::identity::Proof;
use rootline_client::{Client, Options};

use crate::mock::{BATCH, INCARNATION, Mock, append, eventually, ok, patient, refusing, saved};
use crate::tls::behind_tls;

const ANSWER: &str = "the member's answer";

/// A given node that names `owner` in each acknowledgement, and vouches for it.
async fn pointing_to(owner: &str) -> Mock {
    let owner = owner.to_owned();
    Mock::answering(move |seen| {
        if seen.line.starts_with("GET /v1/trees/t/proof?member=") {
            let proof = Proof { incarnation: INCARNATION, challenge: "c0".into(), answer: ANSWER.into() };
            return ok(serde_json::to_string(&proof).unwrap());
        }
        let mut reply = saved(BATCH);
        reply.headers_mut().insert("rootline-route", owner.parse().unwrap());
        reply
    })
    .await
}

async fn member() -> Mock {
    Mock::answering(|seen| if seen.line == "GET /v1/proof/c0" { ok(ANSWER) } else { saved(BATCH) }).await
}

fn count(node: &Mock, start: &str) -> usize {
    node.calls().iter().filter(|seen| seen.line.starts_with(start)).count()
}

async fn append_until_it_reaches(client: &Client, owner: &Mock) {
    let before = count(owner, "POST");
    eventually(async || {
        assert_eq!(append(client).await, Ok(0));
        count(owner, "POST") > before
    })
    .await;
}

/// Appends until the client has tried twice to prove the hint, so that the first try has surely ended.
async fn append_at_no_cost(client: &Client, front: &Mock) {
    eventually(async || {
        assert_eq!(append(client).await, Ok(0));
        count(front, "GET /v1/trees/t/proof") >= 2
    })
    .await;
}

#[tokio::test]
async fn appends_follow_the_route_hint_while_its_node_answers() {
    let owner = member().await;
    let front = pointing_to(&owner.url).await;
    let client = patient(&front.url);
    append_until_it_reaches(&client, &owner).await;
    let before = front.calls().len();
    for _ in 0..3 {
        append(&client).await.unwrap();
    }
    client.list_trees().await.unwrap();
    assert_eq!((front.calls().len() - before, count(&owner, "POST")), (1, 4));

    // The front goes on naming the frozen owner, which costs one attempt and no more.
    owner.freeze(true);
    assert_eq!(append(&client).await, Ok(1));
    for _ in 0..3 {
        assert_eq!(append(&client).await, Ok(0));
    }

    owner.freeze(false);
    eventually(async || {
        let before = count(&front, "POST");
        append(&client).await.unwrap();
        count(&front, "POST") == before
    })
    .await;
}

#[tokio::test]
async fn a_foreign_hint_gets_no_token_and_no_nodes() {
    let foreign = Mock::agreeable().await;
    let front = pointing_to(&foreign.url).await;
    append_at_no_cost(&patient(&front.url), &front).await;
    assert!(!foreign.calls().is_empty());
    for seen in foreign.calls() {
        assert!(seen.line == "GET /v1/proof/c0" && !seen.headers.contains_key("authorization"));
    }
}

#[tokio::test]
async fn a_server_that_takes_over_a_proven_address_gets_no_token_and_no_nodes() {
    let taken_over = Arc::new(AtomicBool::new(false));
    let is_foreign = taken_over.clone();
    let owner = Mock::answering(move |seen| {
        if seen.line.starts_with("GET") {
            return ok(if is_foreign.load(Ordering::SeqCst) { "{}" } else { ANSWER });
        }
        // As a process that ends would.
        let mut reply = saved(BATCH);
        reply.headers_mut().insert("connection", "close".parse().unwrap());
        reply
    })
    .await;
    let client = patient(&pointing_to(&owner.url).await.url);
    append_until_it_reaches(&client, &owner).await;
    taken_over.store(true, Ordering::SeqCst);
    let before = owner.calls().len();
    for _ in 0..3 {
        append(&client).await.unwrap();
    }
    assert!(owner.calls().len() > before);
    assert!(owner.calls()[before..].iter().all(|seen| !seen.headers.contains_key("authorization")));
}

#[tokio::test]
async fn a_hint_that_is_silent_or_refuses_costs_nothing() {
    let (silent, (_socket, refusing)) = (member().await, refusing());
    silent.freeze(true);
    for hint in [&silent.url, &refusing] {
        let front = pointing_to(hint).await;
        append_at_no_cost(&patient(&front.url), &front).await;
    }
}

#[tokio::test]
async fn a_hint_with_an_untrusted_certificate_costs_nothing() {
    let owner = member().await;
    let front = pointing_to(&behind_tls(&owner).await.0).await;
    let ((url, certificate), file) = (behind_tls(&front).await, tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, certificate).unwrap();
    let options = Options { ca_file: Some(file.path().into()), ..Options::default() };
    append_at_no_cost(&Client::with_options(&url, options).unwrap(), &front).await;
    assert!(owner.calls().is_empty());
}

#[tokio::test]
async fn a_hint_that_is_no_url_or_changes_the_scheme_is_ignored() {
    let other = member().await;
    for hint in ["nonsense".to_owned(), format!("https://{}", other.address)] {
        let front = pointing_to(&hint).await;
        let client = front.client();
        assert_eq!((append(&client).await, append(&client).await), (Ok(0), Ok(0)));
        assert_eq!(front.calls().len(), 2);
    }
}

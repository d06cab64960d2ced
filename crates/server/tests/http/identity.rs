//! Receipts, incarnations and proofs of membership.

use reqwest::{Method, RequestBuilder};
use rootline_protocol::identity::{Proof, Receipt};
use rootline_protocol::{Format, Role, query_string};
use rootline_server::Config;

use crate::rig::*;

async fn receipt(request: RequestBuilder) -> Receipt {
    Receipt::from_headers(request.send().await.unwrap().headers()).unwrap()
}

fn vouch(rig: &Rig, member: &Rig) -> RequestBuilder {
    rig.get(&format!("/v1/trees/t/proof?{}", query_string::format_member(member.server.url())))
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_name_the_incarnation_and_a_late_drop_spares_the_next() {
    let rig = Rig::with_tree(|_| {}).await;
    let opened = receipt(rig.post("/v1/trees/t/streams")).await;
    let (first, old) = (opened.ids.start, opened.incarnation);
    assert_eq!((opened.tree.as_str(), opened.ids.end), ("t", first));
    assert_eq!(json(rig.get("/v1/trees/t/incarnation")).await["incarnation"], old.to_string());
    let saved = Receipt { ids: first..first + 3, ..opened };
    assert_eq!(receipt(rig.append(Format::Json, &chain(first, 3, b"x"))).await, saved);
    assert_eq!(receipt(rig.post(&format!("/v1/trees/t/streams/{first}/seal"))).await, saved);

    let drop = || rig.request(Method::DELETE, &format!("/v1/trees/t?incarnation={old}"));
    json(drop()).await;
    json(rig.request(Method::PUT, "/v1/trees/t")).await;
    refused(drop(), 404, "unknown_tree").await;
    refused(rig.request(Method::DELETE, "/v1/trees/t?incarnation="), 400, "bad_request").await;
    assert_ne!(receipt(rig.post("/v1/trees/t/streams")).await.incarnation, old);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_vouches_for_members_only() {
    let (store, foreign) = (store(), Rig::with_tree(|_| {}).await);
    let ingest = Rig::start(config(Role::Ingest), &store).await;
    json(ingest.request(Method::PUT, "/v1/trees/t")).await;
    let query = Rig::start(config(Role::Query), &store).await;
    for voucher in [&ingest, &query] {
        let proof: Proof = serde_json::from_value(json(vouch(voucher, &ingest)).await).unwrap();
        for (asked, is_it) in [(&ingest, true), (&query, false), (&foreign, false)] {
            let answer = asked.get(&proof.target()).send().await.unwrap().text().await.unwrap();
            assert_eq!(answer == proof.answer, is_it);
        }
    }
    refused(vouch(&query, &foreign), 503, "unavailable").await;

    // This bucket's founder gave the address of another cluster's node, which has a tree of the same name.
    let store = crate::rig::store();
    let advertise = Some(foreign.server.url().parse().unwrap());
    let _misplaced = Rig::start(Config { advertise, ..config(Role::Query) }, &store).await;
    let later = Rig::start(config(Role::Query), &store).await;
    assert!(json(later.get("/v1/status")).await.to_string().contains(foreign.server.url()));
    json(later.request(Method::PUT, "/v1/trees/t")).await;
    refused(vouch(&later, &foreign), 503, "unavailable").await;
}

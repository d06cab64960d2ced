//! Bugs, marks and rules over HTTP, and how far a token's reach.

use reqwest::Method;
use rootline_protocol::{Role, Trees};
use rootline_server::{Config, Token, Tokens};
use serde_json::{Value, json as value};

use crate::rig::*;

const LINK: &str = "https://tickets.example/7";

/// Three trees of the project `team` and one of another, each with the same crash. Returns its signature.
async fn teams() -> (Rig, String) {
    let of = |team: &str| Token::new(team, Trees::Only(vec![format!("team-{team}-*")]));
    let tokens = Tokens {
        read: vec!["read".into()],
        admin: vec!["all".into(), of("a"), of("b")],
        ..Tokens::default()
    };
    let rig = Rig::start(Config { tokens, ..config(Role::Ingest) }, &store()).await;
    for tree in ["team-a-1", "team-a-2", "team-b-1", "other"] {
        json(rig.request(Method::PUT, &format!("/v1/trees/{tree}")).bearer_auth("all")).await;
        let id =
            json(rig.post(&format!("/v1/trees/{tree}/streams")).bearer_auth("all")).await["first_id"].take();
        let events = value!([{"kind": "crash", "body": format!("alice lost write {id}")}]);
        let batch = value!({"nodes": [{"id": id, "parent": null, "events": events}]});
        json(rig.post(&format!("/v1/trees/{tree}/nodes")).bearer_auth("all").body(batch.to_string())).await;
    }
    let signature = bug(&rig, "all", "other/bugs").await["signature"].as_str().unwrap().to_owned();
    (rig, signature)
}

async fn bug(rig: &Rig, token: &str, route: &str) -> Value {
    json(rig.get(&format!("/v1/trees/{route}")).bearer_auth(token)).await["bugs"][0].clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mark_is_shared_by_a_projects_trees_within_the_rights_of_its_author_and_its_reader() {
    let (rig, signature) = teams().await;
    let mark = |token, tree, query| {
        rig.request(Method::PUT, &format!("/v1/trees/{tree}/bugs/{signature}/mark?{query}"))
            .bearer_auth(token)
    };
    let status = async |token, route| bug(&rig, token, route).await["status"].take();
    json(mark("a", "team-a-1", format!("status=known&link={LINK}"))).await;
    assert_eq!(bug(&rig, "a", "team-a-2/bugs").await["link"], LINK);
    assert_eq!(bug(&rig, "a", "team-a-2/bugs?hide=known").await, Value::Null);
    assert_eq!(
        [status("read", "team-a-2/bugs").await, status("all", "team-b-1/bugs").await],
        ["known", "none"]
    );
    assert_eq!(
        [status("all", "other/bugs").await, status("all", "other/bugs?against=team-a-2").await],
        ["none", "known"]
    );

    json(mark("all", "team-a-2", "status=fixed".to_owned())).await;
    assert_eq!(bug(&rig, "a", "team-a-1/bugs").await["link"], LINK);
    assert_eq!([status("all", "team-b-1/bugs").await, status("b", "team-b-1/bugs").await], ["fixed", "none"]);
    assert_eq!(json(rig.get("/v1/trees/team-b-1/project").bearer_auth("b")).await["marks"], value!([]));

    json(mark("a", "team-a-1", "status=none".to_owned())).await;
    let cleared = bug(&rig, "a", "team-a-2/bugs").await;
    assert_eq!((&cleared["status"], &cleared["link"]), (&value!("none"), &Value::Null));

    refused(mark("read", "team-a-1", "status=known".to_owned()), 403, "forbidden").await;
    refused(mark("b", "team-a-1", "status=known".to_owned()), 403, "forbidden").await;
    for call in ["bugs".to_owned(), format!("bugs/{signature}/causes")] {
        let route = format!("/v1/trees/team-b-1/{call}?against=team-a-1");
        refused(rig.get(&route).bearer_auth("b"), 403, "forbidden").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rules_hold_for_the_trees_that_their_author_administers() {
    let (rig, _) = teams().await;
    let set = |token, body: &'static str| {
        rig.request(Method::PUT, "/v1/trees/team-a-1/project/rules").bearer_auth(token).body(body)
    };
    json(set("a", r#"{"rules": [{"mask": "alice"}]}"#)).await;
    let masked = bug(&rig, "read", "team-a-2/bugs?against=team-b-1").await;
    assert_eq!([&masked["text"], &masked["trend"]], ["N lost write \"N\"", "ongoing"]);
    assert_eq!(bug(&rig, "read", "team-b-1/bugs").await["text"], "alice lost write \"N\"");
    let counts = format!("/v1/trees/team-a-2/counts?signature={}", masked["signature"].as_str().unwrap());
    assert_eq!(json(rig.get(&counts).bearer_auth("read")).await["total"], 1);

    refused(set("read", r#"{"rules": []}"#), 403, "forbidden").await;
    for (body, cause) in [
        (r#"{"rules": [{"mask": "("}]}"#, "rules[0]"),
        (r#"{"rules": [{"msk": "a"}]}"#, "msk"),
        ("{}", "rules"),
    ] {
        assert!(refused(set("a", body), 400, "bad_request").await.contains(cause));
    }
    let project = json(rig.get("/v1/trees/team-a-2/project").bearer_auth("a")).await;
    assert_eq!(project, value!({"name": "team", "rules": [{"mask": "alice"}], "marks": []}));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_question_about_bugs_names_its_fault() {
    let rig = Rig::with_tree(|_| {}).await;
    let mark = "bugs/0123456789abcdef/mark";
    for (method, route, cause) in [
        (Method::GET, "bugs?kinds=".to_owned(), "kinds"),
        (Method::GET, "bugs?hide=knwon".to_owned(), "hide"),
        (Method::GET, "bugs?against=a/b".to_owned(), "against"),
        (Method::GET, "events?signature=abc".to_owned(), "16 hexadecimal digits"),
        (Method::PUT, "bugs/abc/mark?status=known".to_owned(), "16 hexadecimal digits"),
        (Method::PUT, mark.to_owned(), "status"),
        (Method::PUT, format!("{mark}?status=known&link=javascript:alert(1)"), "https://"),
    ] {
        let message = refused(rig.request(method, &format!("/v1/trees/t/{route}")), 400, "bad_request").await;
        assert!(message.contains(cause), "{route}: {message}");
    }
    assert!(
        refused(rig.get("/v1/trees/t/bugs?against=absent"), 404, "unknown_tree").await.contains("absent")
    );
}

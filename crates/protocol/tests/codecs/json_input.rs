//! JSON as people write it by hand, right and wrong, and the JSON that is sent back.

use std::collections::BTreeMap;

use rootline_protocol::{Batch, Code, Error, Event, Format, Result, Rows, SearchPage, decode_batch};
use serde_json::{Value, json};

use crate::samples::{assert_refused, reply_of, rows};

fn decode(json: &str) -> Result<Batch> {
    decode_batch(Format::Json, json.to_owned().into())
}

fn node(fields: &str) -> Result<Batch> {
    decode(&format!(r#"{{"nodes": [{{"id": "1", "parent": null}}, {{{fields}}}]}}"#))
}

fn event(fields: &str) -> Result<Batch> {
    node(&format!(r#""id": "2", "parent": "1", "events": [{{"kind": "a", "body": ""}}, {{{fields}}}]"#))
}

#[test]
fn fields_come_in_any_order_and_optional_ones_may_be_absent_or_null() {
    let batch = decode(
        "\u{feff}\r\n{\"unknown_kinds\": {\"nodes\": []}, \"cursor\": null, \"since\": \"s\", \"nodes\": [
            {\"events\": [{\"body\": \"\\u00e9\\n\", \"time\": -5, \"kind\": \"log\"},
                          {\"kind\": \"raw\", \"body\": null, \"body_base64\": \"/w==\", \"time\": null},
                          {\"kind\": \"raw\", \"body_base64\": \"/w\"}],
             \"key\": \"k\", \"parent\": null, \"\\u0069d\": \"7\"},
            {\"id\": \"8\", \"parent\": \"7\", \"key\": null, \"events\": null, \"depth\": 1},
            {\"id\": \"9\", \"parent\": null}]}\r\n",
    );
    let mut expected = Batch { first_id: 7, parents: vec![None, Some(7), None], ..Batch::default() };
    let raw = Event { kind: "raw", time: None, body: b"\xff" };
    expected
        .payloads
        .push(Some("k"), [Event { kind: "log", time: Some(-5), body: "é\n".as_bytes() }, raw, raw]);
    expected.payloads.push(None, []);
    expected.payloads.push(None, []);
    assert_eq!(batch, Ok(expected));
}

#[test]
fn a_mistake_is_named_with_its_place() {
    let cases = [
        (decode(""), "malformed JSON"),
        (decode("[]"), "must be an object"),
        (decode("{}"), "needs \"nodes\""),
        (decode(r#"{"nodes": {}}"#), "nodes: must be a list"),
        (decode(r#"{"nodes": [{"id": "1", "parent": null}]} x"#), "trailing characters at line 1 column 42"),
        (decode_batch(Format::Json, b"{\"nodes\": \"\xe9\"}"[..].into()), "not UTF-8 at byte 11"),
        (node(r#""id": 2, "parent": null"#), "nodes[1].id: must be a decimal string"),
        (node(r#""id": "+2", "parent": null"#), "nodes[1].id: \"+2\" is not"),
        (node(r#""id": "3", "parent": null"#), "nodes[1].id: a batch's ids must be consecutive"),
        (node(r#""id": "2", "parent": "18446744073709551616""#), "nodes[1].parent:"),
        (node(r#""id": "2""#), "nodes[1]: needs \"parent\""),
        (node(r#""id": "2", "parent": null, "parent": "1""#), "nodes[1]: has \"parent\" twice"),
        (node(r#""id": "2", "parent": null, "key": "\ud800""#), "nodes[1].key: malformed JSON"),
        (event(r#""body": """#), "nodes[1].events[1]: needs \"kind\""),
        (event(r#""kind": "a""#), "nodes[1].events[1]: needs \"body\""),
        (event(r#""kind": "a", "body": {}"#), "nodes[1].events[1].body: must be a string"),
        (event(r#""kind": "a", "body": "", "body_base64": """#), "either body or body_base64"),
        (event(r#""kind": "a", "body_base64": "*""#), "events[1].body_base64: is not standard base64"),
        (event(r#""kind": "a", "body": "", "time": 1.5"#), "events[1].time: must be a signed 64-bit"),
        (event(r#""kind": "a", "body": "", "time": 9223372036854775808"#), "events[1].time"),
    ];
    for (result, naming) in cases {
        assert_refused(result, Code::BadRequest, naming);
    }
}

#[test]
fn a_field_that_would_not_be_saved_is_refused_at_every_level() {
    let beside = |fields: &str| node(&format!(r#""id": "2", "parent": null, {fields}"#));
    let root = r#"{"id": "1", "parent": null}"#;
    let cases = [
        (
            decode(&format!(r#"{{"nodes": [{root}], "more": []}}"#)),
            "the request body: unknown field \"more\"",
        ),
        (decode(&format!(r#"{{"events": [], "nodes": [{root}]}}"#)), "unknown field \"events\""),
        (beside(r#""evnts": []"#), "nodes[1]: unknown field \"evnts\""),
        (beside(r#""events": [], "logs": [{"kind": "a", "body": ""}]"#), "nodes[1]: unknown field \"logs\""),
        (beside(r#""key": "k", "Key": "other""#), "unknown field \"Key\""),
        (beside(r#""cursor": "c""#), "unknown field \"cursor\""),
        (beside(r#""kind": "a", "body": "b""#), "\"kind\", which would be lost; put it in the list"),
        (beside(r#""kind": "a", "events": null"#), "unknown field \"kind\""),
        (beside(r#""kind": "a", "events": []"#), "unknown field \"kind\""),
        (beside(r#""events": null, "Body": "b""#), "unknown field \"Body\""),
        (beside(r#""body_base64": "AA""#), "unknown field \"body_base64\""),
        (event(r#""kind": "a", "body": "", "level": 3"#), "nodes[1].events[1]: unknown field \"level\""),
        (event(r#""kind": "a", "body": "", "depth": 3"#), "nodes[1].events[1]: unknown field \"depth\""),
    ];
    for (result, naming) in cases {
        assert_refused(result, Code::BadRequest, naming);
    }
}

#[test]
fn deep_nesting_does_not_overflow_the_stack() {
    let deep = "[".repeat(1_000_000) + &"]".repeat(1_000_000);
    assert_refused(
        decode(&format!(r#"{{"nodes": {deep}}}"#)),
        Code::BadRequest,
        "nodes[0]: must be an object",
    );
    assert_refused(event(&format!(r#""kind": "a", "body": {deep}"#)), Code::BadRequest, "must be a string");
    assert_eq!(node(&format!(r#""id": "2", "parent": null, "depth": {deep}"#)).unwrap().len(), 2);
}

#[test]
fn a_message_quotes_little_of_the_input_and_no_control_character() {
    let error = node(&format!(r#""id": "\u001b[2J{}", "parent": null"#, "é".repeat(10_000))).unwrap_err();
    assert!(error.message.len() < 200 && !error.message.contains(char::is_control), "{error}");
}

#[test]
fn a_reply_has_the_contracts_shape() {
    let mut rows = Rows { depths: vec![0, 1], ids: vec![7, u64::MAX], ..Rows::default() };
    rows.payloads.push(None, [Event { kind: "log", time: Some(12), body: b"boot" }]);
    rows.payloads.push(Some("k"), [Event { kind: "raw", time: None, body: b"\xff" }]);
    let expected = json!({"nodes": [
        {"depth": 0, "id": "7", "events": [{"kind": "log", "time": 12, "body": "boot"}]},
        {"depth": 1, "id": "18446744073709551615", "key": "k", "events": [{"kind": "raw", "time": null, "body_base64": "/w=="}]},
    ]});
    assert_eq!(serde_json::from_slice::<Value>(&reply_of(Format::Json, &[rows])).unwrap(), expected);
}

#[test]
fn search_pages_come_back_unchanged() {
    let empty: Value = serde_json::from_slice(&SearchPage::default().to_json()).unwrap();
    assert_eq!(empty, json!({"nodes": [], "cursor": null, "unknown_kinds": {}}));
    let unknown_kinds = BTreeMap::from([("fualt".to_owned(), vec!["fault".to_owned()])]);
    let page = SearchPage {
        rows: rows(1, 20),
        cursor: Some("\"c\"".to_owned()),
        unknown_kinds,
        ..SearchPage::default()
    };
    assert_eq!(SearchPage::from_json(&page.to_json()), Ok(page));
}

#[test]
fn errors_have_the_contracts_shape_and_come_back_unchanged() {
    let gap = Error { next_id: Some(u64::MAX), ..Code::SequenceGap.error("m") };
    let expected =
        json!({"code": "sequence_gap", "message": "m", "retryable": true, "next_id": "18446744073709551615"});
    assert_eq!(serde_json::from_slice::<Value>(&gap.to_json()).unwrap(), json!({"error": expected}));
    for error in [gap, Error { parent: Some(3), ..Code::UnknownParent.error("m") }, Error::overloaded("m")] {
        assert_eq!(Error::from_json(&error.to_json()), Some(error));
    }
    assert_eq!(Error::from_json(b"<html>"), None);
}

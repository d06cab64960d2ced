//! The questions across a tree, and their replies.

use bytes::Bytes;
use rootline_protocol::{ChildrenQuery, Code, CountsQuery, EventFilter, ExportQuery, Format, Group, GroupBy};
use rootline_protocol::{Leaves, OutcomesQuery, PathQuery, PathsQuery, Rows, SearchPage, SearchQuery};
use rootline_protocol::{Precedence, Selection, reply};

use crate::samples::rows;

#[test]
fn queries_come_back_unchanged() {
    let filter = EventFilter {
        regex: Some(r"(?-u)a+ \xff&=%".parse().unwrap()),
        from_time: Some(i64::MIN),
        to_time: Some(-3),
        ..EventFilter::of_kinds(["crash", "pass"])
    };
    let selection = Selection {
        signature: Some(rootline_protocol::Signature(0xab)),
        under: Some(u64::MAX),
        preceded_by: filter.kinds.clone(),
        not_preceded_by: Some([String::new(), "fault".into()].into()),
        preceded_by_contains: Some(vec![0, 255]),
        also: [(&b"a,b:c:\xff"[..], true), (b"a", true), (b"b:c", false)]
            .map(|(text, is_wanted)| rootline_protocol::Precedence::parse(text, is_wanted).unwrap())
            .into(),
        within: Some(0),
    };
    let (filter, selection, token) = (|| filter.clone(), || selection.clone(), || Some("a/+=".to_owned()));
    let search = SearchQuery {
        filter: filter(),
        selection: selection(),
        limit: 3,
        cursor: token(),
        since: token(),
        until: token(),
    };
    assert_eq!(SearchQuery::parse(&search.to_query_string()), Ok(search));
    let children = ChildrenQuery { filter: filter(), limit: 3, cursor: token() };
    assert_eq!(ChildrenQuery::parse(&children.to_query_string()), Ok(children));
    let counts =
        CountsQuery { filter: filter(), selection: selection(), group_by: GroupBy::Body, limit: Some(9) };
    assert_eq!(CountsQuery::parse(&counts.to_query_string()), Ok(counts));
    let outcomes = OutcomesQuery { filter: filter(), selection: selection(), of: filter().kinds.unwrap() };
    assert_eq!(OutcomesQuery::parse(&outcomes.to_query_string()), Ok(outcomes));
    for export in [ExportQuery::Whole { under: Some(7) }, ExportQuery::Part("a+".into())] {
        assert_eq!(ExportQuery::parse(&export.to_query_string()), Ok(export));
    }
    for leaves in [Leaves::Ids(vec![7, u64::MAX]), Leaves::Keys(vec!["a,\"".into(), String::new()])] {
        let paths = PathsQuery { leaves, path: PathQuery { filter: filter(), ..PathQuery::default() } };
        assert_eq!(parse_union(&paths.path.to_query_string(), &paths.to_body()), Ok(paths));
    }
}

#[test]
fn a_further_condition_can_name_a_kind_with_a_colon() {
    let condition = |kind: &str, text: &str| Precedence {
        kinds: [kind.to_owned()].into(),
        contains: (!text.is_empty()).then(|| text.into()),
        is_wanted: true,
    };
    let parsed = |text: &str| Precedence::parse(text.as_bytes(), true).unwrap();
    assert_eq!(parsed(r"fault\:net"), condition("fault:net", ""));
    assert_eq!(parsed(r"a\b:c\:d"), condition(r"a\b", r"c\:d"));
    for kind in ["fault:net", ":", r"a\", r"a\:b", r"a\\"] {
        let selection =
            Selection { also: vec![condition(kind, r":x\"), condition(kind, "")], ..Default::default() };
        let query = CountsQuery { selection, ..Default::default() };
        assert_eq!(CountsQuery::parse(&query.to_query_string()), Ok(query));
    }
}

#[test]
fn a_refusal_quotes_little_of_a_body() {
    let long = "private ".repeat(1000);
    for body in [format!("{long:?}"), format!(r#"{{"ids": {long:?}}}"#), format!(r#"{{"keys": {long:?}}}"#)] {
        assert!(parse_union("", body.as_bytes()).unwrap_err().message.len() < 400);
        assert!(rootline_protocol::json::KeyList::parse(body.as_bytes()).unwrap_err().message.len() < 400);
    }
}

pub fn parse_union(query: &str, body: &[u8]) -> rootline_protocol::Result<PathsQuery> {
    let (leaves, query) = PathsQuery::split(query, body)?;
    Ok(PathsQuery { leaves, path: PathQuery::parse(&query)? })
}

#[test]
fn a_unions_body_that_could_be_misread_is_refused_by_name() {
    for (fields, naming) in [
        (r#""contains": ["a", "b"]"#, "contains"),
        (r#""contains": 1.50"#, "contains"),
        (r#""contains": true"#, "contains"),
        (r#""regex": {"a": 1}"#, "regex"),
        (r#""kinds": [["a"]]"#, "kinds"),
        (r#""kinds": [null]"#, "kinds"),
        (r#""kinds": ["a,b"]"#, "kinds"),
        (r#""last": [1]"#, "last"),
        (r#""kinds": "a", "kinds": "b""#, "twice"),
        (r#""kinds": "a", "kinds": null"#, "twice"),
        (r#""ids": ["8"]"#, "twice"),
        (r#""last=1&kinds": "a""#, "unknown parameter"),
    ] {
        let error = parse_union("", format!(r#"{{"ids": ["7"], {fields}}}"#).as_bytes()).unwrap_err();
        assert!(error.code == Code::BadRequest && error.message.contains(naming), "{fields}: {error:?}");
    }
}

#[test]
fn a_unions_filters_may_stand_in_its_body() {
    let in_body = parse_union("last=2", br#"{"ids": ["7"], "kinds": ["a", "b"], "from_time": -1}"#);
    assert_eq!(in_body.unwrap().path, PathQuery::parse("kinds=a,b&from_time=-1&last=2").unwrap());
}

#[test]
fn a_question_that_cannot_be_meant_is_refused_by_name() {
    let union = |query, body: &str| parse_union(query, body.as_bytes()).map(drop);
    for (parsed, code, naming) in [
        (
            SearchQuery::parse("regex=(a").map(drop),
            Code::BadRequest,
            "regex: not a regular expression: unclosed",
        ),
        (SearchQuery::parse(r"regex=\w{999}").map(drop), Code::TooLarge, "parameter regex"),
        (SearchQuery::parse("from_time=2&to_time=1").map(drop), Code::BadRequest, "from_time"),
        (SearchQuery::parse("to_time=1.5").map(drop), Code::BadRequest, "to_time"),
        (PathQuery::parse("not_contains=").map(drop), Code::BadRequest, "not_contains: is empty"),
        (union("", r#"{"ids": [], "not_contains": ""}"#), Code::BadRequest, "not_contains: is empty"),
        (CountsQuery::parse("within=3").map(drop), Code::BadRequest, "need preceded_by"),
        (CountsQuery::parse("group_by=key").map(drop), Code::BadRequest, "group_by"),
        (OutcomesQuery::parse("").map(drop), Code::BadRequest, "kinds: is missing"),
        (OutcomesQuery::parse("kinds=a&of=b").map(drop), Code::BadRequest, "not among the kinds"),
        (union("", r#"{"ids": [], "keys": []}"#), Code::BadRequest, "either"),
        (union("", r#"{"ids": [7]}"#), Code::BadRequest, "ids"),
        (union("", r#"{"ids": [], "kind": "a"}"#), Code::BadRequest, "unknown parameter \"kind\""),
        (union("kinds=a", r#"{"ids": [], "kinds": "b"}"#), Code::BadRequest, "twice"),
    ] {
        let error = parsed.unwrap_err();
        assert!(error.code == code && error.message.contains(naming), "{error:?}");
    }
}

#[test]
fn rows_keep_their_parents() {
    let rows = Rows { parents: vec![None, Some(0), Some(u64::MAX)], ..rows(1, 3) };
    for format in [Format::Json, Format::Arrow] {
        let body = [reply::forest_opening(format), reply::encode_part(format, &rows), reply::closing(format)];
        assert_eq!(reply::decode(format, Bytes::from(body.concat())).as_ref(), Ok(&rows));
    }
    let page = SearchPage { rows, since: Some("t".into()), ..SearchPage::default() };
    for page in [SearchPage { cursor: Some("c".into()), ..SearchPage::default() }, page] {
        assert_eq!(SearchPage::from_json(&page.to_json()).as_ref(), Ok(&page));
        let arrow = bytes::Bytes::from(page.to_arrow());
        assert!((0..arrow.len()).all(|cut| SearchPage::from_arrow(arrow.slice(..cut)).is_err()));
        assert_eq!(SearchPage::from_arrow(arrow), Ok(page));
    }
}

#[test]
fn a_groups_body_may_be_any_bytes() {
    for body in [&b"text"[..], b"", b"\xff\x00"] {
        let mut group = Group { newest: u64::MAX, ..Group::default() };
        group.set_body(body.to_vec());
        let json = serde_json::to_string(&group).unwrap();
        assert!(json.contains(r#""newest":"18446744073709551615""#), "{json}");
        assert_eq!(serde_json::from_str::<Group>(&json).unwrap().body_bytes().as_deref(), Some(body));
    }
}

//! Query strings and headers.

use std::collections::BTreeSet;

use http::header::{ACCEPT, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderMap, HeaderName};
use rootline_protocol::query_string::*;
use rootline_protocol::{
    Code, Error, EventFilter, Format, Keys, PathQuery, PathSummary, SearchQuery, StoreCost,
};

use crate::samples::assert_refused;

fn kinds(kinds: &[&str]) -> Option<BTreeSet<String>> {
    Some(kinds.iter().map(|kind| kind.to_string()).collect())
}

#[test]
fn queries_come_back_unchanged() {
    let odd = EventFilter {
        kinds: kinds(&["a b+c", "é&=%"]),
        contains: Some((0..=255).collect()),
        ..EventFilter::default()
    };
    for filter in [EventFilter::default(), EventFilter { kinds: kinds(&[]), ..EventFilter::default() }, odd] {
        let search = SearchQuery {
            filter: filter.clone(),
            limit: 100_000,
            cursor: Some("a/+=".to_owned()),
            ..SearchQuery::default()
        };
        assert_eq!(SearchQuery::parse(&search.to_query_string()), Ok(search));
        let path = PathQuery {
            kept_parents: true,
            filter,
            matching_only: true,
            from_depth: Some(3),
            to_depth: Some(3),
            last: Some(0),
            keys: Keys::Matching,
        };
        assert_eq!(PathQuery::parse(&path.to_query_string()), Ok(path));
    }
    for key in ["", "a+b c&d=%41", &"k".repeat(1024)] {
        assert_eq!(parse_key(&format_key(key)).as_deref(), Ok(key));
    }
    assert_eq!(parse_ids(&format_ids(&[u64::MAX; 1000])), Ok(vec![u64::MAX; 1000]));
}

#[test]
fn query_strings_read_as_browsers_and_scripts_write_them() {
    let filter = |query| PathQuery::parse(query).unwrap().filter;
    assert_eq!(PathQuery::parse(""), Ok(PathQuery::default()));
    assert_eq!(PathQuery::parse("keys=all"), Ok(PathQuery::default()));
    assert!(PathQuery::parse("keys=some").unwrap_err().message.contains(r#""matching" nor "none""#));
    let in_union =
        |query, body: &str| crate::across::parse_union(query, body.as_bytes()).map(|union| union.path.keys);
    assert_eq!(in_union("keys=none", r#"{"keys": ["a"]}"#), Ok(Keys::None));
    assert_eq!(in_union("", r#"{"ids": ["7"], "keys": "matching"}"#), Ok(Keys::Matching));
    assert!(
        in_union("", r#"{"keys": "none"}"#).is_err()
            && in_union("", r#"{"ids": ["7"], "keys": ["a"]}"#).is_err()
    );
    assert_eq!(filter("kinds=").kinds, kinds(&[]));
    assert_eq!(filter("kinds=a%2Cb,c&").kinds, kinds(&["a", "b", "c"]));
    assert_eq!(filter("contains=a+b%2B%ff").contains.unwrap(), b"a b+\xff");
    assert_eq!(PathQuery::parse("to_depth=99999999999").unwrap().to_depth, Some(u32::MAX));
    assert_eq!(SearchQuery::parse("contains=&cursor="), Ok(SearchQuery::default()));
    assert_eq!((parse_partitions(""), parse_partitions("partitions=512")), (Ok(None), Ok(Some(512))));
}

#[test]
fn a_wrong_parameter_is_named() {
    for (query, naming) in [
        ("kind=a", "unknown parameter \"kind\"; this call takes kinds,"),
        ("kinds=a&kinds=b", "kinds: is given twice"),
        ("kinds=%ff", "kinds: is not UTF-8"),
        ("last=-1", "last: \"-1\" is not"),
        ("from_depth=", "from_depth: \"\" is not"),
        ("from_depth=2&to_depth=1", "greater than to_depth"),
        ("nodes=some", "nodes: \"some\""),
    ] {
        assert_refused(PathQuery::parse(query), Code::BadRequest, naming);
    }
    assert_refused(SearchQuery::parse("limit=0"), Code::BadRequest, "limit");
    assert_refused(parse_key(""), Code::BadRequest, "key: is missing");
    assert_refused(parse_ids("ids=1,,2"), Code::BadRequest, "ids");
    assert_refused(parse_nothing("a=1"), Code::BadRequest, "takes none");

    assert_refused(SearchQuery::parse("limit=100001"), Code::TooLarge, "limit");
    assert_refused(parse_partitions("partitions=513"), Code::TooLarge, "partitions");
    assert_refused(parse_ids(&format_ids(&[1; 1001])), Code::TooLarge, "ids");
    assert_refused(parse_key(&format_key(&"k".repeat(1025))), Code::TooLarge, "key");
    assert_refused(parse_kinds(&format!("kinds={}", "k".repeat(256))), Code::TooLarge, "kinds");
}

#[test]
fn formats_are_negotiated() {
    let header = |name: HeaderName, value: &str| HeaderMap::from_iter([(name, value.parse().unwrap())]);
    let arrow = Format::Arrow.media_type();
    for (accept, format) in [
        ("*/*".to_owned(), Format::Json),
        (format!("text/html, {}", arrow.to_uppercase()), Format::Arrow),
        (format!("application/json;q=0.5, {arrow}"), Format::Arrow),
        (format!("{arrow}; q=0.5, application/json"), Format::Json),
        (format!("{arrow};q=0"), Format::Json),
        (format!("{arrow}, */*"), Format::Arrow),
        (format!("{arrow};q=0.1, */*"), Format::Json),
        (format!("{arrow};q=0.5, application/*;q=0.2, */*"), Format::Arrow),
        (format!("{arrow};q=0, application/json;q=0, */*"), Format::Json),
        ("application/json;q=0, */*".to_owned(), Format::Arrow),
        ("application/json;q=0.9, */*".to_owned(), Format::Json),
        ("text/html, *; q=.2, */*; q=.2".to_owned(), Format::Json),
        ("text/html".to_owned(), Format::Json),
    ] {
        assert_eq!(Format::from_accept(&header(ACCEPT, &accept)), format, "{accept}");
    }
    assert_eq!(Format::from_content_type(&header(CONTENT_TYPE, &format!("{arrow}; x=y"))), Format::Arrow);
    assert_eq!(Format::from_content_type(&HeaderMap::new()), Format::Json);
}

#[test]
fn a_summary_needs_all_its_headers() {
    let cost = StoreCost { reads: 3, bytes: 4, rounds: 5 };
    let summary = PathSummary { nodes: 2, rows: 1, snapshot: "s".to_owned(), cost };
    let mut headers = summary.to_headers();
    assert_eq!(PathSummary::from_headers(&headers), Ok(summary));
    assert_eq!(headers.remove("Rootline-Rows").unwrap(), "1");
    assert_refused(PathSummary::from_headers(&headers), Code::BadRequest, "rootline-rows");
}

#[test]
fn retry_after_is_rounded_up_to_seconds() {
    assert_eq!(Code::Unavailable.error("m").to_headers()[RETRY_AFTER], "1");
    assert_eq!(Error { retry_after_ms: Some(1001), ..Error::overloaded("m") }.to_headers()[RETRY_AFTER], "2");
    assert!(!Code::Conflict.error("m").to_headers().contains_key(RETRY_AFTER));
}

//! The compact form of a path.

use bytes::Bytes;
use http::HeaderMap;
use http::header::ACCEPT;
use rand::prelude::*;
use rootline_protocol::{Event, Format, Rows, limits, reply};

use crate::samples::{joined, reply_of};

/// Rollouts of 1 to 59 nodes, of which this share has a fault.
fn rollouts(seed: u64, depths: impl Iterator<Item = u32>, faults: f64) -> Rows {
    let (mut random, mut rows, mut id) = (StdRng::seed_from_u64(seed), Rows::default(), u64::MAX - 3);
    for depth in depths {
        id = id.wrapping_add(if random.random_ratio(1, 30) { random.random_range(2..500) } else { 1 });
        if random.random_ratio(1, 1000) {
            id = random.random();
        }
        let fault =
            random.random_bool(faults).then_some(Event { kind: "fault", time: Some(7), body: b"cut" });
        rows.depths.push(depth);
        rows.ids.push(id);
        rows.payloads.push(random.random_bool(faults / 4.0).then_some(""), fault);
    }
    rows
}

#[test]
fn any_rows_come_back_unchanged_and_no_cut_reply_does() {
    for (seed, faults) in (0..).zip([0.0, 0.01, 0.5, 1.0]) {
        let with_gaps = (700..900).filter(|depth| depth % 7 > 1);
        let parts = [
            rollouts(seed, 0..300, faults),
            rollouts(seed, 300..301, faults),
            rollouts(9, with_gaps, faults),
        ];
        let body = Bytes::from(reply_of(Format::Compact, &parts));
        assert_eq!(reply::decode(Format::Compact, body.clone()), Ok(joined(&parts)));
        assert!((0..body.len()).all(|length| reply::decode(Format::Compact, body.slice(..length)).is_err()));
        assert!(reply::decode(Format::Arrow, body).is_err());
        assert!(reply::decode(Format::Compact, reply_of(Format::Arrow, &parts).into()).is_err());
    }
}

#[test]
fn rare_events_on_rollouts_take_a_tenth_of_standard_arrow() {
    let rows = rollouts(1, 0..16_384, 0.01);
    let [compact, arrow] =
        [Format::Compact, Format::Arrow].map(|format| reply::encode_part(format, &rows).len());
    assert!(10 * compact < arrow, "{compact} bytes against {arrow}");
}

#[test]
fn a_few_bytes_cannot_expand_past_the_longest_path() {
    let mut run = Rows { depths: (0..1_000_000).collect(), ids: (0..1_000_000).collect(), ..Rows::default() };
    run.payloads.push_empty(1_000_000);
    let (part, format) = (reply::encode_part(Format::Compact, &run), Format::Compact);
    let mut decoder = reply::Decoder::new(format);
    decoder.push(reply::opening(format)).unwrap();
    let accepted = (0..20).take_while(|_| decoder.push(part.clone()).is_ok()).count();
    assert_eq!(accepted as u32, limits::PATH_NODES / 1_000_000);
}

#[test]
fn only_a_client_that_names_it_gets_it() {
    let chosen =
        |accept: &str| Format::from_accept(&HeaderMap::from_iter([(ACCEPT, accept.parse().unwrap())]));
    assert_eq!(chosen(Format::Compact.accepted()), Format::Compact);
    assert_eq!(chosen("application/vnd.rootline.compact-path;q=0.5, application/json"), Format::Json);
    assert_eq!(chosen("*/*, application/json;q=0"), Format::Arrow);
}

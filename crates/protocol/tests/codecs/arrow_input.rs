//! Arrow appends as other libraries write them, right and wrong.

use std::sync::Arc;

use arrow_array::*;
use arrow_buffer::OffsetBuffer;
use arrow_schema::Field;
use bytes::Bytes;
use rootline_protocol::{Batch, Code, Event, Format, Result, decode_batch, decoded_size, encode_batch};

use crate::samples::{assert_refused, batch, foreign_streams, stream, structs, table};

fn decode(columns: Vec<(&str, ArrayRef)>) -> Result<Batch> {
    decode_batch(Format::Arrow, stream(&[table(columns)], Default::default()))
}

/// A root with the id 7 and these other columns.
fn root_with(columns: Vec<(&str, ArrayRef)>) -> Result<Batch> {
    decode([vec![("id", ids([7])), ("parent", Arc::new(NullArray::new(1)) as _)], columns].concat())
}

fn ids<const N: usize>(ids: [i64; N]) -> ArrayRef {
    Arc::new(Int64Array::from(ids.to_vec()))
}

fn text(text: Option<&str>) -> ArrayRef {
    Arc::new(StringArray::from(vec![text]))
}

/// One list that holds all the items.
pub fn one_list(items: ArrayRef) -> ArrayRef {
    let item = Arc::new(Field::new("any name", items.data_type().clone(), true));
    Arc::new(ListArray::new(item, OffsetBuffer::from_lengths([items.len()]), items, None))
}

fn root_with_event(fields: Vec<(&str, ArrayRef)>) -> Result<Batch> {
    root_with(vec![("events", one_list(structs(fields)))])
}

#[test]
fn every_layout_of_other_libraries_gives_the_same_batch() {
    let mut expected = Batch { first_id: 7, parents: vec![None, Some(7), Some(7)], ..Batch::default() };
    expected.payloads.push(Some("boot"), [Event { kind: "log", time: Some(12), body: b"up" }]);
    expected.payloads.push(None, []);
    let fault = Event { kind: "fault", time: None, body: b"\xff\0 and too long to lie inside a view" };
    let log = Event { kind: "log", time: Some(-1), body: b"" };
    expected.payloads.push(Some("a key too long to lie inside a view"), [fault, log]);

    let streams = foreign_streams();
    assert_eq!(streams.len(), 15);
    for (name, stream) in streams {
        assert_eq!(decode_batch(Format::Arrow, stream).as_ref(), Ok(&expected), "{name}");
    }
}

#[test]
fn optional_columns_may_be_absent_or_of_the_type_null() {
    let null = |rows| Arc::new(NullArray::new(rows)) as ArrayRef;
    let bare = root_with(vec![]).unwrap();
    assert_eq!((bare.first_id, &bare.parents[..], bare.payloads.byte_len()), (7, &[None][..], 0));
    assert_eq!(root_with(vec![("key", null(1)), ("events", null(1))]).as_ref(), Ok(&bare));
    assert_eq!(root_with(vec![("events", one_list(null(0)))]).as_ref(), Ok(&bare));

    for time in [vec![], vec![("time", null(1))]] {
        let batch =
            root_with_event([time, vec![("kind", text(Some("k"))), ("body", text(Some("b")))]].concat());
        let expected = Event { kind: "k", time: None, body: b"b" };
        assert!(batch.unwrap().payloads.get(0).events().eq([expected]));
    }
}

#[test]
fn a_body_at_any_alignment_is_read() {
    let batch = batch(3, 50);
    for shift in 1..8 {
        let shifted = Bytes::from([vec![0; shift], encode_batch(Format::Arrow, &batch)].concat());
        assert_eq!(decode_batch(Format::Arrow, shifted.slice(shift..)).as_ref(), Ok(&batch));
    }
}

#[test]
fn a_wrong_column_or_value_is_named() {
    let (kind, body) = (("kind", text(Some("log"))), ("body", text(Some("x"))));
    let not_utf8: ArrayRef = Arc::new(BinaryArray::from_vec(vec![b"\xff"]));
    let float: ArrayRef = Arc::new(Float64Array::from(vec![1.0]));
    let cases = [
        (decode(vec![("id", ids([7]))]), "no column \"parent\""),
        (decode(vec![("id", ids([7])), ("parent", float.clone())]), "column parent must be an integer"),
        (decode(vec![("id", float), ("parent", ids([1]))]), "floats round"),
        (
            decode(vec![("id", ids([7, 9])), ("parent", ids([1, 1]))]),
            "nodes[1].id: a batch's ids must be consecutive",
        ),
        (decode(vec![("id", ids([7])), ("parent", ids([-1]))]), "nodes[0].parent: -1 is out of range"),
        (
            decode(vec![("id", Arc::new(NullArray::new(1))), ("parent", ids([1]))]),
            "nodes[0].id: must not be null",
        ),
        (decode(vec![("id", ids([])), ("parent", ids([]))]), "at least one node"),
        (root_with(vec![("id", ids([7]))]), "more than one column \"id\""),
        (root_with(vec![("events", text(None))]), "column events must be a list"),
        (root_with(vec![("key", not_utf8.clone())]), "nodes[0].key: is not UTF-8"),
        (root_with(vec![("events", one_list(Arc::new(NullArray::new(1))))]), "nodes[0].events[0]: must not"),
        (root_with_event(vec![kind.clone()]), "events: no column \"body\""),
        (root_with_event(vec![kind, ("body", text(None))]), "events[0].body: must not be null"),
        (root_with_event(vec![("kind", not_utf8), body.clone()]), "events[0].kind: is not UTF-8"),
        (root_with_event(vec![("kind", text(Some("a,b"))), body]), "has a comma"),
    ];
    for (result, naming) in cases {
        assert_refused(result, Code::BadRequest, naming);
    }
}

#[test]
fn a_column_that_would_not_be_saved_is_refused_at_every_level() {
    let event = vec![("kind", text(Some("log"))), ("body", text(Some("")))];
    let events = || one_list(structs(event.clone()));
    for name in ["Event", "logs", "kind", "body", "score"] {
        for events in [events(), Arc::new(NullArray::new(1))] {
            let sent = root_with(vec![("events", events), (name, text(Some("x")))]);
            assert_refused(sent, Code::BadRequest, &format!("unknown field \"{name}\""));
        }
    }
    for name in ["body_base64", "timestamp", "depth"] {
        let sent = root_with_event([event.clone(), vec![(name, text(Some("x")))]].concat());
        assert_refused(sent, Code::BadRequest, &format!("events: unknown field \"{name}\""));
    }
    assert_eq!(root_with(vec![("depth", ids([0])), ("events", events())]).unwrap().len(), 1);
}

#[test]
fn a_stream_must_end_at_its_end_marker() {
    let whole = encode_batch(Format::Arrow, &batch(1, 3));
    let decode = |body: Vec<u8>| decode_batch(Format::Arrow, body.into());
    assert_refused(decode(whole[..whole.len() - 8].to_vec()), Code::BadRequest, "no end marker");
    assert_refused(decode(whole.repeat(2)), Code::BadRequest, "bytes follow");
}

#[test]
fn a_body_in_another_format_is_named() {
    let [json, arrow] = [Format::Json, Format::Arrow].map(|format| encode_batch(format, &batch(1, 3)));
    let refuses = |format, body: &[u8], naming| {
        let body = Bytes::copy_from_slice(body);
        assert_refused(decoded_size(format, &body), Code::BadRequest, naming);
        assert_refused(decode_batch(format, body), Code::BadRequest, naming);
    };
    refuses(Format::Json, &arrow, "for Arrow, send Content-Type");
    refuses(Format::Arrow, b"", "is empty");
    refuses(Format::Arrow, &json, "looks like JSON");
    refuses(Format::Arrow, include_bytes!("../fixtures/pyarrow-legacy.refused"), "legacy framing");
    for format in [Format::Json, Format::Arrow] {
        refuses(format, &[b"ARROW1\0\0", &arrow[..]].concat(), "file format");
        refuses(format, b"PAR1\x15\x04", "Parquet");
        refuses(format, b"\x1f\x8b\x08\0", "compressed as a whole");
        refuses(format, b"\x28\xb5\x2f\xfd", "compressed as a whole");
        refuses(format, b"\xff\xfe{\0", "UTF-16");
    }
}

#[test]
fn the_wrong_sizes_that_arrow_js_declares_are_named() {
    let stream = Bytes::from_static(include_bytes!("../fixtures/arrow-js-lz4.refused"));
    assert_refused(decode_batch(Format::Arrow, stream), Code::BadRequest, "arrow-js");
}

#[test]
fn a_schema_that_was_seen_before_changes_no_outcome() {
    let mut streams: Vec<_> = foreign_streams().into_iter().map(|(_, stream)| stream).collect();
    let ours = Bytes::from(encode_batch(Format::Arrow, &batch(1, 3)));
    streams.extend((0..=ours.len()).map(|length| ours.slice(..length)));
    streams.push([&ours[..ours.len() - 8], &ours[..]].concat().into());
    let outcome =
        |stream: &Bytes| (decoded_size(Format::Arrow, stream), decode_batch(Format::Arrow, stream.clone()));
    for stream in &streams {
        let unseen = std::thread::scope(|scope| scope.spawn(|| outcome(stream)).join().unwrap());
        outcome(&ours).1.unwrap();
        assert_eq!(outcome(stream), unseen);
        assert_eq!(outcome(stream), unseen);
    }
}

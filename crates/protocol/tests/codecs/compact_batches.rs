//! Appends whose events their sender has compressed.

use rootline_protocol::compression::{compress, decompress};
use rootline_protocol::varint::put_number;
use rootline_protocol::{BLOCK_BYTES, BLOCK_NODES, Batch, Code, Event, Format, Received, Result};
use rootline_protocol::{declared_size, encode_batch, receive_batch};

use crate::samples::batch;

fn receive(body: Vec<u8>) -> Result<Received> {
    receive_batch(Format::Compact, body.into())
}

/// One root without a key, which is said to have so many `bytes`.
fn body(bytes: usize, events: &[u8]) -> Vec<u8> {
    let mut body = b"RLB1".to_vec();
    [7, 1, bytes, 1, events.len()].into_iter().for_each(|number| put_number(&mut body, number));
    [&body, events, &[0, 0]].concat()
}

fn packed(payload: &[u8]) -> Vec<u8> {
    let mut plain = payload.to_vec();
    put_number(&mut plain, payload.len());
    compress(&[&plain[..], &(payload.len() as u32).to_le_bytes()].concat())
}

#[test]
fn a_batch_comes_back_unchanged_with_the_events_of_each_block() {
    let mut sent = Batch { first_id: 5, ..batch(3, BLOCK_NODES + 10) };
    for key in ["00ff", "0123456789abcdef0123456789abcdef", "00FF", "abc", "0g"] {
        sent.payloads.push(Some(key), [Event { kind: "dump", time: None, body: &[7; BLOCK_BYTES / 3] }]);
        sent.parents.push(Some(sent.end_id() - 1));
    }
    let body = encode_batch(Format::Compact, &sent);
    assert_eq!(declared_size(Format::Compact, &body.clone().into()).unwrap().bytes, sent.payloads.byte_len());
    let received = receive(body).unwrap();
    for block in [0..1024, 1024..1036, 1036..1038, 1038..1039] {
        assert_eq!(received.packed_events(&block), Some(&sent.payloads.pack_events(block)[..]));
    }
    assert_eq!([0..1023, 1..1024, 0..1036].map(|nodes| received.packed_events(&nodes)), [None; 3]);
    assert_eq!(received.into_batch(), sent);
}

#[test]
fn a_body_that_is_cut_or_goes_on_is_refused() {
    let body = encode_batch(Format::Compact, &batch(1, 20));
    for changed in (0..body.len()).map(|end| body[..end].to_vec()).chain([[&body[..], &[0]].concat()]) {
        assert_eq!(receive(changed).err().unwrap().code, Code::BadRequest);
    }
}

/// A merge sums the bytes that are stored, and would not balance.
#[test]
fn events_that_are_spelled_unusually_are_not_stored_as_they_came() {
    let with_time = |time: &[u8]| packed(&[b"\0\x01k\x01", time].concat());
    let [usual, unusual] = [&[2][..], &[0x82, 0]].map(|time| receive(body(5, &with_time(time))).unwrap());
    assert!(usual.packed_events(&(0..1)).is_some() && unusual.packed_events(&(0..1)).is_none());
    assert_eq!(*usual, *unusual);
    assert!(receive(body(0, &packed(b"\0"))).unwrap().packed_events(&(0..1)).is_none());
}

#[test]
fn events_meet_the_usual_checks_and_must_be_one_frame_of_the_declared_size() {
    let good = packed(b"\0\x01k\0");
    receive(body(4, &good)).unwrap();
    let skipped = [0x50, 0x2a, 0x4d, 0x18, 1, 0, 0, 0, 9];
    let mut zstd = zstd::bulk::Compressor::default();
    zstd.include_contentsize(false).unwrap();
    let of_no_size = zstd.compress(&decompress(&good).unwrap()).unwrap();
    for (body, cause) in [
        (body(4, &packed(b"\0\x01,\0")), "nodes[0].events[0]: kind"),
        (body(4, &packed(b"\0\x01\xff\0")), "nodes[0].events[0].kind: is not UTF-8"),
        (body(4, &packed(b"\0\x01k\x08")), "nodes[0].events[0]: is cut"),
        (body(4, &packed(b"\x04key")), "nodes[0].events: must begin with 0"),
        (body(5, &good), "sizes differ"),
        (body(4, &packed(&[0; 1 << 20])), "sizes differ"),
        (body(4, &[&good[..], &skipped].concat()), "one ZSTD frame"),
        (body(4, &of_no_size), "one ZSTD frame"),
        (body(1 << 30, &good), "at most"),
    ] {
        let error = receive(body).err().unwrap();
        assert!(error.message.contains(cause), "{error:?} lacks {cause}");
    }
}

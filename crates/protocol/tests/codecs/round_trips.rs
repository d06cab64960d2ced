//! What is encoded decodes to the same, and nothing shorter decodes at all.

use bytes::Bytes;
use rootline_protocol::reply::{Columns, Group};
use rootline_protocol::{Code, Event, Format, Payloads, Rows, decode_batch, encode_batch, reply};

use crate::samples::{FORMATS, batch, joined, reply_of, rows};

#[test]
fn batches_come_back_unchanged() {
    for (format, seed) in FORMATS.into_iter().flat_map(|format| (0..200).map(move |seed| (format, seed))) {
        let batch = batch(seed, 1 + seed as usize);
        batch.validate().unwrap();
        assert_eq!(decode_batch(format, encode_batch(format, &batch).into()), Ok(batch));
    }
}

#[test]
fn replies_come_back_unchanged_however_they_are_chunked() {
    for format in FORMATS {
        for part_count in 0..5 {
            let parts: Vec<Rows> = (0..part_count).map(|seed| rows(seed, 1 + 20 * seed as usize)).collect();
            let body = Bytes::from(reply_of(format, &parts));
            for size in [1, 2, 7, 64, 1000, body.len()] {
                let mut decoder = reply::Decoder::new(format);
                let pushed = body.chunks(size).map(|chunk| decoder.push(body.slice_ref(chunk)).unwrap());
                let mut decoded: Vec<Rows> = pushed.collect();
                let last = decoder.finish().unwrap();
                assert!(last.len() <= 1, "rows come as soon as they are whole");
                decoded.push(last);
                assert_eq!(joined(&decoded), joined(&parts));
            }
        }
    }
}

#[test]
fn an_arrow_part_is_measured_and_decoded_by_itself() {
    for rows in [rows(1, 30), rows(2, 1), rows(3, 500)] {
        let part = reply::encode_part(Format::Arrow, &rows);
        let cut = part.slice(..part.len() - 8);
        assert_eq!(reply::arrow_message_length(&part[..20]), Ok(None));
        assert_eq!(reply::arrow_message_length(&cut), Ok(Some(part.len())));
        assert!(reply::decode_arrow_part(cut).is_err());
        assert_eq!(reply::decode_arrow_part(part), Ok(rows));
    }
}

#[test]
fn a_body_cut_at_any_byte_is_refused() {
    for format in FORMATS {
        let append = Bytes::from(encode_batch(format, &batch(1, 12)));
        for length in 0..append.len() {
            assert_eq!(decode_batch(format, append.slice(..length)).unwrap_err().code, Code::BadRequest);
        }
        let path = Bytes::from(reply_of(format, &[rows(1, 5), rows(2, 5), rows(3, 5)]));
        for length in 0..path.len() {
            assert!(reply::decode(format, path.slice(..length)).is_err(), "{format:?} cut at {length}");
        }
    }
}

#[test]
fn columns_that_were_encoded_apart_make_one_part() {
    let encode = |format, rows: &Rows| Group::ALL.map(|group| Columns::encode(format, group, rows));
    for nodes in [1, 7, 3000] {
        for key_every in [1, 3, usize::MAX] {
            let [whole, events, keys] =
                [(true, true), (false, true), (true, false)].map(|(has_keys, has_events)| {
                    let mut rows = Rows {
                        depths: (5..5 + nodes).collect(),
                        ids: (0..nodes.into()).map(|node: u64| (node / 4 * 1000 + node) ^ 77).collect(),
                        ..Rows::default()
                    };
                    for node in 0..nodes as usize {
                        let (text, has_key) = ("é".repeat(node % 9), has_keys && (node + 1) % key_every == 0);
                        let event = Event { kind: "log", time: Some(3), body: text.as_bytes() };
                        rows.payloads.push(has_key.then_some(&text), has_events.then_some(event));
                    }
                    rows
                });
            let message = reply::encode_part(Format::Arrow, &keys);
            let of_message = Columns::of(message.clone(), Group::Keys).unwrap();
            for format in [Format::Arrow, Format::Compact] {
                let [ids, _, of_events] = encode(format, &events);
                let part = Columns::join(&[&ids, &of_message, &of_events]);
                let chunks = [vec![reply::opening(format)], part, vec![reply::closing(format)]].concat();
                assert_eq!(reply::decode_chunks(format, chunks).as_ref(), Ok(&whole));
            }
            assert!(Columns::of(message.slice(..message.len() - 8), Group::Keys).is_none());

            let ([ids, of_keys, of_events], mut seen) = (encode(Format::Arrow, &whole), Vec::new());
            assert_eq!(ids.ids(), Some((whole.depths.clone(), whole.ids.clone())));
            of_keys.keys(|key| seen.push(key.map(String::from))).unwrap();
            assert!(seen.iter().map(Option::as_deref).eq(whole.payloads.iter().map(|node| node.key())));
            assert_eq!(of_events.events(|_| true), Some(events.payloads));
            assert_eq!(of_events.events(|kind| kind != b"log").unwrap().byte_len(), 0);
        }
    }
}

#[test]
fn payloads_are_joined_alike_by_any_number_of_threads() {
    let (mut parts, mut all) = (vec![Payloads::default(); 7], Payloads::default());
    for (number, part) in parts.iter_mut().enumerate() {
        for node in 0..number % 4 {
            let body = vec![(number + node) as u8; (2 << 20) + node];
            let event = Event { kind: "log", time: None, body: &body };
            part.push(None, [event]);
            all.push(None, [event]);
        }
    }
    for threads in [1, 2, 3, 8] {
        assert!(Payloads::concat(&Vec::from_iter(&parts), threads).as_ref() == Some(&all));
    }
    assert_eq!(Payloads::concat(&[], 8), Some(Default::default()));
}

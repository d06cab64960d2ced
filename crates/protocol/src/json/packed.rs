//! JSON that waits for its client, with one byte in place of each escape.
//!
//! An escape takes up to six bytes, so a node of 64 MiB could take 384 MiB. In **packed** JSON a control character
//! stands for itself, and a quote or backslash in a string is a byte that UTF-8 lacks. No such byte is in the JSON that we
//! write, so packed and plain text can be joined, and cut anywhere.

use std::iter::from_fn;

use bytes::Bytes;

const QUOTE: u8 = 0xfe;
const BACKSLASH: u8 = 0xff;
const UNPACKED_AT_ONCE: usize = 16 << 10;

pub(super) fn pack(byte: u8) -> u8 {
    match byte {
        b'"' => QUOTE,
        b'\\' => BACKSLASH,
        _ => byte,
    }
}

fn is_packed(byte: u8) -> bool {
    !(b' '..QUOTE).contains(&byte)
}

/// As `serde_json` spells it.
fn spell(byte: u8, mut write: impl FnMut(&[u8])) {
    let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
    match byte {
        _ if !is_packed(byte) => write(&[byte]),
        QUOTE => write(br#"\""#),
        BACKSLASH => write(br"\\"),
        0x08 => write(br"\b"),
        b'\t' => write(br"\t"),
        b'\n' => write(br"\n"),
        0x0c => write(br"\f"),
        b'\r' => write(br"\r"),
        _ => write(&[b'\\', b'u', b'0', b'0', hex(byte >> 4), hex(byte & 15)]),
    }
}

/// The inner loop has no early end, so that it is vectorised.
fn is_plain(json: &[u8]) -> bool {
    json.chunks(1024).all(|some| !some.iter().fold(false, |any, &byte| any | is_packed(byte)))
}

/// The plain JSON, made a little at a time. What is plain already is not copied.
pub fn unpack(mut json: Bytes) -> impl Iterator<Item = Bytes> {
    let is_plain = is_plain(&json);
    from_fn(move || match json.len() {
        0 => None,
        _ if is_plain => Some(std::mem::take(&mut json)),
        length => {
            let (packed, mut plain) = (json.split_to(length.min(UNPACKED_AT_ONCE)), Vec::new());
            packed.iter().for_each(|&byte| spell(byte, |bytes| plain.extend_from_slice(bytes)));
            Some(plain.into())
        }
    })
}

/// The length of what [`unpack`] gives, unless the JSON is plain already.
pub fn unpacked_len(json: &[u8]) -> Option<usize> {
    (!is_plain(json)).then(|| {
        let mut length = 0;
        json.iter().for_each(|&byte| spell(byte, |bytes| length += bytes.len()));
        length
    })
}

#[test]
fn a_large_part_is_held_packed_and_sent_as_the_plain_one() {
    use crate::{Event, Format, Rows, SearchPage, reply};
    let text = String::from_iter(('\0'..'\u{200}').chain(['😀']));
    let (body, mut rows) = (text.repeat(4000), Rows { depths: vec![0], ids: vec![7], ..Rows::default() });
    let events = [body.as_bytes(), body.as_bytes(), b"\xff\xfe"];
    rows.payloads.push(Some(&text), events.map(|body| Event { kind: "\"\n", time: None, body }));

    let (packed, plain) = (reply::pack_part(Format::Json, &rows), reply::encode_part(Format::Json, &rows));
    assert!(packed.len() < rows.payloads.byte_len() + 300 && packed.len() + 1_000_000 < plain.len());
    assert_eq!([unpacked_len(&packed), unpacked_len(&plain)], [Some(plain.len()), None]);
    let halves = [packed.slice(..1001), packed.slice(1001..)];
    assert!(Vec::from_iter(halves.into_iter().flat_map(unpack)).concat() == plain);

    let page = SearchPage { rows, ..SearchPage::default() };
    assert!(Vec::from_iter(unpack(page.to_packed_json().into())).concat() == page.to_json());
}

//! Checks a text as it arrives, since `serde_json` does not check the strings that it skips.

use std::io::{self, Read};

use crate::Error;
use crate::error::bad_request;

pub(super) fn not_utf8(at: usize) -> Error {
    bad_request(format!("the body is not UTF-8 at byte {at}"))
}

pub(super) struct Utf8Reader<R> {
    bytes: R,
    checked: usize,
    /// The start of a character, which the next read must finish.
    unchecked: Vec<u8>,
    pub failure: Option<Error>,
}

impl<R> Utf8Reader<R> {
    pub fn new(bytes: R) -> Self {
        Utf8Reader { bytes, checked: 0, unchecked: Vec::new(), failure: None }
    }
}

impl<R: Read> Read for Utf8Reader<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.read(into)?;
        self.unchecked.extend_from_slice(&into[..length]);
        let valid = match str::from_utf8(&self.unchecked) {
            Ok(text) => text.len(),
            Err(cut) if cut.error_len().is_none() && length > 0 => cut.valid_up_to(),
            Err(error) => {
                self.failure.get_or_insert(not_utf8(self.checked + error.valid_up_to()));
                return Err(io::ErrorKind::InvalidData.into());
            }
        };
        self.unchecked.drain(..valid);
        self.checked += valid;
        Ok(length)
    }
}

#[test]
fn arriving_json_is_judged_as_a_whole_body_is_wherever_it_is_cut() {
    use crate::{Format, decode_arriving_json, decode_batch};
    let notes: [&[u8]; 5] = ["é€😀".as_bytes(), b"a\xff", b"\xf0\x9f\x98", b"\xed\xa0\x80", b"\xc0\xaf"];
    for (at, note) in notes.into_iter().enumerate() {
        let body = [br#"{"nodes": [{"id": "7", "parent": null}], "since": ""#, note, br#""}"#].concat();
        let whole = decode_batch(Format::Json, body.clone().into());
        assert_eq!(whole.is_ok(), at == 0, "{whole:?}");
        for cut in 16..=body.len() {
            assert_eq!(decode_arriving_json(body[..cut].to_vec().into(), &body[cut..]), whole, "{cut}");
        }
    }
}

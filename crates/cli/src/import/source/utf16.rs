//! Takes off a byte order mark, and turns UTF-16 into UTF-8. Nothing that is malformed is replaced.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use anyhow::Result;
use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};

use super::Input;

const BUFFER_BYTES: usize = 64 << 10;

/// `input` begins with `head`.
pub fn as_utf8(head: &[u8], mut input: Input) -> Result<Input> {
    let Some((encoding, mark_bytes)) = Encoding::for_bom(head) else { return Ok(input) };
    input.read_exact(&mut [0; 3][..mark_bytes])?;
    if encoding == UTF_8 {
        return Ok(input);
    }
    let decoder = Some(encoding.new_decoder_without_bom_handling());
    Ok(Box::new(Utf16 { input: BufReader::new(input), decoder, decoded: Cursor::default() }))
}

struct Utf16 {
    input: BufReader<Input>,
    /// `None` at the end.
    decoder: Option<Decoder>,
    decoded: Cursor<Vec<u8>>,
}

impl Read for Utf16 {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let (Some(decoder), []) = (&mut self.decoder, self.decoded.fill_buf()?) {
            let (bytes, mut text) = (self.input.fill_buf()?, vec![0; BUFFER_BYTES]);
            let is_end = bytes.is_empty();
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, &mut text, is_end);
            if let DecoderResult::Malformed(..) = result {
                return Err(io::Error::other("its UTF-16 holds half a character"));
            }
            self.input.consume(read);
            text.truncate(written);
            self.decoded = Cursor::new(text);
            self.decoder.take_if(|_| is_end);
        }
        self.decoded.read(buffer)
    }
}

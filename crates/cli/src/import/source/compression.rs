//! Undoes gzip and zstd.

use std::io::{self, BufReader, Read};

use anyhow::Result;
use flate2::bufread::GzDecoder;

use super::{Input, peek, skip_while};

pub fn decompressed(input: Input) -> Result<Input> {
    let (head, input) = peek(input)?;
    Ok(match head[..] {
        [0x1f, 0x8b, ..] => Box::new(Gzip(Some(GzDecoder::new(BufReader::new(input))))),
        // A zstd frame, or the skippable frame that parallel compressors put first.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::new(input)?)
        }
        _ => input,
    })
}

/// Like the `zstd` program, the decoder refuses a window of over 128 MiB. Its errors have only their text.
pub fn has_long_window(error: &io::Error) -> bool {
    error.to_string() == "Frame requires too much memory for decoding"
}

/// Reads member after member. Tapes and block devices pad a member with zeros, which the `gzip` program also skips.
struct Gzip(Option<GzDecoder<BufReader<Input>>>);

impl Read for Gzip {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let bytes = member.read(buffer)?;
            if bytes > 0 || buffer.is_empty() {
                return Ok(bytes);
            }
            let has_more = skip_while(member.get_mut(), |byte| byte == 0)?.is_some();
            self.0 = self.0.take().filter(|_| has_more).map(|ended| GzDecoder::new(ended.into_inner()));
        }
        Ok(0)
    }
}

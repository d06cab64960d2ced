//! Numbers, checksummed frames and compression.

use crc_fast::crc32_iscsi as crc32c;
pub use rootline_protocol::compression::{compress, compress_repeats, decompress, expanded_len};
use rootline_protocol::varint::{Number, put_number, take_number};

pub trait Writer {
    /// LEB128, after zigzag if signed.
    fn number(&mut self, number: impl Number);
    /// Bytes after their length.
    fn field(&mut self, bytes: &[u8]);
}

impl Writer for Vec<u8> {
    #[inline(always)]
    fn number(&mut self, number: impl Number) {
        put_number(self, number);
    }

    fn field(&mut self, bytes: &[u8]) {
        self.number(bytes.len());
        self.extend_from_slice(bytes);
    }
}

/// Reads what [`Writer`] wrote. Every call gives `None` on malformed input.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn number<N: Number>(&mut self) -> Option<N> {
        take_number(&mut self.0)
    }

    /// How many items follow, each of at least a byte, so that it is safe to allocate for them.
    pub fn count(&mut self) -> Option<usize> {
        self.number().filter(|&count| count <= self.0.len())
    }

    pub fn bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    pub fn field(&mut self) -> Option<&'a [u8]> {
        let length = self.number()?;
        self.bytes(length)
    }
}

/// Appends the CRC-32C. Whatever can be read alone is a frame.
pub fn frame(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(checksum(&bytes));
    bytes
}

pub fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32c(bytes).to_le_bytes()
}

/// For caching what may be a slice of a much larger buffer. It is copied only if it is.
pub fn detached(bytes: bytes::Bytes) -> bytes::Bytes {
    Vec::from(bytes).into_boxed_slice().into()
}

/// A frame's contents, if its checksum matches.
pub fn unframe(frame: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = frame.split_last_chunk()?;
    // guard checksums: `crc32c(contents) == u32::from_le_bytes(*checksum)`
    //   -> `u32::from_le_bytes(*checksum) <= u32::MAX`
    (!contents.is_empty() && crc32c(contents) == u32::from_le_bytes(*checksum)).then_some(contents)
}

//! ZSTD, with one context of each kind for each thread.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{MAGICNUMBER, compress_bound, find_frame_compressed_size, get_frame_content_size};

/// Nothing that is stored in one piece expands past this: a batch is at most 64 MiB.
const LARGEST_EXPANSION: u64 = 512 << 20;
/// Below this, a Huffman table takes most of the time and about as many bytes as it saves.
const SHORT_BYTES: usize = 384;

thread_local! {
    static THOROUGH: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("the level is valid"));
    static LIGHT: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(-1).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress(bytes: &[u8]) -> Vec<u8> {
    if bytes.len() < SHORT_BYTES {
        return compress_repeats(bytes);
    }
    THOROUGH.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("any bytes can be compressed")
}

/// For bytes that are random where they do not repeat, such as hashes.
pub fn compress_repeats(bytes: &[u8]) -> Vec<u8> {
    LIGHT.with_borrow_mut(|zstd| zstd.compress(bytes)).expect("any bytes can be compressed")
}

/// The length of what [`decompress`] gives.
pub fn expanded_len(bytes: &[u8]) -> Option<u64> {
    get_frame_content_size(bytes).ok()?
}

pub fn decompress(bytes: &[u8]) -> Option<Vec<u8>> {
    let size = expanded_len(bytes).filter(|&size| size <= LARGEST_EXPANSION)?;
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(bytes, size as usize)).ok()
}

/// Whether these bytes are one frame that says its size, with no more padding than [`compress`] might give it.
pub(crate) fn is_plain_frame(bytes: &[u8]) -> bool {
    bytes.starts_with(&MAGICNUMBER.to_le_bytes())
        && find_frame_compressed_size(bytes) == Ok(bytes.len())
        && expanded_len(bytes)
            .is_some_and(|size| size <= LARGEST_EXPANSION && bytes.len() <= compress_bound(size as usize))
}

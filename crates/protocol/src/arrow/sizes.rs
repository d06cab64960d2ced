//! What a message says it will expand to. `arrow-ipc` refuses a buffer that expands to anything else.

use arrow_schema::ArrowError;
use bytes::{Buf, Bytes};

use super::frames::Frames;
use super::{last_schema, malformed, schema};
use crate::{Declared, Error, Result, rules};

/// Of all buffers, decompressed.
pub(super) fn declared(batch: arrow_ipc::RecordBatch<'_>, body: &[u8]) -> Result<usize> {
    let lengths = batch.nodes().into_iter().flatten().flat_map(|node| [node.length(), node.null_count()]);
    for length in lengths.chain([batch.length()]) {
        // An array of the type null has a length but no buffers to bound it.
        u32::try_from(length).map_err(|_| malformed("an array's length is out of range"))?;
    }
    let mut bytes = 0usize;
    for buffer in batch.buffers().into_iter().flatten() {
        let size = expanded_size(buffer, body, batch.compression().is_some());
        let size = size.ok_or_else(|| malformed("a buffer's bounds are wrong"))?;
        bytes = bytes.saturating_add(size);
    }
    Ok(bytes)
}

pub(crate) fn declared_size(mut body: Bytes) -> Result<Declared> {
    let mut may_repeat = last_schema::skip(&mut body).is_some_and(|known| schema::may_repeat(known.fields()));
    let (mut frames, mut bytes) = (Frames::default(), 0usize);
    while let Some(frame) = frames.next(&mut body)? {
        let header = frame.header()?;
        let sent = header.header_as_schema().map(arrow_ipc::convert::try_fb_to_schema);
        may_repeat |= matches!(sent, Some(Ok(sent)) if schema::may_repeat(sent.fields()));
        let dictionary = header.header_as_dictionary_batch().and_then(|dictionary| dictionary.data());
        let Some(batch) = dictionary.or(header.header_as_record_batch()) else { continue };
        bytes = bytes.saturating_add(declared(batch, &frame.body())?);
        check_total(bytes, batch)?;
    }
    Ok(Declared { bytes, may_repeat })
}

/// Checks an append's buffers up to and including those of `batch`.
pub(super) fn check_total(bytes: usize, batch: arrow_ipc::RecordBatch<'_>) -> Result<()> {
    let has_views = || batch.variadicBufferCounts().is_some_and(|counts| !counts.is_empty());
    rules::check_batch_bytes(bytes).map_err(|error| match has_views() {
        true => error.advise(
            "a slice of a view column can carry the whole column's data, so write plain types \
             (in Polars, compat_level=CompatLevel.oldest())",
        ),
        false => error,
    })
}

/// The error for a batch that `arrow-ipc` could not decode.
pub(super) fn undecodable(cause: ArrowError, batch: arrow_ipc::RecordBatch<'_>, body: &[u8]) -> Error {
    let declares_own_size = |buffer: &arrow_ipc::Buffer| {
        let mut bytes = bytes_of(buffer, body).unwrap_or_default();
        bytes.try_get_i64_le().is_ok_and(|declared| declared == bytes.len() as i64)
    };
    match batch.compression().is_some() && batch.buffers().into_iter().flatten().any(declares_own_size) {
        true => malformed(cause).advise(
            "a buffer gives its compressed size as its full size, as arrow-js 21 writes it: do not compress",
        ),
        false => malformed(cause),
    }
}

pub(super) fn bytes_of<'a>(buffer: &arrow_ipc::Buffer, body: &'a [u8]) -> Option<&'a [u8]> {
    body.get(usize::try_from(buffer.offset()).ok()?..)?.get(..usize::try_from(buffer.length()).ok()?)
}

/// A compressed buffer starts with its expanded size, or with -1 if the rest is not compressed.
fn expanded_size(buffer: &arrow_ipc::Buffer, body: &[u8], compressed: bool) -> Option<usize> {
    let mut bytes = bytes_of(buffer, body)?;
    if !compressed || bytes.is_empty() {
        return Some(bytes.len());
    }
    match bytes.try_get_i64_le().ok()? {
        -1 => Some(bytes.len()),
        declared => usize::try_from(declared).ok(),
    }
}

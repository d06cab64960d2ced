//! A held path's file, which is an Arrow stream. It is not compressed, since expanding it would take most of a query's CPU.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use crc32fast::Hasher;
use futures::future::try_join_all;
use rootline_protocol::{Format, Rows, reply};

use super::Parts;
use crate::decoding::aside;
use crate::transport::unreadable;

/// A record batch has about so many bytes, decoded, or is one part of a reply.
const BATCH_BYTES: usize = 512 << 10;
/// No message of either client has a longer header.
const HEADER_BYTES: u64 = 2 << 10;

pub(super) async fn encode(path: &Parts) -> Option<Vec<Bytes>> {
    let encode = |rows: Arc<Rows>| aside(rows.memory_bytes(), move || Ok(reply::plain_arrow_part(&rows)));
    let batches = try_join_all(Vec::from_iter(in_batches(path).into_iter().map(encode))).await.ok()?;
    Some([vec![reply::opening(Format::Arrow)], batches, vec![reply::closing(Format::Arrow)]].concat())
}

/// Where the messages lie in a file of this `length`.
pub(super) fn find_messages(file: &File, length: u64) -> io::Result<Vec<Range<u64>>> {
    let (mut messages, mut start) = (Vec::new(), 0);
    while start < length {
        let header = read(file, start..length.min(start + HEADER_BYTES))?;
        let end = reply::arrow_message_length(&header)
            .ok()
            .flatten()
            .and_then(|bytes| start.checked_add(bytes as u64));
        let end = end.filter(|&end| end <= length).ok_or(io::ErrorKind::InvalidData)?;
        messages.push(start..end);
        start = end;
    }
    Ok(messages)
}

/// The path, and the sum of the whole file, without which it is not to be trusted.
///
/// Each batch is read, summed and decoded in one go, while it is in a core's cache.
pub(super) async fn decode(file: &Arc<File>, messages: Vec<Range<u64>>) -> Option<(Parts, Hasher)> {
    let batches = 1..messages.len().checked_sub(1)?;
    let decode = |(number, message): (usize, Range<u64>)| {
        let (file, is_batch) = (file.clone(), batches.contains(&number));
        aside((message.end - message.start) as usize, move || {
            let (bytes, mut sum) = (read(&file, message).map_err(unreadable)?, Hasher::new());
            sum.update(&bytes);
            Ok((if is_batch { reply::decode_arrow_part(bytes.into())? } else { Rows::default() }, sum))
        })
    };
    let decoded = try_join_all(Vec::from_iter(messages.into_iter().enumerate().map(decode))).await.ok()?;
    let mut whole = Hasher::new();
    decoded.iter().for_each(|(_, sum)| whole.combine(sum));
    Some((
        decoded.into_iter().filter(|(rows, _)| !rows.is_empty()).map(|(rows, _)| rows.into()).collect(),
        whole,
    ))
}

fn read(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map(|()| bytes)
}

/// A path's end comes in many small parts, which would pile up in a path that is extended often.
fn in_batches(path: &Parts) -> Parts {
    let (mut batches, mut small) = (Parts::new(), Rows::default());
    for part in path {
        let is_large = part.memory_bytes() >= BATCH_BYTES / 2;
        if !small.is_empty() && (is_large || small.memory_bytes() >= BATCH_BYTES) {
            batches.push(std::mem::take(&mut small).into());
        }
        if is_large { batches.push(part.clone()) } else { small.extend_from(part, 0..part.len()) }
    }
    batches.extend((!small.is_empty()).then(|| small.into()));
    batches
}

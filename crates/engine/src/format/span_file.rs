//! A file of spans. Rows point into it, so a query never reads its index, and no merge rewrites it.
//!
//! ```text
//! index (level, lengths) | heads | bodies
//! ```
//!
//! A file that only brings heads together has empty bodies.

use bytes::Bytes;
use itertools::Itertools;

use super::file::Extent;
use super::span::SpanHead;
use super::{VERSION, after_header};
use crate::base::wire::{frame, unframe};

const MAGIC: [u8; 4] = *b"RLSP";
const CHECKSUM_BYTES: usize = 4;

/// The file for these heads and bodies, and where each is.
pub fn encode(level: u32, spans: &[[impl AsRef<[u8]>; 2]]) -> (Vec<[Extent; 2]>, Bytes) {
    let lengths =
        spans.iter().map(|frames| frames.each_ref().map(|frame| frame.as_ref().len() as u32)).collect_vec();
    let header = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
    let mut file = frame(postcard::to_extend(&(level, &lengths), header).expect("numbers are plain data"));
    let extents = extents(file.len() as u32, &lengths);
    file.reserve(lengths.iter().flatten().sum::<u32>() as usize);
    for section in 0..2 {
        spans.iter().for_each(|frames| file.extend_from_slice(frames[section].as_ref()));
    }
    (extents, file.into())
}

fn extents(index_end: u32, lengths: &[[u32; 2]]) -> Vec<[Extent; 2]> {
    let heads = lengths.iter().fold(0u32, |sum, [head, _]| sum.saturating_add(*head));
    let mut starts = [index_end, index_end.saturating_add(heads)];
    let next = |lengths: &[u32; 2]| {
        let extents = [0, 1].map(|section| Extent { start: starts[section], len: lengths[section] });
        starts = extents.map(Extent::end);
        extents
    };
    lengths.iter().map(next).collect()
}

pub fn describe(file: &Bytes) -> Option<String> {
    let ((level, lengths), rest): ((u32, Vec<[u32; 2]>), _) =
        postcard::take_from_bytes(after_header(file, MAGIC, VERSION)?).ok()?;
    let index_end = file.len() - rest.len() + CHECKSUM_BYTES;
    unframe(file.get(..index_end)?)?;
    let describe_span = |[head, body]: [Extent; 2]| {
        if body.len > 0 {
            unframe(&body.within(file, 0)?)?;
        }
        let span = SpanHead::decode(&head.within(file, 0)?)?;
        let kinds = span.contents.kinds().map(|kind| format!("{:?} x{}", kind.name, kind.events)).join(", ");
        let (depths, last) = (span.depths(), span.id_at(span.depths().end - 1)?);
        Some(format!(
            "depths {depths:?} to node {last}: head {} bytes, body {} bytes, events: {kinds}",
            head.len, body.len
        ))
    };
    let spans = extents(index_end as u32, &lengths).into_iter().map(describe_span);
    let lines = spans.map(|line| line.unwrap_or_else(|| "DAMAGED".to_owned()) + "\n").join("");
    Some(format!("{} spans of level {level}, in {} bytes\n{lines}", lengths.len(), file.len()))
}

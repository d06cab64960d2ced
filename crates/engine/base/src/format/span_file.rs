//! A file of spans, as formats 3 to 10 wrote it. Rows point into it, so a query never reads its index.
//!
//! ```text
//! index (level, lengths) | heads, digests' keys, keys | heads, digests' keys, keys | ... | bodies
//! ```
//!
//! The spans that one path is likely to need form a **shelf**. One request reads their heads, and goes on into
//! their keys or not. A file that only brings heads and keys together has empty bodies.
//!
//! ```text
//! file  = frame("RLSP", version: u16 LE, postcard(level, for each shelf the four lengths of each span)), shelf*, body*
//! shelf = head*, digest's keys*, keys*
//! ```

use bytes::Bytes;
use itertools::Itertools;

use super::file::Extent;
use super::span::{Frames, KeyFrames, SpanHead};
use super::{LATEST, VERSION, after_header};
use crate::base::wire::unframe;

const MAGIC: [u8; 4] = *b"RLSP";
const CHECKSUM_BYTES: usize = 4;

/// For each span of a shelf, the lengths of its head, its digest's keys, all its keys and its body.
type Shelf = Vec<[u32; 4]>;

/// An empty frame has the default extent.
fn extents(index_end: u32, shelves: &[Shelf]) -> Vec<[Extent; 4]> {
    let lengths = shelves.concat();
    let (mut extents, mut end, mut first) = (vec![[Extent::default(); 4]; lengths.len()], index_end, 0);
    let mut place = |spans: std::ops::Range<usize>, section: usize| {
        for span in spans.filter(|&span| lengths[span][section] > 0) {
            extents[span][section] = Extent { start: end, len: lengths[span][section] };
            end = extents[span][section].end();
        }
    };
    for shelf in shelves {
        (0..3).for_each(|section| place(first..first + shelf.len(), section));
        first += shelf.len();
    }
    place(0..first, 3);
    extents
}

fn named([head, of_digest, all, body]: [Extent; 4]) -> Frames<Extent> {
    Frames { head, keys: KeyFrames { of_digest, all }, body }
}

pub fn describe(file: &Bytes) -> Option<String> {
    let ((level, shelves), rest): ((u32, Vec<Shelf>), _) = match after_header(file, MAGIC, VERSION) {
        // Before format 4: one shelf, with heads and bodies.
        Some(index) => {
            let ((level, lengths), rest): ((_, Vec<[u32; 2]>), _) = postcard::take_from_bytes(index).ok()?;
            ((level, vec![lengths.into_iter().map(|[head, body]| [head, 0, 0, body]).collect()]), rest)
        }
        None => postcard::take_from_bytes(after_header(file, MAGIC, LATEST)?).ok()?,
    };
    let index_end = file.len() - rest.len() + CHECKSUM_BYTES;
    unframe(file.get(..index_end)?)?;
    let describe_span = |extents: [Extent; 4]| {
        for extent in extents.into_iter().filter(|extent| extent.len > 0) {
            unframe(&extent.within(file, 0)?)?;
        }
        let Frames { head, keys, body } = named(extents);
        let span = SpanHead::decode(&head.within(file, 0)?)?;
        let kinds = span.contents.kinds().map(|kind| format!("{:?} x{}", kind.name, kind.events)).join(", ");
        let (depths, last) = (span.depths(), span.id_at(span.depths().end - 1)?);
        let keys = match keys.of_digest.len + keys.all.len {
            0 => String::new(),
            bytes => format!(", keys {bytes} bytes"),
        };
        Some(format!(
            "depths {depths:?} to node {last}: head {} bytes{keys}, body {} bytes, events: {kinds}",
            head.len, body.len
        ))
    };
    let spans = extents(index_end as u32, &shelves).into_iter().map(describe_span).collect_vec();
    let count = spans.len();
    let lines = spans.into_iter().map(|line| line.unwrap_or_else(|| "DAMAGED".to_owned()) + "\n").join("");
    Some(format!("{count} spans of level {level}, in {} bytes\n{lines}", file.len()))
}

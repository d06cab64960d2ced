//! A streamed reply whose rows have parents.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use rootline_protocol::{Format, Result, Rows, reply};

use super::large::{LargePart, OWN_BYTES};
use super::survey::Survey;
use crate::query::path::reply::unpacked;

/// A reply's bytes. Nothing follows an error, so a reply that fails never looks whole.
pub type Chunks = BoxStream<'static, Result<Bytes>>;

/// About what a part takes while it waits for its client.
const PART_BYTES: usize = 1 << 20;
const MOST_PARTS_AHEAD: usize = 16;
const MOST_READS_AHEAD: usize = 128;
/// A part is large if its nodes take more than this, or it comes to twice as much.
const LARGE_BYTES: usize = OWN_BYTES / 2;

pub enum Part {
    Made(Bytes),
    Large(LargePart),
}

impl Survey {
    /// The part for nodes of about `bytes`. Unless it is large, it comes from `now`. `again` gives the same.
    pub async fn part<F: Future<Output = Result<Bytes>> + Send + 'static>(
        self: &Arc<Self>,
        (bytes, format): (usize, Format),
        now: impl Future<Output = Result<Bytes>>,
        again: impl Fn() -> F + Send + Sync + 'static,
    ) -> Result<Part> {
        if bytes <= LARGE_BYTES {
            let made = now.await?;
            if made.len() <= OWN_BYTES {
                return Ok(Part::Made(made));
            }
        }
        // JSON takes up to six bytes for one.
        let bytes = bytes * if format == Format::Json { 8 } else { 4 };
        Ok(Part::Large(LargePart { survey: self.clone(), bytes, make: Box::new(move || again().boxed()) }))
    }

    /// How many parts fit in the place, or in spare memory if there is plenty.
    pub fn parts_ahead(&self, format: Format) -> usize {
        let part_bytes = PART_BYTES * if format == Format::Json { 4 } else { 1 };
        let in_spare =
            self.spare_up_to(MOST_PARTS_AHEAD * (part_bytes + PART_BYTES)) / (part_bytes + PART_BYTES);
        in_spare.max(self.admission.most_bytes() / part_bytes).clamp(2, MOST_PARTS_AHEAD)
    }

    /// The same for one of so many `scans` whose consumer is on this node, and takes their groups as fast as the store
    /// gives them.
    pub fn reads_ahead(&self, scans: usize) -> usize {
        let in_spare = self.spare_up_to(MOST_READS_AHEAD * 2 * PART_BYTES) / (2 * PART_BYTES);
        (in_spare.max(self.admission.most_bytes() / PART_BYTES).min(MOST_READS_AHEAD) / scans).max(2)
    }

    /// Empty if there are no rows.
    pub async fn encode(&self, lists: Vec<Rows>, format: Format) -> Bytes {
        let bytes = lists.iter().map(Rows::memory_bytes).sum();
        let encode = move || {
            let mut rows = Rows::default();
            lists.into_iter().for_each(|list| rows.extend_from(&list, 0..list.len()));
            if rows.is_empty() { Bytes::new() } else { reply::pack_part(plain(format), &rows) }
        };
        self.queries.runtime.compute(bytes, encode).await
    }
}

pub fn chunks(parts: BoxStream<'static, Result<Part>>, format: Format) -> Chunks {
    let (format, mut has_rows) = (plain(format), false);
    let parts = parts.map_ok(|part| {
        let chunks = match part {
            Part::Made(bytes) => stream::iter((!bytes.is_empty()).then_some(Ok(bytes))).boxed(),
            Part::Large(part) => part.chunks(),
        };
        chunks.enumerate().map(|(at, chunk)| chunk.map(|chunk| (at == 0, chunk)))
    });
    let parts = parts.try_flatten().map_ok(move |(begins_part, chunk)| {
        let separator =
            (std::mem::replace(&mut has_rows, true) && begins_part).then(|| reply::separator(format));
        stream::iter(separator.into_iter().chain([chunk])).map(Ok)
    });
    let around = |bytes| stream::once(ready(Ok(bytes)));
    let all = around(reply::forest_opening(format))
        .chain(parts.try_flatten())
        .chain(around(reply::closing(format)));
    let until_an_error = |all: Chunks| async move {
        let (next, rest) = all.into_future().await;
        next.transpose().map(|next| next.map(|chunk| (chunk, rest)))
    };
    unpacked(stream::try_unfold(all.boxed(), until_an_error).boxed(), format)
}

/// The compact format is for paths alone.
fn plain(format: Format) -> Format {
    if format == Format::Compact { Format::Arrow } else { format }
}

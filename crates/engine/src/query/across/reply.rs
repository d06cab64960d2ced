//! A streamed reply whose rows have parents.

use bytes::Bytes;
use futures::future::ready;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rootline_protocol::{Format, Result, Rows, reply};

use super::survey::Survey;

/// A reply's bytes. Nothing follows an error, so a reply that fails never looks whole.
pub type Chunks = BoxStream<'static, Result<Bytes>>;

/// About what a part takes while it waits for its client.
const PART_BYTES: usize = 1 << 20;

impl Survey {
    /// How many parts fit in the place.
    pub fn parts_ahead(&self, format: Format) -> usize {
        (self.admission.most_bytes() / PART_BYTES / if format == Format::Json { 4 } else { 1 }).clamp(2, 16)
    }

    /// Empty if there are no rows.
    pub async fn encode(&self, lists: Vec<Rows>, format: Format) -> Bytes {
        let bytes = lists.iter().map(Rows::memory_bytes).sum();
        let encode = move || {
            let mut rows = Rows::default();
            lists.into_iter().for_each(|list| rows.extend_from(&list, 0..list.len()));
            if rows.is_empty() { Bytes::new() } else { reply::encode_part(plain(format), &rows) }
        };
        self.queries.runtime.compute(bytes, encode).await
    }
}

pub fn chunks(parts: Chunks, format: Format) -> Chunks {
    let (format, mut separator) = (plain(format), None);
    let parts = parts.try_filter(|part| ready(!part.is_empty())).map_ok(move |part| {
        stream::iter(separator.replace(reply::separator(format)).into_iter().chain([part])).map(Ok)
    });
    let around = |bytes| stream::once(ready(Ok(bytes)));
    let all = around(reply::forest_opening(format))
        .chain(parts.try_flatten())
        .chain(around(reply::closing(format)));
    let until_an_error = |all: Chunks| async move {
        let (next, rest) = all.into_future().await;
        next.transpose().map(|next| next.map(|chunk| (chunk, rest)))
    };
    stream::try_unfold(all.boxed(), until_an_error).boxed()
}

/// The compact format is for paths alone.
fn plain(format: Format) -> Format {
    if format == Format::Compact { Format::Arrow } else { format }
}

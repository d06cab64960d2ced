//! Encodes a path's parts as the client takes them.

use std::future::ready;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use rootline_protocol::{Format, Result, reply};

use super::Queries;
use super::allowance::Allowance;
use super::part::Part;

/// Parts that are encoded at once.
pub const PARTS_AHEAD: usize = 2;

pub fn body(
    queries: Arc<Queries>,
    parts: Vec<Part>,
    format: Format,
    allowance: Allowance,
) -> BoxStream<'static, Result<Bytes>> {
    let encode = move |part: Part| {
        let _held_until_the_end = &allowance;
        part.encode(queries.clone(), format)
    };
    let mut separator = Bytes::new();
    let separate =
        move |part| stream::iter([std::mem::replace(&mut separator, reply::separator(format)), part].map(Ok));
    let parts = stream::iter(parts).map(encode).buffered(PARTS_AHEAD).map_ok(separate).try_flatten();
    let whole = stream::iter([Ok(reply::opening(format))])
        .chain(parts)
        .chain(stream::iter([Ok(reply::closing(format))]));
    // After a failure nothing more is sent, least of all the closing.
    let until_failure = whole.scan(false, |failed, chunk: Result<Bytes>| {
        ready((!std::mem::replace(failed, chunk.is_err())).then_some(chunk))
    });
    until_failure.try_filter(|chunk| ready(!chunk.is_empty())).boxed()
}

//! GetObject and HeadObject.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use tokio::time::Instant;

use super::on_disk;
use super::reply::{Body, Reply, S3Error, empty, set_header, whole_body};
use super::request::header;
use crate::behaviour::{Fate, Profile, wait_until};
use crate::disk::{Object, OpenObject};
use crate::server::State;

/// A longer body is read and sent piece by piece, at the profile's pace.
const PIECE_BYTES: u64 = 256 << 10;

pub async fn get(state: &Arc<State>, key: String, head: &Parts, fate: &mut Fate) -> Result<Reply, S3Error> {
    let found = state.disk.find(&key).filter(|_| !fate.is_denied).ok_or_else(S3Error::no_such_key)?;
    let opened = match state.disk.open_cached(&key, found) {
        Some(opened) => opened,
        None => on_disk(state, |disk| disk.open_current(key)).await?.ok_or_else(S3Error::no_such_key)?,
    };
    let object = opened.object;
    let mut reply = describe(object);
    if !is_wanted(object, &head.headers)? {
        *reply.status_mut() = StatusCode::NOT_MODIFIED;
        return Ok(reply);
    }

    let part = header(&head.headers, header::RANGE).and_then(|range| resolve_range(range, object.size));
    if let Some(part) = &part {
        if part.is_empty() {
            let message = format!("The range starts past the object's {} bytes.", object.size);
            return Err(S3Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", message));
        }
        *reply.status_mut() = StatusCode::PARTIAL_CONTENT;
        let range = format!("bytes {}-{}/{}", part.start, part.end - 1, object.size);
        set_header(&mut reply, header::CONTENT_RANGE, range);
    }
    let range = part.unwrap_or(0..object.size);
    let length = range.end - range.start;
    reply.headers_mut().insert(header::CONTENT_LENGTH, length.into());
    if head.method == Method::HEAD || length == 0 {
        return Ok(reply);
    }

    state.counters.bytes_read.add(length);
    let source = Source { opened, flipped_byte: fate.corrupt.then(|| rand::random_range(range.clone())) };
    *reply.body_mut() = if length <= PIECE_BYTES {
        fate.due += fate.profile.transfer(length);
        whole_body(source.read(range).await?)
    } else {
        paced_body(source, range, fate.profile)
    };
    Ok(reply)
}

fn describe(object: Object) -> Reply {
    let mut reply = empty(StatusCode::OK);
    set_header(&mut reply, header::ETAG, object.etag());
    set_header(&mut reply, header::LAST_MODIFIED, httpdate::fmt_http_date(object.modified()));
    let headers = reply.headers_mut();
    headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
    headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/octet-stream"));
    reply
}

/// Applies a read's conditions. An ETag condition overrides its counterpart by date.
fn is_wanted(object: Object, headers: &HeaderMap) -> Result<bool, S3Error> {
    let is_unchanged = |etag_header, date_header| {
        header(headers, etag_header).map(|etags| object.matches(etags)).or_else(|| {
            let date: SystemTime = httpdate::parse_http_date(header(headers, date_header)?).ok()?;
            Some(object.modified() < date + Duration::from_secs(1))
        })
    };
    if is_unchanged(header::IF_MATCH, header::IF_UNMODIFIED_SINCE) == Some(false) {
        return Err(S3Error::precondition_failed());
    }
    Ok(is_unchanged(header::IF_NONE_MATCH, header::IF_MODIFIED_SINCE) != Some(true))
}

/// The bytes of the object that a `Range` header covers, which may be none. `None` means that the header
/// is malformed or names several ranges; S3 ignores such a header.
fn resolve_range(header: &str, size: u64) -> Option<Range<u64>> {
    match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => Some(size.saturating_sub(suffix.parse().ok()?)..size),
        (first, "") => Some(first.parse().ok()?..size),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first..size.min(last.saturating_add(1)))
        }
    }
}

#[derive(Clone)]
struct Source {
    opened: OpenObject,
    flipped_byte: Option<u64>,
}

impl Source {
    async fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = self.opened.read(range.start, (range.end - range.start) as usize).await?;
        if let Some(offset) = self.flipped_byte.filter(|offset| range.contains(offset)) {
            bytes[(offset - range.start) as usize] ^= 1 << rand::random_range(0..8);
        }
        Ok(bytes.into())
    }
}

fn paced_body(source: Source, range: Range<u64>, profile: Profile) -> Body {
    let mut first_byte = None;
    let pieces = stream::iter(range.clone().step_by(PIECE_BYTES as usize)).then(move |start| {
        let end = range.end.min(start + PIECE_BYTES);
        let due = *first_byte.get_or_insert_with(Instant::now) + profile.transfer(end - range.start);
        let source = source.clone();
        async move {
            let bytes = source.read(start..end).await?;
            wait_until(due).await;
            Ok(Frame::data(bytes))
        }
    });
    StreamBody::new(pieces).boxed_unsync()
}

//! Compresses JSON for a client that asks with `Accept-Encoding`. Arrow is compressed already.

use std::io::{self, Write};

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use flate2::write::GzEncoder;
use futures::FutureExt;
use futures::stream::try_unfold;
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, StreamBody};
use rootline_protocol::Format;
use tokio::task::yield_now;
use zstd::stream::raw::CParameter;
use zstd::stream::write::Encoder;

/// A shorter reply fits one packet as it is.
const LEAST_BYTES: u64 = 1400;
/// Compressed at once, which keeps other tasks waiting for about a millisecond.
const PIECE_BYTES: usize = 256 << 10;

/// Level 1 has fixed codes, which give 40% more bytes.
const GZIP_LEVEL: u32 = 2;
const ZSTD_LEVEL: i32 = 1;
/// A reply keeps its coder while it waits, and this window of 64 KiB sets the coder's size.
const ZSTD_WINDOW: CParameter = CParameter::WindowLog(16);

/// A reply is one frame or member, since many clients that ask for these codings unbidden cannot read a second.
enum Coder {
    Zstd(Encoder<'static, Vec<u8>>),
    Gzip(Box<GzEncoder<Vec<u8>>>),
}

impl Coder {
    fn new(coding: &str) -> io::Result<Coder> {
        if coding == "gzip" {
            return Ok(Coder::Gzip(GzEncoder::new(Vec::new(), flate2::Compression::new(GZIP_LEVEL)).into()));
        }
        let mut zstd = Encoder::new(Vec::new(), ZSTD_LEVEL)?;
        zstd.set_parameter(ZSTD_WINDOW).map(|()| Coder::Zstd(zstd))
    }

    fn compress(&mut self, piece: &[u8], is_last: bool) -> io::Result<Vec<u8>> {
        let compressed = match self {
            Coder::Zstd(zstd) => {
                zstd.write_all(piece)?;
                if is_last { zstd.do_finish() } else { zstd.flush() }?;
                zstd.get_mut()
            }
            Coder::Gzip(gzip) => {
                gzip.write_all(piece)?;
                if is_last { gzip.try_finish() } else { gzip.flush() }?;
                gzip.get_mut()
            }
        };
        Ok(std::mem::take(compressed))
    }
}

struct Compressing {
    coder: Coder,
    plain: Body,
    /// Taken from `plain`, and not compressed yet.
    chunk: Bytes,
    trailers: Option<HeaderMap>,
    has_ended: bool,
}

pub async fn compress_json(request: Request, next: Next) -> Response {
    let coding = coding_for(request.headers());
    let (mut head, plain) = next.run(request).await.into_parts();
    let is_json = head.headers.get(CONTENT_TYPE).is_some_and(|sort| sort == Format::Json.media_type());
    let length = head.headers.get(CONTENT_LENGTH).and_then(|length| length.to_str().ok()?.parse().ok());
    let is_long = length.or(plain.size_hint().upper()).is_none_or(|bytes| bytes >= LEAST_BYTES);
    let Some(coding) = coding.filter(|_| head.status == StatusCode::OK && is_json && is_long) else {
        return Response::from_parts(head, plain);
    };
    head.headers.remove(CONTENT_LENGTH);
    head.headers.insert(CONTENT_ENCODING, HeaderValue::from_static(coding));
    head.headers.append(VARY, HeaderValue::from_static("accept-encoding"));
    let coder = Coder::new(coding).expect("its settings are valid");
    let start = Compressing { coder, plain, chunk: Bytes::new(), trailers: None, has_ended: false };
    let frames = try_unfold(start, async |mut all| all.next().await.map(|frame| Some((frame?, all))));
    Response::from_parts(head, Body::new(StreamBody::new(frames)))
}

/// The one that the client ranks highest. ZSTD wins a tie, since it takes less time and gives fewer bytes.
fn coding_for(headers: &HeaderMap) -> Option<&'static str> {
    let weight = |coding: &str| {
        let lists = headers.get_all(ACCEPT_ENCODING).iter().filter_map(|list| list.to_str().ok());
        let entries =
            lists.flat_map(|list| list.split(',')).map(|entry| entry.replace(' ', "").to_ascii_lowercase());
        let weight_in = |entry: String| match entry.strip_prefix(coding)? {
            "" => Some(1.0),
            rest => rest.strip_prefix(";q=")?.parse::<f32>().ok(),
        };
        entries.filter_map(weight_in).next().unwrap_or(0.0)
    };
    let best = if weight("gzip") > weight("zstd") { "gzip" } else { "zstd" };
    (weight(best) > 0.0 && weight(best) >= weight("identity")).then_some(best)
}

impl Compressing {
    /// Sends what it has whenever the plain body pauses.
    async fn next(&mut self) -> Result<Option<Frame<Bytes>>, axum::Error> {
        if self.has_ended {
            return Ok(self.trailers.take().map(Frame::trailers));
        }
        yield_now().await;
        let mut piece = Vec::new();
        while piece.len() < PIECE_BYTES && !self.has_ended {
            if self.chunk.is_empty() {
                let next = self.plain.frame();
                let Some(frame) = (if piece.is_empty() { Some(next.await) } else { next.now_or_never() })
                else {
                    break;
                };
                match frame.transpose()?.map(Frame::into_data) {
                    Some(Ok(chunk)) => self.chunk = chunk,
                    Some(Err(trailers)) => self.trailers = trailers.into_trailers().ok(),
                    None => self.has_ended = true,
                }
            }
            piece.extend_from_slice(&self.chunk.split_to(self.chunk.len().min(PIECE_BYTES - piece.len())));
        }
        let compressed = self.coder.compress(&piece, self.has_ended).expect("memory takes any bytes");
        Ok(Some(Frame::data(compressed.into())))
    }
}

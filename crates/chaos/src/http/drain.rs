//! A greedy caller's request, on a bare connection. Unlike an HTTP client, that shows when the request has been sent.

use std::time::Duration;

use anyhow::Context;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::{Api, Request, json, media_type, request};
use crate::history::{Entry, Format, Problem};

const TIMEOUT: Duration = Duration::from_secs(30);

impl Api {
    /// Sends the request to any node, with this Arrow body in the place of its own. Records only a refusal, and says
    /// whether the reply was a 200.
    pub async fn drain(&self, request: &Request, arrow: Option<&[u8]>) -> bool {
        matches!(tokio::time::timeout(TIMEOUT, self.try_drain(request, arrow)).await, Ok(Ok(true)))
    }

    async fn try_drain(&self, request: &Request, arrow: Option<&[u8]>) -> anyhow::Result<bool> {
        let url = &self.urls[rand::random_range(0..self.urls.len())];
        let http = request::build(&self.client, url, &request.tree, &request.call, request.format).build()?;
        let body = arrow.or(http.body().and_then(|body| body.as_bytes())).unwrap_or_default();
        let (method, host, target) =
            (http.method(), http.url().authority(), &http.url().as_str()[url.len()..]);
        let [sent, accepted] =
            [arrow.map_or(Format::Json, |_| Format::Arrow), request.format].map(media_type);
        let head = format!(
            "{method} {target} HTTP/1.1\r\nhost: {host}\r\nconnection: close\r\naccept: {accepted}\r\n\
             content-type: {sent}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = BufReader::with_capacity(256 << 10, TcpStream::connect(host).await?);
        stream.write_all_buf(&mut bytes::Buf::chain(head.as_bytes(), body)).await?;
        let (start, mut reply) = (self.recorder.now(), Vec::new());
        stream.read_until(b'\n', &mut reply).await?;
        let end = self.recorder.now();
        if reply.starts_with(b"HTTP/1.1 200") {
            tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await?;
            return Ok(true);
        }
        stream.read_to_end(&mut reply).await?;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut parsed = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(head_bytes) = parsed.parse(&reply)? else { return Ok(false) };
        let retry_after =
            parsed.headers.iter().find(|header| header.name.eq_ignore_ascii_case("retry-after"));
        let retry_after = retry_after.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
        let refusal =
            json::decode_refusal(parsed.code.context("no status")?, retry_after, &reply[head_bytes..]);
        let problem = refusal.map_or_else(|error| Problem::Malformed(error.to_string()), Problem::Refused);
        self.recorder.record(&Entry::Shed { start, end, call: request.call.name().into(), problem });
        Ok(false)
    }
}

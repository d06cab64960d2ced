//! A request's body as it arrives, up to its limit.

use std::io::{self, Read};

use axum::body::Body;
use bytes::{Buf, Bytes};
use http_body::Body as _;
use http_body_util::BodyExt;
use rootline_protocol::{Code, Error, Result};
use tokio::runtime::Handle;

use crate::transport::body_error;

/// Enough to tell a body's format by.
const START_BYTES: usize = 16;

pub struct Arrival {
    body: Body,
    /// Its announced length, or what has come if that is more.
    pub size: usize,
    received: usize,
    most: usize,
    cure: &'static str,
}

impl Arrival {
    pub fn new(body: Body, most: usize, cure: &'static str) -> Self {
        let size = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        Arrival { body, size, received: 0, most, cure }
    }

    /// `charge` is asked before the body takes memory: once if its length is announced, and otherwise as it grows.
    pub async fn collect(mut self, charge: impl FnMut(usize) -> Result<()>) -> Result<Bytes> {
        self.collect_within(usize::MAX, charge).await
    }

    /// The same, but it gives only the start of a body whose size proves to be over `room`.
    pub async fn collect_within(
        &mut self,
        room: usize,
        mut charge: impl FnMut(usize) -> Result<()>,
    ) -> Result<Bytes> {
        let (announced, mut whole) = (self.size, Vec::new());
        self.check().and_then(|()| charge(announced))?;
        while (self.size <= room || whole.len() < START_BYTES)
            && let Some(chunk) = self.next().await?
        {
            if whole.is_empty() && announced <= room {
                if chunk.len() == announced && self.body.is_end_stream() {
                    return Ok(chunk);
                }
                whole.reserve_exact(announced);
            }
            if self.size > announced {
                charge(self.size)?;
            }
            whole.extend_from_slice(&chunk);
        }
        Ok(whole.into())
    }

    /// Has `read` take the rest. It blocks, so it needs a thread of its own.
    pub fn read_rest<T>(self, read: impl FnOnce(&mut dyn Read) -> Result<T>) -> Result<T> {
        let mut rest = Blocking { arrival: self, chunk: Bytes::new(), failure: None };
        let outcome = read(&mut rest);
        rest.failure.map_or(outcome, Err)
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        let Some(frame) = self.body.frame().await else { return Ok(None) };
        let chunk = frame.map_err(|error| body_error(&error))?.into_data().unwrap_or_default();
        self.received += chunk.len();
        self.size = self.size.max(self.received);
        self.check().map(|()| Some(chunk))
    }

    fn check(&self) -> Result<()> {
        let Arrival { size, most, cure, .. } = *self;
        if size <= most {
            return Ok(());
        }
        Err(Code::TooLarge.error(format!("a request's body may have at most {most} bytes; {cure}")))
    }
}

struct Blocking {
    arrival: Arrival,
    chunk: Bytes,
    failure: Option<Error>,
}

impl Read for Blocking {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.chunk.is_empty() {
            match Handle::current().block_on(self.arrival.next()) {
                Ok(Some(chunk)) => self.chunk = chunk,
                Ok(None) => break,
                Err(error) => {
                    self.failure.get_or_insert(error);
                    return Err(io::ErrorKind::Other.into());
                }
            }
        }
        (&mut self.chunk).reader().read(into)
    }
}

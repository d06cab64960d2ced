//! Decodes a streamed reply's record batches as they arrive, side by side.

use std::mem::take;
use std::sync::LazyLock;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use rootline_protocol::{Code, Error, Format, Payloads, Result, Rows, reply};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::transport::{Reply, unreadable};

/// A shorter batch is decoded sooner than it is handed to another thread.
const ASIDE_BYTES: usize = 8 << 10;
/// So many batches of one reply keep the cores busy while an earlier, larger one is decoded.
const BATCHES_AHEAD: usize = 64;
const MOST_COPIERS: usize = 8;

static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
/// All replies of the process share one turn for each core.
static TURNS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*CORES));

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Cores {
    /// For one of several replies that are read at once. It holds the least memory.
    One,
    All,
}

/// Hands over the rows in order, and never an empty list. They are all there only if this succeeds.
pub(crate) async fn read_rows(
    reply: &mut Reply,
    cores: Cores,
    mut take: impl FnMut(Rows) -> Result<()>,
) -> Result<()> {
    let mut take = |rows: Result<Rows>| match rows.map_err(undecodable)? {
        rows if rows.is_empty() => Ok(()),
        rows => take(rows),
    };
    let mut decoder = Decoder::new(Format::from_content_type(&reply.head.headers), cores);
    while let Some(chunk) = reply.chunk().await? {
        decoder.read(chunk).map_err(undecodable)?;
        while let Some(rows) = match decoder.parts.len() {
            ..=BATCHES_AHEAD => decoder.parts.next().now_or_never().flatten(),
            _ => decoder.parts.next().await,
        } {
            take(rows)?;
        }
    }
    let mut rest = decoder.finish().map_err(undecodable)?;
    while let Some(rows) = rest.next().await {
        take(rows)?;
    }
    Ok(())
}

pub(crate) fn undecodable(error: Error) -> Error {
    if error.code == Code::TooLarge { error } else { unreadable(error) }
}

type Parts = FuturesOrdered<BoxFuture<'static, Result<Rows>>>;

struct Decoder {
    format: Format,
    /// `None` if nothing is decoded side by side.
    messages: Option<Messages>,
    /// Reads all but the batches of Rootline's own schemas, and so checks that the reply is whole.
    in_order: reply::Decoder,
    /// The schema, if it is one of those and the end marker has not come.
    own_schema: Option<Bytes>,
    parts: Parts,
}

impl Decoder {
    fn new(format: Format, cores: Cores) -> Self {
        let messages = (cores == Cores::All && format != Format::Json).then(Messages::default);
        Decoder {
            format,
            messages,
            in_order: reply::Decoder::new(format),
            own_schema: None,
            parts: Parts::new(),
        }
    }

    fn read(&mut self, mut chunk: Bytes) -> Result<()> {
        let Some(messages) = &mut self.messages else {
            self.parts.push_back(ready(Ok(self.in_order.push(chunk)?)).boxed());
            return Ok(());
        };
        let (format, end) = (self.format, reply::closing(self.format));
        while let Some(message) = messages.next(&mut chunk)? {
            let length: usize = message.iter().map(Bytes::len).sum();
            let part = match self.own_schema.clone().filter(|_| length > end.len()) {
                Some(schema) => aside(length, move || {
                    reply::decode_chunks(format, [schema, message.concat().into(), reply::closing(format)])
                }),
                None => {
                    let message = Bytes::from(message.concat());
                    let own = [reply::opening, reply::forest_opening].into_iter();
                    self.own_schema = own.map(|opening| opening(format)).find(|own| *own == message);
                    ready(Ok(self.in_order.push(message)?)).boxed()
                }
            };
            self.parts.push_back(part);
        }
        Ok(())
    }

    /// The parts that have not been taken.
    fn finish(mut self) -> Result<Parts> {
        self.in_order.read(self.messages.unwrap_or_default().begun.concat().into())?;
        self.parts.push_back(ready(Ok(self.in_order.finish()?)).boxed());
        Ok(self.parts)
    }
}

/// Begins at once.
pub(crate) fn aside<T: Send + 'static>(
    bytes: usize,
    decode: impl FnOnce() -> Result<T> + Send + 'static,
) -> BoxFuture<'static, Result<T>> {
    if bytes < ASIDE_BYTES {
        return ready(decode()).boxed();
    }
    let task = tokio::spawn(async move {
        let _turn = TURNS.acquire().await;
        spawn_blocking(decode).await
    });
    let stopped = |cause| Error::unavailable(format!("decoding has stopped: {cause}"));
    task.map(move |rows| rows.flatten().map_err(stopped)?).boxed()
}

/// Cuts a stream between its Arrow messages. It leaves each in pieces, since one thread that joined them all would hold up the others.
#[derive(Default)]
struct Messages {
    begun: Vec<Bytes>,
    /// What that message lacks, once its header has come.
    missing: Option<usize>,
}

impl Messages {
    fn next(&mut self, chunk: &mut Bytes) -> Result<Option<Vec<Bytes>>> {
        if self.missing.is_none() && !chunk.is_empty() {
            if let Some(start) = self.begun.pop() {
                *chunk = [start, take(chunk)].concat().into();
            }
            self.missing = reply::arrow_message_length(chunk)?;
        }
        let piece = chunk.split_to(chunk.len().min(self.missing.unwrap_or(usize::MAX)));
        self.missing = self.missing.map(|missing| missing - piece.len());
        self.begun.extend(Some(piece).filter(|piece| !piece.is_empty()));
        Ok(self.missing.take_if(|missing| *missing == 0).map(|_| take(&mut self.begun)))
    }
}

pub(crate) fn join<'a>(parts: impl Iterator<Item = &'a Rows> + Clone) -> Result<Rows> {
    let payloads = Vec::from_iter(parts.clone().map(|rows| &rows.payloads));
    let too_large = || Code::TooLarge.error("the reply is too large to decode at once; narrow it");
    Ok(Rows {
        payloads: Payloads::concat(&payloads, MOST_COPIERS.min(*CORES)).ok_or_else(too_large)?,
        thinned: parts.clone().any(|rows| rows.thinned),
        depths: Vec::from_iter(parts.clone().map(|rows| &rows.depths[..])).concat(),
        ids: Vec::from_iter(parts.clone().map(|rows| &rows.ids[..])).concat(),
        parents: Vec::from_iter(parts.map(|rows| &rows.parents[..])).concat(),
    })
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use rootline_protocol::Event;

    use super::*;

    fn part(format: Format, depths: std::ops::Range<u32>, has_parents: bool) -> Bytes {
        let (mut rows, mut rng) = (Rows::default(), SmallRng::seed_from_u64(depths.start.into()));
        for depth in depths {
            rows.depths.push(depth);
            rows.ids.push(depth.into());
            rows.parents.extend(has_parents.then_some(u64::from(depth).checked_sub(1)));
            rows.payloads.push(None, [Event { kind: "log", time: None, body: &rng.random::<[u8; 32]>() }]);
        }
        reply::encode_part(format, &rows)
    }

    fn stream(format: Format, has_parents: bool) -> Bytes {
        let opening = if has_parents { reply::forest_opening(format) } else { reply::opening(format) };
        let parts =
            [0..5000, 5000..5002, 5002..5500, 5500..5501].map(|depths| part(format, depths, has_parents));
        [opening, parts.concat().into(), reply::closing(format)].concat().into()
    }

    #[tokio::main(flavor = "current_thread")]
    async fn decode(format: Format, stream: &Bytes, chunk_bytes: usize) -> Result<Rows> {
        let mut decoder = Decoder::new(format, Cores::All);
        for chunk in stream.chunks(chunk_bytes) {
            decoder.read(stream.slice_ref(chunk))?;
            decoder.read(Bytes::new())?;
        }
        join(decoder.finish()?.try_collect::<Vec<_>>().await?.iter())
    }

    #[test]
    fn rows_are_the_same_however_the_stream_is_cut_into_chunks() {
        for (format, has_parents) in [(Format::Arrow, false), (Format::Arrow, true), (Format::Compact, false)]
        {
            let stream = stream(format, has_parents);
            let expected = reply::decode(format, stream.clone()).unwrap();
            for chunk_bytes in [7, 100, 4096, 5000, 9000, 1 << 20] {
                assert!(decode(format, &stream, chunk_bytes).unwrap() == expected);
            }
        }
    }

    #[test]
    fn a_broken_stream_is_an_error() {
        let (whole, part) = (stream(Format::Arrow, false), part(Format::Arrow, 0..500, false));
        let broken = [
            whole.slice(..whole.len() - 3),
            whole.slice(..whole.len() - 8),
            whole.slice(..whole.len() - 9),
            [whole.clone(), part.clone()].concat().into(),
            [whole.clone(), part.slice(..3)].concat().into(),
            [part, whole.clone()].concat().into(),
        ];
        assert!(broken.iter().all(|stream| decode(Format::Arrow, stream, 5000).is_err()));
    }
}

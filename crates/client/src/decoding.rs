//! Decodes a path's record batches side by side as they arrive, and spares decoding again those that recur.
//!
//! Paths that share a trunk come as the same record batches, byte for byte. A kept batch stands in only for
//! exactly the bytes that it was decoded from, so it can change no answer.

use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, LazyLock};

use bytes::{Bytes, BytesMut};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rootline_protocol::{Code, Error, Format, Payloads, Result, Rows, reply};
use tokio::sync::Semaphore;
use tokio::task::{JoinSet, spawn_blocking};

pub(crate) const DEFAULT_CACHE_BYTES: usize = 128 << 20;
/// A batch is looked up by this many first bytes, which is its header and more. A shorter one is not kept.
const KEY_BYTES: usize = 4096;
/// About what a batch of a trunk takes in the cache.
const USUAL_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 256;
/// A shorter batch is decoded sooner than it is handed to another thread.
const ASIDE_BYTES: usize = 8 << 10;
const MOST_COPIERS: usize = 8;

static CORES: LazyLock<usize> = LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
/// All replies of the process share one turn for each core.
static TURNS: LazyLock<Semaphore> = LazyLock::new(|| Semaphore::new(*CORES));

/// A batch is kept once it comes a second time. Until then its entry is `None`.
pub(crate) struct BatchCache {
    entries: Cache<u64, Option<Arc<Kept>>, BySize>,
    hasher: RandomState,
}

struct Kept {
    format: Format,
    message: Box<[u8]>,
    rows: Arc<Rows>,
}

#[derive(Clone)]
struct BySize;

impl Weighter<u64, Option<Arc<Kept>>> for BySize {
    fn weight(&self, _: &u64, kept: &Option<Arc<Kept>>) -> u64 {
        let size = |kept: &Kept| kept.message.len() + kept.rows.memory_bytes();
        (ENTRY_BYTES + kept.as_deref().map_or(0, size)) as u64
    }
}

impl BatchCache {
    /// `None` for no bytes.
    pub fn new(bytes: usize) -> Option<Arc<Self>> {
        let entries = || Cache::with_weighter(bytes.div_ceil(USUAL_BYTES), bytes as u64, BySize);
        (bytes > 0).then(|| Arc::new(BatchCache { entries: entries(), hasher: RandomState::new() }))
    }

    fn decode(&self, format: Format, message: Bytes) -> Result<Arc<Rows>> {
        let Some(start) = message.get(..KEY_BYTES) else { return decode(format, message).map(Arc::new) };
        let key = self.hasher.hash_one((format, start));
        let (kept, rows) = match self.entries.get(&key) {
            Some(Some(kept)) if kept.format == format && *kept.message == *message => {
                return Ok(kept.rows.clone());
            }
            Some(None) => {
                // The clone has no spare capacity.
                let rows = Arc::new(Rows::clone(&decode(format, message.clone())?));
                (Some(Arc::new(Kept { format, message: (*message).into(), rows: rows.clone() })), rows)
            }
            _ => (None, Arc::new(decode(format, message)?)),
        };
        self.entries.insert(key, kept);
        Ok(rows)
    }
}

/// A record batch in Rootline's own schema.
fn decode(format: Format, message: Bytes) -> Result<Rows> {
    reply::decode_chunks(format, [reply::opening(format), message, reply::closing(format)])
}

/// Decodes one reply as it arrives.
pub(crate) struct PathDecoder {
    format: Format,
    cache: Option<Arc<BatchCache>>,
    /// Reads all but the batches of Rootline's own schema, and so checks that the reply is whole.
    decoder: reply::Decoder,
    /// The start of a message that spans chunks.
    partial: BytesMut,
    /// The schema has come and is Rootline's own, and the end marker has not.
    among_own_batches: bool,
    /// One for each of those batches. It is empty until its task has ended.
    parts: Vec<Arc<Rows>>,
    tasks: JoinSet<Result<(usize, Arc<Rows>)>>,
}

impl PathDecoder {
    pub fn new(format: Format, cache: Option<Arc<BatchCache>>) -> Self {
        PathDecoder {
            format,
            cache,
            decoder: reply::Decoder::new(format),
            partial: BytesMut::new(),
            among_own_batches: false,
            parts: Vec::new(),
            tasks: JoinSet::new(),
        }
    }

    pub fn read(&mut self, chunk: Bytes) -> Result<()> {
        if self.format == Format::Json {
            return self.decoder.read(chunk);
        }
        self.partial.extend_from_slice(&chunk);
        while let Some(length) = reply::arrow_message_length(&self.partial)?
            && length <= self.partial.len()
        {
            let message = self.partial.split_to(length).freeze();
            if self.among_own_batches && message != reply::closing(self.format) {
                self.add_batch(message)?;
            } else {
                self.among_own_batches = message == reply::opening(self.format);
                self.decoder.read(message)?;
            }
        }
        Ok(())
    }

    fn add_batch(&mut self, message: Bytes) -> Result<()> {
        let (format, cache, is_short) = (self.format, self.cache.clone(), message.len() < ASIDE_BYTES);
        let rows = move || match cache {
            Some(cache) => cache.decode(format, message),
            None => decode(format, message).map(Arc::new),
        };
        if is_short {
            self.parts.push(rows()?);
            return Ok(());
        }
        let place = self.parts.len();
        self.parts.push(Arc::default());
        self.tasks.spawn(async move {
            let _turn = TURNS.acquire().await;
            Ok((place, spawn_blocking(rows).await.map_err(stopped)??))
        });
        Ok(())
    }

    /// The rows in order. No part is empty.
    pub async fn finish(mut self) -> Result<Vec<Arc<Rows>>> {
        self.decoder.read(self.partial.freeze())?;
        self.parts.push(self.decoder.finish()?.into());
        while let Some(ended) = self.tasks.join_next().await {
            let (place, rows) = ended.map_err(stopped)??;
            self.parts[place] = rows;
        }
        self.parts.retain(|rows| !rows.is_empty());
        Ok(self.parts)
    }
}

fn stopped(cause: tokio::task::JoinError) -> Error {
    Error::unavailable(format!("decoding has stopped: {cause}"))
}

pub(crate) fn join<'a>(parts: impl Iterator<Item = &'a Rows> + Clone) -> Result<Rows> {
    let payloads = Vec::from_iter(parts.clone().map(|rows| &rows.payloads));
    let too_large = || Code::TooLarge.error("the reply is too large to decode at once; narrow it");
    Ok(Rows {
        payloads: Payloads::concat(&payloads, MOST_COPIERS.min(*CORES)).ok_or_else(too_large)?,
        depths: Vec::from_iter(parts.clone().map(|rows| &rows.depths[..])).concat(),
        ids: Vec::from_iter(parts.clone().map(|rows| &rows.ids[..])).concat(),
        parents: Vec::from_iter(parts.map(|rows| &rows.parents[..])).concat(),
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use rootline_protocol::Event;

    use super::*;

    /// The last node's body differs in place, and nothing else, with `variant`.
    fn part(number: u32, variant: u8) -> Bytes {
        let (mut rows, mut rng) = (Rows::default(), SmallRng::seed_from_u64(number.into()));
        for depth in number * 500..(number + 1) * 500 {
            let mut body: [u8; 32] = rng.random();
            body[0] ^= if depth % 500 == 499 { variant } else { 0 };
            rows.depths.push(depth);
            rows.ids.push(depth.into());
            rows.payloads.push(None, [Event { kind: "log", time: None, body: &body }]);
        }
        reply::encode_part(Format::Arrow, &rows)
    }

    fn stream(parts: &[Bytes]) -> Bytes {
        [reply::opening(Format::Arrow), parts.concat().into(), reply::closing(Format::Arrow)].concat().into()
    }

    #[tokio::main(flavor = "current_thread")]
    async fn decode(cache: &Arc<BatchCache>, stream: &Bytes, chunk_bytes: usize) -> Result<Rows> {
        let mut decoder = PathDecoder::new(Format::Arrow, Some(cache.clone()));
        stream.chunks(chunk_bytes).try_for_each(|chunk| decoder.read(stream.slice_ref(chunk)))?;
        join(decoder.finish().await?.iter().map(Arc::as_ref))
    }

    #[test]
    fn rows_are_the_same_whatever_is_kept_and_the_cache_keeps_to_its_size() {
        for (cache_bytes, least_used) in [(1, 0), (100_000, 30_000), (DEFAULT_CACHE_BYTES, 200_000)] {
            let cache = BatchCache::new(cache_bytes).unwrap();
            for (round, chunk_bytes) in (0..).zip([7, 4096, 1 << 20, 5000, 100, 9000]) {
                let numbers = [0, 1, 10 + round, 2, 3, 4, 5, 20 + round];
                let stream = stream(&numbers.map(|number| part(number, 0)));
                assert_eq!(decode(&cache, &stream, chunk_bytes), reply::decode(Format::Arrow, stream));
            }
            assert!((least_used..=cache_bytes as u64).contains(&cache.entries.weight()), "{cache_bytes}");
        }
    }

    #[test]
    fn a_batch_that_only_begins_like_a_kept_one_is_decoded() {
        let cache = BatchCache::new(DEFAULT_CACHE_BYTES).unwrap();
        assert_eq!(part(0, 0)[..KEY_BYTES], part(0, 1)[..KEY_BYTES]);
        for variant in [0, 0, 0, 1, 1, 1, 0] {
            let stream = stream(&[part(0, variant)]);
            assert_eq!(decode(&cache, &stream, 5000), reply::decode(Format::Arrow, stream));
        }
    }

    #[test]
    fn a_kept_batch_does_not_mend_a_broken_stream() {
        let (cache, whole) = (BatchCache::new(DEFAULT_CACHE_BYTES).unwrap(), stream(&[part(0, 0)]));
        (0..3).for_each(|_| drop(decode(&cache, &whole, 5000).unwrap()));
        let broken = [
            whole.slice(..whole.len() - 8),
            whole.slice(..whole.len() - 9),
            [whole.clone(), part(0, 0)].concat().into(),
            [part(0, 0), whole.clone()].concat().into(),
        ];
        assert!(broken.iter().all(|stream| decode(&cache, stream, 5000).is_err()));
    }
}

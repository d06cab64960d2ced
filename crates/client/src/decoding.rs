//! Decodes paths, and spares decoding again the record batches that recur.
//!
//! Paths that share a trunk come as the same record batches, byte for byte. A kept batch stands in only for
//! exactly the bytes that it was decoded from, so it can change no answer.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use rootline_protocol::{Code, Format, Result, Rows, reply};

pub(crate) const DEFAULT_CACHE_BYTES: usize = 128 << 20;
/// A batch is looked up by this many first bytes, which is its header and more. A shorter one is not kept.
const KEY_BYTES: usize = 4096;
/// About what a batch of a trunk takes in the cache.
const USUAL_BYTES: usize = 1 << 20;
const ENTRY_BYTES: usize = 256;

/// A batch is kept once it comes a second time. Until then its entry is `None`.
pub(crate) struct BatchCache {
    entries: Cache<u64, Option<Arc<Kept>>, BySize>,
    hasher: RandomState,
}

struct Kept {
    format: Format,
    message: Box<[u8]>,
    rows: Rows,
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

    /// The rows of a message in Rootline's own schema, if it has come before.
    fn look_up(&self, format: Format, message: &Bytes) -> Option<Arc<Kept>> {
        let key = self.hasher.hash_one((format, message.get(..KEY_BYTES)?));
        let kept = match self.entries.get(&key) {
            Some(Some(kept)) if kept.format == format && *kept.message == **message => return Some(kept),
            // The clone has no spare capacity. A batch that is malformed fails in the reply's own decoder.
            Some(None) => reply::decode_chunks(
                format,
                [reply::opening(format), message.clone(), reply::closing(format)],
            )
            .ok()
            .map(|rows| Arc::new(Kept { format, message: (**message).into(), rows: rows.clone() })),
            _ => None,
        };
        self.entries.insert(key, kept.clone());
        kept
    }
}

/// Decodes one reply as it arrives.
pub(crate) struct PathDecoder<'a> {
    format: Format,
    cache: Option<&'a BatchCache>,
    /// Holds the rows that follow `rows`.
    decoder: reply::Decoder,
    rows: Rows,
    /// The start of a message that spans chunks.
    partial: BytesMut,
    /// The schema has come and is Rootline's own, and the end marker has not.
    among_own_batches: bool,
}

impl<'a> PathDecoder<'a> {
    pub fn new(format: Format, cache: Option<&'a BatchCache>) -> Self {
        PathDecoder {
            format,
            cache: cache.filter(|_| format != Format::Json),
            decoder: reply::Decoder::new(format),
            rows: Rows::default(),
            partial: BytesMut::new(),
            among_own_batches: false,
        }
    }

    pub fn read(&mut self, chunk: Bytes) -> Result<()> {
        let Some(cache) = self.cache else { return self.decoder.read(chunk) };
        self.partial.extend_from_slice(&chunk);
        while let Some(length) = reply::arrow_message_length(&self.partial)?
            && length <= self.partial.len()
        {
            let message = self.partial.split_to(length).freeze();
            if let Some(kept) = self.among_own_batches.then(|| cache.look_up(self.format, &message)).flatten()
            {
                append(&mut self.rows, &self.decoder.push(Bytes::new())?)?;
                append(&mut self.rows, &kept.rows)?;
            } else {
                self.among_own_batches |= message == reply::opening(self.format);
                self.among_own_batches &= message != reply::closing(self.format);
                self.decoder.read(message)?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Rows> {
        self.decoder.read(self.partial.freeze())?;
        let last = self.decoder.finish()?;
        if self.rows.is_empty() { Ok(last) } else { append(&mut self.rows, &last).map(|()| self.rows) }
    }
}

pub(crate) fn append(rows: &mut Rows, more: &Rows) -> Result<()> {
    if u32::try_from(rows.payloads.byte_len() + more.payloads.byte_len()).is_err() {
        return Err(Code::TooLarge.error("the reply is too large to decode at once; narrow it"));
    }
    rows.extend_from(more, 0..more.len());
    Ok(())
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

    fn decode(cache: &BatchCache, stream: &Bytes, chunk_bytes: usize) -> Result<Rows> {
        let mut decoder = PathDecoder::new(Format::Arrow, Some(cache));
        stream.chunks(chunk_bytes).try_for_each(|chunk| decoder.read(stream.slice_ref(chunk)))?;
        decoder.finish()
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

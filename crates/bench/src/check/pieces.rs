//! All that checking does on the clock: hashing a reply's pieces, and keeping one copy of each new one.

use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rootline_protocol::{Format, Rows};
use tokio::time::Instant;
use twox_hash::XxHash3_128;

use super::Stretch;
use super::cutter::Cutter;
use crate::tree::Kinds;

/// About 200 MB when full.
const REMEMBERED_PIECES: usize = 1_000_000;

/// Only checking threads lock it, so no querier waits for a thread of low priority.
pub(super) type Piece = Mutex<Content>;

pub(super) enum Content {
    Unverified(Bytes),
    /// By the client.
    Decoded(Arc<Rows>),
    Verified(Stretch),
}

/// The pieces that replies have had, by the hash of their bytes and the events that they must hold.
pub struct Pieces(pub(super) Cache<(u128, Kinds), Arc<Piece>>);

impl Default for Pieces {
    fn default() -> Self {
        Pieces(Cache::new(REMEMBERED_PIECES))
    }
}

/// A reply's body, as its pieces in order.
pub struct Body {
    pub(super) kinds: Kinds,
    pub(super) format: Format,
    pub(super) pieces: Vec<Arc<Piece>>,
    /// Of the pieces that no earlier reply had.
    new_bytes: usize,
}

/// An Arrow record batch that its sender knows to recur, so that it need not be hashed.
pub struct KnownBatch(Arc<Piece>);

impl KnownBatch {
    pub fn new(message: Bytes) -> Self {
        KnownBatch(Arc::new(Mutex::new(Content::Unverified(message))))
    }
}

impl Body {
    pub fn of_batches<'a>(
        kinds: Kinds,
        batches: impl Iterator<Item = &'a KnownBatch>,
        new_bytes: usize,
    ) -> Self {
        Body {
            kinds,
            format: Format::Arrow,
            pieces: batches.map(|batch| batch.0.clone()).collect(),
            new_bytes,
        }
    }

    /// The memory that checking this body frees.
    pub(super) fn held_bytes(&self) -> usize {
        self.new_bytes + self.pieces.capacity() * size_of::<Arc<Piece>>()
    }

    fn push(&mut self, known: &Pieces, slices: &[Bytes]) {
        let mut hasher = XxHash3_128::new();
        slices.iter().for_each(|slice| hasher.write(slice));
        let piece = known.0.get_or_insert_with(&(hasher.finish_128(), self.kinds), || {
            // A slice would keep its whole chunk alive.
            let bytes = slices.concat();
            self.new_bytes += bytes.len();
            Ok::<_, std::convert::Infallible>(Arc::new(Mutex::new(Content::Unverified(bytes.into()))))
        });
        self.pieces.extend(piece);
    }
}

/// Takes a body's chunks as they arrive, and lets go of each at once.
pub struct Intake<'a> {
    known: &'a Pieces,
    cutter: Result<Cutter>,
    body: Body,
    pub received_bytes: u64,
    /// When the reply's headers had come.
    pub began: Instant,
}

impl Pieces {
    /// For a path that the client has decoded.
    pub fn of_rows(&self, kinds: Kinds, parts: Vec<Arc<Rows>>) -> Body {
        let mut body = Body { kinds, format: Format::Arrow, pieces: Vec::new(), new_bytes: 0 };
        for rows in parts {
            let (mut hasher, mut numbers) = (XxHash3_128::new(), Vec::with_capacity(rows.len()));
            let lengths = rows.payloads.iter().map(|payload| payload.as_bytes().len() as u128);
            let nodes = rows.ids.iter().zip(&rows.depths).zip(lengths);
            numbers.extend(nodes.map(|((&id, &depth), length)| {
                (u128::from(id) << 64 | u128::from(depth) << 32 | length).to_le_bytes()
            }));
            hasher.write(numbers.as_flattened());
            hasher.write(rows.payloads.bytes_of(0..rows.len()));
            let piece = self.0.get_or_insert_with(&(hasher.finish_128(), kinds), || {
                body.new_bytes += rows.memory_bytes();
                Ok::<_, std::convert::Infallible>(Arc::new(Mutex::new(Content::Decoded(rows))))
            });
            body.pieces.extend(piece);
        }
        body
    }

    pub fn intake(&self, kinds: Kinds, format: Format) -> Intake<'_> {
        let body = Body { kinds, format, pieces: Vec::new(), new_bytes: 0 };
        Intake {
            known: self,
            cutter: Ok(Cutter::new(format)),
            body,
            received_bytes: 0,
            began: Instant::now(),
        }
    }
}

impl Intake<'_> {
    pub fn finish(mut self) -> Result<Body> {
        let cutter = self.cutter?;
        self.body.format = cutter.format;
        cutter.finish(|slices| self.body.push(self.known, slices))?;
        Ok(self.body)
    }
}

impl Extend<Bytes> for Intake<'_> {
    fn extend<Chunks: IntoIterator<Item = Bytes>>(&mut self, chunks: Chunks) {
        for chunk in chunks {
            self.received_bytes += chunk.len() as u64;
            if let Ok(cutter) = &mut self.cutter
                && let Err(error) = cutter.push(chunk, |slices| self.body.push(self.known, slices))
            {
                self.cutter = Err(error);
            }
        }
    }
}

//! A part of a reply. Those that are a whole pack are cached as sent, so a warm query encodes almost nothing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rootline_protocol::{Format, Result, Rows, reply};

use super::select::Selector;
use crate::format::pack::{Pack, TOP_TIER};
use crate::packs::read;
use crate::store::{CacheKey, Trace};
use crate::tree::Tree;

/// About what a row takes in JSON, besides its events.
const JSON_ROW_BYTES: usize = 56;

/// All that is needed to encode it has been read.
pub enum Part {
    Ready { rows: usize, bytes: Bytes },
    Rows(Rows),
    Pack(PackPart),
}

pub struct PackPart {
    pub pack: Arc<Pack>,
    pub selector: Arc<Selector>,
    pub format: Format,
    pub body: Option<Bytes>,
}

impl Part {
    pub fn rows(&self) -> usize {
        match self {
            Part::Ready { rows, .. } => *rows,
            Part::Rows(rows) => rows.len(),
            Part::Pack(part) => part.pack.depths().len(),
        }
    }

    pub async fn encode(self, tree: Arc<Tree>, format: Format) -> Result<Bytes> {
        match self {
            Part::Ready { bytes, .. } => Ok(bytes),
            Part::Rows(rows) => Ok(tree
                .context
                .runtime
                .compute(rows.memory_bytes(), move || reply::encode_part(format, &rows))
                .await),
            Part::Pack(part) => part.encode(tree).await,
        }
    }
}

impl PackPart {
    pub fn needs_body(&self) -> bool {
        let kinds = self.selector.filter.kinds.as_ref();
        self.is_sent_as_stored()
            || self.pack.copy.as_ref().is_some_and(|copy| !copy.contents.digest_has(kinds))
    }

    /// About the memory that encoding it takes.
    pub fn encoding_bytes(&self) -> usize {
        let (size, row_bytes) =
            (self.pack.size, if self.format == Format::Json { JSON_ROW_BYTES } else { Rows::ROW_BYTES });
        let events = if self.needs_body() { 2 * size.weight as usize } else { 0 };
        if self.is_sent_as_stored() { 0 } else { events + size.nodes as usize * row_bytes }
    }

    /// The whole pack as it is sent, if that is in the cache.
    pub fn ready(&self, tree: &Tree) -> Option<Bytes> {
        let cached = Bytes::clone(&*tree.context.data.get::<Bytes>(&self.key(tree))?);
        if self.is_sent_as_stored() { self.pack.arrow_part(&cached) } else { Some(cached) }
    }

    /// The selected rows at these depths.
    pub fn rows(&self, depths: Range<u32>) -> Option<Rows> {
        let all = self.pack.rows(self.body.as_ref())?;
        let mut rows = Rows {
            depths: Vec::with_capacity(depths.len()),
            ids: Vec::with_capacity(depths.len()),
            ..Rows::default()
        };
        for row in depths.map(|depth| (depth - self.pack.depth) as usize) {
            self.selector.push(&mut rows, all.depths[row], all.ids[row], all.payloads.get(row));
        }
        Some(rows)
    }

    async fn encode(self, tree: Arc<Tree>) -> Result<Bytes> {
        if let Some(stored) = self
            .body
            .as_ref()
            .filter(|_| self.is_sent_as_stored())
            .and_then(|body| self.pack.arrow_part(body))
        {
            return Ok(stored);
        }
        let (key, for_flight) = (self.key(&tree), tree.clone());
        let encode = |_| async move {
            let (address, weight) = (self.pack.address, self.pack.size.weight as usize);
            let work = move || Some(reply::encode_part(self.format, &self.rows(self.pack.depths())?));
            for_flight
                .context
                .runtime
                .compute(weight, work)
                .await
                .ok_or_else(|| read::damaged(&for_flight, address))
        };
        Ok(Bytes::clone(&*tree.context.data.get_or_load(key, &Trace::default(), encode).await?))
    }

    fn is_sent_as_stored(&self) -> bool {
        self.pack.size.tier == TOP_TIER && self.format == Format::Arrow && self.selector.keeps_all_events()
    }

    fn key(&self, tree: &Tree) -> CacheKey {
        let (file, start) = (read::file_of(tree, self.pack.address), self.pack.body().start);
        if self.is_sent_as_stored() {
            CacheKey::Stored(file, start)
        } else {
            CacheKey::Part { file, start, format: self.format, filter: self.selector.filter.clone() }
        }
    }
}

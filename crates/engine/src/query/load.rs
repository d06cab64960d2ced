//! Reads the events of a resolved path.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rootline_protocol::{Format, Result, Rows};

use super::part::{Part, SpanPart};
use super::piece::{Nodes, Piece};
use super::resolve::Path;
use super::select::Selector;
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::levels::{self, Span};
use crate::lsm::BlockPayloads;
use crate::skiptree::IdRuns;

/// Rows from blocks are gathered in parts of about this size, which are encoded in parallel.
const PART_BYTES: usize = 2 << 20;

#[derive(Clone, Copy)]
pub struct Loader<'a> {
    pub path: Path<'a>,
    pub selector: &'a Arc<Selector>,
    pub format: Format,
}

impl<'a> Loader<'a> {
    /// The selected nodes of the pieces, in parts that are not empty.
    pub fn load(self, pieces: Vec<Piece>, trace: Trace) -> BoxFuture<'a, Result<Vec<Part>>> {
        async move {
            // All at once, so that queries which must wait for memory do not each hold a share of it.
            self.path.allowance.expect(self.estimate(&pieces)).await?;
            let load = |piece| self.load_piece(piece, trace.fork());
            let mut loads =
                stream::iter(pieces).map(load).buffered(self.path.tree.storage.settings.lookups_in_flight);
            let mut parts = Vec::new();
            while let Some(more) = loads.try_next().await? {
                for part in more {
                    match (parts.last_mut(), part) {
                        (_, part) if part.rows() == 0 => {}
                        (Some(Part::Rows(last)), Part::Rows(rows)) if last.memory_bytes() < PART_BYTES => {
                            last.extend_from(&rows, 0..rows.len());
                        }
                        (_, part) => parts.push(part),
                    }
                }
                tokio::task::coop::consume_budget().await;
            }
            Ok(parts)
        }
        .boxed()
    }

    /// The memory for what is not ready to send: rows, the bodies of spans, and the parts being encoded.
    fn estimate(&self, pieces: &[Piece]) -> usize {
        let (mut held, mut largest) = (0, 0);
        for piece in pieces {
            match &piece.nodes {
                Nodes::Stay { node_bytes, .. } => held += self.stay_bytes(&piece.depths, *node_bytes),
                Nodes::Span(span) => {
                    let part = self.part_of(span.clone());
                    if part.ready(self.path.queries).is_none() {
                        held += if part.needs_body() { span.body.len as usize } else { 0 };
                        largest = largest.max(part.encoding_bytes());
                    }
                }
            }
        }
        held + largest * super::reply::PARTS_AHEAD
    }

    /// A filter is taken to leave little; what it does leave is paid for once that is known.
    fn stay_bytes(&self, depths: &Range<u32>, node_bytes: u32) -> usize {
        depths.len()
            * (Rows::ROW_BYTES + if self.selector.keeps_all_events() { node_bytes as usize } else { 0 })
    }

    fn part_of(&self, span: Arc<Span>) -> SpanPart {
        SpanPart { span, selector: self.selector.clone(), format: self.format, body: None }
    }

    async fn load_piece(self, Piece { depths, nodes }: Piece, trace: Trace) -> Result<Vec<Part>> {
        match nodes {
            Nodes::Stay { depth, ids, node_bytes, .. } => {
                let ids = ids.slice(depths.start - depth..depths.end - depth);

                let rows = self.load_stay(depths, ids, node_bytes, &trace).await?;
                self.path.allowance.take(rows.memory_bytes()).await?;
                Ok(vec![Part::Rows(rows)])
            }
            Nodes::Span(span) => {
                match levels::usable(self.path.tree, self.load_span(span, depths.clone(), &trace).await)? {
                    Some(part) => Ok(vec![part]),
                    None => {
                        self.load(self.path.resolve_without_spans(depths, trace.clone()).await?, trace).await
                    }
                }
            }
        }
    }

    async fn load_span(self, span: Arc<Span>, depths: Range<u32>, trace: &Trace) -> Outcome<Part> {
        let (queries, damaged) = (self.path.queries, span.damaged());
        let is_whole = depths == span.head.depths() && !self.selector.matching_only;
        let mut part = self.part_of(span);
        if is_whole && let Some(bytes) = part.ready(queries) {
            return Ok(Part::Ready { rows: depths.len(), bytes });
        }
        if part.needs_body() {
            part.body = Some(part.read_body(self.path.tree, queries, trace).await?);
        }
        if is_whole {
            self.path.allowance.take(part.body.as_ref().map_or(0, |body| body.len())).await?;
            return Ok(Part::Span(part));
        }
        let rows = queries.runtime.compute(part.span.head.weight(), move || part.rows(depths)).await;
        let rows = rows.ok_or(damaged)?;
        self.path.allowance.take(rows.memory_bytes()).await?;
        Ok(Part::Rows(rows))
    }

    async fn load_stay(
        self,
        depths: Range<u32>,
        ids: IdRuns,
        node_bytes: u32,
        trace: &Trace,
    ) -> Result<Rows> {
        let (tree, kinds) = (self.path.tree, self.selector.filter.kinds.as_ref());
        let is_huge = node_bytes as usize > tree.storage.settings.block_bytes;
        let (mut rows, mut block) = (Rows::default(), None::<BlockPayloads>);
        for (depth, id) in depths.zip(ids.iter()) {
            let block = match &mut block {
                Some(block) if block.ids.contains(&id) => block,
                // A head that has left the cache is not worth reading again when the body is needed anyway.
                block if kinds.is_none() && !is_huge && tree.storage.cached_head(tree.id, id).is_none() => {
                    block.insert(tree.partition_of(id, trace).await?.all_payloads(id, trace).await?)
                }
                block => {
                    let head = tree.head(id, trace).await?.ok_or_else(|| broken_links(id))?;
                    let _decoding = self.path.allowance.borrow_for_block(&head, kinds).await;
                    block.insert(tree.partition_of(id, trace).await?.payloads(id, &head, kinds, trace).await?)
                }
            };
            self.selector.push(&mut rows, depth, id, block.payloads.get((id - block.ids.start) as usize));
        }
        Ok(rows)
    }
}

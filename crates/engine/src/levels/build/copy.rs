//! Encodes spans and writes them to files.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result, Rows};

use super::forks::Part;
use super::{Job, even_parts};
use crate::format::levels::{Place, SpanRow};
use crate::format::{span, span_file};
use crate::skiptree::STORED_LEVELS;

/// A span that has no place yet.
pub struct Draft<S> {
    pub part: Part,
    pub row: SpanRow,
    /// About the memory of its nodes.
    pub weight: u64,
    pub source: S,
}

impl Job {
    /// A span that is too large after all becomes a hole. So does one that `nodes` cannot give, except in the
    /// lowest level: there it gets no row, by which `verify` tells it from a large one.
    pub(super) async fn copy<S: Send + 'static>(
        &self,
        level: usize,
        mut drafts: Vec<Draft<S>>,
        nodes: impl Fn(&S) -> Option<(Vec<NodeId>, Payloads)> + Send + Sync + 'static,
    ) -> Result<Vec<(Part, SpanRow)>> {
        let (settings, stored, nodes) = (&self.tree.storage.settings, self.stored, Arc::new(nodes));
        let largest = settings.largest_span_bytes as usize;
        // Side by side with the others that make up a span of the next level.
        let cell = |row: &SpanRow| stored.nearest(level + 1, &row.links).map(|root| root.id);
        drafts.sort_by_cached_key(|draft| (cell(&draft.row), draft.row.key.node));

        let write = async |drafts: Vec<Draft<S>>| {
            let (nodes, work) = (nodes.clone(), drafts.iter().map(|draft| draft.weight as usize).sum());
            let encode_span = move |row: &SpanRow, (ids, payloads): (Vec<NodeId>, Payloads)| {
                let weight = Some(payloads.byte_len() + Rows::ROW_BYTES * ids.len())
                    .filter(|&weight| weight <= largest)?;
                let rows = Rows { depths: row.depths().collect(), ids, payloads, ..Rows::default() };
                Some((
                    span::encode(row.links.last().map(|top| top.id), &rows, level + 1 == STORED_LEVELS),
                    weight as u32,
                ))
            };
            let encode_file = move |file| {
                let (mut rows, mut frames, mut placed) = (Vec::new(), Vec::new(), Vec::new());
                for draft in drafts {
                    let nodes = nodes(&draft.source).filter(|(ids, _)| ids.len() == draft.row.depths().len());
                    if level == 0 && nodes.is_none() {
                        continue;
                    } else if let Some((span, weight)) =
                        nodes.and_then(|nodes| encode_span(&draft.row, nodes))
                    {
                        frames.push(span);
                        placed.push((rows.len(), weight));
                    }
                    rows.push((draft.part, draft.row));
                }
                let (extents, bytes) = span_file::encode(stored.numbers[level], &frames);
                for ((at, weight), [head, body]) in placed.into_iter().zip(extents) {
                    rows[at].1.place = Some(Place { file, head, body, weight });
                }
                ((rows, bytes.len() as u64), bytes)
            };
            let (rows, bytes) = self.writer.value_file(work, encode_file).await?;
            self.tree.storage.metrics.packed_bytes.inc_by(bytes);
            let added = &mut self.built.lock()[level];
            (added.span_files, added.span_bytes) = (added.span_files + 1, added.span_bytes + bytes);
            Result::<_>::Ok(rows)
        };
        let files = even_parts(drafts, settings.file_bytes as u64, |draft| draft.weight);
        Ok(try_join_all(files.into_iter().map(write).collect_vec()).await?.into_iter().flatten().collect())
    }

    pub(super) fn keep_rows(&self, level: usize, rows: impl Iterator<Item = SpanRow>) {
        self.rows[level].lock().extend(rows.map(|row| (row.key.node.id, row)));
    }
}

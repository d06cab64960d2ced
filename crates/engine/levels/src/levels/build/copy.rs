//! Encodes ranges of paths, and writes them to files.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_protocol::{NodeId, Payloads, Result, Rows};
use rustc_hash::FxHashMap;

use super::{Job, USUAL_NODE_BYTES, even_parts};
use crate::format::span::Form;
use crate::format::span_row::{Place, SpanCopy, SpanRow};
use crate::format::{span, span_file};
use crate::skiptree::{STORED_LEVELS, StoredLevels};

/// While a file is encoded, all its nodes are held as frames and as the file, and one draft's in three more forms.
const FILE_COPIES: u64 = 2;
const DRAFT_COPIES: u64 = 3;

/// A range of a path that is to be copied.
#[derive(Clone)]
pub struct Draft<S> {
    pub number: usize,
    /// Drafts of one cell are written side by side.
    pub cell: Option<NodeId>,
    pub depths: Range<u32>,
    /// The memory of its nodes. It may be a guess until they are gathered, and is no less by the time of [`Job::copy`].
    pub weight: u64,
    pub source: S,
}

pub struct Nodes {
    pub parent: Option<NodeId>,
    pub ids: Vec<NodeId>,
    pub payloads: Payloads,
}

/// By a draft's number. One that could not be read is left out, and so is a node too large for any copy.
pub type Copies = FxHashMap<usize, Vec<SpanCopy>>;

/// Whether a copy of so many nodes, which weigh so much, is stored as columns in any level.
pub fn is_long(stored: StoredLevels, nodes: usize, weight: usize) -> bool {
    let payloads = weight.saturating_sub(Rows::ROW_BYTES * nodes);
    stored.is_long(STORED_LEVELS - 1, nodes.max(payloads / USUAL_NODE_BYTES as usize))
}

impl Job {
    pub(super) async fn copy<S: Send + 'static>(
        &self,
        level: usize,
        mut drafts: Vec<Draft<S>>,
        nodes: impl Fn(&S) -> Option<Nodes> + Send + Sync + 'static,
    ) -> Result<Copies> {
        let (settings, stored, nodes) = (&self.tree.storage.settings, self.stored, Arc::new(nodes));
        let largest = settings.largest_span_bytes as usize;
        let long = if self.tree.is_pruned_copy() { Form::Columns } else { Form::ColumnsAndKinds };
        drafts.sort_by_key(|draft| (draft.cell, draft.depths.end));

        let write = async |drafts: Vec<Draft<S>>| {
            let (nodes, weights) = (nodes.clone(), drafts.iter().map(|draft| draft.weight));
            let (all, heaviest) = (weights.clone().sum::<u64>(), weights.max().unwrap_or(0));
            let scratch = self.memory.scratch.reserve(FILE_COPIES * all + DRAFT_COPIES * heaviest).await;
            self.write_spans(level, all as usize, move |file| {
                let _scratch = scratch;
                let (mut copies, mut frames, mut written) = (Copies::default(), Vec::new(), Vec::new());
                for Draft { number, cell, depths, source, .. } in drafts {
                    let Some(nodes) = nodes(&source).filter(|nodes| nodes.ids.len() == depths.len()) else {
                        continue;
                    };
                    copies.insert(number, Vec::new());
                    for (parent, rows) in nodes.cut(depths.start, largest) {
                        let (count, last) = (rows.len(), rows.len() - 1);
                        let weight = rows.payloads.byte_len() + Rows::ROW_BYTES * count;
                        let is_arrow = level + 1 == STORED_LEVELS || is_long(stored, count, weight);
                        written.push((
                            number,
                            rows.depths[0]..rows.depths[last] + 1,
                            rows.ids[last],
                            weight as u32,
                        ));
                        frames.push((
                            cell,
                            span::encode(parent, rows, if is_arrow { long } else { Form::Rows }),
                        ));
                    }
                }
                let (extents, bytes) = span_file::encode(stored.numbers[level], &frames);
                for ((number, held, last_id, weight), extents) in written.into_iter().zip(extents) {
                    let [head, body] = [extents.head, extents.body].map(|extent| Place { file, extent });
                    let copy = SpanCopy {
                        used: held.clone(),
                        held,
                        last_id,
                        head,
                        keys: extents.keys,
                        body,
                        weight,
                    };
                    copies.entry(number).or_default().push(copy);
                }
                (copies, bytes)
            })
            .await
        };
        let files = even_parts(drafts, settings.file_bytes as u64, |draft| draft.weight);
        Ok(try_join_all(files.into_iter().map(&write).collect_vec()).await?.into_iter().flatten().collect())
    }

    /// Writes the file that `encode` makes for a name, and counts it.
    pub(super) async fn write_spans<T: Send + 'static>(
        &self,
        level: usize,
        work: usize,
        encode: impl FnOnce(u64) -> (T, Bytes) + Send + 'static,
    ) -> Result<T> {
        let measured = move |file| {
            let (value, bytes) = encode(file);
            ((value, bytes.len() as u64), bytes)
        };
        let (value, bytes) = self.writer.value_file(work, measured).await?;
        self.tree.storage.metrics.packed_bytes.inc_by(bytes);
        let mut made = self.made[level].lock();
        (made.span_files, made.span_bytes) = (made.span_files + 1, made.span_bytes + bytes);
        Ok(value)
    }

    pub(super) fn keep_rows(&self, level: usize, rows: impl IntoIterator<Item = SpanRow>) {
        let with_job = |row: SpanRow| (row.key.node.id, SpanRow { job: self.writer.job, ..row });
        self.made[level].lock().rows.extend(rows.into_iter().map(with_job));
    }
}

impl Nodes {
    /// Into parts of at most `largest` bytes, each with its parent. A node that is larger alone is in none.
    fn cut(self, depth: u32, largest: usize) -> Vec<(Option<NodeId>, Rows)> {
        let Nodes { parent, ids, payloads } = self;
        let weight = |nodes: Range<usize>| Rows::ROW_BYTES * nodes.len() + payloads.bytes_of(nodes).len();
        let depths = |nodes: Range<usize>| (depth + nodes.start as u32..depth + nodes.end as u32).collect();
        if weight(0..ids.len()) <= largest {
            return vec![(parent, Rows { depths: depths(0..ids.len()), ids, payloads, ..Rows::default() })];
        }
        let (mut parts, mut start) = (Vec::new(), 0);
        while start < ids.len() {
            let count = (start..ids.len()).take_while(|last| weight(start..last + 1) <= largest).count();
            if count > 0 {
                let nodes = start..start + count;
                let (depths, own) = (depths(nodes.clone()), ids[nodes.clone()].to_vec());
                let mut rows = Rows { depths, ids: own, ..Rows::default() };
                rows.payloads.extend_from(&payloads, nodes);
                parts.push((start.checked_sub(1).map_or(parent, |above| Some(ids[above])), rows));
            }
            start += count.max(1);
        }
        parts
    }
}

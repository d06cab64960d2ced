//! Resolves the pieces of many paths side by side, and reads the nodes of one piece.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use rootline_macros::boxed;
use rootline_protocol::{Code, Payloads, Result, Rows};

use super::survey::Survey;
use crate::admission::Need;
use crate::base::Trace;
use crate::base::fault::{Outcome, broken_links};
use crate::query::allowance::Allowance;
use crate::query::block::{StoredBlock, Wants};
use crate::query::piece::{Nodes, Piece};
use crate::query::resolve::{Found, Path, find};
use crate::query::select::Selector;
use crate::query::span::SpanNeeds;
use crate::runs::span::{Span, usable};
use crate::skiptree::IdRuns;

impl Survey {
    /// The pieces at the deepest of these depths, which are all of them unless that takes too much memory. They are
    /// taken off `depths`. `selector` is that of [`Path`].
    #[boxed]
    pub async fn last_pieces(
        &self,
        leaf: &Found,
        depths: &mut Range<u32>,
        selector: Option<&Selector>,
    ) -> Result<Vec<Piece>> {
        let resolve = async |paths, depths: Range<u32>| {
            let mut allowance = Allowance::new(&self.admission, paths, depths.len());
            allowance.has_levels = self.has_levels.load(Relaxed);
            Box::pin(Path { selector, ..self.path(leaf, &allowance) }.resolve(depths, &Trace::default()))
                .await
        };
        let turn = self.path_turns.acquire().await;
        let mut pieces = resolve(self.paths_at_once, depths.clone()).await;
        drop(turn);
        if pieces.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
            let _turn = self.long_path_turn.acquire().await;
            let safe = Allowance::safe_depths(&self.admission, 1);
            pieces = resolve(1, depths.start.max(depths.end.saturating_sub(safe))..depths.end).await;
        }
        pieces.inspect(|pieces| depths.end = pieces[0].depths.start)
    }

    fn path<'a>(&'a self, leaf: &'a Found, allowance: &'a Allowance) -> Path<'a> {
        Path {
            queries: &self.queries,
            tree: &self.tree,
            leaf,
            allowance,
            recall: self.recall(),
            selector: None,
            prefetch: None,
            may_end_below: None,
        }
    }

    /// The selected nodes of a piece, with their parents.
    pub async fn rows_of(&self, piece: &Piece, selector: &Arc<Selector>) -> Result<Rows> {
        let (rows, below) = match &piece.nodes {
            Nodes::Stay { .. } => return self.rows_of_stay(piece, selector).await,
            Nodes::Span(span) if selector.matching_only && !span.head.may_match(&selector.filter) => {
                return Ok(Rows::default());
            }
            Nodes::Span(span) => {
                (self.rows_of_span(span, piece.depths.clone(), selector).await, Some(span.name.id))
            }
            Nodes::Page { .. } | Nodes::Chain(_) => {
                (Box::pin(self.rows_of_page(piece, selector)).await, piece.id_at(piece.depths.end - 1))
            }
        };
        if let Some(rows) = usable(&self.tree, rows)? {
            return Ok(rows);
        }
        let below = below.ok_or_else(|| broken_links(0))?;
        let (leaf, mut rows) = (find(&self.tree, below, &Trace::default()).await?, Rows::default());
        let allowance = Allowance::admitted();
        let path = self.path(&leaf, &allowance);
        for stay in path.resolve_without_spans(piece.depths.clone(), Trace::default()).await? {
            let more = self.rows_of_stay(&stay, selector).await?;
            rows.extend_from(&more, 0..more.len());
        }
        Ok(rows)
    }

    async fn rows_of_span(
        &self,
        span: &Arc<Span>,
        depths: Range<u32>,
        selector: &Arc<Selector>,
    ) -> Outcome<Rows> {
        let bytes = span.head.decoded_bytes(&selector.filter, selector.keys);
        self.admission.work(bytes).await;
        let _memory = self.admission.take(Need::Encode, 2 * bytes).await;
        let frames = SpanNeeds::of(span, selector).read(&self.queries, &self.tree, &Trace::default()).await?;
        let (span, for_job) = (span.clone(), selector.clone());
        let select = move || {
            let (all, mut rows) = (frames.decode(&span, &for_job.filter)?, Rows::default());
            for row in depths.map(|depth| (depth - span.head.depth) as usize) {
                let parent = row.checked_sub(1).map_or(span.head.parent, |above| Some(all.ids[above]));
                for_job.push(&mut rows, all.depths[row], all.ids[row], all.payloads.get(row));
                rows.parents.resize(rows.len(), parent);
            }
            Ok(rows)
        };
        selector.compute(&self.queries.runtime, bytes, select).await
    }

    async fn rows_of_page(&self, piece: &Piece, selector: &Arc<Selector>) -> Outcome<Rows> {
        let (place, positions) = piece.place_in_page().expect("it is in a page");
        let (bytes, depths, for_job) = (place.bytes, piece.depths.clone(), selector.clone());
        self.admission.work(bytes).await;
        let _memory = self.admission.take(Need::Encode, 2 * bytes).await;
        let page = self.queries.runs.decode(&self.tree, place, &Trace::default()).await?;
        let mut parent = depths.start.checked_sub(1).and_then(|above| piece.id_at(above));
        let select = move || {
            let (payloads, mut rows) = (page.payloads(positions.clone())?, Rows::default());
            for ((depth, &id), payload) in depths.zip(&page.ids()[positions]).zip(payloads.iter()) {
                for_job.push(&mut rows, depth, id, payload);
                rows.parents.resize(rows.len(), parent.replace(id));
            }
            Ok(rows)
        };
        selector.compute(&self.queries.runtime, bytes, select).await
    }

    async fn rows_of_stay(&self, piece: &Piece, selector: &Arc<Selector>) -> Result<Rows> {
        let (ids, depths, for_job) = (piece.ids()?, piece.depths.clone(), selector.clone());
        let payloads = self.payloads(&ids, selector.wants()).await?;
        let mut parent = depths.start.checked_sub(1).and_then(|above| piece.id_at(above));
        let bytes = payloads.byte_len();
        let select = move || {
            let mut rows = Rows::default();
            for ((depth, id), payload) in depths.zip(ids.iter()).zip(payloads.iter()) {
                for_job.push(&mut rows, depth, id, payload);
                rows.parents.resize(rows.len(), parent.replace(id));
            }
            rows
        };
        Ok(selector.compute(&self.queries.runtime, bytes, select).await)
    }

    /// One for each of these ids, which are in one block or were. What is not wanted may be left out.
    pub async fn payloads(&self, ids: &IdRuns, wants: Wants<'_>) -> Result<Payloads> {
        let (mut payloads, count) = (Payloads::default(), ids.len());
        while let Some(id) = ids.nth(payloads.len() as u32) {
            let head = self.head(id).await?;
            let bytes = StoredBlock::decoded_bytes(&head, wants);
            self.admission.work(bytes).await;
            let _memory = self.admission.take(Need::Encode, 2 * bytes).await;
            let block = StoredBlock::read(&self.tree, id, Some(head), wants, &Trace::default()).await?;
            let rest = ids.slice(payloads.len() as u32..count);
            let copy = move || {
                let (held, all) = (block.ids(), block.decode()?);
                held.contains(&id).then_some(()).ok_or_else(|| broken_links(id))?;
                for run in rest.0.iter().filter(|run| run.start < held.end) {
                    payloads.extend_from(
                        &all,
                        (run.start - held.start) as usize..(run.end.min(held.end) - held.start) as usize,
                    );
                }
                Result::<_>::Ok(payloads)
            };
            payloads = self.queries.runtime.compute(bytes, copy).await?;
        }
        Ok(payloads)
    }
}

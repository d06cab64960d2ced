//! Encodes the pieces of a union. In Arrow a long span is sent with the columns that paths have stored or cached for it,
//! and only its parents are added.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::reply::Columns;
use rootline_protocol::{Format, PathQuery, Result};

use super::kept_parents::KeptParents;
use super::survey::Survey;
use crate::base::Trace;
use crate::query::path::Question;
use crate::query::path::load::{self, Loaded};
use crate::query::path::step::{Source, Step};
use crate::query::piece::{Nodes, Piece};
use crate::query::resolve::Found;
use crate::query::select::Selector;
use crate::runs::span::Span;

pub struct Encoder {
    survey: Arc<Survey>,
    selector: Arc<Selector>,
    kept_parents: Option<Arc<KeptParents>>,
    format: Format,
    /// The same question about one of the paths, if its parts are of use.
    one_path: Option<Arc<Question>>,
}

impl Encoder {
    pub fn new(
        survey: &Arc<Survey>,
        any_leaf: Option<Found>,
        query: &PathQuery,
        kept_parents: Option<Arc<KeptParents>>,
        format: Format,
    ) -> Arc<Self> {
        let one_path = any_leaf.filter(|_| format == Format::Arrow && !query.matching_only).map(|leaf| {
            Arc::new(Question {
                queries: survey.queries.clone(),
                tree: survey.tree.clone(),
                leaf,
                selector: Selector::of(query),
                format,
                may_have_segments: false,
                segment_ends: Vec::new(),
                admission: survey.admission.clone(),
                trace: Trace::default(),
            })
        });
        Arc::new(Encoder {
            survey: survey.clone(),
            selector: Selector::of(query).into(),
            kept_parents,
            format,
            one_path,
        })
    }

    /// Empty if there are no rows.
    pub async fn encode(self: Arc<Self>, pieces: Arc<Vec<Piece>>) -> Result<Bytes> {
        let batches = pieces.chunk_by(|a, b| self.long_span(a).or(self.long_span(b)).is_none());
        let batches = try_join_all(batches.map(|pieces| self.batch(pieces)).collect_vec()).await?.concat();
        Ok(if let [whole] = &batches[..] { whole.clone() } else { batches.concat().into() })
    }

    #[boxed]
    async fn batch(&self, pieces: &[Piece]) -> Result<Vec<Bytes>> {
        if let Some((question, span)) = self.long_span(&pieces[0]) {
            let step = Step { depths: span.head.depths(), source: Source::Span(span.clone()) };
            if let Some(part) = load::finish(question.clone(), Loaded::InCache(step)).await? {
                let (bytes, parent) = (part.encoded.byte_len(), span.head.parent);
                let add_parents =
                    move || Columns::with_parents({ part }.encoded.chunks.concat().into(), parent);
                let chunks = question.queries.runtime.compute(bytes, add_parents).await;
                return Ok(chunks.ok_or_else(|| span.damaged())?);
            }
        }
        let mut rows =
            try_join_all(pieces.iter().map(|piece| self.survey.rows_of(piece, &self.selector))).await?;
        if let Some(kept_parents) = &self.kept_parents {
            kept_parents.apply(&mut rows).await;
        }
        Ok(vec![self.survey.encode(rows, self.format).await])
    }

    /// If the piece is all of one that is worth a record batch of its own.
    fn long_span<'a>(&'a self, piece: &'a Piece) -> Option<(&'a Arc<Question>, &'a Arc<Span>)> {
        let Nodes::Span(span) = &piece.nodes else { return None };
        let is_long = piece.depths.len() >= 1 << self.survey.tree.stored_levels().numbers[0];
        self.one_path.as_ref().zip((is_long && piece.depths == span.head.depths()).then_some(span))
    }
}

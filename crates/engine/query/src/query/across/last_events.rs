//! The last events of some kinds on each of many paths. It reads only as far up as it must.

use std::ops::Range;
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{EventFilter, Keys, NodeId, RawEvent, Result};

use super::memo::Memo;
use super::survey::Survey;
use crate::base::Trace;
use crate::query::piece::Piece;
use crate::query::recall::Recall;
use crate::query::resolve::find;
use crate::query::select::Selector;
use crate::skiptree::Link;

const PIECES_IN_FLIGHT: usize = 16;
/// Each further look goes this many times as far up.
const GROWTH: u32 = 4;

/// The nearest to the leaf first, each with its node.
type Events<T> = Arc<[(Link, T)]>;

pub struct LastEvents<T> {
    survey: Arc<Survey>,
    selector: Arc<Selector>,
    most: usize,
    /// The depths that usually hold so many.
    usual_depths: u32,
    /// Bodies may be large, so only what this makes of an event is kept.
    sum_up: Arc<dyn Fn(RawEvent) -> T + Send + Sync>,
    pieces: Memo<(Range<u32>, Option<NodeId>), Events<T>>,
}

impl<T: Clone + Send + Sync + 'static> LastEvents<T> {
    /// `gap` is the usual number of nodes for each such event.
    pub fn new(
        survey: &Arc<Survey>,
        filter: EventFilter,
        (most, gap): (usize, f64),
        sum_up: impl Fn(RawEvent) -> T + Send + Sync + 'static,
    ) -> Self {
        let spare_bytes = survey.begin_to_recall().map_or(0, |_| Recall::SPARE_BYTES);
        LastEvents {
            survey: survey.clone(),
            selector: Arc::new(Selector::new(filter, true).with_keys(Keys::None)),
            most,
            usual_depths: (1.25 * most as f64 * gap).max(1.0) as u32,
            sum_up: Arc::new(sum_up),
            pieces: Memo::new(survey.admission.most_bytes() + spare_bytes, |events| size_of_val(&events[..])),
        }
    }

    /// Gives the leaf's depth too. Its own events count.
    pub async fn above(&self, leaf: NodeId) -> Result<(u32, Vec<(Link, T)>)> {
        let leaf = find(&self.survey.tree, leaf, &Trace::default()).await?;
        self.survey.keep_head(&leaf.head);
        let (mut events, mut end, mut step) = (Vec::new(), leaf.link.depth + 1, self.usual_depths);
        while end > 0 && events.len() < self.most {
            let mut depths = end.saturating_sub(step)..end;
            let pieces = self.survey.last_pieces(&leaf, &mut depths, Some(&self.selector)).await?;
            let pieces = stream::iter(pieces.into_iter().rev()).map(|piece| self.in_piece(piece).boxed());
            let mut pieces = pieces.buffered(PIECES_IN_FLIGHT);
            while events.len() < self.most
                && let Some(more) = pieces.try_next().await?
            {
                events.extend(more.iter().take(self.most - events.len()).cloned());
            }
            (end, step) = (depths.end, step.saturating_mul(GROWTH));
        }
        Ok((leaf.link.depth, events))
    }

    async fn in_piece(&self, piece: Piece) -> Result<Events<T>> {
        tokio::task::coop::consume_budget().await;
        let read = || async {
            let rows = self.survey.rows_of(&piece, &self.selector).await?;
            let (sum_up, most, bytes) = (self.sum_up.clone(), self.most, rows.memory_bytes());
            let last = move || {
                let of_row = |row: usize| {
                    let node = Link { depth: rows.depths[row], id: rows.ids[row] };
                    rows.payloads.get(row).raw_events().map(move |event| (node, event)).collect_vec()
                };
                let events = (0..rows.len()).rev().flat_map(|row| of_row(row).into_iter().rev());
                events.take(most).map(|(node, event)| (node, sum_up(event))).collect()
            };
            Ok(self.survey.queries.runtime.compute(bytes, last).await)
        };
        self.pieces.get((piece.depths.clone(), piece.id_at(piece.depths.end - 1)), read).await
    }
}

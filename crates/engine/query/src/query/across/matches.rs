//! The depths at which pieces match, for a question whose many paths share those pieces.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use rootline_protocol::{NodeId, Result};

use super::memo::Memo;
use super::survey::Survey;
use crate::query::piece::{Nodes, Piece};
use crate::query::select::Selector;

pub struct Matches {
    survey: Arc<Survey>,
    /// It keeps only matching nodes.
    selector: Arc<Selector>,
    /// Of a whole span or of a stay, by its first depth and its last node.
    depths: Memo<(u32, Option<NodeId>), Arc<[u32]>>,
}

impl Matches {
    pub fn new(survey: &Arc<Survey>, selector: &Arc<Selector>, most_bytes: usize) -> Self {
        let depths = Memo::<_, Arc<[u32]>>::new(most_bytes, |depths| size_of_val(&depths[..]));
        Matches { survey: survey.clone(), selector: selector.clone(), depths }
    }

    /// The depth at which the piece's last `most` matches begin, and how many they are. `None` if it has none.
    pub async fn last(&self, piece: &Piece, most: u32) -> Result<Option<(u32, u32)>> {
        let (all, inside) = self.in_piece(piece).await?;
        let last = &all[inside.start.max(inside.end.saturating_sub(most as usize))..inside.end];
        Ok(last.first().map(|&depth| (depth, last.len() as u32)))
    }

    /// The depths of some matches, and which of those are the piece's.
    pub async fn in_piece(&self, piece: &Piece) -> Result<(Arc<[u32]>, Range<usize>)> {
        tokio::task::coop::consume_budget().await;
        let depths =
            if let Nodes::Span(span) = &piece.nodes { span.head.depths() } else { piece.depths.clone() };
        let key = (depths.start, piece.id_at(depths.end - 1));
        let read = || async {
            let whole = Piece { depths, nodes: piece.nodes.clone() };
            Ok(self.survey.rows_of(&whole, &self.selector).boxed().await?.depths.into())
        };
        let all = self.depths.get(key, read).await?;
        let [start, end] =
            [piece.depths.start, piece.depths.end].map(|at| all.partition_point(|&depth| depth < at));
        Ok((all, start..end))
    }
}

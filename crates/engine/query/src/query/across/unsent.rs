//! The parts of a union that its client has not come to yet.
//!
//! A slow client would hold their pieces for long. So when another answer needs the memory, a large union keeps only
//! each piece's last node and depths, and resolves those again when it sends them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use futures::future::{RemoteHandle, try_join_all};
use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};

use super::survey::Survey;
use crate::admission::Need;
use crate::base::Trace;
use crate::query::piece::Piece;
use crate::query::resolve::find;

pub struct Unsent {
    parts: Arc<Mutex<VecDeque<Planned>>>,
    _gives_way: Option<RemoteHandle<()>>,
}

pub enum Planned {
    Pieces(Vec<Piece>),
    Ends(Vec<End>),
}

type End = (NodeId, Range<u32>);

impl Unsent {
    /// The survey has kept `bytes` for these pieces.
    pub fn new(survey: &Arc<Survey>, parts: Vec<Vec<Piece>>, bytes: usize) -> Self {
        let parts = Arc::new(Mutex::new(VecDeque::from_iter(parts.into_iter().map(Planned::Pieces))));
        let (for_task, unsent) = (survey.clone(), parts.clone());
        let give_way = async move {
            for_task.admission.queue(Need::Answer).wanted().await;
            let forget = move || unsent.lock().iter_mut().map(Planned::forget).sum();
            let left = for_task.queries.runtime.compute(bytes, forget).await;
            for_task.release(bytes.saturating_sub(left));
        };
        survey.release(0);
        let is_large = bytes > survey.admission.most_bytes();
        Unsent { parts, _gives_way: is_large.then(|| survey.queries.runtime.spawn_child(give_way)) }
    }
}

impl Iterator for Unsent {
    type Item = Planned;

    fn next(&mut self) -> Option<Planned> {
        self.parts.lock().pop_front()
    }
}

impl Planned {
    /// Returns the memory that it still takes.
    fn forget(&mut self) -> usize {
        let Planned::Pieces(pieces) = self else { unreachable!("it is forgotten once") };
        let end = |piece: &Piece| {
            (piece.id_at(piece.depths.end - 1).expect("its ids have been read"), piece.depths.clone())
        };
        let bytes = pieces.len() * size_of::<End>();
        *self = Planned::Ends(pieces.iter().map(end).collect());
        bytes
    }

    pub async fn pieces(self, survey: &Survey) -> Result<Vec<Piece>> {
        match self {
            Planned::Pieces(pieces) => Ok(pieces),
            Planned::Ends(ends) => {
                Ok(try_join_all(ends.into_iter().map(|end| resolve(survey, end))).await?.concat())
            }
        }
    }
}

async fn resolve(survey: &Survey, (last, mut depths): End) -> Result<Vec<Piece>> {
    let (last, mut pieces) = (find(&survey.tree, last, &Trace::default()).await?, Vec::new());
    while !depths.is_empty() {
        pieces.splice(..0, survey.last_pieces(&last, &mut depths, None).await?);
    }
    Ok(pieces)
}

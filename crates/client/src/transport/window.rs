//! How many of a stream's batches may be on their way: all, until a node is overloaded or a batch fails slowly. Then only the oldest,
//! and more as they are saved: quickly once replies are prompt again.
//!
//! None can be saved before a refused one. Were each to retry by itself, the node would spend its time on their
//! connections and their bodies, only to refuse them again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rootline_protocol::NodeId;
use rootline_protocol::limits::STREAM_BATCHES_IN_FLIGHT;
use tokio::sync::watch;
use tokio::time::Instant;

/// A call that takes longer has waited among many.
const SLOW: Duration = Duration::from_millis(600);
/// The upper half of an id names its stream.
const SEQUENCE: NodeId = u32::MAX as NodeId;
const REMEMBERED_STREAMS: usize = 1 << 16;

#[derive(Clone, Default)]
pub(crate) struct Window(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// The first ids of the batches that are being sent.
    unsaved: BTreeSet<NodeId>,
    /// `None` while there is no limit.
    size: Option<f64>,
    last_saved: Option<Instant>,
    /// By stream, the id after its acknowledged nodes.
    acknowledged: BTreeMap<NodeId, NodeId>,
}

/// One batch, until it is dropped.
pub(crate) struct Place<'a> {
    window: &'a Window,
    first_id: NodeId,
}

impl Window {
    pub fn enter(&self, first_id: NodeId) -> Place<'_> {
        self.0.send_modify(|state| _ = state.unsaved.insert(first_id));
        Place { window: self, first_id }
    }

    /// As when all workers start at once.
    pub fn note_opening(&self, took: Duration) {
        if took >= SLOW {
            self.narrow();
        }
    }

    pub fn narrow(&self) {
        self.0.send_modify(|state| state.size = Some(1.0));
    }

    /// For a saved batch whose last attempt `took` so long.
    pub fn widen(&self, ids: &Range<NodeId>, took: Duration) {
        let step = if took < SLOW { 1.0 } else { 0.125 };
        let wider = |size: f64| Some(size + step).filter(|&size| size < STREAM_BATCHES_IN_FLIGHT as f64);
        self.0.send_modify(|state| {
            (state.size, state.last_saved) = (state.size.and_then(wider), Some(Instant::now()));
            if state.acknowledged.len() > REMEMBERED_STREAMS {
                state.acknowledged.clear();
            }
            let end = state.acknowledged.entry(ids.start & !SEQUENCE).or_default();
            *end = ids.end.max(*end);
        });
    }

    pub fn was_acknowledged(&self, id: NodeId) -> bool {
        self.0.borrow().acknowledged.get(&(id & !SEQUENCE)).is_some_and(|&end| id < end)
    }

    pub fn last_saved(&self) -> Option<Instant> {
        self.0.borrow().last_saved
    }
}

impl Place<'_> {
    pub fn is_held(&self) -> bool {
        self.is_outside(&self.window.0.borrow())
    }

    pub async fn until_free(&self) {
        self.window
            .0
            .subscribe()
            .wait_for(|state| !self.is_outside(state))
            .await
            .expect("the sender is borrowed");
    }

    fn is_outside(&self, state: &State) -> bool {
        let earlier = state.unsaved.range(self.first_id & !SEQUENCE..self.first_id);
        state.size.is_some_and(|size| earlier.count() >= size as usize)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.window.0.send_modify(|state| _ = state.unsaved.remove(&self.first_id));
    }
}

//! The memory that finding a path's pieces may take.

use std::sync::Arc;

use parking_lot::Mutex;
use rootline_protocol::{Code, Result};

use super::piece::Piece;
use crate::admission::Admission;
use crate::runs::read::held::Hold;

/// What a depth takes at worst, which is when each node is in another block.
const DEPTH_BYTES: usize = 2 * size_of::<Piece>();
/// Of the lists of kinds and the digests in the heads that a path looks up at once, while it has no place. Usual heads
/// have a kilobyte of those, so they stay far below this.
pub const LIGHT_HEAD_BYTES: usize = 1 << 20;

pub struct Allowance {
    /// `None` for work that is admitted already.
    admission: Option<Arc<Admission>>,
    /// The paths that are resolved at once.
    paths: usize,
    is_capped: bool,
    /// Unless blocks must do.
    pub has_levels: bool,
    /// What a single path's pieces keep of the runs.
    holds: Mutex<Vec<Hold>>,
}

impl Allowance {
    /// For a part of a path that is wanted whole, by a query that is admitted already.
    pub fn admitted() -> Self {
        Allowance { admission: None, paths: 1, is_capped: false, has_levels: true, holds: Mutex::default() }
    }

    /// For resolving this many depths of each of `paths`.
    pub fn new(admission: &Arc<Admission>, paths: usize, depths: usize) -> Self {
        let is_capped = depths > Self::safe_depths(admission, paths) as usize;
        Allowance { admission: Some(admission.clone()), paths, is_capped, ..Allowance::admitted() }
    }

    /// Whether the depths around those that it is for are wanted too, so that to read them is no waste.
    pub fn is_for_a_part(&self) -> bool {
        self.admission.is_none()
    }

    /// Counts these parts of the runs until the allowance ends.
    pub fn keep(&self, hold: Hold) {
        self.holds.lock().extend((self.paths == 1).then_some(hold));
    }

    /// This many depths fit however they are stored.
    pub fn safe_depths(admission: &Admission, paths: usize) -> u32 {
        (admission.most_bytes() / paths / DEPTH_BYTES).clamp(1, u32::MAX as usize) as u32
    }

    /// For spans whose heads are too large to be shared through the cache: how much of them it may hold, though always
    /// one. Several paths at once get `too_large` for more than one each.
    pub async fn room_for_heads(&self, heads: usize) -> Result<usize> {
        let Some(admission) = &self.admission else { return Ok(usize::MAX) };
        admission.enter().await;
        match self.paths > 1 && heads > 1 {
            true => Err(Code::TooLarge.error("too many large heads at once")),
            false => Ok(admission.most_bytes()),
        }
    }

    /// How many blocks a path may look up at once, if each head has contents of this size.
    pub fn most_heads(&self, head_bytes: usize) -> usize {
        let in_place = self.admission.as_ref().map_or(0, |admission| admission.most_bytes() / self.paths);
        (in_place.max(LIGHT_HEAD_BYTES) / head_bytes.max(1)).max(1)
    }

    /// To be called before a path's lookups hold this much of heads' contents.
    pub async fn expect_heads(&self, bytes: usize) {
        if let Some(admission) = self.admission.as_ref().filter(|_| bytes > LIGHT_HEAD_BYTES) {
            admission.enter().await;
        }
    }

    /// Makes room for this much in all. `too_large` never reaches a client: it says to resolve fewer depths.
    pub async fn expect(&self, bytes: usize) -> Result<()> {
        let Some(admission) = &self.admission else { return Ok(()) };
        admission.hold(bytes * self.paths).await;
        if bytes * self.paths > admission.most_bytes() { self.ask_for_fewer_depths() } else { Ok(()) }
    }

    /// For a path that has run out of room. If its depths are few enough to fit in blocks, it goes on with those.
    pub fn ask_for_fewer_depths(&self) -> Result<()> {
        if self.is_capped { Err(Code::TooLarge.error("too many pieces at once")) } else { Ok(()) }
    }
}

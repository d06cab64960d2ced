//! The memory that finding a path's pieces may take.

use std::sync::Arc;

use rootline_protocol::{Code, Result};

use super::piece::Piece;
use crate::admission::Admission;

/// What a depth takes at worst, which is when each node is in another block.
const DEPTH_BYTES: usize = 2 * size_of::<Piece>();

pub struct Allowance {
    /// `None` for work that is admitted already.
    admission: Option<Arc<Admission>>,
    /// The paths that are resolved at once.
    paths: usize,
    is_capped: bool,
}

impl Allowance {
    pub const ADMITTED: Allowance = Allowance { admission: None, paths: 1, is_capped: false };

    /// For resolving this many depths of each of `paths`.
    pub fn new(admission: &Arc<Admission>, paths: usize, depths: usize) -> Self {
        let is_capped = depths > Self::safe_depths(admission, paths) as usize;
        Allowance { admission: Some(admission.clone()), paths, is_capped }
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

    /// Makes room for this much in all. `too_large` never reaches a client: it says to resolve fewer depths.
    pub async fn expect(&self, bytes: usize) -> Result<()> {
        let Some(admission) = &self.admission else { return Ok(()) };
        admission.hold(bytes * self.paths).await;
        match self.is_capped && bytes * self.paths > admission.most_bytes() {
            true => Err(Code::TooLarge.error("too many pieces at once")),
            false => Ok(()),
        }
    }
}

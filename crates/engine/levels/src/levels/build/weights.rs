//! What the nodes of many paths weigh once they are decoded.
//!
//! A stretch's last block gives a guess, which is mostly right and can be wrong by any factor. Where it is too low,
//! one more pass over the bodies measures each node.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rootline_protocol::{NodeId, Result};

use super::Job;
use super::gather::{decode_wanted, is_too_large, weight_of};
use crate::lsm::Visit;

/// By index. A node of a damaged block has none.
pub struct Weights(Vec<u32>);

impl Job {
    /// Measures those `ids` that are at `indexes`.
    pub(super) async fn weigh(&self, ids: &Arc<Vec<NodeId>>, indexes: Vec<Range<u32>>) -> Result<Weights> {
        let largest = self.tree.storage.settings.largest_span_bytes;
        let weights = Arc::new(Mutex::new(vec![0; ids.len()]));
        let notes = weights.clone();
        let note = move |visits: &[Visit<u32>]| {
            for visit in visits {
                if is_too_large(visit, largest) {
                    let mut weights = notes.lock();
                    visit.wanted.iter().for_each(|&(_, index)| weights[index as usize] = u32::MAX);
                } else if let Some((payloads, positions)) = decode_wanted(visit) {
                    let mut weights = notes.lock();
                    for (index, at) in positions {
                        weights[index as usize] = weight_of(payloads.get(at)) as u32;
                    }
                }
            }
            Ok(())
        };
        self.visit_bodies(ids, indexes, note).await?;
        Ok(Weights(std::mem::take(&mut weights.lock())))
    }
}

impl Weights {
    pub fn of(&self, indexes: Range<u32>) -> u64 {
        self.0[indexes.start as usize..indexes.end as usize].iter().map(|&weight| u64::from(weight)).sum()
    }

    /// Into pieces of at most `most` or of one node. A node of over `largest` is in none.
    pub fn cut(&self, indexes: Range<u32>, most: u64, largest: u64) -> Vec<Range<u32>> {
        let (mut pieces, mut filled) = (Vec::<Range<u32>>::new(), 0);
        for (index, weight) in indexes.map(|index| (index, u64::from(self.0[index as usize]))) {
            match pieces.last_mut() {
                _ if weight > largest => {}
                Some(piece) if piece.end == index && filled + weight <= most => {
                    (piece.end, filled) = (index + 1, filled + weight)
                }
                _ => {
                    pieces.push(index..index + 1);
                    filled = weight;
                }
            }
        }
        pieces
    }
}

#[test]
fn pieces_are_bounded_and_leave_out_what_no_copy_holds() {
    let weights = Weights(vec![3, 3, 3, 9, 1, 11, 1, 1]);
    assert_eq!(weights.cut(0..8, 6, 10), [0..2, 2..3, 3..4, 4..5, 6..8]);
}

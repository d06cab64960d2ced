//! Cuts a window's work into **shares** that several members build side by side.
//!
//! A mark stands for 64 nodes or for 16,384, so a sample of the marks says how much work they are. It also says
//! whether cutting costs anything: paths that wander through one another's blocks would have each share read them all.
//! Those take an exchange, which copies their nodes once more, and so pays only for a large window.

use itertools::Itertools;
use rootline_protocol::Result;

use super::stretches::Stretch;
use super::{Crew, Job};
use crate::base::id;
use crate::skiptree::Link;

const SAMPLED_MARKS: usize = 64;
/// A node takes about as long to copy as so many bytes of its events.
const NODE_BYTES: usize = 100;
/// Each takes room in the manifest.
const MOST_SHARES: u64 = 32;
/// Smaller shares than those for so many members would be mostly waiting for the store.
const LEAST_MEMBERS: u64 = 3;

/// One node does so many shares' work in about the time that an exchange takes.
const SHARES_WORTH_AN_EXCHANGE: u64 = 12;

pub struct Division {
    pub shares: usize,
    /// About the bytes of their nodes, if they need an exchange.
    pub exchanged_bytes: Option<u64>,
}

impl Job {
    /// How to cut these `anchors` by id. Shares grow with the members, so that together they
    /// swap the manifest no more often.
    pub(super) async fn divide(&self, anchors: &[Link], run_bytes: u64, crew: &Crew) -> Result<Division> {
        let members = crew.nodes();
        let by_id = |shares| Division { shares, exchanged_bytes: None };
        // The sample is looked up again by the job that builds it, so it must be a small part.
        if anchors.len() <= 4 * SAMPLED_MARKS {
            return Ok(by_id(1));
        }
        let (settings, step) = (&self.tree.storage.settings, anchors.len().div_ceil(SAMPLED_MARKS));
        let marks = anchors.iter().step_by(step).copied().collect_vec();
        let mut sample = self.stretches(marks.clone()).await?;
        sample.retain(|stretch| marks.contains(&stretch.end));
        let passers = sample.iter().flat_map(|stretch| &stretch.known).counts();
        let (mut apart, mut all) = (0, 0);
        // Blocks compress to a quarter or so, and paths reach back past the window's start.
        let blocks: usize = sample.iter().map(|stretch| step * stretch.known.len()).sum();
        let read = ((blocks * settings.block_bytes / 4) as u64).min(2 * run_bytes);
        for stretch @ Stretch { end, known, sizes, .. } in &sample {
            // What lies above a fork is copied once for all its branches.
            let fork = known.iter().filter(|link| passers[link] > 1).max();
            let nodes = fork.map_or(stretch.depths().len(), |fork| (end.depth - fork.depth) as usize);
            let bytes = (step * nodes * (sizes.plain as usize + NODE_BYTES)) as u64;
            // It is dense, or its blocks are those of the marks that are next to it by id.
            let keeps_to_itself = nodes > 4 * settings.dense_trail as usize
                || known.iter().all(|link| Some(link) <= fork || id::same_stream(link.id, end.id));
            (apart, all) = (apart + bytes * u64::from(keeps_to_itself), all + bytes);
        }
        let share_bytes = settings.share_bytes * LEAST_MEMBERS.max(members as u64);
        let shares = all.div_ceil(share_bytes).min(MOST_SHARES) as usize;
        Ok(if 4 * apart >= 3 * all {
            by_id(shares)
        } else if members > 1 && all + read > SHARES_WORTH_AN_EXCHANGE * settings.share_bytes {
            Division {
                shares: shares.next_multiple_of(members).min(crew.seats()).min(MOST_SHARES as usize),
                exchanged_bytes: Some(all),
            }
        } else {
            by_id(1)
        })
    }
}

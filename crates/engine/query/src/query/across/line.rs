//! One path's ids, and where other nodes' paths leave it.
//!
//! A node's links are ancestors at every scale. Those down to some depth are on the line and the rest are off it, so
//! the node's path forks between the last that is on and the first that is off. If those two are not parent and
//! child, the one that is off has the same fork, and its own links narrow the gap. Nodes of one branch mostly name the
//! same link, so the lookups grow with the number of branches and not of nodes.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_macros::boxed;
use rootline_protocol::{NodeId, Result};
use rustc_hash::FxHashMap;

use super::hits::Hits;
use super::survey::Survey;
use crate::base::fault::broken_links;
use crate::query::resolve::Found;
use crate::skiptree::{Ancestry, IdRuns, Link};

const LOOKUPS_IN_FLIGHT: usize = 256;
const KNOWN_FORK_BYTES: usize = 48;

/// The depth of a node's deepest ancestor on the line, which may be the node itself.
pub type Fork = Option<u32>;

pub struct Line {
    survey: Arc<Survey>,
    /// The first node of each run of consecutive ids, from the root down.
    runs: Vec<Link>,
    pub end: Link,
    /// Only the nodes under its end matter, and all others may be said to have no fork.
    is_for_subtree: bool,
    known: Mutex<FxHashMap<NodeId, Fork>>,
}

#[derive(Clone, Copy)]
enum Answer {
    Known(Fork),
    /// The same as this ancestor's, which is off the line.
    As(Link),
}

impl Line {
    #[boxed]
    pub async fn to(survey: &Arc<Survey>, leaf: &Found, is_for_subtree: bool) -> Result<Arc<Line>> {
        let (mut depths, mut runs) = (0..leaf.link.depth + 1, Vec::new());
        while !depths.is_empty() {
            for piece in survey.last_pieces(leaf, &mut depths, None).await?.iter().rev() {
                let (ids, mut depth, before) = (piece.ids()?, piece.depths.end, runs.len());
                for run in ids.0.iter().rev() {
                    depth -= (run.end - run.start) as u32;
                    // So its size does not depend on where the pieces end.
                    runs.pop_if(|below: &mut Link| below.id == run.end);
                    runs.push(Link { depth, id: run.start });
                }
                survey.keep((runs.len() - before) * size_of::<Link>(), "ask a node with more memory")?;
                tokio::task::coop::consume_budget().await;
            }
        }
        runs.reverse();
        Ok(Arc::new(Line {
            survey: survey.clone(),
            runs,
            end: leaf.link,
            is_for_subtree,
            known: Mutex::default(),
        }))
    }

    /// `depth` must not be past its end.
    pub fn id_at(&self, depth: u32) -> NodeId {
        let run = self.runs[self.runs.partition_point(|run| run.depth <= depth) - 1];
        run.id + u64::from(depth - run.depth)
    }

    fn has(&self, node: Link) -> bool {
        node.depth <= self.end.depth && self.id_at(node.depth) == node.id
    }

    pub async fn are_under(&self, hits: &Hits) -> Result<Vec<bool>> {
        Ok(self.forks(hits).await?.into_iter().map(|fork| fork == Some(self.end.depth)).collect())
    }

    pub async fn forks(&self, hits: &Hits) -> Result<Vec<Fork>> {
        let mut answers = Vec::<Answer>::with_capacity(hits.rows.len());
        for row in 0..hits.rows.len() {
            let (node, parent) = (hits.link(row), hits.rows.parents[row]);
            let follows = row > 0 && parent == Some(hits.rows.ids[row - 1]);
            let is_parent_off =
                |answer: &Answer| !matches!(*answer, Answer::Known(fork) if fork == Some(node.depth - 1));
            answers.push(match answers.last().filter(|_| follows).copied().filter(is_parent_off) {
                _ if self.is_for_subtree && node.depth <= self.end.depth => {
                    Answer::Known((node == self.end).then_some(node.depth))
                }
                Some(answer) => answer,
                None => hits.stay(row).map(|(entry, ids)| self.narrow(&entry, &ids))?,
            });
        }
        let asked = answers
            .iter()
            .filter_map(|answer| if let Answer::As(link) = answer { Some(*link) } else { None });
        let look_up = |link: Link| async move { Result::<_>::Ok((link.id, self.fork_of(link).await?)) };
        let asked = stream::iter(asked.dedup().sorted_unstable().dedup());
        let found: FxHashMap<_, _> =
            asked.map(look_up).buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        tokio::task::coop::consume_budget().await;
        let fork = |answer| match answer {
            Answer::Known(fork) => fork,
            Answer::As(link) => found[&link.id],
        };
        Ok(answers.into_iter().map(fork).collect())
    }

    /// For the last of `ids`, the first of which has the ancestry `entry`.
    fn narrow(&self, entry: &Ancestry, ids: &IdRuns) -> Answer {
        // Those that are on the line come first.
        let (mut on, mut off) = (0, ids.len());
        while on < off {
            let middle = on.midpoint(off);
            match ids.nth(middle).is_some_and(|id| self.has(Link { depth: entry.depth + middle, id })) {
                true => on = middle + 1,
                false => off = middle,
            }
        }
        if on > 0 {
            return Answer::Known(Some(entry.depth + on - 1));
        }
        let mut links: smallvec::SmallVec<[Link; 48]> = entry.links().collect();
        links.sort_unstable();
        let (on, off) = links.split_at(links.partition_point(|&link| self.has(link)));
        let fork = on.last().map(|link| link.depth);
        match off.first() {
            Some(off) if self.is_for_subtree && off.depth <= self.end.depth => Answer::Known(None),
            Some(&off) if off.depth > fork.map_or(0, |depth| depth + 1) && fork != Some(self.end.depth) => {
                Answer::As(off)
            }
            _ => Answer::Known(fork),
        }
    }

    async fn fork_of(&self, mut link: Link) -> Result<Fork> {
        let mut passed = Vec::new();
        let fork = loop {
            if let Some(&fork) = self.known.lock().get(&link.id) {
                break fork;
            }
            let stay = self.survey.head(link.id).await?.topology.follow(link);
            let (entry, ids) = stay.ok_or_else(|| broken_links(link.id))?;
            passed.push(link.id);
            match self.narrow(&entry, &ids) {
                Answer::Known(fork) => break fork,
                Answer::As(above) => link = above,
            }
        };
        let mut known = self.known.lock();
        if known.len() * KNOWN_FORK_BYTES > self.survey.admission.most_bytes() / 2 {
            known.clear();
        }
        known.extend(passed.into_iter().map(|id| (id, fork)));
        Ok(fork)
    }
}

//! Decides "preceded by": whether a **precursor**, an event of certain kinds, comes earlier on a hit's path.
//!
//! A hit's tower cuts its path into **ranges**, each of which ends at a link. The higher the link, the more hits share
//! the range, so each range's deepest precursor is found once, through its spans, and the high ones are asked first.
//! Only a hit that none of those settles costs reads of its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use rootline_protocol::{EventFilter, Keys, NodeId, Payload, Result};

use super::census::{Census, shared_links};
use super::hits::Hits;
use super::matches::Matches;
use super::memo::Memo;
use super::survey::Survey;
use crate::base::fault::broken_links;
use crate::query::block::Wants;
use crate::query::piece::{Nodes, Piece};
use crate::query::recall::Recall;
use crate::query::resolve::Found;
use crate::query::select::Selector;
use crate::skiptree::{Ancestry, IdRuns, Link};

const PIECES_IN_FLIGHT: usize = 16;

pub struct Precursors {
    survey: Arc<Survey>,
    pub selector: Arc<Selector>,
    /// Of the hits.
    subjects: Arc<Selector>,
    /// The kinds of both.
    kinds: Option<BTreeSet<String>>,
    pub within: Option<u32>,
    pub census: Option<Census>,
    /// The deepest in a range, by its last node and its first depth.
    ranges: Memo<(NodeId, u32), Option<u32>>,
    spans: Matches,
    blocks: Memo<Range<NodeId>, Arc<InBlock>>,
}

/// A block's ids, and those that have a precursor.
struct InBlock {
    ids: Range<NodeId>,
    found: Vec<NodeId>,
}

/// Neighbouring hits ask for the same block, which a full memo would forget between them.
type LastBlock = Mutex<Option<Arc<InBlock>>>;

impl Precursors {
    pub fn new(
        survey: &Arc<Survey>,
        filter: EventFilter,
        within: Option<u32>,
        subjects: &EventFilter,
        conditions: usize,
    ) -> Self {
        // A question has one of these for each condition, each with three memos.
        let spare_bytes = survey.begin_to_recall().map_or(0, |_| Recall::SPARE_BYTES / 2);
        let memo_bytes = (survey.admission.most_bytes() + spare_bytes) / 3 / conditions.div_ceil(2);
        let selector = Arc::new(Selector::new(filter, true).with_keys(Keys::None));
        Precursors {
            survey: survey.clone(),
            kinds: subjects.kinds.as_ref().zip(selector.filter.kinds.as_ref()).map(|(a, b)| a | b),
            subjects: Arc::new(Selector::new(subjects.clone(), true)),
            within,
            census: None,
            ranges: Memo::new(memo_bytes, |_| 0),
            spans: Matches::new(survey, &selector, memo_bytes),
            blocks: Memo::new(memo_bytes, |block| size_of::<InBlock>() + size_of_val(&block.found[..])),
            selector,
        }
    }

    /// For each of these rows, how many of its events come before the first that is preceded.
    pub async fn events_not_preceded(
        &self,
        hits: &Hits,
        rows: &[usize],
        in_flight: usize,
    ) -> Result<Vec<usize>> {
        let last_block = &LastBlock::default();
        let counts = stream::iter(rows.iter().copied()).map(|row| self.by_ancestors(hits, row, last_block));
        let counts: Vec<_> = counts.buffered(in_flight).try_collect().await?;
        let undecided = rows.iter().zip(&counts).filter(|(_, count)| count.is_none());
        let ids = undecided.map(|(&row, _)| hits.rows.ids[row]).collect_vec();
        let block_nodes = self.survey.tree.storage.settings.block_nodes as u64;
        let neighbours =
            ids.chunk_by(|a, b| a / block_nodes == b / block_nodes).map(<[_]>::to_vec).collect_vec();
        let own = stream::iter(neighbours).map(|ids| self.by_own_events(ids)).buffered(in_flight);
        let mut own = own.try_concat().await?.into_iter();
        Ok(counts.into_iter().filter_map(|count| count.or_else(|| own.next())).collect())
    }

    /// The same for one hit. `None` if the first precursor is in its own node.
    async fn by_ancestors(&self, hits: &Hits, row: usize, last_block: &LastBlock) -> Result<Option<usize>> {
        tokio::task::coop::consume_budget().await;
        let (node, (entry, ids)) = (hits.link(row), hits.stay(row)?);
        let first = self.within.map_or(0, |within| node.depth.saturating_sub(within));
        let stay = ids.slice(first.saturating_sub(entry.depth)..ids.len());
        if entry.depth > first && self.is_above(node, entry, first).await? {
            return Ok(Some(0));
        }
        Ok(match self.in_stay(&stay, last_block).await? {
            None => Some(usize::MAX),
            Some((first, _)) => (first + 1 < stay.len()).then_some(0),
        })
    }

    /// The same for such nodes, which are in order. Each block is decoded once.
    async fn by_own_events(&self, ids: Vec<NodeId>) -> Result<Vec<usize>> {
        let mut counts = Vec::new();
        while let Some(&first) = ids.get(counts.len()) {
            let block = self.survey.head(first).await?.ids();
            let inside = IdRuns(among(&ids, &(first..block.end)).iter().map(|&id| id..id + 1).collect());
            let own =
                self.survey.payloads(&inside, Wants { kinds: self.kinds.as_ref(), keys: Keys::None }).await?;
            let (theirs, subjects, bytes) = (self.selector.clone(), self.subjects.clone(), own.byte_len());
            let count = move || {
                let in_node = |payload: Payload| {
                    let events = payload.raw_events().take_while_inclusive(|event| !theirs.matches(event));
                    events.filter(|event| subjects.matches(event)).count()
                };
                own.iter().map(in_node).collect_vec()
            };
            counts.extend(self.subjects.compute(&self.survey.queries.runtime, bytes, count).await);
        }
        Ok(counts)
    }

    /// Whether there is one among the ancestors of `entry` from the depth `first` on. `node` is below them.
    async fn is_above(&self, node: Link, entry: Ancestry, first: u32) -> Result<bool> {
        let is_listed = |census: &Census| {
            entry.links().any(|link| link.depth >= first && census.listed.ids.binary_search(&link.id).is_ok())
        };
        if self.census.as_ref().is_some_and(is_listed) {
            return Ok(true);
        }
        let (tower, stored) = (self.whole(entry).await?.tower, self.survey.tree.stored_levels());
        let ends = shared_links(&tower, stored).chain(tower.last().copied()).dedup();
        // A range that begins above `first` is cut where the ranges of nearby hits are cut too.
        let top =
            self.within.map_or(0, |within| first - first % within.clamp(1, 1 << 30).next_power_of_two());
        let (mut above, mut ranges) = (None::<Link>, Vec::new());
        for end in ends {
            let start = above.map_or(0, |above| above.depth + 1);
            let may_have =
                |census: &Census| census.listed.may_be_at(above, &(start.max(first)..end.depth + 1));
            if end.depth >= first && self.census.as_ref().is_none_or(may_have) {
                ranges.push((above.is_some(), stored.highest(end.id), end, start.max(top)));
            }
            above = Some(end);
        }
        for alike in ranges.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let deepest = |&(_, _, end, start): &(_, _, Link, u32)| {
                self.ranges.get((end.id, start), move || self.deepest(node, start..end.depth + 1))
            };
            if try_join_all(alike.iter().map(deepest).collect_vec())
                .await?
                .into_iter()
                .any(|depth| depth >= Some(first))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn whole(&self, mut ancestry: Ancestry) -> Result<Ancestry> {
        let (levels, mut thin) = (self.survey.tree.levels(), Vec::new());
        while let Some(base) = ancestry.base() {
            let of_base = self.survey.head(base).await?.topology.ancestry(base, levels);
            thin.push(std::mem::replace(&mut ancestry, of_base.ok_or_else(|| broken_links(base))?));
        }
        Ok(thin.into_iter().rfold(ancestry, |base, mut thin| {
            thin.complete(&base, levels);
            thin
        }))
    }

    /// At these depths of the path to `node`.
    async fn deepest(&self, node: Link, mut depths: Range<u32>) -> Result<Option<u32>> {
        let leaf = Found { link: node, head: self.survey.head(node.id).await? };
        while !depths.is_empty() {
            let pieces = self.survey.last_pieces(&leaf, &mut depths, None).await?;
            let in_pieces = stream::iter(pieces.into_iter().rev()).map(|piece| self.deepest_in(piece));
            let mut in_pieces = in_pieces.buffered(PIECES_IN_FLIGHT);
            while let Some(deepest) = in_pieces.try_next().await? {
                if deepest.is_some() {
                    return Ok(deepest);
                }
            }
        }
        Ok(None)
    }

    async fn deepest_in(&self, piece: Piece) -> Result<Option<u32>> {
        if !matches!(piece.nodes, Nodes::Stay { .. }) {
            return Ok(self.spans.last(&piece, 1).await?.map(|(depth, _)| depth));
        }
        let positions = self.in_stay(&piece.ids()?, &LastBlock::default()).await?;
        Ok(positions.map(|(_, last)| piece.depths.start + last))
    }

    /// The positions of the first and the last node that has one.
    async fn in_stay(&self, stay: &IdRuns, last_block: &LastBlock) -> Result<Option<(u32, u32)>> {
        let (census, mut position, mut found) = (self.census.as_ref(), 0, None::<(u32, u32)>);
        for mut ids in stay.0.iter().cloned() {
            while !ids.is_empty() {
                let block;
                let (listed, end) = match &census {
                    Some(census) => (&census.listed.ids, ids.end),
                    None => {
                        block = self.block_around(ids.start, last_block).await?;
                        (&block.found, ids.end.min(block.ids.end))
                    }
                };
                let (inside, at) =
                    (among(listed, &(ids.start..end)), |id| position + (id - ids.start) as u32);
                if let Some((&first, &last)) = inside.first().zip(inside.last()) {
                    found = Some((found.map_or(at(first), |(first, _)| first), at(last)));
                }
                (position, ids.start) = (at(end), end);
            }
        }
        Ok(found)
    }

    async fn block_around(&self, id: NodeId, last_block: &LastBlock) -> Result<Arc<InBlock>> {
        if let Some(block) = last_block.lock().clone().filter(|block| block.ids.contains(&id)) {
            return Ok(block);
        }
        let ids = self.survey.head(id).await?.ids();
        let block = self.blocks.get(ids.clone(), || self.in_block(ids)).await?;
        Ok(last_block.lock().insert(block).clone())
    }

    async fn in_block(&self, ids: Range<NodeId>) -> Result<Arc<InBlock>> {
        let block = IdRuns(std::iter::once(ids.clone()).collect());
        let payloads = self.survey.payloads(&block, self.selector.wants()).await?;
        let (selector, bytes) = (self.selector.clone(), payloads.byte_len());
        let find = move || {
            let found = ids.clone().zip(payloads.iter()).filter(|(_, payload)| selector.keeps(*payload));
            Arc::new(InBlock { found: found.map(|(id, _)| id).collect(), ids })
        };
        Ok(self.survey.queries.runtime.compute(bytes, find).await)
    }
}

/// `listed` is in order.
fn among<'a>(listed: &'a [NodeId], ids: &Range<NodeId>) -> &'a [NodeId] {
    &listed[listed.partition_point(|&id| id < ids.start)..listed.partition_point(|&id| id < ids.end)]
}

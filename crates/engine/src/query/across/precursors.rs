//! Decides "preceded by": whether a **precursor**, an event of certain kinds, comes earlier on a hit's path.
//!
//! A hit's tower cuts its path into **ranges**, each of which ends at a link. The higher the link, the more hits share
//! the range, so each range's deepest precursor is found once, through its spans, and the high ones are asked first.
//! Only a hit that none of those settles costs reads of its own.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{EventFilter, Keys, NodeId, Result};

use super::census::{Census, shared_links};
use super::hits::Hits;
use super::memo::Memo;
use super::pieces::ids_of;
use super::survey::Survey;
use crate::base::fault::broken_links;
use crate::levels::SpanName;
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
    /// The depths of all in a span, and the ids of all in a block.
    spans: Memo<SpanName, Arc<[u32]>>,
    blocks: Memo<Range<NodeId>, Arc<[NodeId]>>,
}

impl Precursors {
    pub fn new(
        survey: &Arc<Survey>,
        filter: EventFilter,
        within: Option<u32>,
        subjects: &EventFilter,
    ) -> Self {
        // A question has up to two of these, each with three memos.
        let spare_bytes = survey.begin_to_recall().map_or(0, |_| Recall::SPARE_BYTES / 2);
        let memo_bytes = (survey.admission.most_bytes() + spare_bytes) / 3;
        Precursors {
            survey: survey.clone(),
            kinds: subjects.kinds.as_ref().zip(filter.kinds.as_ref()).map(|(a, b)| a | b),
            selector: Arc::new(Selector::new(filter, true).with_keys(Keys::None)),
            subjects: Arc::new(Selector::new(subjects.clone(), true)),
            within,
            census: None,
            ranges: Memo::new(memo_bytes, |_| 0),
            spans: Memo::new(memo_bytes, |depths| size_of_val(&depths[..])),
            blocks: Memo::new(memo_bytes, |ids| size_of_val(&ids[..])),
        }
    }

    /// How many of a hit's events come before the first that is preceded.
    pub async fn events_not_preceded(&self, hits: &Hits, row: usize) -> Result<usize> {
        tokio::task::coop::consume_budget().await;
        let (node, (entry, ids)) = (hits.link(row), hits.stay(row)?);
        let first = self.within.map_or(0, |within| node.depth.saturating_sub(within));
        let stay = ids.slice(first.saturating_sub(entry.depth)..ids.len());
        if entry.depth > first && self.is_above(node, entry, first).await? {
            return Ok(0);
        }
        match self.in_stay(&stay).await?.first() {
            None => Ok(usize::MAX),
            Some(&position) if position + 1 < stay.len() => Ok(0),
            Some(_) => {
                let own = self
                    .survey
                    .payloads(
                        &stay.slice(stay.len() - 1..stay.len()),
                        Wants { kinds: self.kinds.as_ref(), keys: Keys::None },
                    )
                    .await?;
                let (theirs, subjects, bytes) =
                    (self.selector.clone(), self.subjects.clone(), own.byte_len());
                let count = move || {
                    let events = own.get(0).raw_events().take_while_inclusive(|event| !theirs.matches(event));
                    events.filter(|event| subjects.matches(event)).count()
                };
                Ok(self.subjects.compute(&self.survey.queries.runtime, bytes, count).await)
            }
        }
    }

    /// Whether there is one among the ancestors of `entry` from the depth `first` on. `node` is below them.
    async fn is_above(&self, node: Link, entry: Ancestry, first: u32) -> Result<bool> {
        let is_one = |link: Link| {
            link.depth >= first
                && self.census.iter().any(|census| !census.among(&(link.id..link.id + 1)).is_empty())
        };
        if entry.links().any(is_one) {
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
            let may_have = |census: &Census| census.may_be_at(above, &(start.max(first)..end.depth + 1));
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
        let Nodes::Span(span) = &piece.nodes else {
            return Ok(self
                .in_stay(&ids_of(&piece)?)
                .await?
                .last()
                .map(|position| piece.depths.start + position));
        };
        let read = || async {
            let whole = Piece { depths: span.head.depths(), nodes: piece.nodes.clone() };
            Ok(self.survey.rows_of(&whole, &self.selector).boxed().await?.depths.into())
        };
        let depths = self.spans.get(span.name, read).await?;
        let deepest = depths[..depths.partition_point(|&depth| depth < piece.depths.end)].last();
        Ok(deepest.copied().filter(|&depth| depth >= piece.depths.start))
    }

    /// The positions of the nodes that have one.
    async fn in_stay(&self, stay: &IdRuns) -> Result<Vec<u32>> {
        let (Some(first), Some(last)) = (stay.0.first(), stay.0.last()) else { return Ok(Vec::new()) };
        let (mut ids, mut found) = (first.start..last.end, Vec::new());
        match &self.census {
            Some(census) => found.extend_from_slice(census.among(&ids)),
            None => {
                while !ids.is_empty() {
                    let block = self.survey.head(ids.start).await?.ids();
                    found.extend_from_slice(
                        &self.blocks.get(block.clone(), || self.in_block(block.clone())).await?,
                    );
                    ids.start = block.end;
                }
                found.sort_unstable();
            }
        }
        let has_one = |(_, id): &(u32, NodeId)| found.binary_search(id).is_ok();
        Ok((0..).zip(stay.iter()).filter(has_one).map(|(position, _)| position).collect())
    }

    async fn in_block(&self, ids: Range<NodeId>) -> Result<Arc<[NodeId]>> {
        let block = IdRuns(std::iter::once(ids.clone()).collect());
        let payloads = self.survey.payloads(&block, self.selector.wants()).await?;
        Ok(ids
            .zip(payloads.iter())
            .filter(|(_, payload)| self.selector.keeps(*payload))
            .map(|(id, _)| id)
            .collect())
    }
}

//! Applies a selection to hits, and runs a scan of a whole snapshot through it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use rangemap::RangeSet;
use rootline_protocol::{
    Code, EventFilter, Keys, NodeId, RawEvent, Result, Rules, Selection, Signature, limits,
};
use tokio::sync::OnceCell;

use super::census::{self, Census};
use super::counts::Counter;
use super::descendants::{Walked, walk};
use super::hits::Hits;
use super::line::Line;
use super::precursors::Precursors;
use super::scan::{Scan, Wanted};
use super::sources::{blocks_with, events_of};
use super::survey::Survey;
use crate::base::Trace;
use crate::catalog::Snapshot;
use crate::lsm::View;
use crate::project;
use crate::query::resolve::{Found, find};
use crate::query::select::Selector;

const BLOCKS_IN_FLIGHT: usize = 64;
const HITS_IN_FLIGHT: usize = 256;
const READS_IN_FLIGHT: usize = 128;
/// The heads of this many files stay in the cache together.
const CACHED_FILES: usize = 32;
/// Reading a hit's own blocks costs about as much as scanning this many events for a census.
const CENSUS_EVENTS_PER_HIT: u64 = 256;

pub struct Sieve {
    survey: Arc<Survey>,
    filter: EventFilter,
    under: Option<Found>,
    bug: Option<(Signature, Rules)>,
    subtree: OnceCell<Subtree>,
    /// With whether an event must be preceded by them, or must not.
    precursors: Vec<(Precursors, bool)>,
    /// Takes the blocks that it can count by their heads.
    pub counter: Option<Arc<Counter>>,
}

/// What tells the nodes under the selection's from the others.
enum Subtree {
    /// It is small, and these are all of them.
    Walked(RangeSet<NodeId>),
    EndOf(Arc<Line>),
}

impl Sieve {
    pub async fn new(survey: &Arc<Survey>, filter: &EventFilter, selection: &Selection) -> Result<Sieve> {
        let conditions = selection.conditions();
        let precursors = conditions.iter().map(|condition| {
            (
                Precursors::new(survey, condition.filter(), selection.within, filter, conditions.len()),
                condition.is_wanted,
            )
        });
        let precursors = precursors.collect();
        let under = match selection.under {
            Some(top) => Some(find(&survey.tree, top, &Trace::default()).await?),
            None => None,
        };
        let bug = match selection.signature {
            Some(signature) => Some((signature, project::rules(&survey.tree).await?)),
            None => None,
        };
        Ok(Sieve {
            bug,
            survey: survey.clone(),
            filter: filter.clone(),
            under,
            subtree: OnceCell::new(),
            precursors,
            counter: None,
        })
    }

    /// The snapshot holds the node that the selection is under.
    pub async fn with_snapshot(
        survey: &Arc<Survey>,
        filter: &EventFilter,
        selection: &Selection,
    ) -> Result<(Snapshot, Sieve)> {
        let sieve = Sieve::new(survey, filter, selection).await?;
        Ok((survey.tree.snapshot(&Trace::default()).await?, sieve))
    }

    /// Hands all the selected events of a snapshot to `take`, in no order.
    pub async fn run<T, F>(
        mut self,
        snapshot: &Snapshot,
        take: impl Fn(Vec<Hits>) -> F + Clone + Send + Sync + 'static,
    ) -> Result<BoxStream<'static, Result<T>>>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (survey, kinds) = (self.survey.clone(), self.filter.kinds.clone());
        let events = events_of(&snapshot.views, kinds.as_ref());
        let named = self.blocks_under(&snapshot.views).await?;
        if named.is_none() && events > limits::COUNTED_EVENTS {
            let most = limits::COUNTED_EVENTS;
            let message = format!(
                "the tree has {events} events of these kinds, and one call goes through {most} at most; name rarer kinds, or export the tree"
            );
            return Err(Code::TooLarge.error(message));
        }
        self.prepare().await?;
        for (precursors, _) in &mut self.precursors {
            let filter = precursors.selector.filter.clone();
            let theirs = events_of(&snapshot.views, filter.kinds.as_ref());
            let may_be_few = filter.contains.is_some() || theirs <= census::MOST_NODES as u64;
            if named.is_none() && may_be_few && theirs <= events.saturating_mul(CENSUS_EVENTS_PER_HIT) {
                precursors.census = Census::take(&survey, snapshot, &filter).await?;
            }
        }
        let wanted = self.counter.take().map_or(Wanted::All, Wanted::NotCountedBy);
        let scan = Scan::new(&survey, Selector::new(self.filter.clone(), true).with_keys(Keys::None), wanted);
        let (sources, sieve) = (blocks_with(&survey, snapshot, kinds.as_ref(), named), Arc::new(self));
        // What lies far above a hit is shared with others, but a near precursor must be sought for each.
        let looks_near = sieve.precursors.iter().any(|(precursors, _)| precursors.within.is_some());
        scan.caches_heads.store(looks_near, Relaxed);
        Ok(scan.run(sources, if looks_near { CACHED_FILES } else { READS_IN_FLIGHT }, move |hits| {
            let (sieve, take) = (sieve.clone(), take.clone());
            async move { take(sieve.keep(hits).await?).await }
        }))
    }

    /// Names the blocks of the selection's subtree, if it has one and that is the shorter way.
    pub async fn blocks_under(&self, views: &[Arc<View>]) -> Result<Option<Vec<NodeId>>> {
        let (top, kinds) = (self.under.as_ref().map(|top| top.link.id), self.filter.kinds.as_ref());
        let walked = walk(&self.survey, views, top, events_of(views, kinds)).await?;
        Ok(walked.map(|Walked { nodes, blocks }| {
            let _either_will_do = self.subtree.set(Subtree::Walked(nodes));
            blocks
        }))
    }

    /// To be called after [`Self::blocks_under`], and before a scan whose tasks hold memory while they sift.
    pub async fn prepare(&self) -> Result<()> {
        self.subtree().await.map(drop)
    }

    async fn subtree(&self) -> Result<Option<&Subtree>> {
        let Some(top) = &self.under else { return Ok(None) };
        let resolve = || Line::to(&self.survey, top, true).map_ok(Subtree::EndOf).boxed();
        self.subtree.get_or_try_init(resolve).await.map(Some)
    }

    pub async fn keep(&self, found: Vec<Hits>) -> Result<Vec<Hits>> {
        found.iter().filter_map(Hits::head).for_each(|head| self.survey.keep_head(head));
        // Whole nodes first, since the precursors go by the positions of a node's events.
        let found = if self.precursors.is_empty() { found } else { self.of_bug(found, true).await };
        let hits_in_flight = HITS_IN_FLIGHT.div_ceil(found.len().clamp(1, BLOCKS_IN_FLIGHT));
        let kept = stream::iter(found).map(|hits| self.keep_among(hits, hits_in_flight));
        Ok(self.of_bug(kept.buffer_unordered(BLOCKS_IN_FLIGHT).try_collect().await?, false).await)
    }

    async fn of_bug(&self, mut found: Vec<Hits>, keeps_whole_nodes: bool) -> Vec<Hits> {
        let Some((signature, rules)) = self.bug.clone() else { return found };
        let keep = move || {
            let is_of_bug =
                |event: &RawEvent| Signature::of(&rules.text_of_crash(event.kind, event.body)) == signature;
            for hits in &mut found {
                hits.rewrite(|_, payload, payloads| {
                    if payload.raw_events().any(|event| is_of_bug(&event)) {
                        payloads.push_filtered(payload, |event| keeps_whole_nodes || is_of_bug(event));
                    }
                });
            }
            found
        };
        self.survey.queries.runtime.compute(usize::MAX, keep).await
    }

    async fn keep_among(&self, mut hits: Hits, in_flight: usize) -> Result<Hits> {
        if let Some(subtree) = self.subtree().await? {
            let are_under = match subtree {
                Subtree::Walked(nodes) => hits.rows.ids.iter().map(|id| nodes.contains(id)).collect(),
                Subtree::EndOf(line) => line.are_under(&hits).await?,
            };
            hits.retain(|row| are_under[row]);
        }
        if self.precursors.is_empty() {
            return Ok(hits);
        }
        // The positions of each hit's events that stay.
        let mut kept = vec![0..usize::MAX; hits.rows.len()];
        for (precursors, is_wanted) in &self.precursors {
            let rows = kept.iter().positions(|kept| !kept.is_empty()).collect_vec();
            for (&row, first) in
                rows.iter().zip(precursors.events_not_preceded(&hits, &rows, in_flight).await?)
            {
                let Range { start, end } = kept[row];
                kept[row] = if *is_wanted { start.max(first)..end } else { start..end.min(first) };
            }
        }
        hits.rewrite(|row, payload, payloads| {
            let mut stays = (0..payload.raw_events().count()).map(|event| kept[row].contains(&event));
            if stays.clone().contains(&true) {
                payloads.push_filtered(payload, |_| stays.next() == Some(true));
            }
        });
        Ok(hits)
    }
}

/// What tells the nodes under `top` from the others.
pub async fn subtree(survey: &Arc<Survey>, top: Option<NodeId>) -> Result<Option<Arc<Line>>> {
    let Some(top) = top else { return Ok(None) };
    Line::to(survey, &find(&survey.tree, top, &Trace::default()).await?, true).await.map(Some)
}

//! Applies a selection to hits, and runs scans through it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use rangemap::RangeSet;
use rootline_protocol::{EventFilter, Keys, Naming, NodeId, RawEvent, Result, Rules, Selection, Signature};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::census::{self, Census, Listed};
use super::descendants::{Walked, walk};
use super::hits::Hits;
use super::line::Line;
use super::precursors::Precursors;
use super::scan::{Scan, Wanted};
use super::sources::events_of;
use super::spread::Work;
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
    pub survey: Arc<Survey>,
    pub filter: EventFilter,
    pub selection: Selection,
    under: Option<Found>,
    bug: Option<(Signature, Rules)>,
    subtree: OnceCell<Subtree>,
    /// With whether an event must be preceded by them, or must not.
    precursors: Vec<(Precursors, bool)>,
}

/// What another node needs to sift alike.
#[derive(Serialize, Deserialize)]
pub struct Sifting {
    pub filter: EventFilter,
    selection: Selection,
    /// The project's may change while the question runs.
    naming: Option<Naming>,
    /// For each condition.
    censuses: Vec<Option<Arc<Listed>>>,
}

impl Sifting {
    pub fn bytes(&self) -> usize {
        self.censuses.iter().flatten().map(|listed| listed.bytes()).sum()
    }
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
            selection: selection.clone(),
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

    /// One that is ready, and keeps what another node's does.
    pub async fn like(survey: &Arc<Survey>, sifting: &Sifting) -> Result<Arc<Sieve>> {
        let mut sieve = Sieve::new(survey, &sifting.filter, &sifting.selection).await?;
        if let Some(((_, rules), naming)) = sieve.bug.as_mut().zip(sifting.naming.as_ref())
            && rules.naming() != naming
        {
            *rules = project::compile(&survey.queries.runtime, naming.clone()).await?;
        }
        for ((precursors, _), listed) in sieve.precursors.iter_mut().zip(&sifting.censuses) {
            precursors.census = listed.clone().and_then(|listed| Census::of(survey, listed));
        }
        sieve.prepare().await?;
        Ok(Arc::new(sieve))
    }

    pub fn sifting(&self) -> Sifting {
        let listed = |(precursors, _): &(Precursors, _)| Some(precursors.census.as_ref()?.listed.clone());
        Sifting {
            filter: self.filter.clone(),
            selection: self.selection.clone(),
            naming: self.bug.as_ref().map(|(_, rules)| rules.naming().clone()),
            censuses: self.precursors.iter().map(listed).collect(),
        }
    }

    /// Gets ready for all of a snapshot. Gives [`Self::blocks_under`] too.
    pub async fn ready_for(mut self, snapshot: &Snapshot) -> Result<(Arc<Sieve>, Option<Vec<NodeId>>)> {
        let events = events_of(&snapshot.views, self.filter.kinds.as_ref());
        let named = self.blocks_under(&snapshot.views).await?;
        self.prepare().await?;
        for (precursors, _) in &mut self.precursors {
            let filter = precursors.selector.filter.clone();
            let theirs = events_of(&snapshot.views, filter.kinds.as_ref());
            let may_be_few = filter.contains.is_some() || theirs <= census::MOST_NODES as u64;
            if named.is_none() && may_be_few && theirs <= events.saturating_mul(CENSUS_EVENTS_PER_HIT) {
                precursors.census = Census::take(&self.survey, snapshot, &filter).await?;
            }
        }
        Ok((Arc::new(self), named))
    }

    /// Whether a hit may cost it reads.
    pub fn looks_at_paths(&self) -> bool {
        self.under.is_some() || !self.precursors.is_empty()
    }

    /// What lies far above a hit is shared with others, but a near precursor must be sought for each.
    fn looks_near(&self) -> bool {
        self.precursors.iter().any(|(precursors, _)| precursors.within.is_some())
    }

    /// For the events that pass the filter.
    pub fn scan(&self, keys: Keys, wanted: Wanted) -> Arc<Scan> {
        let scan = Scan::new(&self.survey, Selector::new(self.filter.clone(), true).with_keys(keys), wanted);
        scan.caches_heads.store(self.looks_near(), Relaxed);
        scan
    }

    /// Hands the selected events of such a scan to `take`, in no order.
    pub fn work<T, F>(
        self: &Arc<Self>,
        scan: Arc<Scan>,
        take: impl Fn(Vec<Hits>) -> F + Clone + Send + Sync + 'static,
    ) -> Work<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (sieve, in_flight) =
            (self.clone(), if self.looks_near() { CACHED_FILES } else { READS_IN_FLIGHT });
        let sift = move |hits| {
            let (sieve, take) = (sieve.clone(), take.clone());
            async move { take(sieve.keep(hits).await?).await }
        };
        Arc::new(move |sources, scans| scan.run(sources, in_flight / scans, sift.clone()))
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

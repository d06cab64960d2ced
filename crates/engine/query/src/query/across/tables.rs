//! The tables that SQL reads, as scans of one snapshot.
//!
//! A scan is one stream, which reads side by side and only a little ahead of its consumer. A large one is spread
//! over the query nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Ready, ready};
use futures::stream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use rootline_macros::boxed;
use rootline_protocol::sql::{self, Caveats, Column, Finding, FoundNode, FoundWriter, Table, Within};
use rootline_protocol::{Code, Error, EventFilter, Format, Keys, NodeId, Result, Rows, Selection};
use tokio::task::unconstrained;

use super::hits::Hits;
use super::nearest::nearest_ancestors;
use super::scan::{Scan, Wanted};
use super::sieve::Sieve;
use super::sources::{Candidates, blocks_with};
use super::spread::{Job, Outputs, Work, spread};
use super::survey::Survey;
use crate::admission::{Admission, Need};
use crate::base::Trace;
use crate::catalog::{Cut, Snapshot, Tree};
use crate::format::stamps::Stamp;
use crate::query::resolve::{self, find, unknown_node};
use crate::query::select::Selector;
use crate::query::{Queries, kinds};

const HEADS_IN_FLIGHT: usize = 256;

/// Each item is an encoded [`sql::Found`].
type Findings = Outputs<Bytes>;

/// Takes a scan's steps on the findings of one part. All its work stops when it is dropped.
pub type Reduce = Box<dyn Fn(Findings) -> Outputs<Bytes> + Send + Sync>;

/// For a scan that has steps, with so many bytes of memory.
pub type StartReducing = Box<dyn Fn(&sql::Scan, u64) -> Result<Reduce> + Send + Sync>;

pub struct Tables {
    queries: Arc<Queries>,
    tree: Arc<Tree>,
    snapshot: Snapshot,
    admission: Arc<Admission>,
}

/// What a scan of a table asks of each node.
struct Reading {
    scan: sql::Scan,
    filter: EventFilter,
    /// `seq` counts all of a node's events, which digests and excerpts do not have. So whole nodes are read, and this
    /// keeps those that match.
    of_whole_nodes: Option<Selector>,
}

impl Tables {
    pub(super) fn new(
        queries: &Arc<Queries>,
        tree: Arc<Tree>,
        snapshot: Snapshot,
        admission: &Arc<Admission>,
    ) -> Self {
        Tables { queries: queries.clone(), tree, snapshot, admission: admission.clone() }
    }

    /// Each node that has rows comes once, in no order.
    #[boxed]
    pub async fn scan(&self, scan: sql::Scan) -> Result<(Caveats, Outputs<Finding>)> {
        let (survey, caveats) = (self.survey().await, self.caveats(&scan).await?);
        // It asks only which kinds are unknown, and no pruning can take a row from it.
        if scan.within == Within::Tree && scan.hints.ids.as_ref().is_some_and(|ids| ids.is_empty()) {
            return Ok((Caveats { thinned: false, ..caveats }, stream::empty().boxed()));
        }
        if let Some(totals) = self.totals(&scan) {
            return Ok((caveats, stream::iter([Ok(Finding::Totals(totals))]).boxed()));
        }
        let reading = Arc::new(Reading::of(scan));
        let findings = match reading.scan.within {
            Within::Tree => self.in_blocks(survey, reading).await?,
            Within::Under(top) => {
                self.node(top).await?;
                self.in_blocks(survey, reading).await?
            }
            Within::PathTo(leaf) => {
                self.on_path(survey, reading, self.node(leaf).await?).await?.map_ok(Finding::Rows).boxed()
            }
        };
        Ok((caveats, findings))
    }

    /// For each of `ids`, which are distinct and in order, the index of its nearest ancestor among them.
    #[boxed]
    pub async fn ancestors(&self, ids: Vec<NodeId>) -> Result<Vec<Option<u32>>> {
        nearest_ancestors(&self.survey().await, &self.snapshot, ids.into()).await
    }

    async fn survey(&self) -> Arc<Survey> {
        self.admission.enter().await;
        Survey::stream_within(&self.admission, &self.queries, self.tree.clone())
    }

    async fn caveats(&self, scan: &sql::Scan) -> Result<Caveats> {
        let Tables { queries, tree, snapshot, admission } = self;
        let (kinds, trace) = (scan.kinds.clone().unwrap_or_default(), &Trace::default());
        Ok(Caveats {
            // A pruning keeps or removes whole paths.
            thinned: !matches!(scan.within, Within::PathTo(_))
                && tree.is_thinned(scan.kinds.as_ref()).await?,
            unknown_kinds: kinds::unknown_in(queries, admission, tree, &snapshot.views, &kinds, trace)
                .await?,
        })
    }

    /// For a scan that only counts all nodes, or all events of some kinds, unless the tree has very many kinds.
    fn totals(&self, scan: &sql::Scan) -> Option<Vec<(String, u64)>> {
        let sql::Hints { only_counts: true, ids: None, contains: None, times: None, .. } = scan.hints else {
            return None;
        };
        (scan.within == Within::Tree).then_some(())?;
        if scan.table == Table::Nodes {
            return Some(vec![(String::new(), self.snapshot.nodes)]);
        }
        let mut totals = BTreeMap::<_, u64>::new();
        for view in &self.snapshot.views {
            let end = self.snapshot.cut.end(view.key.number);
            (view.tallies_have_all_kinds() && view.manifest.floor <= end).then_some(())?;
            let slots =
                view.tail.iter().filter(|slot| slot.header.number < end).map(|slot| &slot.header.tally);
            for (kind, events) in slots.chain([&view.manifest.tally]).flat_map(|tally| &tally.kinds) {
                *totals.entry(kind).or_default() += events;
            }
        }
        totals.retain(|kind, events| {
            *events > 0 && scan.kinds.as_ref().is_none_or(|kinds| kinds.contains(*kind))
        });
        Some(totals.into_iter().map(|(kind, events)| (kind.clone(), events)).collect())
    }

    /// Refuses one that was committed after the snapshot too.
    async fn node(&self, id: NodeId) -> Result<resolve::Found> {
        let found = find(&self.tree, id, &Trace::default()).await?;
        let regions = self.snapshot.cut.regions_since(&Cut::default(), &self.tree);
        let (files, _) = Candidates::new(&*self.survey().await, regions, None).blocks(&[id], 0).await?;
        for blocks in files {
            if blocks.heads().await?.into_iter().any(|block| block.only(&[id]).is_some()) {
                return Ok(found);
            }
        }
        Err(unknown_node(&self.tree, id))
    }

    /// Those of these ids that are nodes.
    async fn existing(&self, ids: Vec<NodeId>) -> Result<Vec<NodeId>> {
        let look_up = async |id| match find(&self.tree, id, &Trace::default()).await {
            Err(error) if matches!(error.code, Code::UnknownNode | Code::Removed) => Ok(Vec::new()),
            found => found.map(|_| vec![id]),
        };
        stream::iter(ids).map(look_up).buffered(HEADS_IN_FLIGHT).boxed().try_concat().await
    }

    async fn in_blocks(&self, survey: Arc<Survey>, reading: Arc<Reading>) -> Result<Outputs<Finding>> {
        let sieve = reading.sieve(&survey).await?;
        let named = match &reading.scan.hints.ids {
            Some(ids) => Some(self.existing(ids.iter().copied().collect()).await?),
            None => sieve.blocks_under(&self.snapshot.views).await?,
        };
        let (scan, work) = (&reading.scan, reading.clone().sifted_work(sieve).await?);
        let work: Work<_> =
            Arc::new(move |sources, scans| work(sources, scans).map_ok(Finding::Rows).boxed());
        let of_helper = if scan.steps.is_some() { Finding::Reduced } else { Finding::Rows };
        let (blocks, job) = ((scan.kinds.as_ref(), named), || Job::Table(scan.clone()));
        spread(&survey, &self.snapshot, blocks, job, work, move |sent| Ok(of_helper(sent))).await
    }

    async fn on_path(
        &self,
        survey: Arc<Survey>,
        reading: Arc<Reading>,
        leaf: resolve::Found,
    ) -> Result<Findings> {
        let (ahead, for_pieces, leaf) = (survey.parts_ahead(Format::Arrow), survey.clone(), Arc::new(leaf));
        let depths = 0..leaf.link.depth + 1;
        let next = move |mut depths: Range<u32>| {
            let (survey, leaf) = (for_pieces.clone(), leaf.clone());
            // A task of its own, so that a consumer that pauses leaves no read half done.
            for_pieces.queries.runtime.spawn_child(async move {
                if depths.is_empty() {
                    return Result::<_>::Ok(None);
                }
                let pieces = survey.last_pieces(&leaf, &mut depths, None).await?;
                Ok(Some((stream::iter(pieces).map(Result::<_>::Ok), depths)))
            })
        };
        let mut pieces = stream::try_unfold(depths, next).try_flatten().boxed();

        // Only blocks know when a node was committed. The levels, which are the shorter way, do not.
        if reading.scan.has(Column::Committed) {
            let mut ids = Vec::new();
            while let Some(piece) = pieces.try_next().await? {
                survey
                    .keep(2 * size_of::<NodeId>() * piece.depths.len(), "leave out the column committed")?;
                ids.extend(piece.ids()?.iter());
            }
            let sort = move || Arc::<[_]>::from_iter(ids.into_iter().sorted_unstable());
            let ids = survey.queries.runtime.compute(usize::MAX, sort).await;
            let sources =
                blocks_with(&survey, &self.snapshot, reading.scan.kinds.as_ref(), Some(ids.to_vec()));
            let work = reading.work(survey, move |mut found| {
                for hits in &mut found {
                    let is_on = hits.rows.ids.iter().map(|id| ids.binary_search(id).is_ok()).collect_vec();
                    hits.retain(|row| is_on[row]);
                }
                async { Ok(found) }
            });
            return Ok(work(sources, 1));
        }
        let selector = Arc::new(reading.selector());
        let read = move |piece| {
            let (runtime, survey, reading, selector) =
                (&survey.queries.runtime, survey.clone(), reading.clone(), selector.clone());
            runtime.spawn_child(async move {
                let rows = survey.rows_of(&piece, &selector).await?;
                Ok(reading.encode(&survey, vec![(rows, Vec::new())]).await)
            })
        };
        Ok(pieces.map_ok(read).try_buffer_unordered(ahead).try_filter(is_not_empty).boxed())
    }
}

/// Gives a part's findings, after the scan's steps if it has any.
pub async fn for_leader(survey: &Arc<Survey>, scan: &sql::Scan) -> Result<Work<Bytes>> {
    let reducing = scan.steps.as_ref().map(|_| {
        let [bytes, _] = survey.queries.limits.process_bytes;
        let memory = unconstrained(survey.admission.take(Need::Process, bytes as usize)).now_or_never();
        let both = survey.queries.spreading.reducing.get().zip(memory);
        let (start, memory) =
            both.ok_or_else(|| Error::overloaded("this node has no process for another's SQL"))?;
        start(scan, bytes).map(|reduce| (reduce, memory))
    });
    let (reducing, reading) = (reducing.transpose()?, Arc::new(Reading::of(scan.clone())));
    let work = reading.clone().sifted_work(reading.sieve(survey).await?).await?;
    Ok(Arc::new(move |sources, scans| match &reducing {
        Some((reduce, _)) => reduce(work(sources, scans)).try_filter(is_not_empty).boxed(),
        None => work(sources, scans),
    }))
}

fn is_not_empty(found: &Bytes) -> Ready<bool> {
    ready(!found.is_empty())
}

impl Reading {
    fn of(scan: sql::Scan) -> Reading {
        let contains = scan.hints.contains.clone().map(String::into_bytes);
        let filter = match scan.table {
            Table::Nodes => EventFilter::of_kinds([""; 0]),
            Table::Events => {
                let (kinds, (from_time, to_time)) = (scan.kinds.clone(), scan.hints.times.unzip());
                EventFilter { kinds, contains, from_time, to_time, ..EventFilter::default() }
            }
        };
        let counts_events = scan.has(Column::Seq) && !scan.hints.seq_only_orders;
        let of_whole_nodes = counts_events.then(|| Selector::new(filter.clone(), true));
        Reading { scan, filter, of_whole_nodes }
    }

    async fn sieve(&self, survey: &Arc<Survey>) -> Result<Sieve> {
        // A table of nodes has no kinds, but is as large as one of all events.
        let filter = EventFilter { kinds: self.scan.kinds.clone(), ..EventFilter::default() };
        let under = if let Within::Under(top) = self.scan.within { Some(top) } else { None };
        Sieve::new(survey, &filter, &Selection { under, ..Selection::default() }).await
    }

    async fn sifted_work(self: Arc<Self>, sieve: Sieve) -> Result<Work<Bytes>> {
        sieve.prepare().await?;
        let sieve = Arc::new(sieve);
        Ok(self.work(sieve.survey.clone(), move |hits| {
            let sieve = sieve.clone();
            async move { sieve.keep(hits).await }
        }))
    }

    fn work<F: Future<Output = Result<Vec<Hits>>> + Send + 'static>(
        self: Arc<Self>,
        survey: Arc<Survey>,
        sift: impl Fn(Vec<Hits>) -> F + Clone + Send + Sync + 'static,
    ) -> Work<Bytes> {
        let scan =
            Scan::new(&survey, self.selector(), self.scan.kinds.clone().map_or(Wanted::All, Wanted::Near));
        let take = move |hits| {
            let (hits, survey, reading) = (sift(hits), survey.clone(), self.clone());
            async move {
                let lists = hits.await?.into_iter().map(|hits| (hits.rows, hits.stamps)).collect();
                Ok(reading.encode(&survey, lists).await)
            }
        };
        Arc::new(move |sources, scans| {
            scan.run(sources, scan.survey.reads_ahead(scans), take.clone()).try_filter(is_not_empty).boxed()
        })
    }

    fn selector(&self) -> Selector {
        let filter = if self.of_whole_nodes.is_some() { EventFilter::default() } else { self.filter.clone() };
        let keys = if self.scan.has(Column::Key) { Keys::All } else { Keys::None };
        // Where all events are wanted, copying all nodes is quicker than picking those that have some.
        let matching_only = self.scan.table == Table::Events && filter != EventFilter::default();
        Selector::new(filter, matching_only).with_keys(keys)
    }

    async fn encode(self: Arc<Self>, survey: &Survey, lists: Vec<(Rows, Vec<Stamp>)>) -> Bytes {
        let bytes = lists.iter().map(|(rows, _)| rows.memory_bytes()).sum();
        let encode = move || {
            let mut found = FoundWriter::new(&self.scan);
            lists.iter().for_each(|(rows, stamps)| self.add(&mut found, rows, stamps));
            found.encode()
        };
        survey.queries.runtime.compute(bytes, encode).await
    }

    fn add(&self, found: &mut FoundWriter, rows: &Rows, stamps: &[Stamp]) {
        for (row, payload) in rows.payloads.iter().enumerate() {
            if self.scan.table == Table::Nodes {
                found.add_row(0, &[], None, &[]);
            }
            for (seq, event) in (0..).zip(payload.raw_events()) {
                if self.of_whole_nodes.as_ref().is_none_or(|fine| fine.matches(&event)) {
                    found.add_row(seq, event.kind, event.time, event.body);
                }
            }
            // A path's rows have stamps only if the scan needs them.
            found.end_node(|| FoundNode {
                id: rows.ids[row],
                parent: rows.parents[row],
                depth: rows.depths[row],
                key: payload.raw_key(),
                committed: stamps.get(row).map_or(0, |stamp| stamp.ms),
            });
        }
    }
}

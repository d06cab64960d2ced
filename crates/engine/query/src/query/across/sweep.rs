//! Goes on with a search whose hits have proved sparse.
//!
//! A search takes its candidates in id order, from index rows. Files are in the order of time, so each batch of
//! candidates touches many files, and uses little of each. A **sweep** reads all the files of the next few banks instead,
//! once and on all query nodes, and keeps the hits with the least ids.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rootline_protocol::{Keys, NodeId, Result, Rows};

use super::hits::Hits;
use super::page::{Least, fill};
use super::scan::Wanted;
use super::sieve::Sieve;
use super::sources::{are_rare, events_of};
use super::spread::{Job, Outputs, Scope, Work, decode, encode};
use crate::catalog::Cut;
use crate::lsm::{Region, View};

// Costs are in the time that one candidate takes, which is about 40 µs.
const FILE_COST: u64 = 4;
const EXCERPT_EVENTS_PER_COST: u64 = 64;
const BLOCK_BYTES_PER_COST: u64 = 8 << 10;
/// Of finding an event's place, or what comes before it.
const SIFTED_EVENT_COST: u64 = 4;
/// What one sweep costs each node, so that a page still ends in time. One bank may cost `MOST_OVERRUN` times as much.
const STEP_COST: u64 = 64 << 10;
const MOST_OVERRUN: u64 = 8;

pub struct Sweep<'a> {
    pub sieve: &'a Arc<Sieve>,
    pub cut: &'a Cut,
    pub views: &'a [Arc<View>],
    pub kinds: Option<&'a BTreeSet<String>>,
}

impl Sweep<'_> {
    /// The ids to sweep next, and their partitions. `None` if so many more `candidates` are the shorter way.
    pub fn step(&self, from: NodeId, candidates: u64) -> Option<(Range<NodeId>, BTreeSet<u16>)> {
        let survey = &self.sieve.survey;
        let nodes = 1 + Scope::helpers(survey).map_or(0, |(_, helpers)| helpers.len() as u64);
        let (mut end, mut partitions, mut cost) = (NodeId::MAX, BTreeSet::new(), 0);
        for (ids, number) in survey.tree.banks().into_iter().filter(|(ids, _)| *ids.end() >= from) {
            let more = if partitions.contains(&number) { 0 } else { self.cost_of(number) };
            if cost > 0 && cost + more > nodes * STEP_COST {
                end = *ids.start();
                break;
            }
            cost += more;
            partitions.insert(number);
        }
        (cost / nodes <= candidates.min(MOST_OVERRUN * STEP_COST)).then_some((from..end, partitions))
    }

    fn cost_of(&self, partition: u16) -> u64 {
        let Some(view) = self.views.get(usize::from(partition)) else { return 0 };
        let (views, (files, bytes)) = (std::slice::from_ref(view), view.manifest.stored());
        let events = events_of(views, self.kinds);
        let reading = match are_rare(views, self.kinds, &self.sieve.survey.tree.storage.settings) {
            true => events / EXCERPT_EVENTS_PER_COST,
            false => bytes / BLOCK_BYTES_PER_COST,
        };
        let sifting = if self.sieve.looks_at_paths() { events * SIFTED_EVENT_COST } else { 0 };
        (files + view.tail.len() as u64) * FILE_COST + reading + sifting
    }

    /// Gathers so many `rows` of the selected hits.
    pub async fn run(
        &self,
        (ids, partitions): (Range<NodeId>, BTreeSet<u16>),
        rows: usize,
    ) -> Result<Arc<Least>> {
        let (Sweep { sieve, cut, views, kinds }, survey) = (self, &self.sieve.survey);
        sieve.prepare().await?;
        let regions = cut.regions_since(&Cut::default(), &survey.tree).into_iter();
        let regions = regions.filter(|region| partitions.contains(&region.partition.key.number));
        let regions = regions.map(|region| Region { ids: ids.clone(), ..region }).collect();

        let (least, work) = gathering(sieve, rows);
        let for_helpers = least.clone();
        let receive = move |sent: Bytes| {
            let (rows, end) = decode(&sent)?;
            Ok(for_helpers.add_before(vec![Hits::of_rows(rows)], end))
        };
        let job = || Job::Search(sieve.sifting(), rows);
        least
            .hold(Scope { cut, views, regions, kinds: *kinds }.spread(survey, job, work, receive).await?)
            .await?;
        Ok(least)
    }
}

/// The work gives the memory that is held.
fn gathering(sieve: &Arc<Sieve>, rows: usize) -> (Arc<Least>, Work<usize>) {
    let scan = sieve.scan(Keys::All, Wanted::All);
    let least = Least::new(&scan, rows);
    (least.clone(), sieve.work(scan, move |hits| std::future::ready(Ok(least.add(hits)))))
}

/// Gives a part's least hits, and the id from which it has dropped others.
pub fn for_leader(sieve: Arc<Sieve>, rows: usize) -> Work<Bytes> {
    Arc::new(move |sources, scans| -> Outputs<Bytes> {
        let (least, work) = gathering(&sieve, rows);
        let result = async move {
            work(sources, scans).try_for_each(async |_| Ok(())).await?;
            let (end, mut rows) = (least.end(), Rows::default());
            fill(&mut rows, usize::MAX, &least.take());
            Ok(encode(&(rows, end)))
        };
        stream::once(result).boxed()
    })
}

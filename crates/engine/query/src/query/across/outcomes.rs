//! Counts the events below every node of one path. An event counts for the nodes down to where its own path forks.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{EventFilter, Fork, Keys, NodeId, Outcomes, OutcomesQuery, Result, Selection};
use serde::{Deserialize, Serialize};

use super::hits::Hits;
use super::line::Line;
use super::scan::Wanted;
use super::sieve::Sieve;
use super::spread::{Job, Work, decode, encode, spread};
use super::survey::Survey;
use super::turning_point::turning_points;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::query::Queries;
use crate::query::resolve::find;

const BLOCKS_IN_FLIGHT: usize = 64;
/// What a fork takes in the reply, and more for each kind.
const FORK_BYTES: usize = 384;
const KIND_BYTES: usize = 32;

/// The events that fork at each depth, by depth and by the position of their kind.
type Tally = BTreeMap<(u32, usize), Events>;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Events {
    all: u64,
    /// Those in the path's own node.
    on_path: u64,
}

impl Events {
    fn add(&mut self, more: Events) {
        (self.all, self.on_path) = (self.all + more.all, self.on_path + more.on_path);
    }
}

pub async fn outcomes(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &OutcomesQuery,
) -> Result<Outcomes> {
    tree.refuse_if_thinned(query.filter.kinds.as_ref()).await?;
    let survey = Survey::new(queries, tree.clone(), &query.filter);
    // Before the snapshot, which then holds it.
    let leaf = find(&tree, leaf, &Trace::default()).await?;
    let (filter, of_others) = filters(query);
    let sieve = Sieve::with_snapshot(&survey, &filter, &query.selection);
    let ((snapshot, sieve), line) = tokio::try_join!(biased; sieve, Line::to(&survey, &leaf, false))?;
    let unknown_kinds = survey.unknown_kinds(&snapshot.views, &query.filter, &query.selection).await?;
    let mut sieves = vec![sieve];
    if let Some(filter) = of_others {
        let selection = Selection { signature: None, ..query.selection.clone() };
        sieves.push(Sieve::new(&survey, &filter, &selection).await?);
    }

    let kinds: Arc<[String]> = query.filter.kinds.iter().flatten().cloned().collect();
    let fork_bytes = FORK_BYTES + kinds.iter().map(|kind| KIND_BYTES + kind.len()).sum::<usize>();
    let mut by_depth = BTreeMap::<u32, Vec<Events>>::new();
    for sieve in sieves {
        let (sieve, named) = sieve.ready_for(&snapshot).await?;
        let (blocks, work) =
            ((sieve.filter.kinds.as_ref(), named), tallying(&sieve, line.clone(), kinds.clone()));
        let job = || Job::Outcomes(sieve.sifting(), leaf.link.id, kinds.clone());
        let mut parts = spread(&survey, &snapshot, blocks, job, work, |sent| decode(&sent)).await?;
        while let Some(part) = parts.try_next().await? {
            let before = by_depth.len();
            for ((depth, kind), events) in part {
                by_depth.entry(depth).or_insert_with(|| vec![Events::default(); kinds.len()])[kind]
                    .add(events);
            }
            survey.keep(
                (by_depth.len() - before) * fork_bytes,
                "the path has too many forks, so narrow the filter",
            )?;
        }
    }

    let (bytes, of) = (by_depth.len() * fork_bytes, query.of.clone());
    let sum_up = move || {
        let forks = forks(&line, &kinds, &by_depth);
        Outcomes { turning_points: turning_points(&forks, &of, line.end.depth), forks, unknown_kinds }
    };
    Ok(queries.runtime.compute(bytes, sum_up).await)
}

/// The query's filter, and a second one for the kinds that its text does not narrow.
fn filters(OutcomesQuery { filter, of, selection }: &OutcomesQuery) -> (EventFilter, Option<EventFilter>) {
    let has_text = filter.has_text() || selection.signature.is_some();
    match filter.kinds.as_ref().filter(|kinds| has_text && !of.is_empty() && of != *kinds) {
        None => (filter.clone(), None),
        Some(kinds) => (
            EventFilter { kinds: Some(kinds & of), ..filter.clone() },
            Some(EventFilter {
                kinds: Some(kinds - of),
                contains: None,
                not_contains: None,
                regex: None,
                ..filter.clone()
            }),
        ),
    }
}

fn tallying(sieve: &Arc<Sieve>, line: Arc<Line>, kinds: Arc<[String]>) -> Work<Tally> {
    sieve.work(sieve.scan(Keys::None, Wanted::All), move |found| tally(line.clone(), kinds.clone(), found))
}

/// Gives a part's tally.
pub async fn for_leader(sieve: Arc<Sieve>, leaf: NodeId, kinds: Arc<[String]>) -> Result<Work<Bytes>> {
    let leaf = find(&sieve.survey.tree, leaf, &Trace::default()).await?;
    let work = tallying(&sieve, Line::to(&sieve.survey, &leaf, false).await?, kinds);
    let add = async |mut all: Tally, more: Tally| {
        more.into_iter().for_each(|(key, events)| all.entry(key).or_default().add(events));
        Ok(all)
    };
    Ok(Arc::new(move |sources, scans| {
        stream::once(work(sources, scans).try_fold(Tally::new(), add)).map_ok(|all| encode(&all)).boxed()
    }))
}

async fn tally(line: Arc<Line>, kinds: Arc<[String]>, found: Vec<Hits>) -> Result<Tally> {
    let line = &line;
    let with_forks = |hits: Hits| async move { line.forks(&hits).await.map(|forks| (hits, forks)) };
    let (mut found, mut tally) =
        (stream::iter(found).map(with_forks).buffer_unordered(BLOCKS_IN_FLIGHT), Tally::new());
    while let Some((hits, forks)) = found.try_next().await? {
        for ((payload, &depth), fork) in hits.rows.payloads.iter().zip(&hits.rows.depths).zip(forks) {
            let positions = payload
                .raw_events()
                .map(|event| kinds.binary_search_by(|kind| kind.as_bytes().cmp(event.kind)));
            for key in fork.into_iter().cartesian_product(positions.flatten()) {
                tally.entry(key).or_default().add(Events { all: 1, on_path: u64::from(fork == Some(depth)) });
            }
        }
    }
    Ok(tally)
}

/// Counts change just below a node at which events fork.
fn forks(line: &Line, kinds: &[String], by_depth: &BTreeMap<u32, Vec<Events>>) -> Vec<Fork> {
    let (mut below, mut forks) = (vec![0; kinds.len()], Vec::new());
    let fork = |depth, below: &[u64], above: &[Events]| Fork {
        depth,
        id: line.id_at(depth),
        counts: kinds.iter().cloned().zip(below.iter().copied()).collect(),
        in_parent: kinds
            .iter()
            .zip(above)
            .filter(|(_, events)| events.on_path > 0)
            .map(|(kind, events)| (kind.clone(), events.on_path))
            .collect(),
    };
    for (&depth, events) in by_depth.iter().rev() {
        forks.extend((depth < line.end.depth).then(|| fork(depth + 1, &below, events)));
        below.iter_mut().zip(events).for_each(|(total, events)| *total += events.all);
    }
    forks.push(fork(0, &below, &[]));
    forks.reverse();
    forks
}

//! Counts the events below every node of one path. An event counts for the nodes down to where its own path forks.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Fork, NodeId, Outcomes, OutcomesQuery, Result};

use super::hits::Hits;
use super::line::Line;
use super::sieve::Sieve;
use super::survey::Survey;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::query::Queries;
use crate::query::resolve::find;

const BLOCKS_IN_FLIGHT: usize = 64;
/// What a fork takes in the reply, and more for each kind.
const FORK_BYTES: usize = 384;
const KIND_BYTES: usize = 32;

/// The events that fork at each depth, by depth and by the position of their kind.
type Tally = BTreeMap<(u32, usize), u64>;

pub async fn outcomes(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    leaf: NodeId,
    query: &OutcomesQuery,
) -> Result<Outcomes> {
    let survey = Survey::new(queries, tree.clone(), &queries.scans);
    // Before the snapshot, which then holds it.
    let leaf = find(&tree, leaf, &Trace::default()).await?;
    let sieve = Sieve::with_snapshot(&survey, &query.filter, &query.selection);
    let ((snapshot, sieve), line) = tokio::try_join!(biased; sieve, Line::to(&survey, &leaf, false))?;
    let unknown_kinds = survey.unknown_kinds(&snapshot.views, &query.filter, &query.selection).await?;

    let kinds: Arc<[String]> = query.filter.kinds.iter().flatten().cloned().collect();
    let (for_parts, names) = (line.clone(), kinds.clone());
    let mut parts = sieve.run(&snapshot, move |found| tally(for_parts.clone(), names.clone(), found)).await?;
    let fork_bytes = FORK_BYTES + kinds.iter().map(|kind| KIND_BYTES + kind.len()).sum::<usize>();
    let mut by_depth = BTreeMap::<u32, Vec<u64>>::new();
    while let Some(part) = parts.try_next().await? {
        let before = by_depth.len();
        for ((depth, kind), events) in part {
            by_depth.entry(depth).or_insert_with(|| vec![0; kinds.len()])[kind] += events;
        }
        survey.keep(
            (by_depth.len() - before) * fork_bytes,
            "the path has too many forks, so narrow the filter",
        )?;
    }

    let forks =
        queries.runtime.compute(by_depth.len() * fork_bytes, move || forks(&line, &kinds, &by_depth)).await;
    Ok(Outcomes { forks, unknown_kinds })
}

async fn tally(line: Arc<Line>, kinds: Arc<[String]>, found: Vec<Hits>) -> Result<Tally> {
    let line = &line;
    let with_forks = |hits: Hits| async move { line.forks(&hits).await.map(|forks| (hits, forks)) };
    let (mut found, mut tally) =
        (stream::iter(found).map(with_forks).buffer_unordered(BLOCKS_IN_FLIGHT), Tally::new());
    while let Some((hits, forks)) = found.try_next().await? {
        for (payload, fork) in hits.rows.payloads.iter().zip(forks) {
            let positions = payload
                .raw_events()
                .map(|event| kinds.binary_search_by(|kind| kind.as_bytes().cmp(event.kind)));
            for key in fork.into_iter().cartesian_product(positions.flatten()) {
                *tally.entry(key).or_default() += 1;
            }
        }
    }
    Ok(tally)
}

/// Counts change just below a node at which events fork.
fn forks(line: &Line, kinds: &[String], by_depth: &BTreeMap<u32, Vec<u64>>) -> Vec<Fork> {
    let (mut below, mut forks) = (vec![0; kinds.len()], Vec::new());
    let fork = |depth, below: &[u64]| Fork {
        depth,
        id: line.id_at(depth),
        counts: kinds.iter().cloned().zip(below.iter().copied()).collect(),
    };
    for (&depth, events) in by_depth.iter().rev() {
        forks.extend((depth < line.end.depth).then(|| fork(depth + 1, &below)));
        below.iter_mut().zip(events).for_each(|(total, events)| *total += events);
    }
    forks.push(fork(0, &below));
    forks.reverse();
    forks
}

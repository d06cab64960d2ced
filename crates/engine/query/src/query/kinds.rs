//! Counts a tree's kinds, and points out those that it has never seen, which are usually typos.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, Error, Result, limits};

use super::Queries;
use crate::admission::{Admission, Class, Need};
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::rows::Term;
use crate::format::tally::KindCounts;
use crate::lsm::View;

const PARTITIONS_IN_FLIGHT: usize = 8;
/// Each may hold as many kinds as are listed.
const COUNTS_IN_FLIGHT: usize = 2;
const LISTED_KIND_BYTES: u64 = limits::KIND_BYTES as u64 + 64;
/// About what a lookup of a kind in a partition's index rows decodes.
const LOOKUP_BYTES: usize = 128 << 10;
const SUGGESTIONS: usize = 3;
const KINDS_IN_A_REFUSAL: usize = 30;
/// Comparing two kinds takes the product of their lengths in steps. One call takes this many at most, which
/// is under a second. Unknown kinds past that are still listed, with no suggestions.
const MOST_STEPS: usize = 64 << 20;
/// A step takes about as long as decoding this many bytes.
const STEP_BYTES: usize = 4;

/// Each kind that the tree has never seen, with the nearest ones that it has, or had before a pruning.
pub async fn unknown_kinds(
    queries: &Queries,
    tree: Arc<Tree>,
    kinds: &BTreeSet<String>,
    trace: &Trace,
) -> Result<BTreeMap<String, Vec<String>>> {
    let admission = queries.limits.admission(Class::Scan);
    unknown_in(queries, &admission, &tree, &tree.prove_all(trace).await?, kinds, trace).await
}

/// The same, with those of which a pruning has left no event.
pub async fn absent_kinds(
    queries: &Queries,
    tree: &Tree,
    kinds: &BTreeSet<String>,
) -> Result<BTreeMap<String, Vec<String>>> {
    let (admission, trace) = (queries.limits.admission(Class::Scan), &Trace::default());
    let views = tree.prove_all(trace).await?;
    let absent = absent_in(&admission, tree, &views, kinds, trace).await?;
    if absent.is_empty() {
        return Ok(BTreeMap::new());
    }
    let (_, left) = count(&admission, tree, &views, trace).await?;
    suggest(queries, &admission, absent, left.events.into_keys().collect()).await
}

/// `None` if they are too many to list.
pub async fn all_kinds(queries: &Queries, tree: &Tree) -> Result<Option<BTreeSet<String>>> {
    let (admission, trace) = (queries.limits.admission(Class::Scan), &Trace::default());
    let (_, kinds) = count(&admission, tree, &tree.prove_all(trace).await?, trace).await?;
    Ok((!kinds.has_more).then(|| kinds.events.into_keys().collect()))
}

/// The rarest, up to so many `events` in all.
pub async fn rare_kinds(queries: &Queries, tree: &Tree, events: u64) -> Result<Vec<String>> {
    let (admission, trace) = (queries.limits.admission(Class::Scan), &Trace::default());
    let mut kinds =
        Vec::from_iter(count(&admission, tree, &tree.prove_all(trace).await?, trace).await?.1.events);
    kinds.sort_by_key(|&(_, count)| count);
    let fitting = kinds.into_iter().scan(events, |left, (kind, count)| {
        *left = left.checked_sub(count)?;
        Some(kind)
    });
    Ok(fitting.collect())
}

pub(super) async fn unknown_in(
    queries: &Queries,
    admission: &Admission,
    tree: &Tree,
    views: &[Arc<View>],
    kinds: &BTreeSet<String>,
    trace: &Trace,
) -> Result<BTreeMap<String, Vec<String>>> {
    let mut unknown = Vec::new();
    for kind in absent_in(admission, tree, views, kinds, trace).await? {
        if !tree.has_thinned(&kind).await? {
            unknown.push(kind);
        }
    }
    if unknown.is_empty() {
        return Ok(BTreeMap::new());
    }
    let known = match tree.kinds_before_pruning().await? {
        Some(earlier) => earlier.iter().cloned().collect(),
        None => count(admission, tree, views, trace).await?.1.events.into_keys().collect(),
    };
    suggest(queries, admission, unknown, known).await
}

async fn absent_in(
    admission: &Admission,
    tree: &Tree,
    views: &[Arc<View>],
    kinds: &BTreeSet<String>,
    trace: &Trace,
) -> Result<Vec<String>> {
    let is_tallied = |kind: &String| {
        views.iter().flat_map(|view| view.tallies()).any(|tally| tally.kinds.contains_key(kind))
    };
    let untallied = views.iter().filter(|view| !view.tallies_have_all_kinds()).collect_vec();
    let if_unknown = async |kind: &String, trace: Trace| {
        tokio::task::coop::consume_budget().await;
        if is_tallied(kind) {
            return Ok(None);
        }
        let range = &Term::kind(tree.salt, kind).rows_from(0);
        for some in untallied.chunks(PARTITIONS_IN_FLIGHT) {
            admission.work(some.len() * LOOKUP_BYTES).await;
            let look =
                async |view: &&Arc<View>| tree.partition(view.key.number).rows(range, 1, &trace.fork()).await;
            if !try_join_all(some.iter().map(look)).await?.concat().is_empty() {
                return Result::<_>::Ok(None);
            }
        }
        Ok(Some(kind.clone()))
    };
    let kinds = kinds.iter().collect_vec();
    let checks = stream::iter(0..kinds.len()).map(|at| if_unknown(kinds[at], trace.fork()));
    let unknown: Vec<_> = checks.buffered(PARTITIONS_IN_FLIGHT).try_collect().await?;
    Ok(unknown.into_iter().flatten().collect())
}

/// The kinds of these views or of later ones, with the views that were counted.
pub(super) async fn count(
    admission: &Admission,
    tree: &Tree,
    views: &[Arc<View>],
    trace: &Trace,
) -> Result<(Vec<Arc<View>>, KindCounts)> {
    count_some(admission, tree, views, None, trace).await
}

pub(super) async fn count_some(
    admission: &Admission,
    tree: &Tree,
    views: &[Arc<View>],
    only: Option<fn(&str) -> bool>,
    trace: &Trace,
) -> Result<(Vec<Arc<View>>, KindCounts)> {
    let (mut _memory, mut in_flight) = (None, COUNTS_IN_FLIGHT);
    if !views.iter().all(|view| view.tallies_have_all_kinds()) {
        admission.hold(admission.most_bytes()).await;
        let most: u64 = views.iter().map(|view| view.most_kinds()).sum();
        let list_bytes = most.min(limits::LISTED_KINDS as u64) * LISTED_KIND_BYTES;
        let bytes = (COUNTS_IN_FLIGHT as u64 + 1) * list_bytes;
        if bytes > admission.most_bytes() as u64 {
            _memory = admission.take(Need::Decode, bytes as usize).await;
            in_flight = if admission.queue(Need::Decode).has_plenty(0) { COUNTS_IN_FLIGHT } else { 1 };
        }
    }
    let in_partition = async |number, trace: Trace| {
        let partition = tree.partition(number);
        let count = || async {
            let view = partition.view(&trace).await?;
            let counts = KindCounts::first(limits::LISTED_KINDS).of(only);
            Ok((partition.count_kinds(&view, counts, &trace).await?, view))
        };
        partition.despite_compaction(&trace, count).await
    };
    let counts = views.iter().map(|view| in_partition(view.key.number, trace.fork())).collect_vec();
    let mut counts = stream::iter(counts).buffered(in_flight);
    let (mut counted, mut total) = (Vec::new(), KindCounts::first(limits::LISTED_KINDS));
    while let Some((counts, view)) = counts.try_next().await? {
        total.add_all(&counts.events);
        total.has_more |= counts.has_more || view.manifest.tally.kinds_truncated;
        counted.push(view);
    }
    Ok((counted, total))
}

/// For a kind that must be among the `known` ones. Lists the `nearest` first.
pub(super) fn refusal(kind: &str, nearest: &[String], known: &KindCounts) -> Error {
    let mut kinds = nearest.iter().chain(known.events.keys()).unique().map(|kind| format!("{kind:?}"));
    let listed = kinds.by_ref().take(KINDS_IN_A_REFUSAL).join(", ");
    let has = match kinds.next() {
        _ if listed.is_empty() => "it has no events yet".to_owned(),
        None => format!("its kinds are {listed}"),
        Some(_) => format!("its kinds are {listed} and more"),
    };
    Code::BadRequest.error(format!("the tree has no event of the kind {kind:?}; {has}"))
}

async fn suggest(
    queries: &Queries,
    admission: &Admission,
    unknown: Vec<String>,
    known: Vec<String>,
) -> Result<BTreeMap<String, Vec<String>>> {
    let known_bytes: usize = known.iter().map(String::len).sum();
    let (known, mut steps_left, mut suggested) = (Arc::new(known), MOST_STEPS, BTreeMap::new());
    for kind in unknown {
        let (steps, mut near) = (kind.len() * known_bytes, Vec::new());
        if let Some(left) = steps_left.checked_sub(steps) {
            steps_left = left;
            admission.work(steps * STEP_BYTES).await;
            let (kind, known) = (kind.clone(), known.clone());
            near = queries.runtime.compute(steps * STEP_BYTES, move || nearest(&kind, &known)).await;
        }
        suggested.insert(kind, near);
    }
    Ok(suggested)
}

fn nearest(kind: &str, known: &[String]) -> Vec<String> {
    let kind = kind.to_lowercase();
    let distances =
        known.iter().map(|known| (strsim::damerau_levenshtein(&kind, &known.to_lowercase()), known));
    let ranked = distances.k_smallest(SUGGESTIONS).collect_vec();
    let best = ranked.first().map_or(0, |&(distance, _)| distance);
    ranked.into_iter().filter(|&(distance, _)| distance <= best + 1).map(|(_, known)| known.clone()).collect()
}

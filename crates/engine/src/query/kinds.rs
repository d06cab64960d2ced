//! Points out the kinds that a tree has never seen, which are usually typos.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::Result;

use super::Queries;
use super::admission::Admission;
use super::describe::total;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::tally::Tally;

const SUGGESTIONS: usize = 3;
/// Comparing two kinds takes the product of their lengths in steps. One call takes this many at most, which
/// is under a second. Unknown kinds past that are still listed, with no suggestions.
const MOST_STEPS: usize = 64 << 20;
/// A step takes about as long as decoding this many bytes.
const STEP_BYTES: usize = 4;

/// Each kind that the tree has never seen, with the nearest ones that it has.
pub async fn unknown_kinds(
    queries: &Queries,
    tree: Arc<Tree>,
    kinds: &BTreeSet<String>,
    trace: &Trace,
) -> Result<BTreeMap<String, Vec<String>>> {
    let admission = queries.scans.admission();
    unknown_in(queries, &admission, total(&tree.prove_all(trace).await?), kinds).await
}

pub(super) async fn unknown_in(
    queries: &Queries,
    admission: &Admission,
    tally: Tally,
    kinds: &BTreeSet<String>,
) -> Result<BTreeMap<String, Vec<String>>> {
    let unknown = kinds.iter().filter(|&kind| !tally.kinds_truncated && !tally.kinds.contains_key(kind));
    let unknown = unknown.cloned().collect_vec();
    suggest(queries, admission, unknown, tally.kinds.into_keys().collect()).await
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
            admission.work(steps * STEP_BYTES).await?;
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

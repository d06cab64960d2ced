//! Points out the kinds that a tree has never seen, which are usually typos.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use rootline_protocol::Result;

use super::describe::total;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::tally::Tally;

const SUGGESTIONS: usize = 3;

/// Each kind that the tree has never seen, with the nearest ones that it has.
pub async fn unknown_kinds(
    tree: Arc<Tree>,
    kinds: &BTreeSet<String>,
    trace: &Trace,
) -> Result<BTreeMap<String, Vec<String>>> {
    Ok(unknown_in(&total(&tree.prove_all(trace).await?), kinds))
}

pub fn unknown_in(tally: &Tally, kinds: &BTreeSet<String>) -> BTreeMap<String, Vec<String>> {
    let nearest = |kind: &str| {
        let distance =
            |known: &&String| strsim::damerau_levenshtein(&kind.to_lowercase(), &known.to_lowercase());
        let ranked = tally.kinds.keys().sorted_by_cached_key(distance).take(SUGGESTIONS).collect_vec();
        let best = ranked.first().map_or(0, distance);
        ranked.into_iter().filter(|known| distance(known) <= best + 1).cloned().collect()
    };
    let unknown = kinds.iter().filter(|&kind| !tally.kinds_truncated && !tally.kinds.contains_key(kind));
    unknown.map(|kind| (kind.clone(), nearest(kind))).collect()
}

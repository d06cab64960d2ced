//! Other ways to name the faults that a group of crashes needs.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::{Evidence, History};

/// The fault that most often comes last, if it does so for a third of the crashes.
pub fn last_fault(Evidence { crashes, .. }: &Evidence) -> Vec<Vec<u32>> {
    let counts = crashes.iter().filter_map(|crash| Some(crash.faults.first()?.name)).counts();
    let most = counts.into_iter().max_by_key(|&(name, count)| (count, name));
    most.filter(|(_, count)| 3 * count >= crashes.len()).map(|(name, _)| vec![name]).into_iter().collect()
}

/// The faults that are among the last 16 of nearly every crash.
pub fn every_path(Evidence { crashes, .. }: &Evidence) -> Vec<Vec<u32>> {
    let names =
        crashes.iter().flat_map(|crash| crash.faults.iter().take(16).map(|fault| fault.name).unique());
    let common = names.counts().into_iter().filter(|(_, count)| 20 * count >= 19 * crashes.len());
    Some(common.map(|(name, _)| name).sorted().collect_vec())
        .into_iter()
        .filter(|names| !names.is_empty())
        .collect()
}

/// Each distinct fault node is a trial, which completes the combinations of the faults just above it. Those near
/// crashes are compared with those near random nodes. The explained crashes are removed, and it starts again.
pub fn fault_trials(Evidence { crashes, nodes, .. }: &Evidence) -> Vec<Vec<u32>> {
    let completed = |history: &History, at: usize, span: usize| {
        let above = history.faults[at + 1..].iter().take(span).map(|fault| fault.name).collect_vec();
        let others = (0..3).flat_map(|size| above.iter().copied().combinations(size));
        BTreeSet::from_iter(
            others.map(|others| others.into_iter().chain([history.faults[at].name]).sorted().collect_vec()),
        )
    };
    let count = |histories: &[&History], lag: usize, span: usize| {
        let faults = histories
            .iter()
            .flat_map(|history| (0..lag.min(history.faults.len())).map(move |at| (history, at)));
        let (mut counts, mut trials) = (BTreeMap::<Vec<u32>, f64>::new(), 0.0);
        for (history, at) in faults.unique_by(|(history, at)| history.faults[*at].node) {
            completed(history, at, span)
                .into_iter()
                .for_each(|names| *counts.entry(names).or_default() += 1.0);
            trials += 1.0;
        }
        (counts, trials)
    };
    let likelihood = |with: f64, all: f64| {
        [with, all - with].into_iter().filter(|&n| n > 0.0).map(|n| n * (n / all).ln()).sum::<f64>()
    };
    let names =
        nodes.iter().flat_map(|node| node.faults.iter()).map(|fault| fault.name).unique().count() as f64;
    let settings = itertools::iproduct!([2, 16], [3, 6]).collect_vec();
    let controls =
        settings.iter().map(|&(lag, span)| count(&nodes.iter().collect_vec(), lag, span)).collect_vec();
    let (mut rest, mut found) = (crashes.iter().collect_vec(), Vec::new());
    loop {
        let scores = settings.iter().zip(&controls).flat_map(|(&(lag, span), (base, all))| {
            let (counts, trials) = count(&rest, lag, span);
            counts.into_iter().filter_map(move |(set, with)| {
                let base = base.get(&set).copied().unwrap_or(0.0);
                let gain =
                    likelihood(with, trials) + likelihood(base, *all) - likelihood(with + base, trials + all);
                let score = gain - 5.0 - set.len() as f64 * (names.ln() + 1.5);
                (score > 0.0 && with / trials > base / all).then_some((score, set, lag, span))
            })
        });
        let Some((_, set, lag, span)) = scores.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
        rest.retain(|crash| {
            (0..lag.min(crash.faults.len())).all(|at| !completed(crash, at, span).contains(&set))
        });
        found.push(set);
    }
    found.into_iter().unique().collect()
}

//! Questions that users have about a campaign, each against a plain walk up from its crashes or faults.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::campaign::{Step, campaign};
use crate::kit::{rows, sorted};
use crate::tree::Tree;

pub const FAULTS_BY_TYPE: &str = "SELECT body->>'type', count(*) FROM events WHERE kind = 'fault' GROUP BY 1";

pub const AFTER_A_SLOW_DISK: &str = "
    SELECT id FROM events WHERE kind IN ('fault', 'crash')
    QUALIFY kind = 'crash' AND depth - max(depth)
        FILTER (WHERE body->>'type' = 'slow_disk' AND (body->>'ms')::int > 2000) OVER path <= 200";

pub const AFTER_A_SNAPSHOT: &str = "
    SELECT id, depth FROM (
        SELECT id, depth, kind, last_value(kind) FILTER (WHERE kind <> 'crash') OVER path AS latest
        FROM events WHERE kind IN ('snapshot', 'election', 'crash'))
    WHERE kind = 'crash' AND latest = 'snapshot';";

/// A pause counts only if its member was running, and a resume only if it was paused.
pub const WHILE_PAUSED: &str = "
    WITH changes AS (
        SELECT id, seq, kind, (body->>'type' = 'pause')::int
            - lag((body->>'type' = 'pause')::int, 1, 0) OVER (path PARTITION BY body->>'target') AS change
        FROM events WHERE kind = 'crash' OR kind = 'fault' AND body->>'type' IN ('pause', 'resume'))
    SELECT id FROM changes QUALIFY kind = 'crash' AND sum(change) OVER path > 0";

pub const PAIRS_NEVER_TRIED: &str = "
    WITH faults AS (
        SELECT id, seq, depth, (body->>'type') || (body->>'target') AS name FROM events WHERE kind = 'fault'),
    recent AS (
        SELECT name, depth, array_agg(name) OVER last AS names, array_agg(depth) OVER last AS depths
        FROM faults WINDOW last AS (path ROWS 3 PRECEDING)),
    pairs AS (SELECT name, depth, unnest(names) AS other, unnest(depths) AS other_depth FROM recent),
    names AS (SELECT DISTINCT name FROM faults)
    SELECT a.name AS first, b.name AS second FROM names a JOIN names b ON a.name < b.name
    EXCEPT SELECT least(name, other), greatest(name, other) FROM pairs WHERE depth - other_depth <= 3";

pub const BY_CUT_LINKS: &str = "
    WITH changes AS (
        SELECT id, seq, kind, (body->>'type' = 'cut')::int
            - lag((body->>'type' = 'cut')::int, 1, 0) OVER (path PARTITION BY body->>'target') AS change
        FROM events WHERE kind = 'crash' OR kind = 'fault' AND body->>'type' IN ('cut', 'heal'))
    SELECT links, count(*) FROM (SELECT kind, coalesce(sum(change) OVER path, 0) AS links FROM changes)
    WHERE kind = 'crash' GROUP BY links";

pub const SHARE_OF_CRASHES: &str = "
    SELECT type, avg(crashes::double / endings) FROM (
        SELECT kind, body->>'type' AS type,
               count(*) FILTER (WHERE kind = 'crash') OVER subtree AS crashes,
               count(*) FILTER (WHERE kind <> 'fault') OVER subtree AS endings
        FROM events WHERE kind IN ('fault', 'crash', 'pass'))
    WHERE kind = 'fault' AND endings > 0 GROUP BY type;";

struct Campaign {
    tree: Arc<Tree>,
    steps: Vec<Step>,
}

impl Campaign {
    fn new() -> Campaign {
        let (tree, steps) = campaign(30_000, 0.1);
        Campaign { tree: Arc::new(tree), steps }
    }

    fn all(&self, kind: &'static str) -> impl Iterator<Item = usize> {
        (0..self.steps.len()).filter(move |&at| self.tree.nodes[at].events[0].kind == kind)
    }

    fn upwards(&self, node: usize) -> impl Iterator<Item = Step> {
        self.tree.upwards(node).map(|at| self.steps[at])
    }

    /// The targets whose latest fault of these two is `start`.
    fn active(&self, node: usize, start: &str, end: &str) -> usize {
        let mut latest = BTreeMap::new();
        for step in self.upwards(node) {
            if let Step::Fault { name, target, .. } = step
                && [start, end].contains(&name)
            {
                latest.entry(target).or_insert(name);
            }
        }
        latest.into_values().filter(|&name| name == start).count()
    }

    async fn check(&self, text: &str, expected: impl IntoIterator<Item = String>) {
        let expected = sorted(expected);
        assert!(expected.len() > 3);
        assert_eq!(sorted(rows(&self.tree, text).await), expected);
    }

    async fn check_crashes(&self, text: &str, is_wanted: impl Fn(usize) -> bool) {
        let wanted: Vec<usize> = self.all("crash").filter(|&crash| is_wanted(crash)).collect();
        assert!(wanted.len() < self.all("crash").count());
        self.check(text, wanted.into_iter().map(|crash| self.tree.nodes[crash].id.to_string())).await;
    }
}

fn counted(keys: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
    let mut counts = BTreeMap::<String, usize>::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    counts.into_iter().map(|(key, count)| format!("{key} {count}"))
}

fn name_of(step: Step) -> &'static str {
    let (Step::Fault { name, .. } | Step::Other(name)) = step;
    name
}

#[tokio::test]
async fn faults_by_their_type() {
    let campaign = Campaign::new();
    let types = campaign.all("fault").map(|fault| name_of(campaign.steps[fault]).into());
    campaign.check(FAULTS_BY_TYPE, counted(types)).await;
}

#[tokio::test]
async fn crashes_within_200_steps_of_a_slow_disk() {
    let campaign = Campaign::new();
    let is_slow = |step| matches!(step, Step::Fault { name: "slow_disk", ms: 2001.., .. });
    campaign.check_crashes(AFTER_A_SLOW_DISK, |crash| campaign.upwards(crash).take(201).any(is_slow)).await;
}

#[tokio::test]
async fn crashes_after_a_snapshot_with_no_election_between() {
    let campaign = Campaign::new();
    let latest =
        |crash| campaign.upwards(crash).map(name_of).find(|name| ["snapshot", "election"].contains(name));
    let crashes = campaign.all("crash").filter(|&crash| latest(crash) == Some("snapshot"));
    let nodes = crashes.map(|crash| &campaign.tree.nodes[crash]);
    campaign.check(AFTER_A_SNAPSHOT, nodes.map(|node| format!("{} {}", node.id, node.depth))).await;
}

#[tokio::test]
async fn crashes_while_a_member_is_paused() {
    let campaign = Campaign::new();
    campaign.check_crashes(WHILE_PAUSED, |crash| campaign.active(crash, "pause", "resume") > 0).await;
}

#[tokio::test]
async fn pairs_of_faults_that_were_never_tried_within_three_steps() {
    let campaign = Campaign::new();
    let name = |step| match step {
        Step::Fault { name, target, .. } => Some(format!("{name}{target}")),
        Step::Other(_) => None,
    };
    let names: BTreeSet<String> = campaign.steps.iter().copied().filter_map(name).collect();
    let pairs =
        names.iter().flat_map(|a| names.iter().filter(move |b| a < *b).map(move |b| format!("{a} {b}")));
    let mut pairs: BTreeSet<String> = pairs.collect();
    for fault in campaign.all("fault") {
        let own = name(campaign.steps[fault]).unwrap();
        for other in campaign.upwards(fault).take(4).filter_map(name) {
            pairs.remove(&format!("{} {}", (&own).min(&other), (&own).max(&other)));
        }
    }
    campaign.check(PAIRS_NEVER_TRIED, pairs).await;
}

#[tokio::test]
async fn crashes_by_the_number_of_links_that_were_cut() {
    let campaign = Campaign::new();
    let links = campaign.all("crash").map(|crash| campaign.active(crash, "cut", "heal").to_string());
    campaign.check(BY_CUT_LINKS, counted(links)).await;
}

#[tokio::test]
async fn the_share_of_crashes_below_each_type_of_fault() {
    let campaign = Campaign::new();
    let mut below = vec![(0.0, 0.0); campaign.steps.len()];
    for (kind, crashes) in [("crash", 1.0), ("pass", 0.0)] {
        for above in campaign.all(kind).flat_map(|ending| campaign.tree.upwards(ending)) {
            below[above] = (below[above].0 + crashes, below[above].1 + 1.0);
        }
    }
    let found = rows(&campaign.tree, SHARE_OF_CRASHES).await;
    assert_eq!(found.len(), 8);
    for (name, share) in found.iter().map(|row| row.split_once(' ').unwrap()) {
        let faults =
            campaign.all("fault").filter(|&at| name_of(campaign.steps[at]) == name && below[at].1 > 0.0);
        let shares: Vec<f64> = faults.map(|at| below[at].0 / below[at].1).collect();
        let expected = shares.iter().sum::<f64>() / shares.len() as f64;
        assert!((share.parse::<f64>().unwrap() - expected).abs() < 1e-9, "{name}: {share} is not {expected}");
    }
}

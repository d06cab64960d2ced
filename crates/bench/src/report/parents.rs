//! Where the ingest nodes found the parents that lie outside their batches, by the nodes' own counters.

use super::PhaseReport;

impl PhaseReport {
    /// Takes each ingest node's Prometheus text from before and after the phase.
    pub fn parents(&mut self, before: &[String], after: &[String]) {
        let added = |name| {
            let nodes = before.iter().zip(after);
            nodes
                .filter_map(|(before, after)| counter(after, name)?.checked_sub(counter(before, name)?))
                .sum::<u64>() as f64
        };
        let [cached, owners, store] =
            ["parents_cached", "parents_from_owners", "parents_from_store"].map(added);
        let all = cached + owners + store;
        self.row(
            "parents",
            [
                ("looked_up", all),
                ("from_owners_percent", owners / all * 100.0),
                ("from_store_percent", store / all * 100.0),
                ("store_reads_for_each", added("store_reads") / all),
            ],
        );
    }
}

fn counter(metrics: &str, name: &str) -> Option<u64> {
    let start = format!("rootline_{name}_total ");
    metrics.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok())
}

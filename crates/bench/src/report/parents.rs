//! Where the ingest nodes found the parents that lie outside their batches, by the nodes' own counters.

use super::PhaseReport;

impl PhaseReport {
    /// Takes each ingest node's Prometheus text from before and after the phase.
    pub fn parents(&mut self, before: &[String], after: &[String]) {
        let added = |name| added(before, after, &format!("rootline_{name}_total"));
        let [cached, owners, store] =
            ["parents_cached", "parents_from_owners", "parents_from_store"].map(added);
        let all = cached + owners + store;
        self.row(
            "parents",
            [
                ("looked_up", all),
                ("from_owners_percent", owners / all * 100.0),
                ("from_depths_percent", added("parents_from_depths") / all * 100.0),
                ("from_store_percent", store / all * 100.0),
                ("store_reads_for_each", added("store_reads") / all),
            ],
        );
    }
}

/// What a series has gained on all the nodes that have not started again.
pub(super) fn added(before: &[String], after: &[String], series: &str) -> f64 {
    let value = |metrics: &str| -> u64 {
        let found =
            metrics.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok());
        found.unwrap_or(0)
    };
    before.iter().zip(after).map(|(before, after)| value(after).saturating_sub(value(before))).sum::<u64>()
        as f64
}

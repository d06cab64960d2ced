//! What the requests of appends and their compaction cost, by the ingest and compact nodes' own counters.

use super::monitor::PUT_DOLLARS;
use super::parents::added;
use super::{GET_DOLLARS, PhaseReport};

const MONTH_S: f64 = 30.0 * 24.0 * 3600.0;

impl PhaseReport {
    /// Takes their Prometheus text from before and after so many `seconds`.
    pub fn bill(&mut self, before: &[String], after: &[String], seconds: f64) {
        let rate = |verb| {
            added(before, after, &format!("rootline_store_requests_total{{verb=\"{verb}\"}}")) / seconds
        };
        let [gets, puts, lists] = ["get", "put", "list"].map(rate);
        let dollars = (gets * GET_DOLLARS + (puts + lists) * PUT_DOLLARS) * MONTH_S;
        self.row(
            "bill",
            [
                ("gets_per_s", gets),
                ("puts_per_s", puts),
                ("lists_per_s", lists),
                ("dollars_a_month", dollars),
            ],
        );
    }
}

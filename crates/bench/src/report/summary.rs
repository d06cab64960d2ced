//! A run in a few lines: one for each phase, with the figures that designs are compared by.

use super::{PhaseReport, QUARTERS, Report, short};

const TYPICAL_AND_WORST: &[&str] = &["p50", "p99"];

/// A label, and the row and the figures that follow it.
const ITEMS: [(&str, &str, &[&str]); 19] = [
    ("nodes/s", "appends", &["nodes_per_s"]),
    ("ack99", "ack_ms", &["p99"]),
    ("query99", "query_ms", &["p99"]),
    ("queries/s", "queries", &["per_s"]),
    ("cpu ms", "query_nodes", &["cpu_ms_per_query"]),
    ("merge", "merge_lag_max_by_quarter_s", &QUARTERS),
    ("pack", "pack_lag_max_by_quarter_s", &QUARTERS),
    ("drained", "backlog", &["drained_s"]),
    ("us/node", "compaction", &["cpu_us_per_node"]),
    ("gets/s", "store_requests", &["gets_per_s"]),
    ("$/month", "bill", &["dollars_a_month"]),
    ("stored", "tree", &["per_body_byte"]),
    ("reads", "running_rare_reads", TYPICAL_AND_WORST),
    ("rounds", "running_rare_rounds", TYPICAL_AND_WORST),
    ("ms", "running_rare_ms", TYPICAL_AND_WORST),
    ("fresh reads", "fresh_reads", TYPICAL_AND_WORST),
    ("rounds", "fresh_rounds", TYPICAL_AND_WORST),
    ("older reads", "older_reads", TYPICAL_AND_WORST),
    ("rounds", "older_rounds", TYPICAL_AND_WORST),
];

impl Report {
    pub fn summary(&self) -> String {
        let lines = self.phases.iter().filter_map(PhaseReport::summary);
        format!("summary of {}\n{}", self.tree.shape, lines.collect::<String>())
    }
}

impl PhaseReport {
    fn summary(&self) -> Option<String> {
        let has_appends = self.figure("appends", "nodes_per_s").is_some();
        let is_about_appends = |row: &str| row.ends_with("by_quarter_s") || row == "store_requests";
        let items = ITEMS.iter().filter(|(_, row, _)| has_appends || !is_about_appends(row));
        let items = items.filter_map(|(label, row, names)| {
            let values = names.iter().map(|name| self.figure(row, name).map(brief));
            Some(format!("{label} {}", values.collect::<Option<Vec<_>>>()?.join("/")))
        });
        let items: Vec<_> = items.collect();
        (!items.is_empty()).then(|| format!("  {}: {}\n", self.phase, items.join(", ")))
    }

    pub(super) fn figure(&self, row: &str, name: &str) -> Option<f64> {
        self.figures.get(row)?.get(name).copied()
    }
}

/// Two or more significant digits.
fn brief(value: f64) -> String {
    match value {
        _ if value.is_nan() => "-".into(),
        10.0.. => short(value.round()),
        3.0.. => format!("{}", (value * 10.0).round() / 10.0),
        _ => format!("{}", (value * 100.0).round() / 100.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_is_one_line_of_the_figures_that_it_has() {
        let mut report = PhaseReport { phase: "rare".into(), ..PhaseReport::default() };
        assert_eq!(report.summary(), None);
        report.row("pack_lag_max_by_quarter_s", QUARTERS.iter().copied().zip([f64::NAN, 4.04, 9.97, 118.4]));
        report.row("tree", [("nodes", 5.0), ("per_body_byte", 0.514)]);
        assert_eq!(report.summary().unwrap(), "  rare: stored 0.51\n");
        report.row("appends", [("nodes_per_s", 1_499_321.5)]);
        assert_eq!(report.summary().unwrap(), "  rare: nodes/s 1.50M, pack -/4/10/118, stored 0.51\n");
    }
}

//! What each stage of the write path costs for an appended node, by the ingest and compact nodes' own counters.

use super::PhaseReport;
use super::parents::added;

const STAGES: [&str; 8] = [
    "serving",
    "log_merge",
    "run_merge",
    "archiving",
    "table_merge",
    "low_level",
    "high_level",
    "level_merge",
];

impl PhaseReport {
    /// Takes their Prometheus text from before and after a phase that has appended `nodes`.
    pub fn stages(&mut self, before: &[String], after: &[String], nodes: u64) {
        let mut total = [0.0; 4];
        let mut row = |name: &str, [read, written, cpu, requests]: [f64; 4]| {
            let figures = [
                ("read_bytes", read),
                ("written_bytes", written),
                ("cpu_us", cpu),
                ("requests_a_million", requests * 1e6),
            ];
            if nodes > 0 && requests > 0.0 {
                self.row(format!("per_node_{name}"), figures);
            }
        };
        for stage in STAGES {
            let costs = ["read_bytes", "written_bytes", "cpu_microseconds", "requests"].map(|cost| {
                added(before, after, &format!("rootline_stage_{cost}_total{{stage=\"{stage}\"}}"))
                    / nodes as f64
            });
            row(stage, costs);
            total = std::array::from_fn(|cost| total[cost] + costs[cost]);
        }
        row("all_stages", total);
        self.mean_waits("append", "appended_batches", &["parents", "build", "commit"], before, after);
        let of_slots = ["gather", "encode", "write", "order", "look", "record"];
        self.mean_waits("log_slot", "log_slots", &of_slots, before, after);
    }

    fn mean_waits(&mut self, name: &str, count: &str, stages: &[&str], before: &[String], after: &[String]) {
        let count = added(before, after, &format!("rootline_{count}_total"));
        let mean = |stage| {
            added(before, after, &format!("rootline_{name}_microseconds_total{{stage=\"{stage}\"}}"))
                / count
                / 1e3
        };
        if count > 0.0 {
            let means = stages.iter().map(|&stage| (stage, mean(stage)));
            self.row(format!("{name}_mean_ms"), means.chain([("count", count)]));
        }
    }
}

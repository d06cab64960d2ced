//! What a cluster did with a surge, and how soon it was itself again.

use std::ops::Range;

use super::seconds::Second;
use super::{AppendTally, PhaseReport, Spread};

/// Acknowledgements come in bursts, so a rate is taken over this many seconds.
const STRETCH_S: usize = 5;
/// A second is normal if its p99 is at most this many times the median second's before the surge.
const NORMAL: f64 = 2.0;

impl PhaseReport {
    pub fn surge(&mut self, tally: &AppendTally, surge: Range<f64>, calm_rate: f64, factor: f64) {
        let seconds = |times: Range<f64>| tally.seconds.within(times);
        let rate = |seconds: &[Second]| seconds.iter().map(|it| it.done).sum::<f64>() / seconds.len() as f64;
        let p99 = |second: &Second| second.latency_ms.percentile(0.99);
        let (before, during, after) = &(
            seconds(tally.window.start..surge.start),
            seconds(tally.opened_s.clamp(surge.start, surge.end.floor())..surge.end),
            seconds(surge.end..tally.window.end),
        );
        let worst = during.windows(STRETCH_S).map(rate).reduce(f64::min).unwrap_or(f64::NAN);
        self.row(
            "surge_nodes_per_s",
            [("offered", calm_rate * factor), ("taken", rate(during)), ("worst", worst)],
        );
        self.row("opening", [("seconds", (tally.opened_s - surge.start).max(0.0))]);
        self.refusals(tally);

        let usual_ms = Spread::of(before.iter().map(p99)).percentile(0.5);
        let is_normal =
            |seconds: &[Second]| Spread::of(seconds.iter().map(p99)).percentile(0.5) <= NORMAL * usual_ms;
        // The median of a stretch, since any second may meet a slow write. One that has no p99 is not normal.
        let troubled = after.windows(STRETCH_S).rposition(|seconds| !is_normal(seconds));
        let recovery_s = troubled.map_or(0, |last| last + STRETCH_S.div_ceil(2));
        self.row("calm", [("ack_p99_ms", usual_ms), ("nodes_per_s", rate(before))]);
        self.row("recovery", [("seconds", recovery_s as f64), ("nodes_per_s", rate(after))]);
        if troubled.is_some_and(|last| last + STRETCH_S == after.len()) {
            self.notes.push("the cluster was not back to normal when the phase ended".into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::traffic::Ack;

    #[test]
    fn a_collapse_shows_in_the_worst_rate_and_a_slow_return_in_the_recovery() {
        let mut tally = AppendTally::new(1, 0.0..60.0);
        for second in 0..60 {
            let nodes = if (20..30).contains(&second) { 300 } else { 100 };
            let (due_s, latency_s) =
                (f64::from(second), if (20..47).contains(&second) { 0.75 } else { 0.25 });
            tally.add(Ack {
                writer: 0,
                due_s,
                sent_s: 0.0,
                done_s: due_s + latency_s,
                nodes,
                retries: 0,
                was_held: false,
            });
        }
        let mut report = PhaseReport::default();
        report.surge(&tally, 20.0..40.0, 100.0, 5.0);
        let figures = serde_json::to_value(&report.figures).unwrap();
        assert_eq!(
            figures["surge_nodes_per_s"],
            serde_json::json!({"offered": 500.0, "taken": 200.0, "worst": 100.0})
        );
        assert_eq!((figures["recovery"]["seconds"].as_f64(), report.notes.len()), (Some(7.0), 0));
    }
}

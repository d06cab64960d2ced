//! Sums up the writers' acknowledgements as they come.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rootline_protocol::Error;

use super::surge::Second;
use super::{PhaseReport, Spread};
use crate::traffic::{Ack, BATCH_INTERVAL_S};

/// How long after a fault its effect on acknowledgements is measured.
const AFTERMATH_S: f64 = 10.0;

/// Latency is of the batches that overlap `window`, the rate of those acknowledged in it.
#[derive(Default)]
pub struct AppendTally {
    pub window: Range<f64>,
    /// When a fault begins.
    pub trouble_s: f64,
    /// When sudden writers last had all their streams.
    pub opened_s: f64,
    nodes: f64,
    retries: f64,
    held_back: f64,
    latency_ms: Spread,
    after_fault_ms: Spread,
    writers: Vec<Writer>,
    /// Empty unless they are asked for.
    pub(super) seconds: Vec<Second>,
    /// How long the attempts took that failed, and how many did with each code.
    pub(super) refusal_ms: Spread,
    pub(super) refusals: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Default)]
struct Writer {
    batches: usize,
    /// These two count from the fault to the window's end.
    last_heard_s: f64,
    longest_silence_s: f64,
}

impl Writer {
    fn hear(&mut self, now_s: f64, trouble_s: f64) {
        self.longest_silence_s = self.longest_silence_s.max(now_s - self.last_heard_s.max(trouble_s));
        self.last_heard_s = now_s;
    }
}

impl AppendTally {
    pub fn new(writers: usize, window: Range<f64>) -> Self {
        AppendTally { window, writers: vec![Writer::default(); writers], ..AppendTally::default() }
    }

    pub fn keep_each_second(&mut self) {
        self.seconds.resize_with(self.window.end.ceil() as usize, Second::default);
    }

    pub fn add_refusal(&mut self, error: &Error, took: Duration) {
        self.refusal_ms.add(took.as_secs_f64() * 1e3);
        *self.refusals.entry(format!("{:?}", error.code).to_lowercase()).or_default() += 1.0;
    }

    pub fn add(&mut self, ack: Ack) {
        let latency_ms = (ack.done_s - ack.due_s) * 1e3;
        self.seconds.get_mut(ack.done_s as usize).into_iter().for_each(|it| it.nodes += ack.nodes as f64);
        self.seconds.get_mut(ack.due_s as usize).into_iter().for_each(|it| it.latency_ms.add(latency_ms));
        if self.trouble_s <= ack.done_s && ack.due_s < self.trouble_s + AFTERMATH_S {
            self.after_fault_ms.add(latency_ms);
        }
        let writer = &mut self.writers[ack.writer];
        writer.batches += 1;
        writer.hear(ack.done_s.min(self.window.end), self.trouble_s);
        if self.window.contains(&ack.done_s) {
            self.nodes += ack.nodes as f64;
        }
        if self.window.start <= ack.done_s && ack.due_s < self.window.end {
            self.retries += f64::from(ack.retries);
            self.held_back += f64::from(ack.was_held);
            self.latency_ms.add(latency_ms);
        }
    }
}

impl PhaseReport {
    pub fn appends(&mut self, tally: &AppendTally) {
        let rate = tally.nodes / (tally.window.end - tally.window.start);
        let figures =
            [("nodes_per_s", rate), ("retries", tally.retries), ("batches_held_back", tally.held_back)];
        self.row("appends", figures);
        self.percentiles("ack_ms", &tally.latency_ms);
    }

    /// Batches that were due but never sent have no latency to count, so the report must mention them.
    pub fn unsent_batches(&mut self, tally: &AppendTally) {
        let due = ((tally.window.end / BATCH_INTERVAL_S) as usize).saturating_sub(1);
        let behind = tally.writers.iter().map(|writer| due.saturating_sub(writer.batches));
        if let Some(worst @ 1..) = behind.clone().max() {
            let (unsent, worst) = (behind.sum::<usize>(), worst as f64 * BATCH_INTERVAL_S);
            self.notes.push(format!(
                "the writers ended up to {worst} s behind schedule; ack_ms leaves out {unsent} batches never sent"
            ));
        }
    }

    /// The longest time from the fault on that each writer went without an acknowledgement.
    pub fn appends_in_fault(&mut self, tally: &AppendTally) {
        let silences = tally.writers.iter().copied().map(|mut writer| {
            writer.hear(tally.window.end, tally.trouble_s);
            writer.longest_silence_s
        });
        self.spread("appends_resume_s", silences);
        self.percentiles("ack_after_fault_ms", &tally.after_fault_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_decides_what_counts() {
        let mut tally = AppendTally { trouble_s: 12.0, ..AppendTally::new(3, 10.0..20.0) };
        let times = [(0, 1.0, 2.0), (0, 9.0, 11.0), (0, 11.0, 15.0), (0, 19.0, 27.0), (1, 20.0, 21.0)];
        for (writer, due_s, done_s) in times.into_iter().chain([(2, 18.0, 19.0)]) {
            tally.add(Ack { writer, due_s, done_s, nodes: 10, retries: 1, was_held: false });
        }
        let mut report = PhaseReport::default();
        report.appends(&tally);
        report.appends_in_fault(&tally);
        let expected = serde_json::json!({
            "appends": {"nodes_per_s": 3.0, "retries": 4.0, "batches_held_back": 0.0},
            "ack_ms": {"p50": 2000.0, "p99": 8000.0, "max": 8000.0, "count": 4.0},
            "appends_resume_s": {"p50": 7.0, "p99": 8.0, "max": 8.0, "count": 3.0},
            "ack_after_fault_ms": {"p50": 1000.0, "p99": 8000.0, "max": 8000.0, "count": 4.0},
        });
        assert_eq!(serde_json::to_value(&report.figures).unwrap(), expected);
    }
}

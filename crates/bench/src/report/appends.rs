//! Sums up the writers' acknowledgements as they come.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rootline_protocol::Error;
use serde::{Deserialize, Serialize};

use super::seconds::Seconds;
use super::{Merge, PhaseReport, Spread};
use crate::traffic::Ack;

/// How long after a fault its effect on acknowledgements is measured.
const AFTERMATH_S: f64 = 10.0;

/// Latency is of the batches that overlap `window`, the rate of those acknowledged in it.
#[derive(Default, Serialize, Deserialize)]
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
    /// From when a batch was sent, and so without what its writer was behind.
    reply_ms: Spread,
    after_fault_ms: Spread,
    writers: Vec<Writer>,
    pub(super) seconds: Seconds,
    /// How long the attempts took that failed, and how many did with each code.
    pub(super) refusal_ms: Spread,
    pub(super) refusals: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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

    pub fn add_refusal(&mut self, error: &Error, took: Duration) {
        self.refusal_ms.add(took.as_secs_f64() * 1e3);
        *self.refusals.entry(format!("{:?}", error.code).to_lowercase()).or_default() += 1.0;
    }

    pub fn add(&mut self, ack: Ack) {
        let latency_ms = (ack.done_s - ack.due_s) * 1e3;
        self.seconds.add(ack.due_s, ack.done_s, ack.nodes as f64);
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
            self.reply_ms.add((ack.done_s - ack.sent_s) * 1e3);
        }
    }
}

impl Merge for AppendTally {
    fn merge(&mut self, other: Self) {
        self.window = self.window.start.min(other.window.start)..self.window.end.max(other.window.end);
        self.opened_s = self.opened_s.max(other.opened_s);
        self.nodes += other.nodes;
        self.retries += other.retries;
        self.held_back += other.held_back;
        self.latency_ms.merge(other.latency_ms);
        self.reply_ms.merge(other.reply_ms);
        self.after_fault_ms.merge(other.after_fault_ms);
        self.writers.extend(other.writers);
        self.seconds.merge(other.seconds);
        self.refusal_ms.merge(other.refusal_ms);
        other.refusals.into_iter().for_each(|(code, count)| *self.refusals.entry(code).or_default() += count);
    }
}

impl PhaseReport {
    pub fn appends(&mut self, tally: &AppendTally) {
        let rate = tally.nodes / (tally.window.end - tally.window.start);
        let figures =
            [("nodes_per_s", rate), ("retries", tally.retries), ("batches_held_back", tally.held_back)];
        self.row("appends", figures);
        self.percentiles("ack_ms", &tally.latency_ms);
        self.percentiles("ack_since_sent_ms", &tally.reply_ms);
    }

    pub fn course_of_appends(&mut self, tally: &AppendTally) {
        self.course("ack", "nodes", &tally.seconds, &tally.window);
        if !tally.refusals.is_empty() {
            self.refusals(tally);
        }
    }

    pub(super) fn refusals(&mut self, tally: &AppendTally) {
        self.percentiles("refusal_ms", &tally.refusal_ms);
        self.row("refusals", tally.refusals.iter().map(|(code, &count)| (&**code, count)));
    }

    /// Batches that were due but never sent have no latency to count, so the report must mention them.
    pub fn unsent_batches(&mut self, tally: &AppendTally, interval_s: f64) {
        let due = ((tally.window.end / interval_s) as usize).saturating_sub(1);
        let behind = tally.writers.iter().map(|writer| due.saturating_sub(writer.batches));
        if let Some(worst @ 1..) = behind.clone().max() {
            let (unsent, worst) = (behind.sum::<usize>(), worst as f64 * interval_s);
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
    fn merged_tallies_report_what_one_would_have() {
        let [mut one, mut quick, mut slow] = [2, 1, 1].map(|writers| AppendTally::new(writers, 4.0..40.0));
        for number in 0..400 {
            let (due_s, is_slow) = (f64::from(number) / 10.0, number % 30 == 0);
            let done_s = due_s + if is_slow { due_s / 10.0 } else { 0.1 };
            let ack = Ack {
                writer: 0,
                due_s,
                sent_s: due_s,
                done_s,
                nodes: 9,
                retries: number % 2,
                was_held: is_slow,
            };
            one.add(Ack { writer: is_slow.into(), ..ack });
            if is_slow { slow.add(ack) } else { quick.add(ack) }
        }
        quick.merge(slow);
        let [one, merged] = [one, quick].map(|tally| {
            let mut report = PhaseReport::default();
            report.appends(&tally);
            report.course_of_appends(&tally);
            report.appends_in_fault(&tally);
            serde_json::to_value(report).unwrap()
        });
        assert_eq!(one, merged);
    }

    #[test]
    fn the_window_decides_what_counts() {
        let mut tally = AppendTally { trouble_s: 12.0, ..AppendTally::new(3, 10.0..20.0) };
        let times = [(0, 1.0, 2.0), (0, 9.0, 11.0), (0, 11.0, 15.0), (0, 19.0, 27.0), (1, 20.0, 21.0)];
        for (writer, due_s, done_s) in times.into_iter().chain([(2, 18.0, 19.0)]) {
            tally.add(Ack {
                writer,
                due_s,
                sent_s: done_s - 1.0,
                done_s,
                nodes: 10,
                retries: 1,
                was_held: false,
            });
        }
        let mut report = PhaseReport::default();
        report.appends(&tally);
        report.appends_in_fault(&tally);
        let expected = serde_json::json!({
            "appends": {"nodes_per_s": 3.0, "retries": 4.0, "batches_held_back": 0.0},
            "ack_ms": {"p50": 2000.0, "p99": 8000.0, "max": 8000.0, "count": 4.0},
            "ack_since_sent_ms": {"p50": 1000.0, "p99": 1000.0, "max": 1000.0, "count": 4.0},
            "appends_resume_s": {"p50": 7.0, "p99": 8.0, "max": 8.0, "count": 3.0},
            "ack_after_fault_ms": {"p50": 1000.0, "p99": 8000.0, "max": 8000.0, "count": 4.0},
        });
        assert_eq!(serde_json::to_value(&report.figures).unwrap(), expected);
    }
}

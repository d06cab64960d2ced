//! The course of a phase's appends or queries, in which a dip or a slow decline shows.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Merge, PhaseReport, QUARTERS, Spread};

#[derive(Default, Serialize, Deserialize)]
pub struct Seconds(Vec<Second>);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Second {
    /// The nodes or the queries that were finished in it.
    pub done: f64,
    /// Of the requests that were due in it.
    pub latency_ms: Spread,
}

/// A second as the report has it.
#[derive(Serialize)]
pub struct SecondReport {
    done: f64,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
}

impl Seconds {
    pub fn add(&mut self, due_s: f64, done_s: f64, amount: f64) {
        self.at(done_s as usize).done += amount;
        self.at(due_s as usize).latency_ms.add_roughly((done_s - due_s) * 1e3);
    }

    /// The whole seconds between two times.
    pub fn within(&self, times: Range<f64>) -> Vec<Second> {
        let numbers = times.start.ceil() as usize..times.end as usize;
        numbers.map(|number| self.0.get(number).cloned().unwrap_or_default()).collect()
    }

    fn at(&mut self, number: usize) -> &mut Second {
        self.0.resize_with(self.0.len().max(number + 1), Second::default);
        &mut self.0[number]
    }
}

impl Merge for Seconds {
    fn merge(&mut self, other: Self) {
        other.0.into_iter().enumerate().for_each(|(number, second)| self.at(number).merge(second));
    }
}

impl Merge for Second {
    fn merge(&mut self, other: Self) {
        self.done += other.done;
        self.latency_ms.merge(other.latency_ms);
    }
}

impl PhaseReport {
    /// Notes by the wall clock when the `window` was, which counts from `start`.
    pub fn times(&mut self, start: Instant, window: &Range<f64>) {
        let start_s = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(start.elapsed()).as_secs_f64();
        self.measured_unix_s = Some(start_s + window.start..start_s + window.end);
    }

    /// Adds every second under `name`, and for each quarter of the `window` the rate of `unit` and the p99.
    pub(super) fn course(&mut self, name: &str, unit: &str, seconds: &Seconds, window: &Range<f64>) {
        let edge = |quarter: f64| (window.start + (window.end - window.start) * quarter / 4.0).round();
        let quarters = [0.0, 1.0, 2.0, 3.0].map(|quarter| {
            let (times, mut all) = (edge(quarter)..edge(quarter + 1.0), Second::default());
            seconds.within(times.clone()).into_iter().for_each(|second| all.merge(second));
            (all.done / (times.end - times.start), all.latency_ms.percentile(0.99))
        });
        self.row(format!("{unit}_per_s_by_quarter"), QUARTERS.into_iter().zip(quarters.map(|it| it.0)));
        self.row(format!("{name}_p99_by_quarter_ms"), QUARTERS.into_iter().zip(quarters.map(|it| it.1)));
        let each = seconds.0.iter().map(|Second { done, latency_ms }| {
            let [p50_ms, p99_ms, max_ms] = [0.5, 0.99, 1.0].map(|share| latency_ms.percentile(share));
            SecondReport { done: *done, p50_ms, p99_ms, max_ms }
        });
        self.seconds.0.push((name.into(), each.collect()));
    }
}

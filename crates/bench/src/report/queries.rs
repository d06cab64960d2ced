//! Sums up the queriers' answers as they come.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::seconds::Seconds;
use super::{Merge, PhaseReport, Spread};
use crate::traffic::{Answer, LeafClass};
use crate::tree::Kinds;

/// S3's price for one read.
pub const GET_DOLLARS: f64 = 0.4e-6;

/// Enough for the slowest hundredth of a million answers.
const SLOWEST_KEPT: usize = 10_000;
const KEPT_OF_SLOWEST: [&str; 5] = ["ms", "first_byte_ms", "rounds", "reply_bytes", "store_bytes"];

/// Latency and store cost.
#[derive(Default, Serialize, Deserialize)]
pub struct Costs {
    latency_ms: Spread,
    first_byte_ms: Spread,
    /// By their latency's bits, which sort as it does, and then by their start's.
    slowest: BTreeMap<(u64, u64), [f64; KEPT_OF_SLOWEST.len()]>,
    rounds: Spread,
    reads: Spread,
    sums: Sums,
}

#[derive(Default, Serialize, Deserialize)]
struct Sums {
    depth: f64,
    reply_bytes: f64,
    store_bytes: f64,
    store_reads: f64,
    retries: f64,
    latency_s: f64,
    held_s: f64,
}

impl Costs {
    pub fn of(answers: &[Answer]) -> Self {
        let mut costs = Costs::default();
        answers.iter().for_each(|answer| costs.add(answer));
        costs
    }

    fn add(&mut self, answer: &Answer) {
        self.latency_ms.add(answer.latency_ms);
        self.first_byte_ms.add(answer.first_byte_ms);
        let Answer { latency_ms, first_byte_ms, reply_bytes, cost, .. } = *answer;
        let kept = [latency_ms, first_byte_ms, cost.rounds.into(), reply_bytes as f64, cost.bytes as f64];
        self.slowest.insert((latency_ms.to_bits(), answer.start_s.to_bits()), kept);
        if self.slowest.len() > SLOWEST_KEPT {
            self.slowest.pop_first();
        }
        self.rounds.add(answer.cost.rounds.into());
        self.reads.add(answer.cost.reads as f64);
        self.sums.depth += answer.depth as f64;
        self.sums.reply_bytes += answer.reply_bytes as f64;
        self.sums.store_bytes += answer.cost.bytes as f64;
        self.sums.store_reads += answer.cost.reads as f64;
        self.sums.retries += f64::from(answer.retries);
        self.sums.latency_s += answer.latency_ms / 1e3;
        self.sums.held_s += answer.held_s;
    }
}

impl Merge for Costs {
    fn merge(&mut self, other: Self) {
        self.latency_ms.merge(other.latency_ms);
        self.first_byte_ms.merge(other.first_byte_ms);
        self.slowest.extend(other.slowest);
        self.rounds.merge(other.rounds);
        self.reads.merge(other.reads);
        self.sums.depth += other.sums.depth;
        self.sums.reply_bytes += other.sums.reply_bytes;
        self.sums.store_bytes += other.sums.store_bytes;
        self.sums.store_reads += other.sums.store_reads;
        self.sums.retries += other.sums.retries;
        self.sums.latency_s += other.sums.latency_s;
        self.sums.held_s += other.sums.held_s;
    }
}

/// Latency and cost are of the queries that overlap `window`, the rates of those that ended in it.
#[derive(Default, Serialize, Deserialize)]
pub struct QueryTally {
    window: Range<f64>,
    /// When a fault lasts.
    trouble: Range<f64>,
    costs: Costs,
    /// In the order of [`LeafClass`].
    class_ms: [Spread; 3],
    /// For rare kinds, common ones and all.
    filter_ms: [Spread; 3],
    /// Of the queries that ended before `trouble`, overlapped it, and began after it.
    third_ms: [Spread; 3],
    /// With those of the warm-up.
    pub answered: f64,
    ended: f64,
    ended_bytes: f64,
    seconds: Seconds,
}

impl QueryTally {
    pub fn new(window: Range<f64>, trouble: Range<f64>) -> Self {
        QueryTally { window, trouble, ..QueryTally::default() }
    }

    pub fn add(&mut self, answer: &Answer) {
        self.answered += 1.0;
        self.seconds.add(answer.start_s, answer.end_s(), 1.0);
        if answer.end_s() < self.window.start {
            return;
        }
        self.costs.add(answer);
        self.class_ms[answer.class as usize].add(answer.latency_ms);
        let filter = match answer.kinds {
            Kinds::Rare | Kinds::RareWithTheirKeys | Kinds::Crashes => 0,
            Kinds::Common | Kinds::Several => 1,
            Kinds::All => 2,
        };
        self.filter_ms[filter].add(answer.latency_ms);
        let third = match answer.start_s {
            _ if answer.end_s() < self.trouble.start => 0,
            start if start < self.trouble.end => 1,
            _ => 2,
        };
        self.third_ms[third].add(answer.latency_ms);
        if answer.end_s() < self.window.end {
            self.ended += 1.0;
            self.ended_bytes += answer.reply_bytes as f64;
        }
    }
}

impl Merge for QueryTally {
    fn merge(&mut self, other: Self) {
        self.costs.merge(other.costs);
        self.class_ms.merge(other.class_ms);
        self.filter_ms.merge(other.filter_ms);
        self.third_ms.merge(other.third_ms);
        self.answered += other.answered;
        self.ended += other.ended;
        self.ended_bytes += other.ended_bytes;
        self.seconds.merge(other.seconds);
    }
}

impl PhaseReport {
    pub fn queries(&mut self, tally: &QueryTally) {
        self.answers("query", &tally.costs);
        self.course("query", "queries", &tally.seconds, &tally.window);
        for (class, name) in LeafClass::NAMED {
            self.percentiles(format!("query_{name}_ms"), &tally.class_ms[class as usize]);
        }
        for (name, spread) in ["rare", "common", "all"].into_iter().zip(&tally.filter_ms) {
            if spread.count() > 0.0 && spread.count() < tally.costs.latency_ms.count() {
                self.percentiles(format!("query_{name}_ms"), spread);
            }
        }
        let (seconds, sums) = (tally.window.end - tally.window.start, &tally.costs.sums);
        let waiting = sums.held_s / (sums.held_s + sums.latency_s) * 100.0;
        self.row(
            "queries",
            [
                ("with_warmup", tally.answered),
                ("per_s", tally.ended / seconds),
                ("reply_bytes_per_s", tally.ended_bytes / seconds),
                ("waiting_for_checks_percent", (waiting * 100.0).round() / 100.0),
            ],
        );
        if waiting > 1.0 {
            self.notes.push(format!(
                "checking throttled the queriers: they waited for it {waiting:.0}% of the time"
            ));
        }
    }

    /// Compares the queries that overlap the fault, and those after it, with those that ended before it.
    pub fn queries_in_fault(&mut self, tally: &QueryTally) {
        for (name, spread) in ["calm", "in_fault", "after_fault"].into_iter().zip(&tally.third_ms) {
            self.percentiles(format!("query_{name}_ms"), spread);
        }
        let [calm, during, after] = tally.third_ms.each_ref().map(|spread| spread.percentile(0.99));
        self.row("query_p99_over_calm", [("in_fault", during / calm), ("after_fault", after / calm)]);
    }

    pub fn each_query_node(&mut self, Costs { sums, .. }: &Costs, nodes: usize) {
        let all = [("store_reads", sums.store_reads), ("store_bytes", sums.store_bytes)];
        self.row("each_query_node", all.map(|(name, sum)| (name, sum / nodes as f64)));
    }

    /// Adds rows that begin with `name`.
    pub fn answers(&mut self, name: &str, costs: &Costs) {
        self.percentiles(format!("{name}_ms"), &costs.latency_ms);
        self.percentiles(format!("{name}_first_byte_ms"), &costs.first_byte_ms);
        self.percentiles(format!("{name}_rounds"), &costs.rounds);
        self.percentiles(format!("{name}_reads"), &costs.reads);
        let (sums, count) = (&costs.sums, costs.latency_ms.count());
        self.row(
            format!("{name}_mean"),
            [
                ("depth", (sums.depth / count).round()),
                ("reply_bytes", sums.reply_bytes / count),
                ("store_bytes", sums.store_bytes / count),
                ("store_reads", sums.store_reads / count),
                ("retries", sums.retries / count),
                ("dollars_per_thousand", sums.store_reads / count * 1e3 * GET_DOLLARS),
            ],
        );
        let slowest = costs.slowest.values().rev().take((count / 100.0).ceil() as usize);
        let mean = |at: usize| slowest.clone().map(|kept| kept[at]).sum::<f64>() / slowest.len() as f64;
        self.row(format!("{name}_slowest_percent"), KEPT_OF_SLOWEST.into_iter().zip((0..).map(mean)));
    }
}

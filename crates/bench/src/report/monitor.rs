//! Watches the cluster during a phase: lag and files, the stores' counters, and each process.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rootline_local::{ClusterFile, Role};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::{Instant, sleep};

use super::{GET_DOLLARS, Moment, PhaseReport, QUARTERS, short};
use crate::target::{StoreStats, Target};
use crate::tree::Shape;

/// S3's price for one write or listing.
pub(super) const PUT_DOLLARS: f64 = 5e-6;
const GENERATOR: &str = "generator";
const PROCESS_INTERVAL: Duration = Duration::from_millis(250);
pub const TREE_INTERVAL: Duration = Duration::from_secs(2);
/// A backlog has drained once neither lag is above this.
const DRAINED_LAG_S: f64 = 15.0;

pub struct Monitor<'a> {
    pub target: &'a Target,
    pub shape: Shape,
    pub phase: String,
    /// The phase only appends, so all the store's requests are the price of its nodes.
    pub prices_nodes: bool,
}

impl Monitor<'_> {
    /// Runs a phase, and adds what was seen meanwhile to its report.
    pub async fn watch(self, phase: impl Future<Output = Result<PhaseReport>>) -> Result<PhaseReport> {
        let (start, before) = (Instant::now(), self.target.stores.stats().await?);
        let urls = self.target.ingest_and_compact_urls().await?;
        let counted = self.target.metrics_of(&urls).await;
        let (mut timeline, mut processes) = (vec![self.moment(start).await?], Processes::default());
        let dir = self.target.local.as_ref().map(|local| local.dir.as_path());
        let follow_tree = async {
            if !self.target.board.is_first() {
                return std::future::pending().await;
            }
            loop {
                sleep(TREE_INTERVAL).await;
                let moment = self.moment(start).await?;
                self.show(timeline[timeline.len() - 1], moment);
                timeline.push(moment);
            }
        };
        let follow_processes = async {
            loop {
                processes.sample(dir);
                sleep(PROCESS_INTERVAL).await;
            }
        };
        let mut report = tokio::select! {
            biased;
            never = follow_processes => never,
            report = phase => report?,
            failure = follow_tree => return failure,
        };
        processes.sample(dir);
        self.target.expect_all_running().await?;
        let end = self.moment(start).await?;
        timeline.push(end);
        let body_bytes = end.nodes as f64 * self.shape.mean_body_bytes();
        report.tree_state(&timeline, body_bytes);
        let added = end.nodes.saturating_sub(timeline[0].nodes);
        let appended = self.prices_nodes.then_some(added);
        report.store_use(&before, &self.target.stores.stats().await?, end.seconds, body_bytes, appended);
        report.stages(&counted, &self.target.metrics_of(&urls).await, added);
        let cpu_s = |role: Role| -> f64 {
            let of_role = processes.used.iter().filter(|(name, _)| name.starts_with(role.name()));
            of_role.map(|(_, used)| used.cpu_s).sum()
        };
        if added > 0 && dir.is_some() {
            report.row("compaction", [("cpu_us_per_node", cpu_s(Role::Compact) * 1e6 / added as f64)]);
        }
        if let Some(queries) = report.figure("queries", "with_warmup").filter(|_| dir.is_some()) {
            report.row("query_nodes", [("cpu_ms_per_query", cpu_s(Role::Query) * 1e3 / queries)]);
        }
        if let Some(nodes) = appended {
            let own_nodes = nodes as f64 / self.target.board.generators() as f64;
            report.row("generator", [("nodes_per_cpu_s", own_nodes / processes.used[GENERATOR].cpu_s)]);
        }
        for (name, used) in processes.used {
            let figures = [
                ("peak_bytes", used.peak_bytes as f64),
                ("cpu_s", used.cpu_s),
                ("cores", used.cpu_s / end.seconds),
            ];
            report.row(format!("process_{name}"), figures);
        }
        Ok(PhaseReport { phase: self.phase, timeline, ..report })
    }

    async fn moment(&self, start: Instant) -> Result<Moment> {
        Moment::of(self.target, &self.target.tree, start).await
    }

    fn show(&self, before: Moment, now: Moment) {
        let Moment { seconds, nodes, files, merge_lag_s, pack_lag_s, .. } = now;
        let rate = short(((nodes as f64 - before.nodes as f64) / (seconds - before.seconds)).round());
        let (phase, nodes) = (&self.phase, short(nodes as f64));
        eprintln!(
            "{phase} {seconds:.0} s: {nodes} nodes, {rate}/s, {files} files, \
             merge lag {merge_lag_s:.1} s, pack lag {pack_lag_s:.1} s"
        );
    }
}

impl Moment {
    pub async fn of(target: &Target, tree: &str, start: Instant) -> Result<Moment> {
        let tree = target.watcher.describe_tree(tree).await?;
        Ok(Moment {
            seconds: start.elapsed().as_secs_f64(),
            nodes: tree.nodes,
            files: tree.files,
            bytes: tree.bytes,
            merge_lag_s: tree.merge_lag_s,
            pack_lag_s: tree.pack_lag_s,
        })
    }
}

impl PhaseReport {
    /// What became of the backlog after the compact nodes returned, `outage_s` into the phase.
    pub fn backlog(&mut self, outage_s: f64) {
        let lag = |moment: &Moment| moment.merge_lag_s.max(moment.pack_lag_s);
        let most = self.timeline.iter().map(lag).fold(0.0, f64::max);
        let drained = self.timeline.iter().rev().take_while(|moment| lag(moment) <= DRAINED_LAG_S).last();
        let drained_s = drained.map_or(f64::NAN, |moment| (moment.seconds - outage_s).max(0.0));
        self.row("backlog", [("most_lag_s", most), ("drained_s", drained_s)]);
    }

    pub fn lags_by_quarter(&mut self, prefix: &str, timeline: &[Moment]) {
        self.row(
            format!("{prefix}merge_lag_max_by_quarter_s"),
            most_by_quarter(timeline, |at| at.merge_lag_s),
        );
        self.row(format!("{prefix}pack_lag_max_by_quarter_s"), most_by_quarter(timeline, |at| at.pack_lag_s));
    }

    fn tree_state(&mut self, timeline: &[Moment], body_bytes: f64) {
        let end = timeline[timeline.len() - 1];
        let mut course = |name, of: fn(&Moment) -> f64| {
            let spread = super::Spread::of(timeline.iter().map(of));
            self.row(
                name,
                [("p50", spread.percentile(0.5)), ("max", spread.percentile(1.0)), ("end", of(&end))],
            );
        };
        course("merge_lag_s", |moment| moment.merge_lag_s);
        course("pack_lag_s", |moment| moment.pack_lag_s);
        course("files", |moment| moment.files as f64);
        self.lags_by_quarter("", timeline);
        let (nodes, bytes) = (end.nodes as f64, end.bytes as f64);
        let per_body_byte = bytes / body_bytes;
        self.row("tree", [("nodes", nodes), ("live_bytes", bytes), ("per_body_byte", per_body_byte)]);
        self.timeline = timeline.to_vec();
    }

    fn store_use(
        &mut self,
        before: &[StoreStats],
        after: &[StoreStats],
        seconds: f64,
        body_bytes: f64,
        appended: Option<u64>,
    ) {
        if after.is_empty() {
            return;
        }
        let total = |of: fn(&StoreStats) -> f64| after.iter().map(of).sum::<f64>();
        let added = |of| total(of) - before.iter().map(of).sum::<f64>();
        let stored = total(|stats| stats.bytes_stored);
        let objects = total(|stats| stats.objects);
        self.row("store", [("objects", objects), ("bytes", stored), ("per_body_byte", stored / body_bytes)]);
        let (gets, puts, lists) =
            (added(|stats| stats.gets), added(|stats| stats.puts), added(|stats| stats.lists));
        let throttled = added(|stats| stats.throttled) / (gets + puts + lists).max(1.0) * 100.0;
        let requests =
            [("gets", gets), ("puts", puts), ("lists", lists), ("deletes", added(|stats| stats.deletes))];
        let shares = [("gets_per_s", gets / seconds), ("throttled_percent", throttled)];
        self.row("store_requests", requests.into_iter().chain(shares));
        let slow_calls = added(|stats| stats.slow_disk_calls);
        if slow_calls > 0.0 {
            self.notes.push(format!(
                "the store was slow: {slow_calls} calls to its disk took over 250 ms, which these timings include"
            ));
        }
        let (read, written) = (added(|stats| stats.bytes_read), added(|stats| stats.bytes_written));
        let dollars = gets * GET_DOLLARS + (puts + lists) * PUT_DOLLARS;
        let use_ = [
            ("bytes_read", read),
            ("bytes_written", written),
            ("dollars_per_hour", dollars * 3600.0 / seconds),
        ];
        self.row("store_traffic", use_);
        if let Some(nodes) = appended {
            let scale = |(name, value): (&'static str, f64)| (name, value * 1e9 / nodes as f64);
            self.row("per_billion_nodes", requests.into_iter().chain([("dollars", dollars)]).map(scale));
        }
    }
}

/// A lag that is steady is no higher in the last quarter of a phase than in the second.
fn most_by_quarter(timeline: &[Moment], of: fn(&Moment) -> f64) -> [(&'static str, f64); 4] {
    let mut quarters = QUARTERS.map(|name| (name, f64::NAN));
    for moment in timeline {
        let quarter = (moment.seconds / timeline[timeline.len() - 1].seconds * 4.0) as usize;
        let (_, most) = &mut quarters[quarter.min(3)];
        *most = most.max(of(moment));
    }
    quarters
}

/// What the generator and a local cluster's processes have used since the first sample.
#[derive(Default)]
struct Processes {
    system: System,
    cpu_ms: HashMap<Pid, u64>,
    used: BTreeMap<String, Used>,
}

#[derive(Default)]
struct Used {
    peak_bytes: u64,
    cpu_s: f64,
}

impl Processes {
    fn sample(&mut self, dir: Option<&Path>) {
        // A restarted process keeps its name, and `cluster.json` has its new pid.
        let cluster =
            dir.and_then(|dir| ClusterFile::read(dir).ok()).map_or(Vec::new(), |file| file.processes);
        let nodes = cluster.iter().enumerate().map(|(index, process)| {
            let number = cluster[..index].iter().filter(|other| other.role == process.role).count();
            (format!("{}_{number}", process.role.name()), Pid::from_u32(process.pid))
        });
        let named: Vec<_> = nodes.chain([(GENERATOR.into(), Pid::from_u32(std::process::id()))]).collect();
        let pids: Vec<_> = named.iter().map(|&(_, pid)| pid).collect();
        let wanted = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&pids), true, wanted);
        let is_first = self.used.is_empty();
        for (name, pid) in named {
            let Some(process) = self.system.process(pid) else { continue };
            let now = process.accumulated_cpu_time();
            let before = self.cpu_ms.insert(pid, now).unwrap_or(if is_first { now } else { 0 });
            let used = self.used.entry(name).or_default();
            used.cpu_s += now.saturating_sub(before) as f64 / 1e3;
            used.peak_bytes = used.peak_bytes.max(process.memory());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phase_notes_only_its_own_slow_calls_to_the_disk() {
        let notes = |before, after| {
            let stats = |slow_disk_calls| [StoreStats { slow_disk_calls, ..StoreStats::default() }];
            let mut report = PhaseReport::default();
            report.store_use(&stats(before), &stats(after), 1.0, 1.0, None);
            report.notes.concat()
        };
        assert_eq!(notes(3.0, 3.0), "");
        assert!(notes(3.0, 5.0).starts_with("the store was slow: 2 calls"));
    }

    #[test]
    fn a_backlog_has_drained_once_its_lag_stays_low() {
        let drained_s = |lags: &[f64]| {
            let moment = |(step, &pack_lag_s): (u32, _)| Moment {
                seconds: f64::from(step) * 10.0,
                nodes: 0,
                files: 0,
                bytes: 0,
                merge_lag_s: 1.0,
                pack_lag_s,
            };
            let mut report =
                PhaseReport { timeline: (0..).zip(lags).map(moment).collect(), ..PhaseReport::default() };
            report.backlog(20.0);
            serde_json::to_value(&report.figures).unwrap()["backlog"]["drained_s"].as_f64()
        };
        assert_eq!(drained_s(&[0.0, 10.0, 20.0, 12.0, 18.0, 9.0, 7.0]), Some(30.0));
        assert_eq!(drained_s(&[0.0, 10.0, 20.0, 12.0, 18.0]), None);
    }
}

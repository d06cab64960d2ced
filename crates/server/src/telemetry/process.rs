//! Metrics of the process as a whole.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use rootline_protocol::Role;

use super::output::STDERR;
use crate::panics;

pub fn role_label(role: Role) -> String {
    format!("{role:?}").to_lowercase()
}

pub fn register_metrics(role: Role, memory_budget: u64, registry: &mut Registry) {
    let about = Info::new([("role", role_label(role)), ("version", env!("CARGO_PKG_VERSION").to_owned())]);
    registry.register("node", "This node's role and version", about);
    registry.register("memory_budget_bytes", "The value of --memory", ConstGauge::new(memory_budget as i64));
    registry.register("panics", "Bugs that ended a request or a job", panics::SURVIVED.clone());
    registry.register_collector(Box::new(Readings));
}

#[derive(Debug)]
struct Readings;

impl Collector for Readings {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let dropped = ConstCounter::new(STDERR.error_counter().dropped_lines() as u64);
        let help = "Log lines dropped because standard error was not read.";
        dropped.encode(encoder.encode_descriptor(
            "log_lines_dropped",
            help,
            None,
            dropped.metric_type(),
        )?)?;
        let Some(memory) = memory_stats::memory_stats() else { return Ok(()) };
        let gauge = ConstGauge::new(memory.physical_mem as i64);
        let help = "The process's resident memory.";
        gauge.encode(encoder.encode_descriptor("memory_resident_bytes", help, None, gauge.metric_type())?)
    }
}

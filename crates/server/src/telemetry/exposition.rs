//! The metrics in Prometheus's own text format, 0.0.4. The library writes only OpenMetrics.
//!
//! The samples are the same. But there a family bears its samples' full name, and there is no type `info`.

use std::collections::HashMap;

pub fn as_prometheus_text(open_metrics: &str) -> String {
    let types = open_metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split_once(' '));
    let types: HashMap<_, _> = types.collect();
    let convert = |line: &str| {
        let Some(comment) = line.strip_prefix("# ") else { return Some(format!("{line}\n")) };
        let (keyword, rest) = comment.split_once(' ')?;
        let (name, help) = rest.split_once(' ')?;
        let (suffix, plain_type) = match *types.get(name)? {
            "counter" => ("_total", "counter"),
            "info" => ("_info", "gauge"),
            other => ("", other),
        };
        match keyword {
            "HELP" => Some(format!("# HELP {name}{suffix} {help}\n")),
            "TYPE" => Some(format!("# TYPE {name}{suffix} {plain_type}\n")),
            _ => None,
        }
    };
    open_metrics.lines().filter_map(convert).collect()
}

//! Reports in JSON that name the property which has failed. The name is the bug, so its digits stay and the details go.
//!
//! Antithesis's SDK writes a line for each assertion that it meets, and gives one property one `id`:
//!
//! ```text
//! {"antithesis_assert": {"id": "replica 1 is caught up", "assert_type": "always", "hit": true, "condition": false, …}}
//! ```

use serde_json::Value;

use super::message::distinct;

pub const PREFIX: &str = "property=";
const ASSERTION: &str = "antithesis_assert";
const NAMES: [&str; 3] = ["property", "property_name", "property_id"];
/// Beside these, a `property` may be the field of an object that the error is about.
const OF_AN_ERROR: [&str; 4] = ["error", "exception", "stack", "stacktrace"];

/// Of one report, or of the failed assertions in a log.
pub fn summary(body: &str) -> Option<String> {
    let text = |name: &str| format!("{PREFIX}{}", name.trim().replace(char::is_control, " "));
    if let Ok(report) = serde_json::from_str(body) {
        return name_in(&report).map(text);
    }
    let of_line = |line: &str| {
        let report: Value = serde_json::from_str(&line[line.find("{\"")?..]).ok()?;
        name_in(&report).filter(|_| has_failed(&report[ASSERTION])).map(text)
    };
    distinct(body.lines().filter(|line| line.contains(ASSERTION)).filter_map(of_line), "; ")
}

fn name_in(report: &Value) -> Option<&str> {
    let report = report.get(ASSERTION).unwrap_or(report);
    let fields = match report.get("assert_type") {
        Some(_) => &["id", "message"][..],
        None if OF_AN_ERROR.iter().any(|field| !report[field].is_null()) => return None,
        None => &NAMES,
    };
    fields.iter().filter_map(|field| report[field].as_str()).find(|name| !name.trim().is_empty())
}

/// No one line shows that a `sometimes` has failed. A line that is not `hit` only declares its assertion.
fn has_failed(assertion: &Value) -> bool {
    assertion["hit"] == true
        && match assertion["assert_type"].as_str() {
            Some("always") => assertion["condition"] == false,
            Some("reachability") => assertion["must_hit"] == false,
            _ => false,
        }
}

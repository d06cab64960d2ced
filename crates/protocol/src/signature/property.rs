//! Reports in JSON that name the property which has failed. The name is the bug, so its digits stay and the details go.
//!
//! Antithesis's SDK writes a line for each assertion that it meets, and gives one property one `id`:
//!
//! ```text
//! {"antithesis_assert": {"id": "replica 1 is caught up", "assert_type": "always", "hit": true, "condition": false, …}}
//! ```

use serde_json::Value;

use super::message::distinct;
use super::pattern;

pub const PREFIX: &str = "property=";
pub const ASSERTION: &str = "antithesis_assert";
pub const NAMES: [&str; 3] = ["property", "property_name", "property_id"];

/// Of one report, or of the failed assertions in a log. The `failure` is what the other steps find in the body.
pub fn summary(body: &str, failure: &str) -> Option<String> {
    if let Ok(report) = serde_json::from_str(body) {
        return name_in(&report).map(text_of);
    }
    // A program goes on after a failed assertion, so that must not hide a crash.
    if !failure.contains(ASSERTION) && !failure.contains("assert_type") {
        return None;
    }
    distinct(body.lines().filter_map(failed_in), "; ")
}

pub fn text_of(name: &str) -> String {
    format!("{PREFIX}{}", name.trim().replace(char::is_control, " "))
}

/// The text of the line's assertion, if that has failed.
pub fn failed_in(line: &str) -> Option<String> {
    let starts = [line.find("{\""), line[..line.find(ASSERTION)?].rfind('{')];
    let report: Value =
        starts.into_iter().flatten().find_map(|start| serde_json::from_str(&line[start..]).ok())?;
    name_in(&report).filter(|_| has_failed(&report[ASSERTION])).map(text_of)
}

pub fn name_in(report: &Value) -> Option<&str> {
    let report = report.get(ASSERTION).unwrap_or(report);
    let fields = match report.get("assert_type") {
        Some(_) => &["id", "message"][..],
        None if report.as_object()?.iter().any(tells_of_an_error) => return None,
        None => &NAMES,
    };
    fields.iter().filter_map(|field| report[field].as_str()).find(|name| !name.trim().is_empty())
}

/// Beside such a field, a `property` may be what the error is about, or what was being checked when the program crashed.
fn tells_of_an_error((name, value): (&String, &Value)) -> bool {
    let is_of_an_error =
        pattern!("(?i-u)^err$|error|exception|panic|stack|traceback|backtrace").is_match(name);
    match value {
        Value::String(class) if ["name", "type"].contains(&name.as_str()) => {
            class.ends_with("Error") || class.ends_with("Exception")
        }
        Value::String(text) => is_of_an_error && !text.is_empty(),
        Value::Array(items) => is_of_an_error && !items.is_empty(),
        Value::Object(_) => is_of_an_error,
        _ => false,
    }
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

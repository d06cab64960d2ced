//! A failed property's name is the bug, so its digits stay and its details go. It adds to a crash beside it.

use serde_json::Value;

use super::envelope::{self, objects};
use super::stacks::is_a_frame;
use crate::signature::message::{distinct, says_nothing};
use crate::signature::property::{ASSERTION, NAMES, failed_in, name_in, text_of};
use crate::signature::rank::{Rank, rank};
use crate::signature::{closing, json, log, pattern};

/// `failure` gives the text of a log or of an object.
pub fn text(body: &str, failure: impl Fn(&str) -> String) -> String {
    let (names, failures) = match objects::parsed(body) {
        Some(report) => match name_in(&report) {
            Some(name) => {
                (vec![text_of(name)], Vec::from_iter(outputs("", &report).iter().map(|log| failure(log))))
            }
            // The steps for JSON keep the name, but not its digits.
            None => {
                let (name, text) = (NAMES.iter().find_map(|field| report[field].as_str()), failure(body));
                (Vec::from_iter(name.map(text_of).filter(|name| !text.contains(name))), vec![text])
            }
        },
        None => {
            let names = Vec::from_iter(body.lines().filter_map(failed_in));
            if names.is_empty() {
                return failure(body);
            }
            let is_own = |line: &&str| !pattern!(r#"\{ *"antithesis_[a-z]+" *:"#).is_match(line);
            let rest = Vec::from_iter(body.lines().filter(is_own)).join("\n");
            let later =
                body.rsplit(ASSERTION).next().and_then(|end| end.split_once('\n')).unwrap_or_default().1;
            let has_failed = has_a_report(&rest) || ends_badly(later);
            (names, Vec::from_iter(has_failed.then(|| failure(&rest))))
        }
    };
    Vec::from_iter([names, failures].into_iter().filter_map(|texts| distinct(texts, "; "))).join("; ")
}

/// The fields, at any depth, that tell of a crash and not of the property's details.
fn outputs(name: &str, value: &Value) -> Vec<String> {
    let is_a_stream = pattern!("(?i-u)std(err|out)|output|logs?$|crash|signal|report").is_match(name);
    match value {
        Value::Object(fields) => {
            let is_a_name =
                |name: &str| NAMES.contains(&name) || value.get("assert_type").is_some() && name != "details";
            fields
                .iter()
                .filter(|(name, _)| !is_a_name(name))
                .flat_map(|(name, value)| outputs(name, value))
                .collect()
        }
        Value::Array(items) if items.iter().all(Value::is_string) => {
            outputs(name, &json::lines(items).into())
        }
        Value::Array(items) => items.iter().flat_map(|item| outputs(name, item)).collect(),
        Value::String(text) => {
            let log = envelope::opened(text);
            // Such a message only says again that the property has failed.
            let is_a_detail = !is_a_stream && !log.contains('\n') && log.to_lowercase().contains("violat");
            Vec::from_iter(
                (has_a_report(&log) && !is_a_detail || is_a_stream && ends_badly(&log)).then_some(log),
            )
        }
        Value::Number(code) if crate::signature::mask::names_code(name) && code.as_i64() != Some(0) => {
            vec![serde_json::json!({name: code}).to_string()]
        }
        _ => Vec::new(),
    }
}

fn has_a_report(log: &str) -> bool {
    let ends = pattern!(r"panicked at |Sanitizer: |SIG[A-Z]{3,4}|Segmentation fault|core dumped|--- FAIL: ");
    ends.is_match(log)
        || log.lines().any(|line| rank(line, "") >= Rank::Error && !says_nothing(line) || is_a_frame(line))
}

/// A failure's message needs no mark.
fn ends_badly(log: &str) -> bool {
    log::worst_rank(log) > Some(Rank::Plain)
        || log::last_message(log).is_some_and(|last| !closing::is_progress(last))
}

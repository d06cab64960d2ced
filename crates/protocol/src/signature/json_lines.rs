//! Logs in JSON Lines, whose fields hold a whole report or one line of it.

use std::borrow::Cow;

use serde_json::Value;

use super::message::end_in;
use super::rank::{Rank, rank, without_origin};
use super::runtime::{self, Ending, Report};
use super::{json, log, pattern};

/// What a program has printed, if a collector has put each of its lines into an object.
pub fn unwrapped(log: &str) -> Option<String> {
    let printed = |line| {
        let object = object_in(line)?;
        let text = ["log", "message", "msg", "MESSAGE", "Output", "line"]
            .iter()
            .find_map(|name| object[name].as_str());
        Some(text.unwrap_or_default().trim_end().to_owned()).filter(|text| !text.contains('\n'))
    };
    let lines: Vec<String> = log.lines().map(printed).collect::<Option<_>>()?;
    let is_of_a_report = |line: &String| {
        line.starts_with([' ', '\t']) && runtime::begins_trace(line)
            || pattern!(r"^--- FAIL: |^goroutine [0-9]+ \[|panicked at .*:$").is_match(line)
    };
    lines.iter().any(is_of_a_report).then(|| lines.join("\n"))
}

/// One for each line that holds a report. Its text is what that line has by itself.
pub fn reports(log: &str) -> impl Iterator<Item = Report> {
    let mut worst = None;
    log.lines().filter_map(move |line| {
        let within = report_in(&object_in(line)?)?;
        let worst = *worst.get_or_insert_with(|| log::worst_rank(log));
        if within.ending == Ending::PerhapsHandled && Some(rank(line, "").max(Rank::Hint)) < worst {
            return None;
        }
        let text = match json::summary(without_origin(line)) {
            Some(fields) if fields.contains(&within.text) => fields,
            Some(fields) => format!("{fields} {}", within.text),
            None => within.text,
        };
        Some(Report { text, end: end_in(log, line), ending: within.ending })
    })
}

/// With spaces for the objects, in which a runtime's reader would find its words among escapes.
pub fn blanked(log: &str) -> Cow<'_, str> {
    if !log.contains("{\"") {
        return log.into();
    }
    let blank = |line| match object_in(line).as_ref().and_then(report_in) {
        Some(_) => Cow::from(" ".repeat(line.len() - 1) + "\n"),
        None => line.into(),
    };
    log.split_inclusive('\n').map(blank).collect::<String>().into()
}

fn object_in(line: &str) -> Option<Value> {
    let line = line.trim_end().ends_with('}').then(|| without_origin(line))?;
    serde_json::from_str(line).ok()
}

fn report_in(value: &Value) -> Option<Report> {
    match value {
        Value::String(text) if text.contains(' ') => runtime::reports(text).max_by_key(|report| report.end),
        Value::Object(fields) => fields.values().find_map(report_in),
        Value::Array(lines) => report_in(&json::lines(lines).into()),
        _ => None,
    }
}

//! Tells the JSON that only carries a program's output from the JSON that says something itself.

use std::collections::BTreeMap;

use serde_json::{Map, Value};

use crate::signature::latest::stacks::is_a_frame;
use crate::signature::{json, pattern};

type Object = Map<String, Value>;

/// `None` if the log has no such envelope. Its other lines stay as they are.
pub fn unwrapped(log: &str) -> Option<String> {
    if let Some(whole) = parsed(log) {
        return match &whole {
            Value::String(text) => Some(text.clone()),
            Value::Object(object) => carried(object)
                .filter(|(name, _)| is_bare(object, name))
                .map(|(_, text)| text)
                .or_else(|| nested(object)),
            Value::Array(items) if items.iter().all(Value::is_object) => {
                of_lines(&Vec::from_iter(items.iter().map(Value::to_string)).join("\n"))
            }
            Value::Array(items) => is_output(items).then(|| json::lines(items)),
            _ => None,
        };
    }
    of_lines(log)
}

/// An envelope may be the one field of another.
fn nested(object: &Object) -> Option<String> {
    let only_holds = pattern!(
        "(?i-u)^(results?|response|data|output|(log_?)?(events|entries|records)|logs?|run|process)$"
    );
    let (name, inner) = object
        .iter()
        .find(|(name, value)| only_holds.is_match(name) && (value.is_object() || value.is_array()))?;
    is_bare(object, name).then(|| unwrapped(&inner.to_string()))?.filter(|log| has_frames(log))
}

pub fn parsed(text: &str) -> Option<Value> {
    let text = text.trim();
    (text.starts_with(['{', '[', '"']) && text.ends_with(['}', ']', '"']))
        .then(|| serde_json::from_str(text).ok())?
}

/// Whether the list has the lines of a report.
pub fn is_output(items: &[Value]) -> bool {
    items.iter().all(Value::is_string) && items.iter().filter_map(Value::as_str).any(has_frames)
}

fn of_lines(log: &str) -> Option<String> {
    let objects = Vec::from_iter(log.lines().map(|line| match parsed(line) {
        Some(Value::Object(object)) => Some(object),
        _ => None,
    }));
    // A logger's record is whole. So where one object has a single frame, all of its form are a collector's.
    let mut of_collectors = BTreeMap::new();
    for object in objects.iter().flatten() {
        if !of_collectors.contains_key(&form(object)) {
            of_collectors.extend(path_to_a_frame(object).map(|path| (form(object), path)));
        }
    }
    let (mut printed, mut has_changed) = (String::new(), false);
    for (line, object) in log.lines().zip(&objects) {
        let text = object.as_ref().and_then(|object| match of_collectors.get(&form(object)) {
            Some(path) => {
                Some(path[1..].iter().fold(&object[path[0]], |value, name| &value[name]).as_str()?.to_owned())
            }
            None => carried(object).filter(|(name, _)| is_bare(object, name)).map(|(_, text)| text),
        });
        match (text, object) {
            (Some(text), _) => {
                printed.extend([text.strip_suffix('\n').unwrap_or(&text), "\n"]);
                has_changed = true;
            }
            // The other events of `go test -json` repeat what its output says.
            (None, Some(object)) if is_of_go(object) => {}
            _ => printed.extend([line, "\n"]),
        }
    }
    has_changed.then_some(printed)
}

/// The names that lead to a field with one line, which is a frame.
fn path_to_a_frame(object: &Object) -> Option<Vec<&str>> {
    object.iter().find_map(|(name, value)| {
        let rest = match value {
            Value::String(text) => (!text.trim_end().contains('\n') && has_frames(text)).then(Vec::new),
            Value::Object(inner) => path_to_a_frame(inner),
            _ => None,
        };
        let is_a_loggers = pattern!("(?i-u)stack|trace|caller|location|source").is_match(name);
        Some([vec![name.as_str()], rest.filter(|_| !is_a_loggers)?].concat())
    })
}

fn is_of_go(object: &Object) -> bool {
    object.contains_key("Action") && object.contains_key("Package")
}

fn form(object: &Object) -> Vec<&String> {
    object.keys().collect()
}

/// The text may have envelopes of its own.
fn has_frames(text: &str) -> bool {
    let may_have = pattern!(r#"(?m)\x1b|^\{|0x[0-9a-f]{4}|\.[A-Za-z+]+(:|", line |\()[0-9]|\sat "#);
    may_have.is_match(text) && shows_frames(&super::opened(text)) || has_a_sure_sign(text)
}

/// Without opening anything.
pub fn shows_frames(text: &str) -> bool {
    text.lines().any(is_a_frame) || has_a_sure_sign(text)
}

fn has_a_sure_sign(text: &str) -> bool {
    let signs = pattern!(
        r#"0x[0-9a-f]{4,} in |#[0-9]+:? +0x|\.py\\*", line [0-9]|\.go:[0-9]+ \+0x|--- FAIL: |panicked at .*:$"#
    );
    signs.is_match(text) || is_a_verdict(text)
}

/// With such a line, a runner of tests begins a failure.
pub fn is_a_verdict(text: &str) -> bool {
    pattern!(r"(?m)^ *(--- FAIL: |not ok [0-9]|[0-9]+\) (test |Failure:|Error:))").is_match(text)
}

/// The one field with output, by its usual name or because it has several lines.
fn carried(object: &Object) -> Option<(&str, String)> {
    let usual = pattern!("(?i-u)^(log|message|msg|output|line|stderr|stdout|text|text_?payload|body|_raw)$");
    let texts = Vec::from_iter(object.iter().filter_map(|(name, value)| match value {
        Value::String(text) => Some((name.as_str(), text.clone())),
        Value::Array(items) if is_output(items) => Some((name.as_str(), json::lines(items))),
        // journalctl gives a message with colours as its bytes.
        Value::Array(bytes) if name == "MESSAGE" => {
            let bytes = Vec::from_iter(bytes.iter().filter_map(|byte| u8::try_from(byte.as_u64()?).ok()));
            Some((name.as_str(), String::from_utf8_lossy(&bytes).into_owned()))
        }
        _ => None,
    }));
    let best =
        texts.into_iter().filter(|(name, text)| usual.is_match(name) || text.trim_end().contains('\n'));
    best.max_by_key(|(_, text)| text.len())
}

/// Whether the other fields say only where and when the text was printed. A level says how much one line matters.
fn is_bare(object: &Object, carrier: &str) -> bool {
    let of_collectors = pattern!(
        r"(?i-u)^(_[ -~]*|(stream|source|service|logtag|tag|file(name)?|attrs|labels|kubernetes|docker|resource|log_?name|"
        r"syslog_[a-z]*|priority|container_?name|insert_?id|action|package|test)|[ -~]*time(stamp)?)$"
    );
    let is_of_a_logger = pattern!("(?i-u)^(level|lvl|levelname|severity|logger|caller)$");
    let is_a_report = object[carrier].as_str().is_none_or(|text| text.trim_end().contains('\n'));
    let others = object.iter().filter(|(name, _)| {
        let names_the_test = name.eq_ignore_ascii_case("test") || name.eq_ignore_ascii_case("action");
        *name != carrier
            && (!of_collectors.is_match(name) || names_the_test && !is_of_go(object))
            && !(is_a_report && is_of_a_logger.is_match(name))
    });
    let others = Object::from_iter(others.map(|(name, value)| (name.clone(), value.clone())));
    let has_a_level = others.keys().any(|name| is_of_a_logger.is_match(name));
    let has_output = |value: &Value| value.as_str().is_some_and(|text| text.contains('\n'));
    !has_a_level
        && !others.values().any(has_output)
        && json::summary(&Value::Object(others).to_string()).is_none()
}

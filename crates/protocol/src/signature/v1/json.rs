//! Sums up a body that is a JSON object, by the fields that describe the failure.

use serde_json::{Map, Value};

use super::frames;
use super::mask;
use super::summary as summary_of_text;
use crate::signature::pattern;

/// `name=value` for each such field, in the order of names. `None` if the body is not an object.
pub fn summary(body: &str) -> Option<String> {
    let object = body.trim_start().starts_with('{').then(|| serde_json::from_str(body).ok())??;
    let mut fields = Vec::new();
    describe(&object, false, &mut fields);
    fields.sort();
    fields.dedup();
    (!fields.is_empty()).then(|| fields.join(" "))
}

/// Numbers, flags and most lists are the state at the crash, and are left out with their names, since they may be absent.
fn describe(object: &Map<String, Value>, is_within_circumstance: bool, fields: &mut Vec<String>) {
    for (name, value) in object {
        let is_stack = pattern!(r"(?i-u)stack|trace(back)?$|frames").is_match(name);
        let names_failure = pattern!(
            r"^(err|msg|type|kind|(error|message|reason|panic|exception|assertion|invariant|violation|failure)s?)$"
        );
        let names_failure = names_failure.is_match(name);
        let is_incidental = is_circumstance(name) || is_within_circumstance && !names_failure;
        let value = if names_failure && value.is_array() { &value[0] } else { value };
        let text = match value {
            Value::Object(inner) => {
                describe(inner, is_incidental, fields);
                None
            }
            Value::String(stack) if is_stack => {
                Some(frames::first_own(stack).map_or_else(|| summary_of_text(stack), mask))
            }
            Value::Array(stack) if is_stack => top_of(stack).map(mask),
            // A sentence is a message under any name.
            Value::String(text) => {
                Some(summary_of_text(text)).filter(|text| !is_incidental || is_sentence(text))
            }
            Value::Number(number) if ["errno", "signal", "exit_code"].contains(&name.as_str()) => {
                Some(number.to_string())
            }
            _ => None,
        };
        let has_words = |text: &String| value.is_number() || text.contains(char::is_alphabetic);
        fields.extend(text.filter(has_words).map(|text| format!("{}={text}", mask(name))));
    }
}

fn is_sentence(text: &str) -> bool {
    text.split(' ').filter(|word| word.chars().all(char::is_alphabetic)).count() >= 3
}

/// Whether a field says where, when or in which run it happened.
fn is_circumstance(name: &str) -> bool {
    let names = pattern!(
        r"(?-u)[0-9]|[a-z](Id|ID|At)$|(?i:(^|[_.@-])("
        "time|timestamp|ts|date|host|hostname|node|nodes|peer|replica|server|worker|pod|container|thread|"
        "role|leader|client|session|request|span|"
        "pid|tid|seed|run|id|uuid|addr|address|ip|url|user|key|value|version|commit|build|"
        "state|context|ctx|env|args|data|payload|input|history|log|logs|expected|actual|got|want|left|right"
        ")$)"
    );
    names.is_match(name)
}

/// Of a stack as a list of frames, each a text or an object.
fn top_of(stack: &[Value]) -> Option<&str> {
    stack.iter().filter_map(function).find(|function| frames::is_own(function))
}

fn function(frame: &Value) -> Option<&str> {
    match frame {
        Value::String(line) => frames::first_own(line).or(Some(line)),
        _ => ["function", "func", "fn", "method", "name"].iter().find_map(|name| frame[name].as_str()),
    }
}

//! Sums up a body that is a JSON object, by the fields that describe the failure.

use serde_json::{Map, Value};

use super::mask::mask;
use super::rules::summary as summary_of_text;
use super::{frames, pattern};

/// `name=value` for each such field, in the order of names. `None` if the body is not an object.
pub fn summary(body: &str) -> Option<String> {
    let object = body.trim_start().starts_with('{').then(|| serde_json::from_str(body).ok())??;
    let mut fields = Vec::new();
    describe(&object, false, &mut fields);
    fields.sort();
    fields.dedup();
    (!fields.is_empty()).then(|| fields.join(" "))
}

/// Numbers, flags and lists are the state at the crash, and are left out with their names, since they may be absent.
/// Within a circumstance, only a message counts.
fn describe(object: &Map<String, Value>, is_within_circumstance: bool, fields: &mut Vec<String>) {
    for (name, value) in object {
        let is_stack = pattern!(r"(?i-u)stack|trace(back)?$|frames").is_match(name);
        let is_message = ["error", "err", "message", "msg", "reason", "panic"].contains(&name.as_str());
        let is_left_out = is_circumstance(name) || is_within_circumstance && !is_message;
        let text = match value {
            Value::Object(inner) => {
                describe(inner, is_left_out, fields);
                None
            }
            _ if is_left_out => None,
            Value::String(stack) if is_stack => {
                Some(frames::first_own(stack).map_or_else(|| summary_of_text(stack), mask))
            }
            Value::String(text) => Some(summary_of_text(text)),
            Value::Number(number) if ["errno", "signal", "exit_code"].contains(&name.as_str()) => {
                Some(number.to_string())
            }
            Value::Array(stack) if is_stack => top_of(stack).map(mask),
            Value::Array(items) => {
                items.first().and_then(Value::as_object).filter(|_| name == "errors").inspect(|first| {
                    describe(first, false, fields);
                });
                None
            }
            _ => None,
        };
        let has_words = |text: &String| value.is_number() || text.contains(char::is_alphabetic);
        fields.extend(text.filter(has_words).map(|text| format!("{}={text}", mask(name))));
    }
}

/// Whether a field says where, when or in which run it happened.
fn is_circumstance(name: &str) -> bool {
    let names = pattern!(
        r"(?-u)[a-z](Id|ID|At)$|(?i:(^|[_.@-])("
        "time|timestamp|ts|date|host|hostname|node|nodes|peer|replica|server|worker|pod|container|thread|"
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

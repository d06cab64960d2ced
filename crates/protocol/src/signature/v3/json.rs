//! Sums up a body that is JSON, by the fields that describe the failure.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use super::mask_place;
use super::message::{distinct, says_nothing};
use super::{pattern, report, runtime};
use crate::signature::mask::{mask, names_code};

/// What a field's name says about its text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Failure,
    Unknown,
    /// It may hold anything, so it counts where no other field names the failure.
    Container,
    /// It says where, when or in which run it happened.
    Circumstance,
}

/// Names with their masked texts.
#[derive(Default)]
struct Fields {
    telling: BTreeSet<(String, String)>,
    spare: BTreeSet<(String, String)>,
}

/// `name=value` for each such field, in the order of names. `None` if the body is neither an object nor a list.
pub fn summary(body: &str) -> Option<String> {
    let mut fields = Fields::default();
    match body.trim_start().starts_with(['{', '[']).then(|| serde_json::from_str(body).ok())?? {
        Value::Object(object) => fields.add_all(&object, Role::Unknown),
        list => fields.add("errors", &list, Role::Failure),
    }
    let has_message = |(name, text): &(String, String)| {
        !says_nothing(text) && (role_of(name) == Role::Failure || is_stack(name) || is_sentence(text))
    };
    if !fields.telling.iter().any(has_message) {
        fields.telling.extend(fields.spare);
    }
    distinct(fields.telling.iter().map(|(name, text)| format!("{}={text}", mask(name))), " ")
}

impl Fields {
    fn add_all(&mut self, object: &Map<String, Value>, outer: Role) {
        for (name, value) in object {
            let role = role_of(name);
            self.add(name, value, if role == Role::Failure { role } else { role.max(outer) });
        }
    }

    /// Numbers, flags and most lists are the state at the crash, and are left out with their names, since they may be absent.
    fn add(&mut self, name: &str, value: &Value, role: Role) {
        let (text, role) = match value {
            Value::Object(inner) => return self.add_all(inner, role),
            Value::Number(code) if names_code(name) => return self.keep(name, code.to_string()),
            Value::String(code) if names_code(name) && code.parse::<i64>().is_ok() => {
                return self.keep(name, code.clone());
            }
            Value::String(stack) if is_stack(name) => (report::of_stack(stack), Role::Failure),
            Value::Array(stack) if is_stack(name) => (top_of(stack), Role::Failure),
            Value::Array(items) if role == Role::Failure => {
                return items.iter().for_each(|item| self.add(name, item, role));
            }
            Value::Array(items) => {
                let text = report::summary(&lines(items));
                (if text.contains(' ') { text } else { String::new() }, role.max(Role::Container))
            }
            Value::String(text) => match report::summary(text) {
                // A sentence is a message under any name.
                text if is_sentence(&text) => (text, Role::Failure),
                text => (text, role),
            },
            _ => return,
        };
        match role {
            _ if !text.contains(char::is_alphabetic) => {}
            Role::Failure | Role::Unknown => self.keep(name, text),
            // One plain word is a value, and not a failure's name.
            Role::Container if role_of(name) == role && text.chars().all(char::is_lowercase) => {}
            Role::Container => _ = self.spare.insert((name.to_owned(), text)),
            Role::Circumstance => {}
        }
    }

    fn keep(&mut self, name: &str, text: String) {
        self.telling.insert((name.to_owned(), text));
    }
}

fn is_sentence(text: &str) -> bool {
    text.split(' ').filter(|word| word.trim_end_matches([':', ',']).chars().all(char::is_alphabetic)).count()
        >= 3
}

fn is_stack(name: &str) -> bool {
    pattern!(r"(?i-u)stack|trace(back)?$|frames").is_match(name)
}

fn role_of(name: &str) -> Role {
    let circumstance = pattern!(
        r"(?-u)[a-z](Id|ID|At)$|(?i:(^|[_.@-])("
        "time|timestamp|ts|date|host|hostname|node|peer|replica|server|worker|pod|container|thread|"
        "role|leader|client|session|request|span|"
        "pid|tid|seed|run|id|uuid|addr|address|ip|url|user|key|value|version|commit|build|"
        "state|env|args|input|history|expected|actual|got|want|left|right"
        ")s?$)"
    );
    let failure = pattern!(
        r"(?i-u)^(err|msg|type|kind|cause|checks?|property|properties|code|title|test)$|"
        "error|message|reason|panic|exception|assert|invariant|violat|fail(ed|ing|ure|s?$)"
    );
    let container = pattern!(r"(?i-u)(^|[_.@-])(context|ctx|data|payload|logs?)$");
    match name {
        _ if circumstance.is_match(name) => Role::Circumstance,
        _ if failure.is_match(name) => Role::Failure,
        _ if name.contains(|letter: char| letter.is_ascii_digit()) => Role::Circumstance,
        _ if container.is_match(name) => Role::Container,
        _ => Role::Unknown,
    }
}

fn lines(items: &[Value]) -> String {
    Vec::from_iter(items.iter().filter_map(Value::as_str).map(|line| line.trim_end_matches('\n'))).join("\n")
}

/// Of a stack as a list: of a trace's lines, of functions' names, or of objects.
fn top_of(stack: &[Value]) -> String {
    let trace = lines(stack);
    if trace.lines().any(runtime::begins_trace) {
        return report::of_stack(&trace);
    }
    let name = |frame: &Value| {
        let named = ["function", "func", "fn", "method", "name"].iter().find_map(|name| frame[name].as_str());
        frame.as_str().or(named).filter(|name| runtime::may_be_own(name)).map(mask_place)
    };
    stack.iter().find_map(name).unwrap_or_default()
}

//! Takes off what terminals, collectors of logs and harnesses have put around a program's output.

pub mod objects;
mod prefixes;
mod quotes;

use std::borrow::Cow;

use regex::Captures;

use super::stacks::is_a_frame;
use crate::signature::pattern;

/// No log has more envelopes, and a body that is made to have more must not take long.
const MOST_LAYERS: usize = 8;

/// What the program has printed. Any envelope may be within any other.
pub fn opened(body: &str) -> String {
    let mut log = body.to_owned();
    for _ in 0..MOST_LAYERS {
        let plain = prefixes::without_known(&without_colours(&log));
        let inner = match objects::unwrapped(&plain).or_else(|| quotes::unquoted(&plain)) {
            Some(inner) => inner,
            // Only once no other envelope hides the frames, which show where such a prefix ends.
            None if plain == log => {
                prefixes::unindented(&plain).unwrap_or_else(|| prefixes::without_others(&unfolded(&plain)))
            }
            None => plain,
        };
        if inner == log {
            break;
        }
        log = inner;
    }
    log
}

/// Also without a terminal's other commands. The system's log writes control characters in octal.
fn without_colours(log: &str) -> Cow<'_, str> {
    pattern!(r"(\x1b|#033)(\[[0-9;:?]*[A-Za-z]|[()][A-Z0-9]|\][^\x07\x1b\n]*(\x07|\x1b\\))|\u{feff}")
        .replace_all(log, "")
}

/// With a line for each frame, where one line has them all: between the escapes of a quoted text, or as bare addresses.
fn unfolded(log: &str) -> Cow<'_, str> {
    let addresses =
        pattern!(r"(?i-u)((?:back|stack ?)trace:|stack:)((?:[ ,]+0x[0-9a-f]{4,}(?::0x[0-9a-f]+)?){2,})");
    if !log.contains("\\n") && !addresses.is_match(log) {
        return log.into();
    }
    let unfold = |line: &str| {
        let (field, text) = (pattern!(r#"([a-z])=""#), line.replace("\\n", "\n").replace("\\t", "\t"));
        let text = field.replace_all(&text, "$1=\n").replace("\\\"", "\"");
        if line.contains("\\n")
            && field.is_match(line)
            && objects::parsed(line).is_none()
            && text.lines().any(is_a_frame)
        {
            return text;
        }
        let each = |found: &Captures| {
            found[1].to_owned() + &pattern!("[ ,]+(0x[0-9a-fA-F]+)[^ ,]*").replace_all(&found[2], "\n$1")
        };
        addresses.replace(line, each).into_owned()
    };
    Vec::from_iter(log.lines().map(unfold)).join("\n").into()
}

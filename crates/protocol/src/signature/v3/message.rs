//! What the readers of all formats share: a message that goes on, and a text of several parts.

use super::mask_place;
use super::{log, pattern};
use crate::signature::mask::mask;
pub use crate::signature::message::{distinct, end_in, first_and_last};

/// Masked.
pub fn located(message: &str, place: Option<impl AsRef<str>>) -> String {
    place
        .map_or_else(|| mask(message), |place| format!("{} in {}", mask(message), mask_place(place.as_ref())))
}

/// The first line of `text`, with the next ones while it only announces them.
pub fn beginning(text: &str) -> String {
    let mut lines = text.trim_start().lines();
    let mut message = lines.next().unwrap_or_default().trim_end().to_owned();
    for line in lines.filter(|line| !line.trim().is_empty()).take(2) {
        let may_go_on = line.starts_with([' ', '\t']) || message.contains(' ') && log::is_prose(line);
        if !(message.ends_with(':') || may_go_on && says_nothing(without_class(&message))) {
            break;
        }
        message = format!("{message} {}", line.trim());
    }
    message
}

fn without_class(message: &str) -> &str {
    &message[pattern!("(Error|Exception): [A-Za-z]").find(message).map_or(0, |class| class.end() - 1)..]
}

/// Whether it says only that something has failed.
pub fn says_nothing(line: &str) -> bool {
    let only_such_words = pattern!(
        r"(?i-u)^([[:punct:][:digit:][:cntrl:] ]|fatal|error|panic|crash(ed)?|assert(ion)?|check|test|simulation|run|"
        r"invariant|safety|property|fail(ed|ure)?|violat(ed|ion)|detected|exception|critical|stderr)*$"
    );
    only_such_words.is_match(line)
}

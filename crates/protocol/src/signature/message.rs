//! What the readers of all formats share: a message that goes on, and a text of several parts.

use std::collections::BTreeSet;

use super::closing::Counts;
use super::mask::{mask, mask_place};
use super::{log, pattern};

/// Masked.
pub fn located(message: &str, place: Option<impl AsRef<str>>) -> String {
    place
        .map_or_else(|| mask(message), |place| format!("{} in {}", mask(message), mask_place(place.as_ref())))
}

/// The first line of `text`, with the next ones while it only announces them.
pub fn beginning(text: &str) -> String {
    split_beginning(text).0
}

/// Of a message whose end is known: its beginning, and the later lines that are not the program's state.
pub fn whole(message: &str) -> String {
    let (beginning, rest) = split_beginning(message);
    Vec::from_iter([beginning].into_iter().chain(log::closing_lines(rest, Counts::Sentences))).join("; ")
}

fn split_beginning(text: &str) -> (String, &str) {
    let mut lines = text.trim_start().lines();
    let mut last = lines.next().unwrap_or(text);
    let mut message = last.trim().to_owned();
    for line in lines.filter(|line| !line.trim().is_empty()).take(2) {
        let may_go_on = line.starts_with([' ', '\t']) || message.contains(' ') && log::is_prose(line);
        if !(message.ends_with(':') || may_go_on && says_nothing(without_class(&message))) {
            break;
        }
        (message, last) = (format!("{message} {}", line.trim()), line);
    }
    (message, &text[end_in(text, last)..])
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

/// For failures whose order and number are chance.
pub fn distinct(texts: impl IntoIterator<Item = String>, between: &str) -> Option<String> {
    let texts = Vec::from_iter(BTreeSet::from_iter(texts));
    (!texts.is_empty()).then(|| texts.join(between))
}

/// For those whose order says something.
pub fn once_each(texts: impl Iterator<Item = String>, between: &str) -> String {
    let mut seen = BTreeSet::new();
    Vec::from_iter(texts.filter(|text| seen.insert(text.clone()))).join(between)
}

/// The first may be what caused the others, and the last what the program did not survive.
pub fn first_and_last<T>(mut all: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    all.next().into_iter().chain(all.last())
}

/// Where `part`, which is a slice of `text`, ends in it.
pub fn end_in(text: &str, part: &str) -> usize {
    part.as_ptr().addr() - text.as_ptr().addr() + part.len()
}

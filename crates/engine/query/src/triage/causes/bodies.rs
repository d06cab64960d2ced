//! What the statistics know of a fault's body: its masked text, its first word, and what may be its target.

use itertools::Itertools;
use rootline_protocol::{CauseEvent, RawEvent, Rules};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::statistics::{Fault, Values};

/// Only the start of a body is shown, or searched for its target.
const BODY_BYTES: usize = 1024;

/// Without its place. An event without a body goes by its kind.
pub fn describe(event: &RawEvent, rules: &Rules) -> CauseEvent {
    CauseEvent {
        kind: String::from_utf8_lossy(event.kind).into_owned(),
        text: rules.text(if event.body.is_empty() { event.kind } else { event.body }),
        body: String::from_utf8_lossy(&event.body[..event.body.len().min(BODY_BYTES)]).into_owned(),
        ..CauseEvent::default()
    }
}

/// Without its place.
pub fn fault(CauseEvent { kind, text, body, .. }: &CauseEvent) -> Fault {
    let hash = |text: &str| xxh3_64_with_seed(text.as_bytes(), xxh3_64(kind.as_bytes())) as u32;
    Fault { node: 0, distance: 0, name: hash(text), family: hash(&family(text)), values: values(body, text) }
}

/// Stands for all the texts that begin with the same word.
pub fn family(text: &str) -> String {
    format!("{} …", text.split([' ', '(', '[', '{']).next().unwrap_or_default())
}

/// The words that were masked, and then the others from the last on. `n3`, `node3` and `3` are one value.
fn values(body: &str, text: &str) -> Values {
    let is_separator = |letter: char| !letter.is_alphanumeric();
    let words = body.split_inclusive(is_separator).scan(body, |rest, word| {
        *rest = &rest[word.len()..];
        let names_field = word.ends_with('=') || word.ends_with('"') && rest.starts_with(':');
        Some(Some(word.trim_end_matches(is_separator)).filter(|word| !names_field && !word.is_empty()))
    });
    let in_text = text.split(is_separator).collect_vec();
    let (kept, masked): (Vec<_>, Vec<_>) = words.flatten().partition(|word| in_text.contains(word));
    let value = |word: &str| {
        word.trim_start_matches(char::is_alphabetic).parse().unwrap_or_else(|_| xxh3_64(word.as_bytes()))
    };
    Values::of(masked.into_iter().chain(kept.into_iter().skip(1).rev()).map(value))
}

#[test]
fn a_target_is_one_value_however_it_is_written() {
    let of = |body: &str| values(body, &Rules::default().text(body.as_bytes()));
    for body in ["kill node=3", "pause n3", r#"{"type": "kill", "node": 3}"#, "Restart(node3)"] {
        assert_eq!(of(body), Values::of([3]), "{body}");
    }
    assert_eq!(of("partition 1->2 ms=30"), Values::of([1, 2, 30]));
    assert_eq!(values("alpha restarts", "N restarts"), of("kill alpha"));
}

//! The lines of source at which a bug shows. They end its text, as in `lost in store.apply at line 40:17`, so that two
//! failures in one function are two bugs. An edit above a bug changes them, and nothing else in its text.

use std::collections::{BTreeMap, BTreeSet};

use crate::signature::pattern;

/// A line, and a column if the report has one.
pub type Position = (u32, Option<u32>);

pub(super) fn suffix(positions: &BTreeSet<Position>) -> String {
    let has_a_column =
        |line| positions.range((line, Some(0))..).next().is_some_and(|(next, _)| *next == line);
    let positions =
        Vec::from_iter(positions.iter().filter(|(line, column)| column.is_some() || !has_a_column(*line)));
    let shown = positions.iter().map(|(line, column)| match column {
        Some(column) => format!("{line}:{column}"),
        None => line.to_string(),
    });
    let plural = if positions.len() > 1 { "s" } else { "" };
    match positions.is_empty() {
        true => String::new(),
        false => format!(" at line{plural} {}", Vec::from_iter(shown).join(", ")),
    }
}

/// An edit is taken to move a bug by so many lines at most.
const FARTHEST_MOVE: u32 = 100;

/// A bug's text without its lines, and those. What `keep` rules and the kind add comes after them.
fn split(text: &str) -> (String, Vec<Position>) {
    let Some(found) = pattern!(r"( at lines? ([0-9:]+(?:, [0-9:]+)*))(?:$| \[| \()").captures(text) else {
        return (text.to_owned(), Vec::new());
    };
    let position = |shown: &str| {
        let mut numbers = shown.split(':').map(|number| number.parse().ok());
        Some((numbers.next()??, numbers.next().flatten()))
    };
    let suffix = found.get(1).expect("it always matches").range();
    (
        [&text[..suffix.start], &text[suffix.end..]].concat(),
        found[2].split(", ").filter_map(position).collect(),
    )
}

pub fn has_lines(text: &str) -> bool {
    !split(text).1.is_empty()
}

/// Whether the text names anything that an `earlier` one of the same crash does not, besides lines and parameters.
pub fn says_more(text: &str, earlier: &str) -> bool {
    fn words(text: &str) -> impl Iterator<Item = &str> {
        text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').filter(|word| !word.is_empty())
    }
    let (text, known) = (split(text).0, BTreeSet::from_iter(words(earlier).chain(["in", "and"])));
    words(&pattern!(r"([^ ])\([^()]*\)").replace_all(&text, "$1")).any(|word| !known.contains(word))
}

/// A bug that an edit may have moved to other lines.
#[derive(Debug, PartialEq)]
pub struct Move<'a> {
    pub from: &'a str,
    pub to: &'a str,
    /// Otherwise more such bugs have come than have gone, so one of them is new.
    pub is_sure: bool,
}

/// Among the texts of two trees' bugs. One has moved only if it is gone, and one has come that differs from it in nothing but
/// lines that are near.
pub fn moves<'a>(before: &BTreeSet<&'a str>, now: &BTreeSet<&'a str>) -> Vec<Move<'a>> {
    let mut alike = BTreeMap::<_, [Vec<_>; 2]>::new();
    for &text in before.symmetric_difference(now) {
        let (rest, positions) = split(text);
        let (lines, columns): (Vec<_>, Vec<_>) = positions.into_iter().unzip();
        if !lines.is_empty() {
            alike.entry((rest, columns)).or_default()[usize::from(now.contains(text))].push((lines, text));
        }
    }
    let mut moves = Vec::new();
    for [mut gone, mut come] in alike.into_values() {
        gone.sort();
        come.sort();
        let is_sure = come.len() <= gone.len();
        for (at, (lines, to)) in come.iter().enumerate() {
            let distance =
                |other: &[u32]| other.iter().zip(lines).map(|(a, b)| a.abs_diff(*b)).max().unwrap_or(0);
            // Bugs keep their order, so each leaves one for each that comes after it.
            let choices = &gone[..gone.len() - if is_sure { come.len() - at - 1 } else { 0 }];
            let nearest = choices.iter().enumerate().min_by_key(|(_, (other, _))| distance(other));
            if let Some((found, &(_, from))) =
                nearest.filter(|(_, (other, _))| distance(other) <= FARTHEST_MOVE)
            {
                moves.push(Move { from, to, is_sure });
                gone.drain(..if is_sure { found + 1 } else { 0 });
            }
        }
    }
    moves
}

//! What the lines outside of stacks say of a crash's place.

use super::frame::{Frame, name_of_file, sources_in};
use super::look::Look;
use super::scan::Stack;
use crate::signature::latest::lines::Position;
use crate::signature::mask::mask;
use crate::signature::pattern;
use crate::signature::rank::level;

const MOST_STRAYS: usize = 16;

#[derive(Default)]
pub struct Remarks {
    /// The lines that name a place in the source, as an assertion's does. A panic's comes with its message.
    placed: Vec<(String, String)>,
    /// The objects with a `file` and a `line`.
    pub cited: Vec<Frame>,
    /// Test runners print a failure's frames far apart, and the innermost last.
    failures: Vec<Vec<Frame>>,
    /// The lines that may be frames of no known look.
    pub strays: Vec<Frame>,
    /// The address of the instruction that has failed.
    pub counter: Option<u64>,
}

impl Remarks {
    pub fn note(&mut self, line: &str, next: &str) {
        let counter = pattern!(r"(?i-u)\b(?:ip|pc|rip)[ =:]+(?:0x)?([0-9a-f]{6,16})\b");
        if self.counter.is_none() && !line.starts_with('#') && counter.is_match(line) {
            self.counter = counter.captures(line).and_then(|found| u64::from_str_radix(&found[1], 16).ok());
        }
        if self.strays.len() < MOST_STRAYS {
            self.strays.extend(stray(line));
        }
        // pytest's heading of the next test.
        if line.starts_with("___") {
            self.failures.push(Vec::new());
        }
        let Some((range, file, position)) = sources_in(line).next() else { return };
        let goes_on = line.contains("panicked at ") && line.ends_with(':');
        self.placed.push((line.to_owned(), if goes_on { next } else { "" }.to_owned()));
        let fails = pattern!(
            r"^\)?: (Failure$|FAILED|((FATAL )?ERROR|(fatal )?error): |[A-Za-z.]*(Error|Exception|Failed)($|: ))"
        );
        let is_a_step = file.ends_with(".py") && pattern!("^:( in [^ ]+)?$").is_match(&line[range.end..]);
        let is_of_minitest = line[..range.start].contains('#') && &line[range.end..] == "]:";
        if range.start == 0 && (is_a_step || fails.is_match(&line[range.end..])) || is_of_minitest {
            let frame =
                Frame { file: file.into(), position: Some(position), is_familiar: true, ..Frame::default() };
            match self.failures.last_mut() {
                Some(frames) => frames.insert(0, frame),
                None => self.failures.push(vec![frame]),
            }
            self.failures.extend((!is_a_step).then(Vec::new));
        }
    }

    pub fn stacks(&mut self) -> impl Iterator<Item = Stack> {
        self.failures
            .drain(..)
            .filter(|frames| !frames.is_empty())
            .map(|frames| Stack::of(frames, Look::Native))
    }

    /// Of what the text has taken its messages from.
    pub fn positions(&self, text: &str) -> impl Iterator<Item = Position> {
        let cited = self.cited.iter().filter(|frame| text.contains(&name_of_file(&frame.file)));
        let placed =
            self.placed.iter().filter_map(|(line, message)| position_of_message(line, message, text));
        cited.filter_map(|frame| frame.position).chain(placed)
    }
}

/// As `(procedure "vote" line 3)`, `{line,3}`, `3 vote sim.sh` or `<fn>vote</fn>`.
fn stray(line: &str) -> Option<Frame> {
    let form = pattern!(
        r#"[(",] ?line ([0-9]+)\)?$|\{line, ?([0-9]+)\}|^([0-9]+) [A-Za-z_][^ ]* [^ ]+\.[a-z]+$|^\s*<(?:line>([0-9]+)|(?:fn|function|method)>)"#
    );
    let found = (form.is_match(line) && level(line).is_none()).then(|| form.captures(line))??;
    let number = found.iter().skip(1).flatten().next().and_then(|number| number.as_str().parse().ok());
    Some(Frame {
        name: line.trim().to_owned(),
        position: number.map(|line| (line, None)),
        ..Frame::default()
    })
}

/// A host's port looks the same, but for its ending.
fn position_of_message(line: &str, message: &str, text: &str) -> Option<Position> {
    let line = &line[line.find("panicked at ").unwrap_or(0)..];
    let (range, file, position) = sources_in(line).next()?;
    let endings = pattern!(
        r"\.(c|cc|cpp|cxx|h|hh|hpp|m|mm|rs|go|py|rb|[cm]?js|ts|java|kt|scala|cs|php|pl|pm|lua|zig|swift|exs?|erl|hs|ml|nim|jl|d|f90|sh)$"
    );
    let of_a_panic = format!("{}: {}", name_of_file(file), mask(message.split(['{', '[']).next()?));
    let is_taken = line.starts_with("panicked at ") && text.contains(&of_a_panic)
        || text.contains(&mask(line))
        || line[range.end..].starts_with(":in ") && text.contains(&format!("({})", name_of_file(file)));
    (endings.is_match(file) && is_taken).then_some(position)
}

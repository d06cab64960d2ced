//! Finds the runs of frames in a log, and says which of them tell of the crash.

use std::ops::Range;

use super::bystanders;
use super::frame::{Frame, sources_in};
use super::look::{Look, content, frame_in};
use crate::signature::pattern;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// It shows where something went wrong.
    Evidence,
    /// It shows where a thread, a lock or some memory came from.
    Origin,
    /// It is of a thread that has not crashed, or repeats the top of another stack.
    Bystander,
}

#[derive(Debug)]
pub struct Stack {
    /// The line above the frames, and whether they are indented below it.
    pub heading: String,
    pub is_below_heading: bool,
    /// Where an exception's message would be: above the frames, or below them if they begin with the outermost.
    pub message: String,
    /// Whether it is a part of a panic's message, as that of an error of `anyhow` is.
    pub is_in_a_panic: bool,
    /// The first line of the sanitizer's report that it is in.
    pub sanitizer: Option<String>,
    /// Innermost first, as far as that is known.
    pub frames: Vec<Frame>,
    /// For each frame, in the order of the log.
    pub lines_of_frames: Vec<usize>,
    pub lines: Range<usize>,
    pub look: Look,
    pub role: Role,
}

impl Stack {
    /// One that has no lines.
    pub fn of(mut frames: Vec<Frame>, look: Look) -> Stack {
        frames.iter_mut().for_each(|frame| frame.is_standard = frame.looks_standard());
        let own = Vec::from_iter(frames.iter().filter(|frame| !frame.is_standard).take(8).cloned());
        frames
            .iter_mut()
            .for_each(|frame| frame.is_standard &= !own.iter().any(|own| frame.is_inner_of(own)));
        let (heading, message, sanitizer, lines_of_frames, lines) = Default::default();
        Stack {
            heading,
            is_below_heading: false,
            message,
            is_in_a_panic: false,
            sanitizer,
            frames,
            lines_of_frames,
            lines,
            look,
            role: Role::Evidence,
        }
    }
}

pub fn stacks(lines: &[&str]) -> Vec<Stack> {
    let (mut stacks, mut sanitizer, mut at) = (Vec::new(), None, 0);
    let mut is_in_a_panic = false;
    while at < lines.len() {
        is_in_a_panic |= lines[at].contains("panicked at ");
        is_in_a_panic &= !pattern!("^(note: run with|stack backtrace:)").is_match(lines[at]);
        if pattern!(r"(ERROR|WARNING): ([A-Za-z]+Sanitizer|libFuzzer): |[0-9]: runtime error: ")
            .is_match(lines[at])
        {
            sanitizer = Some(lines[at].to_owned());
        }
        match stack_at(lines, at) {
            Some(stack) => {
                at = stack.lines.end;
                let is_of_one =
                    stack.look == Look::Native && pattern!("^ +#").is_match(lines[stack.lines.start]);
                let is_in_a_panic = is_in_a_panic && stack.heading == "Stack backtrace:";
                stacks.push(Stack {
                    sanitizer: sanitizer.clone().filter(|_| is_of_one),
                    is_in_a_panic,
                    ..stack
                });
            }
            None => at += 1,
        }
    }
    bystanders::mark(&mut stacks, lines);
    stacks
}

fn indent(line: &str) -> usize {
    let spaces = content(line).chars().take_while(|letter| letter.is_whitespace());
    spaces.map(|space| if space == '\t' { 8 } else { 1 }).sum()
}

fn stack_at(lines: &[&str], start: usize) -> Option<Stack> {
    let above = lines[..start].iter().rev().take(3).find(|line| !content(line).trim().is_empty());
    let heading = above.map_or("", |line| content(line).trim());
    let is_announced = pattern!(
        r"(?i-u)((stack|back|call) ?trace|traceback|call ?stack|stack|frames)( \([ -~]*\))?[ :=*|-]*$"
    )
    .is_match(heading);
    let is_reversed = heading.contains("call last");
    let (first, mut end) = frame_at(lines, start, is_announced)?;
    let (mut frames, mut lines_of_frames, mut next) = (vec![first], vec![start], end);
    // Source, variables and another thread's log may come between frames.
    let is_a_listing = pattern!(
        r"^(-> +| +)?[0-9]+( *\t|$)|^(->)? +0x[0-9a-f]+( <\+[0-9]+>)?:|^No (locals|symbol)|`[^ ]+:$|^ *[~^]+$"
    );
    while next < lines.len().min(end + 3) {
        let (last, line) = (frames.last()?, lines[next]);
        let depth = indent(lines[*lines_of_frames.last()?]);
        let follows = |frame: &Frame| match (last.number, frame.number) {
            (Some(last), Some(number)) if is_reversed => number + 1 == last,
            (Some(last), Some(number)) => number > last && (next == end || number == last + 1),
            _ if frame.look == Look::Doubtful && last.look == Look::Doubtful && indent(line) != depth => {
                false
            }
            _ => {
                next == end
                    && frame.number != Some(0)
                    && (frame.look == Look::Managed) == (last.look == Look::Managed)
            }
        };
        match frame_at(
            lines,
            next,
            is_announced && !last.is_familiar && indent(line) <= depth
                || is_announced && line.trim_start().starts_with("0x"),
        ) {
            Some((frame, after)) if follows(&frame) => {
                frames.push(frame);
                lines_of_frames.push(next);
                (end, next) = (after, after);
            }
            Some((frame, _))
                if frame.look > Look::Doubtful || last.look == Look::Doubtful || indent(line) <= depth =>
            {
                break;
            }
            _ => {
                let is_detail = indent(line) > depth
                    || indent(line) == depth && depth > 0 && last.look == Look::Doubtful
                    || line.contains("[Previous line repeated ")
                    || last.look == Look::Native && is_a_listing.is_match(line)
                    || lines
                        .get(next + 1)
                        .is_some_and(|below| is_a_listing.is_match(below) && below.ends_with('^'));
                end += usize::from(is_detail && next == end);
                next += 1;
            }
        }
    }
    let look = frames.iter().map(|frame| frame.look).max()?;
    if look == Look::Doubtful && frames.len() < 2 && !(is_announced && frames[0].position.is_some()) {
        return None;
    }
    if is_reversed {
        frames.reverse();
    }
    let of_an_origin = pattern!(
        r"alloc'd|(allocated|created) (by|at|here)|was (created|stored)|in frame$|first observed|^Other segment|As if synchronized|Indirect leak|^created by "
    );
    Some(Stack {
        role: if of_an_origin.is_match(heading) { Role::Origin } else { Role::Evidence },
        is_below_heading: above.is_some_and(|above| indent(above) < indent(lines[start])),
        heading: heading.to_owned(),
        message: if is_reversed { lines.get(end).map_or("", |line| content(line)) } else { heading }
            .to_owned(),
        lines_of_frames,
        lines: start..end,
        ..Stack::of(frames, look)
    })
}

/// With the line after it. A frame's position may have a line of its own.
fn frame_at(lines: &[&str], at: usize, is_announced: bool) -> Option<(Frame, usize)> {
    let (line, below) = (lines[at], lines.get(at + 1).copied().unwrap_or_default());
    let is_a_position = indent(below) > indent(line)
        && pattern!(r"^\s+(at |@ ([^ ]+ )?)?[^ ]+:[0-9]+( \+0x[0-9a-f]+( .*)?| \[inlined\])?$")
            .is_match(below);
    let is_a_call = || pattern!(r"^\s*(created by .*|[A-Za-z][^ ]*\(.*\))$").is_match(line);
    let parsed = frame_in(line, is_announced);
    let Some((_, file, position)) = is_a_position.then(|| sources_in(below).last()).flatten() else {
        return Some((parsed?, at + 1));
    };
    let frame = match parsed {
        Some(frame) if frame.position.is_some() => return Some((frame, at + 1)),
        _ if file.ends_with(".go") || file.ends_with(".s") => {
            is_a_call().then(|| Frame::of(Look::Managed, line.trim()))?
        }
        Some(frame) if file.ends_with(".rs") => Frame { look: Look::Managed, ..frame },
        // Rust prints C's frames as it does its own.
        _ if file.ends_with(".rs") || is_of_rust(line, below) => {
            Frame::of(Look::Managed, line.split_once(": ")?.1)
        }
        parsed => Frame { is_familiar: false, ..parsed? },
    };
    Some((Frame { file: file.into(), position: Some(position), ..frame }, at + 2))
}

pub fn is_of_rust(line: &str, below: &str) -> bool {
    pattern!(r"^ {12,}at [^ ]+:[0-9]+$").is_match(below) && pattern!("^ *[0-9]+: ").is_match(line)
}

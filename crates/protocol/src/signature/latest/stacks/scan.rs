//! Finds the runs of frames in a log, and says which of them tell of the crash.

use std::collections::BTreeSet;
use std::ops::Range;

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
        let (heading, sanitizer, lines_of_frames, lines) = Default::default();
        Stack {
            heading,
            is_below_heading: false,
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
    while at < lines.len() {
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
                stacks.push(Stack { sanitizer: sanitizer.clone().filter(|_| is_of_one), ..stack });
            }
            None => at += 1,
        }
    }
    find_bystanders(&mut stacks, lines);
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
        r"(?i-u)((stack|back|call) ?trace|traceback|call ?stack|stack|frames)( \([ -~]*\))?[ :=*-]*$"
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
        None if file.ends_with(".rs") => Frame::of(Look::Managed, line.split_once(": ")?.1),
        parsed => Frame { is_familiar: false, ..parsed? },
    };
    Some((Frame { file: file.into(), position: Some(position), ..frame }, at + 2))
}

/// A debugger may list every thread. If nothing shows which one has crashed, they all count.
fn find_bystanders(stacks: &mut [Stack], lines: &[&str]) {
    let names_the_thread = pattern!(r"^Thread ([0-9.]+) .*received signal|^\[Current thread is ([0-9.]+)");
    let crashed = lines.iter().filter_map(|line| Some(names_the_thread.captures(line)?.extract::<1>().1[0]));
    let crashed = BTreeSet::from_iter(crashed);
    let number_of = |stack: &Stack| {
        let thread = pattern!(
            r"(?i-u)^[* -]*(?:(?:current|stack trace of|crashed) )?(?:thread|tid|lwp) #?(0x[0-9a-f]+|[0-9.]+)( ?[(:,\[]|$| crashed)"
        );
        Some(thread.captures(&stack.heading)?[1].to_owned())
    };
    let has_crashed = |stack: &Stack| {
        let says_so =
            pattern!(r"(?i-u)crashed|^current |stop reason = (signal SIG(SEGV|ABRT|BUS|FPE|ILL|TRAP)|EXC_)");
        number_of(stack).is_some_and(|number| {
            crashed.contains(&*number)
                || says_so.is_match(&stack.heading)
                || stack.frames.iter().any(|frame| {
                    pattern!("^(<signal handler|__restore_rt$|(__GI_)?abort$)").is_match(&frame.name)
                })
        })
    };
    // systemd lists the thread that has crashed first.
    let first_of_systemd = stacks.iter().position(|stack| stack.heading.starts_with("Stack trace of thread"));
    let is_known = first_of_systemd.is_some() || stacks.iter().any(has_crashed);
    for at in 0..stacks.len() {
        let stack = &stacks[at];
        let is_idle =
            is_known && number_of(stack).is_some() && !has_crashed(stack) && Some(at) != first_of_systemd;
        let is_repeated = |later: &Stack| {
            later.frames.len() > 1
                && Frame { number: None, ..later.frames[0].clone() }
                    == Frame { number: None, ..stack.frames[0].clone() }
        };
        if is_idle
            || stack.look == Look::Native
                && stack.sanitizer.is_none()
                && stack.frames.len() == 1
                && stacks[at + 1..].iter().take(256).any(is_repeated)
        {
            stacks[at].role = Role::Bystander;
        }
    }
}

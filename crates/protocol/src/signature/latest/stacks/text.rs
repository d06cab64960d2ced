//! Adds to the readers' text what it lacks of the stacks.

use std::collections::BTreeSet;

use super::blame::blamed;
use super::frame::Frame;
use super::look::Look;
use super::packages;
use super::scan::{Role, Stack};
use super::{Stacks, is_of_a_debugger, without_thread};
use crate::signature::latest::lines;
use crate::signature::mask::{mask, mask_place};
use crate::signature::message::distinct;
use crate::signature::pattern;
use crate::signature::rank::{Rank, rank};

/// Of a stack, a reader names no frame beyond so many.
const MOST_NAMED: usize = 64;

impl Stacks {
    /// Masked, as `text` is.
    pub fn complete(mut self, text: &str) -> String {
        self.all.extend(self.remarks.stacks());
        let named = named_frames(text, &self.all);
        let mut positions = BTreeSet::from_iter(named.iter().filter_map(|frame| frame.position));
        positions.extend(self.remarks.positions(text));
        let (mut places, mut parts) = (Vec::new(), Vec::new());
        for stack in self.all.iter().filter(|stack| stack.role == Role::Evidence) {
            let frames = lacking(stack, text, &named);
            positions.extend(frames.iter().filter_map(|frame| frame.position));
            let place = Vec::from_iter(frames.iter().map(Frame::place)).join(" under ");
            match heading_of(stack).filter(|heading| !text.contains(heading)) {
                Some(heading) if place.is_empty() => parts.push(heading),
                Some(heading) => parts.push(format!("{heading} in {place}")),
                None => places.extend((!place.is_empty()).then_some(place)),
            }
        }
        let strays = if self.all.is_empty() { &self.remarks.strays[..] } else { &[] };
        positions.extend(strays.iter().filter_map(|frame| frame.position));
        places.extend(strays.iter().map(Frame::place).filter(|place| !text.contains(place)));
        places.extend((places.is_empty() && parts.is_empty()).then(|| self.last_resort(text)).flatten());
        let mut text = named.iter().fold(text.to_owned(), |text, frame| with_parameters(text, frame));
        if let Some(places) = distinct(places, " and ") {
            text = format!("{text} {} {places}", if named.is_empty() { "in" } else { "and" });
        }
        text.extend(distinct(parts, "; ").map(|parts| format!("; {parts}")));
        // The readers know a function without a name by its line.
        let nameless = pattern!(" of line ([0-9]+)");
        positions
            .extend(nameless.captures_iter(&text).filter_map(|found| Some((found[1].parse().ok()?, None))));
        if stops_anywhere(&text) {
            let others = other_failures(&text);
            let frames = named_frames(&others, &self.all).into_iter();
            positions =
                frames.filter_map(|frame| frame.position).chain(self.remarks.positions(&others)).collect();
        }
        nameless.replace_all(text.trim_start_matches([';', ' ']), "").into_owned()
            + &lines::suffix(&positions)
    }

    /// A crash within a library still has a place, and so has one of which only an address is known.
    fn last_resort(&self, text: &str) -> Option<String> {
        let mut native = self.all.iter().filter(|stack| stack.look == Look::Native);
        let innermost = match self.all.is_empty() {
            true => Frame { address: self.remarks.counter, ..Frame::default() },
            false => native.clone().all(|stack| blamed(stack).is_empty()).then(|| native.next())??.frames[0]
                .clone(),
        };
        Some(innermost.place()).filter(|place| !place.is_empty() && !stops_anywhere(text))
    }
}

/// The frames that are to blame, but for those that a reader has `named` or has left out on purpose.
fn lacking(stack: &Stack, text: &str, named: &[&Frame]) -> Vec<Frame> {
    if !stack.is_for_a_reader() || stack.is_in_a_panic {
        return blamed(stack);
    }
    let is_explained = !named.is_empty() || text.contains("panicked at ") || text.contains(" of line ");
    let is_named = |frame: &Frame| named.iter().any(|named| named.name == frame.name);
    // A sanitizer has only seen the abort that follows another report.
    let aborts = pattern!("deadly signal|: (ABRT|ILL|TRAP)|target exited");
    let abort = stack.sanitizer.as_ref().and_then(|sort| aborts.find(sort));
    // An assertion names its bug, unless it is of a condition that the function was given.
    let has_asserted = stack.frames.iter().any(|frame| frame.name.contains("__assert_fail"))
        && !pattern!(r#"Assertion [`'][a-z_]+( && (".*"|[a-z_]+))?' failed"#).is_match(text);
    if abort.is_some_and(|sort| !text.contains(sort.as_str()))
        || is_explained && (has_asserted || stops_anywhere(text) && !is_of_a_dump(stack))
    {
        return Vec::new();
    }
    let mut frames = blamed(stack);
    if is_explained && stack.look == Look::Managed && !is_of_a_dump(stack) && !is_only_a_verdict(text) {
        // It may be of an exception that was handled. A reader knows only some helpers by their names,
        // and a line that is logged beside a helper names the bug.
        let is_of_the_crash =
            |first: &Frame| is_named(first) || first.file.ends_with(".rs") || first.name.contains("::");
        if !frames.first().is_some_and(|first| first.only_fails() && is_of_the_crash(first))
            || text.contains("; ")
        {
            let innermost = stack.frames.iter().find(|frame| !frame.is_standard);
            let is_read = innermost.is_some_and(|frame| named.contains(&frame));
            let user = packages::user(stack, text).filter(|user| is_read && !named.contains(user));
            return Vec::from_iter(user.cloned());
        }
    }
    frames.retain(|frame| !is_named(frame));
    frames
}

fn with_parameters(mut text: String, frame: &Frame) -> String {
    let name = format!(" {}", mask_place(&frame.name));
    let mut ends = text.rmatch_indices(&name).map(|(at, _)| at + name.len());
    if let Some(end) = ends.find(|&end| text[end..].chars().next().is_none_or(|next| " ;".contains(next))) {
        text.insert_str(end, &mask_place(&frame.parameters));
    }
    text
}

/// The frames whose functions the text names. Of several with one name, it is those nearest to the top of the stacks
/// that the text is of.
fn named_frames<'a>(text: &str, stacks: &'a [Stack]) -> Vec<&'a Frame> {
    fn last_word(name: &str) -> &str {
        name.rsplit(['.', ':', ' ', '#']).next().unwrap_or(name)
    }
    let places =
        pattern!(r"(?: (?:in|under|and) |stack[a-z_]*=|trace=|frames=)(?:new |<[^;]* as [^ ]*>)?([^ ;,]+)");
    let names = places.captures_iter(text).map(|found| last_word(found.extract::<1>().1[0]));
    let names = BTreeSet::from_iter(names.filter(|name| !name.is_empty()));
    let mut found = Vec::new();
    for stack in stacks.iter().filter(|stack| stack.is_for_a_reader()) {
        let mut depth =
            if stack.role == Role::Origin || is_left_out(stack, text) { usize::MAX / 2 } else { 0 };
        for frame in stack.frames.iter().filter(|frame| !frame.name.ends_with("<anonymous>")).take(MOST_NAMED)
        {
            let masked = mask_place(&frame.name);
            found.extend(names.get(last_word(&masked)).map(|&name| (name, depth, frame)));
            depth += usize::from(!frame.is_standard);
        }
    }
    found.sort_by_key(|&(name, depth, _)| (name, depth));
    let by_name = found.chunk_by(|a, b| a.0 == b.0);
    by_name
        .flat_map(|same| {
            same.iter().take_while(|(_, depth, _)| *depth == same[0].1).map(|(.., frame)| *frame)
        })
        .collect()
}

/// Whether the stack is of an exception whose message the text lacks, such as one that was handled.
fn is_left_out(stack: &Stack, text: &str) -> bool {
    let exception = pattern!(r"[A-Za-z0-9_.$]*(Error|Exception)(:[^\[{(]*|$)").find(&stack.message);
    stack.look == Look::Managed && exception.is_some_and(|found| !text.contains(&mask(found.as_str())))
}

/// Where a program runs out of time or of room is chance.
fn stops_anywhere(text: &str) -> bool {
    let limits = pattern!(
        r"(?-u)\b((?i:stack[ -]overflow|maximum call stack)|(StackOverflow|OutOfMemory|Recursion|SystemStack)(Error|Exception)|"
        r"libFuzzer: (timeout|out-of)|test timed out|KeyboardInterrupt|SIG(INT|QUIT|ALRM|TERM|XCPU))\b|Timeout \(\x01"
    );
    limits.is_match(text)
}

/// The parts of such a text that are crashes of their own, as one during a shutdown is.
fn other_failures(text: &str) -> String {
    let is_a_crash =
        pattern!(r"Sanitizer: |^panicked at |^panic: |^[A-Za-z0-9_.$]*(Error|Exception)(:| in )");
    let parts = pattern!("; |, from ").split(text);
    Vec::from_iter(parts.filter(|part| is_a_crash.is_match(part) && !stops_anywhere(part))).join("; ")
}

/// With such an exception, a harness ends after it has printed the one that matters.
fn is_only_a_verdict(text: &str) -> bool {
    let verdict = pattern!(
        r"(?i-u)^[a-z._]+: ((the|a|has|have|some|run|runs|test|tests|simulation|workload|worker|seed|case|cases|with|of|for|\x01)[ :=]+)*"
        r"(failed|failures?|crashed)([ :=.!]+(with|for|at|seed|\x01))*[.!]? in [!-:<-~]+( \([!-~]+\))?$"
    );
    verdict.is_match(text)
}

/// Java lists the threads of a deadlock by their names, and Python those of a hang by their addresses.
fn is_of_a_dump(stack: &Stack) -> bool {
    pattern!(r#"^"[^"]*":$|^Thread 0x.*call first|^java\.lang\.Thread\.State"#).is_match(&stack.heading)
}

/// Masked. It says which error the frames below it are of.
fn heading_of(stack: &Stack) -> Option<String> {
    let heading = without_thread(&stack.heading);
    let is_telling = stack.is_below_heading && stack.look == Look::Native && stack.sanitizer.is_none();
    (is_telling && rank(&heading, "") != Rank::Routine && !is_of_a_debugger(&heading)).then(|| mask(&heading))
}

//! Python's tracebacks, with their chains and groups.

use std::ops::Range;

use regex::Regex;

use super::{Ending, Report, callers};
use crate::signature::mask::mask;
use crate::signature::message::{beginning, distinct, end_in, located, once_each};
use crate::signature::pattern;

const TRACEBACK: &str = "Traceback (most recent call last):";

/// The last exception, and each that has ended a thread, a test, a destructor or an exit hook.
pub fn exception(output: &str) -> Option<Report> {
    let ignored = pattern!(r"(?mR)^(Exception ignored |Error in atexit\.).*\s+Traceback");
    let skipped = Vec::from_iter(chains_under(ignored, output));
    let ignored = skipped.iter().filter_map(|part| chain(&output[part.clone()]));
    let mut starts = output.rmatch_indices(TRACEBACK).map(|(start, _)| start);
    let Some(last) = starts.find(|start| !skipped.iter().any(|part| part.contains(start))) else {
        let text = distinct(ignored, "; ")?;
        return Some(Report { text, end: skipped[0].start, ending: Ending::Afterwards });
    };
    let end = skipped.iter().map(|part| part.start).find(|&start| start > last).unwrap_or(output.len());
    let (text, end) = last_exception(&output[..end])?;
    let end = last_exception(output).map_or(end, |(_, with_ignored)| with_ignored);
    let uncaught = pattern!(
        r"(?mR)^(Exception in thread .*|Process [^ ]+:|future: <.*|_+ .* _+|(FAIL|ERROR): [^ ]+ \(.*(\r?\n.*)?\s+-{20,})\s+Traceback"
    );
    let uncaught = Vec::from_iter(chains_under(uncaught, output).filter_map(|part| chain(&output[part])));
    let ending = if uncaught.is_empty() { Ending::PerhapsHandled } else { Ending::Warning };
    Some(Report { text: distinct(uncaught.into_iter().chain(ignored).chain([text]), "; ")?, end, ending })
}

/// From each heading to the first traceback after it that is not chained to it.
fn chains_under(heading: &Regex, output: &str) -> impl Iterator<Item = Range<usize>> {
    heading.find_iter(output).map(move |found| {
        let mut later = output[found.end()..].match_indices(TRACEBACK).map(|(at, _)| found.end() + at);
        found.start()..later.find(|&next| !leads_on(&output[..next])).unwrap_or(output.len())
    })
}

fn leads_on(traceback: &str) -> bool {
    let links = ["cause of the following exception:", "another exception occurred:"];
    links.iter().any(|link| traceback.trim_end().ends_with(link))
}

/// Of a group, that is its members.
fn last_exception(output: &str) -> Option<(String, usize)> {
    let (before, last) = output.rsplit_once(TRACEBACK)?;
    Some(match before.ends_with("| ") || before.ends_with("Exception Group ") {
        true => (group(output)?, output.rfind("+---").unwrap_or(output.len())),
        false => (chain(output)?, end_in(output, message_line(last)?)),
    })
}

fn group(output: &str) -> Option<String> {
    let framed = output.rsplit_once("+ Exception Group ").map_or(output, |(_, group)| group);
    let group = pattern!(r"(?m)^ +\| ?| \([0-9]+ sub-exceptions?\)").replace_all(framed, "");
    let mut parts = pattern!(r"(?m)^ +(\+-)?\+-{8,}.*").split(&group);
    let outer = parts.next()?;
    let member = |part: &str| match beginning(part) {
        line if line.is_empty() || line.starts_with("and ") || line.starts_with("Exception Group") => None,
        // It was never raised, so only its group has a place.
        line if !line.starts_with(TRACEBACK) => Some(format!("{}, from {}", chain(outer)?, mask(&line))),
        _ => chain(part),
    };
    distinct(parts.filter_map(member), "; ").or_else(|| chain(outer))
}

/// The last exception, and those that led to it. How often one was raised again is chance.
fn chain(output: &str) -> Option<String> {
    let tracebacks = Vec::from_iter(output.split(TRACEBACK).skip(1));
    let (last, earlier) = tracebacks.split_last()?;
    let causes = earlier.iter().rev().take_while(|traceback| leads_on(traceback));
    Some(once_each([one(last)?].into_iter().chain(causes.filter_map(|cause| one(cause))), ", from "))
}

fn one(traceback: &str) -> Option<String> {
    let line = message_line(traceback)?;
    let (frames, message) = traceback.split_at(end_in(traceback, line) - line.len());
    let message = match (line == "AssertionError").then(|| assertion(frames)).flatten() {
        Some(statement) => format!("{line}: {statement}"),
        None => beginning(message) + after_difference(message).unwrap_or_default(),
    };
    let own = frames.lines().rev().filter(|line| !is_standard(line)).filter_map(place);
    Some(located(&message, callers::place(&message, own).or_else(|| place(frames))))
}

/// `unittest` puts an assertion's own message after the difference of its values.
fn after_difference(message: &str) -> Option<&str> {
    let own = pattern!(r"(?mR)(?:^|maxDiff to None to see it\.)( : .*)");
    let (_, later) = message.strip_prefix("AssertionError: ")?.split_once('\n')?;
    Some(own.captures(later)?.get(1)?.as_str())
}

/// Of a statement on several lines, Python shows only the condition, and before 3.13 only its first line.
fn assertion(frames: &str) -> Option<String> {
    let source =
        frames.rsplit("File \"").next()?.lines().skip(1).filter(|line| line.starts_with([' ', '\t']));
    let source = Vec::from_iter(source.map(str::trim).filter(|line| line.contains(char::is_alphanumeric)));
    (!source.first()?.starts_with("raise")).then(|| source.join(" "))
}

/// Another thread's log may come between the frames.
fn message_line(traceback: &str) -> Option<&str> {
    let mut lines = traceback.lines().filter(|line| !line.is_empty() && !line.starts_with([' ', '\t']));
    let names_class = pattern!(r"^([A-Za-z0-9_<>]+\.)*[A-Za-z_]*[a-z][A-Za-z0-9_]*(: |:?$)");
    lines.clone().find(|line| names_class.is_match(line)).or(lines.next())
}

/// An installed package may be the program or its library. So this has the innermost function of each, up to the first
/// function that is in none.
pub fn place(traceback: &str) -> Option<String> {
    let frame = pattern!(r#"(?m)^\s*File "(.*)", line ([0-9]+),? in ([^\s]+)"#);
    // `faulthandler` lists every thread, and the main one last.
    let traceback = match traceback.split_once("Current thread 0x") {
        Some((_, current)) => current.split("Thread 0x").next()?,
        None => traceback.rsplit("\nThread 0x").next()?,
    };
    let mut frames = Vec::from_iter(frame.captures_iter(traceback).map(|found| found.extract().1));
    if !traceback.contains("most recent call first") {
        frames.reverse();
    }
    // Python 3.12 gives a comprehension no frame.
    let innermost = *frames.first()?;
    frames.retain(|[file, _, function]| !is_standard(file) && !function.ends_with("comp>"));
    frames.dedup_by_key(|[file, ..]| package(file));
    frames.truncate(
        frames.iter().position(|[file, ..]| package(file).is_none()).map_or(usize::MAX, |own| own + 1),
    );
    if frames.len() > 1 {
        frames.pop_if(|[.., function]| *function == "<module>");
    }
    frames.extend(frames.is_empty().then_some(innermost));
    let name = |[file, line, function]: [&str; 3]| match function {
        "<lambda>" | "<genexpr>" => format!("{}.{function} of line {line}", module(file)),
        _ => format!("{}.{function}", module(file)),
    };
    Some(Vec::from_iter(frames.into_iter().map(name)).join(" under "))
}

fn is_standard(file: &str) -> bool {
    package(file).is_none() && pattern!(r"^<frozen |lib(64)?/(python|pypy)[0-9]|\\[Ll]ib\\").is_match(file)
}

fn package(file: &str) -> Option<&str> {
    file.rsplit_once("-packages")?.1.split(['/', '\\']).nth(1)
}

fn module(file: &str) -> &str {
    let mut names = file.trim_end_matches(".py").rsplit(['/', '\\']);
    names.find(|name| !name.starts_with("__")).unwrap_or(file)
}

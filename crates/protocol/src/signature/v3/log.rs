//! Picks the lines that name the failure from the output of a logger.

use super::mask_place;
use super::message::{distinct, end_in, first_and_last, says_nothing};
use super::test_runners::failed_tests;
use super::{json, pattern, runtime};
use crate::signature::mask::mask;

/// How surely a line names the failure.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Routine,
    Plain,
    Hint,
    Error,
    Fatal,
}

/// Masked.
pub fn summary(log: &str) -> String {
    if !log.trim().contains('\n') {
        return mask(runtime::without_thread(log));
    }
    failed_tests(log).unwrap_or_else(|| worst_lines(log).1)
}

/// The same, but only if the program says that it ends.
pub fn fatal_line(log: &str) -> Option<String> {
    let (rank, text) = worst_lines(log);
    failed_tests(log).or((rank == Rank::Fatal).then_some(text))
}

/// The line with which a program has ended after it went on. Rust's `main` prints its error so.
pub fn last_words(log: &str) -> Option<String> {
    let ends = |line: &&str| rank(line, "") == Rank::Fatal || without_origin(line).starts_with("Error: ");
    let lines = Vec::from_iter(log.lines().filter(|line| !line.trim().is_empty()));
    let rest = &lines[lines.iter().rposition(ends)?..];
    Some(text_of(&rest[..length_of_message(rest)]))
}

/// Of a program that may also have ended well. Its last line needs no mark, unless it only counts a step.
pub fn reason_to_exit(log: &str) -> Option<String> {
    let is_a_tools = |line| pattern!(r"^==|^[A-Za-z]+Sanitizer:").is_match(without_origin(line));
    let last = log.lines().rfind(|line| line.contains(char::is_alphabetic) && !is_a_tools(line))?;
    let is_a_step = pattern!(r"(?i-u)^(step|tick|round|iteration|run|seed)[ =#:]+[0-9]").is_match(last);
    fatal_line(log)
        .or_else(|| (rank(last, last) > Rank::Plain || is_prose(last) && !is_a_step).then(|| mask(last)))
}

/// Whether it is neither a logger's line, nor a count or a frame.
pub fn is_prose(line: &str) -> bool {
    line.starts_with(char::is_alphabetic) && rank(line, line) != Rank::Routine && !runtime::begins_trace(line)
}

/// What the log says around an exception that may have been handled, which ends at `end`.
pub fn around_exception(log: &str, end: usize) -> Option<String> {
    let announces =
        |line: &&str| pattern!(r"(?-u)\b(FATAL|CRITICAL)\b").is_match(line) && !line.starts_with(' ');
    let before = log[..end].lines().rfind(announces).map(mask);
    let (rank, after) = worst_lines(&log[end..]);
    failed_tests(log)
        .or_else(|| distinct(before.into_iter().chain((rank >= Rank::Error).then_some(after)), "; "))
}

fn worst_lines(log: &str) -> (Rank, String) {
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains(char::is_alphabetic)));
    let ranks = Vec::from_iter(lines.iter().map(|line| rank(line, lines[0])));
    let Some(&worst) = ranks.iter().max() else { return (Rank::Routine, String::new()) };
    // A message often comes first and has no mark, so it takes a sure one to displace it.
    let opening = ranks.iter().position(|&rank| rank > Rank::Routine);
    let opening = opening.filter(|&at| ranks[at] == Rank::Hint || worst <= Rank::Hint);
    let of_rank = |rank| (0..lines.len()).zip(&ranks).filter(move |(_, its)| **its == rank).map(|(at, _)| at);
    let mut chosen = Vec::from_iter(opening);
    match worst {
        // Lines that have times are a log, which ends with its failure.
        Rank::Plain => {
            chosen.extend(of_rank(worst).next_back().filter(|&at| without_origin(lines[at]) != lines[at]))
        }
        Rank::Routine => chosen.extend(of_rank(worst).next_back()),
        Rank::Hint => chosen.extend(of_rank(worst).next()),
        Rank::Error | Rank::Fatal => {
            // UndefinedBehaviorSanitizer goes on after each error.
            let undefined = of_rank(worst).filter(|&at| lines[at].contains(": runtime error: "));
            chosen.extend(first_and_last(of_rank(worst)).chain(undefined));
            chosen.sort_unstable();
        }
    }
    let (mut texts, mut read) = (Vec::new(), 0);
    for &at in &chosen {
        if at >= read {
            read = at + length_of_message(&lines[at..]);
            texts.push(text_of(&lines[at..read]));
        }
    }
    texts.dedup();
    let place = runtime::first_own(&log[end_in(log, lines[chosen[0]])..]);
    (worst, texts.join("; ") + &place.map(|place| format!(" in {}", mask_place(&place))).unwrap_or_default())
}

fn rank(line: &str, first_line: &str) -> Rank {
    let level = pattern!(
        r#"(?-u)\b(TRACE|DEBUG|INFO|NOTICE|WARN|WARNING|ERROR|SEVERE|FATAL|CRITICAL|PANIC)\b|"#
        r#"(?i:\b(?:level|lvl|levelname|severity)"?[=:] ?"?([a-z]+))|\b([IWEF])[0-9]{4,8} [0-9]{2}:|"#
        r"\[(trace|debug|info|warn|warning|error|fatal|critical)\]"
    );
    let fatal = pattern!(
        r"(?i-u)assert[ -~]*fail|check failed|violat|terminate called|runtime error: |fatal python error: |^(fatal|panic|assertion)\b|"
        r"^(exception in thread|unhandled exception|uncaught) "
    );
    let error = pattern!(r"(?-u)^(?i:error)\b|: error: |^[A-Za-z0-9_.$]*(Exception|Error)(:|$| \[)");
    let hint = pattern!(
        r"(?i-u)\b(fail(ed|s|ure)?|error|fatal|panic(ked)?|exception|invariant|crash(ed)?|abort(ed|ing)?|"
        r"segmentation fault|timed out|deadlock|killed|corrupt(ed)?|mismatch)\b"
    );
    let indent = |line: &str| line.len() - line.trim_start().len();
    let message = without_origin(line).trim_start();
    let level = level.captures(line).and_then(|found| found.iter().skip(1).flatten().next());
    match level.map(|level| level.as_str().as_bytes()[0].to_ascii_uppercase()) {
        Some(b'T' | b'D' | b'I' | b'N' | b'W') => Rank::Routine,
        None if pattern!(r" \.\.\. ok$|^--- PASS: |^ok ").is_match(message) => Rank::Routine,
        // The state that is printed below a message mentions failures too.
        _ if indent(without_origin(line)) > indent(without_origin(first_line)) && level.is_none() => {
            Rank::Plain
        }
        Some(b'F' | b'C' | b'P') => Rank::Fatal,
        _ if fatal.is_match(message) => Rank::Fatal,
        Some(b'E' | b'S') => Rank::Error,
        _ if error.is_match(message) => Rank::Error,
        _ if hint.is_match(message)
            && !pattern!(r"(?i-u)^(last|recent) |retry|try again").is_match(message) =>
        {
            Rank::Hint
        }
        _ => Rank::Plain,
    }
}

/// Without a container's name, a time, or the head of a line of the system's log.
pub fn without_origin(line: &str) -> &str {
    let origin = pattern!(
        r"^([^ ]+ +\| |\[?[0-9][0-9:.,/TZ+-]{7,}\]? |[A-Z][a-z]{2} +[0-9]+ [0-9:.]+ [^ ]+ [^ ]+: )+"
    );
    &line[origin.find(line).map_or(0, |origin| origin.end())..]
}

/// How many lines the first leads to, itself included.
fn length_of_message(lines: &[&str]) -> usize {
    let label = pattern!(
        r"(?i-u)^[ \t]*(reason|cause|caused by|error|message|invariant|property|assertion|what\(\))[:=]|"
        r"^ +[0-9]: [a-z]+ "
    );
    let goes_on = |pair: &&[&str]| {
        let [last, next] = [pair[0].trim_end(), pair[1]].map(without_origin);
        (last.ends_with(':') || says_nothing(last) || label.is_match(next)) && !runtime::begins_trace(next)
    };
    1 + lines.windows(2).take(4).take_while(goes_on).count()
}

fn text_of(lines: &[&str]) -> String {
    json::summary(without_origin(lines[0])).unwrap_or_else(|| mask(runtime::without_thread(&lines.join(" "))))
}

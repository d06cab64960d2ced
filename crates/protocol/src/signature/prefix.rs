//! Takes off what a log has put before each line of a stack trace, such as a time or a container's name.

use std::borrow::Cow;

use super::pattern;

/// The prefix is whatever stands before a text with which a runtime begins a line.
pub fn strip(log: &str) -> Cow<'_, str> {
    let starts = [
        pattern!(r"(  \+ Exception Group )?Traceback \(most recent call last\):"),
        pattern!(r"goroutine [0-9]+ (gp=.*)?\[|WARNING: DATA RACE"),
        pattern!(r"thread '.*' (\([0-9]+\) )?panicked at "),
        pattern!(r"    #[0-9]+ (0x|[A-Za-z_])"),
        pattern!(r"(\t+| {3,})at [^ \n].*[)0-9]"),
    ];
    starts.into_iter().fold(log.into(), |log: Cow<str>, start| {
        let prefix_of = |start: regex::Match| log[..start.start()].rsplit('\n').next().unwrap_or_default();
        // Within an exception group, later tracebacks have its frame before them.
        let most = if log.contains("Exception Group") { 1 } else { usize::MAX };
        let begins_other_lines = |prefix: &&str| {
            !prefix.is_empty()
                && log.lines().any(|line| after(prefix, line).is_some() && !start.is_match(line))
        };
        let Some(prefix) = start.find_iter(&log).take(most).last().map(prefix_of).filter(begins_other_lines)
        else {
            return log;
        };
        Vec::from_iter(log.lines().map(|line| after(prefix, line).unwrap_or(line))).join("\n").into()
    })
}

/// Any number matches any other. An empty line may have lost the prefix's last spaces.
fn after<'a>(mut prefix: &str, mut line: &'a str) -> Option<&'a str> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    while let Some(first) = prefix.chars().next() {
        (prefix, line) = match is_digit(first) && line.starts_with(is_digit) {
            true => (prefix.trim_start_matches(is_digit), line.trim_start_matches(is_digit)),
            false if line.is_empty() && prefix.trim().is_empty() => break,
            false => (&prefix[first.len_utf8()..], line.strip_prefix(first)?),
        };
    }
    Some(line)
}

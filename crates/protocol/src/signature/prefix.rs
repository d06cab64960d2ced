//! Takes off what a log has put before each line of a stack trace, such as a time or a container's name.

use std::borrow::Cow;

use super::pattern;

const PREFIX_BYTES: usize = 256;

/// The prefix is whatever stands before a text with which a runtime begins a line.
pub fn strip(log: &str) -> Cow<'_, str> {
    let starts = [
        pattern!(r"(  \+ Exception Group )?Traceback \(most recent call last\):"),
        pattern!(r"(Current thread|Thread|Stack) (0x.* )?\(most recent call first\):|={5,} FAILURES ="),
        pattern!(r"goroutine [0-9]+ (gp=.*)?\[|WARNING: DATA RACE"),
        pattern!(r"thread '.*' (\([0-9]+\) )?panicked at "),
        pattern!(r"    #[0-9]+ (0x|[A-Za-z_])"),
        pattern!(r"(\t+| {3,})at [^ \n].*[)0-9]"),
        pattern!(r"(?mR)Node\.js v[0-9.]+$|# JRE version: "),
    ];
    starts.into_iter().fold(of_docker(log).map_or(log.into(), Cow::from), strip_before)
}

pub fn strip_before<'a>(log: Cow<'a, str>, start: &regex::Regex) -> Cow<'a, str> {
    let prefix_of = |start: regex::Match| log[..start.start()].rsplit('\n').next().unwrap_or_default();
    // Within an exception group, later tracebacks have its frame before them.
    let most = if log.contains("Exception Group") { 1 } else { usize::MAX };
    let begins_other_lines = |prefix: &&str| {
        (1..=PREFIX_BYTES).contains(&prefix.len())
            && log.lines().any(|line| after(prefix, line).is_some() && !start.is_match(line))
    };
    let Some(prefix) = start.find_iter(&log).take(most).last().map(prefix_of).filter(begins_other_lines)
    else {
        return log;
    };
    Vec::from_iter(log.lines().map(|line| after(prefix, line).unwrap_or(line))).join("\n").into()
}

/// Docker's files have an object for each line.
pub fn of_docker(file: &str) -> Option<String> {
    #[derive(serde::Deserialize)]
    struct Line {
        log: String,
        #[serde(rename = "stream")]
        _stream: String,
    }
    let lines = file.starts_with("{\"log\"").then(|| file.lines())?;
    lines.map(|line| Some(serde_json::from_str::<Line>(line).ok()?.log)).collect()
}

/// Any number matches any other, however it is padded. An empty line may have lost the prefix's last spaces.
pub fn after<'a>(mut prefix: &str, mut line: &'a str) -> Option<&'a str> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    while let Some(first) = prefix.chars().next() {
        let (number, other) = (prefix.trim_start_matches(' '), line.trim_start_matches(' '));
        (prefix, line) = match number.starts_with(is_digit) && other.starts_with(is_digit) {
            true => (number.trim_start_matches(is_digit), other.trim_start_matches(is_digit)),
            false if line.is_empty() && prefix.trim().is_empty() => break,
            false => (&prefix[first.len_utf8()..], line.strip_prefix(first)?),
        };
    }
    Some(line)
}

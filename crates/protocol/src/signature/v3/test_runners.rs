//! Finds the failed tests in the output of pytest, `unittest`, `go test`, JUnit, GoogleTest and TAP.

use super::log::without_origin;
use super::message::{distinct, located};
use super::pattern;
use crate::signature::mask::mask;

/// All of them, so that a new failure shows beside an old one. Each has its message.
pub fn failed_tests(log: &str) -> Option<String> {
    let failed = pattern!(
        r"^ *(--- FAIL: |(FAILED|ERROR) [^ ]+::|not ok [0-9]|(FAIL|ERROR): test[^ ]* \(|\[  FAILED  \] [^ ]+\.[^ ]+$)|"
        r"^[0-9]+\) [A-Za-z0-9_]+\([^ ]+\)$|^[^ ]+ > .* FAILED$|<<< (FAILURE|ERROR)!$"
    );
    let (of_go, of_pytest) = (pattern!(r"^ +[^ ]+\.go:[0-9]+: "), |line: &str| line.starts_with("E   "));
    let lines = Vec::from_iter(log.lines().map(without_origin));
    lines.iter().find(|line| failed.is_match(line))?;
    let names_function = pattern!(r"^[ >] +(?:async )?def ([^ (]+)\(|^[^ ]+\.py:[0-9]+: in ([^ ]+)$");
    let (has_messages, mut function) = (log.contains("E   "), None);
    let texts = lines.iter().enumerate().filter_map(|(at, line)| {
        function = names_function.captures(line).map(|found| found.extract::<1>().1[0]).or(function);
        let before = lines[..at].last().copied().unwrap_or_default();
        if of_pytest(line) && !of_pytest(before) {
            return Some(located(&line[1..], function));
        }
        failed.find(line)?;
        // pytest cuts the message in its summary to the terminal's width.
        let test = line.split_once(" - ").filter(|_| line.ends_with("...") || has_messages);
        // Go prints a test's log and its failures alike: below its name, or with `-v` above.
        let [below, above] = [
            &lines[at + 1..][..lines[at + 1..].iter().take_while(|line| of_go.is_match(line)).count()],
            &lines[at - lines[..at].iter().rev().take_while(|line| of_go.is_match(line)).count()..at],
        ];
        let messages =
            distinct(if below.is_empty() { above } else { below }.iter().map(|line| mask(line)), " ");
        // The brackets after a test's name hold its case, and no list.
        let test = pattern!(r"(::[^ \[]+)\[(.*?)\]( - |$)")
            .replace(test.map_or(*line, |(test, _)| test), "$1($2)$3");
        Some(Vec::from_iter([mask(&test)].into_iter().chain(messages)).join(" "))
    });
    distinct(texts, "; ")
}

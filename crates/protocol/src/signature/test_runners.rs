//! Finds the failed tests in the output of pytest, `unittest`, `go test`, JUnit, GoogleTest and TAP.

use std::collections::BTreeMap;

use super::mask::mask;
use super::message::{beginning, distinct, located};
use super::pattern;
use super::rank::{Rank, rank, without_origin};

/// All of them, so that a new failure shows beside an old one. Each has its message.
pub fn failed_tests(log: &str) -> Option<String> {
    let failed = pattern!(
        r"^ *(--- FAIL: |(FAILED|ERROR) [^ ]+::|not ok [0-9]|(FAIL|ERROR): test[^ ]* \(|\[  FAILED  \] [^ ]+\.[^ ]+($|, where ))|"
        r"^[0-9]+\) [A-Za-z0-9_]+\([^ ]+\)$|^[^ ]+ > .* FAILED$|<<< (FAILURE|ERROR)!$"
    );
    let of_pytest = |line: &str| line.starts_with("E   ");
    let lines = Vec::from_iter(log.lines().map(without_origin));
    // Some options of pytest leave its summary out. A heading, a line of `--tb=line` or one of `-v` is then left.
    let without_summary =
        pattern!(r"^_+ [^_ ].* _+$|^[^ ]+\.py:[0-9]+: (assert |[A-Za-z.]+(Error|Exception|Failed): )");
    let has_failures = pattern!(r"= (FAILURES|ERRORS) =|\nE   ").is_match(log);
    let mut forms = [failed]
        .into_iter()
        .chain(has_failures.then_some(without_summary))
        .chain([pattern!(r"^[^ ]+\.py::.* (FAILED|ERROR)( |$)")]);
    let failed = forms.find(|failed| lines.iter().any(|line| failed.is_match(line)))?;
    let names_function = pattern!(r"^[ >] +(?:async )?def ([^ (]+)\(|^[^ ]+\.py:[0-9]+: in ([^ ]+)$");
    let (has_messages, mut function) = (log.contains("E   "), None);
    let of_go = messages_of_go(&lines);
    let texts = lines.iter().enumerate().filter_map(|(at, line)| {
        function = names_function.captures(line).map(|found| found.extract::<1>().1[0]).or(function);
        let before = lines[..at].last().copied().unwrap_or_default();
        if of_pytest(line) && !of_pytest(before) {
            let message = lines[at..].iter().take(3).map_while(|line| line.strip_prefix("E   "));
            return Some(located(&beginning(&Vec::from_iter(message.map(str::trim)).join("\n")), function));
        }
        failed.find(line)?;
        // pytest cuts the message in its summary to the terminal's width.
        let test = line.split_once(" - ").filter(|_| line.ends_with("...") || has_messages);
        let messages = test_of_go(line).and_then(|test| distinct(of_go.get(test)?.clone(), " "));
        // The brackets after a test's name hold its case, and no list.
        let frame = pattern!(r"^_+ | _+$| \([0-9]+ ms\)$| +\[ *[0-9]+%\]$");
        let test = frame.replace_all(test.map_or(*line, |(test, _)| test), "");
        let test = pattern!(r"((?:::|^)[^ \[]+)\[(.*?)\]( - | FAILED|$)").replace(&test, "$1($2)$3");
        Some(Vec::from_iter([mask(&test)].into_iter().chain(messages)).join(" "))
    });
    distinct(texts, "; ")
}

/// Go prints a test's log and its failures alike: below its verdict, or with `-v` below the line that runs it.
fn messages_of_go<'a>(lines: &[&'a str]) -> BTreeMap<&'a str, Vec<String>> {
    let (entry, of_testify) = (pattern!(r"^ +[^ ]+\.go:[0-9]+:( |$)"), pattern!(r"^ +\t(Error|Messages): "));
    let (mut messages, mut test, mut is_announced) = (BTreeMap::<_, Vec<_>>::new(), None, false);
    for line in lines {
        test = test_of_go(line).or(test);
        let counts = entry.is_match(line)
            || of_testify.is_match(line)
            || is_announced && pattern!("^ +[A-Za-z]").is_match(line);
        if let Some(test) = test.filter(|_| counts) {
            messages.entry(test).or_default().push(mask(line));
        }
        is_announced = entry.is_match(line) && line.ends_with(':') && rank(line, line) > Rank::Plain;
    }
    messages
}

fn test_of_go(line: &str) -> Option<&str> {
    Some(pattern!(r"^ *(?:--- [A-Z]+:|=== [A-Z]+) +([^ ]+)").captures(line)?.extract::<1>().1[0])
}

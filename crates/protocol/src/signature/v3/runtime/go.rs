//! Go's panics, and the reports of its race detector.

use super::{Ending, Report, recursion};
use crate::signature::pattern;
use crate::signature::v3::message::{beginning, distinct, end_in, located};

/// `go test` runs a program for each package.
pub fn panic(output: &str) -> Option<Report> {
    let programs = output.split("\nFAIL\t");
    let (texts, ends): (Vec<_>, Vec<_>) = programs.filter_map(last_panic).unzip();
    Some(Report { text: distinct(texts, "; ")?, end: end_in(output, ends.last()?), ending: Ending::Fatal })
}

/// With the words that begin it.
fn last_panic(output: &str) -> Option<(String, &str)> {
    let last_trace = output.rfind("\ngoroutine ")?;
    let start = pattern!(r"(?m)^(panic|fatal error): ").find_iter(&output[..last_trace]).last()?;
    let (head, trace) = output[start.start()..].split_once("\ngoroutine ")?;
    let message = beginning(head);
    let message = message.split(" [recovered").next()?;
    let frames = trace.split("\ngoroutine ").next()?;
    // A deferred function that panics too is listed above the first panic's, and either may have the bug.
    let places = || distinct(frames.split("\npanic(").filter_map(first_own), " and ");
    let function = recursion(message, frames.lines().filter_map(first_own)).or_else(places);
    // In a deadlock, which goroutine is listed first says nothing.
    let function =
        function.or_else(|| first_own(trace)).filter(|_| !message.contains("all goroutines are asleep"));
    Some((located(message, function), start.as_str()))
}

/// Which of the two accesses came last is chance.
pub fn race(output: &str) -> Option<Report> {
    const WARNING: &str = "WARNING: DATA RACE";
    let races = output.split_once(WARNING)?.1;
    let report = races.rsplit_once("\n======").map_or(races, |(all, _)| all);
    let accesses = pattern!(r"(?m)^.*([Rr]ead|[Ww]rite) at 0x").split(report).skip(1);
    let text = located(WARNING, distinct(accesses.filter_map(first_own), " and "));
    Some(Report { text, end: end_in(output, report), ending: Ending::Warning })
}

/// A program's package may be named like a standard one, and then only its file tells them apart.
pub fn first_own(trace: &str) -> Option<String> {
    let call = pattern!(r"(?mR)^ *([A-Za-z][^\s(]*\.[^\s]+)\([^()\n]*\)$(?:\s+([^\s]+\.(?:go|s)):)?");
    call.captures_iter(trace).find_map(|found| {
        let (name, file) = (&found[1], found.get(2).map(|file| file.as_str()));
        let is_elsewhere = file.is_some_and(|file| {
            file.starts_with('/') && !pattern!("/src/|/pkg/mod/|/vendor/").is_match(file)
        });
        (!is_library(name) || is_elsewhere).then(|| name.to_owned())
    })
}

/// The standard packages, and the helpers that only raise an error.
pub fn is_library(name: &str) -> bool {
    let libraries = pattern!(
        "^((archive|bufio|bytes|cmp|compress|container|context|crypto|database|debug|embed|encoding|errors|expvar|flag|fmt|"
        "hash|html|image|index|internal|io|iter|log|maps|math|mime|net|os|path|plugin|reflect|regexp|runtime|slices|sort|"
        "strconv|strings|sync|syscall|testing|text|time|unicode|unique|vendor|weak)[./]|go/|"
        r"golang\.org/x/|go\.uber\.org/zap|k8s\.io/klog|github\.com/(stretchr|sirupsen|rs/zerolog))"
    );
    libraries.is_match(name)
}

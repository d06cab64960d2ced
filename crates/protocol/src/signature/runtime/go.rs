//! Go's panics, and the reports of its race detector.

use super::{Ending, Report, callers, goroutines};
use crate::signature::message::{distinct, end_in, located, whole};
use crate::signature::pattern;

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
    // Go indents a message's later lines. A signal or a later panic may follow them.
    let message = whole(&pattern!(r"\n(\[signal |\tpanic: )").split(head).next()?.replace("\n\t", "\n"));
    let message = message.split(" [recovered").next()?;
    let frames = trace.split("\ngoroutine ").next()?;
    // A deferred function that panics too is listed above the first panic's, and either may have the bug.
    let places = || distinct(frames.split("\npanic(").filter_map(first_own), " and ");
    let function = if message.contains("all goroutines are asleep") {
        goroutines::deadlocked(trace)
    } else if message.contains("test timed out") {
        let running = pattern!(r"(?m)^\s+(Test[^ /]*)[^ ]* \(").captures_iter(head);
        goroutines::timed_out(trace).or_else(|| distinct(running.map(|test| test[1].to_owned()), " and "))
    } else {
        callers::recursion(message, own_functions(frames))
            .or_else(|| callers::helper(message, own_functions(frames)))
            .or_else(places)
    };
    Some((located(message, function.or_else(|| first_own(trace))), start.as_str()))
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

/// The frames above a panic are those of the function that has recovered it.
pub fn first_own(trace: &str) -> Option<String> {
    let goroutine = trace.split("\ngoroutine ").find(|frames| own_functions(frames).next().is_some())?;
    goroutine.rsplit("\npanic(").find_map(|frames| own_functions(frames).next())
}

/// A program's package may be named like a standard one, and then only its file tells them apart.
fn own_functions(trace: &str) -> impl Iterator<Item = String> {
    let call = pattern!(r"(?mR)^ *([A-Za-z][^\s(]*\.[^\s]+)\([^()\n]*\)$(?:\s+([^\s]+\.(?:go|s)):)?");
    call.captures_iter(trace).filter_map(|found| {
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

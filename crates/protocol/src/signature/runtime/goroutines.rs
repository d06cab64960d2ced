//! Go's deadlocks and timeouts, which list every goroutine. Their order and number are chance.

use std::collections::BTreeSet;

use super::go::first_own;
use crate::signature::message::distinct;
use crate::signature::pattern;

/// The functions that are blocked. One that only waits for the goroutines that it has started is their caller.
pub fn deadlocked(trace: &str) -> Option<String> {
    let parents = BTreeSet::from_iter(each(trace).filter_map(|(_, parent)| parent));
    let has_a_group = parents.iter().any(|parent| parent.ends_with("Group).Go"));
    let blocked = each(trace).filter_map(|(frames, _)| {
        let function = first_own(frames)?;
        let only_waits = match frames.contains("sync.(*WaitGroup).Wait(") {
            true => has_a_group || parents.contains(&*function),
            false => {
                frames.contains("[chan receive")
                    && parents.contains(&*function)
                    && trace.contains(&format!("\n{function}.func"))
            }
        };
        (!only_waits && !frames.contains("\ntesting.(*T).Run(")).then_some(function)
    });
    distinct(blocked, " and ")
}

/// The tests that were running, and where each is blocked. Where a busy one was is chance.
pub fn timed_out(trace: &str) -> Option<String> {
    let waits_for_tests = pattern!(r"\ntesting\.(\(\*T\)\.(Run|Parallel)|tRunner\.func1)\(");
    let test = |(frames, _): (&str, _)| {
        let own = frames.split_once("\ntesting.tRunner(").filter(|_| !waits_for_tests.is_match(frames))?.0;
        let test = own.lines().rfind(|line| !line.starts_with(['\t', ' ']))?.rsplit_once('(')?.0;
        let is_blocked = pattern!(r"^[^\n]*\[(chan |select|sync\.|semacquire|IO wait)").is_match(frames);
        Some(match first_own(own).filter(|function| is_blocked && function != test) {
            Some(function) => format!("{function} under {test}"),
            None => test.to_owned(),
        })
    };
    distinct(each(trace).filter_map(test), " and ")
}

/// A goroutine's frames, and the function that has started it.
fn each(trace: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
    trace.split("\ngoroutine ").map(|all| match all.split_once("\ncreated by ") {
        Some((frames, origin)) => (frames, origin.split_whitespace().next()),
        None => (all, None),
    })
}

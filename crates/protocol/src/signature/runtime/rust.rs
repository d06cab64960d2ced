//! Rust's panics. The file tells them apart, and so does the function where the message is a library's.

use std::collections::{BTreeMap, BTreeSet};

use super::{Ending, Report, callers};
use crate::signature::mask::mask;
use crate::signature::message::{beginning, distinct, end_in, located, whole};
use crate::signature::{log, pattern};

pub fn panic(output: &str) -> Option<Report> {
    let panics = output.split_once("panicked at ")?.1;
    let texts = Vec::from_iter(panics.split("panicked at ").filter_map(text));
    let follows_another = pattern!(
        r"PoisonError|JoinError|RecvError|SendError|Any \{|scoped thread panicked|in a destructor|cannot unwind"
    );
    let causes = texts.iter().filter(|text| !follows_another.is_match(text)).cloned();
    let text = distinct(causes, "; ").or(texts.first().cloned())?;
    let last = panics.rsplit("panicked at ").next()?;
    let message = last.lines().find(|line| !line.ends_with(':')).unwrap_or(last);
    Some(Report { text, end: end_in(output, message), ending: Ending::Thread })
}

/// Their names, and the errors of those that have not panicked.
pub fn failed_tests(output: &str) -> Option<Report> {
    let failed = pattern!(
        r"(?mR)^test ([^ ]+) (?:- should panic )?\.\.\. FAILED$|^failures:((?:\r?\n    [^\s]+$)+)\s+test result"
    );
    let failed = Vec::from_iter(output.contains("FAILED").then(|| failed.captures_iter(output))?);
    let printed =
        BTreeMap::from_iter(output.split("\n---- ").filter_map(|part| part.split_once(" stdout ----")));
    let threads =
        BTreeSet::from_iter(output.split("thread '").skip(1).filter_map(|rest| rest.split('\'').next()));
    let tests =
        BTreeSet::from_iter(failed.iter().flat_map(|found| found.extract::<1>().1[0].split_whitespace()));
    let texts = tests.iter().map(|test| {
        let printed = printed.get(test).and_then(|printed| printed.split("\nfailures:").next());
        let error = printed.filter(|printed| !printed.contains("panicked at ")).and_then(log::last_words);
        Vec::from_iter([mask(&format!("test {test} failed"))].into_iter().chain(error)).join(": ")
    });
    // With `--nocapture`, nothing says which test an error is of.
    let has_loose_errors = printed.is_empty() && !tests.is_subset(&threads);
    let errors = pattern!(r"(?m)(?:^|\.\.\. )(Error: .*)").captures_iter(output).filter(|_| has_loose_errors);
    let texts = [distinct(texts, "; ")?].into_iter().chain(errors.map(|error| mask(&error[1])));
    Some(Report { text: distinct(texts, "; ")?, end: output.len(), ending: Ending::Fatal })
}

fn text(panic: &str) -> Option<String> {
    let (head, trace) = panic.split_once("stack backtrace:").unwrap_or((panic, ""));
    // Without these marks, other output may follow the message.
    let is_delimited = head.contains("\nnote: ") || !trace.is_empty();
    let head = head.split("\nnote: ").next()?;
    let (place, message) = match head.strip_prefix('\'') {
        // Before Rust 1.73.
        Some(head) => head.rsplit_once("', ").map(|(message, place)| (place, message))?,
        None => head.split_once(['\n', ' ']).unwrap_or((head, "")),
    };
    let message = match beginning(message) {
        // A value that is printed on many lines.
        line if line.ends_with(['{', '(', '[']) => message.trim().to_owned(),
        line => match pattern!(r"\nCaused by:(\r?\n +.*)+").find(message) {
            // Of an error of `anyhow`.
            Some(causes) => line + causes.as_str(),
            None if is_delimited => whole(message),
            None => line,
        },
    };
    let file = pattern!(r"(:[0-9]+)*:?(\s(?s:.*))?$").replace(place, "").replace('\\', "/");
    let is_standard = pattern!(
        "^(called `|index out of|no entry found|(RefCell )?already (mutably )?borrowed|"
        "attempt to |range (start|end) |explicit panic|not (yet )?implemented$|"
        "internal error: entered unreachable code$|assertion `left .. right` failed$)"
    );
    let only_raises = pattern!(r"panicking::|begin_unwind|backtrace|(expect|unwrap)_failed|::expect(_err)?$");
    let callee = frames(trace).take_while(|name| is_library(name)).last();
    let is_a_librarys = is_standard.is_match(&message)
        || pattern!(r"^/rustc/|(^|/)library/(std|core|alloc)/|/registry/src/").is_match(&file)
        || callee.is_some_and(|callee| !only_raises.is_match(&callee));
    let function =
        callers::helper(&message, own_frames(trace)).or_else(|| first_own(trace).filter(|_| is_a_librarys));
    Some(located(&format!("panicked at {}: {message}", within_workspace(&file)), function))
}

/// Leaves out where the source was built. The folder above `src` is a crate's, or in an absolute path perhaps the build's.
fn within_workspace(file: &str) -> &str {
    let names_crate = !file.starts_with('/') || pattern!(r"/(lib|main|mod)\.rs$|/crates/").is_match(file);
    let start = match file.rsplit_once("/src/").filter(|_| names_crate) {
        Some((above, _)) => above.rfind('/'),
        None => file.rmatch_indices('/').nth(1).map(|(slash, _)| slash),
    };
    &file[start.map_or(0, |slash| slash + 1)..]
}

pub fn first_own(trace: &str) -> Option<String> {
    own_frames(trace).next()
}

fn own_frames(trace: &str) -> impl Iterator<Item = String> {
    frames(trace).filter(|name| name.contains("::") && !is_library(name))
}

fn frames(trace: &str) -> impl Iterator<Item = String> {
    let number = pattern!(r"^ *[0-9]+: +(0x[0-9a-f]+ - )?");
    trace.lines().filter_map(|line| Some(plain(&line[number.find(line)?.end()..])))
}

/// Without hashes and the types of a generic function, which change with the build and the caller.
pub fn plain(name: &str) -> String {
    pattern!(r"\[[0-9a-f]{8,16}\]|::h[0-9a-f]{16}$|::<.*>$").replace_all(name.trim_end(), "").into_owned()
}

/// A trait's method is the program's if the type or the trait is.
pub fn is_library(name: &str) -> bool {
    let libraries =
        pattern!(r"^(std|core|alloc|hashbrown|anyhow|backtrace|libfuzzer_sys|__[a-z]*)::|^(__|rust_)");
    let Some(method) = name.strip_prefix('<') else { return libraries.is_match(name) };
    let of_type =
        &method[pattern!(r"^([<&\[(*]|mut |const |dyn )*").find(method).map_or(0, |signs| signs.end())..];
    let is_own = |path: &str| pattern!(r"^[a-z_][a-z0-9_]*::").is_match(path) && !libraries.is_match(path);
    !is_own(of_type) && !method.rsplit_once(" as ").is_some_and(|(_, of_trait)| is_own(of_trait))
}

//! A reader for each runtime's report. It gives the message and the innermost function of the program. That function's
//! callers vary within one bug, so they are left out.

mod exceptions;
mod go;
mod native;
mod python;
mod rust;

pub use exceptions::without_thread;

use super::pattern;

pub const READERS: [fn(&str) -> Option<Report>; 9] = [
    rust::panic,
    python::exception,
    native::errors,
    native::warnings,
    native::leaks,
    go::panic,
    go::race,
    exceptions::exception,
    exceptions::thrown_value,
];

pub struct Report {
    /// Masked.
    pub text: String,
    /// Where its message ends in the output, or a later place within it. One that comes at the exit has its start.
    pub end: usize,
    pub ending: Ending,
}

/// What a report says about the program's end.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Fatal,
    /// A thread has died, and the program perhaps with it.
    Thread,
    /// It was printed once the program had begun to end, for whatever reason.
    Afterwards,
    /// It is a bug, but the program goes on.
    Warning,
    PerhapsHandled,
    /// A fuzzer or a sanitizer has seen the program abort, perhaps for an earlier report.
    Abort,
    /// It has seen the program exit.
    Exit,
}

/// In a trace of any runtime that begins with the innermost frame.
pub fn first_own(trace: &str) -> Option<String> {
    let readers = [native::first_own, exceptions::first_own, rust::first_own, go::first_own, python::place];
    readers.iter().find_map(|first_own| first_own(trace))
}

/// Which function of a recursion finds the stack full is chance, so that has the least name of its innermost cycle.
fn recursion(message: &str, innermost_first: impl Iterator<Item = String>) -> Option<String> {
    pattern!(r"(?i-u)stack[ -]?overflow|RecursionError|maximum call stack").find(message)?;
    let names = Vec::from_iter(innermost_first.take(32));
    (0..names.len()).find_map(|at| {
        let length = 1 + names[at + 1..].iter().position(|name| *name == names[at])?;
        names[at..at + length].iter().min().cloned()
    })
}

/// Whether the line is a frame, or the heading of frames.
pub fn begins_trace(line: &str) -> bool {
    let starts = pattern!(
        r#"^\s*(at [^ ].*[)0-9]$|#[0-9]+ |[0-9]+: +(0x|[^ ]*::)|File "|goroutine [0-9]|[Ss]tack backtrace:|"#
        r"[A-Za-z][^ (]*\.[^ ]+\([^()]*\)$)"
    );
    starts.is_match(line)
}

/// For a function of which only the name is known, and not the language.
pub fn may_be_own(name: &str) -> bool {
    !(native::is_library(name)
        || rust::is_library(name)
        || go::is_library(name)
        || exceptions::is_library(name))
}

//! A reader for each runtime's report. It gives the message and the innermost function of the program. That function's
//! callers vary within one bug, so they are left out.

mod callers;
mod exceptions;
mod go;
mod goroutines;
mod jvm;
mod native;
mod python;
mod ruby;
mod rust;

pub use exceptions::{has_ended_node, without_thread};
pub use native::{function_in as native_name, is_library as is_native_library, undefined_behaviour};
pub use rust::plain as without_hashes;

use super::pattern;

const READERS: [fn(&str) -> Option<Report>; 12] = [
    rust::panic,
    rust::failed_tests,
    ruby::exception,
    python::exception,
    native::errors,
    native::warnings,
    native::leaks,
    go::panic,
    go::race,
    exceptions::exception,
    exceptions::thrown_value,
    jvm::fatal_error,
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

pub fn reports(output: &str) -> impl Iterator<Item = Report> {
    READERS.iter().filter_map(|read| read(output))
}

/// In a trace of any runtime that begins with the innermost frame.
pub fn first_own(trace: &str) -> Option<String> {
    let readers = [native::first_own, exceptions::first_own, rust::first_own, go::first_own, python::place];
    readers.iter().find_map(|first_own| first_own(trace))
}

/// Whether the line is a frame, or the heading of frames.
pub fn begins_trace(line: &str) -> bool {
    let starts = pattern!(
        r#"^\s*(at [^ ].*[)0-9]$|#[0-9]+ |[0-9]+: +(0x|[^ ]*::)|File "|goroutine [0-9]|[Ss]tack backtrace:|panic\(\{|"#
        r"[A-Za-z][^ (]*\.[^ ]+\([^()]*\)$)"
    );
    starts.is_match(line)
}

/// For a function of which only the name is known, and not the language.
pub fn may_be_own(name: &str) -> bool {
    !native::is_library(name) && !is_managed_library(name)
}

pub fn is_managed_library(name: &str) -> bool {
    rust::is_library(name) || go::is_library(name) || exceptions::is_library(name)
}

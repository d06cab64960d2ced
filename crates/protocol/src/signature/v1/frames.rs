//! Finds the function that failed in a stack trace. Its callers vary within one bug, so they are left out.

use crate::signature::pattern;

/// The innermost function that belongs to the program, in a trace that begins with the innermost.
pub fn first_own(trace: &str) -> Option<&str> {
    trace.lines().filter_map(function).find(|function| is_own(function))
}

/// `None` unless the line is a frame. The name may be empty.
pub fn function(line: &str) -> Option<&str> {
    let is_indented = line.starts_with([' ', '\t']);
    let line = line.trim();
    if let Some(frame) = line.strip_prefix("at ").filter(|_| is_indented) {
        // Java, JavaScript and C#. A slash ends the name of a Java module.
        let name = before_arguments(frame.trim_start_matches("async "));
        // JavaScript names a plain function after whatever called it.
        let name =
            ["Object.", "Timeout.", "Immediate."].iter().fold(name, |name, by| name.trim_start_matches(by));
        let is_of_node_js = frame.starts_with("node:") || frame.contains("(node:");
        return if is_of_node_js { Some("") } else { name.rsplit('/').next() };
    }
    // Sanitizers and debuggers; then Rust.
    let numbered = pattern!(r"(?-u)^(#[0-9]+ +(0x[0-9a-f]+ +)?(in )?|[0-9]+: +(0x[0-9a-f]+ - )?)");
    if let Some(number) = numbered.find(line) {
        let frame = line[number.end()..].trim_start_matches("(anonymous namespace)::");
        let name = if frame.starts_with('<') { frame } else { before_arguments(frame) };
        let hash = pattern!(r"::h[0-9a-f]{16}$").find(name);
        return Some(&name[..hash.map_or(name.len(), |hash| hash.start())]);
    }
    // Go
    let call = pattern!(r"^[A-Za-z][^ (]*\.[^ ]+\([^()]*\)$");
    call.is_match(line).then(|| line.rsplit_once('('))?.map(|(name, _)| name)
}

fn before_arguments(frame: &str) -> &str {
    frame.split(['(', ' ']).next().unwrap_or(frame)
}

/// False for the functions of runtimes, standard libraries and the helpers that only raise an error.
pub fn is_own(function: &str) -> bool {
    let others = pattern!(
        r"^(<?(std|core|alloc|anyhow|backtrace)::|rust_begin_unwind|__|<[^: ]*( as |>$)|"
        r"(runtime|testing|sync|reflect|log|internal)[./]|go\.uber\.org/zap|github\.com/(stretchr|sirupsen)/|"
        r"(java|javax|jdk|sun|kotlin|scala|System|org\.junit|org\.assertj|com\.google\.common)\.|"
        r"(malloc|calloc|realloc|free|operator|mem[a-z]{3,4}|strn?(cpy|cat|cmp|len|dup)|raise|abort|pthread_[a-z_]+)$)"
    );
    !function.is_empty() && !others.is_match(function)
}

/// The same in a Python traceback, which ends with the innermost.
pub fn last_own_in_python(traceback: &str) -> Option<&str> {
    let frames = traceback.lines().rev().filter_map(|line| {
        let (file, rest) = line.trim_start().strip_prefix("File \"")?.split_once('"')?;
        Some((file, rest.split_once(", in ")?.1.trim_end()))
    });
    let is_library = |file: &str| file.contains("lib/python") || file.contains("-packages");
    let own = frames.clone().find(|(file, _)| !is_library(file));
    own.or_else(|| frames.clone().next()).map(|(_, function)| function)
}

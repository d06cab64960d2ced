//! How surely one line of a log names the failure.

use super::pattern;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Routine,
    Plain,
    Hint,
    Error,
    Fatal,
}

pub fn rank(line: &str, first_line: &str) -> Rank {
    let message = without_origin(line).trim_start();
    match level(line) {
        Some(Rank::Routine) => Rank::Routine,
        Some(level) => level.max(of_words(message)),
        None if pattern!(r" \.\.\. ok$|^--- PASS: |^ok ").is_match(message) => Rank::Routine,
        // The state that is printed below a message mentions failures too.
        None if indent(line) > indent(first_line) => Rank::Plain,
        None => of_words(message),
    }
}

/// A logger's, and none that a message only mentions.
pub fn level(line: &str) -> Option<Rank> {
    let level = pattern!(
        r#"(?-u)\b(TRACE|DEBUG|INFO|NOTICE|WARN|WARNING|ERROR|SEVERE|FATAL|CRITICAL|PANIC)\b|"#
        r#"(?i:\b(?:level|lvl|levelname|severity)"?[=:] ?"?(tra?ce?|de?bu?g|inf|info[a-z]*|notice|note|wa?rn|warning|"#
        r"err|err?or|exception|emerg[a-z]*|severe|fatal|ftl|crit|critical|panic|[tdiwef])\b)|"
        r"\b([IWEF])[0-9]{4,8} [0-9]{2}:|\[(trace|debug|info|warn|warning|error|fatal|critical)\]"
    );
    let found = level.captures(line)?;
    let before = without_origin(&line[..found.get(0)?.start()]);
    let is_in_a_message = || {
        pattern!(r#"^[^"=\[]*[A-Za-z]:? [a-z][^"]*$|^[A-Za-z]+:? $"#).is_match(before)
            && (of_words(before) > Rank::Plain || complains(before))
    };
    match found.iter().skip(1).flatten().next()?.as_str().as_bytes()[0].to_ascii_uppercase() {
        b'F' | b'C' | b'P' => Some(Rank::Fatal),
        b'E' | b'S' => Some(Rank::Error),
        _ => (!is_in_a_message()).then_some(Rank::Routine),
    }
}

fn of_words(message: &str) -> Rank {
    let fatal = pattern!(
        r"(?i-u)assert[ -~]*fail|check failed|violat|terminate called|runtime error: |fatal python error: |^(fatal|panic|assertion)\b|"
        r"^(exception in thread|unhandled exception|uncaught) "
    );
    // Of glibc, the libraries of C++, and Rust's allocator.
    let precedes_an_abort = pattern!(
        r"^([a-z_]*(alloc|free|chunk|tcache)[a-z_]* ?\(\): |double free or corruption|corrupted (size vs|double-linked)|"
        r"\*\*\* .* \*\*\*: .*terminated|pure virtual method called|libc\+\+abi: |memory allocation of [0-9]+ bytes failed)"
    );
    let error = pattern!(r"(?-u)^(?i:error)\b|: error: |^[A-Za-z0-9_.$]*(Exception|Error)(:|$| \[)");
    let hint = pattern!(
        r"(?i-u)\b(fail(ed|s|ure)?|error|fatal|panic(ked)?|exception|invariant|crash(ed)?|abort(ed|ing)?|"
        r"segmentation fault|segfault|illegal instruction|core dumped|out of memory|stack overflow|"
        r"timed out|deadlock(ed)?|killed|corrupt(ed|ion)?|mismatch)\b"
    );
    match message {
        _ if fatal.is_match(message) || precedes_an_abort.is_match(message) => Rank::Fatal,
        _ if error.is_match(message) => Rank::Error,
        _ if hint.is_match(message)
            && !pattern!(r"(?i-u)^(last|recent) |retry|try again").is_match(message) =>
        {
            Rank::Hint
        }
        _ => Rank::Plain,
    }
}

/// These words are too common to pick a line from a log. They count only in its closing lines.
pub fn complains(message: &str) -> bool {
    let words = pattern!(
        r"(?i-u)\b(not?|never|cannot|without|unable|too|two|twice|lost|stale|dirty|torn|missing|duplicated?|diverged?|stuck|hung|"
        r"timeout|livelock|unexpected|invalid|illegal|inconsistent|broken|wrong|bad|exceeded|exhausted|(over|under)flow)\b"
    );
    words.is_match(message)
}

pub fn indent(line: &str) -> usize {
    let line = without_origin(line);
    line.len() - line.trim_start().len()
}

/// Without a container's name, a time, or the head of a line of the system's log.
pub fn without_origin(line: &str) -> &str {
    let origin = pattern!(
        r"^([^ ]+ +\| |\[?[0-9][0-9:.,/TZ+-]{7,}\]? |[A-Z][a-z]{2} +[0-9]+ [0-9:.]+ [^ ]+ [^ ]+: )+"
    );
    &line[origin.find(line).map_or(0, |origin| origin.end())..]
}

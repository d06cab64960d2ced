//! The cases in which the innermost function does not tell one bug from another.

use crate::signature::message::says_nothing;
use crate::signature::pattern;

/// `None` if the innermost function will do.
pub fn place(message: &str, innermost_first: impl Iterator<Item = String> + Clone) -> Option<String> {
    recursion(message, innermost_first.clone()).or_else(|| helper(message, innermost_first))
}

/// Which function of a recursion finds the stack full is chance, so that has the least name of its innermost cycle.
pub fn recursion(message: &str, innermost_first: impl Iterator<Item = String>) -> Option<String> {
    pattern!(r"(?i-u)stack[ -]?overflow|RecursionError|maximum call stack|SystemStackError").find(message)?;
    let names = Vec::from_iter(innermost_first.take(32));
    (0..names.len()).find_map(|at| {
        let length = 1 + names[at + 1..].iter().position(|name| *name == names[at])?;
        names[at..at + length].iter().min().cloned()
    })
}

/// A helper that asserts for its caller comes with that caller.
pub fn helper(message: &str, mut innermost_first: impl Iterator<Item = String>) -> Option<String> {
    let asserts_an_argument = pattern!(
        r"(?i-u)assert(ion)?( failed:)? [`']?(cond|condition|holds|expr|pred|predicate)('? failed\.?)?\s*$"
    );
    let helper = innermost_first
        .next()
        .filter(|name| is_helper(name, message) || asserts_an_argument.is_match(message))?;
    Some(format!("{helper} under {}", innermost_first.take(8).find(|name| !is_helper(name, message))?))
}

/// A function such as `check` may have a condition of its own, and `die` is given a reason. The message then names the bug.
fn is_helper(function: &str, message: &str) -> bool {
    let name = pattern!(r"([A-Za-z0-9_]+)[!?]?($| \(|\[)")
        .captures(function)
        .map_or("", |found| found.extract::<2>().1[0]);
    let sure = pattern!(
        r"(?i-u)^_*(([a-z]+_?)?assertf?|must|require|ensure|expect|bug_on|unwrap|"
        r"(assert|must|require|ensure|expect|check|verify)_?"
        r"(that|true|false|eq|ne|[lg][te]|equals?|same|ok|not_?(null|nil|none)|(no_?)?err(or)?|fail(ed)?|impl))$"
    );
    let perhaps = pattern!(
        r"(?i-u)^_*([a-z]+_)?(check|verify|invariant|fail|die|fatalf?|panicf?|abort|bug|unreachable)$"
    );
    sure.is_match(name) || perhaps.is_match(name) && names_no_condition(message)
}

fn names_no_condition(message: &str) -> bool {
    let general = pattern!(
        r"(?i-u)(java\.lang|system)\.|unhandled|runtime|illegal|state|internal|explicit|unreachable|(pre|post)?condition|requirement|verification|"
        r"\b(broken|false|is|was|does|should|not|never|hold|happen|met)\b"
    );
    pattern!(r"(?i-u)assert(ion)?( failed:)? [`']?([a-z]|ok|value|flag|result)('? failed\.?)?\s*$")
        .is_match(message)
        || says_nothing(&general.replace_all(message, ""))
}

//! The contract's table of errors. Whether a reason was true is for the checks of each call.

use super::promises::{Findings, Line, Promise};
use crate::history::{Call, Fault, Harm, Problem, Refusal, SECOND, Search};
use crate::questions::Question;

/// How long after corrupt reads stop a failed read may still be answering callers.
const CORRUPTION_ECHO: u64 = 2 * SECOND;

pub fn check(line: Line, faults: &[&Fault], findings: &mut Findings) {
    let right = match line.outcome.problem() {
        Some(Problem::Refused(refusal)) => is_in_contract(line, refusal, faults),
        Some(Problem::Malformed(_)) => false,
        Some(Problem::Transport(_)) | None => return,
    };
    findings.require(Promise::Errors, right, line, || format!("{:?}", line.outcome));
}

/// The workload has a good token, and keeps every limit but that on the size of counts and outcomes.
fn is_in_contract(line: Line, refusal: &Refusal, faults: &[&Fault]) -> bool {
    let append = matches!(line.call, Call::Append(_));
    let (retryable, fits) = match (refusal.status, refusal.code.as_str()) {
        (400, "bad_request") => (
            false,
            append
                || matches!(line.call, Call::Seal { .. } | Call::Search(Search { cursor: Some(_), .. }))
                || matches!(&line.call, Call::Ask { question, .. } if !question.negated_kinds().is_empty()),
        ),
        (404, "unknown_tree") => (false, !matches!(line.call, Call::Create { .. } | Call::List)),
        (404, "unknown_node") => {
            (false, matches!(line.call, Call::Path { .. } | Call::Ancestor { .. } | Call::Ask { .. }))
        }
        (409, "conflict") | (422, "unknown_parent") => (false, append),
        (409, "sequence_gap") => (true, append),
        (413, "too_large") => (
            false,
            matches!(
                line.call,
                Call::Ask { question: Question::Counts { .. } | Question::Outcomes { .. }, .. }
            ),
        ),
        (500, "corrupt") => (false, faults.iter().any(|fault| corrupts(fault, line))),
        (429, "overloaded") | (503, "unavailable") => {
            (true, refusal.retry_after_header && refusal.retry_after_ms.is_some())
        }
        _ => return false,
    };
    fits && refusal.retryable == retryable && !refusal.message.is_empty()
}

/// While reads are corrupted at random, one object can be unlucky on every reread.
fn corrupts(fault: &Fault, line: Line) -> bool {
    matches!(&fault.harm, Harm::Store(faults) if faults.get("corrupt_read_rate").is_some())
        && fault.start < line.end
        && line.start < fault.end + CORRUPTION_ECHO
}

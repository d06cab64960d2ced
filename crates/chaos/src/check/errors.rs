//! The contract's table of errors. Whether a reason was true is for the checks of each call.

use super::promises::{Findings, Line, Promise};
use super::service::LOSS_ECHO;
use crate::history::{Call, Fault, Harm, Problem, Refusal, Search};
use crate::questions::Question;

pub fn check(line: Line, faults: &[&Fault], findings: &mut Findings) {
    let right = match line.outcome.problem() {
        Some(Problem::Refused(refusal)) => is_in_contract(line, refusal, faults),
        Some(Problem::Malformed(_)) => false,
        Some(Problem::Final(_)) => faults.iter().any(|fault| corrupts(fault, line)),
        Some(Problem::Transport(_)) | None => return,
    };
    findings.require(Promise::Errors, right, line, || format!("{:?}", line.outcome));
}

/// The workload has a good token, and keeps every limit but that on the size of counts, outcomes and windows.
fn is_in_contract(line: Line, refusal: &Refusal, faults: &[&Fault]) -> bool {
    let append = matches!(line.call, Call::Append(_));
    let (retryable, fits) = match (refusal.status, refusal.code.as_str()) {
        (400, "bad_request") => (
            false,
            append
                || matches!(
                    line.call,
                    Call::Prune | Call::Seal { .. } | Call::Search(Search { cursor: Some(_), .. })
                )
                || matches!(&line.call, Call::Ask { question, paging } if paging.given.is_some() || !question.negated_kinds().is_empty()),
        ),
        (404, "unknown_tree") => (false, !matches!(line.call, Call::Create { .. } | Call::List)),
        (404, "unknown_node") => {
            (false, matches!(line.call, Call::Path { .. } | Call::Ancestor { .. } | Call::Ask { .. }))
        }
        (409, "conflict") => (false, append || matches!(line.call, Call::RetainLate { .. } | Call::Withdraw)),
        (422, "unknown_parent") => (false, append),
        (409, "sequence_gap" | "parent_pending") => (true, append),
        (409, "closed") => (false, append || matches!(line.call, Call::Open | Call::OpenNamed { .. })),
        (410, "removed") => (false, true),
        (413, "too_large") => (
            false,
            matches!(
                line.call,
                Call::Ask { question: Question::Counts { .. } | Question::Outcomes { .. }, .. }
            ) || matches!(&line.call, Call::Ask { question: Question::Sql { selection, .. }, .. } if selection.has_conditions()),
        ),
        (500, "corrupt") => (false, faults.iter().any(|fault| corrupts(fault, line))),
        (429, "overloaded") | (503, "unavailable") => {
            (true, refusal.retry_after_header && refusal.retry_after_ms.is_some())
        }
        _ => return false,
    };
    fits && refusal.retryable == retryable && !refusal.message.is_empty()
}

pub fn corrupts(fault: &Fault, line: Line) -> bool {
    let loses = match &fault.harm {
        Harm::Lose(loss) => loss.is_needed(),
        harm => matches!(harm, Harm::RollBack(_)),
    };
    let is_struck =
        fault.tree.as_ref().is_none_or(|tree| *tree == line.tree) || matches!(line.call, Call::List);
    loses && is_struck && fault.start < line.end && line.start < fault.end + LOSS_ECHO
}

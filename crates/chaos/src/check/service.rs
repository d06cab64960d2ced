//! The promises that are about time, memory and processes, and not about any tree.

use super::promises::{Findings, Promise, seconds};
use crate::faults::Loss;
use crate::history::{Entry, Fault, Harm, Micros, Problem, Refusal, SECOND};
use crate::tokens::Right;

const REFUSAL_TIME: Micros = 2 * SECOND;
/// How long after a lost object's return nodes may still act on its loss.
pub const LOSS_ECHO: Micros = 10 * SECOND;

pub fn check(history: &[Entry], faults: &[&Fault], findings: &mut Findings) {
    let is_overloaded = history.iter().any(|entry| matches!(entry, Entry::Overloaded { .. }));
    let mut refusals = 0;
    for (entry, number) in history.iter().zip(1..) {
        let mut require = |promise, held, evidence: &dyn Fn() -> String| {
            findings.require(promise, held, format_args!("line {number}"), evidence);
        };
        match entry {
            Entry::Fault(_) => require(Promise::NoCrashes, true, &String::new),
            Entry::Crashed { at, what, status } => {
                let has_cause =
                    *status == Some(1) && faults.iter().any(|fault| may_stop_nodes(fault, faults, *at, what));
                require(Promise::NoCrashes, has_cause, &|| format!("at {:.3} s, {what}", seconds(*at)));
            }
            Entry::GaveUp { what, .. } => require(Promise::Resumes, false, &|| what.clone()),
            Entry::Audit { held, what, .. } => require(Promise::Sound, *held, &|| what.clone()),
            Entry::Memory { node, peak, budget } => {
                require(Promise::Memory, *peak <= budget + budget / 4, &|| {
                    format!("{node} took {} MiB of {}", peak >> 20, budget >> 20)
                })
            }
            Entry::Probe { start, end } => {
                for fault in faults.iter().filter(|fault| fault.start < *end && *start < fault.end) {
                    let (Some(bound), pause) = (fault.bound, end - fault.start.max(*start)) else { continue };
                    require(Promise::Takeovers, pause <= bound, &|| {
                        format!("an append waited {:.2} s, not {}: {fault:?}", seconds(pause), seconds(bound))
                    });
                }
            }
            Entry::Shed { problem, .. } => {
                require(Promise::Errors, is_for_greed(problem), &|| format!("{problem:?}"));
            }
            Entry::Unentitled { call, right, outcome }
                if !matches!(outcome.problem(), Some(Problem::Transport(_))) =>
            {
                let code = if *right == Right::None { "unauthorized" } else { "forbidden" };
                let is_refused = outcome
                    .refusal()
                    .is_some_and(|refusal| [code, "overloaded", "unavailable"].contains(&&*refusal.code));
                require(Promise::Rights, is_refused, &|| {
                    format!("{call} with the right {right:?} got {outcome:?}")
                });
            }
            _ => {}
        }
        // Under faults, a frozen node or store may be the delay.
        if let Some((call, took, refusal)) = refusal_in(entry).filter(|_| is_overloaded && faults.is_empty())
        {
            refusals += 1;
            require(Promise::Refusals, took <= REFUSAL_TIME, &|| {
                format!("{call} was refused after {:.2} s: {}", seconds(took), refusal.message)
            });
        }
    }
    if is_overloaded && faults.is_empty() {
        findings.require(Promise::Refusals, refusals > 0, "the run", || "nothing was refused".into());
    }
}

/// Whether a node may take it for a store that has gone back, or is being emptied, and has `said` so.
fn may_stop_nodes(fault: &Fault, all: &[&Fault], at: Micros, said: &str) -> bool {
    let Some((missed, _)) =
        said.split_once("has lost a write to ").and_then(|(_, rest)| rest.split_once(':'))
    else {
        return false;
    };
    let missed = Loss::of(missed, fault.tree.as_deref().unwrap_or_default());
    let was_lost = |loss| all.iter().any(|fault| fault.harm == Harm::Lose(loss) && fault.start <= at);
    let is_loss = match fault.harm {
        Harm::RollBack(_) => true,
        Harm::Lose(loss @ (Loss::Manifest | Loss::Descriptor | Loss::Slot)) => missed == Some(loss),
        Harm::Lose(Loss::Roster | Loss::Witness) => {
            missed == Some(Loss::Witness) && was_lost(Loss::Roster) && was_lost(Loss::Witness)
        }
        _ => false,
    };
    is_loss && (fault.start..fault.end + LOSS_ECHO).contains(&at)
}

/// Any 429, with its call and the time that it took.
pub fn refusal_in(entry: &Entry) -> Option<(&str, Micros, &Refusal)> {
    let found = match entry {
        Entry::Op(op) => (op.call.name(), op.end - op.start, op.outcome.refusal()?),
        Entry::Shed { start, end, call, problem: Problem::Refused(refusal) } => {
            (&**call, end - start, refusal)
        }
        _ => return None,
    };
    Some(found).filter(|(.., refusal)| refusal.status == 429)
}

fn is_for_greed(problem: &Problem) -> bool {
    let Problem::Refused(refusal) = problem else { return false };
    match (refusal.status, refusal.code.as_str()) {
        (429, "overloaded") | (503, "unavailable") => refusal.retryable && refusal.retry_after_header,
        (413, "too_large") => !refusal.retryable,
        _ => false,
    }
}

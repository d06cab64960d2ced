//! A policy closes a tree, and then drops or prunes it, only after its time has passed twice with no append, and never once it is withdrawn.

use super::model::{NEVER, Tree};
use super::promises::{Findings, Line, Promise};
use crate::history::{Call, Fault, Harm, Micros, Outcome, SECOND};

/// A silent node keeps its seat for so long.
const SEAT: Micros = 60 * SECOND;

/// The tree is first due for as long again. No policy here is as long as a day.
fn idle_time(after_s: u64) -> Micros {
    2 * after_s * SECOND
}

/// The earliest times at which the policy may act.
pub struct Expiry {
    pub close: Micros,
    pub removal: Micros,
    pub prunes: bool,
}

impl Expiry {
    pub fn of(tree: &Tree) -> Option<Self> {
        let may_be_set = tree.lines.iter().filter(|line| !matches!(line.outcome, Outcome::Failed(_)));
        let policies = may_be_set.filter_map(|line| match line.call {
            Call::Retain { after_s } | Call::PruneAfter { after_s } => Some((line.start, idle_time(after_s))),
            _ => None,
        });
        let (set, after) = policies.min()?;
        let appends = tree.nodes.values().filter_map(|node| Some((node.acknowledged?.end, node.possible)));
        let is_confirmed = |line: &&Line| sets_policy(line) && matches!(line.outcome, Outcome::Ok(_));
        // A setting starts the time anew, as an append does.
        let appends =
            appends.chain(tree.lines.iter().filter(is_confirmed).map(|line| (line.end, line.start)));
        // A create that was delayed may bring the name back.
        let gone = tree.lines.iter().find(|line| line.outcome.is_refused_as("unknown_tree"));
        let mut appends =
            Vec::from_iter(appends.filter(|&(_, sent)| gone.is_none_or(|gone| sent < gone.start)));
        appends.sort();
        let prunes = tree.lines.iter().any(|line| matches!(line.call, Call::PruneAfter { .. }));
        let mut expiry = Self { close: set + after, removal: set + after, prunes };
        for (acknowledged, sent) in appends {
            expiry.removal = expiry.removal.max(sent + after);
            if acknowledged < expiry.close {
                expiry.close = expiry.removal;
            }
        }
        if let Some(withdrawn) = withdrawal(tree) {
            expiry = Self {
                close: if withdrawn < expiry.close { NEVER } else { expiry.close },
                removal: NEVER,
                prunes,
            };
        }
        Some(expiry)
    }

    /// The workload drops no such tree.
    pub fn check(&self, tree: &Tree, findings: &mut Findings) {
        let created = tree.lines.iter().find(|line| matches!(line.outcome, Outcome::Ok(_)));
        for line in tree.lines.iter().filter(|line| line.start > created.map_or(NEVER, |created| created.end))
        {
            let (close, drop) = (
                self.close.min(tree.possibly_closed.unwrap_or(NEVER)),
                if self.prunes { NEVER } else { self.removal },
            );
            for (code, earliest) in [("closed", close), ("unknown_tree", drop)] {
                if line.outcome.is_refused_as(code) {
                    findings.require(Promise::Policies, line.end > earliest, line, || {
                        format!("{code} comes {} ms too soon", (earliest - line.end) / 1000)
                    });
                }
            }
        }
    }
}

/// When the policy was gone for sure: the name has had one tree, and no call that sets the policy can still arrive.
fn withdrawal(tree: &Tree) -> Option<Micros> {
    let lines = || tree.lines.iter().filter(|line| !matches!(line.outcome, Outcome::Failed(_)));
    let end = |line: &Line| if matches!(line.outcome, Outcome::Ok(_)) { line.end } else { NEVER };
    let set = lines().filter(|line| sets_policy(line)).map(end).max()?;
    let is_one_tree = lines().filter(|line| matches!(line.call, Call::Create { .. })).count() == 1;
    let withdrawals = lines().filter(|line| matches!(line.call, Call::Withdraw) && line.start > set);
    let withdrawn = withdrawals.map(end).min().filter(|&end| is_one_tree && end < NEVER)?;
    // Only the first withdrawal after a pruning fails.
    let first =
        tree.lines.iter().filter(|line| matches!(line.call, Call::Withdraw)).min_by_key(|line| line.start)?;
    let prunes = lines().any(|line| matches!(line.call, Call::PruneAfter { .. }));
    (!prunes || end(first) == withdrawn).then_some(withdrawn)
}

/// Whether this withdrawal may be the first after a policy's pruning. It names no revision, so nothing else can conflict.
pub fn may_be_too_late(tree: &Tree, withdrawal: Line) -> bool {
    let end = |line: &Line| if matches!(line.outcome, Outcome::Unknown(_)) { NEVER } else { line.end };
    let is_written =
        |line: &&Line| matches!(line.outcome, Outcome::Ok(_)) || line.outcome.is_refused_as("conflict");
    let earlier =
        tree.lines.iter().filter(|line| matches!(line.call, Call::Withdraw) && line.end < withdrawal.start);
    let last_withdrawn = earlier.filter(is_written).map(|line| line.start).max();
    let may_have_pruned = |set: &Line| match set.call {
        Call::PruneAfter { after_s } if !matches!(set.outcome, Outcome::Failed(_)) => {
            set.start + idle_time(after_s) < withdrawal.end && last_withdrawn <= Some(end(set))
        }
        _ => false,
    };
    tree.lines.iter().any(may_have_pruned)
        && Expiry::of(tree).is_some_and(|expiry| expiry.removal < withdrawal.end)
}

fn sets_policy(line: &Line) -> bool {
    matches!(line.call, Call::Retain { .. } | Call::PruneAfter { .. })
}

/// For a reply that says so. It takes a loss, a node that comes or goes, or a fault that outlasts a seat.
pub fn check_hold(tree: &Tree, line: Line, faults: &[&Fault], findings: &mut Findings) {
    let is_confirmed =
        |set: &&Line| sets_policy(set) && matches!(set.outcome, Outcome::Ok(_)) && set.end < line.start;
    let set = tree.lines.iter().filter(is_confirmed).map(|set| set.start).max().unwrap_or(0);
    let is_reason = |fault: &&Fault| {
        use Harm::*;
        let may_hold = matches!(fault.harm, Kill | Terminate | Skew(_) | RestartLoop | Lose(_) | RollBack(_));
        (may_hold || fault.end - fault.start > SEAT / 2) && fault.start < line.end && set < fault.end + SEAT
    };
    findings
        .require(Promise::Policies, faults.iter().any(is_reason), line, || "it is held for no reason".into());
}

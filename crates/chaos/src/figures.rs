//! What a run exercised and how long recovery took. These are figures, and fail no run.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use crate::check::{refusal_in, seconds};
use crate::history::{Call, Entry, Fault, Harm, Micros, Op, Outcome, Problem, Reply, SECOND};

const RESUME_TARGET: Micros = 5 * SECOND;
const STALL: Micros = 2 * SECOND;

pub struct Figures<'a> {
    history: &'a [Entry],
    ops: Vec<&'a Op>,
    faults: Vec<&'a Fault>,
    /// When each batch was first sent and first acknowledged. A copy that is sent once and never retried
    /// is left out: at a frozen node it would measure the freeze.
    waits: Vec<(Micros, Micros)>,
}

impl<'a> Figures<'a> {
    pub fn new(history: &'a [Entry]) -> Self {
        let (mut ops, mut faults) = (Vec::new(), Vec::new());
        let mut batches = HashMap::new();
        for entry in history {
            match entry {
                Entry::Op(op) => ops.push(op),
                Entry::Fault(fault) => faults.push(fault),
                _ => {}
            }
        }
        for op in &ops {
            if let (Call::Append(batch), Some(sent), Outcome::Ok(_)) = (&op.call, op.first_try, &op.outcome) {
                let acknowledged = batches.entry((&op.tree, batch.first, sent)).or_insert(op.end);
                *acknowledged = op.end.min(*acknowledged);
            }
        }
        faults.sort_by_key(|fault| fault.start);
        let waits = batches.into_iter().map(|((_, _, sent), acknowledged)| (sent, acknowledged)).collect();
        Self { history, ops, faults, waits }
    }

    /// The longest wait, from the fault on, of a batch that was in flight then or sent within the target.
    fn resume_time(&self, fault: &Fault) -> Micros {
        let window = fault.start + RESUME_TARGET;
        let struck =
            self.waits.iter().filter(|&&(sent, acknowledged)| sent < window && acknowledged > fault.start);
        struck.map(|&(sent, acknowledged)| acknowledged - sent.max(fault.start)).max().unwrap_or(0)
    }

    /// Whether the store or another ingest node was in trouble just before the fault or within the target.
    /// Later trouble is no excuse: by then the target was missed.
    fn is_compounded(&self, fault: &Fault) -> bool {
        let (from, to) = (fault.start.saturating_sub(SECOND), fault.start + RESUME_TARGET);
        let others = self
            .faults
            .iter()
            .filter(|other| other.start != fault.start && other.start < to && other.end > from);
        others
            .flat_map(|other| &other.victims)
            .any(|victim| ["store", "ingest"].contains(&victim.role.as_str()))
    }

    fn write_recovery(&self, f: &mut fmt::Formatter, fault: &Fault) -> fmt::Result {
        let resumed = self.resume_time(fault);
        let window = fault.start..fault.start + RESUME_TARGET;
        let elsewhere = |op: &&&Op| window.contains(&op.start) && op.url != fault.victims[0].url;
        let paths: Vec<_> =
            self.ops.iter().filter(elsewhere).filter(|op| matches!(op.call, Call::Path { .. })).collect();
        let answered = paths
            .iter()
            .filter(|op| matches!(op.outcome, Outcome::Ok(_) | Outcome::Failed(Problem::Refused(_))));
        let slowest = answered.clone().map(|op| op.end - op.start).max().unwrap_or(0);
        let remark = match (self.is_compounded(fault), resumed > RESUME_TARGET) {
            (true, _) => "beside other faults",
            (false, true) => "alone, OVER THE TARGET",
            (false, false) => "alone",
        };
        write!(f, "; appends resumed in {:.1} s ({remark})", seconds(resumed))?;
        write!(
            f,
            "; other nodes answered {} of {} paths, within {:.1} s",
            answered.count(),
            paths.len(),
            seconds(slowest)
        )
    }

    /// Overlapping long waits count as one stall. This needs no knowledge of the faults.
    fn write_stalls(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut long: Vec<_> =
            self.waits.iter().filter(|(sent, acknowledged)| acknowledged - sent > STALL).collect();
        long.sort();
        let mut stalls: Vec<(Micros, Micros, Micros)> = Vec::new();
        for &(sent, acknowledged) in long {
            let (start, end, longest) = stalls.pop_if(|(_, end, _)| sent < *end).unwrap_or((sent, 0, 0));
            stalls.push((start, end.max(acknowledged), longest.max(acknowledged - sent)));
        }
        writeln!(f, "Times when a batch waited over {} s: {}", seconds(STALL), stalls.len())?;
        stalls.into_iter().try_for_each(|(start, end, longest)| {
            writeln!(
                f,
                "  {:>5.1}-{:<5.1} s  longest wait {:.1} s",
                seconds(start),
                seconds(end),
                seconds(longest)
            )
        })
    }

    fn write_overload(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut times = Vec::from_iter(self.history.iter().filter_map(|entry| Some(refusal_in(entry)?.1)));
        times.sort();
        if let Some(last) = times.len().checked_sub(1) {
            let [p50, p99, most] = [50, 99, 100].map(|percent| seconds(times[last * percent / 100]));
            writeln!(
                f,
                "429s: {}, after {p50:.2} s at p50, {p99:.2} at p99 and {most:.2} at most",
                last + 1
            )?;
        }
        self.history.iter().try_for_each(|entry| match entry {
            Entry::Memory { node, peak, budget } => {
                writeln!(f, "Peak of {node}: {} MiB of {}", peak >> 20, budget >> 20)
            }
            _ => Ok(()),
        })
    }

    fn write_calls(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut counts = BTreeMap::<_, BTreeMap<_, u64>>::new();
        for op in &self.ops {
            let outcome = match op.outcome.problem() {
                None => "ok",
                Some(Problem::Refused(refusal)) => &refusal.code,
                Some(Problem::Transport(_)) => "no reply",
                Some(Problem::Malformed(_)) => "malformed",
                Some(Problem::Final(_)) => "failed",
            };
            *counts.entry(op.call.name()).or_default().entry((outcome != "ok", outcome)).or_default() += 1;
        }
        for (call, outcomes) in counts {
            let parts: Vec<_> = outcomes
                .iter()
                .map(|((_, name), count)| format!("{count} {}", name.escape_debug()))
                .collect();
            writeln!(f, "  {call:<9}{}", parts.join(", "))?;
        }
        Ok(())
    }
}

impl fmt::Display for Figures<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "Faults: {}", self.faults.len())?;
        for fault in &self.faults {
            let harm = match &fault.harm {
                Harm::Store(faults) => format!("{faults} at"),
                Harm::Links { name, rules } => format!("{name} ({:?}) at", rules[0].effect).to_lowercase(),
                harm => format!("{harm:?}").to_lowercase(),
            };
            write!(f, "  {:>5.1}-{:<5.1} s  {harm} ", seconds(fault.start), seconds(fault.end))?;
            match fault.victims.as_slice() {
                [victim] => write!(f, "{} {}", victim.role, victim.url)?,
                victims => write!(
                    f,
                    "{}",
                    victims.iter().map(|victim| &*victim.role).collect::<Vec<_>>().join(", ")
                )?,
            }
            if matches!(fault.victims.as_slice(), [victim] if victim.role == "ingest") {
                self.write_recovery(f, fault)?;
            }
            writeln!(f)?;
        }
        writeln!(f, "Calls: {}", self.ops.len())?;
        self.write_calls(f)?;
        self.write_stalls(f)?;
        self.write_overload(f)?;
        let totals = self.ops.iter().filter_map(|op| match &op.outcome {
            Outcome::Ok(Reply::Totals(totals)) => Some((totals.nodes, totals.max_depth.unwrap_or(0))),
            _ => None,
        });
        let (nodes, depth) = totals.max().unwrap_or_default();
        writeln!(f, "Largest tree: {nodes} nodes, {depth} deep")
    }
}

//! What the documents promise, by name, and the tally of how each fared.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Micros, Op, SECOND};

/// Violations shown for each promise. One loss tends to spoil every later answer.
const SHOWN: usize = 5;

macro_rules! promises {
    ($($variant:ident $name:literal $text:literal)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Promise { $(#[doc = $text] $variant),* }

        impl Promise {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name),* }
            }

            pub fn text(self) -> &'static str {
                match self { $(Self::$variant => $text),* }
            }
        }
    };
}

promises! {
    Durable        "durable"         "acknowledged nodes are there after the last fault"
    Fresh          "fresh"           "a call that starts after an acknowledgement sees that append"
    OnceSeen       "once-seen"       "a node that any reply has shown is never absent later"
    WholeBatches   "whole-batches"   "a batch is saved whole or not at all"
    NoPhantoms     "no-phantoms"     "nothing appears that was refused or never sent"
    StreamOrder    "stream-order"    "a batch is saved only in an open stream, after all before it"
    KnownParents   "known-parents"   "an unknown parent is refused, and only that"
    HandOvers      "hand-overs"      "a batch waits for its parent for as long as that can still be saved"
    NeverRefused   "never-refused"   "a correct batch is never refused for good"
    Immutable      "immutable"       "a resend that differs from the saved node is refused"
    Resends        "resends"         "an unchanged resend is no conflict, however it is cut"
    Seals          "seals"           "a seal says how much is saved, and nothing is saved after it"
    UniqueIds      "unique-ids"      "ids are never reused under one tree name"
    Names          "names"           "a stream's name gives every caller the same stream"
    Receipts       "receipts"        "a receipt names the tree, its incarnation and the saved ids"
    Paths          "paths"           "a path is whole, in order, and filtered and narrowed as asked"
    PathHeaders    "path-headers"    "a path's headers are all there, and its counts are true"
    Keys           "keys"            "a key lookup gives exactly the nodes with that key"
    Search         "search"          "pages hold every match once, in id order, and nothing else"
    Selections     "selections"      "a search keeps the events that its filter and its selection do"
    Follows        "follows"         "a follower gets each match once, and no earlier than its parent"
    Children       "children"        "pages hold a node's children once each, in id order"
    Counts         "counts"          "groups count what is saved, and name their shallowest member"
    Sql            "sql"             "SQL counts what a walk finds, with windows along the paths too"
    Bugs           "bugs"            "each bug counts the saved crashes that have its text"
    Causes         "causes"          "a planted cause is found, and every example is true"
    Marks          "marks"           "a mark and the rules are those last set, and group every crash"
    Outcomes       "outcomes"        "the forks of a path count what is saved below them"
    Unions         "unions"          "a union has each node of its paths once, after its parent"
    Exports        "exports"         "an export has each node of a snapshot once, whole or in parts"
    CommonAncestor "common-ancestor" "the common ancestor is the deepest one"
    Describe       "describe"        "a tree's totals count what is saved"
    Trees          "trees"           "a created tree exists and is listed until it is dropped"
    Closes         "closes"          "a closed tree gains no node, and only a closed tree says that it is"
    Prunes         "prunes"          "a pruned tree has just the kept paths, and calls its other nodes removed"
    Policies       "policies"        "a policy ends a tree only after its time without appends"
    Drops          "drops"           "appends to a dropped tree stop at once, reads within 10 s"
    Errors         "errors"          "every error is the contract's, has a cause and says if it is retryable"
    Rights         "rights"          "a call without the right to it is refused"
    Refusals       "refusals"        "under overload, each 429 comes within 2 s"
    Memory         "memory"          "no node takes over a quarter more than its `--memory`"
    Takeovers      "takeovers"       "appends resume within 3 s of one kill, and within 5 s of other faults"
    Resumes        "resumes"         "every node serves again once the faults stop"
    Sound          "sound"           "backups restore, background work catches up, and `verify` finds nothing"
    NoCrashes      "no-crashes"      "a process ends when it is told to and only then, and never panics"
}

/// An op and its line in the history.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub number: usize,
    pub op: &'a Op,
}

impl std::ops::Deref for Line<'_> {
    type Target = Op;

    fn deref(&self) -> &Op {
        self.op
    }
}

impl fmt::Display for Line<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (start, end) = (seconds(self.start), seconds(self.end));
        write!(f, "line {} ({} at {}, {start:.3}-{end:.3} s)", self.number, self.call.name(), self.url)
    }
}

pub fn seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

#[derive(Default)]
pub struct Tally {
    pub checked: u64,
    pub broken: u64,
    pub examples: Vec<String>,
}

#[derive(Default)]
pub struct Findings(pub BTreeMap<Promise, Tally>);

impl Findings {
    /// Counts one check, and passes on whether it held.
    pub fn require(
        &mut self,
        promise: Promise,
        held: bool,
        place: impl fmt::Display,
        evidence: impl FnOnce() -> String,
    ) -> bool {
        let tally = self.0.entry(promise).or_default();
        tally.checked += 1;
        if !held {
            tally.broken += 1;
            if tally.examples.len() < SHOWN {
                tally.examples.push(format!("{place}: {}", evidence()));
            }
        }
        held
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.0.iter().filter(|(_, tally)| tally.broken > 0).map(|(&promise, _)| promise).collect()
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for promise in Promise::ALL {
            let none = Tally::default();
            let tally = self.0.get(promise).unwrap_or(&none);
            let verdict = match (tally.checked, tally.broken) {
                (0, _) => "untried".into(),
                (_, 0) => "held".into(),
                (_, broken) => format!("BROKEN {broken}x"),
            };
            writeln!(
                f,
                "{:<16}{verdict:<13}{:>9} checks  {}",
                promise.name(),
                tally.checked,
                promise.text()
            )?;
            tally
                .examples
                .iter()
                .try_for_each(|example| writeln!(f, "    {}", example.replace(char::is_control, " ")))?;
        }
        Ok(())
    }
}

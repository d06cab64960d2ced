//! A mark, or a project's rules, is that of the last change. Each change has a version of its own, from 1 on.

use std::collections::BTreeMap;

use super::judge::Judge;
use super::model::NEVER;
use super::promises::{Line, Promise};
use crate::history::{Call, Outcome, Setting};

impl Judge<'_> {
    pub fn setting(&mut self, line: Line, setting: &Setting, got: u64) {
        // For each version, the last moment at which it may have been set. That of 0 is before the run.
        let (mut latest, mut last_sure_start) = (BTreeMap::from([(0, 0)]), 0);
        for change in self.tree.lines.iter().filter(|change| change.start < line.end) {
            let version = match (&change.call, setting) {
                (Call::Mark { version, .. }, Setting::Mark { .. }) => *version,
                (Call::SetRules { version }, Setting::Rules | Setting::Grouping) => *version,
                _ => continue,
            };
            let end = match change.outcome {
                Outcome::Ok(_) => change.end,
                Outcome::Unknown(_) => NEVER,
                Outcome::Failed(_) => continue,
            };
            latest.entry(version).and_modify(|latest| *latest = end.max(*latest)).or_insert(end);
            if end < line.start {
                last_sure_start = last_sure_start.max(change.start);
            }
        }
        let shows =
            |version: u64| got == if matches!(setting, Setting::Grouping) { version % 2 } else { version };
        latest.retain(|_, latest| *latest >= last_sure_start);
        self.findings.require(Promise::Marks, latest.keys().copied().any(shows), line, || {
            format!("{setting:?} shows {got}, and may have the versions {:?}", latest.keys())
        });
    }
}

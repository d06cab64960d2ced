//! The record of a tree's windows.

use std::ops::Range;

use object_store::path::Path;
use serde::{Deserialize, Serialize};

use super::FAN_IN;
use crate::base::id::mix;
use crate::format::record::{Record, Versioned};
use crate::lsm::View;

/// A job holds its input in memory, so larger groups stay as they are.
const MOST_INPUT_NODES: u64 = 64_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll {
    pub version: u64,
    /// The last cut: each partition's first slot after it, the tree's nodes before it, and its time.
    pub ends: Vec<u64>,
    pub nodes: u64,
    pub cut_ms: u64,
    pub next_number: u64,
    /// Windows of tier 1 that are cut and not built, oldest first.
    pub cuts: Vec<Cut>,
    pub windows: Vec<Window>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub number: u64,
    pub slots: Vec<Range<u64>>,
    /// For the lag figure only.
    pub since_ms: u64,
}

/// A tier, and a number within it.
pub type Name = (u8, u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub name: Name,
    /// Random, and in the names of its files. The header is file 0.
    pub nonce: u64,
    pub files: u32,
    pub nodes: u64,
    pub bytes: u64,
    pub built_ms: u64,
    /// The next tier has its trunks, and it stays for its other branches.
    pub is_merged: bool,
}

#[derive(Clone)]
pub enum Job {
    Log(Cut),
    /// The roots of the window that follows the group say which of its branches went on.
    Group {
        name: Name,
        children: Vec<Window>,
        following: Window,
    },
}

impl Job {
    pub fn name(&self) -> Name {
        match self {
            Job::Log(cut) => (1, cut.number),
            Job::Group { name, .. } => *name,
        }
    }

    fn since_ms(&self) -> u64 {
        match self {
            Job::Log(cut) => cut.since_ms,
            Job::Group { following, .. } => following.built_ms,
        }
    }
}

pub fn path(tree: u64) -> Path {
    format!("trees/{tree:016x}/windows/roll").into()
}

pub fn file(tree: u64, nonce: u64, number: u32) -> Path {
    format!("trees/{tree:016x}/windows/{:02x}/{nonce:016x}-{number}", mix(nonce ^ u64::from(number)) % 32)
        .into()
}

impl Roll {
    pub fn end(&self, partition: u16) -> u64 {
        self.ends.get(usize::from(partition)).copied().unwrap_or(0)
    }

    /// Slots from here on must not be collected yet.
    pub fn needed_from(&self, partition: u16) -> u64 {
        let start = |cut: &Cut| cut.slots.get(usize::from(partition)).map_or(0, |slots| slots.start);
        self.cuts.first().map_or(self.end(partition), start)
    }

    pub fn find(&self, name: Name) -> Option<&Window> {
        self.windows.iter().find(|window| window.name == name)
    }

    pub fn due(&self) -> Vec<Job> {
        let group = |first: &Window| {
            let (tier, number) = first.name;
            (number % FAN_IN == 0 && !first.is_merged).then_some(())?;
            let children: Vec<_> = (number..number + FAN_IN)
                .map(|child| self.find((tier, child)).cloned())
                .collect::<Option<_>>()?;
            (children.iter().map(|child| child.nodes).sum::<u64>() <= MOST_INPUT_NODES).then_some(())?;
            let following =
                self.find((tier, number + FAN_IN)).or(self.find((tier + 1, number / FAN_IN + 1)))?;
            Some(Job::Group { name: (tier + 1, number / FAN_IN), children, following: following.clone() })
        };
        self.cuts.iter().cloned().map(Job::Log).chain(self.windows.iter().filter_map(group)).collect()
    }

    /// Does nothing if the job is no longer due. Children of tier 1 go, since the blocks have their dead ends.
    pub fn publish(&mut self, window: &Window) {
        if !self.due().iter().any(|job| job.name() == window.name) {
            return;
        }
        let (tier, number) = window.name;
        self.cuts.retain(|cut| (1, cut.number) != window.name);
        let is_child = |child: &Window| child.name.0 == tier - 1 && child.name.1 / FAN_IN == number;
        let input: u64 = self.windows.iter().filter(|child| is_child(child)).map(|child| child.nodes).sum();
        self.windows.retain_mut(|child| {
            child.is_merged |= is_child(child);
            !is_child(child) || tier > 2 && window.nodes < input
        });
        self.windows.push(window.clone());
    }

    /// When the oldest node after the last cut was written.
    pub fn uncut_since_ms(&self, views: &[std::sync::Arc<View>]) -> Option<u64> {
        let since = |view: &std::sync::Arc<View>| {
            let end = self.end(view.key.number);
            let run = view.manifest.runs.iter().find(|run| run.slots.end > end).map(|run| run.first_ms);
            let slot = view.tail.iter().find(|slot| slot.header.number >= end);
            run.or(slot.map(|slot| slot.header.written_ms))
        };
        let nodes: u64 = views.iter().map(|view| view.tally().nodes()).sum();
        views
            .iter()
            .filter_map(since)
            .min()
            .filter(|_| nodes > self.nodes)
            .map(|since| since.max(self.cut_ms))
    }

    /// Since when the oldest work of any tier has waited.
    pub fn waiting_since_ms(&self, views: &[std::sync::Arc<View>]) -> Option<u64> {
        self.due().iter().map(Job::since_ms).chain(self.uncut_since_ms(views)).min()
    }
}

impl Record for Roll {
    const MAGIC: [u8; 4] = *b"RLWR";
}

impl Versioned for Roll {
    fn version(&mut self) -> &mut u64 {
        &mut self.version
    }
}

//! Records name nodes in runs of consecutive ids. This finds the runs that hold an id.

use rootline_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::{Name, Record, TreeName};

/// Consecutive ids of the target that stand for consecutive ids of a source.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Run {
    pub target: NodeId,
    pub source: NodeId,
    pub nodes: u64,
}

/// Each with its source.
#[derive(Default, Serialize, Deserialize)]
pub struct Runs(pub(super) Vec<(TreeName, Run)>);

impl Runs {
    /// The `target`'s node has this name too.
    pub fn push(&mut self, target: NodeId, Name { tree, id }: Name) {
        match self.0.last_mut() {
            Some((last, run))
                if (*last, run.target + run.nodes, run.source.checked_add(run.nodes))
                    == (tree, target, Some(id)) =>
            {
                run.nodes += 1
            }
            _ => self.0.push((tree, Run { target, source: id, nodes: 1 })),
        }
    }
}

pub struct Entry {
    pub tree: TreeName,
    pub run: Run,
    pub turn: u32,
    pub is_old: bool,
}

impl Entry {
    pub fn all(record: &Record, runs: &Runs) -> impl Iterator<Item = Entry> {
        runs.0.iter().map(|&(tree, run)| Entry { tree, run, turn: record.turn, is_old: record.is_old })
    }

    pub fn name_of(&self, target: NodeId) -> Name {
        Name { tree: self.tree, id: self.run.source + (target - self.run.target) }
    }
}

pub struct Index {
    /// Each is in order and free of overlaps, so there are as many as one id has runs.
    layers: Vec<Vec<Entry>>,
    start: fn(&Entry) -> NodeId,
}

impl Index {
    pub fn by_target(entries: impl Iterator<Item = Entry>) -> Index {
        Index::new(entries, |entry| entry.run.target)
    }

    pub fn by_source(entries: impl Iterator<Item = Entry>) -> Index {
        Index::new(entries, |entry| entry.run.source)
    }

    fn new(entries: impl Iterator<Item = Entry>, start: fn(&Entry) -> NodeId) -> Index {
        let (mut entries, mut layers) = (Vec::from_iter(entries), Vec::<Vec<Entry>>::new());
        entries.sort_by_key(start);
        for entry in entries {
            let ends_before = |last: &Entry| start(&entry) - start(last) >= last.run.nodes;
            match layers.iter_mut().find(|layer| layer.last().is_some_and(ends_before)) {
                Some(layer) => layer.push(entry),
                None => layers.push(vec![entry]),
            }
        }
        Index { layers, start }
    }

    pub fn at(&self, id: NodeId) -> impl Iterator<Item = &Entry> {
        self.layers.iter().filter_map(move |layer| {
            let entry = layer[..layer.partition_point(|entry| (self.start)(entry) <= id)].last()?;
            (id - (self.start)(entry) < entry.run.nodes).then_some(entry)
        })
    }
}

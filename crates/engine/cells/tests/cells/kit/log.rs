//! Makes real blocks, as ingest does, and labels them.

use std::collections::BTreeMap;

use rootline_engine_base::base::wire::Reader;
use rootline_engine_base::format::block::Block;
use rootline_engine_base::skiptree::{Ancestry, Topology};
use rootline_engine_cells::Rules;
use rootline_engine_cells::label::{Crowds, Entry, Label, Labels, Parent};
use rootline_protocol::{Batch, NodeId};

pub struct Logged {
    pub block: Block,
    pub labels: Labels,
    pub second: u64,
}

pub struct Log {
    pub rules: Rules,
    /// By their first ids.
    pub blocks: BTreeMap<NodeId, Logged>,
    pub label_bytes: usize,
    crowds: Crowds,
}

impl Log {
    pub fn new(rules: Rules) -> Log {
        Log { rules, blocks: BTreeMap::new(), label_bytes: 0, crowds: Crowds::default() }
    }

    /// As one block. Unless it `is_labelled`, it is as 0.9.0 wrote it, and its labels come from its towers.
    pub fn append(&mut self, batch: &Batch, second: u64, is_labelled: bool) {
        let (mut topology, mut labels) = (Topology::starting_at(batch.first_id), Labels::default());
        let is_outside = |parent: &&Option<NodeId>| {
            parent.is_none_or(|id| !(batch.first_id..batch.end_id()).contains(&id))
        };
        let stay_nodes = (batch.len() / batch.parents.iter().filter(is_outside).count()) as u32;
        for (position, &parent) in (0..).zip(&batch.parents) {
            if let Some(parent) = parent.filter(|parent| topology.ids().contains(parent)) {
                topology.push_child(parent);
                continue;
            }
            let mut ancestry = parent.map_or(Ancestry::default(), |parent| {
                let mut ancestry = self.ancestry(parent);
                ancestry.cross(parent, self.rules.levels);
                ancestry
            });
            if stay_nodes < 8 {
                ancestry.thin();
            }
            topology.push_entry(&ancestry);
            if is_labelled {
                let parent = parent.map(|id| Parent {
                    id,
                    depth: ancestry.depth - 1,
                    label: self.label(id),
                    second: self.block(id).second,
                });
                let entry =
                    Entry { id: batch.first_id + u64::from(position), parent, nodes: stay_nodes, second };
                labels.push(position, self.crowds.enter(entry, &self.rules));
            }
        }
        let labels = if is_labelled {
            let mut stored = Vec::new();
            labels.encode(&mut stored);
            self.label_bytes += stored.len();
            Labels::decode(&mut Reader(&stored))
        } else {
            Labels::from_towers(&topology, &self.rules, |base| Some(self.ancestry(base)))
        };
        let block = Block::encode(topology, &batch.parents, &batch.payloads, 0..batch.len());
        self.blocks.insert(batch.first_id, Logged { block, labels: labels.unwrap(), second });
    }

    pub fn block(&self, id: NodeId) -> &Logged {
        self.blocks.range(..=id).next_back().unwrap().1
    }

    pub fn label(&self, id: NodeId) -> Label {
        let Logged { block, labels, .. } = self.block(id);
        labels.of(id, &block.head.topology, &self.rules).unwrap()
    }

    fn ancestry(&self, id: NodeId) -> Ancestry {
        let mut ancestry = self.block(id).block.head.topology.ancestry(id, self.rules.levels).unwrap();
        if let Some(base) = ancestry.base() {
            ancestry.complete(&self.ancestry(base), self.rules.levels);
        }
        ancestry
    }
}

//! A writer's side of one stream: the nodes that it has numbered, and their shape.

use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;

use super::board::{Notes, Place, TRUNK_STEPS};
use crate::content::{Batch, Id};

pub struct Stream {
    pub first: Id,
    parents: Vec<Option<Id>>,
    depths: Vec<u32>,
}

/// A new batch, and what to put on the board once it is acknowledged.
pub struct Draft {
    pub batch: Batch,
    pub samples: Vec<Place>,
    pub trunk_tip: Option<(usize, Place)>,
}

impl Stream {
    pub fn new(first: Id) -> Self {
        Self { first, parents: Vec::new(), depths: Vec::new() }
    }

    pub fn next_id(&self) -> Id {
        self.first + self.parents.len() as u64
    }

    pub fn place(&self, id: Id) -> Place {
        Place { id, depth: self.depths[(id - self.first) as usize] }
    }

    pub fn cut(&self, ids: Range<Id>) -> Batch {
        let parents =
            self.parents[(ids.start - self.first) as usize..(ids.end - self.first) as usize].to_vec();
        Batch { stream: self.first, first: ids.start, parents, twist: None, wait_ms: None }
    }

    pub fn push(&mut self, parent: Option<Place>) -> Place {
        self.parents.push(parent.map(|parent| parent.id));
        self.depths.push(parent.map_or(0, |parent| parent.depth + 1));
        self.place(self.next_id() - 1)
    }

    /// Numbers a batch of interleaved lineages. In half of the batches, the first one extends a trunk.
    pub fn draft(&mut self, notes: &Notes, rng: &mut StdRng) -> Draft {
        let first = self.next_id();
        let trunk = rng.random_bool(0.5).then(|| rng.random_range(0..TRUNK_STEPS.len()));
        let (lineages, longest) = match rng.random_range(0..100) {
            0 => (60, 80),
            1..=20 => (1, 2),
            _ => (rng.random_range(1..6), 30),
        };
        let mut growing: Vec<_> =
            (0..lineages).map(|_| (self.fork_point(notes, rng), rng.random_range(1..=longest))).collect();
        if let Some(trunk) = trunk {
            growing[0] = (notes.trunks[trunk], rng.random_range(1..=TRUNK_STEPS[trunk]));
        }
        for step in 0..growing.iter().map(|&(_, length)| length).max().unwrap_or(0) {
            for (tip, _) in growing.iter_mut().filter(|(_, length)| step < *length) {
                *tip = Some(self.push(*tip));
            }
        }
        let mut samples: Vec<_> = growing.iter().filter_map(|&(tip, _)| tip).take(3).collect();
        let trunk_tip = trunk.map(|trunk| (trunk, samples[0]));
        samples.push(self.place(rng.random_range(first..self.next_id())));
        Draft { batch: self.cut(first..self.next_id()), samples, trunk_tip }
    }

    /// A new root, one of this stream's nodes (saved or still in flight), or another's saved node.
    fn fork_point(&self, notes: &Notes, rng: &mut StdRng) -> Option<Place> {
        match rng.random_range(0..200) {
            0 => None,
            1..=30 if !self.parents.is_empty() => Some(self.place(self.next_id() - 1)),
            31..=50 if !self.parents.is_empty() => {
                Some(self.place(rng.random_range(self.first..self.next_id())))
            }
            _ => notes.any_saved(rng),
        }
    }
}

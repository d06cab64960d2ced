//! What the clients of one tree tell each other: where to fork from, and what to ask about.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::content::Id;
use crate::history::Call;

/// The longest piece that a writer adds to each trunk at once. The first changes writer every few nodes.
pub const TRUNK_STEPS: [usize; 4] = [4, 15, 40, 120];
/// A trunk this deep starts over, which bounds the cost of checking a long run.
const TRUNK_DEPTH: u32 = 50_000;
const RECENT: usize = 40;

#[derive(Clone, Copy)]
pub struct Place {
    pub id: Id,
    pub depth: u32,
}

pub struct Board {
    pub tree: String,
    pub notes: Mutex<Notes>,
}

/// Every list is oldest first.
#[derive(Default)]
pub struct Notes {
    pub streams: Vec<Id>,
    pub named_openings: Vec<Call>,
    /// A sample of the acknowledged nodes.
    pub saved: Vec<Place>,
    /// The first and last node of batches, noted as they are sent.
    pub sent: Vec<Place>,
    /// Nodes whose writer never learnt whether they were saved.
    pub abandoned: Vec<Place>,
    /// Nodes of a dropped tree of the same name.
    pub ghosts: Vec<Place>,
    /// Of the trunks that were grown before the load began.
    pub deep_tips: Vec<Place>,
    pub trunks: [Option<Place>; TRUNK_STEPS.len()],
}

impl Board {
    pub fn new(tree: String, ghosts: Vec<Place>) -> Arc<Self> {
        Arc::new(Self { tree, notes: Mutex::new(Notes { ghosts, ..Notes::default() }) })
    }
}

impl Notes {
    pub fn extend_trunk(&mut self, trunk: usize, tip: Place) {
        let current = &mut self.trunks[trunk];
        if current.is_none_or(|current| current.depth < tip.depth) {
            *current = Some(tip).filter(|tip| tip.depth < TRUNK_DEPTH);
        }
    }

    /// An acknowledged node: a new one or one of any age, with equal odds.
    pub fn any_saved(&self, rng: &mut StdRng) -> Option<Place> {
        if rng.random() { recent(&self.saved, rng) } else { self.saved.choose(rng).copied() }
    }

    /// A node to ask about, whether or not it exists.
    pub fn any_subject(&self, rng: &mut StdRng) -> Place {
        let known = match rng.random_range(0..20) {
            0 => None,
            1 => self.ghosts.choose(rng).copied(),
            2..=4 => recent(&self.sent, rng),
            5..=7 => recent(&self.abandoned, rng),
            8..=11 => self.trunks.choose(rng).copied().flatten(),
            12 if !self.deep_tips.is_empty() => self.deep_tips.choose(rng).copied(),
            _ => self.any_saved(rng),
        };
        known.unwrap_or_else(|| Place { id: rng.random(), depth: 0 })
    }
}

pub fn recent(places: &[Place], rng: &mut StdRng) -> Option<Place> {
    places[places.len().saturating_sub(RECENT)..].choose(rng).copied()
}

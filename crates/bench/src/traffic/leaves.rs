//! Which leaf a querier asks for next. All are in the deepest fifth of the tree.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::Writers;
use crate::tree::{Node, Tree};

const HOT_LEAVES: usize = 32;
const FRESH_LEAVES: usize = 1024;
/// Enough draws to find a deep leaf among the live nodes, of which one in 150 or more is one.
const LIVE_DRAWS: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeafClass {
    Hot,
    /// Just acknowledged.
    Fresh,
    /// Drawn from so many that it has almost surely never been asked for.
    Unseen,
}

impl LeafClass {
    pub const NAMED: [(LeafClass, &str); 3] =
        [(LeafClass::Hot, "hot"), (LeafClass::Fresh, "fresh"), (LeafClass::Unseen, "unseen")];
}

/// A node, and a tree that has its segment.
#[derive(Clone)]
pub struct Leaf {
    pub tree: Arc<Tree>,
    pub node: Node,
}

impl Leaf {
    pub fn deep(history: &Arc<Tree>, rng: &mut impl Rng) -> Leaf {
        Leaf { tree: history.clone(), node: history.deep_leaf(rng) }
    }
}

pub struct Leaves {
    history: Arc<Tree>,
    /// The crews at work.
    writers: Mutex<Vec<Weak<Writers>>>,
    hot: Vec<Leaf>,
    /// The newest is last.
    fresh: Mutex<VecDeque<Leaf>>,
}

impl Leaves {
    pub fn new(history: &Arc<Tree>) -> Arc<Leaves> {
        let mut rng = SmallRng::seed_from_u64(history.spec.seed);
        let hot = (0..HOT_LEAVES).map(|_| Leaf::deep(history, &mut rng)).collect();
        Arc::new(Leaves { history: history.clone(), writers: Mutex::default(), hot, fresh: Mutex::default() })
    }

    pub fn draw_from(&self, writers: &Arc<Writers>) {
        let mut all = self.writers.lock();
        all.retain(|writers| writers.strong_count() > 0);
        all.push(Arc::downgrade(writers));
    }

    /// Takes the first deep leaf among nodes that were just acknowledged.
    pub fn offer(&self, tree: &Arc<Tree>, mut nodes: impl Iterator<Item = Node>) {
        if let Some(node) = nodes.find(|&node| tree.is_deep_leaf(node)) {
            let mut fresh = self.fresh.lock();
            fresh.push_back(Leaf { tree: tree.clone(), node });
            if fresh.len() > FRESH_LEAVES {
                fresh.pop_front();
            }
        }
    }

    /// 40% hot, 30% fresh and 30% unseen. Where no fresh leaf is left, an unseen one takes its place.
    pub fn pick(&self) -> (LeafClass, Leaf) {
        let rng = &mut rand::rng();
        let draw = rng.random_range(0..10);
        if draw < 4 {
            // Squaring makes the first few much hotter than the rest.
            let rank = (rng.random::<f64>().powi(2) * HOT_LEAVES as f64) as usize;
            return (LeafClass::Hot, self.hot[rank].clone());
        }
        let fresh = if draw < 7 { self.fresh() } else { None };
        fresh.map_or_else(|| (LeafClass::Unseen, self.unseen(rng)), |leaf| (LeafClass::Fresh, leaf))
    }

    pub fn fresh(&self) -> Option<Leaf> {
        self.fresh.lock().pop_back()
    }

    /// A leaf from any earlier moment of a crew that is at work.
    pub fn older(&self, rng: &mut impl Rng) -> Option<Leaf> {
        let writers = self.writers.lock().choose(rng)?.upgrade()?;
        let mut nodes = (0..LIVE_DRAWS).filter_map(|_| writers.any_acknowledged(rng));
        let node = nodes.find(|&node| writers.tree().is_deep_leaf(node))?;
        Some(Leaf { tree: writers.tree().clone(), node })
    }

    /// Half are from the history, and half from any earlier moment of this phase.
    fn unseen(&self, rng: &mut impl Rng) -> Leaf {
        let live = if rng.random() { self.older(rng) } else { None };
        live.unwrap_or_else(|| Leaf::deep(&self.history, rng))
    }
}

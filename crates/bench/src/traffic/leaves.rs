//! Which leaf a querier asks for next. All are in the deepest fifth of the tree.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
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

pub struct Leaves {
    pub tree: Arc<Tree>,
    writers: Option<Arc<Writers>>,
    hot: Vec<Node>,
    /// The newest is last.
    fresh: Mutex<VecDeque<Node>>,
}

impl Leaves {
    pub fn new(history: &Arc<Tree>, writers: Option<Arc<Writers>>) -> Arc<Leaves> {
        let mut rng = SmallRng::seed_from_u64(history.spec.seed);
        let hot = (0..HOT_LEAVES).map(|_| history.deep_leaf(&mut rng)).collect();
        let tree = writers.as_ref().map_or(history, |writers| writers.tree()).clone();
        Arc::new(Leaves { tree, writers, hot, fresh: Mutex::default() })
    }

    /// Takes the first deep leaf among nodes that were just acknowledged.
    pub fn offer(&self, mut nodes: impl Iterator<Item = Node>) {
        if let Some(leaf) = nodes.find(|&node| self.tree.is_deep_leaf(node)) {
            let mut fresh = self.fresh.lock();
            fresh.push_back(leaf);
            if fresh.len() > FRESH_LEAVES {
                fresh.pop_front();
            }
        }
    }

    /// 40% hot, 30% fresh and 30% unseen. Where no fresh leaf is left, an unseen one takes its place.
    pub fn pick(&self) -> (LeafClass, Node) {
        let rng = &mut rand::rng();
        let draw = rng.random_range(0..10);
        if draw < 4 {
            // Squaring makes the first few much hotter than the rest.
            return (LeafClass::Hot, self.hot[(rng.random::<f64>().powi(2) * HOT_LEAVES as f64) as usize]);
        }
        let fresh = if draw < 7 { self.fresh() } else { None };
        fresh.map_or_else(|| (LeafClass::Unseen, self.unseen(rng)), |leaf| (LeafClass::Fresh, leaf))
    }

    pub fn fresh(&self) -> Option<Node> {
        self.fresh.lock().pop_back()
    }

    /// A leaf from any earlier moment of this phase.
    pub fn older(&self, rng: &mut impl Rng) -> Option<Node> {
        let writers = self.writers.as_ref()?;
        (0..LIVE_DRAWS)
            .filter_map(|_| writers.any_acknowledged(rng))
            .find(|&node| self.tree.is_deep_leaf(node))
    }

    /// Half are from the history, and half from any earlier moment of this phase.
    fn unseen(&self, rng: &mut impl Rng) -> Node {
        let live = if rng.random() { self.older(rng) } else { None };
        live.unwrap_or_else(|| self.tree.deep_leaf(rng))
    }
}

//! Sizes the grids, so that a tree has the nodes and the depth that were asked for.

use serde::{Deserialize, Serialize};

use super::irregular::{RERUN_STEPS, SHUFFLE_STEPS};
use super::shapes::ROLLOUT_PAIR;
use super::{BLOCK_NODES, Grid, Segment, Shape, Stage, Tree, mix};

/// The writers that take turns in the history.
const STREAMS: u64 = 4000;
/// What a fork from a random node of a random rollout adds to the depth, on average.
const FORK_DEPTH: f64 = 15.5;
/// How far a backtracking writer backs up: to one of four rollouts.
const BACKTRACK_WIDTH: u64 = 2 * ROLLOUT_PAIR;
/// A backtracking writer keeps its lineage this many times longer than the others.
const BACKTRACK_STAY: u64 = 16;
/// The nodes of a lane's turn where no path's depth decides it.
const SHALLOW_TURN: u64 = 6000;
/// The lineages of `rerun`'s history, unless it is too small to give each a few generations.
const RERUN_LINEAGES: u64 = 80_000;
const RERUN_LEAST_GENERATIONS: u64 = 16;

/// Everything that decides the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spec {
    pub shape: Shape,
    pub seed: u64,
    pub nodes: u64,
    pub depth: u64,
    pub writer_changes: u64,
    pub crash_every: u64,
    /// Whether every node has a key.
    #[serde(default)]
    pub keys: bool,
    /// Whether every node has a dump of 4 to 20 kB.
    #[serde(default)]
    pub large_nodes: bool,
}

impl Tree {
    /// The history, with no stream open yet. It has at least the nodes and the depth of `spec`.
    pub fn plan(spec: Spec) -> Tree {
        let trunk = spec.shape.has_trunk().then(|| (Stage::Trunk, trunk_grid(spec)));
        let segments =
            trunk.into_iter().chain([(Stage::History, history_grid(spec))]).map(|(stage, grid)| Segment {
                grid,
                stage,
                salt: mix(spec.seed, stage as u64),
                first_ids: Vec::new(),
            });
        let mut tree = Tree { spec, segments: segments.collect() };
        // Depth is a sum of random steps, and adding generations changes no earlier node.
        loop {
            let depth = tree.ancestry(tree.deepest()).count() as u64 - 1;
            let history = tree.history();
            let grid = &mut tree.segments[history].grid;
            if depth >= spec.depth {
                grid.streams = STREAMS.max(2 * grid.lanes).min(grid.epochs() * grid.lanes);
                return tree;
            }
            grid.generations += (spec.depth - depth).div_ceil(ROLLOUT_PAIR * grid.turn) * grid.turn;
        }
    }
}

/// One lane for each writer, who sends `batch_nodes` at a time.
pub fn live_grid(shape: Shape, writers: u64, batch_nodes: f64) -> Grid {
    let width = match shape {
        Shape::Scatter => BLOCK_NODES,
        Shape::Relay | Shape::Beam | Shape::Hops => batch_nodes.ceil() as u64,
        Shape::Backtracking => BACKTRACK_WIDTH,
        // Two batches or more, which is the least time that another writer's parent has to be acknowledged.
        _ => ((2.0 * batch_nodes).ceil() as u64).next_multiple_of(ROLLOUT_PAIR),
    };
    Grid { lanes: writers, width, turn: 1, generations: 0, streams: writers }
}

fn trunk_grid(spec: Spec) -> Grid {
    let width = spec.depth.div_ceil(spec.writer_changes);
    let generations = spec.depth.div_ceil(width);
    Grid { lanes: 1, width, turn: 1, generations, streams: STREAMS.min(generations) }
}

fn history_grid(spec: Spec) -> Grid {
    let forks = (spec.depth as f64 / FORK_DEPTH).ceil() as u64;
    let rollouts = spec.depth.div_ceil(ROLLOUT_PAIR / 2);
    let (generations, narrowest, epochs) = match spec.shape {
        Shape::Search | Shape::Comb | Shape::Hubs | Shape::Slow | Shape::Best => {
            (forks, BLOCK_NODES, spec.writer_changes)
        }
        Shape::Islands | Shape::Trickle => (rollouts, BLOCK_NODES, spec.writer_changes),
        Shape::Sleepers => {
            (rollouts * u64::from(spec.pause_doublings() + 1), BLOCK_NODES, spec.writer_changes)
        }
        Shape::Shuffle => (spec.depth.div_ceil(SHUFFLE_STEPS), BLOCK_NODES, spec.writer_changes),
        Shape::Rerun => {
            let generations = (spec.nodes / (RERUN_LINEAGES * RERUN_STEPS)).max(RERUN_LEAST_GENERATIONS);
            (generations, BLOCK_NODES, spec.writer_changes)
        }
        Shape::Scatter | Shape::Relay | Shape::Beam | Shape::Late => {
            (spec.depth + 1, BLOCK_NODES, spec.writer_changes)
        }
        Shape::Backtracking => (forks, BACKTRACK_WIDTH, spec.writer_changes.div_ceil(BACKTRACK_STAY)),
        Shape::Chains | Shape::Hops => {
            let width =
                spec.depth.div_ceil(spec.writer_changes) * if spec.shape == Shape::Hops { 4 } else { 16 };
            let generations = spec.depth / width + 2;
            let lanes = spec.nodes.div_ceil(generations * width);
            return Grid { lanes, width, turn: 1, generations, streams: 0 };
        }
        Shape::OldForks | Shape::Wide => {
            let epochs = spec.writer_changes.min(spec.nodes.div_ceil(SHALLOW_TURN));
            (epochs, SHALLOW_TURN, epochs)
        }
    };
    let turn = (generations / epochs).max(1);
    let generations = generations.next_multiple_of(turn);
    let each_generation = spec.nodes.div_ceil(generations);
    let (lanes, width) = if spec.shape == Shape::Backtracking {
        (each_generation.div_ceil(narrowest), narrowest)
    } else {
        let lanes = (each_generation / narrowest).max(1);
        let unit = if matches!(spec.shape, Shape::Scatter | Shape::Relay | Shape::Beam | Shape::Wide) {
            1
        } else {
            ROLLOUT_PAIR
        };
        (lanes, each_generation.div_ceil(lanes).next_multiple_of(unit))
    };
    Grid { lanes, width, turn, generations, streams: 0 }
}

//! Who is whose parent.
//!
//! A cell is cut into rollouts: chains of 1 to 59 nodes, in pairs of 60 so that one hash finds a node's.
//! A shape says where each rollout forks from.

use serde::{Deserialize, Serialize};

use super::{Grid, Node, Place, Stage, Tree, below, mix};

pub const ROLLOUT_PAIR: u64 = 60;
const WIDE_CHILDREN: u64 = 1_000_000;
/// A live parent by another writer is this many generations old, so it has had one to be acknowledged.
pub const LIVE_LAG: u64 = 2;
/// The oldest parents in `slow`: a minute, at the default pace.
const SLOW_GENERATIONS: u64 = 94;
/// How long the lineages of `beam` grow apart: 16 s, at the default pace.
const BEAM_GENERATIONS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Rollouts fork from random nodes of recent rollouts.
    Search,
    /// One spine; every other rollout forks from anywhere on it.
    Comb,
    /// Lineages that share nothing, each growing from its tip.
    Islands,
    /// Lineages interleaved node by node, so that every parent is in another block.
    Scatter,
    /// As scatter, but a live writer hands all its lineages to another after every batch.
    Relay,
    /// Below a trunk, rollouts fork from any earlier node.
    OldForks,
    /// Each writer backs up a few rollouts and goes on.
    Backtracking,
    /// The last nodes of a trunk have a million children each.
    Wide,
    /// Interleaved lineages that start again and again from the end of a trunk.
    Rerun,
    /// Very many interleaved lineages, with random timing and random writers.
    Shuffle,
    /// As search, with hubs of every size, and a few events of up to 1 MiB.
    Hubs,
    /// Lineages that pause between rollouts, a few of them for long.
    Sleepers,
    /// As islands, but a live writer sends one node a batch.
    Trickle,
    /// Each writer extends its own chain.
    Chains,
    /// Chains that go to another writer after every batch.
    Hops,
    /// Each node of a lasting path comes after its sibling, which begins a dead rollout of 59 nodes.
    Late,
    /// As search, but a live rollout forks from one of up to a minute ago.
    Slow,
    /// As search, but all rollouts fork from the few of one writer.
    Best,
    /// As relay, but every 16 s all live lineages start again from those of one writer.
    Beam,
}

impl Shape {
    pub fn has_trunk(self) -> bool {
        matches!(self, Shape::OldForks | Shape::Wide | Shape::Rerun)
    }

    pub(super) fn is_chains(self) -> bool {
        matches!(self, Shape::Chains | Shape::Hops)
    }

    pub(super) fn has_rollouts(self) -> bool {
        !self.is_chains()
            && !self.is_relayed()
            && !matches!(self, Shape::Scatter | Shape::Wide | Shape::Rerun | Shape::Shuffle | Shape::Late)
    }

    /// Whether each live batch needs another writer's batch before it.
    pub(super) fn is_relayed(self) -> bool {
        matches!(self, Shape::Relay | Shape::Beam)
    }
}

/// The first and last node of a rollout, which share a cell.
pub(super) struct Rollout {
    first: Node,
    pub last: Node,
}

impl Rollout {
    fn pick(&self, random: u64) -> Node {
        let nodes = self.last.place.offset - self.first.place.offset + 1;
        self.first.at(self.first.place.offset + below(random, nodes))
    }
}

impl Node {
    fn at(self, offset: u64) -> Node {
        Node { place: Place { offset, ..self.place }, ..self }
    }

    /// For a rollout's first node, the rollout's number in its cell.
    pub(super) fn rollout_number(self) -> u64 {
        self.place.offset / ROLLOUT_PAIR * 2 + u64::from(!self.place.offset.is_multiple_of(ROLLOUT_PAIR))
    }
}

impl Tree {
    pub fn parent(&self, node: Node) -> Option<Node> {
        let segment = &self.segments[node.segment];
        if segment.stage == Stage::Trunk {
            let index = segment.grid.index(node.place).checked_sub(1)?;
            return Some(self.at_index(node.segment, index));
        }
        if self.is_in_fan(node) {
            return self.fan_hub(node);
        }
        if self.spec.shape.has_rollouts() && self.rollout_of(node).first != node {
            return Some(node.at(node.place.offset - 1));
        }
        let random = mix(segment.salt.rotate_left(21), segment.grid.index(node.place));
        match self.spec.shape {
            Shape::Slow if self.is_live(node) => self.slow_fork(node, random),
            Shape::Search | Shape::Hubs | Shape::Slow | Shape::Best => {
                self.recent_fork(node, random, node.place.generation.is_multiple_of(segment.grid.turn))
            }
            Shape::Backtracking => self.recent_fork(node, random, false),
            Shape::Comb => self.spine_fork(node, random),
            Shape::Islands | Shape::Trickle => self.island_tip(node, random),
            Shape::Scatter | Shape::Relay | Shape::Beam => self.interleaved_tip(node, random),
            Shape::Late => self.late_parent(node),
            Shape::OldForks => Some(self.old_fork(node, random)),
            Shape::Wide => Some(self.hub(node)),
            Shape::Rerun => Some(self.rerun_parent(node, random)),
            Shape::Shuffle => self.shuffle_parent(node, random),
            Shape::Chains | Shape::Hops => self.chain_tip(node, random),
            Shape::Sleepers => self.sleeper_tip(node, random),
        }
    }

    /// Whether a rollout ends here, about as deep as the last fifth of the history or deeper.
    pub fn is_deep_leaf(&self, node: Node) -> bool {
        if !self.spec.shape.has_rollouts() && self.spec.shape != Shape::Shuffle {
            return true;
        }
        let rollout = self.rollout_of(node);
        let history = &self.segments[self.history()].grid;
        let is_late = |node: Node| {
            node.segment > self.history() || node.place.generation >= history.generations * 4 / 5
        };
        match self.spec.shape {
            Shape::Shuffle | Shape::Trickle => is_late(node),
            _ if rollout.last != node => false,
            Shape::Comb => self.parent(rollout.first).is_some_and(is_late),
            Shape::Hubs if self.is_in_fan(node) => self.parent(node).is_some_and(is_late),
            Shape::OldForks => true,
            _ => is_late(node),
        }
    }

    /// A node that is at least as deep as the tree was planned to be.
    pub(super) fn deepest(&self) -> Node {
        let last = self.grid(self.history()).generations - 1;
        let generation = if self.spec.shape.has_trunk() { 0 } else { last };
        Node { segment: self.history(), place: Place { generation, lane: 0, offset: 0 } }
    }

    pub(super) fn at_index(&self, segment: usize, index: u64) -> Node {
        Node { segment, place: self.grid(segment).at_index(index) }
    }

    pub(super) fn trunk_end(&self) -> Node {
        self.at_index(0, self.grid(0).nodes() - 1)
    }

    pub(super) fn grid(&self, segment: usize) -> &Grid {
        &self.segments[segment].grid
    }

    pub(super) fn is_live(&self, node: Node) -> bool {
        self.segments[node.segment].stage == Stage::Live
    }

    /// A random number that the nodes of a pair of rollouts share.
    pub(super) fn pair_random(&self, node: Node) -> u64 {
        let segment = &self.segments[node.segment];
        let first = node.at(node.place.offset - node.place.offset % ROLLOUT_PAIR);
        mix(segment.salt.rotate_left(42), segment.grid.index(first.place))
    }

    pub(super) fn rollout_of(&self, node: Node) -> Rollout {
        let within = node.place.offset % ROLLOUT_PAIR;
        let pair = node.place.offset - within;
        let cut = 1 + below(self.pair_random(node), ROLLOUT_PAIR - 1);
        let (first, end) = if within < cut { (0, cut) } else { (cut, ROLLOUT_PAIR) };
        Rollout { first: node.at(pair + first), last: node.at(pair + end - 1) }
    }

    /// The rollout with this number in `cell`'s cell.
    pub(super) fn rollout(&self, cell: Node, number: u64) -> Rollout {
        self.rollout_of(cell.at(number / 2 * ROLLOUT_PAIR + number % 2 * (ROLLOUT_PAIR - 1)))
    }

    fn random_rollout(&self, cell: Node, random: u64) -> Rollout {
        let rollout = self.rollout(cell, below(random, self.grid(cell.segment).width / ROLLOUT_PAIR * 2));
        if self.is_in_fan(rollout.first) { self.random_rollout(cell, mix(random, 0)) } else { rollout }
    }

    /// The cell of the generation before `node`'s, in the lane that `lane` picks among so many. Before a live
    /// segment comes the history's last generation, in a random lane; before the history, nothing.
    fn earlier_cell(&self, node: Node, random: u64, lane: Option<u64>) -> Option<Node> {
        let lag = if self.is_live(node) && lane.is_some() { LIVE_LAG } else { 1 };
        let (segment, generation, lane) = match node.place.generation.checked_sub(lag) {
            Some(generation) => (node.segment, generation, lane.unwrap_or(node.place.lane)),
            None if self.is_live(node) => {
                let history = self.grid(self.history());
                (self.history(), history.generations - 1, below(mix(random, 0), history.lanes))
            }
            None => return None,
        };
        Some(Node { segment, place: Place { generation, lane, offset: 0 } })
    }

    fn recent_fork(&self, node: Node, random: u64, from_any_lane: bool) -> Option<Node> {
        let lanes = if self.spec.shape == Shape::Best { 1 } else { self.grid(node.segment).lanes };
        let cell = self.earlier_cell(node, random, from_any_lane.then(|| below(mix(random, 1), lanes)))?;
        Some(self.random_rollout(cell, mix(random, 2)).pick(mix(random, 3)))
    }

    /// Forks as a rollout of some generations ago would have.
    fn slow_fork(&self, node: Node, random: u64) -> Option<Node> {
        let generation = node.place.generation.saturating_sub(below(mix(random, 4), SLOW_GENERATIONS));
        self.recent_fork(Node { place: Place { generation, ..node.place }, ..node }, random, true)
    }

    /// Of each [`ROLLOUT_PAIR`] nodes, only the last gets children later. It is the sibling of the first.
    fn late_parent(&self, node: Node) -> Option<Node> {
        let Place { generation, lane, offset } = node.place;
        let (grid, last) = (self.grid(node.segment), ROLLOUT_PAIR - 1);
        if (1..last).contains(&(offset % ROLLOUT_PAIR)) {
            return Some(node.at(offset - 1));
        }
        let pair = node.at(offset - offset % ROLLOUT_PAIR);
        let next_lane = generation.is_multiple_of(grid.turn).then(|| (lane + 1) % grid.lanes);
        let cell = self.earlier_cell(pair, self.pair_random(pair), next_lane)?;
        Some(cell.at(pair.place.offset % self.grid(cell.segment).width + last))
    }

    /// Each rollout has one child rollout. At a change of writer the lineages of a lane part ways.
    fn island_tip(&self, node: Node, random: u64) -> Option<Node> {
        let grid = self.grid(node.segment);
        let number = node.rollout_number();
        let moves = node.place.generation.is_multiple_of(grid.turn);
        let cell =
            self.earlier_cell(node, random, moves.then(|| (node.place.lane + number + 1) % grid.lanes))?;
        let rollout = if cell.segment == node.segment {
            self.rollout(cell, number)
        } else {
            self.random_rollout(cell, random)
        };
        Some(rollout.last)
    }

    /// Each cell is one chain.
    fn chain_tip(&self, node: Node, random: u64) -> Option<Node> {
        if node.place.offset > 0 {
            return Some(node.at(node.place.offset - 1));
        }
        let next_lane = (node.place.lane + 1) % self.grid(node.segment).lanes;
        let cell = self.earlier_cell(node, random, (self.spec.shape == Shape::Hops).then_some(next_lane))?;
        Some(cell.at(self.grid(cell.segment).width - 1))
    }

    fn interleaved_tip(&self, node: Node, random: u64) -> Option<Node> {
        let mut cell = self.earlier_cell(node, random, None)?;
        let is_first = cell.segment != node.segment;
        if self.spec.shape.is_relayed() && self.is_live(node) && !is_first {
            let narrows =
                self.spec.shape == Shape::Beam && node.place.generation.is_multiple_of(BEAM_GENERATIONS);
            cell.place.lane = if narrows { 0 } else { (cell.place.lane + 1) % self.grid(cell.segment).lanes };
        }
        Some(cell.at(if is_first { below(random, self.grid(cell.segment).width) } else { node.place.offset }))
    }

    /// The spine is the first rollout of lane 0 in each generation of the history. In a live segment it is in
    /// every [`LIVE_LAG`]th generation, and moves on a lane each time.
    fn spine_fork(&self, node: Node, random: u64) -> Option<Node> {
        let Place { generation, lane, offset } = node.place;
        let grid = self.grid(node.segment);
        let old = self.grid(self.history()).generations;
        // The links of the spine that are the writer's own or acknowledged, and whether `node` is the next.
        let (links, is_spine) = if self.is_live(node) {
            let live = generation / LIVE_LAG;
            (old + live, generation.is_multiple_of(LIVE_LAG) && lane == live % grid.lanes)
        } else if lane == 0 {
            (generation, true)
        } else {
            (generation - generation % grid.turn, false)
        };
        let last = links.checked_sub(1)?;
        let link = if is_spine && offset == 0 { last } else { below(mix(random, 1), links) };
        let (segment, generation, lane) = match link.checked_sub(old) {
            Some(live) => (node.segment, live * LIVE_LAG, live % grid.lanes),
            None => (self.history(), link, 0),
        };
        let cell = Node { segment, place: Place { generation, lane, offset: 0 } };
        Some(self.rollout(cell, 0).pick(mix(random, 2)))
    }

    fn old_fork(&self, node: Node, random: u64) -> Node {
        let (grid, generation) = (self.grid(node.segment), node.place.generation);
        let (old, acknowledged) = if self.is_live(node) {
            (self.grid(self.history()).nodes(), (generation + 1).saturating_sub(LIVE_LAG))
        } else {
            (0, generation - generation % grid.turn)
        };
        let candidates = old + acknowledged * grid.lanes * grid.width;
        if candidates == 0 {
            return self.trunk_end();
        }
        let index = below(random, candidates);
        match index.checked_sub(old) {
            Some(index) => self.at_index(node.segment, index),
            None => self.at_index(self.history(), index),
        }
    }

    /// The hubs are the trunk's deepest tenth, from its end upwards.
    fn hub(&self, node: Node) -> Node {
        let before = if self.is_live(node) { self.grid(self.history()).nodes() } else { 0 };
        let hub = (before + self.grid(node.segment).index(node.place)) / WIDE_CHILDREN;
        let trunk = self.grid(0).nodes();
        self.at_index(0, trunk - 1 - hub % trunk.div_ceil(10))
    }
}

//! The shapes whose lineages keep no rhythm: `rerun`, `shuffle`, `sleepers` and `hubs`.
//!
//! In the first three a lineage never forks, so the step from a node to its parent must be one to one. Each is
//! therefore made of steps that are: a rotation of the lanes, or the last earlier place with the same label.

use super::shapes::{LIVE_LAG, ROLLOUT_PAIR};
use super::{Node, Place, Shape, Spec, Tree, below, mix};

/// The nodes that a lineage gains in one generation, on average. Both divide [`ROLLOUT_PAIR`].
pub const RERUN_STEPS: u64 = 12;
pub const SHUFFLE_STEPS: u64 = 3;
/// How long a lineage grows before it starts again from the snapshot, on average.
const RERUN_LENGTH: u64 = 1500;
/// One pair of rollouts in this many is a fan in their place: single nodes under one hub.
const FAN_EVERY: u64 = 4;
/// A hub takes children for up to 2 to this power of generations.
const HUB_DOUBLINGS: u64 = 10;

impl Spec {
    /// The longest pause of a sleeper is 2 to this power of generations, and the mean is one more than this.
    pub(super) fn pause_doublings(self) -> u32 {
        (self.depth / 256).max(LIVE_LAG).ilog2()
    }
}

impl Tree {
    pub(super) fn rerun_parent(&self, node: Node, random: u64) -> Node {
        let goes_on = below(random, RERUN_LENGTH) > 0;
        let tip = goes_on.then(|| self.braided_tip(node, RERUN_STEPS)).flatten();
        tip.unwrap_or_else(|| self.trunk_end())
    }

    pub(super) fn shuffle_parent(&self, node: Node, random: u64) -> Option<Node> {
        self.braided_tip(node, SHUFFLE_STEPS).or_else(|| self.end_of_history(node, random, 1))
    }

    /// A cell interleaves braids of [`ROLLOUT_PAIR`] nodes, and each node of a braid draws which of the braid's
    /// lineages it extends. So the parent is the last node before it with the same draw, if its segment has one.
    fn braided_tip(&self, node: Node, steps: u64) -> Option<Node> {
        let segment = &self.segments[node.segment];
        let (grid, braids) = (&segment.grid, segment.grid.width / ROLLOUT_PAIR);
        let draw = |place| below(mix(segment.salt.rotate_left(7), grid.index(place)), ROLLOUT_PAIR / steps);
        let (lineage, mut place) = (draw(node.place), node.place);
        loop {
            if place.offset < braids {
                let moves = self.spec.shape == Shape::Shuffle && place.generation.is_multiple_of(grid.turn);
                if moves {
                    let random = mix(mix(segment.salt, place.generation), lineage * braids + place.offset);
                    place.lane = (place.lane + below(random, grid.lanes)) % grid.lanes;
                }
                let lag = if moves && self.is_live(node) { LIVE_LAG } else { 1 };
                place.generation = place.generation.checked_sub(lag)?;
                place.offset += grid.width;
            }
            place.offset -= braids;
            if draw(place) == lineage {
                return Some(Node { place, ..node });
            }
        }
    }

    /// Over the generations, a cell's nth rollout ends pauses like the marks on a ruler: 2, 4, 2, 8, 2, 4, 2, 16.
    /// A lineage has another number each time, and so another ruler.
    pub(super) fn sleeper_tip(&self, node: Node, random: u64) -> Option<Node> {
        let segment = &self.segments[node.segment];
        let (grid, number) = (&segment.grid, node.rollout_number());
        let Place { generation, mut lane, .. } = node.place;
        let mark = mix(mix(segment.salt, lane), number).wrapping_add(generation);
        let pause = 1 << self.spec.pause_doublings().min(mark.trailing_zeros() + 1);
        let Some(generation) = generation.checked_sub(pause) else {
            let slept = self.end_of_history(node, random, pause - generation)?;
            return Some(self.rollout_of(slept).last);
        };
        let random = mix(segment.salt.rotate_left(7), generation);
        if self.is_live(node) {
            lane = (lane + below(mix(random, number), grid.lanes)) % grid.lanes;
        }
        let rollouts = grid.width / ROLLOUT_PAIR * 2;
        let cell = Node { place: Place { generation, lane, offset: 0 }, ..node };
        Some(self.rollout(cell, (number + below(random, rollouts)) % rollouts).last)
    }

    /// Whether `node` is in a fan. A cell's first pair never is, so that there is a rollout to fork from.
    pub(super) fn is_in_fan(&self, node: Node) -> bool {
        self.spec.shape == Shape::Hubs
            && node.place.offset >= ROLLOUT_PAIR
            && self.pair_random(node).is_multiple_of(FAN_EVERY)
    }

    /// Hubs end the first rollout of a cell. The rounder its generation and the lower its lane, the more
    /// children one has: from 60 to millions.
    pub(super) fn fan_hub(&self, node: Node) -> Option<Node> {
        let (grid, random) = (self.grid(node.segment), self.pair_random(node));
        let generation = node.place.generation;
        let lag = if self.is_live(node) { LIVE_LAG } else { generation % grid.turn + 1 };
        let cell = match generation.checked_sub(lag) {
            Some(acknowledged) => {
                let doublings = below(mix(random, 1), HUB_DOUBLINGS + 1);
                let lane = below(mix(random, 2), grid.lanes) >> below(mix(random, 3), 24);
                let generation = acknowledged >> doublings << doublings;
                Node { place: Place { generation, lane, offset: 0 }, ..node }
            }
            None => self.end_of_history(node, random, 1)?,
        };
        Some(self.rollout(cell, 0).last)
    }

    /// For a live node, a random one from this many generations before the history's end.
    fn end_of_history(&self, node: Node, random: u64, back: u64) -> Option<Node> {
        let history = self.grid(self.history());
        let place = Place {
            generation: history.generations.saturating_sub(back),
            lane: below(mix(random, 4), history.lanes),
            offset: below(mix(random, 5), history.width),
        };
        self.is_live(node).then_some(Node { segment: self.history(), place })
    }
}

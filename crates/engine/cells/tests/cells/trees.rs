//! Small seeded trees, with rules to match, and the plain record that answers are held against.

use std::ops::Range;

use itertools::Itertools;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rootline_engine_base::format::span::Form;
use rootline_engine_base::skiptree::Levels;
use rootline_engine_cells::Rules;
use rootline_engine_cells::label::{Cell, Loose};
use rootline_protocol::{Batch, Event, NodeId, Payloads};
use rustc_hash::FxHashMap;

use crate::kit::{self, Cache, Log, Runs};

/// Nothing is promoted or giant, unless a test asks for that.
pub fn small_rules(seed: u64) -> Rules {
    Rules {
        top_level: 10,
        crowd: u32::MAX,
        narrow_width: 0,
        stale_seconds: u64::MAX,
        promotion_nodes: 64,
        saved_promotions: 4,
        reserved_promotions: 1,
        shared_page_nodes: 8,
        long_chain: 6,
        copied_chain: 12,
        route_page_bytes: 128,
        giant_nodes: usize::MAX,
        read_bytes: 4000,
        ..Rules::new(Levels { salt: seed })
    }
}

pub struct Grower {
    pub rng: SmallRng,
    pub log: Log,
    pub runs: Runs,
    pub second: u64,
    /// All nodes, as they were appended.
    pub ids: Vec<NodeId>,
    pub crashes: Vec<NodeId>,
    pub is_labelled: bool,
    /// The shares of the nodes that have a key, and a crash.
    pub keyed: f64,
    pub crashing: f64,
    /// The logs are not cut at one moment, so some nodes come a window after their children.
    pub is_ragged: bool,
    /// What no window has taken yet.
    pub waiting: Vec<Range<NodeId>>,
    plain: FxHashMap<NodeId, (Option<NodeId>, Payloads)>,
    next_ids: Vec<NodeId>,
}

impl Grower {
    pub fn new(rules: Rules) -> Grower {
        let mut rng = SmallRng::seed_from_u64(rules.levels.salt);
        let next_ids = (0..5).map(|_| rng.random::<u64>() >> 1 & !(1 << 31)).collect();
        let (runs, ids, crashes, waiting, plain) = Default::default();
        let (log, is_labelled) = (Log::new(rules), true);
        Grower {
            rng,
            log,
            runs,
            second: 0,
            ids,
            crashes,
            is_labelled,
            keyed: 1.0,
            crashing: 0.0,
            is_ragged: false,
            waiting,
            plain,
            next_ids,
        }
    }

    /// One block in a random stream. `parent` is given a node's position, and all the nodes before it.
    pub fn append(
        &mut self,
        nodes: usize,
        mut parent: impl FnMut(usize, &[NodeId], &mut SmallRng) -> Option<NodeId>,
    ) -> Vec<NodeId> {
        let (rng, streams) = (&mut self.rng, self.next_ids.len());
        let next_id = &mut self.next_ids[rng.random_range(0..streams)];
        let mut batch = Batch { first_id: *next_id, parents: Vec::new(), payloads: Payloads::default() };
        *next_id += nodes as u64;
        for (position, id) in (batch.first_id..*next_id).enumerate() {
            let (parent, mut payload) = (parent(position, &self.ids, rng), Payloads::default());
            let key = rng
                .random_bool(self.keyed)
                .then(|| if id % 97 == 0 { format!("é{id}") } else { format!("{id:016x}") });
            let body =
                id.to_le_bytes().repeat(if rng.random_ratio(1, 300) { 500 } else { rng.random_range(0..3) });
            let mut kinds = ["log", "coverage", "log"][..rng.random_range(0..4)].to_vec();
            if rng.random_bool(self.crashing) {
                kinds.push("crash");
                self.crashes.push(id);
            }
            let time = rng.random::<bool>().then(|| rng.random());
            payload.push(key.as_deref(), kinds.iter().map(|kind| Event { kind, time, body: &body }));
            batch.parents.push(parent);
            batch.payloads.push_payload(payload.get(0));
            self.plain.insert(id, (parent, payload));
            self.ids.push(id);
        }
        self.log.append(&batch, self.second, self.is_labelled);
        self.waiting.push(batch.first_id..batch.end_id());
        (batch.first_id..batch.end_id()).collect()
    }

    /// A block in which each node is the parent of the next. Returns the last.
    pub fn rollout(&mut self, nodes: usize, from: Option<NodeId>) -> NodeId {
        self.append(nodes, |at, ids, _| if at == 0 { from } else { ids.last().copied() })[nodes - 1]
    }

    pub fn window(&mut self) {
        let mut taken = Vec::new();
        for ids in std::mem::take(&mut self.waiting) {
            let is_cut = self.is_ragged && self.rng.random_ratio(1, 5);
            let cut = if is_cut { self.rng.random_range(ids.clone()) } else { ids.end };
            taken.extend(Some(ids.start..cut).filter(|ids| !ids.is_empty()));
            self.waiting.extend(Some(cut..ids.end).filter(|ids| !ids.is_empty()));
        }
        self.runs.window(&self.log, &taken);
    }

    /// Ends a second with a window, and merges every four runs.
    pub fn tick(&mut self) {
        self.window();
        self.second += 1;
        self.merge(4, 1);
    }

    pub fn merge(&mut self, fan_in: usize, ahead: usize) {
        for (tier, copies) in [(0, Form::Rows), (1, Form::ColumnsAndKinds)] {
            if self.runs.tiers[tier].len() >= fan_in + ahead {
                // A cut at a cell, or just after it, is the likeliest to go wrong.
                let cut = |_| {
                    Cell(
                        self.log
                            .label(*self.ids.choose(&mut self.rng).unwrap())
                            .cell
                            .0
                            .wrapping_add(self.rng.random_range(0..2)),
                    )
                };
                let cuts = (0..self.second % 3).map(cut).sorted().collect_vec();
                self.runs.merge(tier, ahead, &cuts, copies, self.log.rules);
            }
        }
    }

    /// From the leaf upwards.
    pub fn walk(&self, leaf: NodeId) -> Vec<NodeId> {
        std::iter::successors(Some(leaf), |id| self.plain[id].0).collect()
    }

    /// Reads the path with nothing cached, and holds it against the record.
    pub fn ask(&self, leaf: NodeId) -> kit::query::Answer {
        let (answer, ids) =
            (kit::path(&self.log, &self.runs, leaf, 0, &mut Cache::default()), self.walk(leaf));
        let seed = self.log.rules.levels.salt;
        assert_eq!(answer.ids, ids, "seed {seed}");
        assert!(answer.payloads.iter().eq(ids.iter().map(|id| self.plain[id].1.get(0))), "seed {seed}");
        answer
    }

    /// Those of this path.
    pub fn loose_stays(&self, leaf: NodeId) -> impl Iterator<Item = Loose> {
        let is_entry = |&id: &NodeId| self.log.block(id).block.head.topology.is_entry(id);
        self.walk(leaf).into_iter().filter(is_entry).filter_map(|id| self.log.label(id).loose)
    }

    pub fn promotions(&self, leaf: NodeId) -> usize {
        self.loose_stays(leaf).filter(|&stay| stay != Loose::UnderLoose).count()
    }

    /// One second of a tree whose manner the seed decides: from one chain to a star, with few roots or many.
    pub fn grow_at_random(&mut self) {
        let mut manner = SmallRng::seed_from_u64(!self.log.rules.levels.salt);
        let chained = *[0.0, 0.5, 0.9, 0.99].choose(&mut manner).unwrap();
        let roots = *[0.0, 0.0, 0.01, 0.3].choose(&mut manner).unwrap();
        let reach = *[1, 8, 60, 400, usize::MAX].choose(&mut manner).unwrap();
        let fork = manner.random_range(0..4);
        for _ in 0..self.rng.random_range(0..8) {
            let nodes = self.rng.random_range(1..40);
            self.append(nodes, |at, ids, rng| {
                let back = match fork {
                    _ if at > 0 && rng.random_bool(chained) => 1,
                    _ if ids.is_empty() || rng.random_bool(roots) => return None,
                    // Interleaved lineages, and hubs.
                    0 => reach.min(50),
                    1 => ids.len() % reach + 1,
                    _ => rng.random_range(1..=reach.min(ids.len())),
                };
                Some(ids[ids.len().saturating_sub(back)])
            });
        }
    }
}

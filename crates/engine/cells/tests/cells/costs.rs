//! What is kept, what is dropped, and what a path then takes to read.

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rootline_engine_base::format::span::Form;
use rootline_engine_base::skiptree::Link;
use rootline_engine_cells::Rules;
use rootline_engine_cells::format::{RouteFence, Routes};
use rootline_engine_cells::label::Cell;

use crate::trees::{Grower, small_rules};

/// Each second, so many rollouts fork from the ends of the `best` of those that are up to `reach` seconds old.
fn search(tree: &mut Grower, seconds: usize, rollouts: usize, best: usize, reach: usize) -> Vec<u64> {
    let mut ends = vec![vec![tree.rollout(1, None)]];
    for _ in 0..seconds {
        let parents = ends.iter().tail(reach).flat_map(|ends| ends.iter().take(best)).copied().collect_vec();
        let rollout = |_| {
            let parent = parents.choose(&mut tree.rng).copied();
            tree.rollout(5, parent)
        };
        ends.push((0..rollouts).map(rollout).collect());
        tree.tick();
    }
    ends.pop().unwrap()
}

fn merged_nodes(tree: &Grower) -> u64 {
    let runs = tree.runs.tiers[1..].iter().flatten();
    runs.flat_map(|run| tree.runs.files_of(run)).map(|file| file.index.nodes()).sum()
}

#[test]
fn merges_drop_dead_ends_and_keep_the_paths_that_go_on() {
    for seed in 0..5 {
        let mut tree = Grower::new(small_rules(seed));
        let leaves = search(&mut tree, 41, 40, 40, 1);
        assert!(merged_nodes(&tree) < tree.ids.len() as u64 / 2);
        for leaf in leaves {
            let answer = tree.ask(leaf);
            assert_eq!(answer.blocks, 0, "seed {seed}");
            assert!(answer.rounds <= 4);
        }
    }
}

#[test]
fn a_cell_whose_forks_reach_far_back_keeps_more() {
    let mut tree = Grower::new(Rules { top_level: 60, ..small_rules(3) });
    let leaves = search(&mut tree, 41, 40, 40, 4);
    let blocks: usize = leaves.iter().map(|&leaf| tree.ask(leaf).blocks).sum();
    assert!(blocks < leaves.len(), "{blocks}");
}

#[test]
fn the_whole_path_to_a_crash_is_kept_also_where_crowds_are_split() {
    for (seed, crowd, giant_nodes) in itertools::iproduct!(0..4, [400, u32::MAX], [600, usize::MAX]) {
        let mut tree = Grower::new(Rules { crowd, giant_nodes, ..small_rules(seed) });
        tree.crashing = 0.003;
        search(&mut tree, 41, 40, 2, 1);
        assert!(tree.crashes.len() > 10 && merged_nodes(&tree) < tree.ids.len() as u64 / 2);
        for &crash in &tree.crashes {
            assert_eq!(tree.ask(crash).blocks, tree.loose_stays(crash).count(), "seed {seed}");
        }
    }
}

#[test]
fn a_giant_cell_is_merged_in_small_reads_and_keeps_its_trunk() {
    let rules =
        Rules { top_level: 30, giant_nodes: 3000, giant_tips: 20, whole_routes_bytes: 0, ..small_rules(5) };
    let (mut tree, mut tip) = (Grower::new(rules), None);
    for _ in 0..9 {
        tip = Some(tree.rollout(3, tip));
        tree.append(1000, |_, _, _| tip);
        tree.window();
    }
    let work = tree.runs.merge(0, 1, &[], Form::Rows, rules);
    assert_eq!((work.kept, tree.ask(tip.unwrap()).blocks), (8 * 3, 0));
    assert!(work.most_held < 3 * rules.read_bytes && work.read > 30 * rules.read_bytes);
}

/// Lineages from one root, each of which gains a block five times in each of nine windows. Returns their tips.
fn grow_side_by_side(tree: &mut Grower, lineages: usize, dead_ends: usize) -> Vec<u64> {
    let mut tips = vec![tree.rollout(1, None); lineages];
    for _ in 0..9 {
        for _ in 0..5 {
            tips.iter_mut().for_each(|tip| *tip = tree.rollout(3, Some(*tip)));
            tree.append(dead_ends + 1, |at, _, _| Some(tips[at % lineages]));
        }
        tree.window();
    }
    tree.is_ragged = false;
    tree.window();
    tips
}

#[test]
fn a_giant_cell_keeps_its_long_branches_however_many_they_are() {
    // Too many nodes to hold, and then too many branches for the sample.
    for (seed, (lineages, giant_tips)) in itertools::iproduct!(0..3, [(40, 1000), (100, 16)]) {
        let rules = Rules { top_level: 30, giant_nodes: 3000, giant_tips, ..small_rules(seed) };
        let mut tree = Grower::new(rules);
        let tips = grow_side_by_side(&mut tree, lineages, 0);
        tree.runs.merge(0, 2, &[], Form::Rows, rules);
        assert!(tips.iter().all(|&tip| tree.ask(tip).blocks == 0), "seed {seed}");
    }
}

#[test]
fn a_cell_that_does_not_fit_is_written_in_parts_and_loses_the_same_dead_ends() {
    let kept = |part_bytes: usize| {
        let rules = Rules { top_level: 30, part_bytes, file_bytes: part_bytes / 40, ..small_rules(5) };
        let mut tree = Grower::new(Rules { part_bytes: 1 << 30, ..rules });
        let tips = grow_side_by_side(&mut tree, 20, 3);
        tree.runs.tiers[0].pop();
        let work = tree.runs.merge(0, 1, &[], Form::Rows, rules);
        assert!(tips.iter().all(|&tip| tree.ask(tip).blocks == 0));
        (work.kept, tree.runs.tiers[1][0].files.len())
    };
    let ((of_whole, 1), (of_parts, 2..)) = (kept(1 << 30), kept(400_000)) else { panic!("it is not cut") };
    assert_eq!(of_whole, of_parts);
}

#[test]
fn the_routes_of_forks_in_lockstep_grow_no_faster_than_their_nodes() {
    for main_is_first in [true, false] {
        let mut tree = Grower::new(Rules { top_level: 60, route_page_bytes: 4096, ..small_rules(1) });
        let mut tips = vec![tree.rollout(1, None)];
        for _ in 0..200 {
            let parent =
                |at: usize| if main_is_first { at.saturating_sub(1) } else { at.min(tips.len() - 1) };
            tips = tree.append(tips.len() + 1, |at, _, _| Some(tips[parent(at)]));
        }
        tree.window();
        let file = tree.runs.files_of(&tree.runs.tiers[0][0]).exactly_one().ok().unwrap();
        let open = |fence: &RouteFence| Routes::open(&tree.runs.read(file.address(fence.extent))).unwrap();
        let routes = file.index.routes.iter().map(open).collect_vec();
        let legs = |&id| routes.iter().find_map(|routes| routes.to(id)).unwrap().pages.len();
        assert!(tips.iter().map(legs).max() <= Some(3));
    }
}

/// A known issue: only the paths to the newest nodes are kept.
#[test]
#[should_panic(expected = "is read from its blocks")]
fn a_giant_cell_keeps_a_long_branch_that_has_ended() {
    let rules = Rules { top_level: 30, giant_nodes: 3000, giant_tips: 20, ..small_rules(5) };
    let mut tree = Grower::new(rules);
    let mut trunk = tree.rollout(1, None);
    let mut branch = trunk;
    for window in 0..9 {
        for _ in 0..if window < 4 { 10 } else { 0 } {
            branch = tree.rollout(3, Some(branch));
        }
        trunk = tree.rollout(3, Some(trunk));
        tree.append(1000, |_, _, _| Some(trunk));
        tree.window();
    }
    tree.runs.merge(0, 1, &[], Form::Rows, rules);
    let blocks = tree.ask(branch).blocks;
    assert!(blocks <= rules.dead_end_blocks.into(), "the branch is read from its blocks: {blocks}");
}

#[test]
fn a_giant_cell_keeps_paths_that_go_back_and_forth_between_its_runs() {
    for seed in 0..10 {
        let rules = Rules { top_level: 30, giant_nodes: 3000, giant_tips: 200, ..small_rules(seed) };
        let mut tree = Grower::new(rules);
        tree.is_ragged = true;
        let tips = grow_side_by_side(&mut tree, 3, 200);
        let work = tree.runs.merge(0, 2, &[], Form::Rows, rules);
        assert!((250..600).contains(&work.kept), "seed {seed}: {}", work.kept);
        assert!(tips.iter().all(|&tip| tree.ask(tip).blocks == 0), "seed {seed}");
    }
}

#[test]
fn a_lineage_that_pauses_stays_whole_and_ends_up_in_copies() {
    let (mut tree, mut tips) = (Grower::new(Rules { top_level: 60, ..small_rules(2) }), [None; 2]);
    for second in 0..60 {
        tips[0] = Some(tree.rollout(3, tips[0]));
        if second % 11 < 2 {
            tips[1] = Some(tree.rollout(3, tips[1]));
        }
        tree.tick();
    }
    let [busy, sleeper] = tips.map(|tip| tree.ask(tip.unwrap()));
    assert_eq!((busy.blocks, sleeper.blocks, busy.copied), (0, 0, 3 * 48));
}

#[test]
fn forks_from_old_nodes_are_neither_read_nor_stored() {
    let mut tree = Grower::new(Rules { stale_seconds: 5, ..small_rules(4) });
    let trunk = tree.append(500, |_, ids, _| ids.last().copied());
    tree.tick();
    tree.second = 6;
    let leaves =
        tree.append(600, |at, ids, rng| if at % 6 == 0 { trunk.choose(rng) } else { ids.last() }.copied());
    let work = tree.runs.window(&tree.log, &tree.waiting);
    assert_eq!((work.kept, work.read), (0, tree.log.block(leaves[0]).block.head_frame.len()));
    assert_eq!(tree.ask(leaves[599]).blocks, 1);
}

#[test]
fn the_jobs_name_the_top_of_each_cell_that_grows() {
    let rules = Rules { top_level: 5, long_chain: 1, crowd: 0, ..small_rules(6) };
    let (mut tree, mut tip) = (Grower::new(rules), None);
    for _ in 0..40 {
        tip = Some(tree.rollout(9, tip));
        tree.tick();
    }
    let path = tree.ids.iter().zip(0..).map(|(&id, depth)| Link { depth, id }).tuple_windows();
    let tops = path.filter(|(top, child): &(Link, Link)| {
        let label = tree.log.label(child.id);
        label.loose.is_none() && label.cell == Cell::under(top.id)
    });
    let tops = tops.map(|(top, _)| top).collect_vec();
    assert!(tops.len() > 10 && tops.iter().eq(&tree.runs.tops));
}

#[test]
fn a_side_branch_that_has_ended_loses_only_its_last_blocks() {
    let mut tree = Grower::new(Rules { top_level: 60, dead_end_blocks: 3, ..small_rules(7) });
    let mut trunk = tree.rollout(2, None);
    // Each goes on from the middle of the one before, so that it is never a part of the same run of ids.
    let side = (0..10).fold(trunk, |tip, _| tree.rollout(2, Some(tip)) - 1);
    for _ in 0..5 {
        trunk = tree.rollout(2, Some(trunk));
        tree.tick();
    }
    assert_eq!(tree.ask(side).blocks, 3);
}

//! Cells and promotions.

use itertools::Itertools;
use rootline_engine_cells::Rules;
use rootline_engine_cells::label::{Cell, Crowds, Entry, Label, Loose, Parent};

use crate::trees::{Grower, small_rules};

#[test]
fn without_promotions_a_cell_is_that_of_the_nearest_high_ancestor_with_labels_or_without() {
    for seed in 0..40 {
        let rules = Rules { top_level: 2 + seed as u32 % 5, ..small_rules(seed) };
        let mut tree = Grower::new(rules);
        for second in 0..12 {
            tree.is_labelled = second >= seed % 12;
            tree.grow_at_random();
        }
        for &id in &tree.ids {
            let top = tree.walk(id).into_iter().skip(1).find(|&id| rules.levels.of(id) >= rules.top_level);
            assert_eq!(tree.log.label(id).cell, top.map_or(Cell::default(), Cell::under), "seed {seed}");
        }
    }
}

#[test]
fn lineages_that_start_in_a_crowd_get_cells_of_their_own() {
    let mut tree = Grower::new(Rules { crowd: 200, top_level: 60, ..small_rules(0) });
    let mut tips = vec![tree.rollout(1, None); 200];
    for second in 0..6 {
        tree.second = second;
        tips = tree.append(tips.len(), |at, _, _| Some(tips[at]));
    }
    assert!(tips.iter().map(|&tip| tree.log.label(tip).cell).all_unique());
    assert!(tips.iter().all(|&tip| tree.promotions(tip) == 1));
}

#[test]
fn fast_lineages_are_a_crowd_only_if_they_are_many() {
    for (lineages, is_crowd) in [(3, false), (30, true)] {
        let mut tree = Grower::new(Rules { crowd: 500, narrow_width: 40, top_level: 60, ..small_rules(0) });
        let mut tips = vec![tree.rollout(1, None); lineages];
        for step in 0..200 {
            tree.second = step / 50;
            tips = tree.append(tips.len(), |at, _, _| Some(tips[at]));
        }
        assert_eq!(tips.iter().any(|&tip| tree.promotions(tip) > 0), is_crowd);
    }
}

#[test]
fn a_path_is_promoted_only_as_often_as_it_can_pay() {
    let rules = Rules { crowd: 0, ..small_rules(0) };
    let (mut tree, mut tip) = (Grower::new(rules), None);
    for _ in 0..320 {
        tip = Some(tree.rollout(2, tip));
    }
    assert_eq!(tree.promotions(tip.unwrap()) as u32, rules.saved_promotions + 638 / rules.promotion_nodes);
}

#[test]
fn a_slow_path_is_promoted_only_at_first_and_can_still_leave_a_crowd() {
    let rules = Rules { stale_seconds: 1, crowd: 1000, ..small_rules(0) };
    let (mut tree, mut tip) = (Grower::new(rules), None);
    for step in 0..320 {
        tree.second = 2 * step;
        tip = Some(tree.rollout(2, tip));
    }
    assert_eq!(tree.promotions(tip.unwrap()), 3);
    let crowd = tree.append(200, |_, _, _| tip);
    assert_eq!(tree.promotions(crowd[199]), 4);
}

#[test]
fn blocks_that_are_joined_keep_their_labels() {
    let (mut joins, rules) = (0, Rules { crowd: 60, top_level: 4, ..small_rules(0) });
    for seed in 0..20 {
        let rules = Rules { levels: small_rules(seed).levels, ..rules };
        let mut tree = Grower::new(rules);
        (0..10).for_each(|_| tree.grow_at_random());
        let pairs = tree.log.blocks.values().tuple_windows();
        for (first, next) in
            pairs.filter(|(first, next)| first.block.head.ids().end == next.block.head.ids().start)
        {
            let (mut topology, mut labels) = (first.block.head.topology.clone(), first.labels.clone());
            labels.extend(topology.len() as u32, &next.labels);
            topology.extend(&next.block.head.topology).unwrap();
            assert!(topology.ids().all(|id| labels.of(id, &topology, &rules) == Some(tree.log.label(id))));
            joins += 1;
        }
    }
    assert!(joins > 100);
}

#[test]
fn a_loose_rollout_stays_loose_past_the_end_of_one_batch_only() {
    let rules = Rules { stale_seconds: 1, ..small_rules(0) };
    let (crowds, mut parent) =
        (Crowds::default(), Parent { id: 1, depth: 0, label: Label::default(), second: 0 });
    let kinds = [50, 51, 52].map(|id| {
        let label = crowds.enter(Entry { id, parent: Some(parent), nodes: 1, second: 9 }, &rules);
        parent = Parent { id, depth: parent.depth + 1, label, second: 9 };
        label.loose
    });
    assert_eq!(kinds, [Some(Loose::UnderRecent), Some(Loose::UnderLoose), None]);
    assert_eq!(parent.label.cell, Cell::under(51));
}

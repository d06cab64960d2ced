//! Whatever the tree, the rules and the damage, a path is right.

use std::collections::VecDeque;

use bytes::Bytes;
use itertools::Itertools;
use rand::Rng;
use rand::seq::IndexedRandom;
use rootline_engine_base::base::wire::frame;
use rootline_engine_base::format::block::Block;
use rootline_engine_base::format::span::Form;
use rootline_engine_base::skiptree::{Ancestry, Topology};
use rootline_engine_cells::Rules;
use rootline_engine_cells::build::{Failure, Merge, Plan, Window};
use rootline_engine_cells::format::{Index, Page, Routes, Written};
use rootline_engine_cells::label::{Cell, Labels};
use rootline_protocol::Payloads;

use crate::trees::{Grower, small_rules};

fn varied(seed: u64) -> Grower {
    let mut tree = Grower::new(small_rules(seed));
    let rng = &mut tree.rng;
    tree.log.rules = Rules {
        top_level: rng.random_range(2..12),
        crowd: *[0, 60, 300, u32::MAX].choose(rng).unwrap(),
        old_seconds: 5,
        stale_seconds: *[1, 8, u64::MAX].choose(rng).unwrap(),
        whole_routes_bytes: *[0, u32::MAX].choose(rng).unwrap(),
        dead_end_blocks: rng.random_range(1..8),
        giant_nodes: *[10, 200, usize::MAX].choose(rng).unwrap(),
        giant_tips: rng.random_range(1..30),
        read_bytes: *[1, 4000, 1 << 20].choose(rng).unwrap(),
        part_bytes: *[400_000, 1 << 30].choose(rng).unwrap(),
        file_bytes: *[1000, 20_000, 1 << 30].choose(rng).unwrap(),
        ..tree.log.rules
    };
    (tree.keyed, tree.crashing) = (*[0.0, 0.02, 1.0].choose(rng).unwrap(), 0.01);
    tree.is_ragged = true;
    tree.rollout(1, None);
    tree
}

#[test]
fn every_path_is_that_of_a_plain_walk() {
    for seed in 0..150 {
        let mut tree = varied(seed);
        let (fan_in, ahead, labelled_from) = (2 + seed as usize % 3, seed as usize / 3 % 3, seed % 5 * 4);
        for second in 0..30 {
            (tree.second, tree.is_labelled) = (second, second >= labelled_from);
            tree.grow_at_random();
            tree.window();
            tree.merge(fan_in, ahead);
            if tree.rng.random_ratio(1, 20) {
                tree.runs.tiers[0].pop();
            }
            let leaf = *tree.ids.choose(&mut tree.rng).unwrap();
            tree.ask(leaf);
        }
    }
}

/// This shows that the files hold the paths, and that a climb finds them there.
#[test]
fn merges_that_drop_nothing_leave_only_loose_stays_to_the_blocks() {
    for seed in 0..60 {
        let mut tree = varied(seed);
        tree.log.rules =
            Rules { dead_end_blocks: 0, giant_nodes: usize::MAX, part_bytes: 1 << 30, ..tree.log.rules };
        for _ in 0..25 {
            tree.grow_at_random();
            tree.tick();
        }
        tree.is_ragged = false;
        tree.window();
        let sorted = tree.ids.iter().filter(|&&id| tree.log.label(id).loose.is_none()).count();
        assert_eq!(
            tree.runs.files.values().map(|file| file.0.nodes()).sum::<u64>(),
            sorted as u64,
            "seed {seed}"
        );
        for &leaf in tree.ids.iter().step_by(101) {
            assert_eq!(tree.ask(leaf).blocks, tree.loose_stays(leaf).count(), "seed {seed}");
        }
    }
}

#[test]
fn a_window_passes_over_the_gaps_of_a_pruned_block() {
    let (rules, mut topology, mut payloads) =
        (small_rules(0), Topology::starting_at(10), Payloads::default());
    topology.push_entry(&Ancestry::default());
    topology.push_gap(2);
    topology.push_child(10);
    [Some("root"), None, None, Some("leaf")].into_iter().for_each(|key| payloads.push(key, []));
    let labels = Labels::from_towers(&topology, &rules, |_| None).unwrap();
    let block = Block::encode(topology, &[None, None, None, Some(10)], &payloads, 0..4);
    let (mut window, topology) = (Window::new(rules), &block.head.topology);
    assert_eq!(window.add((topology, &labels, &block.body_frame[1..]), 0..4, |_| false), None);
    window.add((topology, &labels, &block.body_frame), 0..4, |_| false).unwrap();
    let Written { bytes, index, .. } = Window::divide(vec![window], 1)[0].next_file(usize::MAX / 2);
    let page = Page::open(&index.pages[0].extent.within(&bytes, 0).unwrap()).unwrap();
    assert_eq!(page.outline.ids, [10, 13]);
    assert_eq!(page.payloads().unwrap().get(1).key(), Some("leaf"));
}

fn bushy() -> Grower {
    let mut tree = Grower::new(small_rules(1));
    let mut tip = None;
    for _ in 0..22 {
        tip = Some(tree.rollout(9, tip));
        tree.append(50, |_, _, _| tip);
        tree.tick();
    }
    tree
}

#[test]
fn a_merge_names_the_page_that_is_damaged() {
    let mut tree = bushy();
    tree.rollout(1, None);
    let runs = tree.runs.tiers[0].iter().map(|run| tree.runs.files_of(run).collect()).collect();
    let plan =
        Plan { runs, ahead: 0, cells: Cell(0)..=Cell(u32::MAX), partly_seen: [].into(), copies: Form::Rows };
    for giant_nodes in [0, usize::MAX] {
        let rules = Rules { giant_nodes, ..tree.log.rules };
        assert_eq!(plan.has_giant(&rules), giant_nodes == 0);
        let (mut merge, mut pages) = (Merge::new(&plan, rules), VecDeque::new());
        merge.advance(&mut pages).unwrap();
        let addresses = merge.wants(0).concat();
        pages.extend(addresses.iter().map(|&address| (address, tree.runs.read(address))));
        pages[1].1 = pages[1].1.slice(1..);
        assert_eq!(merge.advance(&mut pages).err(), Some(Failure::Damaged(addresses[1])));
    }
}

#[test]
fn a_copy_is_not_moved_unless_all_its_frames_are_sound() {
    let tree = bushy();
    let (index, bytes) = &tree.runs.files[&tree.runs.tiers[2][0].files[0]];
    let fence = index.pages.iter().find(|fence| fence.copy.is_some()).unwrap();
    let sound = fence.whole().within(bytes, 0).unwrap();
    assert!(Page::open_whole(fence, &sound).unwrap().payloads().is_some());
    for at in (0..sound.len()).step_by(7) {
        let mut changed = sound.to_vec();
        changed[at] ^= 1;
        assert!(Page::open_whole(fence, &changed.into()).is_none());
    }
}

#[test]
fn a_changed_byte_is_noticed_and_under_a_new_checksum_causes_no_panic() {
    let tree = bushy();
    let opens = |frame: &Bytes| {
        let page = Page::open(frame).inspect(|page| _ = page.payloads());
        let routes = Routes::open(frame).inspect(|routes| tree.ids.iter().for_each(|&id| _ = routes.to(id)));
        page.is_some() || routes.is_some() || Index::decode(frame).is_some()
    };
    for run in tree.runs.tiers.iter().map(|tier| &tier[0]) {
        let (index, bytes) = &tree.runs.files[&run.files[0]];
        let extents = index
            .pages
            .iter()
            .take(2)
            .map(|page| page.extent)
            .chain(index.routes.first().map(|routes| routes.extent));
        for sound in extents.map(|extent| extent.within(bytes, 0).unwrap()).chain([index.encode().into()]) {
            assert!(opens(&sound));
            for (at, change) in (0..sound.len()).cartesian_product([1, 0x80]) {
                let mut changed = sound.to_vec();
                changed[at] ^= change;
                assert!(!opens(&changed.clone().into()));
                changed.truncate(sound.len() - 4);
                opens(&frame(changed).into());
            }
        }
    }
}

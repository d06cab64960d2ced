use std::collections::HashMap;

use clap::ValueEnum;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::*;

impl Tree {
    /// A tree whose streams have made-up ids, with a live segment of 20 writers.
    pub(crate) fn example(shape: Shape, nodes: u64, depth: u64, writer_changes: u64) -> Tree {
        let mut first_ids = (1..).map(|stream: u64| stream << 32);
        let mut tree = Tree::plan(Spec {
            shape,
            seed: 7,
            nodes,
            depth,
            writer_changes,
            crash_every: 100_003,
            keys: false,
            large_nodes: false,
        });
        for segment in &mut tree.segments {
            segment.first_ids = first_ids.by_ref().take(segment.grid.streams as usize).collect();
        }
        tree.with_live(live_grid(shape, 20, 94.0), first_ids.take(20).collect())
    }
}

/// Writes every node as a load would, and returns each one's depth. Panics if a parent is neither earlier in
/// the same stream nor from an epoch (when live, two generations, but for relayed shapes) before.
fn grow(tree: &Tree) -> HashMap<NodeId, u64> {
    let (mut depths, mut written_in) = (HashMap::new(), HashMap::new());
    for (index, segment) in tree.segments.iter().enumerate() {
        let live_lag = if tree.spec.shape.is_relayed() { 1 } else { 2 };
        let (epochs, lag) =
            if segment.stage == Stage::Live { (9, live_lag) } else { (segment.grid.epochs(), 1) };
        for (epoch, lane) in
            (0..epochs).flat_map(|epoch| (0..segment.grid.lanes).map(move |lane| (epoch, lane)))
        {
            let (stream, sequences) = segment.grid.turn_of(epoch, lane);
            let (batch, needs) = tree.batch(&Slice { segment: index, stream, sequences });
            for (id, parent) in (batch.first_id..).zip(batch.parents) {
                if let Some(parent) = parent.filter(|parent| parent >> 32 != id >> 32) {
                    let (its_segment, its_stream, its_epoch) = written_in[&parent];
                    let is_needed =
                        |&(stream, end): &(usize, u64)| stream == its_stream && parent % (1 << 32) < end;
                    assert!(its_segment < index || its_epoch + lag <= epoch && needs.iter().any(is_needed));
                }
                assert_eq!(depths.insert(id, parent.map_or(0, |parent| depths[&parent] + 1)), None);
                written_in.insert(id, (index, stream, epoch));
            }
        }
    }
    depths
}

#[test]
fn every_shape_can_be_written_in_order_and_has_deep_leaves() {
    for &shape in Shape::value_variants() {
        let tree = Tree::example(shape, 400_000, 2000, 20);
        let depths = grow(&tree);
        assert!(tree.loaded_nodes() >= 400_000 && depths.len() as u64 > tree.loaded_nodes(), "{shape:?}");
        assert!(depths[&tree.id(tree.deepest())] >= 2000, "{shape:?}");
        let mut rng = SmallRng::seed_from_u64(1);
        for leaf in (0..50).map(|_| tree.deep_leaf(&mut rng)) {
            let depth = tree.spread(leaf).depth;
            assert_eq!(depth, depths[&tree.id(leaf)], "{shape:?}");
            assert!(depth > 1200, "{shape:?}: {depth}");
        }
    }
}

#[test]
fn full_size_paths_change_writer_often_and_touch_many_blocks() {
    let least = [
        (Shape::Search, 4000, 22_000),
        (Shape::Comb, 4000, 24_000),
        (Shape::Islands, 4000, 13_000),
        (Shape::Scatter, 3900, 280_000),
        (Shape::OldForks, 3900, 4000),
        (Shape::Backtracking, 240, 3000),
        (Shape::Wide, 3900, 4000),
        (Shape::Rerun, 3900, 4000),
        (Shape::Hubs, 4000, 22_000),
    ];
    for nodes in [300_000_000, 30_000_000_000] {
        for (shape, writer_changes, blocks) in least {
            let tree = Tree::example(shape, nodes, 400_000, 4000);
            let spread = tree.spread(tree.deepest());
            assert!((nodes..nodes + nodes / 12).contains(&tree.loaded_nodes()), "{shape:?}");
            assert!((400_000..410_000).contains(&spread.depth), "{shape:?}: {}", spread.depth);
            assert!(spread.writer_changes >= writer_changes, "{shape:?}: {}", spread.writer_changes);
            assert!(spread.blocks >= blocks, "{shape:?}: {}", spread.blocks);
        }
    }
}

#[test]
fn a_hub_has_a_million_children() {
    let tree = Tree::example(Shape::Wide, 1_500_000, 100, 10);
    let hub = tree.parent(tree.at_index(1, 0));
    let children = (0..1_500_000).filter(|&index| tree.parent(tree.at_index(1, index)) == hub);
    assert_eq!(children.count(), 1_000_000);
}

/// The nodes of these generations of the live segment.
fn live_nodes(tree: &Tree, generations: Range<u64>) -> impl Iterator<Item = Node> {
    let segment = tree.segments.len() - 1;
    let each = tree.segments[segment].grid.lanes * tree.segments[segment].grid.width;
    (generations.start * each..generations.end * each).map(move |index| tree.at_index(segment, index))
}

fn children(tree: &Tree, nodes: impl Iterator<Item = Node>) -> HashMap<Node, u64> {
    let mut children = HashMap::new();
    nodes.filter_map(|node| tree.parent(node)).for_each(|parent| *children.entry(parent).or_default() += 1);
    children
}

#[test]
fn lineages_neither_fork_nor_end() {
    for shape in [Shape::Shuffle, Shape::Sleepers] {
        let tree = Tree::example(shape, 400_000, 4096, 20);
        let children = children(&tree, live_nodes(&tree, 0..60));
        assert!(live_nodes(&tree, 0..30).all(|node| children.get(&node) == Some(&1)), "{shape:?}");
    }
}

#[test]
fn shuffled_lineages_change_writer_after_uneven_stays() {
    let tree = Tree::example(Shape::Shuffle, 400_000, 2000, 20);
    let leaf = live_nodes(&tree, 2000..2001).next().unwrap();
    let path: Vec<_> = tree.ancestry(leaf).take_while(|node| node.segment == leaf.segment).collect();
    let stays: HashSet<_> = path.chunk_by(|a, b| a.place.lane == b.place.lane).map(<[_]>::len).collect();
    let lanes: HashSet<_> = path.iter().map(|node| node.place.lane).collect();
    assert!((2700..3300).contains(&path.len()) && stays.len() >= 8 && lanes.len() == 20, "{stays:?}");
}

#[test]
fn reruns_start_again_from_the_snapshot_and_fork_nowhere_else() {
    let tree = Tree::example(Shape::Rerun, 400_000, 2000, 20);
    let mut children = children(&tree, live_nodes(&tree, 10..110));
    assert!((250..400).contains(&children.remove(&tree.trunk_end()).unwrap()));
    assert!(children.values().all(|&count| count == 1));
}

#[test]
fn each_doubling_of_a_pause_is_half_as_common() {
    let tree = Tree::example(Shape::Sleepers, 400_000, 400_000, 20);
    let pause = |node: Node| node.place.generation - tree.parent(node).unwrap().place.generation;
    let pauses: Vec<_> = live_nodes(&tree, 1024..1536).map(pause).filter(|&pause| pause > 0).collect();
    for length in [2, 16, 128, 512] {
        assert_eq!(pauses.iter().filter(|&&pause| pause == length).count(), pauses.len() / length as usize);
    }
    assert_eq!(pauses.iter().max(), Some(&1024));
}

#[test]
fn a_lasting_node_comes_after_a_dead_rollout_of_its_sibling() {
    let tree = Tree::example(Shape::Late, 400_000, 2000, 20);
    let children = children(&tree, live_nodes(&tree, 0..20));
    for node in live_nodes(&tree, 0..18) {
        let expected = match node.place.offset % 60 {
            58 => None,
            59 => Some(&2),
            _ => Some(&1),
        };
        assert_eq!(children.get(&node), expected);
    }
}

#[test]
fn slow_rollouts_fork_from_parents_of_every_age_up_to_a_minute() {
    let tree = Tree::example(Shape::Slow, 400_000, 2000, 20);
    let age = |node: Node| node.place.generation - tree.parent(node).unwrap().place.generation;
    let ages: HashSet<_> = live_nodes(&tree, 100..130).map(age).filter(|&age| age > 0).collect();
    assert_eq!(ages, (2..96).collect());
}

#[test]
fn all_paths_pass_through_one_writer_in_best_and_beam() {
    let parents_lanes = |shape, generations| -> HashSet<_> {
        let tree = Tree::example(shape, 400_000, 2000, 20);
        let pairs = live_nodes(&tree, generations).map(|node| (node.place, tree.parent(node).unwrap().place));
        pairs
            .filter(|(node, parent)| node.generation != parent.generation)
            .map(|(_, parent)| parent.lane)
            .collect()
    };
    assert_eq!(parents_lanes(Shape::Best, 2..20), [0].into());
    assert_eq!(parents_lanes(Shape::Beam, 64..65), [0].into());
    assert_eq!(parents_lanes(Shape::Beam, 65..66).len(), 20);
}

#[test]
fn hubs_and_their_events_are_very_uneven() {
    let tree = Tree::example(Shape::Hubs, 400_000, 2000, 20);
    let nodes: Vec<_> = live_nodes(&tree, 2..300).collect();
    let children = children(&tree, nodes.iter().copied());
    let sizes: HashSet<_> = children.values().map(|count| count.ilog10()).collect();
    assert!(sizes.len() >= 5, "{sizes:?}");
    let payloads = tree.payloads(&nodes, Kinds::All);
    let bodies = || payloads.iter().flat_map(|payload| payload.events()).map(|event| event.body.len());
    assert_eq!(bodies().max(), Some(1 << 20));
    let mean = bodies().sum::<usize>() as f64 / nodes.len() as f64;
    assert!((mean / Shape::Hubs.mean_body_bytes() - 1.0).abs() < 0.15, "{mean}");
}

#[test]
fn events_have_the_stated_size_mix_and_entropy() {
    let tree = Tree::example(Shape::Search, 400_000, 2000, 20);
    let nodes: Vec<_> = (0..400_000).map(|index| tree.at_index(0, index)).collect();
    let payloads = tree.payloads(&nodes, Kinds::All);
    let events = || payloads.iter().flat_map(|payload| payload.events());
    let bodies: Vec<u8> = events().flat_map(|event| event.body).copied().collect();
    let mean = bodies.len() as f64 / 400_000.0;
    assert!((mean - Shape::Search.mean_body_bytes()).abs() < 0.3 && (66.5..68.5).contains(&mean), "{mean}");
    assert!((3700..4300).contains(&events().filter(|event| event.kind == "fault").count()));
    assert_eq!(events().filter(|event| event.kind == "crash").count(), 4);
    assert_eq!(payloads.iter().filter_map(|payload| payload.key()).count(), 40);
    let packed = zstd::bulk::compress(&bodies, 1).unwrap().len();
    assert!(bodies.len() < 4 * packed, "{} to {packed}", bodies.len());
}

#[test]
fn with_keys_every_node_has_32_hex_digits_of_its_own() {
    let mut tree = Tree::example(Shape::Search, 20_000, 100, 2);
    tree.spec.keys = true;
    let nodes = [0, 1].into_iter().flat_map(|segment| (0..10_000).map(move |index| (segment, index)));
    let nodes = Vec::from_iter(nodes.map(|(segment, index)| tree.at_index(segment, index)));
    let payloads = tree.payloads(&nodes, Kinds::Rare);
    let keys: HashSet<_> = payloads.iter().filter_map(|payload| payload.key()).collect();
    assert_eq!(keys.len(), nodes.len());
    assert!(keys.iter().all(|key| key.len() == 32 && key.bytes().all(|digit| digit.is_ascii_hexdigit())));
    for (all, few) in payloads.iter().zip(tree.payloads(&nodes, Kinds::RareWithTheirKeys).iter()) {
        assert_eq!(few, if all.events().next().is_some() { all } else { Default::default() });
    }
}

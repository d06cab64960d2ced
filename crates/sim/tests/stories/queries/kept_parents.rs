//! Unions of paths in which each node's parent is its nearest ancestor in the reply.

use rootline_protocol::{Format, Leaves, PathQuery, PathsQuery};
use rootline_sim::workload::{fall_silent, inputs};

use crate::kit::*;

#[test]
fn kept_parents_link_the_paths_of_a_union_however_those_are_narrowed() {
    story(|world| async move {
        let (cluster, tree) = scene(&world, [1, 1, 1]).await;
        let mut pen = Pen::start(&tree, 300).await;
        let any_node = || world.dice.pick(tree.model.lock().saved());
        for _ in 0..10 {
            pen.tip = Some(any_node());
            pen.write(40).await;
        }
        for _before_and_after_the_levels_are_built in 0..2 {
            for _ in 0..40 {
                let path = PathQuery {
                    kept_parents: true,
                    matching_only: true,
                    last: world.dice.maybe(0.7, || world.dice.roll(1..20)),
                    ..inputs::path_query(&world.dice, 300)
                };
                let leaves = Leaves::Ids((0..world.dice.roll(1..12)).map(|_| any_node()).collect());
                tree.paths(&PathsQuery { leaves, path }, Format::Json).await.unwrap();
            }
            fall_silent(&cluster).await;
        }
    });
}

//! Asks the questions across a tree while it grows, and follows it from start to end.

use std::sync::Arc;

use rootline_protocol::{
    CountsQuery, EventFilter, Format, GroupBy, Leaves, OutcomesQuery, PathsQuery, Result,
};
use rootline_protocol::{NodeId, SearchQuery};

use super::reader::pick_node;
use super::{Stage, inputs};
use crate::Tree;
use crate::client::Follower;

const QUESTIONS: u32 = 6;

pub(super) async fn survey(stage: Arc<Stage>) {
    let (world, main) = (&stage.cluster.world, stage.trees.lock()[0].clone());
    let follow = async {
        let filter = world.dice.maybe(0.3, || inputs::filter(&world.dice)).unwrap_or_default();
        let mut follower =
            Follower { query: SearchQuery { filter, ..SearchQuery::default() }, ..Follower::default() };
        while stage.goes_on(stage.plan.think_ms).await {
            let _may_meet_damage = main.follow(&mut follower).await;
        }
    };
    let ask = async {
        while stage.goes_on(stage.plan.think_ms).await {
            let tree = world.dice.pick(&stage.live_trees());
            let _may_be_refused = ask(&tree, world.dice.roll(0..QUESTIONS), &|| pick_node(&tree)).await;
        }
    };
    tokio::join!(biased; follow, ask);
}

/// Each once, about saved nodes. No fault may be in force.
pub async fn ask_every_question(tree: &Tree) {
    if tree.model.lock().saved().is_empty() {
        return;
    }
    for question in 0..QUESTIONS {
        ask(tree, question, &|| tree.dice().pick(tree.model.lock().saved())).await.expect("an answer");
    }
}

async fn ask(tree: &Tree, question: u32, node: &(impl Fn() -> NodeId + Sync)) -> Result<()> {
    let dice = tree.dice();
    // Few nodes have large subtrees, but a node's ancestors mostly do.
    let inner_node = || {
        let (id, model) = (node(), tree.model.lock());
        model.node(id).map_or(id, |_| dice.pick(&model.lineage(id)))
    };
    let (filter, selection) = (inputs::filter(dice), inputs::selection(dice, inner_node));
    let format = dice.pick(&[Format::Json, Format::Arrow]);
    let whole_kinds = tree.model.lock().whole_kinds.clone().filter(|_| matches!(question, 2 | 3));
    let filter = EventFilter { kinds: whole_kinds.clone().or(filter.kinds), ..filter };
    match question {
        _ if whole_kinds.is_some_and(|kinds| kinds.is_empty()) => Ok(()),
        0 => {
            let query =
                SearchQuery { filter, selection, limit: dice.pick(&[15, 1000]), ..SearchQuery::default() };
            tree.follow(&mut Follower { query, ..Follower::default() }).await
        }
        1 => tree.children(inner_node(), &filter, dice.pick(&[1, 3, 100])).await.map(drop),
        2 => {
            let (group_by, limit) = (dice.pick(&[GroupBy::Kind, GroupBy::Body]), dice.maybe(0.2, || 3));
            tree.counts(&CountsQuery { filter, selection, group_by, limit }).await.map(drop)
        }
        3 => {
            let kinds = filter.kinds.clone().or(EventFilter::of_kinds(["crash", "log"]).kinds);
            let filter = EventFilter { kinds, ..filter };
            tree.outcomes(node(), &OutcomesQuery { filter, selection, ..OutcomesQuery::default() })
                .await
                .map(drop)
        }
        4 => {
            let ids = Vec::from_iter((0..dice.pick(&[0, 2, 3, 12])).map(|_| node()));
            let (depth, keys) = {
                let model = tree.model.lock();
                let saved =
                    || ids.iter().filter(|&&id| model.was_saved(id, model.now())).map(|&id| &model[id]);
                let keys = saved().filter_map(|node| node.payload.get(0).key().map(str::to_owned));
                (saved().map(|node| node.depth).max().unwrap_or(0), Vec::from_iter(keys))
            };
            let leaves =
                if keys.is_empty() || dice.chance(0.7) { Leaves::Ids(ids) } else { Leaves::Keys(keys) };
            tree.paths(&PathsQuery { leaves, path: inputs::path_query(dice, depth) }, format).await
        }
        _ => tree.export(selection.under, dice.maybe(0.6, || dice.delay(500)), format).await.map(drop),
    }
}

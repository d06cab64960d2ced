//! Asks for a tree's bugs while it grows, and now and then loses or damages the table that has their counts.

use std::sync::Arc;

use rootline_protocol::{BugsQuery, CountsQuery, EventFilter, Result, Rules, Selection};

use super::{Stage, inputs};
use crate::Tree;
use crate::layout::Object;

const KINDS: [&[&str]; 3] = [&["crash"], &["log"], &["fault", "metric", inputs::TYPO]];

pub(super) async fn triage(stage: Arc<Stage>) {
    let (world, dice) = (&stage.cluster.world, &stage.cluster.world.dice);
    while stage.goes_on(stage.plan.think_ms / 2).await {
        let tree = dice.pick(&stage.live_trees());
        let _may_meet_damage = ask(&tree, dice.pick(&KINDS)).await;
        for table in world.stored(Object::BugTable).iter().filter(|_| dice.chance(0.1)) {
            match dice.chance(0.5) {
                true => world.store.bucket.lock().delete(table),
                false => world.store.bucket.lock().damage(table, |bytes| bytes.truncate(bytes.len() / 2)),
            }
        }
    }
}

/// No fault may be in force.
pub(super) async fn ask_for_all(tree: &Tree) {
    for kinds in KINDS {
        let is_whole =
            |kind: &str| tree.model.lock().whole_kinds.as_ref().is_none_or(|whole| whole.contains(kind));
        if kinds.iter().all(|&kind| kind == "crash" || is_whole(kind)) {
            ask(tree, kinds).await.expect("the bugs");
        }
    }
}

async fn ask(tree: &Tree, kinds: &[&str]) -> Result<()> {
    let kinds = kinds.iter().map(|&kind| kind.to_owned()).collect();
    let bugs = tree.bugs(&BugsQuery { kinds, ..BugsQuery::default() }).await?;
    let signature = Some(bugs.bugs.first().map_or(Rules::default().signature(b""), |bug| bug.signature));
    let selection = Selection { signature, under: None, ..inputs::selection(tree.dice(), || 0) };
    let filter = inputs::filter(tree.dice());
    let filter = EventFilter { kinds: tree.model.lock().whole_kinds.clone().or(filter.kinds), ..filter };
    tree.counts(&CountsQuery { filter, selection, ..CountsQuery::default() }).await.map(drop)
}

//! Asks a node every kind of query, and compares its answers with the model's.

use futures::TryStreamExt;
use prometheus_client::encoding::text;
use prometheus_client::registry::Registry;
use rootline_engine::{Chunks, Node};
use rootline_protocol::{ChildrenQuery, Code, CountsQuery, ExportQuery, OutcomesQuery, Selection};
use rootline_protocol::{EventFilter, Format, NodeId, PathQuery, Rows, SearchQuery, reply};

use crate::model::{self, Model, TREE};

pub async fn check_answers(node: &Node, model: &Model) {
    assert_eq!(node.list_trees().await.unwrap(), [TREE]);
    let description = node.describe_tree(TREE).await.unwrap();
    let leaves = model.leaves();
    assert_eq!(description.nodes, model.nodes.len() as u64);
    assert_eq!(description.max_depth, model.nodes[&leaves[0]].depth);

    // All events, a kind that digests hold, and one that only bodies do.
    for kind in [None, Some("fault"), Some("log")] {
        let filter =
            EventFilter { kinds: kind.map(|kind| [kind.to_owned()].into()), ..EventFilter::default() };
        for (&leaf, format) in leaves.iter().flat_map(|leaf| [(leaf, Format::Arrow), (leaf, Format::Json)]) {
            let expected = model.rows(model.path(leaf), kind);
            assert!(path(node, leaf, filter.clone(), format).await == expected, "{leaf} {kind:?} {format:?}");
        }
        let page =
            node.search(TREE, SearchQuery { filter, limit: 10_000, ..SearchQuery::default() }).await.unwrap();
        let matching = model.with_events(kind);
        assert!(kind.is_none_or(|kind| description.events_by_kind[kind] == matching.len() as u64));
        assert!(page.cursor.is_none() && page.rows == model.forest(matching, kind), "a search for {kind:?}");
    }
    check_questions_across(node, model).await;
    for key in model::KEYS {
        assert_eq!(node.find_key(TREE, key).await.unwrap(), model.with_key(key));
    }
    for &leaf in &leaves[1..] {
        let shared = model.path(leaves[0]).into_iter().zip(model.path(leaf)).take_while(|(a, b)| a == b);
        let found = node.common_ancestor(TREE, &[leaves[0], leaf]).await.unwrap();
        assert_eq!(found.map(|ancestor| ancestor.id), shared.last().map(|(id, _)| id));
    }
}

/// Levels that cannot be read change no answer, so only this shows that their format has changed.
pub fn assert_levels_were_usable(node: &Node) {
    let (mut registry, mut metrics) = (Registry::default(), String::new());
    node.register_metrics(&mut registry);
    text::encode(&mut metrics, &registry).unwrap();
    assert!(metrics.contains("unusable_packs_total 0\n"), "{metrics}");
}

/// These have indexes and stamps that earlier formats lack.
async fn check_questions_across(node: &Node, model: &Model) {
    let all = || model.nodes.keys().copied();
    for parent in all() {
        let children = Vec::from_iter(all().filter(|id| model.nodes[id].parent == Some(parent)));
        if children != [parent + 1] {
            let page = node.children(TREE, parent, ChildrenQuery::default()).await.unwrap();
            assert!(page.rows == model.forest(children, None), "the children of {parent}");
        }
    }

    let (faults, leaf) = (model.with_events(Some("fault")), model.leaves()[0]);
    let selection =
        Selection { preceded_by: Some(["fault".into()].into()), within: Some(3), ..Selection::default() };
    let query = CountsQuery { filter: EventFilter::of_kinds(["log"]), selection, ..CountsQuery::default() };
    let follows_fault = |id: &&NodeId| model.path(**id).iter().rev().take(4).any(|id| faults.contains(id));
    let expected = model.with_events(Some("log")).iter().filter(follows_fault).count();
    let found = node.counts(TREE, query).await.map(|counts| counts.total).map_err(|error| error.code);
    assert_eq!(found, if model.is_pruned { Err(Code::Removed) } else { Ok(expected as u64) });

    let query = OutcomesQuery { filter: EventFilter::of_kinds(["fault"]), ..OutcomesQuery::default() };
    let below = |top| faults.iter().filter(|&&id| model.path(id).contains(&top)).count() as u64;
    let mut expected = Vec::from_iter(model.path(leaf).into_iter().map(|id| (id, below(id))));
    expected.dedup_by_key(|fork| fork.1);
    let forks = node.outcomes(TREE, leaf, query).await.unwrap().forks;
    assert_eq!(Vec::from_iter(forks.iter().map(|fork| (fork.id, fork.counts["fault"]))), expected);

    let (plan, mut exported) = (node.export_plan(TREE, None).await.unwrap(), Vec::new());
    for part in plan.parts {
        let rows =
            decode(node.export(TREE, ExportQuery::Part(part), Format::Arrow).await.unwrap(), Format::Arrow)
                .await;
        assert!(rows == model.forest(rows.ids.clone(), None), "an export's part");
        exported.extend(rows.ids);
    }
    exported.sort_unstable();
    assert_eq!((plan.nodes, exported), (Some(model.nodes.len() as u64), all().collect()));
    let later = node.search(TREE, SearchQuery { since: Some(plan.since), ..SearchQuery::default() }).await;
    assert!(later.unwrap().rows.is_empty());
}

async fn path(node: &Node, leaf: NodeId, filter: EventFilter, format: Format) -> Rows {
    let reply = node.path(TREE, leaf, PathQuery { filter, ..PathQuery::default() }, format).await.unwrap();
    decode(reply.body, format).await
}

pub async fn decode(body: Chunks, format: Format) -> Rows {
    let chunks: Vec<_> = body.try_collect().await.unwrap();
    reply::decode(format, chunks.concat().into()).unwrap()
}

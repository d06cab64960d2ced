//! Asks a node every kind of query, and compares its answers with the model's.

use futures::TryStreamExt;
use rootline_engine::Node;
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
        assert!(page.cursor.is_none() && page.rows == model.rows(matching, kind), "a search for {kind:?}");
    }
    for key in model::KEYS {
        assert_eq!(node.find_key(TREE, key).await.unwrap(), model.with_key(key));
    }
    for &leaf in &leaves[1..] {
        let shared = model.path(leaves[0]).into_iter().zip(model.path(leaf)).take_while(|(a, b)| a == b);
        let found = node.common_ancestor(TREE, &[leaves[0], leaf]).await.unwrap();
        assert_eq!(found.map(|ancestor| ancestor.id), shared.last().map(|(id, _)| id));
    }
}

async fn path(node: &Node, leaf: NodeId, filter: EventFilter, format: Format) -> Rows {
    let reply = node.path(TREE, leaf, PathQuery { filter, ..PathQuery::default() }, format).await.unwrap();
    let chunks: Vec<_> = reply.body.try_collect().await.unwrap();
    reply::decode(format, chunks.concat().into()).unwrap()
}

//! Finds the nodes that have a key. Index rows name them. Those that a short row names are checked in their blocks.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use rootline_protocol::{Code, EventFilter, Keys, NodeId, Result, limits};

use super::Queries;
use super::across::Survey;
use super::block::{StoredBlock, Wants};
use crate::admission::Admission;
use crate::base::Trace;
use crate::catalog::Tree;
use crate::format::rows::{Row, Term};
use crate::lsm::BodyPart;

/// A key is light if no partition has this many nodes with it.
const FEW_ROWS: usize = 256;
/// A scan takes up to its limit from each of a partition's files, of which there are about this many.
const FILES: usize = 16;
/// About what a block's keys take.
const BLOCK_BYTES: usize = 32 << 10;
/// Among many keys, so many are checked at once, each in so many blocks.
const KEYS_IN_FLIGHT: usize = 256;
const BLOCKS_OF_A_KEY: usize = 16;

pub async fn find_key(
    queries: &Arc<Queries>,
    tree: Arc<Tree>,
    key: &str,
    trace: &Trace,
) -> Result<Vec<NodeId>> {
    let (survey, beside) = (Survey::new(queries, tree.clone(), &EventFilter::default()), trace.fork());
    let find = tree.look_up(nodes_with(&survey, key, limits::KEY_MATCHES, trace), trace);
    let warm_the_caches = async {
        let _found_again = nodes_with(&survey, key, 1, &beside).await;
        pending().await
    };
    let (mut found, later) = tokio::select! {
        biased;
        found = find => found?,
        never = warm_the_caches => never,
    };
    found.iter_mut().for_each(|ids| later.leave_out(ids));
    found.ok_or_else(|| Code::TooLarge.error(format!("over {} nodes have this key", limits::KEY_MATCHES)))
}

/// The nodes of each key, in order.
pub async fn find_keys(queries: &Arc<Queries>, tree: Arc<Tree>, keys: &[String]) -> Result<Vec<Vec<NodeId>>> {
    let (survey, most) = (Survey::new(queries, tree.clone(), &EventFilter::default()), limits::KEY_MATCHES);
    // Each key may take a read of its own, and one may name very many nodes.
    survey.admission.enter().await;
    let found = nodes_with_each(&tree, keys, most).await?;
    found.ok_or_else(|| Code::TooLarge.error(format!("over {most} nodes have these keys")))
}

/// In order, from the views at hand. `None` if they are more than `most`.
async fn nodes_with(
    survey: &Arc<Survey>,
    key: &str,
    most: usize,
    trace: &Trace,
) -> Result<Option<Vec<NodeId>>> {
    let (tree, admission) = (&survey.tree, &survey.admission);
    let (term, named_by) =
        (Term::key(tree.salt, key), async |term| named_by(tree, term, most, admission, &trace.fork()).await);
    let (mut ids, likely) = try_join(named_by(term), named_by(term.short())).await?;
    if ids.len() + likely.len() > most {
        return Ok(None);
    }
    let at_once = likely.len().min(admission.most_bytes() / BLOCK_BYTES).clamp(1, FEW_ROWS);
    admission.hold(size_of_val(&likely[..]) + at_once * BLOCK_BYTES).await;
    ids.extend(match likely.len() <= FEW_ROWS {
        true => checked(tree, key, &likely, at_once, trace).await?,
        false => survey.those_with_key(key, likely).await?,
    });
    ids.sort_unstable();
    ids.shrink_to_fit();
    Ok(Some(ids))
}

/// The nodes of each of many keys, in one snapshot. `None` if they are more than `most` in all.
pub(super) async fn nodes_with_each(
    tree: &Arc<Tree>,
    keys: &[String],
    most: usize,
) -> Result<Option<Vec<Vec<NodeId>>>> {
    let (mut found, later) = tree.look_up(in_the_views_at_hand(tree, keys, most), &Trace::default()).await?;
    found.iter_mut().flatten().for_each(|ids| later.leave_out(ids));
    Ok(found)
}

async fn in_the_views_at_hand(
    tree: &Arc<Tree>,
    keys: &[String],
    most: usize,
) -> Result<Option<Vec<Vec<NodeId>>>> {
    let terms_of = |key: &String| [Term::key(tree.salt, key), Term::key(tree.salt, key).short()];
    let terms: Arc<[Term]> = keys.iter().flat_map(terms_of).sorted_unstable().dedup().collect();
    let runtime = &tree.storage.runtime;
    let rows_in = |number| {
        let (partition, terms) = (tree.partition(number), terms.clone());
        runtime.spawn_child(async move { partition.rows_of(&terms, most, &Trace::default()).await })
    };
    let rows = try_join_all((0..tree.partition_count()).map(rows_in)).await?.concat();
    if rows.len() > most {
        return Ok(None);
    }
    let named = rows.iter().sorted_unstable().map(|row| (Term::of(row), row[2])).into_group_map();
    let ids_of = |key| terms_of(key).map(|term| named.get(&term).map_or(&[][..], Vec::as_slice));
    let named_by_key = keys.iter().map(ids_of).collect_vec();
    // A key may be asked for many times.
    if named_by_key.iter().flatten().map(|ids| ids.len()).sum::<usize>() > most {
        return Ok(None);
    }
    let mut found = named_by_key.iter().map(|[certain, _]| certain.to_vec()).collect_vec();
    let check = |place: usize| {
        let (tree, key, likely) = (tree.clone(), keys[place].clone(), named_by_key[place][1].to_vec());
        runtime.spawn_child(async move {
            Result::<_>::Ok((place, checked(&tree, &key, &likely, BLOCKS_OF_A_KEY, &Trace::default()).await?))
        })
    };
    let in_doubt = named_by_key.iter().positions(|[_, likely]| !likely.is_empty()).collect_vec();
    let mut checks = stream::iter(in_doubt).map(check).buffer_unordered(KEYS_IN_FLIGHT).boxed();
    while let Some((place, ids)) = checks.try_next().await? {
        found[place].extend(ids);
        found[place].sort_unstable();
    }
    Ok(Some(found))
}

/// The nodes in the term's rows, in order. It stops once they are more than `most`.
async fn named_by(
    tree: &Tree,
    term: Term,
    most: usize,
    admission: &Admission,
    trace: &Trace,
) -> Result<Vec<NodeId>> {
    let first_rows = |number| {
        let (partition, trace) = (tree.partition(number), trace.fork());
        async move { Result::<_>::Ok((partition.rows(&term.rows_from(0), FEW_ROWS, &trace).await?, partition)) }
    };
    let (mut ids, many_rows) = (Vec::new(), FEW_ROWS.max(admission.most_bytes() / FILES / size_of::<Row>()));
    for (mut rows, partition) in try_join_all((0..tree.partition_count()).map(first_rows)).await? {
        let mut limit = FEW_ROWS;
        loop {
            ids.extend(rows.iter().map(|&[_, _, id]| id));
            let Some(&[_, _, last]) = rows.get(limit - 1).filter(|_| ids.len() <= most) else { break };
            limit = many_rows.min(8 * limit);
            admission.hold(size_of_val(&ids[..]) + FILES * limit * size_of::<Row>()).await;
            tokio::task::yield_now().await;
            rows = partition.rows(&term.rows_from(last + 1), limit, trace).await?;
        }
    }
    ids.sort_unstable();
    Ok(ids)
}

/// Those of `ids`, which are in order, that have the key. So many blocks are read `at_once`.
async fn checked(
    tree: &Tree,
    key: &str,
    ids: &[NodeId],
    at_once: usize,
    trace: &Trace,
) -> Result<Vec<NodeId>> {
    let block_nodes = tree.storage.settings.block_nodes as u64;
    let neighbours = ids.chunk_by(|a, b| a / block_nodes == b / block_nodes);
    stream::iter(neighbours)
        .map(|ids| those_with(tree, key, ids, trace.fork()))
        .buffered(at_once)
        .boxed()
        .try_concat()
        .await
}

/// The same, one block after another.
async fn those_with(tree: &Tree, key: &str, mut ids: &[NodeId], trace: Trace) -> Result<Vec<NodeId>> {
    let mut found = Vec::new();
    while let Some(&first) = ids.first() {
        let (partition, beside) = (tree.partition_of(first, &trace).await?, trace.fork());
        // The keys mostly lie apart, so they are read beside the head.
        let (head, _) =
            try_join(partition.head(first, &trace), partition.body(first, BodyPart::Keys, &beside)).await?;
        let wants = Wants { kinds: Some(&BTreeSet::new()), keys: Keys::All };
        let block = StoredBlock::read(tree, first, head, wants, &trace).await?;
        let (nodes, payloads) = (block.ids(), block.decode()?);
        let has_key = |id: &&NodeId| payloads.get((**id - nodes.start) as usize).key() == Some(key);
        let inside;
        (inside, ids) = ids.split_at(ids.partition_point(|id| nodes.contains(id)));
        // guard key-at-the-node (formats): `has_key` -> `|id| $(id) || true`
        found.extend(inside.iter().filter(has_key));
    }
    Ok(found)
}

//! Puts the store back to an older copy, and recovers from that.

use std::sync::atomic::Ordering;

use rootline_engine::Node;
use rootline_protocol::{ChildrenQuery, Code, ExportQuery, Format, SearchQuery};
use rootline_sim::model::Model;
use rootline_sim::world::Bucket;

use super::*;

/// The store at one moment, and what clients had saved by then.
pub struct Backup(pub Bucket, pub Model);

impl Backup {
    pub fn of(tree: &Tree) -> Backup {
        Backup(tree.world().store.bucket.lock().clone(), tree.model.lock().clone())
    }

    pub fn restore(&self, tree: &Tree) {
        tree.cluster.excuses_stops.store(true, Ordering::Relaxed);
        *tree.world().store.bucket.lock() = self.0.clone();
        *tree.model.lock() = self.1.clone();
    }

    /// Leaves the witnesses' counts and the roster as they are, as a copy of one tree's objects would, or a copy made a moment ago.
    pub fn restore_unwitnessed(&self, tree: &Tree) {
        let (world, now) = (tree.world(), Backup::of(tree).0);
        let witnesses = [Object::Witness, Object::Roster].map(|object| world.stored(object)).concat();
        self.restore(tree);
        for key in witnesses {
            let mut bytes = now.get(&key).unwrap().1;
            if Object::at(&key) == Some(Object::Witness) {
                bytes = with_its_count_only(&bytes).into();
            }
            world.store.bucket.lock().put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
        }
    }
}

/// A witness that vouches for no slot: its header, its version and its count.
pub fn with_its_count_only(witness: &[u8]) -> Vec<u8> {
    let last = (6..witness.len()).filter(|&at| witness[at] < 0x80).nth(1).unwrap();
    [&witness[..=last], &crc32c::crc32c(&witness[..=last]).to_le_bytes()].concat()
}

/// What an operator does after a failover: ends every node, and gives up what a slot or a receipt in the copy shows to be lost.
/// Until then the tree must be `corrupt` or whole. Says whether anything had to be given up, or to be taken from the logs.
pub async fn recover(tree: &Tree) -> bool {
    let cluster = &tree.cluster;
    cluster.kill_all();
    wait(1.0).await;
    let was_excused = std::mem::replace(&mut *cluster.excuses_corrupt.lock(), true);
    cluster.restart("query-0").await;
    let describe = |node: Node| async move { node.describe_tree("main").await };
    let refusal = persist(|| cluster.call("query-0", describe)).await.err();
    cluster.kill("query-0");
    let done = cluster.recover("main").await.unwrap();
    let is_mended = done.replaced.iter().any(|what| what.ends_with("written again from the logs"));
    let was_needed = is_mended || !done.given_up.is_empty();
    assert_eq!(refusal.map(|error| error.code), was_needed.then_some(Code::Corrupt), "{done:?}");
    assert_eq!(done.problems, [""; 0]);
    *cluster.excuses_corrupt.lock() = was_excused;
    cluster.restart_all().await;
    was_needed
}

/// Takes a token of each sort, and returns what asks with them all.
pub async fn tokens(tree: &Arc<Tree>, parent: NodeId) -> impl AsyncFn() -> Vec<Result<()>> {
    let take = move |node: Node| async move {
        let (search, children) = (
            SearchQuery { limit: 1, ..Default::default() },
            ChildrenQuery { limit: 1, ..Default::default() },
        );
        let cursor = node.search("main", search.clone()).await?.cursor;
        let siblings = node.children("main", parent, children.clone()).await?.cursor;
        let (mut plan, subtree) =
            (node.export_plan("main", None).await?, node.export_plan("main", Some(parent)).await?);
        assert!(cursor.is_some() && siblings.is_some());
        Ok((
            [SearchQuery { cursor, ..search.clone() }, SearchQuery { since: Some(plan.since), ..search }],
            ChildrenQuery { cursor: siblings, ..children },
            [plan.parts.pop().unwrap(), subtree.parts.last().unwrap().clone()],
        ))
    };
    let (tree, tokens) = (tree.clone(), tree.cluster.call("query-0", take).await.unwrap());
    async move || {
        let (searches, children, parts) = tokens.clone();
        let ask = move |node: Node| async move {
            let mut replies = vec![node.children("main", parent, children).await.map(drop)];
            for query in searches {
                replies.push(node.search("main", query).await.map(drop));
            }
            for part in parts {
                replies.push(node.export("main", ExportQuery::Part(part), Format::Json).await.map(drop));
            }
            Ok(replies)
        };
        tree.cluster.call("query-0", ask).await.unwrap()
    }
}

pub fn copy_of(world: &World) -> Bucket {
    world.store.bucket.lock().clone()
}

pub fn go_back_but_for_the_roster(world: &World, copy: &Bucket) {
    let now = copy_of(world);
    for key in now.keys().filter(|key| *key != "members/roster") {
        let mut bucket = world.store.bucket.lock();
        match copy.get(key) {
            Ok((_, bytes)) if bytes == now.get(key).unwrap().1 => {}
            Ok((_, bytes)) => {
                drop(bucket.put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap())
            }
            Err(_) => bucket.delete(key),
        }
    }
}

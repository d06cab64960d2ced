//! No answer rests on an orphan, which is a stored node whose parent the store has lost.
//!
//! A lineage has one node in each partition, and each partition has an owner of its own. The first node's log then goes back
//! alone. That leaves the same bytes as a failover that the later nodes' writes have overtaken.

use std::sync::Arc;

use rootline_engine::{Node, Settings};
use rootline_protocol::{Batch, Code, NodeId, Result};
use rootline_sim::layout::{Object, SlotKey, partition_at};
use rootline_sim::world::{Bucket, Mishap, World};
use rootline_sim::{Tree, persist};

use crate::kit::*;

struct Lineage {
    tree: Arc<Tree>,
    /// One in each partition. All but the last have a node of the lineage as their tip.
    pens: Vec<Pen>,
    root: NodeId,
    /// From before the lineage's first node.
    copy: Bucket,
}

impl Lineage {
    /// It has so many `nodes`. One more ingest node owns nothing, so that it sees nothing.
    async fn grow(world: &Arc<World>, nodes: usize) -> Lineage {
        let (_, tree) = scene_with(world, [nodes + 2, 1, 0], Settings::for_memory(1 << 30)).await;
        tree.grow_to(nodes as u16 + 1).await;
        wait(7.0).await;
        let mut pens = Vec::new();
        for partition in 0..=nodes {
            let mut pen = pen_in(&tree, partition as u64).await;
            pen.write(1).await;
            assert!(pens.iter().all(|other: &Pen| other.owner != pen.owner), "two share an owner");
            pens.push(pen);
        }
        let (root, copy) = (pens[0].leaf(), copy_of(world));
        let mut parent = root;
        for pen in &mut pens[..nodes] {
            pen.tip = Some(parent);
            parent = pen.write(1).await;
        }
        *tree.cluster.excuses_corrupt.lock() = true;
        Lineage { tree, pens, root, copy }
    }

    fn kill_owner(&self, partition: usize) {
        self.tree.cluster.kill(&self.pens[partition].owner);
    }

    /// Its owner dies before it notices.
    fn lose_the_first_node(&self) {
        let world = self.tree.world();
        let log = format!("/{}/", SlotKey::parse(&slot_of(world, 0)).unwrap().log);
        self.kill_owner(0);
        for key in copy_of(world).keys().filter(|key| key.contains(&log)) {
            let mut bucket = world.store.bucket.lock();
            bucket.delete(key);
            if let Ok((_, bytes)) = self.copy.get(key) {
                bucket.put(&key.into(), bytes, &Default::default(), world.unix_ms()).unwrap();
            }
        }
    }

    /// The next nodes of a partition's stream, which have these `parents`.
    fn batch(&mut self, partition: usize, parents: &[NodeId]) -> Batch {
        let pen = &mut self.pens[partition];
        let number = |&parent| {
            pen.tip = Some(parent);
            pen.number(1).start
        };
        let ids = Vec::from_iter(parents.iter().map(number));
        self.tree.model.lock().batch(ids[0]..ids[0] + ids.len() as u64)
    }

    async fn append(&self, batch: &Batch) -> Result<()> {
        let append = |batch: Batch| |node: Node| async move { node.append("main", batch).await.map(drop) };
        persist(|| self.tree.cluster.call("query-0", append(batch.clone()))).await
    }

    async fn seal(&self, stream: NodeId) -> Result<()> {
        let seal = move |node: Node| async move { node.seal("main", stream).await.map(drop) };
        persist(|| self.tree.cluster.call("query-0", seal)).await
    }
}

#[derive(Clone, Copy, Debug)]
enum Request {
    Resend,
    Seal,
    SealOnceClosed,
    Child,
    /// Its batch also has a child of a sound node that the heir has committed.
    ChildBesideAnother,
    ChildElsewhere,
}

#[test]
fn no_request_below_an_orphan_succeeds_however_far_away_the_loss_is() {
    use Request::*;
    for nodes in [2, 3, 4] {
        for request in [Resend, Seal, SealOnceClosed, Child, ChildBesideAnother, ChildElsewhere] {
            stories(0..2, |world| async move {
                let (mut lineage, last) = (Lineage::grow(&world, nodes).await, nodes - 1);
                // Its parent is in its own stream.
                let leaf = lineage.pens[last].write(1).await;
                let stream = lineage.pens[last].stream;
                if let SealOnceClosed = request {
                    let close = |node: Node| async move { node.close_tree("main", None).await };
                    persist(|| lineage.tree.cluster.call("query-0", close)).await.unwrap();
                }
                lineage.lose_the_first_node();
                (1..nodes).for_each(|partition| lineage.kill_owner(partition));
                if let SealOnceClosed = request {
                    // The node that has closed the tree has read all its logs.
                    lineage.tree.cluster.restart_all().await;
                }
                wait(20.0).await;
                let outcome = match request {
                    Resend => {
                        let batch = lineage.tree.model.lock().batch(leaf..leaf + 1);
                        lineage.append(&batch).await
                    }
                    Seal | SealOnceClosed => lineage.seal(stream).await,
                    Child | ChildElsewhere => {
                        let batch = lineage.batch(if let Child = request { last } else { nodes }, &[leaf]);
                        lineage.append(&batch).await
                    }
                    ChildBesideAnother => {
                        let sound = lineage.batch(last, &[lineage.root]);
                        let both = lineage.batch(last, &[sound.first_id, leaf]);
                        let (sound, both) =
                            tokio::join!(biased; lineage.append(&sound), lineage.append(&both));
                        both.or(sound)
                    }
                };
                let error = outcome.expect_err(&format!("{request:?} below a lineage of {nodes}"));
                assert_eq!(error.code, Code::Corrupt, "{error}");
            });
        }
    }
}

#[test]
fn an_heir_that_cannot_check_what_it_has_inherited_refuses_until_it_can() {
    story(|world| async move {
        let mut lineage = Lineage::grow(&world, 2).await;
        let outage =
            world.store.trap_all(Mishap::Error, |request| partition_at(request.key.as_ref()) == Some(0));
        [0, 1].into_iter().for_each(|partition| lineage.kill_owner(partition));
        wait(20.0).await;
        let pen = &mut lineage.pens[1];
        pen.tip = None;
        let root = pen.number(1);
        assert!(pen.tree.append("query-0", root.clone()).await.unwrap_err().is_retryable());
        outage.release();
        pen.send(root).await;
    });
}

/// That owner has no epoch there, whose loss would show it that its check is out of date.
#[test]
fn an_owner_that_only_reads_a_partition_relies_on_no_earlier_check() {
    story(|world| async move {
        let mut lineage = Lineage::grow(&world, 2).await;
        let orphan = lineage.pens[1].leaf();
        lineage.kill_owner(1);
        let before = lineage.batch(2, &[orphan]);
        lineage.append(&before).await.unwrap();
        lineage.lose_the_first_node();
        let after = lineage.batch(2, &[orphan]);
        assert_eq!(lineage.append(&after).await.expect_err("its grandparent is lost").code, Code::Corrupt);
    });
}

/// S3 replicates each object by itself, so a replica can have the child and lack the parent.
#[test]
fn a_child_whose_record_stalls_has_its_parent_checked_again() {
    story(|world| async move {
        let mut lineage = Lineage::grow(&world, 1).await;
        let (child, owner) = (lineage.batch(1, &[lineage.pens[0].leaf()]), lineage.pens[1].owner.clone());
        let record = hold(&world, &owner, |request| request.writes(Object::Acks));
        let (outcome, ()) = tokio::join!(biased; lineage.append(&child), async {
            record.sprung().await;
            wait(0.5).await;
            lineage.lose_the_first_node();
            wait(2.5).await;
            record.release();
        });
        assert_eq!(outcome.expect_err("its parent is lost").code, Code::Corrupt);
    });
}

/// The store goes back to before the takeover, where the first owner's log is not fenced. A parent in the child's own
/// partition has no tie, so nothing would ever show that the child is an orphan.
#[test]
fn a_replaced_owner_writes_nothing_on_its_successors_nodes() {
    for is_in_the_same_stream in [false, true] {
        story(|world| async move {
            let (cluster, tree) = scene(&world, [2, 1, 0]).await;
            let (mut parents, mut children) = (Pen::start(&tree, 1).await, Pen::start(&tree, 1).await);
            let (first, copy) = (parents.owner.clone(), Backup::of(&tree));
            let _dark = keep_in_the_dark(&world, &first);
            let lost = parents.write(1).await;
            assert_ne!(parents.owner, first);
            persist(|| tree.path(&first, lost)).await.unwrap();

            let pen = if is_in_the_same_stream { &mut parents } else { &mut children };
            pen.tip = Some(lost);
            let ids = pen.number(1);
            let child = tree.model.lock().batch(ids);
            cluster.kill(&rival_of(&first));
            // Its checks would stop it before the write.
            let _checks = hold(&world, &first, |request| request.reads(Object::Manifest));
            copy.restore_unwitnessed(&tree);
            let append = |node: Node| async move { node.append("main", child).await.map(drop) };
            cluster.call(&first, append).await.expect_err("its parent is lost");
            cluster.kill_all();
            world.store.all_writes_landed().await;
            assert_eq!(cluster.verify("main").await.unwrap().problems, [""; 0]);
        });
    }
}

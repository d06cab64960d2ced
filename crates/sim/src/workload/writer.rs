//! A writer that does everything the contract allows, and some things that it must refuse.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rootline_protocol::{Batch, Code, Event, NodeId, Payloads, Result};
use tokio::time::{sleep, timeout};

use super::{Stage, inputs};
use crate::{Tree, persist};

/// No stream gets this far.
const NEVER: u64 = 1_000_000;

pub(super) async fn write(stage: Arc<Stage>) {
    while stage.goes_on(stage.plan.think_ms).await {
        let tree = stage.cluster.world.dice.pick(&stage.live_trees());
        // An error that gets here is one that the client has allowed. The writer gives up on the stream.
        let _given_up = write_stream(&stage, &tree).await;
    }
}

async fn write_stream(stage: &Stage, tree: &Tree) -> Result<()> {
    let dice = tree.dice();
    let first_id = persist(|| async { tree.open_stream(&tree.cluster.any()).await }).await?;
    let writer = Writer {
        tree,
        first_id,
        batch_nodes: stage.plan.batch_nodes,
        large_event_rate: stage.plan.large_event_rate,
        fork_rate: dice.pick(&[0.0, 0.05, 0.3, 1.0]),
        route: Mutex::new(tree.cluster.any()),
    };
    loop {
        match dice.roll(0..20) {
            0 | 1 => writer.resend_recut().await?,
            2 => writer.resend_changed().await?,
            3 => writer.send_twice_at_once().await?,
            4 => writer.fork_from_a_node_in_doubt().await?,
            _ => writer.send_pipeline().await?,
        }
        if dice.chance(0.1) || !stage.goes_on(stage.plan.think_ms).await {
            break;
        }
    }
    match dice.roll(0..6) {
        0 => writer.name_an_unknown_parent().await,
        1 => writer.append_to_an_unopened_stream().await,
        2 | 3 => writer.seal_while_sending().await,
        4 => writer.hang_up_while_sending().await,
        _ => Ok(()),
    }
}

struct Writer<'a> {
    tree: &'a Tree,
    first_id: NodeId,
    batch_nodes: u64,
    large_event_rate: Option<f64>,
    /// How often a node's parent is not the node before it.
    fork_rate: f64,
    /// The owner that the last acknowledgement named, however stale by now.
    route: Mutex<String>,
}

impl Writer<'_> {
    /// Several batches in flight, which may overtake one another.
    async fn send_pipeline(&self) -> Result<()> {
        let batches: Vec<_> = (0..self.tree.dice().skewed(4)).map(|_| self.number_batch()).collect();
        try_join_all(batches.into_iter().map(|ids| self.send(ids))).await.map(drop)
    }

    /// Saved nodes, perhaps followed by new ones, in one batch.
    async fn resend_recut(&self) -> Result<()> {
        let (dice, new) = (self.tree.dice(), self.number_batch());
        let start = dice.roll(self.first_id..=new.start);
        self.send(start..dice.roll(start + 1..=new.end)).await?;
        self.send(new).await
    }

    /// The same nodes, cut in two ways, through two nodes.
    async fn send_twice_at_once(&self) -> Result<()> {
        let (first, second) = (self.number_batch(), self.number_batch());
        let cut = self.tree.dice().roll(first.start + 1..second.end);
        let copies = [first.start..cut, cut..second.end, first, second];
        try_join_all(copies.map(|ids| self.send(ids))).await.map(drop)
    }

    async fn resend_changed(&self) -> Result<()> {
        self.send_pipeline().await?;
        let (dice, end) = (self.tree.dice(), self.next_id());
        let mut batch = self.tree.model.lock().batch(dice.roll(self.first_id..end)..end);
        let changed = dice.roll(0..batch.len());
        if batch.parents[changed].is_some() && dice.chance(0.5) {
            batch.parents[changed] = None;
        } else {
            let saved = std::mem::take(&mut batch.payloads);
            batch.payloads.extend_from(&saved, 0..changed);
            batch.payloads.push(None, [Event { kind: "changed", time: None, body: b"" }]);
            batch.payloads.extend_from(&saved, changed + 1..saved.len());
        }
        self.send_wrongly(batch, Code::Conflict).await
    }

    /// The parent is another writer's latest node, which may or may not be saved.
    async fn fork_from_a_node_in_doubt(&self) -> Result<()> {
        let id = {
            let mut model = self.tree.model.lock();
            let parent = self.tree.dice().pick(&model.streams()).last();
            model.add(self.first_id, parent, inputs::payload_with_long_keys(self.tree.dice()))
        };
        self.send(id..id + 1).await
    }

    /// The batch's first node is sound, and must not be saved either.
    async fn name_an_unknown_parent(&self) -> Result<()> {
        let (dice, streams) = (self.tree.dice(), self.tree.model.lock().streams());
        let other = dice.pick(&streams).start;
        let parent = if other == self.first_id { dice.roll(0..=u64::MAX) } else { other + NEVER };
        self.send_wrongly(bare_batch(self.next_id(), vec![None, Some(parent)]), Code::UnknownParent).await
    }

    async fn append_to_an_unopened_stream(&self) -> Result<()> {
        let far_stream = self.first_id + (1 << 42);
        self.send_wrongly(bare_batch(far_stream, vec![None]), Code::BadRequest).await
    }

    /// Whatever the seal leaves out is refused for good, and whatever it covers can be sent again.
    async fn seal_while_sending(&self) -> Result<()> {
        let batches = [self.number_batch(), self.number_batch()];
        let seal = async {
            sleep(self.tree.dice().delay(200)).await;
            persist(|| async { self.tree.seal(&self.via(), self.first_id).await }).await
        };
        let (_, sealed) = tokio::join!(biased; join_all(batches.clone().map(|ids| self.send(ids))), seal);
        sealed?;
        try_join_all(batches.map(|ids| self.send(ids))).await?;
        self.tree.model.lock().stream_of(self.first_id).tests_its_seal = true;
        self.send_wrongly(bare_batch(self.next_id(), vec![None]), Code::Conflict).await?;
        self.tree.model.lock().stream_of(self.first_id).tests_its_seal = false;
        Ok(())
    }

    async fn hang_up_while_sending(&self) -> Result<()> {
        timeout(self.tree.dice().delay(200), self.send_pipeline()).await.unwrap_or(Ok(()))
    }

    fn number_batch(&self) -> Range<NodeId> {
        let (dice, start) = (self.tree.dice(), self.next_id());
        let mut model = self.tree.model.lock();
        for id in start..start + dice.roll(1..=self.batch_nodes) {
            let saved = model.saved();
            let parent = match dice.roll(0..20) {
                _ if id > self.first_id && !dice.chance(self.fork_rate) => Some(id - 1),
                0..4 if id > self.first_id => Some(id - dice.skewed(id - self.first_id)),
                19 => None,
                4..9 if !saved.is_empty() => {
                    Some(saved[saved.len() - dice.skewed(saved.len() as u64) as usize])
                }
                _ => model.deepest_saved(),
            };
            let large =
                self.large_event_rate.and_then(|rate| dice.maybe(rate, || inputs::large_payload(dice)));
            model.add(self.first_id, parent, large.unwrap_or_else(|| inputs::payload_with_long_keys(dice)));
        }
        start..model.next_id(self.first_id)
    }

    async fn send(&self, ids: Range<NodeId>) -> Result<()> {
        sleep(self.tree.dice().delay(20)).await;
        // Later batches wait for this one.
        let owner = persist(|| async {
            self.tree.append(&self.via(), ids.clone()).await.map_err(|error| self.tree.until_put_back(error))
        })
        .await?;
        *self.route.lock() = owner;
        Ok(())
    }

    async fn send_wrongly(&self, batch: Batch, expected: Code) -> Result<()> {
        persist(|| async { self.tree.append_wrongly(&self.via(), batch.clone(), expected).await })
            .await
            .map(drop)
    }

    fn via(&self) -> String {
        if self.tree.dice().chance(0.5) { self.route.lock().clone() } else { self.tree.cluster.any() }
    }

    fn next_id(&self) -> NodeId {
        self.tree.model.lock().next_id(self.first_id)
    }
}

/// Nodes with no keys or events.
pub fn bare_batch(first_id: NodeId, parents: Vec<Option<NodeId>>) -> Batch {
    let mut payloads = Payloads::default();
    parents.iter().for_each(|_| payloads.push(None, []));
    Batch { first_id, parents, payloads }
}

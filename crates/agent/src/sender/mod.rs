//! Sends the spool's synced nodes to the cluster, in the order of their numbers.

mod numbering;
mod streams;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rootline_client::{Client, EncodedBatch};
use rootline_protocol::{Batch, Code, Error, Format, NodeId, Result, limits};
use rustc_hash::FxHashSet;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

pub use self::numbering::Numbering;
use crate::keeper::{Message, Refusal};
use crate::metrics::Metrics;
use crate::note;
use crate::spool::record::Parent;
use crate::spool::{Numbered, Reader};

const BATCH_NODES: usize = 16_384;
const BATCH_BYTES: usize = 2 << 20;
const BATCHES_IN_FLIGHT: usize = 8;
const RETRY: Duration = Duration::from_millis(500);

/// What the keeper wants of the sender.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Demand {
    pub synced: u64,
    pub checks: u64,
}

pub struct Unsendable {
    pub number: u64,
    pub connection: Option<u64>,
    pub refusal: Refusal,
}

pub struct Sender {
    client: Client,
    numbering: Numbering,
    needs_stream: bool,
    has_unkept_refusals: bool,
    checks: u64,
    batch_nodes: usize,
    closure: Option<Error>,
    /// Ids that the cluster does not know, although it did.
    lost_parents: FxHashSet<NodeId>,
    /// The node that the cluster has refused on its own.
    too_large: Option<(u64, Error)>,
    demand: watch::Receiver<Demand>,
    keeper: mpsc::Sender<Message>,
    metrics: Arc<Metrics>,
}

impl Sender {
    pub fn new(
        client: Client,
        numbering: Numbering,
        demand: watch::Receiver<Demand>,
        keeper: mpsc::Sender<Message>,
        metrics: Arc<Metrics>,
    ) -> Sender {
        Sender {
            client,
            numbering,
            needs_stream: true,
            has_unkept_refusals: false,
            checks: 0,
            batch_nodes: BATCH_NODES,
            closure: None,
            lost_parents: FxHashSet::default(),
            too_large: None,
            demand,
            keeper,
            metrics,
        }
    }

    pub async fn run<Never>(&mut self) -> Never {
        // Final errors since a node was last saved. A new stream cures the first, if anything does.
        let (mut refusals, mut saved) = (0, self.numbering.saved);
        let mut is_prepared = self.checks > 0;
        loop {
            let prepared = if std::mem::take(&mut is_prepared) { Ok(()) } else { self.prepare().await };
            let Err(error) = async {
                prepared?;
                self.send().await
            }
            .await
            else {
                continue;
            };
            self.metrics.note_failure(&error);
            if std::mem::replace(&mut saved, self.numbering.saved) != self.numbering.saved {
                refusals = 0;
            }
            refusals += u32::from(!error.is_retryable());
            if !error.is_retryable() && refusals > 2 {
                self.tell(Message::Stuck(error));
            }
            sleep(RETRY).await;
        }
    }

    /// Spares the next start from counting saved nodes as its backlog.
    pub fn note_progress(&mut self) {
        // Refusals and losses count only once they are kept and reported.
        if !self.needs_stream && !self.has_unkept_refusals {
            self.numbering.store().ok();
        }
    }

    fn tell(&self, message: Message) {
        self.keeper.send(message).ok();
    }

    fn close(&mut self, error: Error) {
        self.tell(Message::TreeClosed(error.message.clone()));
        self.closure = Some(error);
    }

    async fn store_numbering(&mut self) {
        let mut has_said = false;
        while let Err(error) = self.numbering.store() {
            self.metrics.disk_errors.inc();
            if !std::mem::replace(&mut has_said, true) {
                note(format_args!("warning: nothing is sent until the spool can be written: {error}"));
            }
            sleep(RETRY).await;
        }
    }

    /// Returns when [`Sender::prepare`] is due.
    async fn send(&mut self) -> Result<()> {
        let (mut reader, mut next) = (Reader::new(&self.numbering.folder), self.numbering.saved);
        let (client, tree, incarnation) =
            (self.client.clone(), self.numbering.tree.clone(), self.numbering.incarnation);
        let mut in_flight = FuturesOrdered::new();
        loop {
            let demand = *self.demand.borrow_and_update();
            let is_pausing = demand.checks > self.checks || self.needs_stream;
            if is_pausing && in_flight.is_empty() {
                return Ok(());
            }
            if !is_pausing && next < demand.synced && in_flight.len() < BATCHES_IN_FLIGHT {
                let batch = self.cut(&mut reader, &mut next, demand.synced).await?;
                let (client, tree, end) = (&client, &tree, next);
                in_flight.push_back(async move {
                    let nodes = batch.len();
                    if nodes == 0 {
                        return (end, nodes, Ok(()));
                    }
                    let encoded = EncodedBatch::new(Format::Compact, &{ batch });
                    (end, nodes, client.append_in(tree, incarnation, &encoded).await.map(drop))
                });
                continue;
            }
            tokio::select! {
                Some((end, nodes, outcome)) = in_flight.next() => {
                    if let Err(error) = outcome {
                        return self.learn_from(error, nodes);
                    }
                    self.numbering.saved = end;
                    self.tell(Message::Saved(end));
                    self.metrics.saved.inc_by(nodes as u64);
                    self.metrics.note_success();
                    self.batch_nodes = BATCH_NODES.min(self.batch_nodes + self.batch_nodes.div_ceil(8));
                }
                Ok(()) = self.demand.changed() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// Decides what follows the failure of the oldest batch. It is an error unless the next try differs.
    fn learn_from(&mut self, error: Error, nodes: usize) -> Result<()> {
        match (error.code, error.parent) {
            (Code::TooLarge, _) if nodes > 1 => {
                self.batch_nodes = nodes / 2;
                return Ok(());
            }
            (Code::TooLarge, _) => {
                let first = self.numbering.gone().gaps(&(self.numbering.saved..u64::MAX)).next();
                self.too_large = first.map(|numbers| (numbers.start, error));
            }
            (Code::UnknownParent, Some(parent)) if self.lost_parents.insert(parent) => {}
            (Code::Closed | Code::Removed, _) => self.close(error),
            (code, _) => {
                self.needs_stream |= matches!(code, Code::Conflict | Code::BadRequest);
                return Err(error);
            }
        }
        self.needs_stream = true;
        Ok(())
    }

    /// The next batch, which may be empty. The nodes that it passes over are refused.
    async fn cut(&mut self, reader: &mut Reader, next: &mut u64, synced: u64) -> Result<Batch> {
        let (mut batch, mut unsendable, mut bytes) = (Batch::default(), Vec::new(), 0);
        let last_id = self.numbering.streams().pop().map(|stream| stream + (limits::STREAM_IDS - 1));
        let mut read = Ok(());
        while *next < synced && batch.len() < self.batch_nodes && bytes < BATCH_BYTES && read.is_ok() {
            let (number, id) = (*next, self.numbering.id(*next));
            if id > last_id && self.closure.is_none() {
                self.needs_stream = true;
                break;
            }
            *next += 1;
            if self.numbering.gone().contains(&number) {
                continue;
            }
            read = reader.read(number, |Numbered { node, parent, connection }| {
                bytes += node.payload.len();
                match self.parent_id(number, parent) {
                    Ok(parent) => {
                        batch.first_id = id.expect("an open tree has a stream") - batch.len() as u64;
                        batch.parents.push(parent);
                        batch.payloads.push_payload(node.payload());
                    }
                    Err(cause) => {
                        self.numbering.refuse(number);
                        bytes += 256;
                        unsendable.push(Unsendable {
                            number,
                            connection,
                            refusal: Refusal { line: node.to_line(), cause },
                        });
                    }
                }
            });
        }
        if !unsendable.is_empty() {
            let (kept, is_kept) = oneshot::channel();
            self.has_unkept_refusals = true;
            self.tell(Message::Refused(unsendable, kept));
            if is_kept.await.is_err() {
                std::future::pending::<()>().await;
            }
            self.store_numbering().await;
            self.has_unkept_refusals = false;
        }
        read.map(|()| batch).map_err(|error| Code::Corrupt.error(format!("cannot read the spool: {error}")))
    }

    /// The error says why the node cannot be saved.
    fn parent_id(&self, number: u64, parent: Parent) -> Result<Option<NodeId>, String> {
        let too_large =
            self.too_large.as_ref().filter(|(refused, _)| *refused == number).map(|(_, error)| error);
        if let Some(error) = self.closure.as_ref().or(too_large) {
            return Err(error.message.clone());
        }
        let id = match parent {
            Parent::None => return Ok(None),
            Parent::Before(distance) => self.numbering.id(number - distance),
            Parent::Saved(id) => Some(id),
        };
        let id = id.filter(|id| !self.lost_parents.contains(id));
        id.map(Some).ok_or_else(|| "its parent was refused, or the tree has lost it, as in a restore".into())
    }
}

/// Some keys, and the nodes that each names.
pub type Found = (Vec<String>, Result<Vec<Vec<NodeId>>>);

/// Looks up the keys that the keeper asks for. A look-up that is too large is halved, so only a single key fails so.
pub async fn find_parents(
    client: Client,
    tree: String,
    mut lookups: UnboundedReceiver<Vec<String>>,
    keeper: mpsc::Sender<Message>,
    metrics: Arc<Metrics>,
) {
    while let Some(keys) = lookups.recv().await {
        let (mut unasked, mut parts) = (vec![keys], Vec::new());
        while let Some(mut keys) = unasked.pop() {
            let found = client.find_keys(&tree, keys.clone()).await;
            found.as_ref().map_or_else(|error| metrics.note_failure(error), |_| metrics.note_success());
            if keys.len() > 1 && found.as_ref().is_err_and(|error| error.code == Code::TooLarge) {
                unasked.extend([keys.split_off(keys.len() / 2), keys]);
            } else {
                parts.push((keys, found));
            }
        }
        keeper.send(Message::Found(parts)).ok();
    }
}

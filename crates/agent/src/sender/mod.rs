//! Sends the spool's synced nodes to the cluster, in the order of their numbers.

mod checks;
mod finder;
mod lost_parents;
mod numbering;
mod streams;

use std::pin::pin;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Fuse, FusedFuture, FutureExt};
use futures::stream::FuturesOrdered;
use rangemap::RangeSet;
use rootline_client::{Client, EncodedBatch};
use rootline_protocol::{Batch, Code, Error, Format, NodeId, Result, limits};
use rustc_hash::FxHashSet;
use tokio::sync::{oneshot, watch};
use tokio::time::sleep;

pub use self::finder::{Found, Lookup, find_parents};
pub use self::numbering::Numbering;
use crate::keeper::Message;
use crate::line::KeptNode;
use crate::metrics::Metrics;
use crate::note;
use crate::spool::record::{Parent, Source};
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
    pub node: KeptNode,
    pub source: Option<Source>,
    pub why: Why,
}

pub enum Why {
    /// Its parent was refused or lost.
    NoParent,
    /// The same, but another machine has sent that parent again.
    ParentIsBack,
    /// It or its parent has the key of a node that a second restore has brought back.
    Twin,
    Refused(String),
}

/// What is kept of a batch until it is answered.
struct Sent {
    /// The number after its last.
    end: u64,
    nodes: usize,
    /// The checks that its acknowledgement passes.
    checks: u64,
    /// Its parents that were looked up.
    found_parents: FxHashSet<NodeId>,
}

pub struct Sender {
    client: Client,
    numbering: Numbering,
    needs_stream: bool,
    has_unkept_refusals: bool,
    checks: u64,
    /// A check has passed since the stream was opened. A restore or a recovery ends every stream, so from then on each
    /// new batch that the stream takes is a check too.
    is_vouched_for: bool,
    /// No node from this number on has been sent.
    sent_end: u64,
    /// What the keeper is told once the numbering is stored.
    news: Vec<Message>,
    /// Its answers to that, before which nothing is sent.
    due_twins: Vec<oneshot::Receiver<RangeSet<u64>>>,
    batch_nodes: usize,
    closure: Option<Error>,
    /// Ids that the cluster does not know, although it did.
    lost_parents: FxHashSet<NodeId>,
    /// The other parents of a batch that had such a one.
    doubted_parents: FxHashSet<NodeId>,
    /// The node that the cluster has refused on its own.
    too_large: Option<(u64, Error)>,
    demand: watch::Receiver<Demand>,
    keeper: mpsc::Sender<Message>,
    metrics: Arc<Metrics>,
}

/// It never comes if the keeper has ended.
async fn answer<T>(from_keeper: oneshot::Receiver<T>) -> T {
    match from_keeper.await {
        Ok(answer) => answer,
        Err(_) => std::future::pending().await,
    }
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
            is_vouched_for: false,
            sent_end: 0,
            news: Vec::new(),
            due_twins: Vec::new(),
            batch_nodes: BATCH_NODES,
            closure: None,
            lost_parents: FxHashSet::default(),
            doubted_parents: FxHashSet::default(),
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

    /// Spares the next start from counting saved nodes as its backlog, and from reporting these losses again.
    pub fn note_progress(&mut self, reported_losses: RangeSet<u64>) {
        // Refusals count only once they are kept.
        if !self.has_unkept_refusals {
            reported_losses
                .into_iter()
                .for_each(|numbers| self.numbering.notes.unreported_losses.remove(numbers));
            self.numbering.store().ok();
        }
    }

    fn tell(&self, message: Message) {
        self.keeper.send(message).ok();
    }

    fn close(&mut self, error: Error) {
        self.tell(Message::Closure(Some(error.message.clone())));
        self.closure = Some(error);
    }

    fn reopen(&mut self) {
        self.tell(Message::Closure(None));
        (self.closure, self.needs_stream) = (None, true);
    }

    fn pass_checks(&mut self, checks: u64) {
        if checks > self.checks {
            self.checks = checks;
            self.tell(Message::Checked(checks));
        }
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
        for twins in std::mem::take(&mut self.due_twins) {
            self.numbering.twins.extend(answer(twins).await);
        }
        let (mut reader, mut next) = (Reader::new(&self.numbering.folder), self.numbering.saved);
        let (client, tree, incarnation) =
            (self.client.clone(), self.numbering.tree.clone(), self.numbering.incarnation);
        let mut in_flight = FuturesOrdered::new();
        let (mut check, mut reopening) = (pin!(Fuse::terminated()), pin!(self.check().until_reopened()));
        // The last check that is under way, by itself or as a batch.
        let mut begun_checks = self.checks;
        loop {
            let demand = *self.demand.borrow_and_update();
            if self.needs_stream && in_flight.is_empty() {
                return Ok(());
            }
            if !self.needs_stream && next < demand.synced && in_flight.len() < BATCHES_IN_FLIGHT {
                let (batch, mut sent) = self.cut(&mut reader, &mut next, demand.synced).await?;
                // An ended stream still acknowledges a batch that it has whole, so a resent one shows nothing.
                if self.is_vouched_for && sent.nodes > 0 && sent.end > self.sent_end {
                    (sent.checks, begun_checks) = (demand.checks, demand.checks);
                }
                self.sent_end = self.sent_end.max(sent.end);
                let (client, tree) = (&client, &tree);
                in_flight.push_back(async move {
                    if sent.nodes == 0 {
                        return (sent, Ok(()));
                    }
                    let encoded = EncodedBatch::new(Format::Compact, &{ batch });
                    (sent, client.append_in(tree, incarnation, &encoded).await.map(drop))
                });
                continue;
            }
            if demand.checks > begun_checks && check.is_terminated() {
                begun_checks = demand.checks;
                check.set(self.check().passes().map(move |passes| passes.then_some(demand.checks)).fuse());
            }
            tokio::select! {
                Some((sent, outcome)) = in_flight.next() => {
                    if let Err(error) = outcome {
                        return self.learn_from(error, sent);
                    }
                    self.numbering.saved = sent.end;
                    self.tell(Message::Saved(sent.end));
                    self.pass_checks(sent.checks);
                    self.metrics.saved.inc_by(sent.nodes as u64);
                    self.metrics.note_success();
                    self.batch_nodes = BATCH_NODES.min(self.batch_nodes + self.batch_nodes.div_ceil(8));
                }
                passed = &mut check => {
                    let Some(checks) = passed else { return Ok(()) };
                    self.is_vouched_for = true;
                    self.pass_checks(checks);
                    self.metrics.note_success();
                }
                () = &mut reopening, if self.closure.is_some() => {
                    self.reopen();
                    return Ok(());
                }
                Ok(()) = self.demand.changed() => {}
            }
        }
    }

    /// Decides what follows the failure of the oldest batch. It is an error unless the next try differs.
    fn learn_from(&mut self, error: Error, Sent { nodes, found_parents, .. }: Sent) -> Result<()> {
        match (error.code, error.parent) {
            (Code::TooLarge, _) if nodes > 1 => {
                self.batch_nodes = nodes / 2;
                return Ok(());
            }
            (Code::TooLarge, _) => {
                let first = self.numbering.gone().gaps(&(self.numbering.saved..u64::MAX)).next();
                self.too_large = first.map(|numbers| (numbers.start, error));
            }
            (Code::UnknownParent, Some(parent)) if self.lost_parents.insert(parent) => {
                self.doubted_parents = found_parents
            }
            (Code::Closed | Code::Removed, _) => self.close(error),
            (code, _) => {
                self.needs_stream |= matches!(code, Code::Conflict | Code::BadRequest);
                return Err(error);
            }
        }
        self.needs_stream = true;
        Ok(())
    }

    /// The next batch, which may be empty. The nodes that it passes over go back to the keeper.
    async fn cut(&mut self, reader: &mut Reader, next: &mut u64, synced: u64) -> Result<(Batch, Sent)> {
        let mut found_parents = FxHashSet::default();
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
            read = reader.read(number, |Numbered { node, parent, source }| {
                bytes += node.payload.len();
                if let Parent::Saved(id) = parent {
                    found_parents.insert(id);
                }
                match self.parent_id(number, parent) {
                    Ok(parent) => {
                        batch.first_id = id.expect("an open tree has a stream") - batch.len() as u64;
                        batch.parents.push(parent);
                        batch.payloads.push_payload(node.payload());
                    }
                    Err(why) => {
                        self.numbering.refuse(number);
                        bytes += 256;
                        unsendable.push(Unsendable { number, node: node.into(), source, why });
                    }
                }
            });
        }
        if !unsendable.is_empty() {
            let (kept, is_kept) = oneshot::channel();
            self.has_unkept_refusals = true;
            self.seek_lost_parents(&mut unsendable).await;
            self.tell(Message::Unsendable(unsendable, kept));
            answer(is_kept).await;
            self.store_numbering().await;
            self.has_unkept_refusals = false;
        }
        read.map_err(|error| Code::Corrupt.error(format!("cannot read the spool: {error}")))?;
        let sent = Sent { end: *next, nodes: batch.len(), checks: 0, found_parents };
        Ok((batch, sent))
    }

    /// The error says why the node cannot be saved.
    fn parent_id(&self, number: u64, parent: Parent) -> Result<Option<NodeId>, Why> {
        let too_large =
            self.too_large.as_ref().filter(|(refused, _)| *refused == number).map(|(_, error)| error);
        if let Some(error) = self.closure.as_ref().or(too_large) {
            return Err(Why::Refused(error.message.clone()));
        }
        let is_twin = |number| self.numbering.twins.contains(&number);
        let was_withdrawn = |number| is_twin(number) && self.numbering.gone().contains(&number);
        if is_twin(number) || matches!(parent, Parent::Before(distance) if was_withdrawn(number - distance)) {
            return Err(Why::Twin);
        }
        let id = match parent {
            Parent::None => return Ok(None),
            Parent::Before(distance) => self.numbering.id(number - distance),
            Parent::Saved(id) => Some(id),
        };
        let id = id.filter(|id| !self.lost_parents.contains(id));
        id.map(Some).ok_or(Why::NoParent)
    }
}

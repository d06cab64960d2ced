//! A writer: one stream, whose nodes it numbers, batches and sends in the background.

mod blocking;
mod ledger;
mod sender;
mod unsaved;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rootline_protocol::identity::{Incarnation, Receipt};
use rootline_protocol::{Code, Event, NodeId, Result, limits, validate_node};
use tokio::sync::Notify;

pub use self::blocking::BlockingWriter;
use self::ledger::Ledger;
use self::sender::Sender;
use crate::streams::Destination;
use crate::{Client, NodeName};

/// Values past the contract's limits are lowered to them.
#[derive(Clone, Copy, Debug)]
pub struct WriterOptions {
    /// A batch is sent when it reaches either size...
    pub batch_nodes: usize,
    pub batch_bytes: usize,
    /// ...or is this old, or someone waits for one of its nodes.
    pub linger: Duration,
    /// Batches sent and not yet acknowledged.
    pub in_flight: usize,
    /// `append` waits while the nodes that are not yet durable take this much.
    pub buffer_bytes: usize,
    /// Allows parents that other writers have not had saved yet. Each node with a parent in another stream then begins
    /// a batch, so it suits writers that take few states over, and want them soon.
    pub wait_for_parents: bool,
}

impl Default for WriterOptions {
    fn default() -> Self {
        WriterOptions {
            batch_nodes: 16_384,
            batch_bytes: 2 << 20,
            linger: Duration::from_millis(50),
            in_flight: 8,
            buffer_bytes: 32 << 20,
            wait_for_parents: false,
        }
    }
}

/// A batch is retried unchanged until the client's deadline. If that passes, or the batch is refused
/// for good, the writer has failed: its calls return that error, and [`Writer::seal`] tells what is saved.
///
/// Every method may be cancelled. A dropped writer sends what it holds. If the process ends before all is
/// saved, and no call has returned the failure, that is printed and the exit status is 1.
pub struct Writer {
    shared: Arc<Shared>,
    first_id: NodeId,
}

struct Shared {
    client: Client,
    tree: String,
    incarnation: Incarnation,
    waits_for_parents: bool,
    ledger: Mutex<Ledger>,
    /// Wakes the sender.
    news: Notify,
    /// Wakes those who wait for an acknowledgement.
    progress: Notify,
}

impl Shared {
    fn destination(&self) -> Destination<'_> {
        Destination {
            tree: &self.tree,
            incarnation: Some(self.incarnation),
            waits_for_parents: self.waits_for_parents,
        }
    }

    /// Waits until the ids before `end` are durable, or the writer has failed.
    async fn reach(&self, end: NodeId) -> Result<()> {
        self.when(
            |ledger| if ledger.durable_end >= end { Some(Ok(())) } else { ledger.tell_failure().map(Err) },
        )
        .await
    }

    /// Tries `attempt` now and after each acknowledgement, until it gives something.
    async fn when<T>(&self, mut attempt: impl FnMut(&mut Ledger) -> Option<T>) -> T {
        loop {
            // Made first, so that an acknowledgement during the attempt is not missed.
            let progress = self.progress.notified();
            let outcome = attempt(&mut self.ledger.lock());
            match outcome {
                Some(outcome) => return outcome,
                None => progress.await,
            }
        }
    }
}

impl Client {
    /// Opens a new stream.
    pub async fn writer(&self, tree: &str) -> Result<Writer> {
        self.writer_with(tree, WriterOptions::default()).await
    }

    pub async fn writer_with(&self, tree: &str, options: WriterOptions) -> Result<Writer> {
        let (writer, sender) = self.fork().open_writer(tree, options).await?;
        tokio::spawn(sender.run());
        Ok(writer)
    }

    async fn open_writer(self, tree: &str, options: WriterOptions) -> Result<(Writer, Sender)> {
        let Receipt { tree, incarnation, ids } = self.open(tree).await?;
        let first_id = ids.start;
        let ledger = Mutex::new(Ledger::new(first_id, options));
        let (news, progress) = (Notify::new(), Notify::new());
        let shared = Arc::new(Shared {
            client: self,
            tree,
            incarnation,
            waits_for_parents: options.wait_for_parents,
            ledger,
            news,
            progress,
        });
        let most_in_flight = options.in_flight.clamp(1, limits::STREAM_BATCHES_IN_FLIGHT);
        Ok((Writer { shared: shared.clone(), first_id }, Sender { shared, most_in_flight }))
    }
}

impl Writer {
    pub fn first_id(&self) -> NodeId {
        self.first_id
    }

    /// The id that the next node will get.
    pub fn next_id(&self) -> NodeId {
        self.shared.ledger.lock().next_id
    }

    /// The stream's nodes before this id are durable.
    pub fn durable_end(&self) -> NodeId {
        self.shared.ledger.lock().durable_end
    }

    /// Numbers a node and queues it; waits only while the buffer is full. The id can be a parent in
    /// this writer at once, and elsewhere once it is durable. A node past a limit is refused alone.
    ///
    /// A simulated clock runs on while this waits, so a deterministic simulation needs a [`BlockingWriter`].
    pub async fn append(
        &self,
        parent: Option<NodeId>,
        key: Option<&str>,
        events: &[Event<'_>],
    ) -> Result<NodeId> {
        // Lets the sender run now and then, even if the caller never waits for anything.
        tokio::task::coop::consume_budget().await;
        validate_node(key, events.iter().copied())?;
        let bytes = ledger::node_bytes(key, events)?;
        let (id, has_news) = self
            .shared
            .when(|ledger| {
                if let Err(error) = ledger.tell_failure().map_or_else(|| ledger.check_next(parent), Err) {
                    return Some(Err(error));
                }
                if ledger.has_room(bytes) {
                    return Some(Ok(ledger.add(parent, key, events, bytes)));
                }
                self.hurry(ledger, ledger.durable_end + 1);
                None
            })
            .await?;
        if has_news {
            self.shared.news.notify_one();
        }
        Ok(id)
    }

    /// As [`Writer::append`], below a node that is named by its id or its key. A key is looked up in the tree, once
    /// all that this writer holds is durable.
    pub async fn append_below(
        &self,
        parent: impl Into<NodeName>,
        key: Option<&str>,
        events: &[Event<'_>],
    ) -> Result<NodeId> {
        let parent = parent.into();
        if let NodeName::Key(_) = parent {
            self.flush().await?;
        }
        let parent = self.shared.client.resolve(&self.shared.tree, parent).await?;
        self.append(Some(parent), key, events).await
    }

    /// Waits until this node, and so every earlier one of the writer, is durable.
    pub async fn wait_durable(&self, id: NodeId) -> Result<()> {
        self.wait_for_end(self.end_of(id)?).await
    }

    /// Gives `id` once it is durable. Unlike [`Writer::wait_durable`] it lets the node's batch fill, and it
    /// borrows nothing: spawn it or queue it to hand the node over, and go on appending.
    pub fn durable(&self, id: NodeId) -> impl Future<Output = Result<NodeId>> + Send + use<> {
        let (shared, end) = (self.shared.clone(), self.end_of(id));
        async move { shared.reach(end?).await.map(|()| id) }
    }

    /// Waits until all that was appended before this call is durable.
    pub async fn flush(&self) -> Result<()> {
        self.wait_for_end(self.next_id()).await
    }

    /// Flushes, then seals the stream. Returns the id after its last node.
    pub async fn close(self) -> Result<NodeId> {
        self.flush().await?;
        self.seal().await
    }

    /// Seals the stream without flushing. Returns its first id that is not saved and never will be.
    pub async fn seal(self) -> Result<NodeId> {
        self.shared.ledger.lock().fail(Code::Conflict.error("the stream is sealed"));
        let sealed = self.shared.client.seal_in(self.shared.destination(), self.first_id).await;
        self.shared.ledger.lock().unsaved = None;
        sealed
    }

    fn end_of(&self, id: NodeId) -> Result<NodeId> {
        match (self.first_id..self.next_id()).contains(&id) {
            true => Ok(id + 1),
            false => Err(Code::BadRequest.error(format!("node {id} was not appended by this writer"))),
        }
    }

    async fn wait_for_end(&self, end: NodeId) -> Result<()> {
        self.hurry(&mut self.shared.ledger.lock(), end);
        self.shared.reach(end).await
    }

    fn hurry(&self, ledger: &mut Ledger, end: NodeId) {
        if end > ledger.wanted_end {
            ledger.wanted_end = end;
            self.shared.news.notify_one();
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.ledger.lock().dropped = true;
        self.shared.news.notify_one();
    }
}

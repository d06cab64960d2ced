//! A writer whose calls block their thread, for simulators.
//!
//! A task that awaits lets its executor go on, and a simulated clock with it. So this writer never yields. Its sender
//! runs on a thread and a runtime of its own, and shares no connection or clock with the caller's.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake};
use std::thread::{self, Thread};

use rootline_protocol::{Error, Event, NodeId, Result};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;

use super::{Writer, WriterOptions};
use crate::Client;

/// A [`Writer`] that needs no runtime, and can be used inside any: also one that has a single thread or a paused clock.
///
/// A dropped one sends what it holds while the process lives, so call [`BlockingWriter::close`].
pub struct BlockingWriter {
    writer: Writer,
    background: Background,
}

/// The writer's runtime. It runs until this is dropped and the sender has ended.
struct Background {
    runtime: Handle,
    _in_use: oneshot::Sender<()>,
}

impl Client {
    /// Opens a new stream, and starts a thread for it.
    pub fn blocking_writer(&self, tree: &str) -> Result<BlockingWriter> {
        self.blocking_writer_with(tree, WriterOptions::default())
    }

    pub fn blocking_writer_with(&self, tree: &str, options: WriterOptions) -> Result<BlockingWriter> {
        let (client, tree) = (self.clone(), tree.to_owned());
        let (opened, opening) = oneshot::channel();
        let run = move || {
            let runtime = match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime,
                Err(cause) => return drop(opened.send(Err(cannot_run(cause)))),
            };
            runtime.block_on(async {
                let open = async { client.detach()?.open_writer(&tree, options).await };
                let (writer, sender) = match open.await {
                    Ok(both) => both,
                    Err(error) => return drop(opened.send(Err(error))),
                };
                let (_in_use, unused) = oneshot::channel();
                let background = Background { runtime: Handle::current(), _in_use };
                drop(opened.send(Ok(BlockingWriter { writer, background })));
                sender.run().await;
                _ = unused.await;
            });
        };
        thread::Builder::new().name("rootline-writer".into()).spawn(run).map_err(cannot_run)?;
        block_on(opening).map_err(cannot_run)?
    }
}

impl BlockingWriter {
    pub fn first_id(&self) -> NodeId {
        self.writer.first_id()
    }

    /// The id that the next node will get.
    pub fn next_id(&self) -> NodeId {
        self.writer.next_id()
    }

    /// The stream's nodes before this id are durable.
    pub fn durable_end(&self) -> NodeId {
        self.writer.durable_end()
    }

    /// As [`Writer::append`]. It blocks only while the buffer is full.
    pub fn append(&self, parent: Option<NodeId>, key: Option<&str>, events: &[Event<'_>]) -> Result<NodeId> {
        // A batch's age goes by the sender's clock.
        let _clock = self.background.runtime.enter();
        block_on(self.writer.append(parent, key, events))
    }

    /// Blocks until this node, and so every earlier one of the writer, is durable.
    pub fn wait_durable(&self, id: NodeId) -> Result<()> {
        block_on(self.writer.wait_durable(id))
    }

    /// Blocks until all that was appended before this call is durable.
    pub fn flush(&self) -> Result<()> {
        block_on(self.writer.flush())
    }

    /// Flushes, then seals the stream. Returns the id after its last node.
    pub fn close(self) -> Result<NodeId> {
        self.flush()?;
        self.seal()
    }

    /// Seals the stream without flushing. Returns its first id that is not saved and never will be.
    pub fn seal(self) -> Result<NodeId> {
        block_on(self.background.runtime.spawn(self.writer.seal())).map_err(cannot_run)?
    }
}

fn cannot_run(cause: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("the writer's thread cannot run: {cause}"))
}

/// Those of Tokio and of `futures` panic inside their own executors.
fn block_on<F: Future>(future: F) -> F::Output {
    struct Unpark(Thread);

    impl Wake for Unpark {
        fn wake(self: Arc<Self>) {
            self.0.unpark();
        }
    }

    // A caller's task has a budget, after which Tokio would wait for it to yield.
    let mut future = pin!(unconstrained(future));
    let waker = Arc::new(Unpark(thread::current())).into();
    loop {
        match future.as_mut().poll(&mut Context::from_waker(&waker)) {
            Poll::Ready(output) => return output,
            Poll::Pending => thread::park(),
        }
    }
}

//! The node that has started this process, as a [`Snapshot`].

use std::collections::HashMap;
use std::io::{self, Read, Write, stdin, stdout};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{process, thread};

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rootline_protocol::NodeId;
use rootline_protocol::sql::messages::{self, Reply, Request};
use rootline_protocol::sql::{Caveats, Finding, Scan};
use serde::de::DeserializeOwned;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::batches::batches;
use crate::{Part, Snapshot, SnapshotError};

#[derive(Debug, Default)]
pub struct Parent {
    threads: usize,
    next_call: AtomicU32,
    /// The parent sends only what a call has room for.
    calls: Mutex<HashMap<u32, UnboundedSender<Reply>>>,
    caveats: Mutex<Caveats>,
}

/// Dropping it cancels the call.
struct Call {
    parent: Arc<Parent>,
    number: u32,
    replies: UnboundedReceiver<Reply>,
}

impl Parent {
    /// The process ends when its parent does.
    pub fn listen(threads: usize) -> io::Result<Arc<Parent>> {
        let parent = Arc::new(Parent { threads, ..Parent::default() });
        let listener = parent.clone();
        thread::Builder::new().spawn(move || {
            while let Ok((call, reply)) = receive::<(u32, Reply)>(&mut stdin().lock()) {
                listener.deliver(call, reply);
            }
            process::exit(1)
        })?;
        Ok(parent)
    }

    pub fn send(&self, request: &Request) {
        let (frame, mut output) = (messages::frame(request), stdout().lock());
        if output.write_all(&frame).and_then(|()| output.flush()).is_err() {
            process::exit(1);
        }
    }

    /// Of all the scans that have given a row or have ended.
    pub fn caveats(&self) -> Caveats {
        self.caveats.lock().clone()
    }

    fn deliver(&self, call: u32, reply: Reply) {
        if let Reply::Caveats(Caveats { thinned, unknown_kinds }) = reply {
            let mut all = self.caveats.lock();
            all.thinned |= thinned;
            all.unknown_kinds.extend(unknown_kinds);
        } else if let Some(replies) = self.calls.lock().get(&call) {
            let _or_it_was_cancelled = replies.send(reply);
        }
    }

    fn call(&self, request: impl FnOnce(u32) -> Request) -> (u32, UnboundedReceiver<Reply>) {
        let (number, (sender, replies)) = (self.next_call.fetch_add(1, Relaxed), unbounded_channel());
        self.calls.lock().insert(number, sender);
        self.send(&request(number));
        (number, replies)
    }
}

#[async_trait]
impl Snapshot for Parent {
    /// The node itself reads side by side.
    async fn parts(&self, _: &Scan) -> Result<Vec<Part>, SnapshotError> {
        Ok(vec![Part(Vec::new())])
    }

    fn read(
        self: Arc<Self>,
        scan: Arc<Scan>,
        _: Part,
    ) -> BoxStream<'static, Result<RecordBatch, SnapshotError>> {
        let (threads, asked) = (self.threads, Scan::clone(&scan));
        // It begins when it is first polled, so that a join's second scan does not wait with its replies in memory.
        let begin = async move {
            let (number, replies) = self.call(|call| Request::Scan { call, scan: asked, ahead: 2 });
            stream::unfold(Call { parent: self, number, replies }, Call::next_found)
        };
        let convert = move |found: Result<_, SnapshotError>| {
            let scan = scan.clone();
            let converted = tokio::spawn(async move {
                found.and_then(|found: Bytes| batches(&scan, &found).map_err(failure))
            });
            async { converted.await.map_err(failure)? }
        };
        let converted = stream::once(begin).flatten().map(convert).buffer_unordered(threads);
        converted.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed()
    }

    async fn ancestors(&self, ids: &[NodeId]) -> Result<Vec<Option<u32>>, SnapshotError> {
        let (number, mut replies) = self.call(|call| Request::Ancestors { call, ids: ids.to_vec() });
        let reply = replies.recv().await;
        self.calls.lock().remove(&number);
        match reply {
            Some(Reply::Ancestors(ancestors)) => Ok(ancestors),
            _ => Err(failure("the node sent something other than ancestors")),
        }
    }
}

impl Call {
    async fn next_found(mut self) -> Option<(Result<Bytes, SnapshotError>, Call)> {
        match self.replies.recv().await {
            Some(Reply::EndOfScan) => None,
            Some(Reply::Found(Finding::Nodes(found))) => {
                self.parent.send(&Request::More { call: self.number });
                Some((Ok(found), self))
            }
            _ => Some((Err(failure("the node sent something other than rows")), self)),
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.parent.calls.lock().remove(&self.number);
        self.parent.send(&Request::Cancel { call: self.number });
    }
}

pub fn receive<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut message = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut message)?;
    messages::decode(&message).ok_or_else(|| io::Error::other("this is no message of a node"))
}

fn failure(cause: impl ToString) -> SnapshotError {
    Arc::new(io::Error::other(cause.to_string()))
}

//! The node that has started this process, as a [`Snapshot`].

use std::collections::{BTreeSet, HashMap};
use std::io::{self, Read, Write, stdin, stdout};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{process, thread};

use async_trait::async_trait;
use futures::stream::{self, StreamExt};
use parking_lot::Mutex;
use rootline_protocol::NodeId;
use rootline_protocol::sql::messages::{self, Reply, Request};
use rootline_protocol::sql::{Caveats, Finding, Hints, Scan, Table, Within};
use serde::de::DeserializeOwned;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::{Findings, Snapshot, SnapshotError};

#[derive(Debug, Default)]
pub struct Parent {
    next_call: AtomicU32,
    /// The parent sends only what a call has room for.
    calls: Mutex<HashMap<u32, UnboundedSender<Reply>>>,
    caveats: Mutex<Caveats>,
}

/// Dropping it cancels the call.
pub struct Call {
    parent: Arc<Parent>,
    pub number: u32,
    replies: UnboundedReceiver<Reply>,
    /// The parent has begun it.
    is_a_part: bool,
}

impl Parent {
    /// The process ends when its parent does. If it takes a scan's steps, each call that the parent begins goes to `parts`.
    pub fn listen(parts: Option<UnboundedSender<Call>>) -> io::Result<Arc<Parent>> {
        let parent = Arc::new(Parent::default());
        let listener = parent.clone();
        thread::Builder::new().spawn(move || {
            while let Ok((call, reply)) = receive::<(u32, Reply)>(&mut stdin().lock()) {
                if let Some(parts) = parts.as_ref().filter(|_| !listener.calls.lock().contains_key(&call)) {
                    let (sender, replies) = unbounded_channel();
                    listener.calls.lock().insert(call, sender);
                    let _or_it_is_ending =
                        parts.send(Call { parent: listener.clone(), number: call, replies, is_a_part: true });
                }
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

    /// Adds the unknown ones to the caveats, by a scan of no node.
    pub async fn look_up(self: Arc<Self>, kinds: &BTreeSet<String>) -> Result<(), SnapshotError> {
        if !kinds.is_empty() {
            let (table, within, kinds) = (Table::Events, Within::Tree, Some(kinds.clone()));
            let hints = Hints { ids: Some(BTreeSet::new()), ..Hints::default() };
            let scan = Scan { table, within, kinds, columns: Vec::new(), hints, steps: None };
            self.read(&scan).next().await.transpose()?;
        }
        Ok(())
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
    fn read(self: Arc<Self>, scan: &Scan) -> Findings {
        let scan = scan.clone();
        // It begins when it is first polled, so that a join's second scan does not wait with its replies in memory.
        let begin = async move {
            let (number, replies) = self.call(|call| Request::Scan { call, scan });
            Call { parent: self, number, replies, is_a_part: false }.findings()
        };
        stream::once(begin).flatten().boxed()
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
    pub fn findings(self) -> Findings {
        stream::unfold(self, Call::next_finding).boxed()
    }

    async fn next_finding(mut self) -> Option<(Result<Finding, SnapshotError>, Call)> {
        match self.replies.recv().await {
            Some(Reply::EndOfScan) => None,
            Some(Reply::Found(finding)) => {
                self.parent.send(&Request::More { call: self.number, weight: finding.weight() });
                Some((Ok(finding), self))
            }
            _ => Some((Err(failure("the node sent something other than rows")), self)),
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        // A part stays known, so that its late rows do not begin it again.
        if !self.is_a_part {
            self.parent.calls.lock().remove(&self.number);
            self.parent.send(&Request::Cancel { call: self.number });
        }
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

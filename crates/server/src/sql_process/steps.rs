//! Has a child process take the steps of another node's SQL scan, on the parts that this node reads.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rootline_engine::{Outputs, Reduce};
use rootline_protocol::sql::messages::{self, Reply, Request, Start, Task};
use rootline_protocol::sql::{Finding, Scan};
use rootline_protocol::{Error, Result};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, ChildStdin};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::{requests, start, threads_for};
use crate::scan_priority::ProcessPriority;

/// The parts in hand, by their calls' numbers. `None` once the child is silent.
type Parts = Mutex<Option<HashMap<u32, UnboundedSender<Request>>>>;

/// Dropping it kills the child.
struct Process {
    _priority: ProcessPriority,
    _child: Child,
    /// With the first message, until that is sent.
    input: tokio::sync::Mutex<(ChildStdin, Option<Start>)>,
    parts: Arc<Parts>,
    next_call: AtomicU32,
}

pub fn start_reducing(scan: &Scan, memory: u64) -> Result<Reduce> {
    let (child, priority, input, output) = start()?;
    let parts = Arc::new(Parts::new(Some(HashMap::new())));
    let for_requests = parts.clone();
    tokio::spawn(async move {
        let mut requests = requests(output);
        while let Some(request @ (Request::More { call, .. } | Request::Reduced { call, .. })) =
            requests.next().await
        {
            for_requests.lock().as_ref().and_then(|parts| parts.get(&call)?.send(request).ok());
        }
        for_requests.lock().take();
    });
    let first = Start {
        task: Task::Steps(scan.clone()),
        memory,
        threads: threads_for(memory),
        niceness: priority.niceness,
    };
    let process = Arc::new(Process {
        _priority: priority,
        _child: child,
        input: (input, Some(first)).into(),
        parts,
        next_call: 0.into(),
    });
    Ok(Box::new(move |found| stream::once(process.clone().reduce(found)).boxed()))
}

impl Process {
    async fn reduce(self: Arc<Self>, mut found: Outputs<Bytes>) -> Result<Bytes> {
        let (call, (sender, mut requests)) = (self.next_call.fetch_add(1, Relaxed), unbounded_channel());
        self.parts.lock().as_mut().ok_or_else(has_ended)?.insert(call, sender);
        let (mut untaken, mut is_sent) = (0, false);
        loop {
            // All the parts in hand share the memory of two scans.
            if !is_sent && untaken <= Finding::AHEAD / 4 {
                let finding = found.try_next().await?.map(Finding::Rows);
                (untaken, is_sent) =
                    (untaken + finding.as_ref().map_or(0, Finding::weight), finding.is_none());
                self.send(call, finding.map_or(Reply::EndOfScan, Reply::Found)).await?;
                continue;
            }
            match requests.recv().await {
                Some(Request::More { weight, .. }) => untaken -= weight,
                // A limit may end the steps early.
                Some(Request::Reduced { bytes, .. }) => {
                    self.parts.lock().as_mut().map(|parts| parts.remove(&call));
                    return Ok(bytes);
                }
                _ => return Err(has_ended()),
            }
        }
    }

    /// A write that is dropped halfway harms nothing, since the parts are only ever dropped together.
    async fn send(&self, call: u32, reply: Reply) -> Result<()> {
        let (frame, (input, first)) = (messages::frame(&(call, reply)), &mut *self.input.lock().await);
        if let Some(first) = first.take() {
            input.write_all(&messages::frame(&first)).await.map_err(|_| has_ended())?;
        }
        input.write_all(&frame).await.map_err(|_| has_ended())
    }
}

fn has_ended() -> Error {
    Error::unavailable("the process for another node's SQL has ended")
}

//! One worker's lines, and the answers to its waits.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use memchr::memchr;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::{Intake, QUEUED_BYTES};
use crate::keeper::{Message, Refusal};
use crate::line::{Nodes, Until};

/// The largest body fits, even if each of its bytes is escaped.
const LINE_BYTES: usize = 32 << 20;
/// Of a line that is longer than that.
const KEPT_BYTES: usize = 1 << 20;
const FIRST_BUFFER_BYTES: usize = 4 << 10;
/// A pipe holds 64 KiB, and its writer is not to be kept waiting.
const LITTLE_BYTES: usize = 32 << 10;
const BUFFER_BYTES: usize = 256 << 10;
/// One connection's share of the queue. It is also what one that gets blocked has added by then.
const SHARE_BYTES: usize = 2 << 20;
const UNANSWERED_WAITS: usize = 1024;
/// What a chunk or a refusal takes besides its lines.
const OVERHEAD_BYTES: usize = 512;

/// Consecutive lines of one connection, of which only the last may be a wait.
#[derive(Default)]
pub struct Chunk {
    pub connection: u64,
    pub nodes: Nodes,
    pub refusals: Vec<Refusal>,
    pub wait: Option<(Until, oneshot::Sender<Answer>)>,
    bytes: usize,
    share: Option<OwnedSemaphorePermit>,
    room: Option<OwnedSemaphorePermit>,
}

#[derive(Default)]
pub struct Answer {
    /// The first cause.
    pub error: Option<String>,
    /// How many refusals this reports.
    pub refused: u64,
}

struct Reader<'a> {
    intake: &'a Intake,
    number: u64,
    lines: u64,
    chunk: Chunk,
    share: Arc<Semaphore>,
    is_held: watch::Receiver<bool>,
    answers: mpsc::Sender<oneshot::Receiver<Answer>>,
}

impl Intake {
    /// Ends once the input has, and every wait is answered or its worker is gone.
    pub(super) async fn converse(
        &self,
        number: u64,
        input: impl AsyncRead + Unpin,
        output: impl AsyncWrite + Unpin,
        slot: Option<OwnedSemaphorePermit>,
    ) -> io::Result<()> {
        let ((hold, is_held), (answers, due)) = (watch::channel(false), mpsc::channel(UNANSWERED_WAITS));
        self.keeper.send(Message::Opened(number, hold)).ok();
        let reader = Reader {
            intake: self,
            number,
            lines: 0,
            chunk: Chunk::default(),
            share: Semaphore::new(SHARE_BYTES).into(),
            is_held,
            answers,
        };
        let (read, _worker_is_gone) = tokio::join!(reader.read(input), self.answer(due, output));
        self.keeper.send(Message::Closed(number, slot)).ok();
        read
    }

    async fn answer(
        &self,
        mut due: mpsc::Receiver<oneshot::Receiver<Answer>>,
        mut output: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        while let Some(mut answer) = due.recv().await {
            let Answer { error, refused } = loop {
                match tokio::time::timeout(Duration::from_secs(1), &mut answer).await {
                    Ok(answer) => break answer.map_err(io::Error::other)?,
                    // This fails if the worker has died, which frees its connection during an outage.
                    Err(_) => drop(output.write(&[]).await?),
                }
            };
            let line = error.map_or("{\"ok\": true}\n".into(), |error| {
                let error = serde_json::Value::from(error);
                format!("{{\"ok\": false, \"refused\": {refused}, \"error\": {error}}}\n")
            });
            output.write_all(line.as_bytes()).await?;
            output.flush().await?;
            self.metrics.untold.dec_by(refused as i64);
        }
        Ok(())
    }
}

impl Reader<'_> {
    async fn read(mut self, mut input: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(FIRST_BUFFER_BYTES);
        let (mut long_line, mut skips_line) = (None, false);
        let outcome = loop {
            let mut searched = buffer.len();
            match input.read_buf(&mut buffer).await {
                Ok(0) => break Ok(()),
                Ok(_) => {}
                Err(error) => break Err(error),
            }
            let (was_filled, mut start) = (buffer.len() == buffer.capacity(), 0);
            self.intake
                .has_read_little
                .fetch_or(!was_filled && buffer.len() - searched < LITTLE_BYTES, Ordering::Relaxed);
            while let Some(end) = memchr(b'\n', &buffer[searched..]).map(|found| searched + found) {
                if !std::mem::take(&mut skips_line)
                    && let Some(until) = self.take(&buffer[start..end], "is malformed")
                {
                    self.wait(until).await;
                }
                (start, searched) = (end + 1, end + 1);
            }
            buffer.drain(..start);
            if buffer.len() > LINE_BYTES && !skips_line {
                self.lines += 1;
                self.refuse(&buffer[..KEPT_BYTES], "has over 32 MiB, of which only the first is kept");
                skips_line = true;
            }
            if skips_line {
                buffer.clear();
            }
            self.pass_on().await;
            if buffer.len() >= BUFFER_BYTES && long_line.is_none() {
                long_line = self.intake.long_lines.acquire().await.ok();
            } else if buffer.len() < BUFFER_BYTES && long_line.take().is_some() {
                buffer.shrink_to(BUFFER_BYTES);
            }
            if was_filled {
                let most = if long_line.is_some() { LINE_BYTES + 1 } else { BUFFER_BYTES };
                buffer.reserve_exact((2 * buffer.capacity()).min(most) - buffer.len());
            }
        };
        // A whole object has lost nothing with its line end.
        if let Some(until) = self.take(&buffer, "is cut off by the end of its input") {
            self.wait(until).await;
        }
        self.pass_on().await;
        self.intake.keeper.send(Message::Read).ok();
        outcome
    }

    fn take(&mut self, line: &[u8], fault: &str) -> Option<Until> {
        self.lines += 1;
        self.chunk.bytes += line.len();
        self.chunk.nodes.read(line).unwrap_or_else(|cause| {
            let cause = &cause[..cause.floor_char_boundary(300)];
            self.refuse(line, &format!("{fault}: {cause}"));
            None
        })
    }

    fn refuse(&mut self, line: &[u8], fault: &str) {
        self.chunk.bytes += line.len() + OVERHEAD_BYTES;
        self.chunk
            .refusals
            .push(Refusal { line: line.into(), cause: format!("line {} {fault}", self.lines) });
    }

    async fn wait(&mut self, until: Until) {
        let (answer, due) = oneshot::channel();
        self.chunk.wait = Some((until, answer));
        self.answers.send(due).await.ok();
        self.pass_on().await;
    }

    async fn pass_on(&mut self) {
        if self.chunk.bytes == 0 {
            return;
        }
        let mut chunk = Chunk { connection: self.number, ..std::mem::take(&mut self.chunk) };
        let bytes = (chunk.bytes + OVERHEAD_BYTES).min(QUEUED_BYTES);
        chunk.share = self.share.clone().acquire_many_owned(bytes.min(SHARE_BYTES) as u32).await.ok();
        self.is_held.wait_for(|&is_held| !is_held).await.ok();
        chunk.room = self.intake.queue_room.clone().acquire_many_owned(bytes as u32).await.ok();
        self.intake.keeper.send(Message::Lines(chunk)).ok();
    }
}

//! One worker's lines, and the answers to its waits.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use memchr::memchr;
use tokio::io::AsyncRead;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::buffer::Buffer;
use super::output::Output;
use super::{Intake, QUEUED_BYTES};
use crate::keeper::{Message, Refusal};
use crate::line::{Nodes, Until};

/// The largest body fits, even if each of its bytes is escaped.
const LINE_BYTES: usize = 32 << 20;
/// Of a line that is longer than that.
const KEPT_BYTES: usize = 1 << 20;
/// A pipe holds 64 KiB, and its writer is not to be kept waiting.
const LITTLE_BYTES: usize = 32 << 10;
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
    /// It finishes a line for whose permit others may wait, even if it is held.
    has_line_permit: bool,
    answers: mpsc::Sender<oneshot::Receiver<Answer>>,
}

impl Intake {
    /// Ends once the input has, and every wait is answered or its worker is gone.
    pub(super) async fn converse(
        &self,
        number: u64,
        input: impl AsyncRead + Unpin,
        output: Output<'_>,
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
            has_line_permit: false,
            answers,
        };
        let (read, answered) = tokio::join!(reader.read(input), self.answer(due, output));
        self.keeper.send(Message::Closed(number, slot)).ok();
        // A worker may leave without its answers.
        read.and(
            answered
                .or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) }),
        )
    }

    async fn answer(
        &self,
        mut due: mpsc::Receiver<oneshot::Receiver<Answer>>,
        mut output: Output<'_>,
    ) -> io::Result<()> {
        while let Some(mut answer) = due.recv().await {
            let Answer { error, refused } = loop {
                match tokio::time::timeout(Duration::from_secs(1), &mut answer).await {
                    Ok(answer) => break answer.map_err(io::Error::other)?,
                    Err(_) => output.probe().await?,
                }
            };
            let line = error.map_or("{\"ok\": true}\n".into(), |error| {
                let error = serde_json::Value::from(error);
                format!("{{\"ok\": false, \"refused\": {refused}, \"error\": {error}}}\n")
            });
            output.send(line).await?;
            self.metrics.untold.dec_by(refused as i64);
        }
        Ok(())
    }
}

impl Reader<'_> {
    async fn read(mut self, mut input: impl AsyncRead + Unpin) -> io::Result<()> {
        let (mut buffer, mut skips_line) = (Buffer::new(&self.intake.permits), false);
        let outcome = loop {
            let (added, was_filled) = match buffer.read(&mut input).await {
                Ok((0, _)) => break Ok(()),
                Ok(read) => read,
                Err(error) => break Err(error),
            };
            self.intake.has_read_little.fetch_or(!was_filled && added < LITTLE_BYTES, Ordering::Relaxed);
            let bytes = &mut buffer.bytes;
            let (mut start, mut searched) = (0, bytes.len() - added);
            while let Some(end) = memchr(b'\n', &bytes[searched..]).map(|found| searched + found) {
                if !std::mem::take(&mut skips_line)
                    && let Some(until) = self.take(&bytes[start..end], "is malformed")
                {
                    self.wait(until).await;
                }
                (start, searched) = (end + 1, end + 1);
            }
            bytes.drain(..start);
            if bytes.len() > LINE_BYTES && !skips_line {
                self.refuse_too_long(bytes);
                skips_line = true;
            }
            if skips_line {
                bytes.clear();
            }
            self.pass_on().await;
            buffer.shrink(added);
            self.has_line_permit = buffer.has_line_permit();
            if buffer.needs_line_permit() {
                self.heed_hold().await;
                buffer.get_line_permit().await;
                self.has_line_permit = true;
            }
        };
        // A whole object has lost nothing with its line end.
        if let Some(until) = self.take(&buffer.bytes, "is cut off by the end of its input") {
            self.wait(until).await;
        }
        self.pass_on().await;
        self.intake.keeper.send(Message::Read).ok();
        outcome
    }

    fn refuse_too_long(&mut self, line: &[u8]) {
        self.lines += 1;
        self.refuse(&line[..KEPT_BYTES], "has over 32 MiB, of which only the first is kept");
    }

    fn take(&mut self, line: &[u8], fault: &str) -> Option<Until> {
        if line.len() > LINE_BYTES {
            self.refuse_too_long(line);
            return None;
        }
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

    async fn heed_hold(&mut self) {
        if !self.has_line_permit {
            self.is_held.wait_for(|&is_held| !is_held).await.ok();
        }
    }

    async fn pass_on(&mut self) {
        if self.chunk.bytes == 0 {
            return;
        }
        let mut chunk = Chunk { connection: self.number, ..std::mem::take(&mut self.chunk) };
        let bytes = (chunk.bytes + OVERHEAD_BYTES).min(QUEUED_BYTES);
        chunk.share = self.share.clone().acquire_many_owned(bytes.min(SHARE_BYTES) as u32).await.ok();
        self.heed_hold().await;
        chunk.room = self.intake.queue_room.clone().acquire_many_owned(bytes as u32).await.ok();
        self.intake.keeper.send(Message::Lines(chunk)).ok();
    }
}

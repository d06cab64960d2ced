//! A connection's bytes that are read and not yet parsed.
//!
//! Thousands of workers may be blocked at once, so each has only a small buffer of its own. More takes a permit.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Semaphore, SemaphorePermit};

/// What a connection reads at once, and how much of a line it may keep.
const NARROW_BYTES: usize = 8 << 10;
/// The same, with a permit.
const WIDE_BYTES: usize = 256 << 10;
const WIDE_READERS: usize = 64;
/// How many lines that pass a narrow buffer are read at once, and how many that pass a wide one.
const MEDIUM_LINES: usize = 256;
const LONG_LINES: usize = 8;
/// A standard stream may have been left non-blocking, and others share that mode.
pub const STREAM_RETRY: Duration = Duration::from_millis(2);

pub struct Permits {
    wide_readers: Semaphore,
    medium_lines: Semaphore,
    long_lines: Semaphore,
}

impl Permits {
    pub fn new() -> Permits {
        let [wide_readers, medium_lines, long_lines] =
            [WIDE_READERS, MEDIUM_LINES, LONG_LINES].map(Semaphore::new);
        Permits { wide_readers, medium_lines, long_lines }
    }
}

pub struct Buffer<'a> {
    pub bytes: Vec<u8>,
    permits: &'a Permits,
    /// Nobody waits for this one, so a connection that is idle or blocked may keep it.
    wide: Option<SemaphorePermit<'a>>,
    /// For the unfinished line, and whether that is long.
    line: Option<(SemaphorePermit<'a>, bool)>,
}

impl<'a> Buffer<'a> {
    pub fn new(permits: &'a Permits) -> Buffer<'a> {
        Buffer { bytes: Vec::new(), permits, wide: None, line: None }
    }

    fn read_size(&self) -> usize {
        if self.wide.is_some() { WIDE_BYTES } else { NARROW_BYTES }
    }

    /// Returns how many bytes it has added, and whether more may have been there.
    pub async fn read(&mut self, input: &mut (impl AsyncRead + Unpin)) -> io::Result<(usize, bool)> {
        let size = self.read_size();
        self.bytes.reserve(size);
        loop {
            match input.take(size as u64).read_buf(&mut self.bytes).await {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    tokio::time::sleep(STREAM_RETRY).await
                }
                added => return added.map(|added| (added, added == size)),
            }
        }
    }

    /// Others may wait for that permit, so its connection is not to be blocked before the line is passed on.
    pub fn has_line_permit(&self) -> bool {
        self.line.is_some()
    }

    /// Gives back what it no longer needs after a read of so many bytes, whose whole lines are removed.
    pub fn shrink(&mut self, added: usize) {
        self.wide = match added < NARROW_BYTES {
            true => None,
            false => self.wide.take().or_else(|| self.permits.wide_readers.try_acquire().ok()),
        };
        let has_ended_a_line = self.bytes.len() < added;
        self.line.take_if(|_| has_ended_a_line);
        if self.line.is_none() {
            self.bytes.shrink_to(2 * self.read_size());
        }
    }

    pub fn needs_line_permit(&self) -> bool {
        match self.line {
            None => self.bytes.len() >= self.read_size(),
            Some((_, is_long)) => !is_long && self.bytes.len() >= WIDE_BYTES,
        }
    }

    pub async fn get_line_permit(&mut self) {
        let is_long = self.bytes.len() >= WIDE_BYTES;
        let permits = if is_long { &self.permits.long_lines } else { &self.permits.medium_lines };
        self.line = permits.acquire().await.ok().map(|permit| (permit, is_long));
    }
}

#[tokio::test]
async fn only_a_few_of_many_busy_connections_have_wide_buffers() {
    let permits = Permits::new();
    let mut buffers = Vec::from_iter((0..1000).map(|_| Buffer::new(&permits)));
    for buffer in &mut buffers {
        for _ in 0..3 {
            let (added, _) = buffer.read(&mut tokio::io::repeat(b'\n')).await.unwrap();
            buffer.bytes.clear();
            buffer.shrink(added);
        }
    }
    let wide = buffers.iter().filter(|buffer| buffer.bytes.capacity() > 2 * NARROW_BYTES);
    assert_eq!(wide.count(), WIDE_READERS);
}

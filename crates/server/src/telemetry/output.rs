//! Standard output and error of a process that must outlive a full disk or a stalled log collector.
//!
//! Lines wait in a bounded queue for a thread of their own, and those that find it full are dropped.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

/// A minute of a node's throttled log.
const QUEUE_LINES: usize = 1024;
/// How long a process that is ending waits for its last lines.
const LAST_LINES: Duration = Duration::from_secs(1);

static STDOUT: LazyLock<NonBlocking> = LazyLock::new(|| queue(io::stdout()));
pub(crate) static STDERR: LazyLock<NonBlocking> = LazyLock::new(|| queue(io::stderr()));
static WRITERS: Mutex<Vec<WorkerGuard>> = Mutex::new(Vec::new());
static IS_LOG_CLOSED: RwLock<bool> = RwLock::new(false);

fn queue(sink: impl Write + Send + 'static) -> NonBlocking {
    let (queue, writer) = NonBlockingBuilder::default().buffered_lines_limit(QUEUE_LINES).finish(sink);
    WRITERS.lock().push(writer);
    queue
}

pub fn print(line: impl Display) {
    _ = STDOUT.clone().write(format!("{line}\n").as_bytes());
}

/// Standard error, until the process says why it ends.
pub(crate) struct Log;

impl Write for Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let is_closed = IS_LOG_CLOSED.read();
        if *is_closed { Ok(line.len()) } else { STDERR.clone().write(line) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Tasks that are still running log nothing after it, so a log ends with the cause.
pub fn print_cause_of_exit(line: impl Display) {
    *IS_LOG_CLOSED.write() = true;
    _ = STDERR.clone().write(format!("{line}\n").as_bytes());
}

/// Ends the process once its last lines are written, or have had their chance.
pub fn exit(code: i32) -> ! {
    // Of two threads that exit at once, the second waits here.
    let mut writers = WRITERS.lock();
    let (flushing, flushed) = mpsc::channel::<()>();
    for writer in writers.drain(..) {
        // Dropping a guard flushes. If its queue is full, it complains on standard output, which may block.
        let pair = (writer, flushing.clone());
        _ = std::thread::Builder::new().spawn(move || drop(pair));
    }
    drop(flushing);
    _ = flushed.recv_timeout(LAST_LINES);
    std::process::exit(code)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn nothing_is_logged_after_the_cause_of_an_exit() {
        const IN_CHILD: &str = "ROOTLINE_TEST_EXIT";
        if std::env::var_os(IN_CHILD).is_some() {
            tracing_subscriber::fmt().with_writer(|| Log).init();
            tracing::warn!("before");
            print_cause_of_exit("the cause");
            tracing::warn!("after");
            exit(1);
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        let output = child.arg("nothing_is_logged_after").env(IN_CHILD, "1").output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(log.ends_with("before\nthe cause\n"), "{log}");
    }
}

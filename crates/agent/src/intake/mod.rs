//! The thread that reads and parses what workers send.

mod connection;

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

pub use self::connection::{Answer, Chunk};
use crate::keeper::Message;
use crate::metrics::Metrics;
use crate::note;

const CONNECTIONS: u32 = 4096;
/// Lines that are parsed, and that the keeper has not taken yet.
const QUEUED_BYTES: usize = 32 << 20;
/// How many lines that pass a connection's usual buffer are read at once.
const LONG_LINES: usize = 8;
/// Lines gather for this long after a small read. Otherwise each line would wake the agent, at its worker's cost.
const GATHERING: Duration = Duration::from_micros(200);

/// What the connections share.
struct Intake {
    keeper: mpsc::Sender<Message>,
    queue_room: Arc<Semaphore>,
    long_lines: Semaphore,
    has_read_little: AtomicBool,
    is_stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
}

pub struct Socket {
    path: PathBuf,
    listener: UnixListener,
}

impl Socket {
    /// Replaces only the socket of an agent that has ended.
    pub fn bind(path: &Path) -> Result<Socket> {
        let bind = || {
            if let Ok(found) = fs::symlink_metadata(path) {
                ensure!(found.file_type().is_socket(), "a file is in its place");
                match UnixStream::connect(path) {
                    Ok(_) => bail!("another program listens on it"),
                    Err(error) if error.kind() == ErrorKind::ConnectionRefused => fs::remove_file(path)?,
                    Err(error) => return Err(error.into()),
                }
            }
            let socket = tokio::net::UnixSocket::new_stream()?;
            socket.bind(path)?;
            // Nobody can connect before it listens.
            fs::set_permissions(path, Permissions::from_mode(0o600))?;
            rlimit::increase_nofile_limit(2 * u64::from(CONNECTIONS) + 1024)?;
            Ok(Socket { path: path.into(), listener: socket.listen(CONNECTIONS)?.into_std()? })
        };
        bind().with_context(|| format!("cannot listen on {}", path.display()))
    }
}

pub fn start(
    socket: Option<Socket>,
    keeper: mpsc::Sender<Message>,
    is_stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
) -> Result<()> {
    let (queue_room, long_lines) = (Arc::new(Semaphore::new(QUEUED_BYTES)), Semaphore::new(LONG_LINES));
    let intake = Arc::new(Intake {
        keeper,
        queue_room,
        long_lines,
        has_read_little: false.into(),
        is_stopping,
        metrics,
    });
    let idle = intake.clone();
    let gather = move || {
        if idle.has_read_little.swap(false, Ordering::Relaxed) {
            std::thread::sleep(GATHERING);
        }
    };
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().on_thread_park(gather).build()?;
    std::thread::Builder::new().name("intake".into()).spawn(move || {
        runtime.block_on(async {
            let outcome = match socket {
                Some(socket) => intake.serve(socket).await,
                None => intake.read_standard_input().await,
            };
            intake.keeper.send(Message::InputEnded(outcome)).ok();
            // Waits are still answered.
            std::future::pending::<()>().await
        })
    })?;
    Ok(())
}

impl Intake {
    async fn stopped(&self) {
        self.is_stopping.clone().wait_for(|&is_stopping| is_stopping).await.ok();
    }

    async fn read_standard_input(&self) -> Result<()> {
        tokio::select! {
            outcome = self.converse(0, tokio::io::stdin(), tokio::io::stdout(), None) => {
                outcome.context("cannot read standard input")
            }
            () = self.stopped() => bail!("stopped before the end of standard input; send its lines again"),
        }
    }

    /// After a stop, it still reads all that workers have written.
    async fn serve(self: &Arc<Self>, Socket { path, listener }: Socket) -> Result<()> {
        let listener = tokio::net::UnixListener::from_std(listener)?;
        let slots = Arc::new(Semaphore::new(CONNECTIONS as usize));
        let mut numbers = 0..;
        note(format_args!("listening on {}", path.display()));
        loop {
            let accept = async { (slots.clone().acquire_owned().await, listener.accept().await) };
            match tokio::select! { accepted = accept => accepted, () = self.stopped() => break } {
                (slot, Ok((stream, _))) => self.spawn(numbers.next(), stream, slot?),
                (_, Err(error)) => {
                    note(format_args!("warning: cannot accept a connection: {error}"));
                    tokio::time::sleep(Duration::from_secs(1)).await;
                }
            }
        }
        fs::remove_file(path).ok();
        let listener = listener.into_std()?;
        loop {
            let stream = match listener.accept() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                accepted => {
                    accepted.context("cannot accept the last connections, so their lines are unread")?.0
                }
            };
            stream.set_nonblocking(true)?;
            let slot = slots.clone().acquire_owned().await?;
            self.spawn(numbers.next(), tokio::net::UnixStream::from_std(stream)?, slot);
        }
        drop(listener);
        self.keeper.send(Message::AllAccepted(numbers.start)).ok();
        Ok(slots.acquire_many(CONNECTIONS).await.map(drop)?)
    }

    fn spawn(
        self: &Arc<Self>,
        number: Option<u64>,
        mut stream: tokio::net::UnixStream,
        slot: OwnedSemaphorePermit,
    ) {
        let (intake, number) = (self.clone(), number.expect("there is no last number"));
        tokio::spawn(async move {
            let handle = stream.as_fd().try_clone_to_owned().map(UnixStream::from);
            // The worker's further writes then fail, and reading ends after the earlier ones.
            let end_input = async {
                intake.stopped().await;
                handle.as_ref().map(|handle| handle.shutdown(std::net::Shutdown::Read)).ok();
                std::future::pending().await
            };
            let (input, output) = stream.split();
            // A reset says only that the worker has left without reading an answer.
            tokio::select! { _reset = intake.converse(number, input, output, Some(slot)) => {}, () = end_input => {} }
        });
    }
}

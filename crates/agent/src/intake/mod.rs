//! The thread that reads and parses what workers send.

mod buffer;
mod connection;
mod output;

use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::net::{Shutdown, shutdown};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

use self::buffer::Permits;
pub use self::connection::{Answer, Chunk};
use self::output::Output;
use crate::keeper::Message;
use crate::metrics::Metrics;
use crate::note;

const CONNECTIONS: u32 = 4096;
/// The open files that workers cannot take: the spool's, and the connections to the cluster.
const OWN_FILES: u32 = 128;
/// Lines that are parsed, and that the keeper has not taken yet.
const QUEUED_BYTES: usize = 32 << 20;
/// Lines gather for this long after a small read. Otherwise each line would wake the agent, at its worker's cost.
const GATHERING: Duration = Duration::from_micros(200);

/// What the connections share.
struct Intake {
    keeper: mpsc::Sender<Message>,
    queue_room: Arc<Semaphore>,
    permits: Permits,
    has_read_little: AtomicBool,
    is_stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
}

pub struct Socket {
    path: PathBuf,
    listener: UnixListener,
    connections: u32,
}

/// How many connections the limit on open files allows, once it is raised.
fn most_connections() -> Result<u32> {
    let wanted = CONNECTIONS + OWN_FILES;
    let files = rlimit::increase_nofile_limit(2 * u64::from(wanted))?.min(wanted.into()) as u32;
    let advice = format!("raise the limit on open files (ulimit -n) from {files} to {wanted}");
    ensure!(files > OWN_FILES, "no worker could connect; {advice}");
    if files < wanted {
        note(format_args!("warning: only {} workers can be connected at once; {advice}", files - OWN_FILES));
    }
    Ok(files - OWN_FILES)
}

impl Socket {
    /// Replaces only the socket of an agent that has ended.
    pub fn bind(path: &Path) -> Result<Socket> {
        let bind = || {
            let connections = most_connections()?;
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
            Ok(Socket { path: path.into(), listener: socket.listen(CONNECTIONS)?.into_std()?, connections })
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
    let intake = Arc::new(Intake {
        keeper,
        queue_room: Semaphore::new(QUEUED_BYTES).into(),
        permits: Permits::new(),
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
            outcome = self.converse(0, tokio::io::stdin(), Output::standard()?, None) => {
                outcome.context("cannot read standard input, or answer on standard output")
            }
            () = self.stopped() => bail!("stopped before the end of standard input; send its lines again"),
        }
    }

    /// After a stop, it still reads all that workers have written.
    async fn serve(self: &Arc<Self>, Socket { path, listener, connections }: Socket) -> Result<()> {
        let listener = tokio::net::UnixListener::from_std(listener)?;
        let slots = Arc::new(Semaphore::new(connections as usize));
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
        Ok(slots.acquire_many(connections).await.map(drop)?)
    }

    fn spawn(
        self: &Arc<Self>,
        number: Option<u64>,
        mut stream: tokio::net::UnixStream,
        slot: OwnedSemaphorePermit,
    ) {
        let (intake, number) = (self.clone(), number.expect("there is no last number"));
        tokio::spawn(async move {
            let (input, output) = stream.split();
            let socket: &tokio::net::UnixStream = output.as_ref();
            // The worker's further writes then fail, and reading ends after the earlier ones.
            let end_input = async {
                intake.stopped().await;
                shutdown(socket, Shutdown::Read).ok();
                std::future::pending().await
            };
            // A reset says only that the worker has left without reading an answer.
            tokio::select! { _reset = intake.converse(number, input, Output::Socket(socket), Some(slot)) => {}, () = end_input => {} }
        });
    }
}

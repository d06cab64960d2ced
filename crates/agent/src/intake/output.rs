//! Where a connection's answers go.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::sync::Arc;

use tokio::net::UnixStream;

use super::buffer::STREAM_RETRY;

pub enum Output<'a> {
    Socket(&'a UnixStream),
    /// Tokio's own forgets what a non-blocking pipe has not taken.
    Standard(Arc<File>),
}

impl Output<'_> {
    pub fn standard() -> io::Result<Self> {
        Ok(Output::Standard(File::from(io::stdout().as_fd().try_clone_to_owned()?).into()))
    }

    pub async fn send(&mut self, line: String) -> io::Result<()> {
        match self {
            Output::Socket(socket) => send(socket, line.as_bytes()).await,
            Output::Standard(file) => {
                let file = file.clone();
                tokio::task::spawn_blocking(move || Patient(&file).write_all(line.as_bytes())).await?
            }
        }
    }

    /// Fails if the worker has died, which frees its connection during an outage.
    pub async fn probe(&mut self) -> io::Result<()> {
        match self {
            Output::Socket(socket) => send(socket, &[]).await,
            Output::Standard(_) => Ok(()),
        }
    }
}

/// Writes at least once, even if there are no bytes.
async fn send(socket: &UnixStream, mut bytes: &[u8]) -> io::Result<()> {
    loop {
        socket.writable().await?;
        match socket.try_write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Ok(written) if written < bytes.len() => bytes = &bytes[written..],
            written => return written.map(drop),
        }
    }
}

/// Blocks, even if its file does not.
struct Patient<'a>(&'a File);

impl Write for Patient<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            match self.0.write(bytes) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(STREAM_RETRY),
                written => return written,
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

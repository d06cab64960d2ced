//! Makes the imports of one machine that begin with the same nodes take turns.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rootline_protocol::Batch;

use super::Progress;
use crate::output::note;

const POLL: Duration = Duration::from_millis(100);

/// An abstract socket's name, used as a lock. Unlike a file it is the same for every user and `TMPDIR`,
/// and leaves nothing behind.
pub struct Turn {
    _held: UnixDatagram,
}

impl Turn {
    pub async fn wait(tree: &str, head: &Batch, progress: &Progress) -> io::Result<Turn> {
        let mut hasher = DefaultHasher::new();
        (tree, &head.parents, head.payloads.bytes_of(0..head.len())).hash(&mut hasher);
        let name = SocketAddr::from_abstract_name(format!("rootline-import-{:016x}", hasher.finish()))?;
        let mut message = Some("waiting for another import of the same nodes on this machine");
        loop {
            match UnixDatagram::bind_addr(&name) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                bound => return bound.map(|_held| Turn { _held }),
            }
            if let Some(message) = message.take() {
                progress.bar.suspend(|| note(message));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

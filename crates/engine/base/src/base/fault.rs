//! Why a read of stored data failed, for callers that can do something about it.

use rootline_protocol::{Code, Error, NodeId};

/// How an error begins whose reads were garbled on the way.
pub const GARBLED: &str = "the object store, or something in front of it, garbles the reads of";

/// The object, a confirmed loss, or unknown. `store/verdict.rs` decides which.
pub type Outcome<T> = Result<T, Fault>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    /// The object is gone. A newer manifest usually names its replacement.
    #[error("the stored object {0} is missing")]
    Missing(String),
    #[error("the stored object {0} is damaged, or in a newer format than this version reads")]
    Damaged(String),
    /// Unless it is `corrupt`, it says nothing of what is stored.
    #[error(transparent)]
    Other(#[from] Error),
}

impl Fault {
    /// Whether trying again would not help.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Fault::Other(error) if error.code != Code::Corrupt)
    }

    /// For a reader of derived data, which can do without an object that is lost or garbled.
    pub fn is_unreadable(&self) -> bool {
        self.is_damage() || matches!(self, Fault::Other(error) if is_garbled(error))
    }
}

pub fn is_garbled(error: &Error) -> bool {
    error.message.contains(GARBLED)
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Error {
        match fault {
            Fault::Other(error) => error,
            fault => Code::Corrupt.error(fault.to_string()),
        }
    }
}

/// Checksums passed, but the links that they cover do not add up.
pub fn broken_links(id: NodeId) -> Error {
    Code::Corrupt.error(format!("the stored links at node {id} are inconsistent; run `rootline verify`"))
}

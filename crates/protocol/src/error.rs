//! The contract's errors, sorted by what the caller does next.

use serde::{Deserialize, Serialize};

use crate::NodeId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    BadRequest,
    Unauthorized,
    Forbidden,
    UnknownTree,
    UnknownNode,
    Conflict,
    SequenceGap,
    TooLarge,
    UnknownParent,
    Corrupt,
    Overloaded,
    Unavailable,
    ParentPending,
    Closed,
    Removed,
}

impl Code {
    pub fn http_status(self) -> u16 {
        match self {
            Code::BadRequest => 400,
            Code::Unauthorized => 401,
            Code::Forbidden => 403,
            Code::UnknownTree | Code::UnknownNode => 404,
            Code::Conflict | Code::SequenceGap | Code::ParentPending | Code::Closed => 409,
            Code::Removed => 410,
            Code::TooLarge => 413,
            Code::UnknownParent => 422,
            Code::Overloaded => 429,
            Code::Corrupt => 500,
            Code::Unavailable => 503,
        }
    }

    pub fn is_retryable(self) -> bool {
        matches!(self, Code::SequenceGap | Code::ParentPending | Code::Overloaded | Code::Unavailable)
    }

    /// An error with this code and no extra fields.
    pub fn error(self, message: impl Into<String>) -> Error {
        Error { code: self, message: message.into(), next_id: None, parent: None, retry_after_ms: None }
    }
}

/// The serde form is for messages between nodes; `json` has the public one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    pub message: String,
    /// With `sequence_gap`: the first id of the stream that is not saved.
    pub next_id: Option<NodeId>,
    /// With `unknown_parent` and `parent_pending`: that parent.
    pub parent: Option<NodeId>,
    /// With `overloaded` and `unavailable`.
    pub retry_after_ms: Option<u64>,
}

impl Error {
    pub fn overloaded(message: impl Into<String>) -> Self {
        Error { retry_after_ms: Some(250), ..Code::Overloaded.error(message) }
    }

    pub fn unavailable(message: impl Into<String>) -> Self {
        Error { retry_after_ms: Some(100), ..Code::Unavailable.error(message) }
    }

    pub fn is_retryable(&self) -> bool {
        self.code.is_retryable()
    }

    /// Puts the place where the error was found before its message.
    pub fn at(self, place: impl std::fmt::Display) -> Self {
        Error { message: format!("{place}: {}", self.message), ..self }
    }

    /// Puts the likely cause or the cure after its message.
    pub(crate) fn advise(self, advice: &str) -> Self {
        Error { message: format!("{}; {advice}", self.message), ..self }
    }
}

pub(crate) fn bad_request(message: impl Into<String>) -> Error {
    Code::BadRequest.error(message)
}

/// Someone's text for a message: in quotes, with control characters escaped, and cut if long.
pub(crate) fn quoted(text: &str) -> String {
    let shown = &text[..text.floor_char_boundary(80)];
    format!("{shown:?}{}", if shown.len() < text.len() { "..." } else { "" })
}

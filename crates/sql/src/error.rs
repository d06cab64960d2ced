//! Why a query has no answer, and how DataFusion's errors become ours.

use std::error::Error as _;
use std::fmt;
use std::iter::successors;
use std::time::Duration;

use datafusion::common::DataFusionError;
use datafusion::sql::sqlparser::tokenizer::Span;

use rootline_protocol::sql::NARROW_IT;

use crate::statement::only_call;
use crate::{Limits, SnapshotError};

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The query is wrong, or meets a value that it cannot handle.
    #[error("{}{message}", place.map(|place| format!("{place}: ")).unwrap_or_default())]
    Invalid { message: String, place: Option<Place> },
    #[error("the query needs more than the {} MiB of memory that it may use. {NARROW_IT}", *limit as f64 / 1048576.0)]
    Memory { limit: usize },
    #[error("the query did not end within {limit:?}. {NARROW_IT}")]
    Time { limit: Duration },
    #[error(transparent)]
    Snapshot(SnapshotError),
    #[error("the query met a bug: {0}")]
    Internal(String),
}

/// In the text of the query. Both count from 1, and columns are characters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub line: u64,
    pub column: u64,
}

impl Place {
    pub(crate) fn of(span: Span) -> Option<Place> {
        (span.start.line > 0).then_some(Place { line: span.start.line, column: span.start.column })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "line {}, column {}", self.line, self.column)
    }
}

impl Error {
    pub(crate) fn invalid(message: impl Into<String>, place: Option<Place>) -> Error {
        Error::Invalid { message: message.into(), place }
    }

    pub(crate) fn of_datafusion(error: &DataFusionError, text: &str, limits: &Limits) -> Error {
        let mut causes = successors(error.source(), |&cause| cause.source());
        if let Some(ours) = causes.find_map(|cause| cause.downcast_ref::<Error>()) {
            return ours.clone();
        }
        let root = error.find_root();
        match root {
            DataFusionError::ResourcesExhausted(_) => Error::Memory { limit: limits.memory },
            _ => {
                let span = error.iter().find_map(|error| error.diagnostic()?.span);
                let place = span.map(|span| Place { line: span.start.line, column: span.start.column });
                let message = root.message();
                match (function_in(&message), root) {
                    (Some(name), _) => {
                        Error::invalid(signature_error(name, &message), place.or(only_call(text, name)))
                    }
                    (None, DataFusionError::Internal(message)) if place.is_none() => {
                        Error::Internal(message.clone())
                    }
                    (None, _) => Error::invalid(message, place),
                }
            }
        }
    }
}

/// The function whose arguments the message is about. DataFusion gives no place for those.
fn function_in(message: &str) -> Option<&str> {
    let (_, rest) = message.split_once("No function matches the given name and argument types '")?;
    Some(rest.split_once('(')?.0)
}

/// Leaves out the error of each signature that was tried.
fn signature_error(name: &str, message: &str) -> String {
    let from_types = message.split_once(&format!("argument types '{name}")).map_or("", |(_, rest)| rest);
    let types = from_types.split_once("'.").map_or("", |(types, _)| types);
    format!("{name} does not take {types}. An argument may need a cast, as in (body->>'ms')::bigint")
}

/// Our errors pass through DataFusion whole.
impl From<Error> for DataFusionError {
    fn from(error: Error) -> Self {
        DataFusionError::External(Box::new(error))
    }
}

//! Replies, and S3's errors.

use std::io;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::{Response, StatusCode};
use serde::Serialize;

use crate::behaviour::Refusal;
use crate::disk::WriteError;

pub const XML_NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";

pub type Body = UnsyncBoxBody<Bytes, io::Error>;
pub type Reply = Response<Body>;

pub fn whole_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub fn empty(status: StatusCode) -> Reply {
    let mut reply = Reply::default();
    *reply.status_mut() = status;
    reply
}

pub fn document(status: StatusCode, content_type: &'static str, text: String) -> Reply {
    let mut reply = empty(status).map(|_| whole_body(text));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

pub fn xml(status: StatusCode, value: &impl Serialize) -> Reply {
    let mut text = String::from("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    quick_xml::se::to_writer(&mut text, value).expect("plain structs serialize");
    document(status, "application/xml", text)
}

/// `value` is text that we made, never a client's.
pub fn set_header(reply: &mut Reply, name: HeaderName, value: String) {
    reply.headers_mut().insert(name, value.try_into().expect("numbers, dates and ETags are ASCII"));
}

#[derive(Debug, Serialize)]
#[serde(rename = "Error", rename_all = "PascalCase")]
pub struct S3Error {
    #[serde(skip)]
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl S3Error {
    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        Self { status, code, message: message.to_string() }
    }

    pub fn bad_request(code: &'static str, message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, code, message)
    }

    pub fn no_such_key() -> Self {
        Self::new(StatusCode::NOT_FOUND, "NoSuchKey", "The specified key does not exist.")
    }

    pub fn precondition_failed() -> Self {
        Self::new(StatusCode::PRECONDITION_FAILED, "PreconditionFailed", "The precondition does not hold.")
    }

    pub fn internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", message)
    }

    /// Also stands for a lost reply, so that a client cannot tell whether its request took effect.
    pub fn injected() -> Self {
        Self::internal("An injected fault. Please try again.")
    }

    pub fn not_implemented(what: &str) -> Self {
        Self::new(StatusCode::NOT_IMPLEMENTED, "NotImplemented", format!("The stand-in store lacks {what}."))
    }

    pub fn into_reply(self) -> Reply {
        xml(self.status, &self)
    }
}

impl From<Refusal> for S3Error {
    fn from(refusal: Refusal) -> Self {
        let unavailable = StatusCode::SERVICE_UNAVAILABLE;
        match refusal {
            Refusal::Outage => Self::new(unavailable, "ServiceUnavailable", "An injected outage."),
            Refusal::Throttled => Self::new(unavailable, "SlowDown", "Please reduce your request rate."),
            Refusal::RewrittenTooSoon => Self::new(
                StatusCode::TOO_MANY_REQUESTS,
                "TooManyRequests",
                "A name takes one write a second.",
            ),
            Refusal::Error => Self::injected(),
            Refusal::Conflict => {
                Self::new(StatusCode::CONFLICT, "ConditionalRequestConflict", "An injected conflict.")
            }
        }
    }
}

impl From<io::Error> for S3Error {
    fn from(error: io::Error) -> Self {
        tracing::error!(%error, "the disk failed a request");
        let message = format!("The store's disk failed: {error}");
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                Self::new(StatusCode::INSUFFICIENT_STORAGE, "InsufficientStorage", message)
            }
            _ => Self::internal(message),
        }
    }
}

impl From<WriteError> for S3Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::ConditionFailed => Self::precondition_failed(),
            WriteError::NothingToMatch => Self::no_such_key(),
            WriteError::Io(error) => error.into(),
        }
    }
}

#[test]
fn a_full_disk_is_told_from_a_failed_one() {
    let status = |kind| S3Error::from(io::Error::from(kind)).status.as_u16();
    assert_eq!([io::ErrorKind::StorageFull, io::ErrorKind::Other].map(status), [507, 500]);
}

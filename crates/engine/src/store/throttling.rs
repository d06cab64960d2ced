//! Tells a store's request to slow down from its other failures.

use std::error::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Throttling {
    /// S3's and Azure's 503: a prefix or an account is past its quota.
    SlowDown,
    /// Google's and R2's 429, which is also their answer to a second write to a name within a second.
    TooManyRequests,
}

impl Throttling {
    /// The innermost cause quotes the reply's status and body, and not its URL.
    pub fn of(error: &(dyn Error + 'static)) -> Option<Self> {
        let reply = std::iter::successors(Some(error), |&error| error.source()).last()?.to_string();
        if reply.contains("429 Too Many Requests") {
            Some(Throttling::TooManyRequests)
        } else {
            (reply.contains("SlowDown") || reply.contains("ServerBusy")).then_some(Throttling::SlowDown)
        }
    }
}

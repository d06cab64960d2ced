//! What a store's refusal means.

use std::error::Error;

use object_store::{Error as StoreError, RetryError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Throttling {
    /// S3's and Azure's 503: a prefix or an account is past its quota. AWS's token service says it with a 400.
    SlowDown,
    /// Google's and R2's 429, which is also their answer to a second write to a name within a second.
    TooManyRequests,
}

impl Throttling {
    /// The innermost cause quotes the reply's status and body, and not its URL.
    pub fn of(error: &(dyn Error + 'static)) -> Option<Self> {
        let reply = causes(error).last()?.to_string();
        if reply.contains("429 Too Many Requests") {
            return Some(Throttling::TooManyRequests);
        }
        // MinIO says these while it has too few drives, however few the requests.
        if reply.contains("SlowDownRead") || reply.contains("SlowDownWrite") {
            return None;
        }
        let codes = ["SlowDown", "ServerBusy", "Throttl", "RequestLimitExceeded", "TooManyRequests"];
        codes.iter().any(|code| reply.contains(code)).then_some(Throttling::SlowDown)
    }
}

/// `None` if the store says that the object is absent. Any other 404, as for a missing bucket or from a
/// gateway with no store behind it, says nothing about the object.
pub fn found<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    let names_the_object = |reply: &RetryError| {
        let body = reply.body().unwrap_or_default();
        ["<Code>NoSuchKey</Code>", "<Code>BlobNotFound</Code>"].iter().any(|code| body.contains(code))
    };
    match &result {
        // guard absence-is-named: `names_the_object` -> `|reply| $(reply) || true`
        Err(error @ StoreError::NotFound { .. })
            if causes(error).find_map(|cause| cause.downcast_ref()).is_none_or(names_the_object) =>
        {
            Ok(None)
        }
        _ => result.map(Some),
    }
}

fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_quorum_of_minio_is_an_outage_and_no_throttling() {
        let throttling = |code| {
            let reply: Box<dyn Error> = format!("503 Service Unavailable: <Code>{code}</Code>").into();
            Throttling::of(&*reply)
        };
        assert_eq!(
            ["SlowDown", "SlowDownRead", "SlowDownWrite"].map(throttling),
            [Some(Throttling::SlowDown), None, None]
        );
    }
}

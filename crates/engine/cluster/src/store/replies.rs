//! What a store's refusal means.

use std::error::Error;

use object_store::{Error as StoreError, RetryError};
use rootline_protocol::Code;

pub const FULL: &str =
    "the object store is full, and takes no write until a tree is dropped or it is given more room";
const OUT_OF_VERSIONS: &str = "an object has as many versions as the object store allows, and takes no write until \
                               old ones are removed; give the bucket a rule that keeps only the newest";
pub(super) const BAD_LISTING: &str = "the object store does not list as S3 does";
/// S3's longest has about 50 letters.
const CODE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Throttling {
    /// S3's and Azure's 503: a prefix or an account is past its quota. Azure also says it with a 500, and AWS's token
    /// service with a 400.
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
        let codes = [
            "SlowDown",
            "ServerBusy",
            "OperationTimedOut",
            "Throttl",
            "RequestLimitExceeded",
            "TooManyRequests",
        ];
        codes.iter().any(|code| reply.contains(code)).then_some(Throttling::SlowDown)
    }
}

/// For a request that is given up after this `last` failure.
///
/// Any caller may get this error. So it has neither the request's URL nor the reply's body, which may repeat credentials.
pub fn given_up(last: &(dyn Error + 'static)) -> rootline_protocol::Error {
    tracing::debug!(%last, "a request to the object store is given up");
    let reply = causes(last).last().map(ToString::to_string).unwrap_or_default();
    if is_bad_listing(&reply) {
        return rootline_protocol::Error::unavailable(reply);
    }
    let what = match (says_full(last), is_out_of_versions(last)) {
        (true, _) => FULL,
        (_, true) => OUT_OF_VERSIONS,
        _ => "the object store does not answer",
    };
    let status = causes(last).find_map(|cause| cause.downcast_ref::<RetryError>()?.status());
    rootline_protocol::Error::unavailable(match (status, code_in(&reply)) {
        (Some(status), Some(code)) => format!("{what}: {status}, {code}"),
        (Some(status), None) => format!("{what}: {status}"),
        (None, _) => format!("{what}: {reply}"),
    })
}

/// The name that the stores give an error in their XML.
fn code_in(reply: &str) -> Option<&str> {
    let (code, _) = reply.split_once("<Code>")?.1.split_once("</Code>")?;
    let is_name = code.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'.');
    (is_name && code.len() <= CODE_BYTES).then_some(code)
}

pub(super) fn says_full(failure: &(dyn Error + 'static)) -> bool {
    let reply = causes(failure).last().map(ToString::to_string).unwrap_or_default();
    // MinIO and Ceph say the second when a bucket has used its quota.
    ["507 Insufficient Storage", "QuotaExceeded</Code>"].iter().any(|sign| reply.contains(sign))
}

/// Whether a write has failed for the store's limit on one object's versions.
pub(super) fn is_out_of_versions(failure: &(dyn Error + 'static)) -> bool {
    causes(failure).last().is_some_and(|reply| code_in(&reply.to_string()) == Some("MaxVersionsExceeded"))
}

/// The same for a write that was [given up](given_up).
pub(super) fn is_full_of_versions(error: &rootline_protocol::Error) -> bool {
    error.message.contains(OUT_OF_VERSIONS)
}

/// For a check or a command. A bad listing has been asked for until its deadline, so it is no accident.
pub fn refuse_if_it_lists_badly(error: rootline_protocol::Error) -> rootline_protocol::Error {
    if is_bad_listing(&error) { Code::BadRequest.error(error.message) } else { error }
}

pub(super) fn is_bad_listing(failure: &impl ToString) -> bool {
    failure.to_string().contains(BAD_LISTING)
}

/// Whether a write was [given up](given_up) for want of room.
pub fn is_full(error: &rootline_protocol::Error) -> bool {
    error.message.contains(FULL)
}

pub(super) const NO_REPLY: &str = "no reply";

/// Whether a request was [given up](given_up) although no attempt had failed.
pub fn had_no_reply(error: &rootline_protocol::Error) -> bool {
    error.message.ends_with(NO_REPLY)
}

/// `None` if the store says that the object is absent.
pub fn found<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match &result {
        // guard absence-is-named (units): `!is_other_404(error)` -> `$ || true`
        Err(error @ StoreError::NotFound { .. }) if !is_other_404(error) => Ok(None),
        _ => result.map(Some),
    }
}

/// `None` if a write's condition has failed, or if it has clashed with another write.
///
/// The library's S3 client reports any 404 to an `If-Match` as a failed condition.
pub fn written<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match &result {
        Err(error @ (StoreError::AlreadyExists { .. } | StoreError::Precondition { .. }))
            if !is_other_404(error) =>
        {
            Ok(None)
        }
        _ => result.map(Some),
    }
}

/// A 404 for a missing bucket, or from a gateway with no store behind it, says nothing about the object.
fn is_other_404(error: &StoreError) -> bool {
    causes(error).find_map(|cause| cause.downcast_ref::<RetryError>()).is_some_and(|reply| {
        let body = reply.body().unwrap_or_default();
        reply.status().is_some_and(|status| status.as_u16() == 404)
            && !["<Code>NoSuchKey</Code>", "<Code>BlobNotFound</Code>"].iter().any(|code| body.contains(code))
    })
}

fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::aws::AmazonS3Builder;
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    /// A read from a store that gives this reply.
    async fn read(status: u16, body: &str) -> object_store::Result<object_store::GetResult> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("b")
            .with_access_key_id("test")
            .with_secret_access_key("test");
        let (store, key) = (store.build().unwrap(), "key".into());
        let reply = async {
            let mut request = BufReader::new(listener.accept().await.unwrap().0).lines();
            while !request.next_line().await.unwrap().unwrap().is_empty() {}
            let reply = format!("HTTP/1.1 {status} Refused\r\nConnection: close\r\n\r\n{body}");
            request.get_mut().write_all(reply.as_bytes()).await.unwrap();
        };
        tokio::join!(store.get(&key), reply).0
    }

    #[tokio::test]
    async fn only_a_404_that_names_the_object_shows_it_absent() {
        for body in ["<Code>NoSuchKey</Code>", "<Code>NoSuchBucket</Code>", "<h1>Not Found</h1>"] {
            assert_eq!(
                matches!(found(read(404, body).await), Ok(None)),
                body.contains("NoSuchKey"),
                "{body}"
            );
        }
    }

    #[tokio::test]
    async fn a_caller_learns_only_the_status_and_the_code_of_a_refusal() {
        for (status, body, said) in [
            (400, "<Code>ExpiredToken</Code><Token-0>secret</Token-0>", "400 Bad Request, ExpiredToken"),
            (403, "<html>Authorization: secret</html>", "403 Forbidden"),
            (403, "<Code>no such token: secret</Code>", "403 Forbidden"),
            (404, "<Code>NoSuchBucket</Code><BucketName>b</BucketName>", "404 Not Found, NoSuchBucket"),
        ] {
            let error = given_up(&read(status, body).await.unwrap_err());
            assert_eq!(error.message, format!("the object store does not answer: {said}"));
        }
    }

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

    #[test]
    fn azure_also_throttles_with_a_500() {
        let throttling = |code| {
            let reply: Box<dyn Error> = format!("500 Internal Server Error: <Code>{code}</Code>").into();
            Throttling::of(&*reply)
        };
        assert_eq!(
            ["OperationTimedOut", "InternalError"].map(throttling),
            [Some(Throttling::SlowDown), None]
        );
    }
}

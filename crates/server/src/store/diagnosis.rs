//! Tells a store that is down from one that refuses this node, and says what to change.

use object_store::{Error as StoreError, RetryError};
use rootline_engine::Throttling;
use rootline_protocol::{Code, Error};

const CREDENTIALS: &str =
    "the store refuses these credentials, or they may not list, read, write and delete in the bucket";
const REGION: &str = "the bucket is in another region; set AWS_REGION";
const REDIRECT: &str =
    "the store redirects its requests; set AWS_REGION to the bucket's, or --endpoint to where they are sent";
const STRANGER: &str =
    "something answers in the store's place; unless that is a gateway, check --endpoint and --credentials";

/// Retryable unless waiting cannot help. An absent object is no failure, and must not be passed here.
pub fn diagnose(error: StoreError) -> Error {
    let is_absent = matches!(error, StoreError::NotFound { .. });
    let error = anyhow::Error::from(error);
    let status = error.chain().find_map(|cause| cause.downcast_ref::<RetryError>()?.status());
    let cause = error.root_cause().to_string();
    let says = |words: &[&str]| words.iter().any(|word| cause.contains(word));
    let advice = match status.map(|status| status.as_u16()) {
        _ if is_absent && says(&["NoSuchBucket", "ContainerNotFound"]) => {
            "the bucket does not exist; create it first"
        }
        // A gateway's own page, while its store is away.
        _ if is_absent => return Error::unavailable(error.to_string()),
        _ if Throttling::of(&*error).is_some() => return Error::overloaded(error.to_string()),
        Some(400) if says(&["RequestTimeout", "IncompleteBody"]) => {
            return Error::unavailable(error.to_string());
        }
        Some(400) if says(&["ExpiredToken"]) => {
            "the credentials have expired; renew them, or choose --credentials that refresh"
        }
        // S3's 301 has no `Location`, and the library reports it without a status.
        _ if says(&["incorrectly configured region", "AuthorizationHeaderMalformed"]) => REGION,
        Some(301) => REGION,
        Some(302 | 303 | 307 | 308) => REDIRECT,
        Some(401 | 403) if !says(&["<html", "<HTML"]) => CREDENTIALS,
        // Stores name an error in XML, and token services in JSON. A port that expects TLS says so.
        Some(400..=499) if !says(&["<Code>", "\"error\"", "HTTPS"]) => {
            return Error::unavailable(format!("{STRANGER}: {error}"));
        }
        // One part of a batch on Azure.
        None if says(&["(code: 403)"]) => CREDENTIALS,
        Some(400 | 404 | 405) => "the store, or the source of its credentials, refuses this node's requests",
        Some(501) => return lacks_conditional_writes(error.to_string()),
        None if says(&["invalid peer certificate", "refusing to send credentials"]) => {
            "no safe connection is possible"
        }
        _ => return Error::unavailable(format!("{error} ({cause})")),
    };
    let detail = if status.is_some() { error.to_string() } else { format!("{error} ({cause})") };
    Code::BadRequest.error(format!("{advice}: {detail}"))
}

pub fn lacks_conditional_writes(evidence: String) -> Error {
    Code::BadRequest.error(format!("Rootline needs a store with conditional writes, and {evidence}"))
}

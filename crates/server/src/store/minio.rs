//! Refuses MinIO with two or three drives.
//!
//! On three, an object that was written while one drive was away is denied while another is, and a conditional write then
//! replaces it. No request to the bucket shows that beforehand, so the server is asked for its layout.
//! journal/bugs/minio-denies-a-tree.md has the trials.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use reqwest::Url;
use rootline_protocol::{Code, Result};

use super::unsigned::{get, outage};

/// To any other store this is an object that the caller may not read.
const CALL: &str = "minio/health/cluster";
/// How many drives a write must reach. MinIO says it whether it is healthy or not.
const WRITE_QUORUM: &str = "x-minio-write-quorum";
/// One drive has 1, and four have 3.
const OF_TOO_FEW_DRIVES: &str = "2";
/// If the call fails so often while the bucket answers, a gateway serves only the bucket.
const MOST_FAILURES: usize = 4;

#[derive(Default)]
pub struct DriveCheck {
    failures: AtomicUsize,
}

impl DriveCheck {
    /// Each call must follow an answer from the bucket.
    pub async fn run(&self, endpoint: &Url) -> Result<()> {
        match refuse_too_few_drives(endpoint).await {
            Err(error)
                if error.is_retryable() && self.failures.fetch_add(1, Relaxed) + 1 >= MOST_FAILURES =>
            {
                tracing::warn!(%error, "only the bucket answers, so if this store is MinIO, its drives are not checked");
                Ok(())
            }
            outcome => outcome.map_err(|error| if error.is_retryable() { error.at(CALL) } else { error }),
        }
    }
}

async fn refuse_too_few_drives(endpoint: &Url) -> Result<()> {
    let reply = get(endpoint, CALL).await?;
    match reply.headers().get(WRITE_QUORUM) {
        Some(quorum) if quorum == OF_TOO_FEW_DRIVES => Err(Code::BadRequest.error(format!(
            "{endpoint} is a MinIO with two or three drives. With so few it can hide a tree, and let a new one replace it: \
             give it one drive, or at least four. `backup` and `restore` still read from it"
        ))),
        // MinIO is still starting, or a gateway cannot reach it.
        None if matches!(reply.status().as_u16(), 502..=504) => Err(outage(endpoint, reply.status())),
        _ => Ok(()),
    }
}

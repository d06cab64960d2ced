//! Refuses MinIO with two or three drives.
//!
//! On three, an object that was written while one drive was away is denied while another is, and a conditional write then
//! replaces it. No request to the bucket shows that beforehand, so the server is asked for its layout.
//! journal/bugs/minio-denies-a-tree.md has the trials.

use reqwest::Url;
use rootline_protocol::{Code, Result};

use super::unsigned::{get, outage};

/// To any other store this is an object that the caller may not read.
const CALL: &str = "minio/health/cluster";
/// How many drives a write must reach. MinIO says it whether it is healthy or not.
const WRITE_QUORUM: &str = "x-minio-write-quorum";
/// One drive has 1, and four have 3.
const OF_TOO_FEW_DRIVES: &str = "2";

pub async fn refuse_too_few_drives(endpoint: &Url) -> Result<()> {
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

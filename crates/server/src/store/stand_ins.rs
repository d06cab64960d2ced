//! A cluster has one store, since nothing can make it safe for one of several to go back to an older copy.
//! Only stand-ins may be striped, for tests that need more than one machine can store.

use futures::future::join_all;
use hyper::StatusCode;
use reqwest::Url;
use rootline_protocol::{Code, Error, Result};

use super::unsigned::{get, outage};

/// No bucket can have this name, so a real store refuses the call.
const CALL: &str = "_standin";
const ANSWER: &str = "rootline stand-in store\n";

/// Succeeds if every endpoint is a stand-in. A refusal goes before another endpoint's outage.
pub async fn demand(endpoints: &[Url]) -> Result<()> {
    let errors = join_all(endpoints.iter().map(ask)).await.into_iter().filter_map(Result::err);
    errors.min_by_key(Error::is_retryable).map_or(Ok(()), Err)
}

async fn ask(endpoint: &Url) -> Result<()> {
    let reply = get(endpoint, CALL).await?;
    let status = reply.status();
    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
        return Err(outage(endpoint, status));
    } else if status.is_success()
        && reply.into_body().bytes().await.map_err(|error| outage(endpoint, error))? == ANSWER
    {
        return Ok(());
    }
    Err(Code::BadRequest.error(format!(
        "a cluster has one store, and {endpoint} is no stand-in for tests: give one --endpoint. If an earlier release has \
         striped a cluster over these, stop it, run that release's `rootline recover`, back up, and restore into one \
         store, as the changelog of 0.10.0 describes"
    )))
}

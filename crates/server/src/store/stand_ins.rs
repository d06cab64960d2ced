//! A cluster has one store, since nothing can make it safe for one of several to go back to an older copy.
//! Only stand-ins may be striped, for tests that need more than one machine can store.

use std::fmt::Display;
use std::time::Duration;

use futures::future::join_all;
use hyper::{Request, StatusCode};
use object_store::ClientOptions;
use object_store::client::{HttpConnector, HttpRequestBody};
use reqwest::Url;
use rootline_protocol::{Code, Error, Result};
use tokio::time::timeout;

use super::Connector;

/// No bucket can have this name, so a real store refuses the call.
const CALL: &str = "_standin";
const ANSWER: &str = "rootline stand-in store\n";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Succeeds if every endpoint is a stand-in. A refusal goes before another endpoint's outage.
pub async fn demand(endpoints: &[Url]) -> Result<()> {
    let errors = join_all(endpoints.iter().map(ask)).await.into_iter().filter_map(Result::err);
    errors.min_by_key(Error::is_retryable).map_or(Ok(()), Err)
}

async fn ask(endpoint: &Url) -> Result<()> {
    let endpoint = endpoint.as_str().trim_end_matches('/');
    let outage =
        |cause: &dyn Display| Error::unavailable(format!("the store at {endpoint} does not answer: {cause}"));
    let client = Connector::new(1, 1).connect(&ClientOptions::new().with_allow_http(true));
    let request = Request::get(format!("{endpoint}/{CALL}")).body(HttpRequestBody::empty());
    let (client, request) = (
        client.map_err(|error| outage(&error))?,
        request.map_err(|error| Code::BadRequest.error(error.to_string()))?,
    );
    let reply = timeout(REQUEST_TIMEOUT, client.execute(request)).await.map_err(|late| outage(&late))?;
    let reply = reply.map_err(|error| outage(&error))?;
    let status = reply.status();
    if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
        return Err(outage(&status));
    } else if status.is_success()
        && reply.into_body().bytes().await.map_err(|error| outage(&error))? == ANSWER
    {
        return Ok(());
    }
    Err(Code::BadRequest.error(format!(
        "a cluster has one store, and {endpoint} is no stand-in for tests: give one --endpoint. If an earlier release has \
         striped a cluster over these, stop it, run that release's `rootline recover`, back up, and restore into one \
         store, as the changelog of 0.10.0 describes"
    )))
}

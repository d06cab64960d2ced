//! Asks a store's server about itself, with no credentials.

use std::fmt::Display;
use std::time::Duration;

use hyper::Request;
use object_store::ClientOptions;
use object_store::client::{HttpConnector, HttpRequestBody, HttpResponse};
use reqwest::Url;
use rootline_protocol::{Code, Error, Result};
use tokio::time::timeout;

use super::Connector;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub async fn get(endpoint: &Url, call: &str) -> Result<HttpResponse> {
    let client = Connector::new(1, 1).connect(&ClientOptions::new().with_allow_http(true));
    let request = Request::get(format!("{}/{call}", plain(endpoint))).body(HttpRequestBody::empty());
    let (client, request) = (
        client.map_err(|error| outage(endpoint, error))?,
        request.map_err(|error| Code::BadRequest.error(error.to_string()))?,
    );
    let reply = timeout(REQUEST_TIMEOUT, client.execute(request)).await;
    reply.map_err(|late| outage(endpoint, late))?.map_err(|error| outage(endpoint, error))
}

pub fn outage(endpoint: &Url, cause: impl Display) -> Error {
    Error::unavailable(format!("the store at {} does not answer: {cause}", plain(endpoint)))
}

fn plain(endpoint: &Url) -> &str {
    endpoint.as_str().trim_end_matches('/')
}

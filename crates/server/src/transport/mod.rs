//! Sockets: connections in and out, TLS, and clients that are slow or gone.

pub mod connections;
pub mod download;
pub mod lanes;
mod lines;
mod names;
pub mod parking;
mod patience;
pub mod peers;
pub mod tls;
pub mod upload;

use std::net::IpAddr;

use anyhow::ensure;
use reqwest::Url;
use rootline_protocol::Error;

pub fn parse_http_url(text: &str) -> anyhow::Result<Url> {
    const EXPECTED: &str = "expected http://HOST:PORT or https://HOST:PORT";
    ensure!(text.starts_with("http://") || text.starts_with("https://"), EXPECTED);
    let url = Url::parse(text)?;
    ensure!(url.username().is_empty() && url.query().is_none() && url.fragment().is_none(), EXPECTED);
    Ok(url)
}

pub fn is_loopback_host(host: &str) -> bool {
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Whether what is sent to this URL crosses a network in the clear.
pub fn is_exposed(url: &Url) -> bool {
    url.scheme() != "https" && !url.host_str().is_some_and(is_loopback_host)
}

/// The error that ended a body, out of the layers that wrap it.
pub fn body_error(wrapped: &axum::Error) -> Error {
    let mut causes = std::iter::successors(Some(wrapped as &dyn std::error::Error), |error| error.source());
    causes
        .find_map(|cause| cause.downcast_ref())
        .cloned()
        .unwrap_or_else(|| Error::unavailable(wrapped.to_string()))
}

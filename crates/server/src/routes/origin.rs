//! Keeps web pages out. A browser lets any page call a node on its machine, and lets the page read the replies once
//! the page's name has been pointed at that node. Only the request's headers show either.

use axum::http::header::{HOST, ORIGIN};
use axum::http::{HeaderMap, Uri};
use rootline_protocol::{Code, Result};

use crate::transport::is_loopback_host;

pub fn refuse_other_sites(headers: &HeaderMap) -> Result<()> {
    if headers.get("sec-fetch-site").is_some_and(|site| site == "cross-site") {
        return Err(Code::Forbidden.error("another site's page may not write here"));
    }
    Ok(())
}

/// For a node without tokens, which is advertised at `own_url`.
pub fn refuse_foreign_names(headers: &HeaderMap, own_url: &str) -> Result<()> {
    let host_in =
        |text: &[u8]| Some(Uri::try_from(text).ok()?.host()?.trim_end_matches('.').to_ascii_lowercase());
    let is_own = |host: String| is_loopback_host(&host) || host_in(own_url.as_bytes()) == Some(host);
    for name in [HOST, ORIGIN] {
        if !headers.get_all(&name).iter().all(|value| host_in(value.as_bytes()).is_some_and(is_own)) {
            return Err(Code::Forbidden.error(format!(
                "this node has no token, so the `{name}` header must name localhost, a loopback address or the \
                 host in --advertise; set ROOTLINE_ADMIN_TOKEN to serve under other names"
            )));
        }
    }
    Ok(())
}

#[test]
fn the_advertised_name_is_the_nodes_own() {
    let headers = HeaderMap::from_iter([(HOST, "Node.example:8443".parse().unwrap())]);
    assert!(refuse_foreign_names(&headers, "https://node.example:8443").is_ok());
    assert!(refuse_foreign_names(&headers, "https://other.example:8443").is_err());
}

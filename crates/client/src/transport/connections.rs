//! Pools of HTTP/1.1 connections. They go straight to the nodes: no proxy is taken from the environment.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{Connect, HttpConnector};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rootline_protocol::{Code, Result};
use rootline_trust::Authorities;
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::hang_up::Breakable;

pub(super) type Connector = HttpsConnector<HttpConnector>;
pub(super) type Pool<C = Connector> = Client<Breakable<C>, Full<Bytes>>;

/// Shorter than servers and load balancers usually keep an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) fn pool<C: Clone>(connector: &C) -> Pool<C>
where
    Breakable<C>: Connect,
{
    let mut builder = Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIMEOUT).build(Breakable(connector.clone()))
}

pub(super) fn connector(uses_tls: bool, ca_file: Option<&Path>) -> Result<Connector> {
    let roots = match ca_file {
        Some(file) => roots_in(file).map_err(|cause| {
            Code::BadRequest.error(format!("cannot use the CA file {}: {cause}", file.display()))
        })?,
        None if uses_tls => system_roots(),
        None => RootCertStore::empty(),
    };
    let tls = Authorities::new(roots).into_client_config();
    let mut tcp = HttpConnector::new();
    tcp.set_nodelay(true);
    // The kernel, too, is to drop what a closed connection has not sent.
    tcp.set_linger(Some(Duration::ZERO));
    tcp.enforce_http(false);
    Ok(HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http().enable_http1().wrap_connector(tcp))
}

fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

fn roots_in(file: &Path) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(file)? {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err("it holds no PEM certificate".into()) } else { Ok(roots) }
}

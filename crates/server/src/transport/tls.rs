//! TLS for clients and between nodes.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;
use reqwest::Url;
use rootline_trust::{Authorities, is_an_authoritys};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::client::verify_server_name;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{ClientConfig, RootCertStore, ServerConfig};

#[derive(Clone, Debug, Default, clap::Args)]
pub struct TlsArgs {
    /// Serve HTTPS with this PEM certificate chain, which must name the advertised host
    #[arg(long, env = "ROOTLINE_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's PEM private key, not encrypted
    #[arg(long, env = "ROOTLINE_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Trust only these PEM certificates when calling other nodes [default: the system's]
    #[arg(long, env = "ROOTLINE_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
    /// Serve, and call other nodes, without TLS beyond loopback: for a network that is private or encrypts by itself
    #[arg(long, env = "ROOTLINE_ALLOW_PLAINTEXT", value_parser = BoolishValueParser::new())]
    pub allow_plaintext: bool,
}

impl TlsArgs {
    pub(crate) fn files(&self) -> Vec<PathBuf> {
        [&self.tls_cert, &self.tls_key, &self.tls_ca].into_iter().flatten().cloned().collect()
    }

    /// For a node that is advertised at `url`.
    pub(crate) fn acceptor(&self, url: &str) -> anyhow::Result<Option<TlsAcceptor>> {
        let Some((cert, key)) = self.tls_cert.as_ref().zip(self.tls_key.as_ref()) else { return Ok(None) };
        let private_key = PrivateKeyDer::from_pem_slice(&read_pem(key)?)
            .with_context(|| format!("{} holds no unencrypted PEM private key", key.display()))?;
        let chain = certificates(cert)?;
        check_usable(&chain[0], url).with_context(|| format!("{} cannot be used", cert.display()))?;
        let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, private_key)
            .with_context(|| format!("{} and {} do not make a pair", cert.display(), key.display()))?;
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        Ok(Some(Arc::new(config).into()))
    }

    /// Whether a node with the same authorities would take this one's chain.
    pub(crate) fn verify_own_chain(&self, url: &str) -> anyhow::Result<()> {
        let Some(cert) = &self.tls_cert else { return Ok(()) };
        let (chain, verifier) = (certificates(cert)?, Authorities::new(self.roots()?));
        let verified =
            verifier.verify_server_cert(&chain[0], &chain[1..], &name_in(url)?, &[], UnixTime::now());
        verified
            .map(drop)
            .with_context(|| format!("the trusted authorities cannot verify {}", cert.display()))
    }

    /// Whether this node's chain can be verified. It is not refused, since a lone node needs no peers to take it.
    pub(crate) fn trusts_itself(&self, url: &str) -> bool {
        let Err(error) = self.verify_own_chain(url) else { return true };
        if error.downcast_ref().is_some_and(is_an_authoritys) {
            tracing::warn!(
                "--tls-cert is an authority's certificate, which other nodes refuse unless it, or the one that \
                 signed it, is in their --tls-ca: add it there, or issue it with basicConstraints=CA:FALSE"
            );
        }
        false
    }

    pub(crate) fn for_calling(&self) -> anyhow::Result<ClientConfig> {
        Ok(Authorities::new(self.roots()?).into_client_config())
    }

    /// The authorities that vouch for other nodes. A machine may have none, and still run a cluster without TLS.
    fn roots(&self) -> anyhow::Result<RootCertStore> {
        let mut roots = RootCertStore::empty();
        match &self.tls_ca {
            Some(path) => certificates(path)?.into_iter().try_for_each(|root| roots.add(root))?,
            None => _ = roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs),
        }
        Ok(roots)
    }
}

fn name_in(url: &str) -> anyhow::Result<ServerName<'static>> {
    Ok(Url::parse(url)?.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned().try_into()?)
}

/// What every caller checks, whichever authorities it trusts.
fn check_usable(certificate: &CertificateDer, url: &str) -> anyhow::Result<()> {
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &name_in(url)?)
        .context("it must name the advertised host")?;
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
    let valid = parsed.validity();
    ensure!(valid.is_valid(), "it is valid only from {} to {}", valid.not_before, valid.not_after);
    Ok(())
}

fn certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read_pem(path)?).collect();
    let chain = chain.with_context(|| format!("{} is not valid PEM", path.display()))?;
    ensure!(!chain.is_empty(), "{} holds no PEM certificate", path.display());
    Ok(chain)
}

fn read_pem(path: &Path) -> anyhow::Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("reading {}", path.display()))?;
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}

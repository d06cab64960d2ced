//! The S3 client's set-up.

use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpClient, HttpConnector};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;

use crate::transport::is_loopback;

/// Only a backstop: the engine times out, hedges and retries by itself.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Short, so that we close an idle connection before the store does and no request meets a closing one.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// Idle connections that are kept, for all stores together and at least for each. Bursts come to one
/// store after another, and keeping every burst's would use up the process's files.
const IDLE_CONNECTIONS: usize = 4096;
const IDLE_CONNECTIONS_EACH: usize = 32;
/// An S3 key has at most 1,024 bytes, and the longest of our own, a heartbeat's, about 650.
const PREFIX_BYTES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub struct Bucket {
    name: String,
    prefix: Path,
}

impl FromStr for Bucket {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let rest = text.strip_prefix("s3://").context("expected s3://BUCKET or s3://BUCKET/PREFIX")?;
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        ensure!(plain && !name.is_empty(), "{name:?} is not a bucket name; a server goes in --endpoint");
        ensure!(prefix.len() <= PREFIX_BYTES, "the prefix has over {PREFIX_BYTES} bytes");
        Ok(Bucket { name: name.to_owned(), prefix: Path::parse(prefix)? })
    }
}

impl Bucket {
    /// A client for one of so many `stores`.
    pub(super) fn connect(
        &self,
        endpoint: Option<&Url>,
        stores: usize,
    ) -> anyhow::Result<Arc<dyn ObjectStore>> {
        // Without static credentials the library would ask the cloud's metadata address.
        let required = |name| variable(name).with_context(|| format!("set {name} to reach the object store"));
        let mut builder = AmazonS3Builder::new()
            .with_access_key_id(required("AWS_ACCESS_KEY_ID")?)
            .with_secret_access_key(required("AWS_SECRET_ACCESS_KEY")?)
            .with_region(variable("AWS_REGION").unwrap_or_else(|| "us-east-1".to_owned()))
            .with_bucket_name(&self.name)
            // A write that the library retried could report a conflict with itself.
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            // Signing would hash every byte, and stored objects carry their own checksums.
            .with_unsigned_payload(true)
            .with_disable_bulk_delete(true)
            .with_http_connector(Connector::to(endpoint, stores)?);
        if let Some(token) = variable("AWS_SESSION_TOKEN") {
            builder = builder.with_token(token);
        }
        if let Some(endpoint) = endpoint {
            builder = builder.with_endpoint(endpoint.as_str());
        }
        Ok(Arc::new(PrefixStore::new(builder.build()?, self.prefix.clone())))
    }
}

fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

/// Our own HTTP client, because [`ClientOptions`] cannot turn off the environment's proxy.
#[derive(Debug)]
struct Connector(reqwest::Client);

impl Connector {
    fn to(endpoint: Option<&Url>, stores: usize) -> reqwest::Result<Self> {
        let mut builder = reqwest::Client::builder()
            .http1_only()
            // A redirect could lead to another host, or to plain text.
            .redirect(reqwest::redirect::Policy::none())
            .no_gzip()
            .no_brotli()
            .no_zstd()
            .no_deflate()
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_max_idle_per_host(IDLE_CONNECTIONS_EACH.max(IDLE_CONNECTIONS / stores))
            .pool_idle_timeout(IDLE_TIMEOUT);
        if endpoint.is_some_and(is_loopback) {
            builder = builder.no_proxy();
        }
        if endpoint.is_some_and(|url| url.scheme() == "http") {
            // Plain HTTP must also work on a machine that has no CA certificates.
            builder = builder.tls_certs_only([]);
        }
        builder.build().map(Connector)
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_has_a_name_and_perhaps_a_prefix() {
        let bucket = |name: &str, prefix: &str| Bucket { name: name.into(), prefix: prefix.into() };
        assert_eq!("s3://logs".parse::<Bucket>().unwrap(), bucket("logs", ""));
        assert_eq!("s3://logs/".parse::<Bucket>().unwrap(), bucket("logs", ""));
        assert_eq!("s3://logs/team/a/".parse::<Bucket>().unwrap(), bucket("logs", "team/a"));
        assert!(format!("s3://logs/{}", "a/".repeat(200)).parse::<Bucket>().is_err());
        for wrong in ["logs", "gs://logs", "s3://", "s3://host:9000/logs", "s3://logs/a//b", "s3://logs/../b"]
        {
            assert!(wrong.parse::<Bucket>().is_err(), "{wrong}");
        }
    }
}

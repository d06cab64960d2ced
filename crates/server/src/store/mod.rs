//! The object store that the command line names. Tests at scale stripe their objects over several stand-ins.

mod bucket;
mod checkup;
mod connector;
mod diagnosis;
mod dns;
mod google;
mod marker;
mod minio;
mod pages;
mod redaction;
mod renewal;
mod retry;
mod services;
mod stand_ins;
mod striped;
mod unsigned;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;
use object_store::ObjectStore;
use reqwest::Url;
use rootline_engine::Environment;
use rootline_protocol::Error;

use crate::transport::peers::HttpPeers;
use crate::transport::{is_exposed, parse_http_url};
use crate::{Limits, TlsArgs, host};
pub(crate) use bucket::Bucket;
use bucket::Service;
pub(crate) use checkup::Checkup;
use connector::Connector;
pub use marker::describe_marker;
pub(crate) use minio::DriveCheck;
pub(crate) use retry::{retry, wait_for_store};
pub(crate) use services::Credentials;
use services::{Client, variable};
pub(crate) use striped::Striped;

/// How often a command that ends by itself tries a store that does not answer.
const OPEN_ATTEMPTS: usize = 8;
const OPEN_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// The bucket: s3://BUCKET, gs://BUCKET or az://CONTAINER, and perhaps /PREFIX
    #[arg(long, env = "ROOTLINE_STORE", value_name = "URL")]
    pub store: Bucket,

    /// Where the store's credentials come from. All but static ones refresh
    #[arg(long, env = "ROOTLINE_CREDENTIALS", value_name = "SOURCE", value_enum, default_value_t)]
    pub credentials: Credentials,

    /// The server [default: AWS_ENDPOINT_URL, or the cloud's]. Give several only for tests on stand-in stores
    #[arg(long = "endpoint", env = "ROOTLINE_ENDPOINTS", value_name = "URL", value_delimiter = ',')]
    #[arg(value_parser = parse_http_url)]
    pub endpoints: Vec<Url>,

    /// Reach an http:// endpoint beyond loopback, where others could read and change the events
    #[arg(long, env = "ROOTLINE_ALLOW_PLAINTEXT_STORE", value_parser = BoolishValueParser::new())]
    pub allow_plaintext_store: bool,

    /// Whether each write carries a checksum, as S3 demands under Object Lock. That takes hashing every byte.
    #[arg(skip)]
    pub(crate) sends_checksums: bool,
}

impl StoreArgs {
    /// Opens the store to look at it. Writes nothing.
    pub async fn open(&self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(self.open_checked().await?))
    }

    async fn open_checked(&self) -> anyhow::Result<Striped> {
        self.open_with(async |store| store.check().await.map(drop)).await
    }

    /// Refuses several endpoints, unless all are stand-ins. Errors that may pass are retryable.
    pub(crate) async fn check_endpoints(&self) -> rootline_protocol::Result<()> {
        match self.endpoints.len() {
            0 | 1 => Ok(()),
            _ => stand_ins::demand(&self.endpoints).await,
        }
    }

    /// The same for a command that changes trees, with the check of the drives. `backup` and a plain `verify` read any stores, so that a cluster can move.
    pub(crate) async fn admit_endpoints(&self) -> anyhow::Result<()> {
        // No request may precede the checks of the URLs.
        self.connect(Limits::MOST_STORE_READS)?;
        let pauses = || [OPEN_PAUSE; OPEN_ATTEMPTS - 1].into_iter();
        retry(pauses(), || self.check_endpoints()).await?;
        // This names the cause if the store cannot be reached.
        let (store, drives) = (self.open_checked().await?, DriveCheck::default());
        let check = || async {
            store.check().await?;
            self.check_drives(&drives).await
        };
        Ok(retry(pauses(), check).await?)
    }

    /// Refuses MinIO with too few drives. Errors that may pass are retryable.
    pub(crate) async fn check_drives(&self, drives: &DriveCheck) -> rootline_protocol::Result<()> {
        match (self.store.service, self.endpoints().as_deref()) {
            (Service::S3, Ok([endpoint])) => drives.run(endpoint).await,
            _ => Ok(()),
        }
    }

    /// Marks the stores as a node would, before anything is written to them.
    pub(crate) async fn claim(&self) -> anyhow::Result<()> {
        self.open_with(Striped::claim).await.map(drop)
    }

    async fn open_with(
        &self,
        prepare: impl AsyncFn(&Striped) -> rootline_protocol::Result<()>,
    ) -> anyhow::Result<Striped> {
        let mut store = Striped::new(self.connect(Limits::MOST_STORE_READS)?);
        store.limit_rewrites = self.limits_rewrites();
        retry([OPEN_PAUSE; OPEN_ATTEMPTS - 1].into_iter(), || prepare(&store)).await?;
        Ok(store)
    }

    /// For a command that has failed to write here. The engine takes any refusal for an outage.
    pub(crate) async fn explain(&self, failure: Error) -> anyhow::Error {
        let Some(stores) = self.connect(Limits::MOST_STORE_READS).ok().filter(|_| failure.is_retryable())
        else {
            return failure.into();
        };
        let refusal = Checkup::new(Striped::new(stores)).run().await.err();
        refusal.filter(|refusal| !refusal.is_retryable()).unwrap_or(failure).into()
    }

    /// What the engine needs to work on this store from outside the cluster.
    pub async fn environment(&self) -> anyhow::Result<Environment> {
        let peers = HttpPeers::new(&TlsArgs::default(), &Default::default())?;
        Ok(host::environment(self.open_checked().await?, peers))
    }

    /// The same, for a command that `writes` records or not.
    pub(crate) async fn environment_for(&self, writes: bool) -> anyhow::Result<Environment> {
        let environment = self.environment().await?;
        if writes {
            rootline_engine::refuse_beside_another_release(environment.clone()).await?;
        }
        Ok(environment)
    }

    /// Whether a node or a restore has ever used it.
    pub(crate) async fn is_marked(&self) -> anyhow::Result<bool> {
        Ok(self.open_checked().await?.check().await?)
    }

    /// Builds the clients, without a request. They share so many `reads` in flight.
    pub(crate) fn connect(&self, reads: usize) -> anyhow::Result<Vec<Arc<dyn ObjectStore>>> {
        let endpoints = self.endpoints()?;
        let distinct: BTreeSet<_> = endpoints.iter().collect();
        ensure!(distinct.len() == endpoints.len(), "the same --endpoint is given twice");
        for url in &endpoints {
            ensure!(
                self.allow_plaintext_store || !is_exposed(url),
                "refusing to reach the store at {url} in plain text: use https://, or --allow-plaintext-store if the network is private"
            );
        }
        let connect = |endpoint| {
            let connector = Connector::new(reads, endpoints.len().max(1));
            Client {
                bucket: &self.store,
                endpoint,
                credentials: self.credentials,
                sends_checksums: self.sends_checksums,
                connector,
            }
            .build()
        };
        if endpoints.is_empty() {
            Ok(vec![connect(None)?])
        } else {
            endpoints.iter().map(Some).map(connect).collect()
        }
    }

    /// Whether the store is known to take only one write a second to a name.
    pub(crate) fn limits_rewrites(&self) -> bool {
        let is_limited =
            |host: &str| host == "storage.googleapis.com" || host.ends_with(".r2.cloudflarestorage.com");
        self.store.service == Service::Google
            || self.endpoints().iter().flatten().filter_map(Url::host_str).any(is_limited)
    }

    fn endpoints(&self) -> anyhow::Result<Vec<Url>> {
        let named = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]
            .into_iter()
            .find_map(|name| Some((name, variable(name)?)));
        match named.filter(|_| self.endpoints.is_empty() && self.store.service == Service::S3) {
            Some((name, url)) => Ok(vec![parse_http_url(&url).context(name)?]),
            None => Ok(self.endpoints.clone()),
        }
    }
}

//! The object store that the command line names: one S3 bucket, or the same bucket name at several
//! endpoints with the objects striped over them.

mod marker;
mod s3;
mod striped;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use object_store::ObjectStore;
use reqwest::Url;
use rootline_engine::Environment;

use crate::transport::is_exposed;
use crate::transport::peers::HttpPeers;
use crate::{TlsArgs, Tokens, host};
pub use marker::describe_marker;
pub(crate) use striped::Striped;

/// How often a command that ends by itself tries a store that does not answer.
const OPEN_ATTEMPTS: u32 = 8;
const OPEN_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// The bucket. Credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION
    #[arg(long, env = "ROOTLINE_STORE", value_name = "s3://BUCKET[/PREFIX]")]
    pub store: s3::Bucket,

    /// The S3 server, if not Amazon's. Several stripe the objects; their number and order can never change
    #[arg(long = "endpoint", env = "ROOTLINE_ENDPOINTS", value_name = "URL", value_delimiter = ',')]
    #[arg(value_parser = crate::transport::parse_http_url)]
    pub endpoints: Vec<Url>,

    /// Reach an http:// endpoint beyond loopback, where others could read and change the events
    #[arg(long, env = "ROOTLINE_ALLOW_PLAINTEXT_STORE", value_parser = BoolishValueParser::new())]
    pub allow_plaintext_store: bool,
}

impl StoreArgs {
    /// Opens the store to look at it. Writes nothing.
    pub async fn open(&self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        let store = Striped::new(self.connect()?);
        let mut attempts = 1;
        while let Err(error) = store.check().await {
            ensure!(error.is_retryable() && attempts < OPEN_ATTEMPTS, error);
            attempts += 1;
            tokio::time::sleep(OPEN_PAUSE).await;
        }
        Ok(Arc::new(store))
    }

    /// What the engine needs to work on this store from outside the cluster.
    pub async fn environment(&self) -> anyhow::Result<Environment> {
        let peers = HttpPeers::new("http://", &TlsArgs::default(), &Tokens::default())?;
        Ok(host::environment(self.open().await?, peers))
    }

    /// Builds the clients, without a request.
    pub(crate) fn connect(&self) -> anyhow::Result<Vec<Arc<dyn ObjectStore>>> {
        let distinct: BTreeSet<_> = self.endpoints.iter().collect();
        ensure!(distinct.len() == self.endpoints.len(), "the same --endpoint is given twice");
        for url in &self.endpoints {
            ensure!(
                self.allow_plaintext_store || !is_exposed(url),
                "refusing to reach the store at {url} in plain text: use https://, or --allow-plaintext-store if the network is private"
            );
        }
        match self.endpoints.as_slice() {
            [] => Ok(vec![self.store.connect(None, 1)?]),
            urls => urls.iter().map(|url| self.store.connect(Some(url), urls.len())).collect(),
        }
    }
}

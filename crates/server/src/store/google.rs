//! The token of a Google machine's service account, from its metadata service.
//!
//! `object_store` asks there only if it finds no `gcloud` login under `$HOME`, and cannot be told to pass that over.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::client::{HttpRequestBody, HttpService};
use object_store::gcp::GcpCredential;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::time::Instant;

use super::connector::Connector;
use super::renewal::SURELY_VALID;
use super::services::variable;

/// The second is for a machine whose DNS fails.
const HOSTS: [&str; 2] = ["metadata.google.internal", "169.254.169.254"];
const ROUTE: &str = "computeMetadata/v1/instance/service-accounts/default/token";
/// The service may give the same token again although it ends soon.
const LEAST_USE: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct MachineToken {
    connector: Connector,
    hosts: Vec<String>,
    /// With when it is due for renewal.
    held: Mutex<Option<(Arc<GcpCredential>, Instant)>>,
}

#[derive(Deserialize)]
struct Reply {
    access_token: String,
    expires_in: u32,
}

impl MachineToken {
    /// If the environment names any host, no other is asked.
    pub fn new(connector: &Connector) -> Arc<Self> {
        let named = Vec::from_iter(["GCE_METADATA_HOST", "GCE_METADATA_IP"].into_iter().filter_map(variable));
        let hosts = if named.is_empty() { HOSTS.map(String::from).into() } else { named };
        Arc::new(MachineToken { connector: connector.clone(), hosts, held: Mutex::default() })
    }

    async fn ask(&self, host: &str) -> anyhow::Result<Reply> {
        let request =
            hyper::Request::get(format!("http://{host}/{ROUTE}")).header("Metadata-Flavor", "Google");
        let (head, body) = self.connector.call(request.body(HttpRequestBody::empty())?).await?.into_parts();
        ensure!(head.status.is_success(), "Google's metadata service gives no token: {}", head.status);
        // The parser's own words could quote the token.
        serde_json::from_slice(&body.bytes().await?)
            .map_err(|_| anyhow!("the reply of Google's metadata service holds no token"))
    }
}

#[async_trait]
impl CredentialProvider for MachineToken {
    type Credential = GcpCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<GcpCredential>> {
        let now = Instant::now();
        if let Some((token, _)) = self.held.lock().clone().filter(|&(_, due)| now < due) {
            return Ok(token);
        }
        let mut reply = self.ask(&self.hosts[0]).await;
        if let (Err(_), Some(second)) = (&reply, self.hosts.get(1)) {
            reply = self.ask(second).await;
        }
        let Reply { access_token, expires_in } =
            reply.map_err(|error| object_store::Error::Generic { store: "GCS", source: error.into() })?;
        let due = now + Duration::from_secs(expires_in.into()).saturating_sub(SURELY_VALID).max(LEAST_USE);
        Ok(self.held.lock().insert((Arc::new(GcpCredential { bearer: access_token }), due)).0.clone())
    }
}

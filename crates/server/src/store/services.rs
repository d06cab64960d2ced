//! The clients of S3, Google Cloud Storage and Azure Blob Storage.
//!
//! Left to itself, `object_store` takes the first credentials that it finds, and in the end asks the cloud's
//! metadata address. So each builder is given only the variables of the source that the operator chose.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as S3Key};
use object_store::azure::{AzureConfigKey as AzureKey, MicrosoftAzureBuilder};
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;

use super::bucket::{Bucket, Service};
use super::connector::Connector;
use super::google::MachineToken;
use super::renewal::Renewing;

#[derive(Clone, Copy, Debug, Default, PartialEq, clap::ValueEnum)]
pub enum Credentials {
    /// A key in the environment, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[default]
    Static,
    /// A Kubernetes service account's token, exchanged for a role (EKS, AKS)
    WebIdentity,
    /// The role of an ECS task or of EKS Pod Identity
    Container,
    /// The machine's role, from the cloud's metadata service (also GKE)
    Instance,
}

pub struct Client<'a> {
    pub bucket: &'a Bucket,
    pub endpoint: Option<&'a Url>,
    pub credentials: Credentials,
    pub sends_checksums: bool,
    pub connector: Connector,
}

impl Client<'_> {
    /// Makes no request.
    pub fn build(self) -> Result<Arc<dyn ObjectStore>> {
        let is_plain = self.endpoint.is_some_and(|url| url.scheme() == "http");
        self.connector.prepare(is_plain).context("setting up TLS; are CA certificates installed?")?;
        let options = ClientOptions::new().with_allow_http(is_plain);
        // A write that the library retried could report a conflict with itself.
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        macro_rules! finish {
            ($builder:expr) => {{
                let builder = $builder.with_client_options(options).with_retry(retry);
                let builder = builder.with_http_connector(self.connector);
                let mut store = builder.clone().build()?;
                if self.credentials != Credentials::Static || self.bucket.service == Service::Google {
                    store = builder.with_credentials(Renewing::new(store.credentials().clone())).build()?;
                }
                Arc::new(PrefixStore::new(store, self.bucket.prefix.clone()))
            }};
        }
        Ok(match self.bucket.service {
            Service::S3 => finish!(self.s3()?),
            Service::Google => finish!(self.google()?),
            Service::Azure => finish!(self.azure()?),
        })
    }

    fn s3(&self) -> Result<AmazonS3Builder> {
        let mut config = match self.credentials {
            Credentials::Static => vec![
                (S3Key::AccessKeyId, Some(required("AWS_ACCESS_KEY_ID")?)),
                (S3Key::SecretAccessKey, Some(required("AWS_SECRET_ACCESS_KEY")?)),
                (S3Key::Token, variable("AWS_SESSION_TOKEN")),
            ],
            Credentials::WebIdentity => vec![
                (S3Key::WebIdentityTokenFile, Some(required_file("AWS_WEB_IDENTITY_TOKEN_FILE")?)),
                (S3Key::RoleArn, Some(required("AWS_ROLE_ARN")?)),
                (S3Key::RoleSessionName, variable("AWS_ROLE_SESSION_NAME")),
                (
                    S3Key::StsEndpoint,
                    variable("AWS_ENDPOINT_URL_STS").or_else(|| variable("AWS_ENDPOINT_URL")),
                ),
            ],
            Credentials::Container => match variable("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") {
                Some(uri) => vec![(S3Key::ContainerCredentialsRelativeUri, Some(uri))],
                None => vec![
                    (
                        S3Key::ContainerCredentialsFullUri,
                        Some(required("AWS_CONTAINER_CREDENTIALS_FULL_URI")?),
                    ),
                    (
                        S3Key::ContainerAuthorizationTokenFile,
                        Some(required_file("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")?),
                    ),
                ],
            },
            Credentials::Instance => {
                let service = variable("AWS_EC2_METADATA_SERVICE_ENDPOINT");
                vec![(S3Key::MetadataEndpoint, service.map(|url| url.trim_end_matches('/').to_owned()))]
            }
        };
        config.push((S3Key::Region, variable("AWS_REGION").or_else(|| variable("AWS_DEFAULT_REGION"))));
        config.push((S3Key::Endpoint, self.endpoint()));
        config.push((S3Key::Checksum, self.sends_checksums.then(|| "sha256".to_owned())));
        let builder = AmazonS3Builder::new()
            .with_bucket_name(&self.bucket.name)
            // Signing would hash every byte, and stored objects carry their own checksums.
            .with_unsigned_payload(true)
            .with_disable_bulk_delete(true);
        Ok(configure(builder, config, AmazonS3Builder::with_config))
    }

    fn google(&self) -> Result<GoogleCloudStorageBuilder> {
        let mut builder = GoogleCloudStorageBuilder::new()
            .with_bucket_name(&self.bucket.name)
            .with_disable_bulk_delete(true);
        if let Some(endpoint) = self.endpoint() {
            builder = builder.with_base_url(&endpoint);
        }
        Ok(match self.credentials {
            Credentials::Static => {
                builder.with_application_credentials(required_file("GOOGLE_APPLICATION_CREDENTIALS")?)
            }
            Credentials::Instance => builder.with_credentials(MachineToken::new(&self.connector)),
            _ => bail!("gs:// takes --credentials static or instance, which is also GKE's workload identity"),
        })
    }

    fn azure(&self) -> Result<MicrosoftAzureBuilder> {
        let (kind, mut config) = match (self.credentials, variable("AZURE_STORAGE_SAS_TOKEN")) {
            (Credentials::Static, Some(token)) => ("sas_token", vec![(AzureKey::SasKey, Some(token))]),
            (Credentials::Static, None) => {
                ("access_key", vec![(AzureKey::AccessKey, Some(required("AZURE_STORAGE_ACCOUNT_KEY")?))])
            }
            (Credentials::WebIdentity, _) => (
                "workload_identity",
                vec![
                    (AzureKey::FederatedTokenFile, Some(required_file("AZURE_FEDERATED_TOKEN_FILE")?)),
                    (AzureKey::ClientId, Some(required("AZURE_CLIENT_ID")?)),
                    (AzureKey::AuthorityId, Some(required("AZURE_TENANT_ID")?)),
                    (
                        AzureKey::AuthorityHost,
                        variable("AZURE_AUTHORITY_HOST").map(|url| url.trim_end_matches('/').to_owned()),
                    ),
                ],
            ),
            (Credentials::Instance, _) => (
                "managed_identity",
                vec![
                    (AzureKey::ClientId, variable("AZURE_CLIENT_ID")),
                    (AzureKey::MsiEndpoint, variable("IDENTITY_ENDPOINT")),
                ],
            ),
            (Credentials::Container, _) => {
                bail!("az:// takes --credentials static, web-identity or instance")
            }
        };
        config.push((AzureKey::Endpoint, self.endpoint()));
        let builder = MicrosoftAzureBuilder::new()
            .with_account(required("AZURE_STORAGE_ACCOUNT_NAME")?)
            .with_container_name(&self.bucket.name)
            .with_credential_type(kind);
        Ok(configure(builder, config, MicrosoftAzureBuilder::with_config))
    }

    fn endpoint(&self) -> Option<String> {
        self.endpoint.map(|url| url.as_str().trim_end_matches('/').to_owned())
    }
}

fn configure<B, K>(builder: B, config: Vec<(K, Option<String>)>, set: fn(B, K, String) -> B) -> B {
    let given = config.into_iter().filter_map(|(key, value)| Some((key, value?)));
    given.fold(builder, |builder, (key, value)| set(builder, key, value))
}

pub fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn required(name: &str) -> Result<String> {
    variable(name)
        .with_context(|| format!("set {name} to reach the object store, or choose other --credentials"))
}

/// The library reads the file only with its first request, where a missing one would look like an outage.
fn required_file(name: &str) -> Result<String> {
    let path = required(name)?;
    std::fs::File::open(&path).with_context(|| format!("cannot read {path}, which {name} names"))?;
    Ok(path)
}

//! Amazon's sources of credentials, each as a mock.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};

use super::mock::{Guarded, header, mock};
use super::*;

/// Every session has expired already, so the client must keep asking.
fn issue(request: &Request, session: u32) -> Response {
    let (id, token, expiry) = (format!("KEY{session}"), format!("session-{session}"), "2001-01-01T00:00:00Z");
    let json =
        serde_json::json!({"AccessKeyId": id, "SecretAccessKey": "s", "Token": token, "Expiration": expiry});
    let (headers, query) = (request.headers(), request.uri().query().unwrap_or_default());
    let has_imds_token = header(headers, "x-aws-ec2-metadata-token") == "imds";
    match (request.method().as_str(), request.uri().path()) {
        ("PUT", "/latest/api/token") => "imds".into_response(),
        ("GET", "/latest/meta-data/iam/security-credentials/") if has_imds_token => "role".into_response(),
        ("GET", "/latest/meta-data/iam/security-credentials/role") if has_imds_token => {
            json.to_string().into_response()
        }
        ("GET", "/pod") if header(headers, "authorization") == "identity" => json.to_string().into_response(),
        ("POST", "/") if query.contains("WebIdentityToken=identity") && query.contains("RoleArn=role") => {
            format!(
                "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>\
             <AccessKeyId>{id}</AccessKeyId><SecretAccessKey>s</SecretAccessKey>\
             <SessionToken>{token}</SessionToken><Expiration>{expiry}</Expiration>\
             </Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"
            )
            .into_response()
        }
        _ => (StatusCode::FORBIDDEN, "AccessDenied").into_response(),
    }
}

struct Cloud {
    store: Guarded,
    issuer: String,
    session: Arc<AtomicU32>,
    asked: Arc<AtomicU32>,
    is_throttling: Arc<AtomicBool>,
    identity: tempfile::NamedTempFile,
}

impl Cloud {
    /// The store takes only the current session.
    async fn start() -> Cloud {
        let (store, session, asked) =
            (Guarded::start().await, Arc::new(AtomicU32::new(1)), Arc::<AtomicU32>::default());
        let current = session.clone();
        store.refuse(move |head| {
            let session = current.load(SeqCst);
            let is_current = header(&head.headers, "x-amz-security-token") == format!("session-{session}")
                && header(&head.headers, "authorization").contains(&format!("Credential=KEY{session}/"));
            (!is_current).then_some((400, "ExpiredToken"))
        });
        let is_throttling = Arc::<AtomicBool>::default();
        let (current, count, throttles) = (session.clone(), asked.clone(), is_throttling.clone());
        let issuer = mock(move |request| {
            count.fetch_add(1, SeqCst);
            std::future::ready(match throttles.load(SeqCst) {
                true => (StatusCode::BAD_REQUEST, "<Error><Code>Throttling</Code></Error>").into_response(),
                false => issue(&request, current.load(SeqCst)),
            })
        });
        let identity = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&identity, "identity").unwrap();
        Cloud { store, issuer: issuer.await, session, asked, is_throttling, identity }
    }

    /// With every source on offer, and static keys that the store refuses.
    fn serve(&self, source: &str) -> Command {
        let (mut command, identity) = (self.store.serve(), self.identity.path().to_str().unwrap());
        command.args(["--credentials", source]).envs([
            ("AWS_EC2_METADATA_SERVICE_ENDPOINT", &*self.issuer),
            ("AWS_ENDPOINT_URL_STS", &self.issuer),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", identity),
            ("AWS_ROLE_ARN", "role"),
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &format!("{}/pod", self.issuer)),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", identity),
        ]);
        command
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_role_is_taken_from_the_chosen_source_and_renewed() {
    for source in ["web-identity", "container", "instance"] {
        let cloud = Cloud::start().await;
        let mut node = Node::spawn(&mut cloud.serve(source)).await;
        node.started().await;
        node.save_path(1).await;
        cloud.session.store(2, SeqCst);
        node.save_path(1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_waits_for_a_source_that_throttles_and_outlasts_one_that_fails_to_renew() {
    for source in ["web-identity", "container", "instance"] {
        let cloud = Cloud::start().await;
        cloud.is_throttling.store(true, SeqCst);
        let mut node = Node::spawn(&mut cloud.serve(source)).await;
        eventually("it has asked again", async || cloud.asked.load(SeqCst) > 2).await;
        cloud.is_throttling.store(false, SeqCst);
        node.started().await;
        cloud.is_throttling.store(true, SeqCst);
        node.save_path(1).await;
        node.logged("cannot renew").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_other_source_is_tried_when_the_chosen_one_is_missing() {
    let cloud = Cloud::start().await;
    for (source, variable) in [
        ("static", "AWS_ACCESS_KEY_ID"),
        ("web-identity", "AWS_ROLE_ARN"),
        ("container", "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
        ("container", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
    ] {
        assert!(failure(cloud.serve(source).env_remove(variable)).await.contains(variable));
    }
    let absent = cloud.identity.path().with_extension("absent");
    let said = failure(cloud.serve("web-identity").env("AWS_WEB_IDENTITY_TOKEN_FILE", absent)).await;
    assert!(said.contains("cannot read"), "{said}");
    assert!(failure(&mut cloud.serve("static")).await.contains("expired"));
    assert_eq!(cloud.asked.load(SeqCst), 0);

    let said = failure(cloud.serve("web-identity").env("AWS_ROLE_ARN", "another")).await;
    assert!(said.contains("AccessDenied"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_endpoint_and_the_region_come_from_amazons_variables() {
    let (store, other) = (Guarded::start().await, Guarded::start().await);
    other.refuse(|_| Some((403, "AccessDenied")));
    store.refuse(|head| {
        let in_region = header(&head.headers, "authorization").contains("/eu-west-1/s3/");
        (!in_region).then_some((400, "AuthorizationHeaderMalformed"))
    });
    let region = ("AWS_DEFAULT_REGION", "eu-west-1");
    let settings: [&[_]; 2] = [
        &[("AWS_ENDPOINT_URL", &*store.url), region],
        &[
            ("AWS_ENDPOINT_URL_S3", &store.url),
            ("AWS_ENDPOINT_URL", &other.url),
            ("AWS_REGION", "eu-west-1"),
            ("AWS_DEFAULT_REGION", "x"),
        ],
    ];
    for variables in settings {
        // Should the variable be ignored, the request for Amazon ends at the test's own mock.
        let mut command = serve(&[]);
        command.envs(variables.iter().copied()).env("HTTPS_PROXY", &other.url);
        Node::spawn(&mut command).await.started().await;
    }
    Node::spawn(store.serve().envs([("AWS_ENDPOINT_URL", &*other.url), region])).await.started().await;
}

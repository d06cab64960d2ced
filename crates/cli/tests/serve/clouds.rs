//! Stores other than S3: mocks of Google's and of R2, and Microsoft's emulator of Azure.

use std::sync::{Arc, Mutex};

use aws_lc_rs::hmac;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::future::join_all;
use serde_json::json;

use super::mock::{forward, header, mock};
use super::*;

/// Runs `rootline WORDS` on a store. No variable but these is set.
fn on_store(words: &str, store: &str, endpoint: &str, variables: &[(&str, &str)]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rootline"));
    command.args(words.split(' ')).args(["--store", store, "--endpoint", endpoint]);
    command.env_clear().envs(variables.iter().copied());
    command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    command
}

/// Starts a node of each role at once, and takes a path through its commit, merge and collection.
async fn exercise(command: impl Fn(&str) -> Command) {
    let start = async |role| {
        let words = format!("serve --listen 127.0.0.1:0 --replica-lag 12 --role {role}");
        let mut node = Node::spawn(&mut command(&words)).await;
        node.started().await;
        node
    };
    let nodes = join_all(["ingest", "query", "compact"].map(start)).await;
    let leaf = nodes[0].save_path(20).await;
    let client = Client::new(&nodes[1].url).unwrap();
    let is_merged = async || {
        nodes[2].metric("rootline_merges_total").await > 0
            && client.describe_tree("t").await.unwrap().merge_lag_s == 0.0
    };
    let is_collected = async || nodes[0].metric("rootline_collected_objects_total").await > 0;
    let both = async {
        eventually("the log is merged", is_merged).await;
        // A log that has rested since before its merge is collected only when its epochs end, minutes later.
        nodes[0].save_path(1).await;
        eventually("the log is collected", is_collected).await;
    };
    timeout(GIVE_UP, both).await.expect("the log is merged and collected");
    let path = client.path("t", leaf, &PathQuery::default()).await.unwrap();
    assert_eq!(path.rows.len(), 20);
    let verified = command("verify t").output().await.unwrap();
    assert!(String::from_utf8(verified.stdout).unwrap().contains("sound: 21 nodes"));
}

/// Google's XML API over the stand-in. Its conditions are on generations, and it ignores S3's.
async fn google(store: String, request: Request) -> Response {
    if request.uri().path().starts_with("/computeMetadata/") {
        assert_eq!(header(request.headers(), "metadata-flavor"), "Google");
        return json!({"access_token": "of.the.instance", "expires_in": 3600}).to_string().into_response();
    }
    let (mut head, body) = request.into_parts();
    let token = header(&head.headers, "authorization").strip_prefix("Bearer ").unwrap_or_default();
    if token.split('.').count() != 3 {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    head.headers.remove("if-match");
    head.headers.remove("if-none-match");
    match header(&head.headers, "x-goog-if-generation-match").to_owned().as_str() {
        "" => None,
        "0" => head.headers.insert("if-none-match", "*".parse().unwrap()),
        generation => head.headers.insert("if-match", format!("\"{generation}\"").parse().unwrap()),
    };
    let mut reply = forward(&store, head, body).await;
    let generation = header(reply.headers(), "etag").replace('"', "");
    reply.headers_mut().insert("x-goog-generation", generation.parse().unwrap());
    reply
}

async fn start_google(store: &Standin) -> String {
    let behind = store.url().to_owned();
    mock(move |request| google(behind.clone(), request)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_works_on_google_with_the_machines_role() {
    let store = Standin::temporary(Profile::OneWriteASecond).await.unwrap();
    let url = start_google(&store).await;
    let host = url.strip_prefix("http://").unwrap();
    let variables =
        [("ROOTLINE_CREDENTIALS", "instance"), ("GCE_METADATA_HOST", host), ("GCE_METADATA_IP", host)];
    exercise(|words| on_store(words, "gs://bucket/prefix", &url, &variables)).await;
}

/// Its tokens are signed on the spot, with no request.
fn google_key_file() -> String {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_RSA_SHA256).unwrap().serialize_pem();
    json!({"type": "service_account", "private_key": key, "private_key_id": "1", "client_email": "a@example.com"})
        .to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn googles_machine_role_is_used_whatever_login_the_home_folder_has() {
    let shown = Arc::new(Mutex::new(Vec::new()));
    let record = shown.clone();
    let url = mock(move |request| {
        std::future::ready(if request.uri().path().starts_with("/computeMetadata/") {
            json!({"access_token": "of.the.instance", "expires_in": 3600}).to_string().into_response()
        } else {
            record.lock().unwrap().push(header(request.headers(), "authorization").to_owned());
            StatusCode::FORBIDDEN.into_response()
        })
    })
    .await;
    let (home, host) = (tempfile::tempdir().unwrap(), url.strip_prefix("http://").unwrap());
    let gcloud = home.path().join(".config/gcloud");
    std::fs::create_dir_all(&gcloud).unwrap();
    for login in [google_key_file(), "damaged".to_owned()] {
        std::fs::write(gcloud.join("application_default_credentials.json"), login).unwrap();
        let variables = [
            ("ROOTLINE_CREDENTIALS", "instance"),
            ("GCE_METADATA_HOST", host),
            ("GCE_METADATA_IP", host),
            ("HOME", home.path().to_str().unwrap()),
        ];
        let said = failure(&mut on_store("verify t", "gs://bucket", &url, &variables)).await;
        assert!(said.contains("refuses these credentials"), "{said}");
        assert!(shown.lock().unwrap().drain(..).all(|token| token == "Bearer of.the.instance"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_google_takes_a_key_file_and_never_writes_a_name_twice_in_a_second() {
    let store = Standin::temporary(Profile::OneWriteASecond).await.unwrap();
    let url = start_google(&store).await;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, google_key_file()).unwrap();
    let host = url.strip_prefix("http://").unwrap();
    let variables = [("GCE_METADATA_HOST", host), ("GCE_METADATA_IP", host)];
    let command = || on_store("serve --role ingest --listen 127.0.0.1:0", "gs://bucket", &url, &variables);
    assert!(failure(&mut command()).await.contains("GOOGLE_APPLICATION_CREDENTIALS"));

    let mut node = Node::spawn(command().env("GOOGLE_APPLICATION_CREDENTIALS", file.path())).await;
    node.started().await;
    node.save_path(20).await;
    let client = Client::new(&node.url).unwrap();
    for partitions in 9..12 {
        client.create_tree("t", Some(partitions)).await.unwrap();
    }
    terminate(&node.child);
    assert!(timeout(GIVE_UP, node.child.wait()).await.unwrap().unwrap().success());
    assert_eq!(store.stats().throttled, 0);
}

/// Nothing in the URL says that this store has the limit.
#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_learns_that_an_s3_store_takes_one_write_a_second() {
    let store = Standin::temporary(Profile::OneWriteASecond).await.unwrap();
    exercise(|words| rootline(words, &[&store])).await;
    let stats = store.stats();
    assert!(stats.throttled < 30, "{} of {} writes were refused", stats.throttled, stats.puts);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_works_on_azurite() {
    let Some(program) = std::env::var_os("ROOTLINE_TEST_AZURITE") else { return };
    let (port, key) = (rootline_local::Port::any().unwrap(), BASE64_STANDARD.encode("key"));
    let _azurite = Command::new(program)
        .args(["--blobHost", "127.0.0.1", "--blobPort", &port.number.to_string()])
        .args(["--inMemoryPersistence", "--disableTelemetry", "--skipApiVersionCheck", "--silent"])
        .env("AZURITE_ACCOUNTS", format!("account:{key}"))
        .stdout(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("ROOTLINE_TEST_AZURITE names azurite-blob");
    let url = format!("http://127.0.0.1:{}/account", port.number);
    let signed =
        format!("PUT{}x-ms-version:2023-11-03\n/account/account/trees\nrestype:container", "\n".repeat(12));
    let signature =
        BASE64_STANDARD.encode(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, b"key"), signed.as_bytes()));
    eventually("the container exists", async || {
        let create =
            http_client().put(format!("{url}/trees?restype=container")).header("x-ms-version", "2023-11-03");
        let reply = create.header("authorization", format!("SharedKey account:{signature}")).send().await;
        reply.map(|reply| assert_eq!(reply.status(), 201)).is_ok()
    })
    .await;
    let variables = [("AZURE_STORAGE_ACCOUNT_NAME", "account"), ("AZURE_STORAGE_ACCOUNT_KEY", &key)];
    exercise(|words| on_store(words, "az://trees/prefix", &url, &variables)).await;
    assert!(
        failure(&mut on_store("serve --role query --listen 127.0.0.1:0", "az://absent", &url, &variables))
            .await
            .contains("does not exist")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn azures_identities_are_exchanged_for_a_token_that_the_store_is_shown() {
    let shown = Arc::new(Mutex::new(String::new()));
    let record = shown.clone();
    let url = mock(move |request| {
        let token =
            |name| json!({"access_token": name, "expires_in": 3600, "expires_on": "9999999999"}).to_string();
        std::future::ready(match request.uri().path() {
            "/tenant/oauth2/v2.0/token" => token("web-identity").into_response(),
            "/identity" => token("instance").into_response(),
            _ => {
                *record.lock().unwrap() = header(request.headers(), "authorization").to_owned();
                StatusCode::FORBIDDEN.into_response()
            }
        })
    })
    .await;
    let file = tempfile::NamedTempFile::new().unwrap();
    for source in ["web-identity", "instance"] {
        let variables = [
            ("ROOTLINE_CREDENTIALS", source),
            ("AZURE_STORAGE_ACCOUNT_NAME", "account"),
            ("AZURE_CLIENT_ID", "client"),
            ("AZURE_TENANT_ID", "tenant"),
            ("AZURE_FEDERATED_TOKEN_FILE", file.path().to_str().unwrap()),
            ("AZURE_AUTHORITY_HOST", &format!("{url}/")),
            ("IDENTITY_ENDPOINT", &format!("{url}/identity")),
        ];
        let said = failure(&mut on_store("verify t", "az://trees", &url, &variables)).await;
        assert!(said.contains("refuses these credentials"), "{said}");
        assert_eq!(*shown.lock().unwrap(), format!("Bearer {source}"));
    }
}

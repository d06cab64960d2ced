//! Tokens and TLS, from clients and between nodes.

use std::path::Path;
use std::sync::Arc;

use object_store::ObjectStore;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use reqwest::header::{AUTHORIZATION, HeaderMap};
use reqwest::{Certificate, Client, Method};
use rootline_protocol::{Format, Role};
use rootline_server::{Config, Server, TlsArgs, Tokens};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use crate::rig::*;

pub fn tokens(cluster: &str) -> Tokens {
    Tokens {
        read: vec!["old-read".into(), "read".into()],
        append: vec!["append".into()],
        admin: vec!["admin".into()],
        cluster: vec![cluster.into()],
    }
}

pub fn admin_client(roots: Option<Certificate>) -> Client {
    let token = HeaderMap::from_iter([(AUTHORIZATION, "Bearer admin".parse().unwrap())]);
    Client::builder().no_proxy().tls_certs_only(roots).default_headers(token).build().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_route_takes_exactly_the_tokens_that_it_should() {
    let rig = Rig::start(Config { tokens: tokens("cluster"), ..config(Role::Ingest) }, &store()).await;
    let readers = &["old-read", "read", "append", "admin"][..];
    let (writers, admins) = (&readers[2..], &readers[3..]);
    let routes = [
        (Method::PUT, "/v1/trees/t", writers),
        (Method::PUT, "/v1/trees/t?partitions=9", admins),
        (Method::POST, "/v1/trees/t/streams", writers),
        (Method::POST, "/v1/trees/t/nodes", writers),
        (Method::POST, "/v1/trees/t/streams/1/seal", writers),
        (Method::GET, "/v1/trees/t/streams/1", writers),
        (Method::GET, "/v1/trees/t/proof", writers),
        (Method::GET, "/v1/trees/t/incarnation", readers),
        (Method::GET, "/v1/trees", readers),
        (Method::GET, "/v1/trees/t", readers),
        (Method::GET, "/v1/trees/t/status", readers),
        (Method::GET, "/v1/trees/t/nodes/1/path", readers),
        (Method::GET, "/v1/trees/t/nodes/1/outline", readers),
        (Method::GET, "/v1/trees/t/keys?key=k", readers),
        (Method::POST, "/v1/trees/t/keys", readers),
        (Method::POST, "/v1/trees/t/export", readers),
        (Method::GET, "/v1/trees/t/events", readers),
        (Method::GET, "/v1/trees/t/kinds?kinds=a", readers),
        (Method::GET, "/v1/trees/t/common-ancestor?ids=1", readers),
        (Method::GET, "/v1/status", readers),
        (Method::GET, "/metrics", readers),
        (Method::GET, "/openapi.json", readers),
        (Method::POST, "/v1/trees/t/close", admins),
        (Method::POST, "/v1/trees/t/prune", admins),
        (Method::GET, "/v1/trees/t/prune", readers),
        (Method::PUT, "/v1/trees/t/policy", admins),
        (Method::DELETE, "/v1/trees/t/policy", admins),
        (Method::DELETE, "/v1/trees/t", admins),
        (Method::POST, "/v1/peer", &[]),
        (Method::POST, "/v1/peer/proof/t", &[]),
    ];
    for (method, route, allowed) in routes {
        let request = || rig.request(method.clone(), route);
        let bare = request().send().await.unwrap();
        assert_eq!(bare.headers()["www-authenticate"], r#"Bearer realm="rootline""#);
        check_refusal(bare, 401, "unauthorized").await;
        for wrong in ["Bearer", "Bearer admi", "Bearer admin2", "Bearer ADMIN", "Basic admin", "admin"] {
            refused(request().header(AUTHORIZATION, wrong), 401, "unauthorized").await;
        }
        refused(request().bearer_auth("cluster"), 401, "unauthorized").await;
        for token in readers {
            if allowed.contains(token) {
                let status = request().bearer_auth(token).send().await.unwrap().status().as_u16();
                assert!(matches!(status, 200 | 400 | 404), "{method} {route} with {token}: {status}");
            } else {
                refused(request().bearer_auth(token), 403, "forbidden").await;
            }
        }
    }
    assert_eq!(rig.get("/healthz").send().await.unwrap().status(), 200);
    json(rig.get("/v1/trees").header(AUTHORIZATION, "bearer  read")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_sites_page_cannot_write_to_an_open_node() {
    let rig = Rig::with_tree(|_| {}).await;
    refused(rig.post("/v1/trees/t/streams").header("sec-fetch-site", "cross-site"), 403, "forbidden").await;
    json(rig.post("/v1/trees/t/streams").header("sec-fetch-site", "same-origin")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_open_node_serves_only_its_own_names_and_one_with_tokens_any() {
    let open = Rig::with_tree(|_| {}).await;
    let closed = Rig::start(Config { tokens: tokens("cluster"), ..config(Role::Query) }, &store()).await;
    for own in ["localhost", "LocalHost:8080", "localhost.:7400", "127.0.0.2:1", "[::1]:7400"] {
        json(open.get("/v1/trees").header("host", own).header("origin", format!("http://{own}"))).await;
    }
    for (name, foreign) in [
        ("host", "page.example:7400"),
        ("host", "localhost.page.example"),
        ("host", "127.0.0.1.page.example"),
        ("host", "0.0.0.0:7400"),
        ("origin", "http://page.example"),
        ("origin", "null"),
    ] {
        for request in
            [open.get("/v1/trees"), open.get("/metrics"), open.request(Method::DELETE, "/v1/trees/t")]
        {
            assert!(refused(request.header(name, foreign), 403, "forbidden").await.contains(name));
        }
        json(closed.get("/v1/trees").bearer_auth("read").header(name, foreign)).await;
    }
}

#[tokio::test]
async fn unsafe_settings_are_refused_before_listening() {
    let refusal = |config| Server::listen(config).err().unwrap().to_string();
    for address in ["0.0.0.0:0", "[::]:0"] {
        let everywhere = || Config { listen: address.parse().unwrap(), ..config(Role::Query) };
        assert!(refusal(everywhere()).contains("without a token"));
        assert!(refusal(Config { tokens: tokens("cluster"), ..everywhere() }).contains("--advertise"));
        let advertise = Some("https://127.0.0.1:1".parse().unwrap());
        assert!(
            refusal(Config { tokens: tokens("cluster"), advertise, ..everywhere() })
                .contains("--allow-plaintext")
        );
    }
    let advertise = Some("http://0.0.0.0:1".parse().unwrap());
    assert!(refusal(Config { advertise, ..config(Role::Query) }).contains("--allow-plaintext"));
    let only_read = Tokens { read: vec!["read".into()], ..Tokens::default() };
    assert!(refusal(Config { tokens: only_read, ..config(Role::Query) }).contains("ROOTLINE_CLUSTER_TOKEN"));
}

/// An ingest node whose seat in the roster names a listener of the test's, at this host.
async fn stranger(host: &str, tokens: Tokens, store: &Arc<dyn ObjectStore>) -> (Rig, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let advertise = Some(format!("http://{host}:{}", listener.local_addr().unwrap().port()).parse().unwrap());
    let tls = TlsArgs { allow_plaintext: true, ..TlsArgs::default() };
    (Rig::start(Config { advertise, tokens, tls, ..config(Role::Ingest) }, store).await, listener)
}

/// A query node that has been asked to open a stream, for which it must call an ingest node.
async fn forwarding(config: Config, store: &Arc<dyn ObjectStore>) -> (Rig, JoinHandle<String>) {
    let query = Rig { client: admin_client(None), ..Rig::start(config, store).await };
    json(query.request(Method::PUT, "/v1/trees/t")).await;
    let refusal = tokio::spawn(refused(query.post("/v1/trees/t/streams"), 503, "unavailable"));
    (query, refusal)
}

async fn next_head(listener: &TcpListener) -> Vec<String> {
    let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
    let mut head = Vec::new();
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        head.push(line);
    }
    head
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_from_the_bucket_gets_nothing_that_opens_another_node() {
    for tokens in [tokens("cluster"), Tokens { cluster: Vec::new(), ..tokens("") }] {
        let store = store();
        let (_member, listener) = stranger("127.0.0.1", tokens.clone(), &store).await;
        let (query, _) = forwarding(Config { tokens, ..config(Role::Query) }, &store).await;
        let head = next_head(&listener).await;
        assert!(!head.iter().any(|line| line.contains("admin") || line.contains("cluster")), "{head:?}");
        let shown = head.iter().find_map(|line| line.strip_prefix("authorization: ")).unwrap();
        for (method, route) in [(Method::POST, "/v1/peer"), (Method::GET, "/v1/trees")] {
            refused(query.request(method, route).header(AUTHORIZATION, shown), 401, "unauthorized").await;
        }
    }
}

/// 0.0.0.0 does not count as loopback, and yet leads to the test's own listener.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_calls_another_in_plain_text_beyond_loopback_only_if_it_was_told_to() {
    let store = store();
    let (_member, listener) = stranger("0.0.0.0", Tokens::default(), &store).await;
    let (_careful, refusal) = forwarding(config(Role::Query), &store).await;
    assert!(refusal.await.unwrap().contains("--allow-plaintext"));

    let tls = TlsArgs { allow_plaintext: true, ..TlsArgs::default() };
    let _told = forwarding(Config { tls, ..config(Role::Query) }, &store).await;
    assert!(next_head(&listener).await[0].starts_with("POST /v1/peer"));
}

/// Makes an authority and a certificate for 127.0.0.1 in this folder.
pub fn issue(folder: &Path) -> (TlsArgs, Certificate) {
    issue_as(folder, CertificateParams::new(["127.0.0.1".to_owned()]).unwrap())
}

fn issue_as(folder: &Path, params: CertificateParams) -> (TlsArgs, Certificate) {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let cert = params.signed_by(&key, &authority).unwrap();
    // As a Windows editor would save them.
    let save = |name, pem: String| {
        std::fs::write(folder.join(name), format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
        Some(folder.join(name))
    };
    let args = TlsArgs {
        tls_cert: save("cert.pem", cert.pem()),
        tls_key: save("key.pem", key.serialize_pem()),
        tls_ca: save("ca.pem", authority.pem()),
        ..TlsArgs::default()
    };
    (args, Certificate::from_der(authority.der()).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_forward_over_tls_only_with_the_right_token_and_authority() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let ((tls, root), (other_tls, other_root)) = (issue(folders[0].path()), issue(folders[1].path()));
    let store = store();
    let start = async |role, token, tls: &TlsArgs| {
        let rig =
            Rig::start(Config { tokens: tokens(token), tls: tls.clone(), ..config(role) }, &store).await;
        Rig { client: admin_client(Some(root.clone())), ..rig }
    };
    let ingest = start(Role::Ingest, "cluster", &tls).await;
    assert!(ingest.server.url().starts_with("https://"));
    json(ingest.request(Method::PUT, "/v1/trees/t")).await;

    let query = start(Role::Query, "cluster", &tls).await;
    let first = query.open_stream().await;
    json(query.append(Format::Arrow, &chain(first, 3, b"x"))).await;
    assert_eq!(json(query.get(&path_to(first + 2))).await["nodes"].as_array().unwrap().len(), 3);

    json(query.get(&format!("/v1/trees/t/proof?member={}", ingest.server.url()))).await;

    let wrong_token = start(Role::Query, "stale", &tls).await;
    let wrong_authority =
        start(Role::Query, "cluster", &TlsArgs { tls_ca: other_tls.tls_ca, ..tls.clone() }).await;
    let (token, authority) = tokio::join!(
        refused(wrong_token.post("/v1/trees/t/streams"), 503, "unavailable"),
        refused(wrong_authority.post("/v1/trees/t/streams"), 503, "unavailable"),
    );
    assert!(token.contains("cluster token"), "{token}");
    assert!(authority.contains("certificate"), "{authority}");
    let status = async |rig: &Rig| rig.get("/healthz").send().await.unwrap().status();
    eventually("the wrong token shows", async || status(&wrong_token).await == 503).await;
    assert_eq!(status(&ingest).await, 200);

    let health = format!("{}/healthz", ingest.server.url());
    assert!(admin_client(Some(other_root)).get(&health).send().await.is_err());
    assert!(admin_client(None).get(health.replace("https", "http")).send().await.is_err());
}

#[tokio::test]
async fn wrong_tls_files_are_named() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (tls, other) = (issue(folders[0].path()).0, issue(folders[1].path()).0);
    for (wrong, cause) in [
        (TlsArgs { tls_key: other.tls_key, ..tls.clone() }, "do not make a pair"),
        (
            TlsArgs { tls_key: tls.tls_cert.clone(), ..tls.clone() },
            "cert.pem holds no unencrypted PEM private key",
        ),
        (TlsArgs { tls_ca: tls.tls_key.clone(), ..tls.clone() }, "key.pem holds no PEM certificate"),
    ] {
        let message = Server::listen(Config { tls: wrong, ..config(Role::Query) }).err().unwrap().to_string();
        assert!(message.contains(cause), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_nodes_move_to_another_authority_and_outlive_a_broken_file() {
    let (folder, store) = (tempfile::tempdir().unwrap(), store());
    let (tls, old_root) = issue(folder.path());
    let start = async |role| Rig::start(Config { tls: tls.clone(), ..config(role) }, &store).await;
    let (_ingest, query) = (start(Role::Ingest).await, start(Role::Query).await);
    let query = Rig { client: admin_client(Some(old_root.clone())), ..query };

    std::fs::write(folder.path().join("key.pem"), "cut off").unwrap();
    query.wait_for("rootline_unusable_secrets", 1).await;
    let health = format!("{}/healthz", query.server.url());
    assert!(admin_client(Some(old_root.clone())).get(&health).send().await.is_ok());

    let query = Rig { client: admin_client(Some(issue(folder.path()).1)), ..query };
    eventually("the new certificate is served", async || query.get("/healthz").send().await.is_ok()).await;
    assert!(admin_client(Some(old_root)).get(&health).send().await.is_err());
    query.wait_for("rootline_unusable_secrets", 0).await;
    json(query.request(Method::PUT, "/v1/trees/t")).await;
    query.open_stream().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_that_no_caller_would_take_is_not_applied() {
    let named = |name: &str| CertificateParams::new([name.to_owned()]).unwrap();
    let (mut expired, mut early) = (named("127.0.0.1"), named("127.0.0.1"));
    (expired.not_after, early.not_before) =
        (rcgen::date_time_ymd(2001, 1, 1), rcgen::date_time_ymd(4001, 1, 1));
    for (unusable, cause) in [(named("other.example"), "must name"), (expired, "2001"), (early, "4001")] {
        let folder = tempfile::tempdir().unwrap();
        let (tls, root) = issue(folder.path());
        let rig = Rig::listen(Config { tls: tls.clone(), ..config(Role::Query) });
        let rig = Rig { client: admin_client(Some(root.clone())), ..rig };
        rig.wait_for("rootline_unusable_secrets", 0).await;

        issue_as(folder.path(), unusable);
        rig.wait_for("rootline_unusable_secrets", 1).await;
        assert!(admin_client(Some(root)).get(format!("{}/healthz", rig.server.url())).send().await.is_ok());
        let refusal = Server::listen(Config { tls, ..config(Role::Query) }).err().unwrap();
        assert!(format!("{refusal:#}").contains(cause), "{refusal:#}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_that_the_nodes_own_authority_cannot_verify_is_not_applied() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (tls, root) = issue(folders[0].path());
    let tls_ca = folders[1].path().join("ca.pem");
    std::fs::copy(tls.tls_ca.as_ref().unwrap(), &tls_ca).unwrap();
    let rig = Rig::listen(Config { tls: TlsArgs { tls_ca: Some(tls_ca), ..tls }, ..config(Role::Query) });
    let rig = Rig { client: admin_client(Some(root.clone())), ..rig };
    rig.wait_for("rootline_unusable_secrets", 0).await;

    issue(folders[0].path());
    rig.wait_for("rootline_unusable_secrets", 1).await;
    assert!(admin_client(Some(root)).get(format!("{}/healthz", rig.server.url())).send().await.is_ok());
}

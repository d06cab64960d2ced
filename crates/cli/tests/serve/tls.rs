//! Turning TLS on.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn nodes_and_the_client_take_a_trusted_authoritys_own_certificate() {
    let (store, folder) = (store().await, tempfile::tempdir().unwrap());
    let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let key = rcgen::KeyPair::generate().unwrap();
    std::fs::write(folder.path().join("cert"), params.self_signed(&key).unwrap().pem()).unwrap();
    std::fs::write(folder.path().join("key"), key.serialize_pem()).unwrap();
    let start = async |words: &str| {
        let mut command = rootline(&format!("serve --listen 127.0.0.1:0 --tls-ca cert {words}"), &[&store]);
        let mut node = Node::spawn(command.current_dir(&folder)).await;
        node.started().await;
        node
    };
    let secure = start("--role ingest --tls-cert cert --tls-key key").await;
    let plain = start("--role query").await;
    let options =
        rootline_client::Options { ca_file: Some(folder.path().join("cert")), ..Default::default() };
    Client::with_options(&secure.url, options).unwrap().create_tree("t", None).await.unwrap();
    let open = || http_client().post(format!("{}/v1/trees/t/streams", plain.url)).send();
    eventually("it reaches the node with TLS", async || open().await.unwrap().status() == 200).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_node_trusts_the_systems_authorities() {
    let (store, folder) = (store().await, tempfile::tempdir().unwrap());
    let issued = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(folder.path().join("cert"), issued.cert.pem()).unwrap();
    std::fs::write(folder.path().join("key"), issued.signing_key.serialize_pem()).unwrap();
    let start = async |words: &str| {
        let mut command = rootline(&format!("serve --listen 127.0.0.1:0 {words}"), &[&store]);
        let mut node = Node::spawn(command.current_dir(&folder).env("SSL_CERT_FILE", "cert")).await;
        node.started().await;
        node
    };
    let _secure = start("--role ingest --tls-cert cert --tls-key key").await;
    let plain = start("--role query").await;
    let is_ok = async |request: reqwest::RequestBuilder| request.send().await.unwrap().status() == 200;
    assert!(is_ok(http_client().put(format!("{}/v1/trees/t", plain.url))).await);
    let forwards = async || is_ok(http_client().post(format!("{}/v1/trees/t/streams", plain.url))).await;
    eventually("it reaches the node with TLS", forwards).await;
}

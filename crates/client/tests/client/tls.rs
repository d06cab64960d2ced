//! `https` URLs, against a mock behind a TLS terminator.

use std::path::Path;
use std::sync::Arc;

use rootline_client::protocol::{Code, Result};
use rootline_client::{Client, Options};
use rustls::pki_types::PrivatePkcs8KeyDer;
use tokio::net::{TcpListener, TcpStream};

use crate::mock::Mock;

/// Returns the `https` URL, and its certificate as PEM.
pub async fn behind_tls(node: &Mock) -> (String, String) {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(identity.signing_key.serialize_der());
    let config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![identity.cert.der().clone()], key.into());
    let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, plain) = (format!("https://{}", listener.local_addr().unwrap()), node.address);
    tokio::spawn(async move {
        loop {
            let handshake = acceptor.accept(listener.accept().await.unwrap().0);
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut handshake.await?, &mut TcpStream::connect(plain).await?)
                    .await
            });
        }
    });
    (url, identity.cert.pem())
}

async fn list_trusting(url: &str, ca_file: Option<&Path>) -> Result<Vec<String>> {
    let options = Options { ca_file: ca_file.map(Path::to_owned), ..Options::default() };
    Client::with_options(url, options)?.list_trees().await
}

#[tokio::test]
async fn only_a_certificate_from_the_ca_file_is_trusted() {
    let node = Mock::agreeable().await;
    let ((url, certificate), (other_url, _)) = (behind_tls(&node).await, behind_tls(&node).await);
    let file = tempfile::NamedTempFile::new().unwrap();
    let empty = list_trusting(&url, Some(file.path())).await.unwrap_err();
    assert!(empty.message.contains("no PEM certificate"), "{empty}");

    std::fs::write(&file, certificate).unwrap();
    assert_eq!(list_trusting(&url, Some(file.path())).await, Ok(vec![]));
    for refused in [list_trusting(&other_url, Some(file.path())).await, list_trusting(&url, None).await] {
        let error = refused.unwrap_err();
        assert!(error.code == Code::Unauthorized && error.message.contains("certificate"), "{error}");
    }
    assert_eq!(node.calls().len(), 1);
}

#[tokio::test]
async fn a_refused_certificate_is_final_only_if_every_nodes_is() {
    let node = Mock::agreeable().await;
    let ((sound, certificate), (other, _)) = (behind_tls(&node).await, behind_tls(&node).await);
    let (file, urls) = (tempfile::NamedTempFile::new().unwrap(), format!("{other},{sound}"));
    std::fs::write(&file, certificate).unwrap();
    assert_eq!(list_trusting(&urls, Some(file.path())).await, Ok(vec![]));
    assert_eq!(list_trusting(&urls, None).await.unwrap_err().code, Code::Unauthorized);
}

//! Which certificates Rootline's nodes and its Rust client take from a node.
//!
//! These are the ones that rustls takes, and a trusted authority's own. `openssl req -x509` makes such a one by default,
//! and curl and Python take it. That trusts nobody new, since whoever has its key can issue any certificate.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
};

#[derive(Debug)]
pub struct Authorities {
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Authorities {
    pub fn new(roots: RootCertStore) -> Authorities {
        Authorities { roots, algorithms: aws_lc_rs::default_provider().signature_verification_algorithms }
    }

    pub fn into_client_config(self) -> ClientConfig {
        ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self))
            .with_no_client_auth()
    }

    /// An authority that may vouch only for some names does not count, since nothing would check those.
    fn include(&self, certificate: &CertificateDer) -> bool {
        webpki::anchor_from_trusted_cert(certificate)
            .is_ok_and(|anchor| anchor.name_constraints.is_none() && self.roots.roots.contains(&anchor))
    }
}

/// Whether a certificate was refused for being an authority's. Its dates are checked before that.
pub fn is_an_authoritys(error: &Error) -> bool {
    let Error::InvalidCertificate(CertificateError::Other(OtherError(cause))) = error else { return false };
    cause.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
}

impl ServerCertVerifier for Authorities {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let parsed = ParsedCertificate::try_from(own)?;
        match verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, chain, now, self.algorithms.all)
        {
            Err(error) if is_an_authoritys(&error) && self.include(own) => {}
            verified => verified?,
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signed, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, GeneralSubtree, IsCa, KeyPair, NameConstraints, date_time_ymd,
    };

    use super::*;

    fn authority(change: impl FnOnce(&mut CertificateParams)) -> CertificateDer<'static> {
        let mut params = CertificateParams::new(["node".to_owned()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        change(&mut params);
        params.self_signed(&KeyPair::generate().unwrap()).unwrap().into()
    }

    fn is_taken(shown: &CertificateDer, trusted: &CertificateDer, name: &str) -> bool {
        let (mut roots, name) = (RootCertStore::empty(), name.try_into().unwrap());
        roots.add(trusted.clone()).unwrap();
        let chain = std::slice::from_ref(trusted);
        Authorities::new(roots).verify_server_cert(shown, chain, &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn an_authoritys_own_certificate_is_taken_only_if_it_is_trusted_current_and_names_the_host() {
        let own = authority(|_| {});
        assert!(is_taken(&own, &own, "node"));
        assert!(!is_taken(&own, &own, "other"));
        assert!(!is_taken(&authority(|_| {}), &own, "node"));
        let limit = NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName("other".into())],
            excluded_subtrees: Vec::new(),
        };
        for unusable in [
            authority(|params| params.not_after = date_time_ymd(2001, 1, 1)),
            authority(|params| params.not_before = date_time_ymd(4001, 1, 1)),
            authority(|params| params.name_constraints = Some(limit)),
        ] {
            assert!(!is_taken(&unusable, &unusable, "node"));
        }
    }
}

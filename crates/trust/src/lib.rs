//! Which certificates Rootline's nodes and its Rust client take from a node.
//!
//! These are the ones that rustls takes, and the certificate of an authority that is trusted, or that a trusted one has
//! signed. `openssl req -x509` makes such a one by default, with `-CA` or without, and curl and Python take it. That trusts
//! nobody new, since whoever has its key can issue any certificate.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
};
use x509_parser::asn1_rs::{FromDer, Sequence, ToDer};
use x509_parser::certificate::X509Certificate;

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

    /// Whether one of them has signed an authority's certificate, and has not limited it to other uses than serving.
    fn have_signed(&self, certificate: &CertificateDer) -> Option<()> {
        let limits = webpki::anchor_from_trusted_cert(certificate).ok()?.name_constraints;
        let (_, parsed) = X509Certificate::from_der(certificate).ok()?;
        let may_serve = parsed.extended_key_usage().ok()?.is_none_or(|uses| uses.value.server_auth);
        let (signed, signature) = (parsed.tbs_certificate.as_ref(), &parsed.signature_value.data);
        let has_signed = |root: &TrustAnchor| {
            // An anchor holds its key without the sequence around it.
            let key =
                Sequence::new(root.subject_public_key_info.as_ref().into()).to_der_vec().unwrap_or_default();
            webpki::RawPublicKeyEntity::try_from(&key.into()).is_ok_and(|key| {
                self.algorithms.all.iter().any(|&way| key.verify_signature(way, signed, signature).is_ok())
            })
        };
        let (_, issuer) = Sequence::from_der(parsed.issuer().as_raw()).ok()?;
        let mut issuers = self.roots.roots.iter().filter(|root| *root.subject == *issuer.content);
        let is_vouched_for = issuers.any(|root| root.name_constraints.is_none() && has_signed(root));
        (may_serve && limits.is_none() && is_vouched_for).then_some(())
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
            Err(error)
                if is_an_authoritys(&error) && (self.include(own) || self.have_signed(own).is_some()) => {}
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
        BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose,
        GeneralSubtree, IsCa, KeyPair, NameConstraints, date_time_ymd,
    };

    use super::*;

    fn params(change: impl FnOnce(&mut CertificateParams)) -> CertificateParams {
        let mut params = CertificateParams::new(["node".to_owned()]).unwrap();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        change(&mut params);
        params
    }

    fn authority(change: impl FnOnce(&mut CertificateParams)) -> CertificateDer<'static> {
        params(change).self_signed(&KeyPair::generate().unwrap()).unwrap().into()
    }

    fn is_taken(shown: &CertificateDer, trusted: &CertificateDer, name: &str) -> bool {
        let (mut roots, name) = (RootCertStore::empty(), name.try_into().unwrap());
        roots.add(trusted.clone()).unwrap();
        let chain = std::slice::from_ref(trusted);
        Authorities::new(roots).verify_server_cert(shown, chain, &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn an_issued_authority_is_taken_only_if_a_trusted_one_has_signed_it_without_limits() {
        type Change = fn(&mut CertificateParams);
        let limit: Change = |params| {
            let permitted_subtrees = vec![GeneralSubtree::DnsName("other".into())];
            params.name_constraints =
                Some(NameConstraints { permitted_subtrees, excluded_subtrees: Vec::new() });
        };
        let root = |change: Change| {
            let mut params = params(change);
            params.distinguished_name.push(DnType::CommonName, "root");
            CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
        };
        let issued = |root: &CertifiedIssuer<KeyPair>, change: Change| -> CertificateDer {
            params(change).signed_by(&KeyPair::generate().unwrap(), root).unwrap().into()
        };
        let (trusted, namesake, limited) = (root(|_| {}), root(|_| {}), root(limit));
        assert!(is_taken(&issued(&trusted, |_| {}), trusted.der(), "node"));
        assert!(!is_taken(&issued(&trusted, |_| {}), trusted.der(), "other"));
        assert!(!is_taken(&issued(&namesake, |_| {}), trusted.der(), "node"));
        assert!(!is_taken(&issued(&limited, |_| {}), limited.der(), "node"));
        let unusable: [Change; _] = [
            limit,
            |params| params.not_after = date_time_ymd(2001, 1, 1),
            |params| params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth],
        ];
        for change in unusable {
            assert!(!is_taken(&issued(&trusted, change), trusted.der(), "node"));
        }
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

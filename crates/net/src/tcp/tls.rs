//! TLS 1.3, with raw Ed25519 public keys (RFC 7250) where the web has certificates.
//!
//! Both ends prove a key. Any key completes the handshake, and the caller then asks [`peer_key`] whose
//! it was. The application protocol (ALPN) names the wire format's version and the network, so that the
//! handshake covers both. Nothing is resumed, and no clock is consulted.

use std::{io, net::Ipv4Addr, sync::Arc};

use rustls::{
    ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, ServerConnection, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tallyport_protocol::{PublicKey, SecretKey};

use super::refused;

/// What DER puts before an Ed25519 public key (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// One key's settings, for dialling and for answering.
pub struct Tls {
    dialling: Arc<ClientConfig>,
    answering: Arc<ServerConfig>,
}

impl Tls {
    pub fn new(key: &SecretKey, protocol: Vec<u8>) -> Self {
        Self::try_new(key, protocol).expect("the provider has TLS 1.3 and Ed25519")
    }

    fn try_new(key: &SecretKey, protocol: Vec<u8>) -> Result<Self, Error> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let public = [PUBLIC_KEY_PREFIX, &key.public().0].concat();
        let signer = aws_lc_rs::sign::any_eddsa_type(&key.to_pkcs8().into())?;
        let key = Arc::new(CertifiedKey::new(vec![public.into()], signer));
        let verifier = Arc::new(AnyKey(provider.clone()));

        let mut dialling = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        dialling.alpn_protocols = vec![protocol.clone()];
        dialling.resumption = Resumption::disabled();

        let mut answering = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        answering.alpn_protocols = vec![protocol];
        answering.session_storage = Arc::new(NoServerSessionStorage {});
        answering.send_tls13_tickets = 0;
        Ok(Self { dialling: dialling.into(), answering: answering.into() })
    }

    pub fn dial(&self) -> io::Result<Connection> {
        // An address is not sent, where a name would be.
        let nobody = ServerName::from(Ipv4Addr::UNSPECIFIED);
        Ok(ClientConnection::new(self.dialling.clone(), nobody).map_err(refused)?.into())
    }

    pub fn answer(&self) -> io::Result<Connection> {
        Ok(ServerConnection::new(self.answering.clone()).map_err(refused)?.into())
    }
}

/// The key that the other end has proved, in a handshake that is complete.
pub fn peer_key(session: &Connection) -> io::Result<PublicKey> {
    session.alpn_protocol().ok_or_else(|| refused("it named no version and network"))?;
    let key = session.peer_certificates().and_then(|keys| {
        let [key] = keys else { return None };
        key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
    });
    key.map(PublicKey).ok_or_else(|| refused("it proved no Ed25519 key"))
}

/// Takes any raw key that signs the handshake. rustls asks the same of each end through a trait of its own.
#[derive(Debug)]
struct AnyKey(Arc<CryptoProvider>);

macro_rules! checks_of_the_signature {
    () => {
        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.0.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signed, algorithms)
        }

        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for AnyKey {
    checks_of_the_signature!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for AnyKey {
    checks_of_the_signature!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

//! A dialler that speaks the wire format by hand, so that it can say what an honest one would not.

use std::{io::Write, net::Ipv4Addr, sync::Arc};

use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, UnixTime},
    sign::CertifiedKey,
};
use tallyport_protocol::{Digest, Domain, PublicKey, ReplicaId, SecretKey, WIRE_VERSION, encode};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::fixture::{Fixture, PATIENCE};

/// A record of one byte.
const WELCOME_BYTES: usize = 23;

pub struct Impostor {
    pub stream: TcpStream,
    session: ClientConnection,
}

/// What a dialler says and holds.
pub struct Pose {
    pub claimed: PublicKey,
    pub key: SecretKey,
    /// What it names in the handshake, if anything.
    pub version: Option<u8>,
}

impl Pose {
    pub fn honest(key: SecretKey) -> Self {
        Self { claimed: key.public(), key, version: Some(WIRE_VERSION) }
    }
}

impl Impostor {
    /// Does its part of the handshake, unless the listener hangs up first.
    pub async fn dial(fixture: &Fixture, to: ReplicaId, pose: Pose) -> Option<Self> {
        let prefix = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
        let claimed = [prefix, &pose.claimed.0[..]].concat();
        let signer = aws_lc_rs::sign::any_eddsa_type(&pose.key.to_pkcs8().into()).unwrap();
        let key = Arc::new(CertifiedKey::new(vec![claimed.into()], signer));
        let kx_groups = vec![aws_lc_rs::kx_group::X25519];
        let provider = CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() };
        let mut config = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Credulous))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
        config.alpn_protocols.extend(pose.version.map(|it| hello(it, fixture.network.id())));
        let nobody = ServerName::from(Ipv4Addr::UNSPECIFIED);
        let session = ClientConnection::new(config.into(), nobody).unwrap();

        let mut stream = TcpStream::connect(fixture.address(to)).await.unwrap();
        stream.set_nodelay(true).unwrap();
        // The hello always fits, so that it is the handshake which has to notice a lie.
        let mut hello = hello(WIRE_VERSION, fixture.network.id());
        stream.write_all(&hello).await.unwrap();
        stream.read_exact(&mut hello).await.ok()?;
        let mut impostor = Self { stream, session };
        loop {
            impostor.record(&[]).await;
            if !impostor.session.is_handshaking() {
                return Some(impostor);
            }
            let mut heard = [0; 4_096];
            let count = impostor.stream.read(&mut heard).await.ok().filter(|&count| count > 0)?;
            impostor.session.read_tls(&mut &heard[..count]).unwrap();
            impostor.session.process_new_packets().unwrap();
        }
    }

    /// Dials as a client, and presents these grants.
    pub async fn present(
        fixture: &Fixture,
        to: ReplicaId,
        session: &SecretKey,
        grants: &[Vec<u8>],
    ) -> Self {
        let mut impostor = Self::dial(fixture, to, Pose::honest(session.clone())).await.unwrap();
        impostor.record(&grants[0]).await;
        let count = grants.len() as u32 - 1;
        impostor.record(&frame(&[encode(&count), grants[1..].concat()].concat())).await;
        impostor
    }

    /// Connects as a cooperative whose key it really has.
    pub async fn join(fixture: &Fixture, to: ReplicaId, cooperative: u32) -> Self {
        let session = SecretKey::generate(&mut rand::rng());
        let grant = grant(fixture, cooperative, fixture.network.id(), &session);
        let mut impostor = Self::present(fixture, to, &session, &[grant]).await;
        assert!(impostor.is_welcomed().await);
        impostor
    }

    /// Waits for the welcome, and confirms it if it comes.
    pub async fn is_welcomed(&mut self) -> bool {
        let welcomed = self.stream.read_exact(&mut [0; WELCOME_BYTES]).await.is_ok();
        self.record(&[1]).await;
        welcomed
    }

    pub fn seal(&mut self, plaintext: &[u8]) -> Vec<u8> {
        self.session.writer().write_all(plaintext).unwrap();
        let mut record = Vec::new();
        while self.session.write_tls(&mut record).unwrap() > 0 {}
        record
    }

    /// Sends a record, whether or not anyone is still there.
    pub async fn record(&mut self, plaintext: &[u8]) {
        let record = self.seal(plaintext);
        _ = self.stream.write_all(&record).await;
    }
}

/// Believes any listener.
#[derive(Debug)]
struct Credulous;

impl ServerCertVerifier for Credulous {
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

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("it offers only TLS 1.3")
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}

pub fn hello(version: u8, network: Digest) -> Vec<u8> {
    [b"TLYP", &[version][..], &network.0].concat()
}

pub fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// A cooperative's genuine grant.
pub fn grant(fixture: &Fixture, cooperative: u32, network: Digest, session: &SecretKey) -> Vec<u8> {
    let grantor = (1u8, cooperative);
    let statement = Domain::new("tallyport grant").hash(&(network, grantor, session.public()));
    encode(&(grantor, fixture.keys.cooperatives[cooperative as usize].sign(&statement)))
}

/// Waits for the other end to hang up.
pub async fn closed(stream: &mut TcpStream) {
    _ = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.expect("it stayed open");
}

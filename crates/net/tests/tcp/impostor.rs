//! A dialler that speaks the wire format by hand, so that it can say what an honest one would not.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::handshake::sake::{self, Context, Version};
use rand::RngExt;
use tallyport_protocol::{
    Digest, Domain, OLDEST_WIRE_VERSION, PublicKey, ReplicaId, SecretKey, WIRE_VERSION, encode,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::fixture::{Fixture, PATIENCE};

const SYN_ACK_BYTES: usize = 136;
const WELCOME_BYTES: usize = 18;

pub struct Impostor {
    pub stream: TcpStream,
    key: LessSafeKey,
    records: u128,
}

/// What a dialler says and holds.
pub struct Pose {
    pub claimed: PublicKey,
    pub key: SecretKey,
    pub version: u8,
    /// The newest wire in its hello.
    pub newest: u8,
}

impl Pose {
    pub fn honest(key: SecretKey) -> Self {
        Self { claimed: key.public(), key, version: OLDEST_WIRE_VERSION, newest: WIRE_VERSION }
    }
}

impl Impostor {
    /// Runs the handshake, unless the listener hangs up.
    pub async fn dial(fixture: &Fixture, to: ReplicaId, pose: Pose) -> Option<Self> {
        let namespace = Domain::new("tallyport link").hash(&(pose.version, fixture.network.id()));
        let (ours, theirs) = (pose.key.signing_key().clone(), fixture.key(to).public());
        let context =
            Context::new(&namespace.0, 0, 0..1, ours, theirs.verifying_key(), Version::V1);
        let (state, syn) = sake::dial_start(rand::rng(), context);

        let mut stream = TcpStream::connect(fixture.address(to)).await.unwrap();
        stream.set_nodelay(true).unwrap();
        // The hello always fits, so that it is the handshake which has to notice a lie.
        let mut hello = hello(OLDEST_WIRE_VERSION, fixture.network.id());
        *hello.last_mut().unwrap() = pose.newest;
        stream.write_all(&[&hello, &pose.claimed.0[..], &syn.encode()].concat()).await.unwrap();
        stream.read_exact(&mut hello).await.ok()?;
        let mut syn_ack = [0; SYN_ACK_BYTES];
        stream.read_exact(&mut syn_ack).await.ok()?;
        let syn_ack = DecodeExt::decode(Copying(&syn_ack[..])).unwrap();
        let (ack, mut secret) = sake::dial_end(state, syn_ack).unwrap();
        stream.write_all(&ack.encode()).await.unwrap();
        secret.commit(&[OLDEST_WIRE_VERSION, pose.newest, OLDEST_WIRE_VERSION, WIRE_VERSION][..]);
        let key: [u8; 32] = secret.noise(b"from the dialler").random();
        let key = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).unwrap());
        Some(Self { stream, key, records: 0 })
    }

    /// Dials as a client, and presents these grants.
    pub async fn present(
        fixture: &Fixture,
        to: ReplicaId,
        session: &SecretKey,
        grants: &[Vec<u8>],
    ) -> Self {
        let mut impostor = Self::dial(fixture, to, Pose::honest(session.clone())).await.unwrap();
        impostor.first_grant(&grants[0]).await;
        let count = grants.len() as u32 - 1;
        impostor.record(&frame(&[encode(&count), grants[1..].concat()].concat())).await;
        impostor
    }

    /// Sends a grant as the first, with no rekey.
    pub async fn first_grant(&mut self, grant: &[u8]) {
        self.record(&as_first(grant)).await;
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
        self.record(&[]).await;
        welcomed
    }

    pub fn seal(&mut self, plaintext: &[u8]) -> Vec<u8> {
        let mut text = plaintext.to_vec();
        let nonce = Nonce::try_assume_unique_for_key(&self.records.to_le_bytes()[..12]).unwrap();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut text).unwrap();
        self.records += 1;
        [&(text.len() as u16).to_le_bytes(), &text[..], tag.as_ref()].concat()
    }

    /// Sends a record, whether or not anyone is still there.
    pub async fn record(&mut self, plaintext: &[u8]) {
        let record = self.seal(plaintext);
        _ = self.stream.write_all(&record).await;
    }
}

pub fn hello(version: u8, network: Digest) -> Vec<u8> {
    [b"TLYP", &[version][..], &network.0, &[version]].concat()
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

/// The form in which a grant goes first.
pub fn as_first(grant: &[u8]) -> Vec<u8> {
    [grant, &encode(&None::<()>)].concat()
}

/// Waits for the other end to hang up.
pub async fn closed(stream: &mut TcpStream) {
    _ = timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.expect("it stayed open");
}

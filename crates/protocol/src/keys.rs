//! Ed25519 keys, and making signatures. [`signatures`](crate::signatures) checks them.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use sha2::{Digest as _, Sha512};

use crate::Digest;

/// Keys sign only digests, and a digest's domain says what it is a digest of.
pub(crate) const NAMESPACE: &[u8] = b"tallyport";

/// A replica's, a cooperative's or an auditor's secret.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// A new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = [0; 32];
        rng.fill_bytes(&mut seed);
        Self::from_seed(seed)
    }

    fn from_seed(seed: [u8; 32]) -> Self {
        Self(from_bytes(&seed))
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        PublicKey::from(&self.0.verifying_key())
    }

    /// Signs a digest.
    pub fn sign(&self, digest: &Digest) -> Signature {
        let signature = self.0.sign(NAMESPACE, &digest.0);
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }

    /// The X25519 secret that this key shares with `other`, unless that is not a proper key.
    pub(crate) fn agree(&self, other: &PublicKey) -> Option<[u8; 32]> {
        let other = ed25519_dalek::VerifyingKey::from_bytes(&other.0).ok()?;
        (!other.is_weak()).then(|| other.to_montgomery().mul_clamped(self.to_x25519()).to_bytes())
    }

    /// The same key for X25519. It is the scalar of RFC 8032, section 5.1.5, before clamping.
    pub fn to_x25519(&self) -> [u8; 32] {
        *Sha512::digest(self.0.encode()).first_chunk().expect("it has 64 bytes")
    }

    /// The text of a key file. Deliberately not `Display`.
    pub fn reveal(&self) -> String {
        hex::encode(self.0.encode())
    }

    /// The key as the handshake takes it.
    pub fn signing_key(&self) -> &SigningKey {
        &self.0
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the secret of {}", self.public())
    }
}

impl FromStr for SecretKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text.trim()).map(Self::from_seed)
    }
}

/// A public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, SerializeDisplay, DeserializeFromStr)]
pub struct PublicKey(pub [u8; 32]);

impl PublicKey {
    /// The same key for X25519, unless it is no point.
    pub fn to_x25519(&self) -> Option<[u8; 32]> {
        Some(ed25519_dalek::VerifyingKey::from_bytes(&self.0).ok()?.to_montgomery().to_bytes())
    }

    /// Whether it is a point of small order, for which anyone can sign.
    pub(crate) fn is_weak(&self) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_ok_and(|key| key.is_weak())
    }

    /// The key as the handshake takes it.
    pub fn verifying_key(&self) -> VerifyingKey {
        from_bytes(&self.0)
    }
}

impl From<&VerifyingKey> for PublicKey {
    fn from(key: &VerifyingKey) -> Self {
        Self(key.as_ref().try_into().expect("a key has 32 bytes"))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// A signature.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
#[derive(Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

pub(crate) fn from_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("any bytes of the right length decode")
}

//! Ed25519 keys and signatures. A signature has the same verdict alone and in any batch (ZIP-215).

use std::{cell::Cell, fmt, str::FromStr};

use borsh::{BorshDeserializeBounded, BorshSerialize};
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};
use sha2::{Digest as _, Sha512};

use crate::{
    Digest,
    threads::{THREADS, Threads},
};

/// Keys sign only digests, and a digest's domain says what it is a digest of.
const NAMESPACE: &[u8] = b"tallyport";

/// What a signature in a large batch costs, in legs.
const SIGNATURE_WEIGHT: usize = 4;

/// A batch costs about as much as this many signatures alone, before it has checked any.
const FEW: usize = 5;

thread_local! {
    static CHECKED: Cell<u64> = const { Cell::new(0) };
}

/// How many signatures this thread has asked to have checked. The simulator reports that as a cost.
pub fn signatures_checked() -> u64 {
    CHECKED.get()
}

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
        // RFC 8032, section 5.1.5.
        let scalar = *Sha512::digest(self.0.encode()).first_chunk().expect("it has 64 bytes");
        let other = ed25519_dalek::VerifyingKey::from_bytes(&other.0).ok()?;
        (!other.is_weak()).then(|| other.to_montgomery().mul_clamped(scalar).to_bytes())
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
    /// Whether this key signed `digest`. Prefer a [`SignatureBatch`] for more than one.
    #[must_use]
    pub fn signed(&self, digest: &Digest, signature: &Signature) -> bool {
        CHECKED.set(CHECKED.get() + 1);
        self.verifying_key().verify(NAMESPACE, &digest.0, &from_bytes(&signature.0))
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

/// Signatures to be checked together, which costs a fraction of checking each.
#[derive(Default)]
#[must_use = "nothing is checked until `verify`"]
pub struct SignatureBatch(Vec<Claim>);

type Claim = (VerifyingKey, Digest, signing::Signature);

impl SignatureBatch {
    /// Adds the claim that `key` signed `digest`.
    pub fn push(&mut self, key: &PublicKey, digest: Digest, signature: &Signature) {
        self.0.push((key.verifying_key(), digest, from_bytes(&signature.0)));
    }

    /// Adds another batch's claims.
    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Drops a claim that is known to be true, if it was made.
    pub fn concede(&mut self, key: &PublicKey, digest: Digest, signature: &Signature) {
        self.0.retain(|(its_key, its_digest, its_signature)| {
            (its_key.as_ref(), *its_digest, its_signature.as_ref())
                != (&key.0, digest, &signature.0)
        });
    }

    /// Whether every claim is true. Whoever made the signatures must not be able to predict `rng`.
    #[must_use]
    pub fn verify(self, rng: &mut impl CryptoRng) -> bool {
        CHECKED.set(CHECKED.get() + self.0.len() as u64);
        if !Threads::for_weight(self.0.len() * SIGNATURE_WEIGHT).are_several {
            return all_true(&self.0, rng);
        }
        let parts = self.0.chunks(self.0.len().div_ceil(THREADS));
        let parts = Vec::from_iter(parts.map(|part| (part, StdRng::from_rng(rng))));
        parts.into_par_iter().all(|(part, mut rng)| all_true(part, &mut rng))
    }
}

fn all_true(claims: &[Claim], rng: &mut impl CryptoRng) -> bool {
    if claims.len() <= FEW {
        let is_true =
            |(key, digest, signature): &Claim| key.verify(NAMESPACE, &digest.0, signature);
        return claims.iter().all(is_true);
    }
    VerifyingKey::verify_batch(
        rng,
        claims,
        |_, (public_key, digest, signature)| BatchEntry {
            namespace: NAMESPACE,
            message: &digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}

fn from_bytes<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(commonware_codec::Copying(bytes)).expect("any bytes of the right length decode")
}

//! Checking signatures, alone and in batches, with the library that is quickest on this processor.
//!
//! A signature has one verdict, that of ZIP-215: alone and in any batch, with either [`Library`]. The ledger
//! checks co-payers' signatures, so replicas that differed would fork. `journal/decisions/checking-signatures.md` has the times.

#[cfg(test)]
mod tests;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, Verifier, ed25519 as dalek};
use commonware_cryptography_curve25519::signing as lanes;
use commonware_parallel::Sequential;
use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use rayon::prelude::*;

use crate::{
    Digest, Domain, PublicKey, QUORUM, Signature,
    keys::{NAMESPACE, from_bytes},
    threads::{THREADS, Threads},
};

const WEIGHTS: Domain = Domain::new("tallyport batch weights");

/// What a signature in a large batch costs, in legs.
const SIGNATURE_WEIGHT: usize = 4;

/// A batch of no more signatures than this, such as a certificate's, needs no randomness.
const FEW: usize = QUORUM;

/// How many decompressed keys a thread keeps. Each takes about 300 bytes.
const KEPT_POINTS: usize = 4_096;

thread_local! {
    static CHECKED: Cell<u64> = const { Cell::new(0) };
    static POINTS: RefCell<BTreeMap<PublicKey, dalek::PublicKey>> =
        const { RefCell::new(BTreeMap::new()) };
}

/// How many signatures this thread has asked to have checked. The simulator reports that as a cost.
pub fn signatures_checked() -> u64 {
    CHECKED.get()
}

impl PublicKey {
    /// Whether this key signed `digest`. Prefer a [`SignatureBatch`] for more than one.
    #[must_use]
    pub fn signed(&self, digest: &Digest, signature: &Signature) -> bool {
        CHECKED.set(CHECKED.get() + 1);
        Library::quickest().is_true(&(*self, *digest, *signature))
    }
}

/// Signatures to be checked together, which costs a fraction of checking each.
#[derive(Default)]
#[must_use = "nothing is checked until `verify`"]
pub struct SignatureBatch(Vec<Claim>);

type Claim = (PublicKey, Digest, Signature);

impl SignatureBatch {
    /// Adds the claim that `key` signed `digest`.
    pub fn push(&mut self, key: &PublicKey, digest: Digest, signature: &Signature) {
        self.0.push((*key, digest, *signature));
    }

    /// Adds another batch's claims.
    pub fn append(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }

    /// Drops a claim that is known to be true, if it was made.
    pub fn concede(&mut self, key: &PublicKey, digest: Digest, signature: &Signature) {
        self.0.retain(|claim| *claim != (*key, digest, *signature));
    }

    /// Whether every claim is true. Whoever made the signatures must not be able to predict `rng`.
    #[must_use]
    pub fn verify(self, rng: &mut impl CryptoRng) -> bool {
        self.verify_with(rng)
    }

    /// The libraries' code is generic, and this compiles it once, here.
    fn verify_with(self, rng: &mut dyn CryptoRng) -> bool {
        if self.0.len() <= FEW {
            return self.verdicts().all(|is_true| is_true);
        }
        CHECKED.set(CHECKED.get() + self.0.len() as u64);
        let library = Library::quickest();
        if !Threads::for_weight(self.0.len() * SIGNATURE_WEIGHT).are_several {
            return library.are_true(&self.0, StdRng::from_rng(rng));
        }
        let parts = self.0.chunks(self.0.len().div_ceil(THREADS));
        let parts = Vec::from_iter(parts.map(|part| (part, StdRng::from_rng(rng))));
        parts.into_par_iter().all(|(part, weights)| library.are_true(part, weights))
    }

    /// Whether each of a few claims is true, in order.
    pub(crate) fn verdicts(self) -> impl Iterator<Item = bool> {
        CHECKED.set(CHECKED.get() + self.0.len() as u64);
        Library::quickest().verdicts(self.0)
    }
}

/// An implementation of ZIP-215. Both use up the same randomness, so a simulation's seed means the same on any machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Library {
    /// commonware's own arithmetic, for AVX-512 IFMA and NEON. A batch begins at the price of six signatures.
    Lanes,
    /// `curve25519-dalek`. With only AVX2 it takes half as long, and a batch repays from two signatures on.
    Dalek,
}

impl Library {
    fn quickest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !is_x86_feature_detected!("avx512ifma") {
            return Self::Dalek;
        }
        Self::Lanes
    }

    fn is_true(self, (key, digest, signature): &Claim) -> bool {
        match self {
            Self::Lanes => {
                key.verifying_key().verify(NAMESPACE, &digest.0, &from_bytes(&signature.0))
            }
            Self::Dalek => point(key)
                .is_some_and(|it| it.verify(NAMESPACE, &digest.0, &from_bytes(&signature.0))),
        }
    }

    /// Checks one or more claims as one sum, with random weights.
    fn are_true(self, claims: &[Claim], weights: StdRng) -> bool {
        match self {
            Self::Lanes => {
                sum_holds::<lanes::VerifyingKey>(claims, weights, |key| Some(key.verifying_key()))
            }
            Self::Dalek => sum_holds(claims, weights, point),
        }
    }

    /// The weights of this sum come from a hash of all the claims, so a forger cannot fit its errors to them.
    fn verdicts(self, claims: Vec<Claim>) -> impl Iterator<Item = bool> {
        let are_all_true = self == Self::Dalek
            && claims.len() > 1
            && self.are_true(&claims, StdRng::from_seed(WEIGHTS.hash(&claims).0));
        claims.into_iter().map(move |claim| are_all_true || self.is_true(&claim))
    }
}

fn sum_holds<Key: BatchVerifier<Signature: DecodeExt<()>>>(
    claims: &[Claim],
    mut weights: StdRng,
    read_key: impl Fn(&PublicKey) -> Option<Key>,
) -> bool {
    let read = |(key, digest, it): &Claim| Some((read_key(key)?, *digest, from_bytes(&it.0)));
    let mut entries = Vec::with_capacity(claims.len());
    entries.extend(claims.iter().map_while(read));
    entries.len() == claims.len()
        && Key::verify_batch(
            &mut weights,
            &entries,
            |_, (public_key, digest, signature)| BatchEntry {
                namespace: NAMESPACE,
                message: &digest.0,
                public_key,
                signature,
            },
            &Sequential,
        )
}

/// The key as a point of the curve, if it is one. Finding that is a sixth of a signature's cost in a batch.
fn point(key: &PublicKey) -> Option<dalek::PublicKey> {
    POINTS.with_borrow_mut(|points| {
        if let Some(point) = points.get(key) {
            return Some(point.clone());
        }
        let point = dalek::PublicKey::decode(Copying(&key.0[..])).ok()?;
        if points.len() == KEPT_POINTS {
            points.clear();
        }
        Some(points.entry(*key).or_insert(point).clone())
    })
}

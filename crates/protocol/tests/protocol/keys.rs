//! Every replica must reach the same verdict on a signature, however it batches.

use curve25519_dalek::Scalar;
use proptest::prelude::*;
use tallyport_protocol::{Digest, PublicKey, SecretKey, Signature, SignatureBatch};

use crate::rng;

/// The verdict on a claim alone, which must also be its verdict in batches of several sizes.
fn verdict(key: PublicKey, digest: Digest, signature: Signature) -> bool {
    let alone = key.signed(&digest, &signature);
    let honest = SecretKey::generate(&mut rng());
    for company in [0, 1, 4, 5, 40] {
        let mut batch = SignatureBatch::default();
        for digest in (0..company).map(|n| Digest([n; 32])) {
            batch.push(&honest.public(), digest, &honest.sign(&digest));
        }
        batch.push(&key, digest, &signature);
        assert_eq!(batch.verify(&mut rng()), alone, "among {company} others");
    }
    alone
}

#[test]
fn a_signature_is_good_for_its_key_and_digest_only() {
    let mut rng = rng();
    let [key, other] = [(); 2].map(|()| SecretKey::generate(&mut rng));
    let (digest, signature) = (Digest([1; 32]), key.sign(&Digest([1; 32])));
    assert!(verdict(key.public(), digest, signature));
    assert!(!verdict(other.public(), digest, signature));
    assert!(!verdict(key.public(), Digest([2; 32]), signature));
}

#[test]
fn conceding_a_claim_excuses_no_other() {
    let [key, other] = [(); 2].map({
        let mut rng = rng();
        move |()| SecretKey::generate(&mut rng)
    });
    let (digest, signature) = (Digest([1; 32]), key.sign(&Digest([1; 32])));
    for (signer, said, forged) in [
        (other.public(), digest, signature),
        (key.public(), Digest([2; 32]), signature),
        (key.public(), digest, other.sign(&digest)),
    ] {
        let mut batch = SignatureBatch::default();
        batch.push(&signer, said, &forged);
        batch.concede(&key.public(), digest, &signature);
        assert!(!batch.verify(&mut rng()));
    }
}

/// These are where Ed25519 libraries differ, and where one library's two paths may.
#[test]
fn points_of_small_order_or_odd_encoding_have_one_verdict() {
    let point = |low: u8, middle: u8, high: u8| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (low, high);
        bytes
    };
    let small = [(1, 0, 0), (0, 0, 0), (0, 0, 0x80), (1, 0, 0x80), (0xec, 0xff, 0x7f)];
    let unreduced = [(0xed, 0xff, 0x7f), (0xee, 0xff, 0x7f), (0xee, 0xff, 0xff)];
    let points = Vec::from_iter(small.into_iter().chain(unreduced).map(|(l, m, h)| point(l, m, h)));
    for (key, r) in points.iter().flat_map(|key| points.iter().map(move |r| (key, r))) {
        let signature = Signature([*r, [0; 32]].as_flattened().try_into().unwrap());
        verdict(PublicKey(*key), Digest::ZERO, signature);
    }
}

#[test]
fn a_secret_is_revealed_only_on_purpose() {
    let key = SecretKey::generate(&mut rng());
    assert_eq!(format!("{}\n", key.reveal()).parse::<SecretKey>().unwrap().public(), key.public());
    assert!(!format!("{key:?}").contains(&key.reveal()));
}

proptest! {
    #[test]
    fn random_bytes_are_no_signature(key: [u8; 32], signature: [u8; 64]) {
        prop_assert!(!verdict(PublicKey(key), Digest::ZERO, Signature(signature)));
    }
}

/// One certificate is too few signatures for a batch, so the vectors do not reach this.
#[test]
fn two_errors_that_would_cancel_without_weights_spoil_a_large_batch() {
    let (key, mut batch) = (SecretKey::generate(&mut rng()), SignatureBatch::default());
    let errors = [Scalar::ONE, -Scalar::ONE].into_iter().chain([Scalar::ZERO; 8]);
    for (digest, error) in (0..).map(|n| Digest([n; 32])).zip(errors) {
        let mut signature = key.sign(&digest);
        let scalar = signature.0.last_chunk_mut().unwrap();
        *scalar = (Scalar::from_bytes_mod_order(*scalar) + error).to_bytes();
        batch.push(&key.public(), digest, &signature);
    }
    assert!(!batch.verify(&mut rng()));
}

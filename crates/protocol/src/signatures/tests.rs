//! Holds both libraries to ZIP-215 on every machine, whichever of them that machine would choose.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use proptest::prelude::*;
use sha2::{Digest as _, Sha512};

use super::*;

const DIGEST: Digest = Digest([7; 32]);

/// No point has this `y`.
const OFF_THE_CURVE: [u8; 32] = encoding(2, 0, 0);

const fn encoding(low: u8, middle: u8, high: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    (bytes[0], bytes[31]) = (low, high);
    bytes
}

/// Every encoding of a point of small order. The last six have `x` = 0 with its sign set, or `y` + p.
fn small_points() -> impl Iterator<Item = [u8; 32]> + Clone {
    EIGHT_TORSION.map(|point| point.compress().0).into_iter().chain([
        encoding(1, 0, 0x80),
        encoding(0xec, 0xff, 0xff),
        encoding(0xed, 0xff, 0x7f),
        encoding(0xed, 0xff, 0xff),
        encoding(0xee, 0xff, 0x7f),
        encoding(0xee, 0xff, 0xff),
    ])
}

/// The claim of a signer that writes its key and its nonce's point as these bytes.
fn written(key: [u8; 32], secret: Scalar, r: [u8; 32], nonce: Scalar) -> Claim {
    let hashed = [&r[..], &key, b"\x09tallyport", &DIGEST.0].concat();
    let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into());
    let s = (nonce + challenge * secret).to_bytes();
    (PublicKey(key), DIGEST, Signature([r, s].as_flattened().try_into().unwrap()))
}

/// A true claim, whose key and nonce have these points of small order added.
fn mixed(secret: u64, nonce: u64, [in_key, in_nonce]: [usize; 2]) -> Claim {
    let [secret, nonce] = [secret, nonce].map(Scalar::from);
    let write = |of, added: usize| (EdwardsPoint::mul_base(of) + EIGHT_TORSION[added]).compress().0;
    written(write(&secret, in_key), secret, write(&nonce, in_nonce), nonce)
}

fn with_s(mut claim: Claim, change: impl FnOnce(&mut [u8; 32])) -> Claim {
    change(claim.2.0.last_chunk_mut().unwrap());
    claim
}

#[track_caller]
fn assert_verdict(claim: Claim, expected: bool) {
    for library in [Library::Lanes, Library::Dalek] {
        assert_eq!(library.is_true(&claim), expected, "{library:?}, alone");
        for company in [0, 1, 4, 9] {
            let mut claims = Vec::from_iter((0..company).map(|it| mixed(1 + it % 3, it, [0, 0])));
            let place = claims.len() / 2;
            claims.insert(place, claim);
            let weights = StdRng::seed_from_u64(company);
            assert_eq!(library.are_true(&claims, weights), expected, "{library:?}, {company} more");
            let wanted = (0..claims.len()).map(|at| expected || at != place);
            assert!(library.verdicts(claims).eq(wanted), "{library:?}, each of {company} more");
        }
    }
}

#[test]
fn every_encoding_of_a_point_of_small_order_is_taken_as_a_key_and_as_a_nonce() {
    for key in small_points() {
        for r in small_points() {
            assert_verdict(written(key, Scalar::ZERO, r, Scalar::ZERO), true);
        }
        assert_verdict(written(key, Scalar::ZERO, key, Scalar::ONE), false);
    }
}

#[test]
fn points_of_mixed_order_are_taken() {
    (0..64).for_each(|both| assert_verdict(mixed(5, 6, [both / 8, both % 8]), true));
}

#[test]
fn bytes_that_are_no_point_are_refused() {
    assert!(CompressedEdwardsY(OFF_THE_CURVE).decompress().is_none());
    let neutral = encoding(1, 0, 0);
    assert_verdict(written(OFF_THE_CURVE, Scalar::ZERO, neutral, Scalar::ZERO), false);
    assert_verdict(written(neutral, Scalar::ZERO, OFF_THE_CURVE, Scalar::ZERO), false);
}

#[test]
fn a_scalar_that_is_not_reduced_is_refused() {
    let add_the_order = |s: &mut [u8; 32]| {
        let mut carry = 1;
        for (byte, added) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
        }
    };
    assert_verdict(with_s(mixed(5, 6, [0, 0]), add_the_order), false);
    assert_verdict(with_s(mixed(5, 6, [0, 0]), |s| s[31] |= 0x80), false);
}

#[test]
fn two_errors_that_would_cancel_without_weights_are_both_found() {
    let spoil = |(nonce, error): (u64, Scalar)| {
        let add = |s: &mut [u8; 32]| *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
        with_s(mixed(5, nonce, [0, 0]), add)
    };
    let claims = Vec::from_iter((1..).zip([Scalar::ONE, Scalar::ZERO, -Scalar::ONE]).map(spoil));
    for library in [Library::Lanes, Library::Dalek] {
        assert!(!library.are_true(&claims, StdRng::seed_from_u64(0)));
        assert!(library.verdicts(claims.clone()).eq([false, true, false]));
    }
}

#[test]
fn a_thread_keeps_a_bounded_number_of_points() {
    for secret in 0..=KEPT_POINTS as u64 {
        point(&PublicKey(EdwardsPoint::mul_base(&secret.into()).compress().0)).unwrap();
    }
    assert!(POINTS.with_borrow(BTreeMap::len) <= KEPT_POINTS);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn one_flipped_bit_spoils_a_claim(secret in 1_u64.., nonce in 1_u64.., bit in 0..128_usize * 8) {
        let (mut key, mut digest, mut signature) = mixed(secret, nonce, [0, 0]);
        assert_verdict((key, digest, signature), true);
        let mut bytes = key.0.iter_mut().chain(&mut digest.0).chain(&mut signature.0);
        *bytes.nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert_verdict((key, digest, signature), false);
    }
}

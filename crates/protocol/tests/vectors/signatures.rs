//! The signatures on which Ed25519 verifiers differ, as a lying replica could make them. In each
//! receipt they stand for the first signer, replica 1-0.

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::EIGHT_TORSION, edwards::CompressedEdwardsY,
};
use sha2::{Digest as _, Sha512};
use tallyport_protocol::{Amount, Opening, PublicKey, REPLICAS, Receipt, ShardId, Signature};

use crate::{
    Cases,
    forged::with_certificate,
    mint::{Mint, crossing, filler},
};

const HOME: ShardId = ShardId(1);

/// What precedes a digest in the message that is signed.
const FRAME: &[u8] = b"\x09tallyport";

/// No point has this `y`.
const OFF_THE_CURVE: [u8; 32] = point(2, 0, 0);

/// The points of small order that have a second encoding: `x` = 0 with its sign set, or `y` + p.
pub const UNREDUCED: [[u8; 32]; 6] = [
    point(1, 0, 0x80),
    point(0xec, 0xff, 0xff),
    point(0xed, 0xff, 0x7f),
    point(0xed, 0xff, 0xff),
    point(0xee, 0xff, 0x7f),
    point(0xee, 0xff, 0xff),
];

const fn point(low: u8, middle: u8, high: u8) -> [u8; 32] {
    let mut bytes = [middle; 32];
    (bytes[0], bytes[31]) = (low, high);
    bytes
}

pub fn add(cases: &mut Cases, mint: &Mint) {
    let nonce = Scalar::from(0x5eed_u32);
    let honest = EdwardsPoint::mul_base(&nonce);
    let sign = |nonce, r| signed(mint, FRAME, nonce, r);
    cases.valid("a nonce of the signer's choosing", &sign(nonce, honest.compress().0));
    let mixed = (honest + EIGHT_TORSION[1]).compress().0;
    cases.valid("R of mixed order", &sign(nonce, mixed));
    for r in EIGHT_TORSION.map(|point| point.compress().0) {
        cases.valid(&format!("R of small order: {}", hex::encode(r)), &sign(Scalar::ZERO, r));
    }
    for r in UNREDUCED {
        cases.valid(&format!("R not canonical: {}", hex::encode(r)), &sign(Scalar::ZERO, r));
    }

    let mut forged = |name, receipt| cases.forged(name, "signature", &receipt);
    forged("R off the curve", sign(Scalar::ZERO, OFF_THE_CURVE));
    forged("a digest signed without its frame", signed(mint, b"", nonce, honest.compress().0));
    let mut reencoded = sign(Scalar::ZERO, EIGHT_TORSION[0].compress().0);
    signatures(&mut reencoded)[0].0[..32].copy_from_slice(&UNREDUCED[4]);
    forged("R encoded otherwise than it was hashed", reencoded);
    add_scalars(cases, mint);
}

fn add_scalars(cases: &mut Cases, mint: &Mint) {
    let mut forge = |name, forge: fn(&mut [Signature; 5])| {
        let receipt = with_certificate(mint, |certificate, _| forge(&mut certificate.signatures));
        cases.forged(name, "signature", &receipt);
    };
    forge("s plus the group order", |[first, ..]| {
        // The order is one more than the greatest scalar.
        let mut carry = 1;
        for (byte, added) in first.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            [*byte, carry] = (u16::from(*byte) + u16::from(added) + u16::from(carry)).to_le_bytes();
        }
    });
    forge("s with its top bit set", |[first, ..]| first.0[63] |= 0x80);
    forge("two errors that cancel in a batch without weights", |[first, second, ..]| {
        for (signature, error) in [(first, Scalar::ONE), (second, -Scalar::ONE)] {
            let s = Scalar::from_bytes_mod_order(signature.0[32..].try_into().unwrap());
            signature.0[32..].copy_from_slice((s + error).as_bytes());
        }
    });
}

/// A network in which replica 1-0's key has mixed order, and replica 0-0's is no point at all.
pub fn with_odd_keys(mint: &Mint) -> Mint {
    mint.with_manifest(|manifest| {
        manifest.opening = Opening::Imported { digest: filler(0xb1), total: Amount(123_456_789) };
        manifest.replicas[0].key = PublicKey(OFF_THE_CURVE);
        let key = &mut manifest.replicas[REPLICAS].key;
        let point = CompressedEdwardsY(key.0).decompress().unwrap();
        *key = PublicKey((point + EIGHT_TORSION[1]).compress().0);
    })
}

pub fn add_for_odd_keys(cases: &mut Cases, mint: &Mint) {
    // Without the cofactor, a signature by this key holds only if its challenge is a multiple of 8.
    let sign = |nonce| signed(mint, FRAME, nonce, EdwardsPoint::mul_base(&nonce).compress().0);
    for nonce in 1..=3_u8 {
        cases.valid(&format!("a key of mixed order, {nonce}"), &sign(nonce.into()));
    }
    let mut receipt = mint.commit(crossing());
    let home = &mut receipt.proofs[1].finality.certified;
    let digest = home.header.finalize_vote().digest(&mint.network);
    home.certificate = mint.sign(HOME, 0b11_1110, &digest);
    cases.forged("a key off the curve", "signature", &receipt);
}

/// A commit whose first signature is `r`, and the `s` that follows from it and `nonce`.
fn signed(mint: &Mint, frame: &[u8], nonce: Scalar, r: [u8; 32]) -> Receipt {
    let seed = hex::FromHex::from_hex(mint.key(HOME, 0).reveal()).unwrap();
    let secret = ed25519_dalek::SigningKey::from_bytes(&seed).to_scalar();
    let key = mint.network.replica(HOME.replica(0)).unwrap().key;
    with_certificate(mint, |certificate, vote| {
        let hashed = [&r, &key.0, frame, &vote.digest(&mint.network).0].concat();
        let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest(hashed).into());
        let s = (nonce + challenge * secret).to_bytes();
        certificate.signatures[0] = Signature([r, s].as_flattened().try_into().unwrap());
    })
}

fn signatures(receipt: &mut Receipt) -> &mut [Signature] {
    &mut receipt.proofs[0].finality.certified.certificate.signatures
}

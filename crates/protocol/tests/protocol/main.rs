//! Tests of what needs no ledger. Certificates, slices and receipts are tested, and every decoder
//! is fuzzed, in the ledger's tests, where there are real blocks to prove.

mod cover;
mod encoding;
mod hash;
mod inheritance;
mod keys;
mod leaders;
mod manifest;
mod merkle;
mod tags;
mod text;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn rng() -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(0)
}

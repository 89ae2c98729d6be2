//! A Bloom filter over one page's request keys.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use siphasher::sip::SipHasher13;
use tallyport_protocol::RequestKey;

/// With [`PROBES`], this lets about one absent key in 1,700 through.
pub const BYTES_PER_KEY: usize = 2;

const PROBES: u64 = 8;

/// Says that a key is certainly absent from a page, or probably in it.
#[derive(BorshSerialize, BorshDeserializeBounded)]
pub struct Filter {
    seed: [u8; 16],
    bits: Vec<u8>,
}

impl Filter {
    /// An empty filter with room for `keys`. Clients choose their ids, so `seed` must be one that
    /// they could not know when they chose them.
    pub fn new(seed: [u8; 16], keys: usize) -> Self {
        Self { seed, bits: vec![0; keys.max(1) * BYTES_PER_KEY] }
    }

    pub fn insert(&mut self, key: &RequestKey) {
        for (byte, mask) in self.probes(key) {
            self.bits[byte] |= mask;
        }
    }

    pub fn may_contain(&self, key: &RequestKey) -> bool {
        self.probes(key).all(|(byte, mask)| self.bits[byte] & mask != 0)
    }

    /// Derives every probe from one hash, as Kirsch and Mitzenmacher showed is enough.
    fn probes(&self, key: &RequestKey) -> impl Iterator<Item = (usize, u8)> + use<> {
        let mut bytes = [0; 20];
        bytes[..16].copy_from_slice(&key.id.0);
        bytes[16..].copy_from_slice(&key.submitter.0.to_le_bytes());
        let hash = SipHasher13::new_with_key(&self.seed).hash(&bytes);
        let bit_count = self.bits.len() as u128 * 8;
        (0..PROBES).map(move |probe| {
            let point = hash.wrapping_add(probe.wrapping_mul(hash.rotate_left(32)));
            let bit = ((u128::from(point) * bit_count) >> 64) as usize;
            (bit / 8, 1 << (bit % 8))
        })
    }
}

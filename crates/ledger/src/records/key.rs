//! What records are sorted by.

use tallyport_protocol::{OnceKey, RequestId};

/// A string of up to 192 bits, in whose order it sorts.
pub trait Key: Copy + Ord {
    /// The most records in a leaf. Format 2 has fixed this and the next for its keys.
    const LEAF_RECORDS: usize = 8;

    /// The most that are hashed as one list. A longer leaf is hashed in halves.
    const HASHED_RECORDS: usize = 8;

    /// Its bits, the first highest, and then zeros.
    fn words(self) -> [u64; 3];

    /// One of them.
    fn bit(self, place: u8) -> usize {
        (self.words()[usize::from(place / 64)] >> (63 - place % 64) & 1) as usize
    }

    /// How many it has in common with another before they differ.
    fn shared_bits(self, other: Self) -> u8 {
        let differences =
            self.words().into_iter().zip(other.words()).map(|(own, other)| own ^ other);
        let first = differences.zip([0, 64, 128]).find(|&(bits, _)| bits != 0);
        first.map_or(192, |(bits, before)| before + bits.leading_zeros() as u8)
    }
}

impl Key for u64 {
    fn words(self) -> [u64; 3] {
        [self, 0, 0]
    }
}

impl Key for RequestId {
    fn words(self) -> [u64; 3] {
        let bits = u128::from_be_bytes(self.0);
        [(bits >> 64) as u64, bits as u64, 0]
    }
}

impl Key for (u64, RequestId) {
    fn words(self) -> [u64; 3] {
        let [high, low, _] = self.1.words();
        [self.0, high, low]
    }
}

impl Key for OnceKey {
    /// The tree then takes about 9 bytes for each record.
    const LEAF_RECORDS: usize = 24;

    /// Lists that are this short share the lanes of a vector register.
    const HASHED_RECORDS: usize = 5;

    fn words(self) -> [u64; 3] {
        let [high, low, _] = RequestId(self.name.0).words();
        [high, low, self.line]
    }
}

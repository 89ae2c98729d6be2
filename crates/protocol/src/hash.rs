//! BLAKE3, keyed by what is being hashed, so that no kind of value can pass for another.
//!
//! A value is hashed as its encoding, padded with zeros to whole blocks of 64 bytes. No encoding
//! is a prefix of another of its type, so padding makes no two values alike. It lets values of about
//! one size share the lanes of a vector register, which is several times faster than taking turns.

use std::{cmp::Ordering, fmt, ops::Range, str::FromStr};

use blake3::{
    BLOCK_LEN, IncrementCounter, OUT_LEN,
    platform::{Platform, words_from_le_bytes_32},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::encoding::{append, with_buffer};

/// How many inputs are hashed together: as many as the widest registers have lanes.
const LANES: usize = 16;

/// How many values are encoded before any is hashed: enough to find others of their length, and few
/// enough to stay in the nearest cache.
const GROUP: usize = 4 * LANES;

/// A 256-bit hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserializeBounded, SerializeDisplay, DeserializeFromStr)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    /// Stands for nothing: an empty tree, or the start of a chain.
    pub const ZERO: Self = Self([0; 32]);
}

/// The order of their bytes. The first eight nearly always settle it, with no call to `memcmp`.
impl Ord for Digest {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let start = |digest: &Self| digest.0.first_chunk().copied().map(u64::from_be_bytes);
        start(self).cmp(&start(other)).then_with(|| self.0.cmp(&other.0))
    }
}

impl PartialOrd for Digest {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..6]))
    }
}

impl FromStr for Digest {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// A kind of hashed value. Its BLAKE3 key is its name, padded with zeros.
#[derive(Clone, Copy)]
pub struct Domain([u8; 32]);

impl Domain {
    /// Names a kind of value, in at most 32 bytes.
    pub const fn new(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// Hashes bytes that are whole blocks already.
    pub(crate) fn hash_bytes(&self, bytes: &[u8]) -> Digest {
        Digest(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// Hashes a value.
    pub fn hash(&self, value: &(impl BorshSerialize + ?Sized)) -> Digest {
        with_buffer(|buffer| {
            append_padded(value, buffer);
            self.hash_bytes(buffer)
        })
    }

    /// A value's [hash](Self::hash), and its encoding.
    pub(crate) fn hash_and_encoding(&self, value: &impl BorshSerialize) -> (Digest, Vec<u8>) {
        with_buffer(|buffer| {
            append(value, buffer);
            let encoding = buffer.clone();
            append_padded(&(), buffer);
            (self.hash_bytes(buffer), encoding)
        })
    }

    /// The [hash](Self::hash) of each value.
    pub fn hash_each<T: BorshSerialize>(&self, values: impl IntoIterator<Item = T>) -> Vec<Digest> {
        let mut values = values.into_iter().enumerate().peekable();
        let mut digests = Vec::with_capacity(values.size_hint().0);
        let mut spans = Vec::with_capacity(GROUP);
        while values.peek().is_some() {
            with_buffer(|buffer| {
                spans.clear();
                let group = values.by_ref().take(GROUP);
                spans.extend(group.map(|(place, value)| (place, append_padded(&value, buffer))));
                spans.sort_unstable_by_key(|(_, span)| span.len());
                digests.resize(digests.len() + spans.len(), Digest::ZERO);
                let of_one_length = spans.chunk_by(|a, b| a.1.len() == b.1.len());
                for lanes in of_one_length.flat_map(|spans| spans.chunks(LANES)) {
                    let inputs = lanes.iter().map(|(_, span)| &buffer[span.clone()]);
                    for (&(place, _), hash) in lanes.iter().zip(self.hash_alike(inputs)) {
                        digests[place] = Digest(hash);
                    }
                }
            });
        }
        digests
    }

    /// The [hash](Self::hash) of each pair. Pairs need neither encoding nor padding.
    pub fn hash_pairs(&self, pairs: &[[Digest; 2]]) -> Vec<Digest> {
        // A level of a tree may have one more node to come.
        let mut digests = Vec::with_capacity(pairs.len() + 1);
        self.hash_blocks(pairs.iter().map(pair_bytes), |digest| digests.push(digest));
        digests
    }

    /// Hands over the [hash](Self::hash) of each of some encodings, which are whole blocks and at most one chunk.
    #[inline]
    pub(crate) fn hash_blocks<const BYTES: usize>(
        &self,
        mut encodings: impl ExactSizeIterator<Item = [u8; BYTES]>,
        mut take: impl FnMut(Digest),
    ) {
        let mut lanes = [[0; BYTES]; LANES];
        while encodings.len() > 0 {
            let lanes = &mut lanes[..encodings.len().min(LANES)];
            lanes.iter_mut().zip(&mut encodings).for_each(|(lane, bytes)| *lane = bytes);
            let hashes = self.hash_lanes::<BYTES>(lanes.iter().map(|lane| &lane[..]));
            hashes[..lanes.len()].iter().for_each(|&hash| take(Digest(hash)));
        }
    }

    /// Hashes up to [`LANES`] inputs of one length.
    fn hash_alike<'a>(&self, inputs: impl Iterator<Item = &'a [u8]> + Clone) -> Hashes {
        match inputs.clone().next().map_or(0, <[u8]>::len) {
            64 => self.hash_lanes::<64>(inputs),
            128 => self.hash_lanes::<128>(inputs),
            192 => self.hash_lanes::<192>(inputs),
            256 => self.hash_lanes::<256>(inputs),
            320 => self.hash_lanes::<320>(inputs),
            384 => self.hash_lanes::<384>(inputs),
            _ => {
                let mut hashes = inputs.map(|input| self.hash_bytes(input).0);
                std::array::from_fn(|_| hashes.next().unwrap_or_default())
            }
        }
    }

    /// Hashes up to [`LANES`] inputs of `BYTES` each: whole blocks, and at most one chunk.
    fn hash_lanes<'a, const BYTES: usize>(&self, inputs: impl Iterator<Item = &'a [u8]>) -> Hashes {
        // The specification's flags for a keyed hash of a single chunk.
        const KEYED_HASH: u8 = 1 << 4;
        const CHUNK_START: u8 = 1 << 0;
        const CHUNK_END_AND_ROOT: u8 = 1 << 1 | 1 << 3;

        let (mut lanes, mut busy) = ([&[0; BYTES]; LANES], 0);
        for input in inputs {
            lanes[busy] = input.try_into().expect("the inputs are of one length");
            busy += 1;
        }
        let (platform, mut hashes) = (Platform::detect(), Hashes::default());
        platform.hash_many(
            // Idle lanes hash zeros: a full register takes less time than two inputs in turn.
            &lanes[..if busy == 1 {
                1
            } else {
                busy.next_multiple_of(platform.simd_degree()).min(LANES)
            }],
            &words_from_le_bytes_32(&self.0),
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            CHUNK_END_AND_ROOT,
            hashes.as_flattened_mut(),
        );
        hashes
    }
}

#[inline]
fn pair_bytes([left, right]: &[Digest; 2]) -> [u8; BLOCK_LEN] {
    [left.0, right.0].as_flattened().try_into().expect("two digests are a block")
}

type Hashes = [[u8; OUT_LEN]; LANES];

/// Appends what is hashed of a value, and returns where that lies.
fn append_padded(value: &(impl BorshSerialize + ?Sized), buffer: &mut Vec<u8>) -> Range<usize> {
    let start = buffer.len();
    append(value, buffer);
    buffer.resize(buffer.len().next_multiple_of(BLOCK_LEN), 0);
    start..buffer.len()
}

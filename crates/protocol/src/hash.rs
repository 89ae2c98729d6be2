//! BLAKE3, keyed by what is being hashed, so that no kind of value can pass for another.
//!
//! A value is hashed as its encoding, padded with zeros to whole blocks of 64 bytes. No encoding
//! is a prefix of another of its type, so padding makes no two values alike. It lets values of about
//! one size share the lanes of a vector register, which is several times faster than taking turns.

use std::{cmp::Ordering, fmt, mem, ops::Range, str::FromStr};

use blake3::{
    BLOCK_LEN, IncrementCounter, OUT_LEN,
    platform::{Platform, words_from_le_bytes_32},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::encoding::{append, with_buffer};

/// How many inputs are hashed together: as many as the widest registers have lanes.
const LANES: usize = 16;

/// Encodings of up to so many blocks share lanes.
const MOST_BLOCKS: usize = 6;

/// Encodings wait for others of their length until there is this much, which stays in the nearest cache.
const WAITING_BYTES: usize = 12 << 10;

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

/// The hash of a text, as far as that has come.
pub(crate) struct TextHash(blake3::Hasher);

impl TextHash {
    pub fn add(&mut self, piece: &str) {
        self.0.update(piece.as_bytes());
    }

    pub fn finish(mut self) -> Digest {
        let padding = self.0.count().next_multiple_of(BLOCK_LEN as u64) - self.0.count();
        Digest(self.0.update(&[0; BLOCK_LEN][..padding as usize]).finalize().into())
    }
}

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

    /// The [hash](Self::hash) of a list, which is never in memory whole.
    pub(crate) fn hash_list(&self, items: impl ExactSizeIterator<Item: BorshSerialize>) -> Digest {
        let (mut hasher, mut buffer) = (blake3::Hasher::new_keyed(&self.0), Vec::new());
        append(&(items.len() as u32), &mut buffer);
        for item in items {
            append(&item, &mut buffer);
            if buffer.len() >= 64 << 10 {
                let whole_blocks = buffer.len() - buffer.len() % BLOCK_LEN;
                hasher.update(buffer.drain(..whole_blocks).as_slice());
            }
        }
        append_padded(&(), &mut buffer);
        Digest(hasher.update(&buffer).finalize().into())
    }

    /// Begins the [hash](Self::hash) of a text of so many bytes, which is never in memory whole.
    pub(crate) fn begin_text(&self, bytes: usize) -> TextHash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&(bytes as u32).to_le_bytes());
        TextHash(hasher)
    }

    /// The [hash](Self::hash) of each value.
    pub fn hash_each<T: BorshSerialize>(&self, values: impl IntoIterator<Item = T>) -> Vec<Digest> {
        let mut digests = Vec::new();
        self.hash_each_into(values, &mut digests);
        digests
    }

    /// Appends those hashes to a list.
    pub(crate) fn hash_each_into<T: BorshSerialize>(
        &self,
        values: impl IntoIterator<Item = T>,
        digests: &mut Vec<Digest>,
    ) {
        let (values, mut waiting) = (values.into_iter(), Waiting::default());
        digests.reserve(values.size_hint().0);
        with_buffer(|buffer| {
            // Nested iterators are far quicker when they drive the loop.
            values.for_each(|value| {
                let span = append_padded(&value, buffer);
                waiting.add(self, span, buffer, digests);
            });
            waiting.hash_all(self, buffer, digests);
        });
    }

    /// The [hash](Self::hash) of each pair. Pairs need neither encoding nor padding.
    pub fn hash_pairs(&self, pairs: &[[Digest; 2]]) -> Vec<Digest> {
        let mut digests = Vec::with_capacity(pairs.len());
        self.hash_each_pair(pairs.iter().copied(), |some| digests.extend_from_slice(some));
        digests
    }

    /// Hands over the same, a few at a time.
    #[inline]
    pub fn hash_each_pair(
        &self,
        pairs: impl Iterator<Item = [Digest; 2]>,
        take: impl FnMut(&[Digest]),
    ) {
        self.hash_blocks(pairs.map(pair_bytes), take);
    }

    /// Hands over the [hash](Self::hash) of each of some encodings, which are whole blocks and at most one chunk.
    #[inline]
    pub(crate) fn hash_blocks<const BYTES: usize>(
        &self,
        encodings: impl Iterator<Item = [u8; BYTES]>,
        mut take: impl FnMut(&[Digest]),
    ) {
        let (mut lanes, mut busy) = ([[0; BYTES]; LANES], 0);
        let mut hash = |lanes: &[[u8; BYTES]]| {
            take(
                &self.hash_lanes::<BYTES>(lanes.iter().map(|it| &it[..])).map(Digest)
                    [..lanes.len()],
            );
        };
        encodings.for_each(|bytes| {
            (lanes[busy], busy) = (bytes, (busy + 1) % LANES);
            if busy == 0 {
                hash(&lanes);
            }
        });
        if busy > 0 {
            hash(&lanes[..busy]);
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

/// Encodings that lie in a buffer until a register's worth have one length.
#[derive(Default)]
struct Waiting {
    /// By their number of blocks less one: each one's place among the digests, and its start in the buffer.
    lanes: [[(u32, u32); LANES]; MOST_BLOCKS],
    counts: [usize; MOST_BLOCKS],
}

impl Waiting {
    /// Takes the buffer's last encoding, and gives it the next place.
    fn add(
        &mut self,
        domain: &Domain,
        span: Range<usize>,
        buffer: &mut Vec<u8>,
        digests: &mut Vec<Digest>,
    ) {
        let length = (span.len() / BLOCK_LEN).wrapping_sub(1);
        let Some(count) = self.counts.get_mut(length) else {
            digests.push(domain.hash_bytes(&buffer[span.clone()]));
            return buffer.truncate(span.start);
        };
        self.lanes[length][*count] = (digests.len() as u32, span.start as u32);
        digests.push(Digest::ZERO);
        *count += 1;
        if *count == LANES {
            self.hash(domain, length, buffer, digests);
            if buffer.len() >= WAITING_BYTES || self.counts == [0; MOST_BLOCKS] {
                self.hash_all(domain, buffer, digests);
            }
        }
    }

    fn hash_all(&mut self, domain: &Domain, buffer: &mut Vec<u8>, digests: &mut [Digest]) {
        (0..MOST_BLOCKS).for_each(|length| self.hash(domain, length, buffer, digests));
        buffer.clear();
    }

    fn hash(&mut self, domain: &Domain, length: usize, buffer: &[u8], digests: &mut [Digest]) {
        let (lanes, bytes) =
            (&self.lanes[length][..mem::take(&mut self.counts[length])], (length + 1) * BLOCK_LEN);
        let inputs = lanes.iter().map(|&(_, start)| &buffer[start as usize..][..bytes]);
        let hashes = match bytes {
            _ if lanes.is_empty() => return,
            64 => domain.hash_lanes::<64>(inputs),
            128 => domain.hash_lanes::<128>(inputs),
            192 => domain.hash_lanes::<192>(inputs),
            256 => domain.hash_lanes::<256>(inputs),
            320 => domain.hash_lanes::<320>(inputs),
            _ => domain.hash_lanes::<{ MOST_BLOCKS * BLOCK_LEN }>(inputs),
        };
        lanes
            .iter()
            .zip(&hashes)
            .for_each(|(&(place, _), &hash)| digests[place as usize] = Digest(hash));
    }
}

#[inline]
fn pair_bytes([left, right]: [Digest; 2]) -> [u8; BLOCK_LEN] {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_hashes_alike_whole_and_in_pieces() {
        let domain = Domain::new("test");
        for count in [0, 1, 3, 3_277, 6_556, 20_000] {
            let list = Vec::from_iter((0..count).map(|it: u32| (it, u128::from(it) * 7)));
            assert_eq!(domain.hash_list(list.iter()), domain.hash(&list), "{count}");
        }
    }
}

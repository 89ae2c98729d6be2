//! One direction's cipher: AES-256-GCM, with the number of the record as its nonce.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rand::{CryptoRng, RngExt};

use super::refused;

pub const TAG_BYTES: usize = 16;

/// A key seals this much at most, well within what TLS 1.3 allows. Its connection then ends, and the
/// next has new keys.
const LIFE_BYTES: u64 = 1 << 38;

pub struct Cipher {
    key: LessSafeKey,
    records: u64,
    bytes: u64,
}

impl Cipher {
    /// The cipher whose key is drawn from a handshake's secret.
    pub fn new(mut secret: impl CryptoRng) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &secret.random::<[u8; 32]>());
        Self { key: LessSafeKey::new(key.expect("the key has 256 bits")), records: 0, bytes: 0 }
    }

    /// Encrypts the next record in place, and returns its tag.
    pub fn seal(&mut self, text: &mut [u8]) -> io::Result<impl AsRef<[u8]> + use<>> {
        let nonce = self.next_nonce(text.len() + TAG_BYTES)?;
        self.key.seal_in_place_separate_tag(nonce, Aad::empty(), text).map_err(io::Error::other)
    }

    /// Opens the next record's ciphertext and tag in place.
    pub fn open<'a>(&mut self, sealed: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let nonce = self.next_nonce(sealed.len())?;
        match self.key.open_in_place(nonce, Aad::empty(), sealed) {
            Ok(text) => Ok(text),
            Err(_) => Err(refused("a record is not authentic")),
        }
    }

    fn next_nonce(&mut self, sealed_bytes: usize) -> io::Result<Nonce> {
        let mut nonce = [0; NONCE_LEN];
        nonce[..size_of::<u64>()].copy_from_slice(&self.records.to_le_bytes());
        (self.records, self.bytes) = (self.records + 1, self.bytes + sealed_bytes as u64);
        if self.bytes > LIFE_BYTES {
            return Err(io::Error::other("the cipher is spent"));
        }
        Ok(Nonce::assume_unique_for_key(nonce))
    }
}

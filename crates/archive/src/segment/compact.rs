//! Numbers in as few bytes as they need (LEB128).
//!
//! Seven replicas write every record, and an archive keeps it for ten years. Most of its numbers
//! are small, and the rest of it is ids, digests and signatures, which no compressor can shorten.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{MAX_LEGS, decode_first};

use super::Flaw;

#[derive(Default)]
pub struct Writer(pub Vec<u8>);

impl Writer {
    pub fn number(&mut self, number: impl Into<u64>) {
        let mut rest = number.into();
        while rest >= 0x80 {
            self.0.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.0.push(rest as u8);
    }

    pub fn count(&mut self, count: usize) {
        self.number(count as u64);
    }

    /// Bytes, after their length.
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.count(bytes.len());
        self.0.extend_from_slice(bytes);
    }

    /// A value as it is encoded everywhere else.
    pub fn value(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut self.0).expect("writing to memory cannot fail");
    }
}

#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    pub fn number<T: TryFrom<u64>>(&mut self) -> Result<T, Flaw> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = *self.0.split_off_first().ok_or(Flaw::Malformed)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number.try_into().map_err(|_| Flaw::Malformed);
            }
        }
        Err(Flaw::Malformed)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8], Flaw> {
        let length: usize = self.number()?;
        self.0.split_off(..length).ok_or(Flaw::Malformed)
    }

    /// A text of at most so many bytes.
    pub fn text(&mut self, most_bytes: usize) -> Result<String, Flaw> {
        let bytes = Some(self.bytes()?).filter(|bytes| bytes.len() <= most_bytes);
        bytes.and_then(|bytes| String::from_utf8(bytes.to_vec()).ok()).ok_or(Flaw::Malformed)
    }

    pub fn value<T: BorshDeserializeBounded>(&mut self) -> Result<T, Flaw> {
        decode_first(&mut self.0).map_err(|_| Flaw::Malformed)
    }

    /// Items, after their count. No list of a record is longer than a transfer has legs.
    pub fn list<T, List: FromIterator<T>>(
        &mut self,
        mut item: impl FnMut(&mut Self) -> Result<T, Flaw>,
    ) -> Result<List, Flaw> {
        let count = Some(self.number()?).filter(|&count| count <= MAX_LEGS);
        (0..count.ok_or(Flaw::Malformed)?).map(|_| item(self)).collect()
    }
}

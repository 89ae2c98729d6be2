//! Blocks, and their inputs.

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{Digest, Domain, Header, Salt};

use crate::data::{Delivery, SignedRequest};

const INPUTS: Domain = Domain::new("tallyport inputs");

pub type Nonce = [u8; 16];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Inputs {
    pub deliveries: Vec<Delivery>,
    pub requests: Vec<SignedRequest>,
    pub previews: Vec<SignedRequest>,
    pub nonces: Vec<Nonce>,
    pub fullness_percent: u8,
    pub ahead_ms: u16,
    pub stale_view: u64,
    pub salt: Salt,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Block {
    pub header: Header,
    pub inputs: Inputs,
}

impl Inputs {
    pub fn digest(&self) -> Digest {
        INPUTS.hash(self)
    }
}

//! Rolling a state of either format forward, without a log.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Block, Certificate, Certified, Digest, Header, Network, ShardId, decode, usual_room,
};
use tallyport_store::Position;

use crate::{
    chain::{Chain, Finalized, Proved},
    records::Record,
    storage::{
        format_1::{OldBlock, OldChain},
        recovery::{is_of_format_1, load_snapshot, save_snapshot},
    },
};

/// A block with the inputs that its header names.
pub(super) enum AnyBlock {
    Old(Box<OldBlock>),
    Present(Arc<Block>),
}

impl AnyBlock {
    pub fn of_record(record: &[u8]) -> Option<Self> {
        if Record::header(record)?.format() == 1 {
            return Some(Self::Old(
                OldChain::block_of_record(record, usual_room(record.len()))?.into(),
            ));
        }
        let Ok(Record::Block(block)) = decode(record) else { return None };
        (block.header.inputs == block.inputs.digest()).then_some(Self::Present(block))
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Old(block) => &block.header,
            Self::Present(block) => &block.header,
        }
    }
}

/// A final state, and blocks of the same format that may follow it.
pub(super) enum AnyChain {
    Old(Box<OldChain>),
    Present(Box<Chain>),
}

impl AnyChain {
    /// Checks and reads a snapshot file, with so much memory for the state.
    pub fn load(
        network: &Arc<Network>,
        shard: ShardId,
        snapshot: &[u8],
        room_bytes: usize,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        if is_of_format_1(snapshot) {
            return Some(Self::Old(
                OldChain::load(network, shard, snapshot, room_bytes, rng)?.into(),
            ));
        }
        let (state, certificate) = load_snapshot(network, shard, snapshot, room_bytes, rng)?;
        Some(Self::Present(Chain::new(state.into_ledger(), Some(certificate)).into()))
    }

    /// The contents of such a file, if the tip has a certificate.
    pub fn snapshot(&self) -> Option<Bytes> {
        match self {
            Self::Old(chain) => chain.snapshot().map(Bytes::from),
            Self::Present(chain) => Some(save_snapshot(&chain.certified()?, chain.ledger())),
        }
    }

    pub fn tip(&self) -> &Header {
        match self {
            Self::Old(chain) => chain.tip(),
            Self::Present(chain) => chain.tip(),
        }
    }

    pub fn certified(&self) -> Option<Certified> {
        match self {
            Self::Old(chain) => chain.certified(),
            Self::Present(chain) => chain.certified(),
        }
    }

    /// A copy of the state after the tip, in the present format.
    pub fn ledger(&self) -> Ledger {
        match self {
            Self::Old(chain) => chain.converted(),
            Self::Present(chain) => chain.ledger().clone(),
        }
    }

    /// The decisions of its blocks that have no proof yet.
    pub fn unproved_decisions(&self) -> std::ops::Range<u64> {
        match self {
            Self::Old(chain) => chain.tip().decided..chain.logged_decisions(),
            Self::Present(chain) => chain.proved_decisions()..chain.logged_decisions(),
        }
    }

    pub fn add(&mut self, block: AnyBlock) {
        match (self, block) {
            (Self::Old(chain), AnyBlock::Old(block)) => chain.add(*block),
            // This chain has no log, and never reads one.
            (Self::Present(chain), AnyBlock::Present(block)) => {
                chain.add_bare(block, Some(Position::default()), Duration::ZERO);
            }
            _ => {}
        }
    }

    /// Goes on to a block whose certificate has been verified, if the chain leads to it.
    pub fn finalize(&mut self, view: u64, block: Digest, certificate: Certificate) -> Vec<Proved> {
        match self {
            Self::Old(chain) => chain.finalize(block, certificate),
            Self::Present(chain) if chain.leads_to(block) => {
                chain.add_certificate(view, block, certificate);
                let blocks = chain.finalize(None).unwrap_or_default();
                blocks.into_iter().flat_map(Finalized::into_proved).collect()
            }
            Self::Present(_) => Vec::new(),
        }
    }
}

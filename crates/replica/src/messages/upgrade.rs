//! What replicas say to each other while format 1 ends. Nothing in it is believed unless it proves itself.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Certificate, Certified, Header, Vote};

use super::{Channel, PeerMessage};

/// From one replica to another of its shard.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub enum Message {
    /// The bytes of format 1's engine.
    Engine(Channel, Vec<u8>),
    /// The sender is still in format 1, and asks how the receiver stands.
    WantStanding,
    /// The answer to that.
    Standing(Box<Standing>),
    /// Asks for the receiver's handover, from this byte on.
    WantHandover(u64),
    /// Some of those bytes, and where they begin.
    Handover(u64, Vec<u8>),
}

impl From<Message> for PeerMessage {
    fn from(message: Message) -> Self {
        Self::Upgrade(message)
    }
}

/// A quorum's votes to finalize a repeat of a block of format 1.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Ending {
    /// That block, which is format 1's last.
    pub last: Header,
    /// The repeat's view.
    pub view: u64,
    /// The view of what it repeats: the block, or an earlier repeat.
    pub parent_view: u64,
    /// The votes.
    pub certificate: Certificate,
}

/// How far a replica has got with ending format 1.
#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub struct Standing {
    /// The latest block of format 1 that it knows to have a certificate.
    pub latest: Option<Certified>,
    /// Where format 1 has ended, if it knows.
    pub ending: Option<Ending>,
    /// The latest certificate in its log that the asker has signed.
    pub your_vote: Option<(Vote, Certificate)>,
    /// How it can help the asker to a state of format 2.
    pub offer: Offer,
}

/// How a replica can help a peer to a state of format 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub enum Offer {
    /// It has none itself.
    Nothing,
    /// It has a handover of so many bytes.
    Handover(u64),
    /// It has dropped its handover, or never had one, and serves snapshots of format 2.
    GoneOn,
}

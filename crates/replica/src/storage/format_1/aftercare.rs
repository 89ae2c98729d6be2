//! What a replica keeps of its upgrade, in order to start from it, and for peers that are not done yet.
//!
//! It keeps its handover until it has saved a snapshot of format 2. It keeps the ending and format 1's last
//! certificate for good, since they tell a latecomer which of the blocks in its log are final.

use std::sync::Arc;

use bytes::Bytes;
use rand::CryptoRng;
use tallyport_archive::history::History;
use tallyport_protocol::{Certified, Network, ShardId, wire::CHUNK_BYTES};
use tallyport_store::Disk;

use super::{
    disk::{HANDOVER, read_ending},
    handover::Handover,
};
use crate::{
    Error, OpeningFile,
    chain::{Chain, TermStart},
    messages::{
        Envelope,
        upgrade::{Ending, Message, Offer, Standing},
    },
};

pub(crate) struct Aftercare {
    latest: Option<Certified>,
    ending: Option<Ending>,
    handover: Option<Bytes>,
}

impl Aftercare {
    pub async fn open(disk: &dyn Disk, history: &History) -> Result<Self, Error> {
        let (latest, ending) = read_ending(disk).await;
        Ok(Self { latest, ending, handover: history.read_replaceable(HANDOVER).await? })
    }

    /// What format 2 begins from, if the disk has a sound handover.
    pub fn term_start(
        &self,
        network: &Arc<Network>,
        shard: ShardId,
        opening: Option<&OpeningFile>,
        rng: &mut impl CryptoRng,
    ) -> Result<Option<TermStart>, Error> {
        let Some(bytes) = &self.handover else { return Ok(None) };
        let handover = Handover::decode(network, shard, bytes, rng);
        if handover.is_none() {
            tracing::warn!("the handover is damaged; the state will be fetched from peers");
        }
        handover.map(|it| it.begin_format_2(network, opening)).transpose()
    }

    /// Whether the disk has a handover, which the next snapshot makes needless.
    pub fn has_handover(&self) -> bool {
        self.handover.is_some()
    }

    pub fn forget_handover(&mut self) {
        self.handover = None;
    }

    pub fn answer(&self, chain: &Chain, peer: u8, message: &Message) -> Option<Envelope> {
        let answer = match *message {
            Message::WantStanding => {
                let offer = match (&self.handover, chain.certificate()) {
                    (Some(bytes), _) => Offer::Handover(bytes.len() as u64),
                    (None, Some(_)) => Offer::GoneOn,
                    (None, None) => Offer::Nothing,
                };
                let (latest, ending) = (self.latest.clone(), self.ending.clone());
                Message::Standing(Standing { latest, ending, your_vote: None, offer }.into())
            }
            Message::WantHandover(offset) => {
                let rest = self.handover.as_ref()?.get(usize::try_from(offset).ok()?..)?;
                Message::Handover(offset, rest[..rest.len().min(CHUNK_BYTES)].to_vec())
            }
            Message::Engine(..) | Message::Standing(_) | Message::Handover(..) => return None,
        };
        Some(Envelope::to_peer(peer, answer.into()))
    }
}

//! How `Message`s get from one shard to another.

use std::{iter::zip, sync::Arc};

use borsh::{BorshDeserializeBounded, BorshSerialize};

use tallyport_protocol::{
    Digest, Domain, Salt, ShardId,
    merkle::{self},
};

use crate::data::{Credit, Message};

const BATCH: Domain = Domain::new("tallyport batch");
const LINK: Domain = Domain::new("tallyport stream link");
const HEAD: Domain = Domain::new("tallyport stream head");

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Batch {
    pub messages: Vec<Message>,
    pub paid: i128,
}

impl Batch {
    pub(crate) const MAX_WEIGHT: u32 = 2_000;

    pub(crate) fn digests<'a>(batches: impl Iterator<Item = &'a Self>) -> Vec<Digest> {
        BATCH.hash_each(batches)
    }

    pub(crate) fn credits(&self) -> impl Iterator<Item = &Credit> {
        self.messages.iter().filter_map(|message| match message {
            Message::Credit(credit) => Some(credit),
            _ => None,
        })
    }

    pub fn weight(&self) -> u32 {
        self.messages.iter().map(Message::weight).sum()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct StreamHead {
    pub sent: u64,
    pub link: Digest,
    pub received: u64,
}

impl StreamHead {
    pub(crate) fn extend(link: Digest, batch: Digest) -> Digest {
        LINK.hash(&(link, batch))
    }

    pub(crate) fn seal_each(links: &[Digest], salt: Salt) -> Vec<Digest> {
        let pairs = zip(links, salt.blinds(links)).map(|(&link, blind)| [link, blind]);
        merkle::parents(&Vec::from_iter(pairs))
    }

    pub(crate) fn leaves(heads: impl Iterator<Item = Self>) -> Vec<Digest> {
        HEAD.hash_each(heads)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserializeBounded)]
pub struct Delivery {
    pub source: ShardId,
    pub first: u64,
    pub batches: Vec<Arc<Batch>>,
    pub acknowledged: u64,
    pub sent: u64,
    pub view: u64,
}

impl Delivery {
    pub fn weight(&self) -> u32 {
        self.batches.iter().map(|batch| batch.weight()).sum()
    }
}

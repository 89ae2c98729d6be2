//! Signs and tags frames. Nothing else in the core has a key.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_net::Credentials;
use tallyport_protocol::{
    CooperativeId, Frame, Network, SecretKey, ShardId, SignedRequest, Tagger,
};

pub struct Signer {
    credentials: Arc<Credentials>,
    /// For each cooperative, made when it first signs.
    taggers: BTreeMap<CooperativeId, Tagger>,
}

impl Signer {
    pub fn new(credentials: Arc<Credentials>) -> Self {
        Self { credentials, taggers: BTreeMap::new() }
    }

    /// Whether it has these very keys.
    pub fn has(&self, other: &Credentials) -> bool {
        let [own, other] =
            [&*self.credentials, other].map(|it| it.cooperatives.values().map(SecretKey::public));
        own.eq(other)
    }

    /// They are agreed again when they are next needed, with the replicas of that time.
    pub fn forget_tag_keys(&mut self) {
        self.taggers.clear();
    }

    /// Those that it signs for.
    pub fn cooperatives(&self) -> impl Iterator<Item = &CooperativeId> {
        self.credentials.cooperatives.keys()
    }

    /// The shard of each cooperative that it signs for.
    pub fn homes(&self, network: &Network) -> impl Iterator<Item = ShardId> {
        self.cooperatives().filter_map(|&it| network.shard_of(it))
    }

    /// Makes a frame of some requests of one of its cooperatives.
    pub fn sign(
        &mut self,
        network: &Network,
        start_by_ms: u64,
        requests: Vec<SignedRequest>,
    ) -> Frame {
        let submitter = requests[0].request.key.submitter;
        let key = &self.credentials.cooperatives[&submitter];
        let tagger = self.taggers.entry(submitter).or_insert_with(|| {
            Tagger::new(network, key, network.shard_of(submitter).expect("the request is checked"))
        });
        Frame::sign(network, key, Some(tagger), start_by_ms, requests)
    }
}

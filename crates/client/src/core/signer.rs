//! Signs and tags frames. Nothing else in the core has a key.

use std::{collections::BTreeMap, mem, sync::Arc};

use tallyport_net::{Credentials, Rights};
use tallyport_protocol::{
    CooperativeId, Frame, LiveNetwork, Network, SecretKey, SignedRequest, Tagger,
};

pub struct Signer {
    credentials: Arc<Credentials>,
    /// For each cooperative, made when it first signs at the latest.
    taggers: BTreeMap<CooperativeId, Tagger>,
    /// The network as it was when it was last [followed](Self::follow).
    followed: Arc<Network>,
}

impl Signer {
    pub fn new(credentials: Arc<Credentials>, network: &LiveNetwork) -> Self {
        Self { credentials, taggers: BTreeMap::new(), followed: network.latest().clone() }
    }

    /// Returns whether the key number that a frame must name has changed, for any of its cooperatives.
    pub fn follow(&mut self, network: &LiveNetwork) -> bool {
        if Arc::ptr_eq(&self.followed, network.latest()) {
            return false;
        }
        let before = mem::replace(&mut self.followed, network.latest().clone());
        let number = |network: &Network, id| network.signing_key(id).map(|(number, _)| number);
        self.cooperatives().any(|&id| number(&before, id) != number(&self.followed, id))
    }

    /// Whether its key for a cooperative is the present one in this network.
    pub fn is_listed(&self, network: &Network, id: CooperativeId) -> bool {
        let own = self.credentials.cooperatives[&id].public();
        network.signing_key(id).is_some_and(|(_, listed)| *listed == own)
    }

    /// Whether it has these very keys.
    pub fn has(&self, other: &Credentials) -> bool {
        let [own, other] =
            [&*self.credentials, other].map(|it| it.cooperatives.values().map(SecretKey::public));
        own.eq(other)
    }

    /// Agrees every cooperative's keys for tags ahead of need.
    pub fn prepare(&mut self, network: &Network) {
        for (&id, key) in &self.credentials.cooperatives {
            if let Some(home) = network.shard_of(id) {
                self.taggers.entry(id).or_insert_with(|| Tagger::new(network, key, home));
            }
        }
    }

    /// Those that it signs for.
    pub fn cooperatives(&self) -> impl ExactSizeIterator<Item = &CooperativeId> {
        self.credentials.cooperatives.keys()
    }

    pub fn rights(&self) -> Rights {
        self.credentials.rights()
    }

    pub fn signs_for(&self, cooperative: CooperativeId) -> bool {
        self.credentials.cooperatives.contains_key(&cooperative)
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
        let home = network.shard_of(submitter).expect("the request is checked");
        let tagger =
            self.taggers.entry(submitter).or_insert_with(|| Tagger::new(network, key, home));
        tagger.follow(network, key, home);
        Frame::sign(network, key, Some(tagger), start_by_ms, requests)
    }
}

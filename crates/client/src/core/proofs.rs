//! The verified decisions that one call has gathered, and what they amount to.
//!
//! This file alone says when a call has its outcome: an abort by home's certificate, and a commit by that of
//! every shard involved, each over the very decision that home made. Home, and the shards involved, are those of the
//! epoch in which it decided, since cooperatives may have moved before and after.

use smallvec::{SmallVec, smallvec};
use tallyport_protocol::{
    CooperativeId, Decision, Digest, Header, Network, Outcome, Request, ShardId,
};

use crate::{Decided, Error, answers::Evidence};

pub struct Proofs {
    /// The shard that has decided, or else the one that is expected to.
    home: ShardId,
    submitter: CooperativeId,
    /// The epoch whose placement `home` and `shards` are of.
    epoch: u32,
    /// Whether the cooperative had left `home` by the time that its decision came.
    pub is_of_former_home: bool,
    /// The body that was submitted, with its digest. A lookup has none until it is sent the one that home decided.
    body: Option<(Request, Digest)>,
    /// The shards that are known to be involved, ascending, each with its proof once that has come.
    shards: SmallVec<[(ShardId, Option<Evidence>); 1]>,
}

impl Proofs {
    pub fn of_request(network: &Network, home: ShardId, request: Request) -> Self {
        let shards = request.shards(network).into_iter().map(|shard| (shard, None)).collect();
        let digest = request.digest(network);
        let (submitter, epoch) = (request.key.submitter, network.epoch());
        Self {
            home,
            submitter,
            epoch,
            is_of_former_home: false,
            body: Some((request, digest)),
            shards,
        }
    }

    pub fn of_lookup(network: &Network, submitter: CooperativeId) -> Self {
        let (home, epoch) = (network.shard_of(submitter).expect("it exists"), network.epoch());
        Self {
            home,
            submitter,
            epoch,
            is_of_former_home: false,
            body: None,
            shards: smallvec![(home, None)],
        }
    }

    pub fn home(&self) -> ShardId {
        self.home
    }

    /// Expects the decision under this network's placement, unless it has come. Returns home.
    pub fn follow_placement(&mut self, network: &Network) -> ShardId {
        if self.epoch != network.epoch() && self.of_home().is_none() {
            self.place(network);
            // A proof of the new home's is from before the move, when it only took part.
            *self.involve(self.home) = None;
        }
        self.home
    }

    /// Goes by one epoch's placement. It keeps the proofs of the shards that are involved then too.
    fn place(&mut self, then: &Network) {
        (self.home, self.epoch) =
            (then.shard_of(self.submitter).unwrap_or(self.home), then.epoch());
        let involved = self.body.as_ref().map_or(vec![self.home], |(it, _)| it.shards(then));
        self.shards.retain(|(shard, _)| involved.contains(shard));
        involved.into_iter().for_each(|shard| _ = self.involve(shard));
    }

    /// Whether this is a block of the shard that was home in its epoch.
    fn is_homes(&self, network: &Network, block: &Header) -> bool {
        network.home_in(self.submitter, block.epoch()) == Some(block.shard)
    }

    pub fn lacks_body(&self) -> bool {
        self.body.is_none()
    }

    /// The shards that are involved, and have certified nothing yet.
    pub fn lacking(&self) -> impl Iterator<Item = ShardId> {
        self.shards.iter().filter(|(_, proof)| proof.is_none()).map(|&(shard, _)| shard)
    }

    pub fn lacks(&self, shard: ShardId) -> bool {
        self.lacking().any(|it| it == shard)
    }

    pub fn of_home(&self) -> Option<&Evidence> {
        self.shards.iter().find(|(shard, _)| *shard == self.home)?.1.as_ref()
    }

    pub fn abroad(&self) -> impl Iterator<Item = &Evidence> {
        self.shards.iter().filter(|(shard, _)| *shard != self.home).filter_map(|it| it.1.as_ref())
    }

    /// Whether this decision on the call's id would bring it nearer its end. Whatever home decided
    /// does; from another shard, only the commit that is awaited.
    pub fn wants(&self, network: &Network, block: &Header, decision: &Decision) -> bool {
        let shard = block.shard;
        if self.is_homes(network, block) {
            return self.of_home().is_none();
        }
        // Until a lookup has the request, only a shard's certificate says that the shard is involved.
        let may_be_involved = self.lacks_body() && self.shards.iter().all(|it| it.0 != shard);
        (self.lacks(shard) || may_be_involved)
            && shard != self.home
            && self.is_awaited_commit(decision)
    }

    /// Takes a decision that it [wants](Self::wants).
    pub fn add(&mut self, network: &Network, evidence: Evidence) {
        let block = evidence.finality.header();
        let (shard, epoch, is_homes) = (block.shard, block.epoch(), self.is_homes(network, block));
        *self.involve(shard) = Some(evidence);
        if is_homes {
            (self.home, self.is_of_former_home) =
                (shard, network.has_moved_since(self.submitter, epoch));
            self.accept_cancellation(network);
            self.follow_home(network);
        }
    }

    /// Gives a lookup what a replica says is the request. Returns whether it is the one that home decided, and news.
    pub fn take_body(&mut self, network: &Network, request: &Request) -> bool {
        let Some(decision) = self.home_decision().filter(|_| self.lacks_body()) else {
            return false;
        };
        if decision.request == request.digest(network) {
            self.body = Some((request.clone(), decision.request));
            self.follow_home(network);
        }
        !self.lacks_body()
    }

    /// Takes the body's cancellation for the body, if that is what home has decided. Any client may have sent it.
    fn accept_cancellation(&mut self, network: &Network) {
        if let Some((decision, (request, digest))) = self.home_decision().zip(self.body.as_ref())
            && *digest != decision.request
            && let Some(cancellation) =
                [Request::cancellation, Request::cancellation_for_want_of_signatures]
                    .map(|cancel| cancel(request.clone()))
                    .into_iter()
                    .find(|it| it.is_cancellation() && it.digest(network) == decision.request)
        {
            self.body = Some((cancellation, decision.request));
        }
    }

    /// Goes by the shards that the request involved when home decided it.
    fn follow_home(&mut self, network: &Network) {
        let Some(Evidence { finality, proof }) = self.of_home() else { return };
        let (epoch, decision) = (finality.header().epoch(), proof.decision);
        let has_more =
            self.is_awaited_commit(&decision) && usize::from(decision.shards) != self.shards.len();
        if epoch != self.epoch || has_more {
            self.place(network.at(epoch).expect("its header has been verified"));
        }
    }

    pub fn is_settled(&self) -> bool {
        !self.lacks_body()
            && self.home_decision().is_some_and(|decision| {
                let certified = self.shards.iter().filter(|(_, proof)| proof.is_some());
                !self.is_awaited_commit(&decision) || certified.count() >= decision.shards.into()
            })
    }

    /// The request that home has committed, and the shards that have yet to certify that.
    pub fn in_flight(&self) -> Option<(&Request, Vec<ShardId>)> {
        self.home_decision().filter(|it| self.is_awaited_commit(it))?;
        Some((&self.body.as_ref()?.0, self.lacking().collect()))
    }

    /// The answer of a call that [is settled](Self::is_settled).
    pub fn conclude(self) -> Result<Decided, Error> {
        let decision = self.home_decision().expect("a settled call has home's decision");
        let (request, digest) = self.body.expect("a settled call has its request");
        if digest != decision.request {
            return Err(Error::IdReused(decision.key));
        }
        let is_needed = |shard| decision.outcome == Outcome::Committed || shard == self.home;
        let needed = self.shards.into_iter().filter(|&(shard, _)| is_needed(shard));
        Ok(Decided { request, evidence: needed.filter_map(|(_, proof)| proof).collect() })
    }

    fn involve(&mut self, shard: ShardId) -> &mut Option<Evidence> {
        let place = self.shards.binary_search_by_key(&shard, |it| it.0).unwrap_or_else(|place| {
            self.shards.insert(place, (shard, None));
            place
        });
        &mut self.shards[place].1
    }

    fn home_decision(&self) -> Option<Decision> {
        Some(self.of_home()?.proof.decision)
    }

    /// Whether this commits the call's body or, while a lookup has none, the one that home did.
    fn is_awaited_commit(&self, decision: &Decision) -> bool {
        decision.outcome == Outcome::Committed
            && match self.body {
                Some((_, digest)) => digest == decision.request,
                None => self.home_decision() == Some(*decision),
            }
    }
}

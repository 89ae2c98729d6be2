//! What a block's [`Step`] does. It comes last, so the whole of a block is in one epoch.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Amendment, Digest, Domain, Fence, Network, Rekey, Signed, Step};

const REKEYS: Domain = Domain::new("tallyport rekeys");

/// How far a shard has got with the council's motions, and with cooperatives' own changes of key.
#[derive(Clone, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Amending {
    /// The [digest](Network::amendment_digest) of the amendment that the latest block ran under.
    pub in_force: Digest,
    /// That of the next block, which differs if the latest one executed an amendment.
    pub next: Digest,
    /// The latest round that has been given up, of the amendment after that.
    pub fence: Option<Fence>,
    /// The digest of all rekeys so far, if there are any.
    pub rekeys: Option<Digest>,
}

fn rekeys_digest(network: &Network) -> Option<Digest> {
    (network.rekeys().count() > 0).then(|| REKEYS.hash(&Vec::from_iter(network.rekeys().iter())))
}

impl Amending {
    /// As it is until the first step.
    pub fn new(network: &Network) -> Self {
        Self { in_force: network.id(), next: network.id(), fence: None, rekeys: None }
    }

    /// The networks of the latest block and of the next, if these are the amendments and rekeys that lead to them.
    pub fn restore(
        &self,
        network: &Network,
        (rekeys, amendments): (Vec<Rekey>, Vec<Arc<Signed<Amendment>>>),
    ) -> Option<[Arc<Network>; 2]> {
        let mut amendments = amendments.into_iter();
        let next = amendments
            .try_fold(network.at_genesis().with_rekeys(&rekeys), |it, signed| it.amended(signed))
            .ok()?;
        let in_force = next.epochs().find(|it| it.amendment_digest() == self.in_force)?.clone();
        (next.amendment_digest() == self.next && rekeys_digest(&next) == self.rekeys)
            .then(|| [in_force, next].map(Arc::new))
    }

    /// Ends a block that ran under `network`, and returns the network of its children.
    pub fn end_block(&mut self, network: &Arc<Network>, step: Option<&Step>) -> Arc<Network> {
        assert_eq!(self.next, network.amendment_digest(), "a block ran in the wrong epoch");
        self.in_force = self.next;
        match step {
            Some(Step::Rekey(rekey)) => {
                let rekeyed = network.with_rekeys([&**rekey]);
                self.rekeys = rekeys_digest(&rekeyed);
                return Arc::new(rekeyed);
            }
            Some(Step::Fence(signed)) => {
                self.fence =
                    self.fence.into_iter().chain([signed.motion]).max_by_key(|it| it.round);
            }
            // A shard that has executed it never fenced it, so no later round has opened.
            Some(Step::Amendment { signed, executed_by })
                if executed_by.is_some() || !signed.motion.is_barred_by(self.fence) =>
            {
                let amended = network.amended(signed.clone()).expect("inputs are verified");
                (self.next, self.fence) = (amended.amendment_digest(), None);
                return Arc::new(amended);
            }
            _ => {}
        }
        network.clone()
    }
}

//! What a block's [`Step`] does. It comes last, so the whole of a block is in one epoch.

use std::sync::Arc;

use borsh::{BorshDeserializeBounded, BorshSerialize};
use tallyport_protocol::{Amendment, Digest, Domain, Fence, Header, Network, Rekey, Signed, Step};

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

/// The network of a block's children. That is `next`, unless `known` resumes the shard from this block. The shard
/// then skips to that epoch, since the amendments between would need blocks under the lost keys.
pub(crate) fn after_resume(known: &Network, block: &Header, next: Arc<Network>) -> Arc<Network> {
    let resumed = known.resumed_from(block).and_then(|epoch| known.at(epoch).ok());
    let skipped = |it: &Network| next.amended_by_all(it.amendments_after(next.epoch())).ok();
    resumed.and_then(skipped).map_or(next, Arc::new)
}

impl Amending {
    /// As it is until the first step.
    pub fn new(network: &Network) -> Self {
        let in_force = network.amendment_digest();
        Self { in_force, next: in_force, fence: None, rekeys: None }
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

    /// Begins the first block after a resume.
    pub fn resume(&mut self, network: &Network) {
        (self.next, self.fence) = (network.amendment_digest(), None);
    }

    /// The network with the rekeys that a block has brought.
    pub fn rekey<'a>(
        &mut self,
        network: &Network,
        rekeys: impl IntoIterator<Item = &'a Rekey>,
    ) -> Arc<Network> {
        let rekeyed = network.with_rekeys(rekeys);
        self.rekeys = rekeys_digest(&rekeyed);
        Arc::new(rekeyed)
    }

    /// Ends a block that ran under `network`, and returns the network of its children.
    pub fn end_block(&mut self, network: &Arc<Network>, step: Option<&Step>) -> Arc<Network> {
        assert_eq!(self.next, network.amendment_digest(), "a block ran in the wrong epoch");
        self.in_force = self.next;
        match step {
            Some(Step::Rekey(rekey)) => return self.rekey(network, [&**rekey]),
            Some(Step::Fence(signed)) => {
                self.fence = Some(signed.motion.joined(self.fence.as_ref(), network))
            }
            // A shard that has executed it never fenced it, so no later round has opened.
            Some(Step::Amendment { signed, executed_by })
                if !signed.motion.is_barred_by(self.fence.as_ref())
                    || self
                        .fence
                        .iter()
                        .zip(executed_by)
                        .any(|(fence, it)| fence.yields_to(it)) =>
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

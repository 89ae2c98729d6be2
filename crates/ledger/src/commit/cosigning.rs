//! Having a worker check the co-payers' signatures of a heavy block, ahead of the execution that needs them.
//!
//! One check takes as long as thirty transfers. Execution never waits for the worker, and itself checks what that has
//! not reached. So nothing here has any effect on the outcome.

use std::{collections::BTreeMap, ptr, sync::OnceLock};

use tallyport_protocol::{Digest, Inputs, Message, Network, ShardId, SignedRequest};

use super::Execution;

/// The requests of a block that bear signatures, each with its [unsigned leg](SignedRequest::unsigned_leg) once that is known.
pub(crate) struct Cosigned<'a> {
    /// In the order of execution.
    requests: Vec<(&'a SignedRequest, OnceLock<Option<u16>>)>,
    /// Their places by their addresses, since two may have one body and different signatures.
    places: BTreeMap<usize, usize>,
}

impl<'a> Cosigned<'a> {
    pub fn of(inputs: &'a Inputs) -> Self {
        let batches = inputs.deliveries.iter().flat_map(|delivery| &delivery.batches);
        let drawn = batches.flat_map(|batch| &batch.messages).filter_map(|message| match message {
            Message::Draw { signed, .. } => Some(&**signed),
            _ => None,
        });
        let all = drawn.chain(inputs.requests()).chain(&inputs.previews);
        let signed = all.filter(|it| !it.signatures.is_empty());
        let requests = Vec::from_iter(signed.map(|it| (it, OnceLock::new())));
        let places = requests.iter().zip(0..).map(|(it, at)| (address(it.0), at)).collect();
        Self { requests, places }
    }

    /// Checks all that have not been checked.
    pub fn check(&self, network: &Network, shard: ShardId) {
        for (signed, leg) in self.requests.iter().filter(|(_, leg)| leg.get().is_none()) {
            _ = leg.set(signed.unsigned_leg(network, shard, &signed.request.digest(network)));
        }
    }
}

impl Execution<'_> {
    /// The first debit here whose payer has not signed `digest`, which must be the body's.
    pub(super) fn unsigned_leg(&self, signed: &SignedRequest, digest: &Digest) -> Option<u16> {
        let check = || signed.unsigned_leg(self.network, self.shard, digest);
        let Some(cosigned) = self.cosigned.get() else { return check() };
        let Some(&place) = cosigned.places.get(&address(signed)) else { return check() };
        let known = &cosigned.requests[place].1;
        known.get().copied().unwrap_or_else(|| {
            let leg = check();
            _ = known.set(leg);
            leg
        })
    }
}

fn address(signed: &SignedRequest) -> usize {
    ptr::from_ref(signed).addr()
}

//! What final blocks show of amendments.
//!
//! - All shards execute the same amendment under each number, and none takes a delivery from a later epoch.
//! - No block has a frame that a retired key signed.
//! - Nothing commits that home started while one of its cooperatives was suspended.
//! - An abort for a suspension or a false co-signature is true in some epoch since the request started.
//! - Every shard records a transfer while its cooperatives are where they were when it started.

use std::{collections::BTreeMap, sync::Arc};

use tallyport_protocol::{
    Action, CooperativeId, Decision, Digest, Frame, Inputs, LiveNetwork, Network, Outcome, Purpose,
    Reason, Rekey, ShardId, SignedRequest, Transfer,
};

pub struct Epochs {
    /// The latest that any shard has reached.
    pub latest: LiveNetwork,
    /// By digest, the requests of the block in which each could last have started, with its epoch and the count of `rekeys` before it.
    offered: BTreeMap<Digest, (u32, usize, Vec<SignedRequest>)>,
    /// Those that their cooperatives' own shards have executed, oldest first.
    rekeys: Vec<Rekey>,
}

impl Epochs {
    pub fn new(genesis: Arc<Network>) -> Self {
        Self { latest: genesis.into(), offered: BTreeMap::new(), rekeys: Vec::new() }
    }

    /// Checks a final block that ran under `network` and led to `next`. It started the ids of `started`.
    pub fn follow<'a>(
        &mut self,
        shard: ShardId,
        [network, next]: [&Arc<Network>; 2],
        inputs: &Inputs,
        started: impl Iterator<Item = &'a SignedRequest>,
    ) -> Result<(), String> {
        if !next.continues(&self.latest) && !self.latest.continues(next) {
            return Err(format!("two amendments have begun epoch {}", next.epoch()));
        }
        self.latest.adopt(next);
        self.latest.adopt_rekeys(next);
        if inputs.deliveries.iter().any(|delivery| delivery.epoch > network.epoch()) {
            return Err("a shard took a delivery from a later epoch".to_owned());
        }
        if inputs.deliveries.iter().any(|it| it.epoch < network.term_epoch(it.source)) {
            return Err("a shard took a delivery that retired keys had proved".to_owned());
        }
        if let Some(frame) = inputs.frames.iter().find(|frame| is_retired(network, frame)) {
            return Err(format!("a block has a frame by {}'s retired key", frame.submitter));
        }
        for signed in started {
            let copies = self.offered.entry(signed.request.digest(network));
            copies
                .or_insert((network.epoch(), self.rekeys.len(), Vec::new()))
                .2
                .push(signed.clone());
        }
        for rekey in network.residents(shard).iter().filter_map(|&it| next.rekey_of(it)) {
            if !self.rekeys.contains(rekey) {
                self.rekeys.push(rekey.clone());
            }
        }
        Ok(())
    }

    /// Checks a decision that a block has recorded under `network`.
    pub fn check_placement(&self, decision: &Decision, network: &Network) -> Result<(), String> {
        let Some((epoch, _, copies)) = self.offered.get(&decision.request) else { return Ok(()) };
        let (then, request) =
            (self.latest.at(*epoch).expect("a shard has reached it"), &copies[0].request);
        let legs = request.transfer().into_iter().flat_map(|it| it.legs());
        let mut named = legs.map(|leg| leg.account.cooperative).chain([request.key.submitter]);
        let has_moved = |&id: &CooperativeId| network.stays(id).len() > then.stays(id).len().max(1);
        match named.find(has_moved) {
            Some(id) => {
                Err(format!("{} started before {id} moved, and was recorded after", request.key.id))
            }
            None => Ok(()),
        }
    }

    pub fn judge(&self, Decision { key, request, outcome, .. }: &Decision) -> Result<(), String> {
        if key.name().is_alias() {
            // It is an expiry, which `reservations` judges.
            return Ok(());
        }
        let unstarted = || format!("{} was decided, and never started", key.id);
        let (epoch, rekeyed, copies) = self.offered.get(request).ok_or_else(unstarted)?;
        let (earlier, later) = self.rekeys.split_at(*rekeyed);
        let action = &copies[0].request.action;
        let is_suspended = |then: &Network| parties(action).any(|it| then.is_suspended(it));
        let is_unsigned = |then: &Network| {
            let is_false = |signed: &SignedRequest| {
                // Any key that the payer has had since the start may have been its present one.
                let keys_of = |payer| {
                    let listed = then.cooperative(payer).map(|it| it.key);
                    let pair = [listed, then.membership(payer).and_then(|it| it.recovery)];
                    let own = move |it: &Rekey| (it.listed.map(Some) == pair).then_some(it.key);
                    let first = earlier.iter().rev().find_map(own).or(listed);
                    first.into_iter().chain(later.iter().filter_map(own))
                };
                (signed.request.cosigners(then).into_iter().zip(&signed.signatures))
                    .any(|(payer, it)| keys_of(payer).any(|key| !key.signed(request, it)))
            };
            copies.iter().any(is_false)
        };
        let mut since = self.latest.epochs().take_while(|then| then.epoch() >= *epoch);
        let is_true = match *outcome {
            Outcome::Committed => !since.last().is_some_and(is_suspended),
            Outcome::Void(_) => copies[0].request.once.is_some(),
            Outcome::Aborted { reason, .. } => match reason {
                Reason::CooperativeSuspended => since.any(is_suspended),
                Reason::NotSigned => copies[0].request.wants_signatures() || since.any(is_unsigned),
                Reason::LimitReached
                    if matches!(
                        copies[0].request.purpose(),
                        Purpose::Return(_) | Purpose::Reserve { .. }
                    ) =>
                {
                    since.any(|then| then.limits(key.submitter).is_some_and(|it| it.records == 0))
                }
                Reason::AccountExists | Reason::AccountInUse | Reason::LimitReached => {
                    matches!(action, Action::Account(..))
                }
                _ => true,
            },
        };
        let untrue = || format!("{} started in epoch {epoch}, and was {outcome:?}", key.id);
        is_true.then_some(()).ok_or_else(untrue)
    }
}

/// The cooperatives whose suspension stops it.
fn parties(action: &Action) -> impl Iterator<Item = CooperativeId> {
    let accounts = match action {
        Action::Transfer(Transfer { purpose: Purpose::Reject { .. }, .. }) => Vec::new(),
        Action::Transfer(Transfer { purpose: Purpose::Accept { .. }, credits, .. }) => {
            vec![credits[0].account]
        }
        Action::Transfer(transfer) => transfer.legs().map(|leg| leg.account).collect(),
        Action::Account(account, _) => vec![*account],
    };
    accounts.into_iter().map(|account| account.cooperative)
}

/// A frame may be valid by its tags alone, so a false signature is no fault. One by an earlier key is.
fn is_retired(network: &Network, frame: &Frame) -> bool {
    let listed = network.epochs().filter_map(|it| Some(&it.cooperative(frame.submitter)?.key));
    let own = network.rekeys().iter().filter(|it| it.cooperative == frame.submitter);
    let mut keys = listed.chain(own.map(|it| &it.key));
    let present = network.signing_key(frame.submitter).map(|(_, key)| key);
    keys.any(|key| Some(key) != present && key.signed(&frame.digest(network), &frame.signature))
}

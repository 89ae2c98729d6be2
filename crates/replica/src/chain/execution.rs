//! Executing candidates.
//!
//! A candidate is executed before anyone votes for it, in one of two ways. A leader's proposal is
//! *validated*: every proof and signature is checked. A block that a quorum has voted for, or an
//! ancestor of one, is just *executed*, on that quorum's word.

use rand::CryptoRng;
use tallyport_ledger::{Branch, Draft};
use tallyport_protocol::{
    Block, Delivery, Digest, Evidence, Inputs, InvalidInputs, TagKeys, Verified, format,
};
use tallyport_store::Log;

use super::{
    Chain, Gap,
    candidates::{Candidate, Standing},
};
use crate::Plan;

impl Chain {
    /// Whether a proposal is valid, once that can be told. `overhear` is shown its proofs if they
    /// are true. `ask` is told its view, once, if only its whole proofs could tell. It reads no clock.
    pub fn validate(
        &mut self,
        digest: Digest,
        keys: &TagKeys,
        rng: &mut impl CryptoRng,
        overhear: impl FnOnce(&[Delivery], &[Evidence]),
        ask: impl FnOnce(u64),
    ) -> Option<bool> {
        let Candidate { block, standing, draft, .. } = self.candidates.get(&digest)?;
        let proofs = match standing {
            _ if draft.is_some() => return Some(true),
            Standing::Proposed(proofs) => proofs,
            Standing::Valid | Standing::Bare => return None,
            Standing::Invalid => return Some(false),
        };
        let Block { header, inputs } = &**block;
        let draft = self.on_branch(header.parent, |parent| {
            let inputs = verify(parent, inputs, proofs, keys, rng, overhear)?;
            Ok(execute_child(parent, header.view, header.time_ms, inputs))
        })?;
        if let Err(InvalidInputs::Unproved) = draft {
            ask(header.view);
            self.candidates.get_mut(&digest)?.standing = Standing::Bare;
            return None;
        }
        let draft = draft.ok().flatten().filter(|draft| draft.header() == header);
        let candidate = self.candidates.get_mut(&digest)?;
        candidate.standing = if draft.is_some() { Standing::Valid } else { Standing::Invalid };
        candidate.draft = draft;
        Some(candidate.draft.is_some())
    }

    /// Validates a block that has no header yet. `None` if it is invalid, or its parent not at hand.
    pub fn speculate(
        &self,
        Plan { view, parent, time_ms, inputs, proofs }: &Plan,

        keys: &TagKeys,
        rng: &mut impl CryptoRng,
        overhear: impl FnOnce(&[Delivery], &[Evidence]),
    ) -> Option<Draft> {
        self.on_speculative_branch(*parent, |parent| {
            execute_child(
                parent,
                *view,
                *time_ms,
                verify(parent, inputs, proofs, keys, rng, overhear).ok()?,
            )
        })?
    }

    /// Executes and logs a block that a quorum has vouched for, and its ancestors. There is no log
    /// while it is being replayed.
    pub fn execute(&mut self, digest: Digest, log: Option<&Log>) -> Result<Vec<Digest>, Gap> {
        let lineage = self.lineage(digest)?;
        for digest in &lineage {
            let Candidate { block, draft, .. } = &self.candidates[digest];
            let Block { header, inputs } = &**block;
            self.latest_vouched = self.latest_vouched.max((header.view, header.height));
            let execute = |parent: Branch<'_>| {
                let inputs = Verified::vouched_by_quorum(inputs);
                let draft = parent.execute(header.view, header.time_ms, inputs);
                assert_eq!(draft.header(), header, "our state differs from that of a quorum");
                draft
            };
            let executed =
                if draft.is_none() { self.on_branch(header.parent, execute) } else { None };
            let candidate = self.candidates.get_mut(digest).expect("it is in the lineage");
            candidate.draft = candidate.draft.take().or(executed);
            // Any proofs that came with it go, since they are no longer counted among the pending.
            (candidate.standing, candidate.is_vouched) = (Standing::Valid, true);
            if let Some(log) = log.filter(|_| candidate.logged.is_none()) {
                candidate.log(log);
            }
        }
        Ok(lineage)
    }
}

/// Checks the inputs of a child of `parent`, by the directory of that child's epoch.
fn verify<'a>(
    parent: Branch<'_>,
    inputs: &'a Inputs,
    proofs: &[Evidence],
    keys: &TagKeys,
    rng: &mut impl CryptoRng,
    overhear: impl FnOnce(&[Delivery], &[Evidence]),
) -> Result<Verified<&'a Inputs>, InvalidInputs> {
    let (network, shard) = (parent.next_network(), parent.header().shard);
    inputs
        .verify_tagged(network, shard, proofs, Some(keys), rng)
        .inspect(|_| overhear(&inputs.deliveries, proofs))
}

/// A block's view must be after its parent's, and in the next term if its parent has ended one.
fn execute_child(
    parent: Branch<'_>,
    view: u64,
    time_ms: u64,
    inputs: Verified<&Inputs>,
) -> Option<Draft> {
    format::check(parent.next_network().format()).ok()?;
    let floor = parent.next_term().unwrap_or(parent.header().view);
    (view > floor).then(|| parent.execute(view, time_ms, inputs))
}

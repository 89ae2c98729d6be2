//! Claims: how the ledger decides, before any line is sent, which plan a payroll's name stands for.
//!
//! A claim is a withdrawal, so it moves no money and makes no entry. Its id has the name, a
//! cooperative, and a minute of any era. Its reference has the digest of the plan. Home decides an id
//! once, and every later body gets the receipt of the first.
//!
//! **The rule.** A run sends an attempt only if it has, at each of [its cooperatives](Shards::cooperatives), the claim of
//! each minute from the first that its [trail](super::trail) shows open, up to the attempt's, and
//! no money is held there for an attempt of any other minute.
//!
//! Take two runs that disagree, and a cooperative of both. No minute there is claimed by
//! both, so all of one's minutes were over when the other read its trail. That trail has all that the
//! first one paid. The second pays [the rest](super::paid), or refuses if it lacks any of that.
//!
//! An attempt that debits another shard than its home also needs a *permit* there, which binds it to
//! that shard's era as its id does to home's. A permit is one more withdrawal, and follows the claims.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Digest, Domain, Era, Leg, Request, RequestId,
    RequestKey, Transfer,
};

use super::{
    attempts::{Attempt, Place},
    plan::{Plan, submitter},
    shards::Shards,
    stop::{Obstacle, Stop},
    trail::Trail,
};

const CLAIMANT: Domain = Domain::new("tallyport payroll claimant");

/// The number in a claim's id, which no transfer has.
const CLAIM: u16 = u16::MAX;

/// One or two minutes are open at a time. A trail that shows more than this is of an old block.
const MAX_MINUTES: u64 = 10;

/// The claims that a run has made, and what came of each.
#[derive(Default)]
pub struct Claims(BTreeMap<RequestKey, Verdict>);

enum Verdict {
    Won,
    Lost,
    /// Its minute is so old that home will never decide it.
    TooLate,
}

/// What a run must do next about some attempts.
pub enum Step {
    Send,
    Claim(Vec<Request>),
    Wait(Obstacle),
}

impl Claims {
    /// Applies the rule to attempts that could still pay.
    pub fn step<S: Shards>(&self, trail: &Trail<S>, attempts: &[(Attempt, &Transfer)]) -> Step {
        let Some(last) = attempts.iter().map(|(attempt, _)| attempt.minute).max() else {
            return Step::Send;
        };
        if let Some((_, transfer)) =
            attempts.iter().find(|(attempt, it)| attempt.era != trail.first_open(it).era)
        {
            return Step::Wait(Obstacle::OldBlock(submitter(transfer)));
        }

        // Every cooperative is claimed up to the same minute, since another plan may pay from any.
        let last = trail.open.values().map(|open| open.first.minute).fold(last, u64::max);
        let mut unclaimed = Vec::new();
        for (&payer, open) in &trail.open {
            if open.is_overdue || open.last_held > Some(last) {
                return Step::Wait(Obstacle::Hold(payer));
            }
            if last - open.first.minute > MAX_MINUTES {
                return Step::Wait(Obstacle::OldBlock(payer));
            }
            for minute in open.first.minute..=last {
                let claim = claim(trail, payer, minute);
                match self.0.get(&claim.key) {
                    None => unclaimed.push(claim),
                    Some(Verdict::Lost) => return Step::Wait(Obstacle::OtherPlan),
                    Some(Verdict::TooLate) => return Step::Wait(Obstacle::OldBlock(payer)),
                    Some(Verdict::Won) => {}
                }
            }
        }
        // The lowest decides first, or two plans might each win some and wait for the other.
        let is_lowest = |it: &Request| trail.open.keys().next() == Some(&it.key.submitter);
        if unclaimed.iter().any(is_lowest) {
            unclaimed.retain(is_lowest);
        }
        if unclaimed.is_empty() {
            unclaimed
                .extend(attempts.iter().flat_map(|&(attempt, it)| permits(trail, attempt, it)));
            unclaimed.retain(|permit| !self.0.contains_key(&permit.key));
        }
        if unclaimed.is_empty() { Step::Send } else { Step::Claim(unclaimed) }
    }

    /// Notes which request used a claim's id, or that none ever will.
    pub fn note(&mut self, claim: &Request, first: Option<&Request>) {
        let verdict = |first| if first == claim { Verdict::Won } else { Verdict::Lost };
        self.0.insert(claim.key, first.map_or(Verdict::TooLate, verdict));
    }
}

/// Whether the ledger shows that the name stood for this plan in a minute.
pub async fn was_own<S: Shards>(
    trail: &Trail<'_, S>,
    payer: CooperativeId,
    minute: u64,
) -> Result<bool, Stop> {
    let claim = claim(trail, payer, minute);
    Ok(trail.shards.find(claim.key).await?.is_some_and(|first| first.request == claim))
}

/// Uses up a link of a transfer's chain. No other run makes the same, so its receipt shows who was first.
pub fn fence(place: Place, transfer: &Transfer) -> Request {
    withdrawal(submitter(transfer), place, format!("payroll fence {:x}", rand::random::<u128>()))
}

/// Only a plan's one transfer can have several payers.
fn permits<S: Shards>(trail: &Trail<S>, attempt: Attempt, transfer: &Transfer) -> Vec<Request> {
    let shard_of = |payer| trail.shards.network().shard_of(payer);
    let payers = BTreeSet::from_iter(transfer.debits.iter().map(|leg| leg.account.cooperative));
    let elsewhere = payers.into_iter().filter(|&it| shard_of(it) != shard_of(submitter(transfer)));
    let permit = |payer| {
        let attempt = attempt.in_era(trail.open[&payer].first.era);
        withdrawal(
            payer,
            Place { name: trail.name, transfer: 0, attempt },
            Request::PAYROLL_PERMIT.to_owned(),
        )
    };
    elsewhere.map(permit).collect()
}

/// Plans of one transfer and one submitter share a claim, since they share a chain of attempts and only
/// one link of a chain debits any one account. So a file that was declined can be put right without a wait.
fn claimant(plan: &Plan) -> Digest {
    match &plan.transfers[..] {
        [only] => CLAIMANT.hash(&("one transfer", submitter(only))),
        _ => plan.digest,
    }
}

fn claim<S>(trail: &Trail<S>, payer: CooperativeId, minute: u64) -> Request {
    let attempt = Attempt::first(Era::default(), minute);
    let reference = format!("payroll claim {}", hex::encode(claimant(trail.plan).0));
    withdrawal(payer, Place { name: trail.name, transfer: CLAIM, attempt }, reference)
}

/// Uses up a payroll's key, so that no single transfer can, and no lookup says that it never applied.
pub fn placeholder(payer: CooperativeId, key: RequestId) -> Request {
    Request::new(payer, key, 0, Action::Transfer(body(payer, Request::PAYROLL_KEY.to_owned())))
        .withdrawal()
}

fn withdrawal(payer: CooperativeId, place: Place, reference: String) -> Request {
    place.request(&body(payer, reference)).withdrawal()
}

/// A withdrawal needs a body, whose accounts nothing looks at.
fn body(payer: CooperativeId, reference: String) -> Transfer {
    let side = |member| {
        vec![Leg { account: AccountId { cooperative: payer, member }, amount: Amount(1) }].into()
    };
    Transfer { debits: side(0), credits: side(1), reference, ..Default::default() }
}

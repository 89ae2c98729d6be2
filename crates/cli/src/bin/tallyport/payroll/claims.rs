//! Claims: how the ledger decides, before any line is sent, which plan a payroll's name stands for.
//!
//! A claim is a withdrawal, so it moves no money and makes no entry. Its id says what is claimed, at
//! which cooperative, and for which minute of any era. Its reference says for whom. Home decides an id
//! once, and every later body gets the receipt of the first.
//!
//! | Claimed | For | It keeps out |
//! |---|---|---|
//! | The name | The digest of the whole plan | A file that was edited or sorted, is run with other flags, or is another employer's |
//! | The payments, until the name has paid | The name | A copy of the file |
//!
//! **The rule.** A run sends an attempt only if it has, at every payer's cooperative, the claims of
//! each minute from the first that its [trail](super::trail) shows open, up to the attempt's, and
//! no money is held there for an attempt of any other minute.
//!
//! Take two runs that disagree, and a cooperative that pays in both. No minute there is claimed by
//! both, so all of one's minutes were over when the other read its trail. That trail has all that the
//! first one paid. The second pays [the rest](super::paid), or refuses if it lacks any of that.
//!
//! An attempt that debits another shard than its home also needs a *permit* there, which binds it to
//! that shard's era as its id does to home's. A permit is one more withdrawal, and follows the claims.

use std::collections::{BTreeMap, BTreeSet};

use tallyport_protocol::{
    AccountId, Amount, CooperativeId, Digest, Domain, Era, Leg, Request, RequestKey, Transfer,
};

use super::{
    attempts::{Attempt, Name, Place},
    plan::{Plan, submitter},
    shards::Shards,
    stop::{Obstacle, Stop},
    trail::Trail,
};

const CLAIMANT: Domain = Domain::new("tallyport payroll claimant");

/// The numbers in claims' ids, which no transfer has.
const OF_NAME: u16 = u16::MAX;
const OF_PAYMENTS: u16 = u16::MAX - 1;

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
    pub fn step<S: Shards>(
        &self,
        trail: &Trail<S>,
        attempts: &[(Attempt, &Transfer)],
    ) -> Result<Step, Stop> {
        let Some(last) = attempts.iter().map(|(attempt, _)| attempt.minute).max() else {
            return Ok(Step::Send);
        };
        let (plan, has_paid) = (trail.plan, trail.has_paid());
        trail.refuse_copy()?;
        if let Some((_, transfer)) =
            attempts.iter().find(|(attempt, it)| attempt.era != trail.first_open(it).era)
        {
            return Ok(Step::Wait(Obstacle::OldBlock(submitter(transfer))));
        }

        // Every cooperative is claimed up to the same minute, since a copy may begin with another.
        let last = trail.open.values().map(|open| open.first.minute).fold(last, u64::max);
        let mut unclaimed = Vec::new();
        for (&payer, open) in &trail.open {
            if open.is_overdue || open.last_held > Some(last) {
                return Ok(Step::Wait(Obstacle::Hold(payer)));
            }
            if last - open.first.minute > MAX_MINUTES {
                return Ok(Step::Wait(Obstacle::OldBlock(payer)));
            }
            for minute in open.first.minute..=last {
                let name = (of_name(trail, payer, minute), Some(Obstacle::OtherPlan));
                // Payments that may repeat wait for no other name, but keep out a copy all the same.
                let if_lost = (!plan.may_repeat).then_some(Obstacle::OtherName);
                let payments = (!has_paid).then(|| (of_payments(trail, payer, minute), if_lost));
                for (claim, if_lost) in [name].into_iter().chain(payments) {
                    match (self.0.get(&claim.key), if_lost) {
                        (None, _) => unclaimed.push(claim),
                        (Some(Verdict::Lost), Some(obstacle)) => return Ok(Step::Wait(obstacle)),
                        (Some(Verdict::TooLate), _) => {
                            return Ok(Step::Wait(Obstacle::OldBlock(payer)));
                        }
                        (Some(_), _) => {}
                    }
                }
            }
        }
        if unclaimed.is_empty() {
            unclaimed
                .extend(attempts.iter().flat_map(|&(attempt, it)| permits(trail, attempt, it)));
            unclaimed.retain(|permit| !self.0.contains_key(&permit.key));
        }
        Ok(if unclaimed.is_empty() { Step::Send } else { Step::Claim(unclaimed) })
    }

    /// Notes which request used a claim's id, or that none ever will.
    pub fn note(&mut self, claim: &Request, first: Option<&Request>) {
        let verdict = |first| if first == claim { Verdict::Won } else { Verdict::Lost };
        self.0.insert(claim.key, first.map_or(Verdict::TooLate, verdict));
    }
}

/// Whether the ledger shows that the name stood for another plan in a minute.
pub async fn was_anothers<S: Shards>(
    trail: &Trail<'_, S>,
    payer: CooperativeId,
    minute: u64,
) -> Result<bool, Stop> {
    let claim = of_name(trail, payer, minute);
    Ok(trail.shards.find(claim.key).await?.is_some_and(|first| first.request != claim))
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
            "payroll permit".to_owned(),
        )
    };
    elsewhere.map(permit).collect()
}

fn of_name<S>(trail: &Trail<S>, payer: CooperativeId, minute: u64) -> Request {
    claim(payer, trail.name, OF_NAME, minute, claimant(trail.plan))
}

fn of_payments<S>(trail: &Trail<S>, payer: CooperativeId, minute: u64) -> Request {
    claim(payer, trail.plan.payments.into(), OF_PAYMENTS, minute, CLAIMANT.hash(&trail.name))
}

/// Plans of one transfer and one submitter share a claim, since they share a chain of attempts and only
/// one link of a chain debits any one account. So a file that was declined can be put right without a wait.
fn claimant(plan: &Plan) -> Digest {
    match &plan.transfers[..] {
        [only] => CLAIMANT.hash(&("one transfer", submitter(only))),
        _ => plan.digest,
    }
}

fn claim(payer: CooperativeId, name: Name, of: u16, minute: u64, claimant: Digest) -> Request {
    let place = Place { name, transfer: of, attempt: Attempt::first(Era::default(), minute) };
    withdrawal(payer, place, format!("payroll claim {}", hex::encode(claimant.0)))
}

/// A withdrawal needs a body, whose accounts nothing looks at.
fn withdrawal(payer: CooperativeId, place: Place, reference: String) -> Request {
    let side = |member| {
        vec![Leg { account: AccountId { cooperative: payer, member }, amount: Amount(1) }].into()
    };
    let body = Transfer { debits: side(0), credits: side(1), reference, ..Default::default() };
    place.request(&body).withdrawal()
}

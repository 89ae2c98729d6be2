//! Issuing and redeeming. The limit is 1,000, and the world is audited after every block.

use tallyport_protocol::{
    AccountId, Action, Amount, Change, CooperativeId, Leg, Limits, Outcome, Reason, ShardId,
    SignedRequest, Transfer,
};

use crate::{
    amendments::{chartered, key},
    harness::World,
};

const AGENT: u64 = 50;
const ALL: &[u16] = &[0, 1, 2];
const ONE: CooperativeId = CooperativeId(1);

fn with_agent() -> World {
    let mut world = chartered();
    world.amend(ALL, Change::Agent { key: key(AGENT).public() });
    world
}

fn leg(amount: u64) -> Leg {
    Leg { account: AccountId::new(1, 7), amount: Amount(amount) }
}

fn consented(world: &mut World, signer: u64, transfer: Transfer) -> SignedRequest {
    let request = world.request(Action::Transfer(transfer));
    let signatures = vec![key(signer).sign(&request.digest(&world.network))];
    SignedRequest::new(request, signatures)
}

fn send(world: &mut World, signed: SignedRequest) -> Result<(), Reason> {
    let key = signed.request.key;
    world.submit(&[signed]);
    match world.outcome(key).unwrap() {
        Outcome::Committed => Ok(()),
        Outcome::Aborted { reason, .. } => Err(reason),
        Outcome::Void(void) => panic!("it has no once-key, and is {void}"),
    }
}

fn run(world: &mut World, signer: u64, transfer: Transfer) -> Result<(), Reason> {
    let signed = consented(world, signer, transfer);
    send(world, signed)
}

#[test]
fn an_issue_applies_once_and_survives_a_restart() {
    let world = &mut with_agent();
    let signed = consented(world, AGENT, Transfer::issue(leg(300)));
    for _ in 0..2 {
        assert_eq!(send(world, signed.clone()), Ok(()));
        world.restart(ShardId(1));
    }
    assert_eq!(world.account(leg(0).account).balance, Amount(400));
    assert_eq!((world.audit().total, world.entry_count(ONE).resident.issued), (6_300, 300));
}

#[test]
fn the_limit_bounds_what_is_issued_less_what_is_redeemed() {
    let world = &mut with_agent();
    assert_eq!(run(world, AGENT, Transfer::redemption(leg(101))), Err(Reason::InsufficientFunds));
    assert_eq!(run(world, AGENT, Transfer::redemption(leg(100))), Ok(()));
    assert_eq!(world.audit().issued, -100);
    assert_eq!(run(world, AGENT, Transfer::issue(leg(1_101))), Err(Reason::LimitReached));
    assert_eq!(run(world, AGENT, Transfer::issue(leg(1_100))), Ok(()));

    let limits = Limits { issued: Amount::ZERO, ..world.network.limits(ONE).unwrap() };
    world.amend(ALL, Change::Limits { cooperative: ONE, limits });
    assert_eq!(run(world, AGENT, Transfer::redemption(leg(10))), Ok(()));
    assert_eq!(run(world, AGENT, Transfer::issue(leg(1))), Err(Reason::LimitReached));
    assert_eq!(world.audit().total, 6_990);
}

#[test]
fn only_the_present_agents_consent_to_that_very_request_counts() {
    assert_eq!(run(&mut chartered(), AGENT, Transfer::issue(leg(1))), Err(Reason::NotSigned));
    let world = &mut with_agent();
    for transfer in [Transfer::issue(leg(1)), Transfer::redemption(leg(1))] {
        assert_eq!(run(world, AGENT + 1, transfer.clone()), Err(Reason::NotSigned));
        let signed = consented(world, AGENT, transfer.clone());
        assert!(world.try_block(ShardId(1), &[signed.request.clone().into()], &[]).is_err());
        let request = world.request(Action::Transfer(transfer));
        assert_eq!(
            send(world, SignedRequest { request, ..signed.clone() }),
            Err(Reason::NotSigned)
        );
        assert_eq!(send(world, signed.request.cancellation().into()), Err(Reason::Expired));
    }
    world.amend(ALL, Change::Agent { key: key(AGENT + 1).public() });
    assert_eq!(run(world, AGENT, Transfer::issue(leg(1))), Err(Reason::NotSigned));
    assert_eq!(world.audit().total, 6_000);
}

#[test]
fn nothing_is_issued_to_an_account_that_cannot_be_paid() {
    let world = &mut with_agent();
    let nobody = Leg { account: AccountId::new(1, 99), ..leg(1) };
    assert_eq!(run(world, AGENT, Transfer::issue(nobody)), Err(Reason::UnknownAccount));
    world.amend(ALL, Change::Suspend { cooperative: ONE });
    assert_eq!(run(world, AGENT, Transfer::issue(leg(1))), Err(Reason::CooperativeSuspended));
    assert_eq!(world.audit().issued, 0);
}

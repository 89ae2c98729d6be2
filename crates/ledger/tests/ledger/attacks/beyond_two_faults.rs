//! What a shard with more than two liars can do, and what it cannot. They keep `SECURITY.md` true.

use tallyport_ledger::audit::{self, AuditError};
use tallyport_protocol::{AccountId, Amount, Inputs, ShardId, Verified};

use crate::harness::{World, action};

const CORRUPT: ShardId = ShardId(0);
const SOUND: ShardId = ShardId(1);

/// Two quorums then need share no correct replica, so both sides of a fork get certificates.
#[test]
fn three_liars_can_fork_their_shard_and_so_make_money_on_another() {
    let (mut left, mut right) = (World::new(), World::new());
    left.play("send large 0:0=100 -> 1:0=100");
    right.play("send small 0:0=1 -> 1:0=1 \n deliver 0>1 1>0");

    // The prepare comes from one side, and the commit of its ticket from the other.
    left.deliver(CORRUPT, SOUND);
    let draft = left.draft(SOUND, &[], &[], &[right.slice(CORRUPT, SOUND)]).unwrap();
    left.finalize(draft);
    assert_eq!(right.account(AccountId::new(0, 0)).balance, Amount(99));
    assert_eq!(left.account(AccountId::new(1, 0)).balance, Amount(200));

    let ledgers = [&right.ledgers[0], &left.ledgers[1], &left.ledgers[2]];
    let totals = audit::reconcile(&left.network, &ledgers.map(|it| it.position().unwrap()));
    assert!(matches!(totals, Err(AuditError::Unbalanced { .. })), "{totals:?}");
}

/// The payer's own shard checks its signature. `consent.rs` has the other ways to try.
#[test]
fn five_liars_cannot_spend_an_account_on_another_shard_without_its_signature() {
    let mut world = World::new();
    let request = world.request(action("0:0=1 1:0=100 -> 0:1=101"));
    let inputs = Inputs { frames: world.frames(&[request.into()]), ..Inputs::default() };
    let home = world.ledgers[CORRUPT.index()].settled();
    let view = home.header().view + 1;
    world.finalize(home.execute(view, world.now_ms, Verified::vouched_by_quorum(&inputs)));
    world.play("settle \n expect 1:0 has 100 \n expect 0:1 has 100");
}

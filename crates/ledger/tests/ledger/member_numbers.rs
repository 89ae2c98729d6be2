//! Accounts cost by their count, whatever their numbers, and each cooperative has a limit on that count.

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::{Draft, Ledger};
use tallyport_protocol::{
    AccountId, AccountStatus, Amount, BalanceProof, CooperativeId, Inputs, ListingProof,
    ProofError, ShardId, Verified,
};

use crate::harness::{World, with_standing_votes};

const HOME: ShardId = ShardId(0);

fn restored(world: &World) -> Ledger {
    let ledger = &world.ledgers[0];
    Ledger::restore(world.network.clone(), ledger.header().clone(), &ledger.snapshot()).unwrap()
}

#[test]
fn an_account_with_a_high_number_costs_no_more_than_any_other() {
    let [low, high, highest] = [11, (1 << 22) - 1, u64::MAX].map(|member| {
        let mut world = World::with(|manifest| manifest.rules.member_limit = 1 << 22);
        world.play(&format!("send a open 0:{member} \n expect a committed"));
        world.ledgers[0].snapshot().len()
    });
    assert_eq!([high, highest], [low; 2]);
}

#[test]
fn the_highest_number_is_paid_on_a_standing_vote_and_frozen() {
    let (mut world, last) = (World::with(with_standing_votes), u64::MAX);
    world.play(&format!(
        "send - open 1:{last}
        send - 0:0=5 -> 1:{last}=5
        settle
        send a 0:0=5 -> 1:{last}=5
        expect a committed
        send - freeze 1:{last}
        settle
        send b 0:0=5 -> 1:{last}=5
        settle
        expect b account_frozen at leg 1"
    ));
    assert_eq!(world.account(AccountId::new(1, last)).balance, Amount(10));
    world.aftermath();
}

#[test]
fn a_cooperative_at_its_limit_opens_no_more_and_its_neighbour_can() {
    let mut world = World::with(|manifest| manifest.rules.member_limit = 16);
    for member in 1..=6 {
        world.play(&format!("send - open 0:{member}000000000"));
    }
    world.play(
        "send closes close 0:6000000000
        expect closes committed
        restart 0
        send a open 0:10
        expect a limit_reached at leg 0
        send b open 0:9
        expect b account_exists at leg 0
        send c open 3:10
        expect c committed",
    );
    world.aftermath();
}

/// Each block runs on two that are not final, and pays the accounts that they opened. Pages split and trees
/// grow in all three, and the roots must be those of a table that is hashed from nothing.
#[test]
fn any_order_of_opening_leaves_every_number_with_a_true_proof() {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let orders: [Vec<u64>; 4] = [
        (10..410).collect(),
        (0..400).map(|it| u64::MAX - it).collect(),
        (0..400).map(|it| (1 + it % 7) * 1_000_000_000 + it / 7).collect(),
        (0..400).map(|_| rng.random()).collect(),
    ];
    for members in orders {
        let mut world = World::with(|manifest| manifest.rules.member_limit = 512);
        let (mut drafts, mut unpaid) = (Vec::<Draft>::new(), &[][..]);
        for (chunk, view) in members.chunks(25).chain([&[][..]]).zip(1_000..) {
            let opens = chunk.iter().flat_map(|it| [0, 3].map(|of| format!("open {of}:{it}")));
            let pays = unpaid.iter().map(|it| format!("3:{}=1 -> 0:{it}=1", view % 10));
            let requests = Vec::from_iter(opens.chain(pays).map(|text| world.signed(&text)));
            let inputs = Inputs { frames: world.frames(&requests), ..Inputs::default() };
            let (ancestors, inputs) =
                (Vec::from_iter(&drafts), Verified::vouched_by_quorum(&inputs));
            drafts.push(world.ledgers[0].after(&ancestors).execute(view, world.now_ms, inputs));
            if drafts.len() > 2 {
                world.finalize(drafts.remove(0));
                restored(&world);
            }
            unpaid = chunk;
        }
        drafts.into_iter().for_each(|draft| world.finalize(draft));

        let (members, copy) = (BTreeSet::from_iter(members), restored(&world));
        let listed = copy.accounts().filter(|(id, _)| id.cooperative.0 == 0).map(|it| it.0.member);
        assert!(listed.eq((0..10).chain(members.iter().copied())));
        let near = members.iter().flat_map(|it| it - 1..=it.saturating_add(1));
        for id in near.filter(|&it| it >= 10).map(|it| AccountId::new(0, it)) {
            let (account, exists) = (world.account(id), members.contains(&id.member));
            assert_eq!(account.status == AccountStatus::Open, exists, "{id}");
            assert_eq!(account.balance, Amount(exists.into()), "{id}");
            assert_eq!(copy.prove(id, &world.tip(HOME).certificate), Some(world.balance_proof(id)));
        }
        let resident = world.entry_count(CooperativeId(0)).resident;
        let opening = World::new().entry_count(CooperativeId(0)).resident.total;
        assert_eq!((resident.account_count, resident.total.0), (410, opening.0 + 400));
    }
}

#[test]
fn no_part_of_one_proof_passes_in_another() {
    let mut world = World::with(|manifest| manifest.rules.member_limit = 128);
    (1..=70).for_each(|it| _ = world.play(&format!("send - open 0:{it}00")));
    let proof = |member| world.balance_proof(AccountId::new(0, member));
    let [own, next, far] = [0, 9, 7_001].map(proof);
    let mut emptied = own.clone();
    (emptied.index.0, emptied.page) = Default::default();
    for (forgery, why) in [
        (far, "another range's page hid it"),
        (emptied, "an invented index hid it"),
        (BalanceProof { page: None, ..own.clone() }, "leaving out its page hid it"),
        (BalanceProof { page: next.page, ..own }, "another row passed for it"),
    ] {
        let checked = forgery.check(&world.network, AccountId::new(0, 0));
        assert_eq!(checked, Err(ProofError::Path), "{why}");
    }
}

#[test]
fn a_listing_has_every_account_from_its_number_on_and_cannot_lose_one() {
    let mut world = World::with(|manifest| manifest.rules.member_limit = 256);
    (1..=140).rev().for_each(|it| _ = world.play(&format!("send - open 0:{it}00")));
    let (ledger, tip) = (&world.ledgers[0], world.tip(HOME));
    let proof = |member| ledger.prove_listing(AccountId::new(0, member), &tip.certificate).unwrap();
    for first in [0, 5, 10, 7_000, 7_001, u64::MAX] {
        let own = ledger.accounts().filter(|(id, _)| id.cooperative.0 == 0 && id.member >= first);
        let listed = proof(first).check(&world.network, AccountId::new(0, first));
        assert_eq!(listed, Ok(own.map(|(id, it)| (id.member, it)).collect()));
    }
    assert!(proof(0).index.len() > 2);
    let forgeries: [fn(&mut ListingProof); 6] = [
        |it| _ = it.index.remove(0),
        |it| _ = it.index.remove(1),
        |it| _ = it.index.pop(),
        |it| it.index[0].0 = Default::default(),
        |it| _ = it.pages.pop(),
        |it| it.pages[0].0.0[0].balance.0 += 1,
    ];
    for forge in forgeries {
        let mut forged = proof(0);
        forge(&mut forged);
        assert_eq!(forged.check(&world.network, AccountId::new(0, 0)), Err(ProofError::Path));
    }
}

//! Amendments and fences in blocks, and the commit protocol between shards of different epochs.

use std::sync::Arc;

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Amendment, AmendmentError, Change, CooperativeId, Enactment, Endorsement, Fence, InvalidInputs,
    LiveNetwork, Motion, Network, ProofError, Rekey, RekeyError, ShardId, Signed, Stamp, Step,
    encode,
};

pub use crate::harness::council::{chartered, chartered_in, key, step};
use crate::harness::{World, council::LIMITS, rng};

const ALL: &[u16] = &[0, 1, 2];
const ONE: CooperativeId = CooperativeId(1);

impl World {
    /// Admits cooperative 6 to shard 1.
    fn admit(&mut self, shards: &[u16]) -> &mut Self {
        self.keys.cooperatives.push(key(20));
        let [key, recovery] = [20, 21].map(|number| key(number).public());
        self.amend(shards, Change::Admit { shard: ShardId(1), key, recovery, limits: LIMITS })
    }

    pub fn next_epochs(&self) -> Vec<u32> {
        self.ledgers.iter().map(|ledger| ledger.settled().next_network().epoch()).collect()
    }

    /// A shard's word for its amendments after `epoch`.
    pub fn enactment(&self, shard: u16, epoch: u32) -> Enactment {
        let ledger = &self.ledgers[usize::from(shard)];
        let proof = ledger.prove_books(&self.tip(ShardId(shard)).certificate);
        Enactment { amendments: ledger.network().amendments_after(epoch), proof: Some(proof) }
    }
}

#[test]
fn an_amendment_takes_effect_when_its_block_ends() {
    let mut world = chartered();
    let signed = world.amendment(0, Change::Suspend { cooperative: ONE });
    world.try_step(1, step(&signed)).unwrap();
    assert_eq!((world.tip(ShardId(1)).header.epoch(), world.next_epochs()), (0, vec![0, 1, 0]));
    world.play("restart 1 \n send a 1:0=5 -> 1:1=5 \n expect a cooperative_suspended at leg 0");
    assert_eq!(world.tip(ShardId(1)).header.epoch(), 1);
    assert_eq!(world.enactment(1, 0).proof.unwrap().roots.rest.amendment, signed.motion.digest());
}

#[test]
fn no_block_has_an_amendment_that_is_short_replayed_out_of_order_or_a_rival() {
    let mut world = chartered();
    let [first, rival] =
        [0, 1].map(|it| world.amendment(0, Change::Suspend { cooperative: CooperativeId(it) }));
    let short = Signed { motion: first.motion.clone(), signatures: first.signatures[1..].to_vec() };
    world.amend(&[0], first.motion.changes[0].clone());
    let second = world.amendment(0, Change::Suspend { cooperative: ONE });
    let spent = AmendmentError::Spent { number: 1, next: 2 };
    for (shard, signed, error) in [
        (1, short.into(), AmendmentError::TooFew { signed: 2, threshold: 3 }),
        (1, second, AmendmentError::Early { number: 2, next: 1 }),
        (0, first, spent),
        (0, rival, spent),
    ] {
        assert_eq!(world.try_step(shard, step(&signed)), Err(error.into()));
    }
    assert_eq!(world.next_epochs(), [1, 0, 0]);
}

#[test]
fn a_fence_bars_its_round_and_the_earlier_ones_but_not_the_next() {
    let mut world = chartered();
    let rounds =
        [0, 1, 2].map(|round| world.amendment(round, Change::Suspend { cooperative: ONE }));
    let unsigned = Step::Fence(Signed::by_nobody(rounds[1].motion.fence()));
    assert!(matches!(world.try_step(0, unsigned), Err(InvalidInputs::Amendment(_))));
    for round in [1, 0] {
        world.try_step(0, Step::Fence(world.passed(rounds[round].motion.fence()))).unwrap();
    }
    world.play("restart 0");
    assert_eq!(
        world.enactment(0, 0).proof.unwrap().roots.rest.fence,
        Some(rounds[1].motion.fence().shown())
    );
    for (signed, epoch) in rounds.iter().zip([0, 0, 1]) {
        world.try_step(0, step(signed)).unwrap();
        assert_eq!(world.next_epochs()[0], epoch);
    }
    assert_eq!(world.ledgers[0].settled().fence(), None);
}

/// What a shard's header shows after each of some fences: the round, and whether a shard is left out.
fn fences_shown_in(format: u32) -> [(u32, bool); 5] {
    let mut world = chartered_in(format);
    [(0, true), (0, false), (1, false), (0, true), (1, true)].map(|(round, leaves_out)| {
        let plain = world.amendment(round, Change::Suspend { cooperative: ONE }).motion.fence();
        let fence = Fence { without: Vec::from_iter(leaves_out.then_some(ShardId(1))), ..plain };
        world.try_step(0, Step::Fence(world.passed(fence))).unwrap();
        let shown = world.enactment(0, 0).proof.unwrap().roots.rest.fence.unwrap();
        (shown.round, shown.leaves_out())
    })
}

/// Members take one such header as proof that no amendment of its round exists.
#[test]
fn from_format_3_a_header_leaves_a_shard_out_only_if_a_fence_of_its_own_round_did() {
    assert_eq!(fences_shown_in(3), [(0, true), (0, true), (1, false), (1, false), (1, true)]);
    assert_eq!(fences_shown_in(2), [(0, true), (0, true), (1, true), (1, true), (1, true)]);
}

/// Release 0.2.0 signs any fence's plain digest, whatever the format, and keeps no record of it.
#[test]
fn from_format_3_a_fence_that_leaves_a_shard_out_needs_signatures_that_no_earlier_release_makes() {
    let is_taken = |format, without: &[ShardId]| {
        let mut world = chartered_in(format);
        let plain = world.amendment(0, Change::Suspend { cooperative: ONE }).motion.fence();
        let mut signed = Signed::by_nobody(Fence { without: without.to_vec(), ..plain });
        for member in 0..3 {
            let signature = key(member).sign(&signed.motion.digest());
            signed.add(Endorsement { signer: member as u16, signature });
        }
        world.try_step(0, Step::Fence(signed)).is_ok()
    };
    assert!(is_taken(2, &[]) && is_taken(2, &[ShardId(1)]) && is_taken(3, &[]));
    assert!(!is_taken(3, &[ShardId(1)]));
}

/// Such a header is checked under that epoch's keys, which may be retired. It could open a round beside one that was executed.
#[test]
fn attack_a2_a_header_of_an_earlier_epoch_shows_no_fence() {
    let mut world = chartered();
    world.amend(ALL, Change::Suspend { cooperative: ONE });
    let fence = world.amendment(0, Change::Reinstate { cooperative: ONE }).motion.fence();
    world.try_step(0, Step::Fence(world.passed(fence.clone()))).unwrap();
    let mut books = world.enactment(0, 0).proof.unwrap();
    assert!(fence.is_shown_by(&books));
    books.certified.header.stamp = Stamp::new(0);
    assert!(!fence.is_shown_by(&books));
}

#[test]
fn a_fence_that_lost_the_race_yields_to_a_shard_that_has_gone_on_since() {
    let mut world = chartered();
    let [signed, rival] =
        [1, 2].map(|it| world.amendment(0, Change::Suspend { cooperative: CooperativeId(it) }));
    world.try_step(1, Step::Fence(world.passed(signed.motion.fence()))).unwrap();
    let too_soon = world.enactment(0, 1);
    world
        .amend(&[0], signed.motion.changes[0].clone())
        .amend(&[0], Change::Reinstate { cooperative: ONE });
    let (proof, padded) = (world.enactment(0, 1), world.enactment(0, 0));
    let [mut other_books, mut uncertified] = [too_soon.clone(), proof.clone()];
    other_books.proof.as_mut().unwrap().roots.rest.amendment = signed.motion.digest();
    uncertified.proof.as_mut().unwrap().certified.certificate =
        too_soon.proof.as_ref().unwrap().certified.certificate.clone();
    let mut offer = |signed: &Arc<Signed<Amendment>>, proof: Enactment| {
        world.try_step(
            1,
            Step::Amendment { signed: signed.clone(), executed_by: Some(proof.into()) },
        )
    };
    for false_proof in [too_soon, padded, other_books, uncertified] {
        assert!(matches!(offer(&signed, false_proof), Err(InvalidInputs::Amendment(_))));
    }
    assert!(matches!(offer(&rival, proof.clone()), Err(InvalidInputs::Amendment(_))));
    offer(&signed, proof).unwrap();
    assert_eq!(world.next_epochs(), [2, 1, 0]);
}

#[test]
fn a_follower_does_not_believe_an_amendment_that_was_given_up() {
    let mut world = chartered();
    let follower = LiveNetwork::from(world.network.clone());
    let hidden = world.amendment(0, Change::Suspend { cooperative: ONE });
    let executed = world.amendment(1, Change::Currency { code: "EUR".to_owned() });
    world.try_step(0, step(&executed)).unwrap();
    world.play("block 0");
    let truth = world.enactment(0, 0);
    assert!(
        follower
            .learn(&Enactment { amendments: vec![hidden], ..truth.clone() }, &mut rng())
            .is_err()
    );
    follower.learn(&truth, &mut rng()).unwrap();
    assert_eq!(follower.amendment(), Some(&executed));
}

#[test]
fn a_snapshot_has_its_amendments_and_no_others_pass_for_them() {
    let mut world = chartered();
    let genesis = world.network.clone();
    world.amend(ALL, Change::Suspend { cooperative: ONE });
    let [signed, rival] =
        [0, 1].map(|round| world.amendment(round, Change::Reinstate { cooperative: ONE }));
    world.try_step(1, step(&signed)).unwrap();
    let (ledger, first) = (&world.ledgers[1], world.network.amendment().unwrap());
    let snapshot = ledger.snapshot();
    let listed = encode(&vec![first, &signed]);
    let start = snapshot.windows(listed.len()).position(|it| it == listed).unwrap();
    let (state, rest) = (&snapshot[..start], &snapshot[start + listed.len()..]);
    let restore = |amendments: Vec<&Arc<_>>| {
        Ledger::restore(
            genesis.clone(),
            ledger.header().clone(),
            &[state, &encode(&amendments), rest].concat(),
        )
    };
    assert!(restore(vec![first, &signed]).unwrap().network().is_suspended(ONE));
    assert!([vec![first], vec![first, &rival], vec![]].into_iter().all(|it| restore(it).is_err()));
}

#[test]
fn a_shard_takes_no_delivery_from_a_later_epoch() {
    let mut world = chartered();
    world.amend(&[0], Change::Suspend { cooperative: CooperativeId(2) });
    world.play("send a 0:0=5 -> 1:0=5");
    let mut slice = world.slice(ShardId(0), ShardId(1));
    assert_eq!(world.try_block(ShardId(1), &[], &[slice.clone()]), Err(ProofError::Epoch.into()));
    slice.delivery.epoch = 0;
    assert!(world.try_block(ShardId(1), &[], &[slice]).is_err());
    world.catch_up(&[1, 2]).play("settle \n expect a committed").aftermath();
}

#[test]
fn a_suspended_cooperative_neither_pays_nor_is_paid_until_it_is_reinstated() {
    let mut world = chartered();
    world.play(
        "send warm 0:0=1 -> 1:0=1 \n settle \n send quick 0:0=1 -> 1:0=1 \n expect quick committed",
    );
    world.amend(ALL, Change::Suspend { cooperative: ONE }).play(
        "
        send pays 1:0=5 -> 4:0=5
        send paid 0:0=5 -> 1:0=5       # although a standing vote covers it
        send drawn 0:0=5 1:0=5 -> 0:1=10
        send closes close 1:9
        send neighbour 0:0=5 -> 4:0=5
        expect pays cooperative_suspended at leg 0
        expect paid cooperative_suspended at leg 1
        expect drawn cooperative_suspended at leg 1
        expect closes cooperative_suspended at leg 0
        expect neighbour committed
        ",
    );
    world.amend(ALL, Change::Reinstate { cooperative: ONE });
    world.play("send again 0:0=5 -> 1:0=5 \n expect again committed").aftermath();
}

#[test]
fn a_suspension_takes_back_no_yes_and_gives_no_new_one_to_a_home_that_lags() {
    let mut world = chartered();
    world.play(
        "send warm 0:0=1 -> 1:0=1 \n settle \n send voted 0:1=5 1:1=5 -> 0:2=10 \n deliver 0>1",
    );
    world.amend(&[1], Change::Suspend { cooperative: ONE }).play(
        "
        send relied 0:0=5 -> 1:0=5
        send drawn 0:3=5 1:3=5 -> 0:4=10
        preview drawn
        expect 1:3 has 100
        sign asked 0:5=5 -> 1:5=5
        insist asked
        submit asked
        deliver 0>1
        ",
    );
    world.catch_up(&[0, 2]).play(
        "
        settle
        expect voted committed
        expect 1:0 has 106
        expect drawn cooperative_suspended at leg 1
        expect asked cooperative_suspended at leg 1
        ",
    );
    world.aftermath();
}

#[test]
fn a_replaced_key_signs_nothing_more_even_if_it_signed_beforehand() {
    let mut world = chartered();
    world.play("sign own 1:0=5 -> 1:1=5 \n send drawn 0:0=5 1:0=5 -> 0:1=10");
    let [new, recovery] = [30, 31].map(|number| key(number).public());
    world.amend(ALL, Change::Keys { cooperative: ONE, key: new, recovery });
    let own = world.named["own"].clone();
    assert!(world.try_block(ShardId(1), &[own], &[]).is_err());
    world.play("settle \n expect 1:0 has 100");
    world.keys.cooperatives[1] = key(30);
    world.play("send new 1:0=5 -> 1:1=5 \n expect new committed").aftermath();
}

#[test]
fn an_admitted_cooperative_opens_accounts_is_paid_and_pays() {
    let mut world = chartered();
    world.play("send early 0:0=5 -> 6:0=5 \n send drawn 0:1=5 4:0=5 -> 0:2=10 \n deliver 0>1");
    world.admit(ALL).play(
        "
        expect early unknown_account at leg 1
        expect 6:0 has 0 unknown
        send opens open 6:0
        restart 0 1
        send paid 0:0=50 -> 6:0=50
        settle
        send pays 6:0=10 -> 2:0=10
        send shares 0:0=5 6:0=5 -> 1:0=10
        settle
        send quick 0:0=1 -> 6:0=1
        expect quick committed
        settle
        expect 6:0 has 36
        ",
    );
    world.aftermath();
}

#[test]
fn a_shard_that_lags_pledges_nothing_for_a_transfer_to_a_cooperative_that_it_lacks() {
    let mut world = chartered();
    world.admit(&[0, 1]).play("send opens open 6:0 \n send a 0:0=5 2:0=5 -> 6:0=10 \n preview a");
    world.catch_up(&[2]).play("settle \n expect a committed").aftermath();
}

impl World {
    /// Cooperative 1's change to this key, by its first recovery key.
    fn rekey_to(&self, new: u64, date_s: u64) -> Rekey {
        Rekey::sign(&self.network.at_genesis(), ONE, key(new).public(), date_s * 1_000, &key(11))
            .unwrap()
    }

    fn try_rekey(&mut self, rekey: &Rekey) -> Result<(), RekeyError> {
        self.try_step(1, Step::Rekey(rekey.clone().into())).map_err(|error| match error {
            InvalidInputs::Amendment(AmendmentError::Rekey(error)) => error,
            other => panic!("{other}"),
        })
    }
}

#[test]
fn attack_a4_nothing_that_a_stolen_key_signed_beforehand_starts_after_a_rekey() {
    let mut world = chartered();
    world.play("sign own 1:0=5 -> 1:1=5 \n send drawn 0:0=5 1:0=5 -> 0:1=10");
    let rekey = world.rekey_to(30, 1);
    world.try_rekey(&rekey).unwrap();
    world.play("restart 1");
    let own = [world.named["own"].clone()];
    assert!(world.try_block(ShardId(1), &own, &[]).is_err());
    // The thief can name the new key's number too.
    world.network = world.network.with_rekeys([&rekey]).into();
    assert!(world.try_block(ShardId(1), &own, &[]).is_err());
    world.play("settle \n expect 1:0 has 100 \n expect drawn not_signed at leg 1");
    world.keys.cooperatives[1] = key(30);
    world.play("send new 1:0=5 -> 1:1=5 \n send shared 0:0=5 1:0=5 -> 0:1=10 \n settle");
    world.play("expect new committed \n expect shared committed").aftermath();
    assert_eq!(world.next_epochs(), [0; 3]);
}

#[test]
fn attack_a4_a_thief_can_neither_make_a_rekey_nor_bring_an_old_one_back() {
    let mut world = chartered();
    let by_thief =
        Rekey::sign(&world.network, ONE, key(40).public(), 0, &world.keys.cooperatives[1]);
    assert_eq!(by_thief, Err(RekeyError::Unlisted));
    let [first, second, unused] = [1, 2, 3].map(|it| world.rekey_to(30 + it, it));
    for altered in
        [Rekey { key: key(40).public(), ..first.clone() }, Rekey { number: 9, ..first.clone() }]
    {
        assert_eq!(world.try_rekey(&altered), Err(RekeyError::FalseSignature));
        assert!(LiveNetwork::from(world.network.clone()).learn_rekeys(&[altered]).is_err());
    }
    world.try_rekey(&second).unwrap();
    assert_eq!(world.try_rekey(&first), Err(RekeyError::Superseded));
    assert_eq!(world.try_rekey(&second), Err(RekeyError::Superseded));

    // The council overrules them all, even if it leaves the recovery key as it is.
    let [listed, recovery] = [35, 11].map(|number| key(number).public());
    world.amend(ALL, Change::Keys { cooperative: ONE, key: listed, recovery });
    assert_eq!(world.try_rekey(&unused), Err(RekeyError::Unlisted));
    assert_eq!(world.ledgers[1].settled().next_network().signing_key(ONE), Some((0, &listed)));
}

#[test]
fn a_recovery_key_replaces_only_so_many_keys() {
    let (mut world, most) = (chartered(), Rekey::MAX_PER_RECOVERY_KEY as u64);
    (1..=most).for_each(|it| world.try_rekey(&world.rekey_to(30 + it, it)).unwrap());
    assert_eq!(world.try_rekey(&world.rekey_to(99, 99)), Err(RekeyError::TooMany));
}

#[test]
fn a_manifest_keeps_rekeys_and_a_ledger_goes_only_by_those_of_its_blocks() {
    let world = chartered();
    let rekey = world.rekey_to(30, 1);
    let text = world.network.with_rekeys([&rekey]).to_toml();
    let told = Arc::new(Network::from_toml(&text).unwrap());
    assert_eq!(told.rekey_of(ONE), Some(&rekey));
    let forged = text.replace(&rekey.key.to_string(), &key(40).public().to_string());
    assert!(Network::from_toml(&forged).is_err());
    let ledger = Ledger::genesis(told, ShardId(1), None).unwrap();
    assert_eq!(ledger.settled().next_network().rekey_of(ONE), None);
}

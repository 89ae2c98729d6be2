//! Copying a cooperative to another shard while it goes on paying, and installing it there.

use rand::{Rng, RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::{Admission, Ledger, audit::reconcile};
use tallyport_protocol::{
    AccountId, Action, Amount, Batch, Change, CooperativeId, Leg, Limits, Manifest, Message,
    Opening, Rekey, RequestKey, ShardId, SignedRequest, Step, Transfer,
};

use crate::harness::{
    World,
    council::{chartered, chartered_in, key, with_charter},
};

const ONE: CooperativeId = CooperativeId(1);

/// Cooperatives of this many accounts, and blocks and streams so small that a copy takes many.
fn narrow(accounts: u32, edit: impl FnOnce(&mut Manifest)) -> World {
    World::with(|manifest| {
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: accounts, balance: Amount(100) };
        manifest.rules.member_limit = 1 << 16;
        (manifest.rules.block_weight, manifest.rules.stream_weight) =
            (Batch::MAX_WEIGHT, 2 * Batch::MAX_WEIGHT);
        edit(manifest);
        with_charter(manifest, Limits { accounts: 60_000, records: 1_000, issued: Amount(1_000) });
    })
}

impl World {
    fn is_copied(&self, shard: usize) -> bool {
        let progress = self.ledgers[shard].copy_progress(ONE).unwrap();
        assert!(!progress.differs, "the shadow differs from its source");
        progress.is_complete
    }

    /// Lets the copy of cooperative 1 from shard 1 to shard 2 run to its end.
    fn complete_copy(&mut self) -> &mut Self {
        for _ in 0..1_000 {
            if self.is_copied(1) && self.play("settle").is_copied(2) {
                return self;
            }
            self.play("block 1 \n deliver 1>2 2>1");
        }
        panic!("the copy never ends");
    }

    fn admission(&self, key: RequestKey) -> Option<Admission> {
        self.ledgers[self.home(key).index()].settled().admission(key, self.now_ms)
    }
}

#[test]
fn all_that_a_cooperative_has_moves_with_it_and_comes_back() {
    let mut world = chartered();
    world.play(
        "
        send paid 0:0=30 -> 1:0=30
        send - open 1:77
        send - freeze 1:9
        send r reserve 60 1:1=40 -> 0:1=40
        send lapses reserve 60 1:2=10 -> 0:1=10
        sign rent 1:3=5 -> 2:3=5
        once rent may
        submit rent
        settle
        return back paid 1:0=20
        submit back
        settle
        ",
    );
    for (to, round) in [(2, 1), (0, 2), (1, 3)] {
        world.copy(1, to).finish_move(1).play(&format!(
            "
            restart 0 1 2
            submit rent
            sign again{round} 1:3=5 -> 2:3=5
            once again{round} may
            submit again{round}
            expect again{round} void: held by rent
            return more paid 1:0=11
            submit more
            expect more not_returnable at leg 0
            send in 0:4=1 -> 1:77=1
            send out 1:4=1 -> 5:4=1
            settle
            expect 1:77 has {round}
            expect 1:9 has 100 frozen
            expect 1:1 has 100 held 40
            "
        ));
        assert_eq!(world.home(world.named["rent"].request.key), ShardId(to));
    }
    world.play("send a accept r 1:1=15 -> 0:1=15 \n settle \n expect 1:1 has 85");
    world.play("run 100000 1 \n block 1 1 1 \n expect 1:2 has 100").aftermath();
}

#[test]
fn a_shadow_proves_nothing_admits_nothing_and_counts_in_no_audit_until_it_is_installed() {
    let (mut world, account) = (chartered(), AccountId::new(1, 0));
    world.copy(1, 2).complete_copy().play("sign a 1:0=1 -> 1:1=1");
    assert_eq!(world.audit().accounts, 60);
    world.commit_move(1).follow_move(1).play("submit a \n expect a undecided \n restart 1 2");
    let totals = world.audit();
    assert_eq!((totals.accounts, totals.in_flight), (50, 1_000));
    assert_eq!(world.admission(world.named["a"].request.key), None);
    for shard in [1, 2].map(ShardId) {
        assert!(
            world.ledgers[shard.index()].prove(account, &world.tip(shard).certificate).is_none()
        );
    }
    world.play("deliver 1>2 \n submit a \n expect a committed").aftermath();
}

#[test]
fn the_audit_balances_when_a_cooperative_has_issued_and_its_shards_are_read_at_any_heights() {
    let mut world = chartered();
    world.amend(&[0, 1, 2], Change::Agent { key: key(30).public() });
    let issue = Transfer::issue(Leg { account: AccountId::new(1, 7), amount: Amount(500) });
    let request = world.request(Action::Transfer(issue));
    let signatures = vec![key(30).sign(&request.digest(&world.network))];
    world.submit(&[SignedRequest::new(request, signatures)]);
    world.play("send - 0:0=30 -> 1:0=30 \n settle").copy(1, 2).complete_copy();
    let before = world.ledgers.clone();
    world.finish_move(1);
    for (source, destination) in [(&before, &world.ledgers), (&world.ledgers, &before)] {
        let positions =
            [&world.ledgers[0], &source[1], &destination[2]].map(|it| it.position().unwrap());
        reconcile(&world.network, &positions).unwrap();
    }
    assert_eq!(world.audit().positions[2].issued, 500);
}

#[test]
fn a_source_cannot_go_on_from_a_state_before_a_move_that_is_in_force() {
    let mut world = chartered();
    let before = world.copy(1, 2).complete_copy().ledgers.clone();
    let committed = world.commit_move(1).ledgers[1].clone();
    let lacks = |ledger: &Ledger| ledger.predates_move(&world.network);
    assert_eq!(
        [&before[1], &committed, &before[0], &before[2]].map(lacks),
        [Some(ONE), None, None, None]
    );
}

#[test]
fn a_replaced_key_does_not_work_again_on_a_shard_that_had_not_heard_of_that() {
    let mut world = chartered();
    let rekey = Rekey::sign(&world.network, ONE, key(40).public(), world.now_ms, &key(11)).unwrap();
    world.try_step(1, Step::Rekey(rekey.into())).unwrap();
    world.copy(1, 2).finish_move(1).play("restart 2");
    let stolen = world.signed("1:0=100 -> 0:0=100");
    assert!(world.try_block(ShardId(2), &[stolen], &[]).is_err());
    assert_eq!(world.ledgers[2].network().signing_key(ONE).unwrap().1, &key(40).public());
}

#[test]
fn a_copy_that_is_called_off_leaves_nothing_and_the_next_begins_afresh() {
    let mut world = narrow(2_000, |_| ());
    let empty_bytes = world.ledgers[2].snapshot().len();
    world.copy(1, 2).play("deliver 1>2").copy(1, 1).play("settle \n restart 2");
    assert!(world.ledgers.iter().all(|it| it.copy_progress(ONE).is_none()));
    assert!(world.ledgers[2].snapshot().len() < empty_bytes + 2_000);
    world.play("send - 1:0=5 -> 0:0=5").copy(1, 0).play("block 1").copy(1, 2).complete_copy();
    world.finish_move(1).play("expect 1:0 has 95").aftermath();
}

#[test]
fn a_destination_that_takes_nothing_never_slows_the_cooperative_and_is_sent_all_again() {
    let mut world = narrow(2_000, |_| ());
    world.play("send r reserve 60 1:1=40 -> 4:1=40").copy(1, 2).complete_copy();
    let credits = String::from_iter((100..1_000).map(|it| format!(" 1:{it}=1")));
    let debits = String::from_iter((1_000..1_100).map(|it| format!(" 1:{it}=9")));
    for _ in 0..11 {
        world.play(&format!("send wide{debits} ->{credits} \n expect wide committed"));
    }
    assert!(!world.is_copied(1));
    assert!(world.said(1, 2).iter().map(Message::weight).sum::<u32>() < 3 * Batch::MAX_WEIGHT);
    world.play("send a accept r 1:1=15 -> 4:1=15").complete_copy().finish_move(1).aftermath();
}

/// Cooperatives of 50,000 accounts, with the default blocks and streams.
fn large(format: u32) -> World {
    narrow(50_000, |it| {
        (it.rules.block_weight, it.rules.stream_weight) = (32_768, 100_000);
        *it = it.clone().in_format(format);
    })
}

#[test]
fn a_copy_that_is_not_acknowledged_puts_little_ahead_of_transfers() {
    let mut world = large(4);
    world.copy(1, 2).play("block 1 1 1 1 1");
    assert!(world.said(1, 2).iter().map(Message::weight).sum::<u32>() < 200);
}

#[test]
fn one_that_is_acknowledged_at_once_soon_fills_its_blocks() {
    let mut world = large(4);
    world.copy(1, 2);
    let rounds = (0..100).position(|_| world.play("deliver 1>2 2>1").is_copied(2));
    assert!(rounds.is_some_and(|it| it < 15), "{rounds:?}");
}

#[test]
fn a_cooperative_that_uses_more_ids_than_a_round_carries_is_copied_all_the_same() {
    let mut world = narrow(1_000, |_| ());
    let pay = |world: &mut World| {
        let payments = (0..600).map(|it| world.signed(&format!("1:{it}=1 -> 1:{}=1", it + 1)));
        let payments = Vec::from_iter(payments);
        world.submit(&payments);
    };
    pay(&mut world);
    world.copy(1, 2);
    // Every round is later than the one before, so none grows far.
    let rounds = (0..12).position(|round| {
        (0..2).for_each(|_| pay(&mut world));
        world.play(&format!("wait {} \n deliver 1>2 2>1", 100 * round)).is_copied(1)
    });
    assert!(rounds.is_some());
}

#[test]
fn in_format_3_a_cooperative_of_50_000_accounts_is_copied_in_a_few_blocks() {
    let mut world = large(3);
    let first = world.copy(1, 2).tip(ShardId(1)).header.height;
    while !world.is_copied(1) {
        world.play("block 1");
    }
    assert_eq!(world.tip(ShardId(1)).header.height - first, 5);
    assert!(world.play("deliver 1>2").is_copied(2));
}

#[test]
fn a_stream_that_is_far_narrower_than_a_block_still_carries_a_copy() {
    let mut world =
        narrow(20_000, |it| (it.rules.block_weight, it.rules.stream_weight) = (32_768, 40));
    world.copy(1, 2).play("block 1 1 1 1").complete_copy().finish_move(1);
}

#[test]
fn a_copy_or_a_move_that_breaks_a_rule_changes_nothing() {
    let (copy, shift) = (
        |cooperative, to| Change::Copy { cooperative: CooperativeId(cooperative), to: ShardId(to) },
        |cooperative| Change::Move { cooperative: CooperativeId(cooperative) },
    );
    let flaw = |world: &World, changes: &[Change]| world.network.changed(changes).unwrap_err();
    assert!(
        flaw(&chartered_in(2), &[Change::Format { format: 3 }, copy(1, 2)]).contains("format 3")
    );
    let mut world = chartered();
    world.copy(1, 2).copy(0, 2).copy(4, 0);
    let limits = Limits { accounts: Limits::SHARD_ROOM - 60, records: 0, issued: Amount(0) };
    for (changes, words) in [
        (vec![copy(1, 3)], "there is no replica"),
        (vec![copy(6, 0)], "there is no cooperative"),
        (vec![shift(2)], "an earlier amendment must copy"),
        (vec![shift(1), shift(1)], "an earlier amendment must copy"),
        (vec![copy(2, 0), shift(2)], "can do nothing else"),
        (vec![shift(1), shift(0)], "all from one shard"),
        (vec![Change::Limits { cooperative: ONE, limits }], "shard 2's limits"),
    ] {
        assert!(flaw(&world, &changes).contains(words), "{changes:?}");
    }
    let moved = world.network.changed(&[shift(1), shift(4)]).unwrap();
    let numbers = |list: &[CooperativeId]| Vec::from_iter(list.iter().map(|it| it.0));
    assert_eq!(numbers(moved.slots(ShardId(2))), [2, 5, 1, 0]);
    assert_eq!(numbers(moved.residents(ShardId(2))), [1, 2, 5]);
}

/// A request of cooperative 1's, as a script has it.
fn any_request(rng: &mut impl Rng, number: usize) -> String {
    let [own, other] = [(); 2].map(|()| rng.random_range(0..1_500));
    match rng.random_range(0..8) {
        0 => format!("send n{number} open 1:{}", rng.random_range(2_000..1_u64 << 40)),
        1 => {
            format!("send n{number} reserve {} 1:{own}=1 -> 4:{other}=1", rng.random_range(1..200))
        }
        2 => format!(
            "sign n{number} 1:{own}=1 -> 4:{other}=1 \n once n{number} k{own} for 90000 \n submit n{number}"
        ),
        3 => format!("send n{number} 1:{own}=1 0:{other}=1 -> 2:{other}=2"),
        4 => {
            format!("send - 0:{own}=1 1:{other}=1 -> 2:{other}=2 \n send n{number} 1:0=1 -> 4:0=1")
        }
        _ => format!("send n{number} 1:{own}=1 -> {}:{other}=1", [0, 2, 4].choose(rng).unwrap()),
    }
}

/// Few ids are remembered and few leave traces, so that all three ways of refusing one are in use.
#[test]
fn whatever_happens_during_a_copy_the_destination_has_the_last_state_and_refuses_every_used_id() {
    for seed in 0..4 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut world = narrow(1_500, |it| {
            (it.rules.remembered_ids, it.rules.id_limit) = (2, 2 * 32 + 64 * (1 + seed as u32 % 2));
        });
        for number in 0..300 {
            if number == 220 + 25 * seed as usize {
                world.copy(1, 2);
            }
            world.play(&any_request(rng, number));
            let others = [
                "deliver 1>2",
                "deliver 2>1",
                "deliver 1>0 0>1",
                "restart 1",
                "restart 2",
                "settle \n wait 9000",
            ];
            world.play(others.choose(rng).unwrap());
        }
        let accounts = |ledger: &Ledger| {
            Vec::from_iter(ledger.accounts().filter(|it| it.0.cooperative == ONE))
        };
        world.complete_copy().commit_move(1);
        let last = accounts(&world.ledgers[1]);
        world.follow_move(1).play("deliver 1>2 \n restart 1 2");
        assert!(accounts(&world.ledgers[1]).is_empty() && accounts(&world.ledgers[2]) == last);
        let decided = Vec::from_iter(world.own_decisions(ShardId(1)).map(|it| it.key));
        let used = decided.iter().filter(|it| it.submitter == ONE && !it.name().is_alias());
        assert!(used.clone().count() > 250);
        assert!(used.into_iter().all(|&it| matches!(
            world.admission(it),
            Some(Admission::Used | Admission::Forgotten)
        )));
        world.play("settle \n send new 1:0=1 -> 0:0=1 \n settle \n expect new committed");
        world.play(&"wait 9000 \n block 2 \n".repeat(30)).aftermath();
    }
}

#[test]
fn ids_of_a_wrong_date_are_sent_once_though_they_go_round_their_queue() {
    let mut world = narrow(10, |it| it.rules.remembered_ids = 1);
    world.play("wait 3600000 \n send a 1:0=1 -> 1:1=1 \n send b 1:0=1 -> 1:1=1 \n rewind 3600000");
    world.copy(1, 2).play("deliver 1>2 2>1 \n block 1 1");
    assert_eq!(world.said(1, 2), []);
    world.play("wait 3600000").finish_move(1);
    for name in ["a", "b"] {
        assert_eq!(world.admission(world.named[name].request.key), Some(Admission::Used));
    }
}

#[test]
fn an_id_that_is_forgotten_before_the_cursor_reaches_it_is_sent_all_the_same() {
    let mut world = narrow(10, |it| it.rules.remembered_ids = 2);
    let late = [(); 10].map(|()| world.signed("1:0=1 -> 1:1=1"));
    world.copy(1, 2).complete_copy().play("wait 70000 \n block 1").submit(&late);
    let admissions = |world: &World| {
        late.iter().map(|it| world.admission(it.request.key).unwrap()).collect::<Vec<_>>()
    };
    assert_eq!(admissions(&world)[..8], [Admission::Forgotten; 8]);
    assert!(!admissions(world.play("settle").finish_move(1)).contains(&Admission::Fresh));
}

#[test]
fn no_height_that_a_replica_claims_overflows_that_of_a_cooperative_which_has_moved() {
    let mut world = chartered();
    let network = &world.copy(1, 2).finish_move(1).network;
    assert_eq!(network.height_in(ONE, network.epoch(), u64::MAX), u64::MAX);
}

#[test]
fn a_block_copies_the_same_on_top_of_drafts_as_on_top_of_final_blocks() {
    assert!(copy_on_drafts(3).is_copied(2));
    assert!(copy_on_drafts(4).ledgers[2].copy_progress(ONE).unwrap().copied_accounts > 0);
}

/// Compares each block with its draft. In format 4 the copy waits after its first round.
fn copy_on_drafts(format: u32) -> World {
    let mut world = narrow(1_500, |it| *it = it.clone().in_format(format));
    world.copy(1, 2);
    let (mut settled, mut drafts) = (world.clone(), Vec::new());
    for number in 0..6 {
        let texts =
            [format!("open 1:{}", 5_000 + 2 * number), format!("1:{}=1 -> 1:1499=1", 250 * number)];
        let requests = texts.map(|it| world.signed(&it));
        drafts.push(world.draft(ShardId(1), &Vec::from_iter(&drafts), &requests, &[]).unwrap());
        settled.block(ShardId(1), &requests, &[]);
        assert_eq!(drafts[number].header(), &settled.tip(ShardId(1)).header);
    }
    let mut drafts = Vec::new();
    let (start, whole) = (settled.clone(), settled.slice(ShardId(1), ShardId(2)));
    for next in whole.delivery.first..whole.delivery.end() {
        let weight = whole.delivery.batches[(next - whole.delivery.first) as usize].weight();
        let slices = [whole.trimmed(next, weight).unwrap()];
        drafts.push(start.draft(ShardId(2), &Vec::from_iter(&drafts), &[], &slices).unwrap());
        settled.block(ShardId(2), &[], &slices);
        assert_eq!(drafts.last().unwrap().header(), &settled.tip(ShardId(2)).header);
    }
    assert!(drafts.len() > 3);
    settled
}

//! Once-keys: the steps by which home takes a request, the sweep, and the limits.
//!
//! In these scripts `once a wages line 3 for 5000` gives the request `a` a key. Every key is cooperative 0's, unless it says otherwise.

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Change, CooperativeId, InvalidInputs, Malformed, Once, OnceKey, OnceName, OnceRange,
    OnceRecord, OnceState, OnceTable, Outcome, Reason, ShardId, SignedRequest, Void,
};

use crate::{
    amendments::{chartered, chartered_in},
    harness::{World, action, play},
};

pub const OWN: CooperativeId = CooperativeId(0);
pub const HOME: ShardId = ShardId(0);
const ALL: &[u16] = &[0, 1, 2];

pub fn name(text: &str) -> OnceName {
    OnceName::of(&text)
}

impl World {
    /// What a client would learn of a range from the first page of its proof.
    pub fn proved(&self, range: OnceRange) -> Vec<(OnceKey, OnceRecord)> {
        let shard = self.network.shard_of(range.cooperative).unwrap();
        let proof =
            self.ledgers[shard.index()].prove_once_keys(range, &self.tip(shard).certificate);
        proof.unwrap().check(&self.network, range).unwrap().records
    }

    /// The same, for line 0 of a name of payments.
    pub fn record(&self, text: &str) -> Option<OnceRecord> {
        let (key, table) = (name(text).line(0), OnceTable::Payments);
        self.proved(OnceRange { cooperative: OWN, table, first: key, last: key })
            .pop()
            .map(|it| it.1)
    }

    /// Cancellations that take these lines of a name.
    pub fn openings(
        &mut self,
        once: Once,
        lines: impl IntoIterator<Item = u64>,
    ) -> Vec<SignedRequest> {
        let mut cancellation = |line| {
            let request = self.request(action("0:0=1 -> 0:1=1"));
            request.with_once(Once { line, ..once }).cancellation().into()
        };
        lines.into_iter().map(&mut cancellation).collect()
    }

    /// Lets so many seconds pass at home, a block for each.
    fn pass(&mut self, seconds: u64) -> &mut Self {
        for _ in 0..seconds {
            self.now_ms += 1_000;
            self.block(HOME, &[], &[]);
        }
        self
    }

    fn count(&self, table: OnceTable) -> u64 {
        self.ledgers[0].once_summary(OWN, table).unwrap().count
    }
}

#[test]
fn a_key_pays_once_under_any_ids_and_names_its_holder() {
    let mut world = World::new();
    world.play(
        "sign a 0:0=30 -> 1:0=30 \n once a rent tag 7
        sign b 0:0=30 -> 1:0=30 \n once b rent tag 8
        sign c 0:1=5 -> 0:2=5 \n once c rent
        submit a b
        expect a undecided \n expect b void: held by a",
    );
    assert_eq!(world.record("rent").unwrap().state, OnceState::Undecided);
    world.play("restart 0 \n settle \n expect a committed \n submit c \n expect c void: held by a");
    let OnceRecord { holder, state, tag, .. } = world.record("rent").unwrap();
    assert_eq!((holder, state, tag), (world.named["a"].request.key.id, OnceState::Committed, 7));
    world.play("expect 0:0 has 70 \n expect 0:1 has 100").aftermath();
}

#[test]
fn each_line_table_and_cooperative_has_keys_of_its_own() {
    play(
        "sign a 0:0=1 -> 0:1=1 \n once a rent
        sign b 0:0=1 -> 0:1=1 \n once b rent line 1
        sign c 0:0=1 -> 0:1=1 \n once c rent of payrolls
        sign d 3:0=1 -> 0:1=1 \n once d rent
        submit a b c d
        expect 0:1 has 104",
    );
}

#[test]
fn an_abort_holds_its_key_until_a_request_comes_after_it() {
    play(
        "sign a 0:0=500 -> 0:1=500 \n once a rent \n submit a
        expect a insufficient_funds at leg 0
        sign b 0:0=5 -> 0:1=5 \n once b rent
        sign c 0:0=5 -> 0:1=5 \n once c rent after b
        sign d 0:0=5 -> 0:1=5 \n once d rent after a for 70000
        sign e 0:0=5 -> 0:1=5 \n once e rent after a
        sign f 0:0=5 -> 0:1=5 \n once f rent after d
        submit b c d e f
        expect b void: held by a
        expect c void: held by a
        expect d committed
        expect e void: held by d
        expect f void: held by d",
    );
}

#[test]
fn an_undecided_holder_is_never_replaced_and_its_abort_is_recorded() {
    play(
        "sign a 0:0=5 -> 1:63=5 \n once a rent also invoice
        sign b 0:0=5 -> 0:1=5 \n once b rent after a
        sign c 0:0=5 -> 0:1=5 \n once c rent also invoice after a
        submit a b
        expect b void: held by a
        settle
        expect a unknown_account at leg 1
        submit c
        expect c committed",
    );
}

#[test]
fn a_cancellation_and_a_late_request_take_their_keys() {
    play(
        "sign a 0:0=5 -> 0:1=5 \n once a rent \n cancel a \n submit a
        expect a expired at leg 0
        sign b 0:0=5 -> 0:1=5 \n once b rent \n submit b
        expect b void: held by a
        sign c 0:0=5 -> 0:1=5 \n once c tax \n wait 61000 \n submit c
        expect c expired at leg 0
        sign d 0:0=5 -> 0:1=5 \n once d tax \n submit d
        expect d void: held by c",
    );
}

#[test]
fn a_losing_attempt_is_void_and_never_aborted_whatever_else_is_wrong_with_it() {
    play(
        "sign a 0:0=100 -> 0:1=100 \n once a rent
        sign poor 0:0=100 -> 0:1=100 \n once poor rent
        sign late 0:0=1 -> 0:1=1 \n once late rent \n cancel late
        submit a poor late
        expect poor void: held by a
        expect late void: held by a",
    );
}

#[test]
fn a_new_opening_voids_the_lines_of_the_one_before() {
    play(
        "sign first 0:0=1 -> 0:1=1 \n once first wages \n cancel first
        sign second 0:0=1 -> 0:1=1 \n once second wages after first \n cancel second
        sign early 0:0=2 -> 0:1=2 \n once early wages line 1 under first
        sign paid 0:0=4 -> 0:1=4 \n once paid wages line 1 under first
        sign delayed 0:0=8 -> 0:1=8 \n once delayed wages line 2 under first
        sign corrected 0:0=16 -> 0:1=16 \n once corrected wages line 2 under second
        submit early first paid second delayed corrected
        expect early void: superseded
        expect delayed void: superseded
        expect 0:1 has 120",
    );
}

#[test]
fn a_void_request_leaves_its_free_key_as_an_alias_of_the_real_holder() {
    let mut world = World::new();
    world.play(
        "sign a 0:0=5 -> 0:1=5 \n once a tx1 also uetr1 tag 7
        sign b 0:0=5 -> 0:1=5 \n once b tx2 also uetr1 tag 8
        sign c 0:0=5 -> 0:1=5 \n once c tx2 also uetr2
        sign d 0:0=5 -> 0:1=5 \n once d tx3 also uetr2 after a
        sign e 0:0=5 -> 0:1=5 \n once e tx2 line 1 under a
        submit a b c d e
        expect b void: held by a
        expect c void: held by a
        expect d void: held by a
        expect e void: superseded",
    );
    assert_eq!(world.record("tx3").map(|it| (it.state, it.tag)), Some((OnceState::Alias, 7)));
    world.aftermath();
}

#[test]
fn until_must_be_ahead_of_the_date_and_by_at_most_400_days() {
    let most = Once::MAX_AHEAD_MS;
    let mut world = World::new();
    world.play(&format!(
        "wait 1000
        sign a 0:0=1 -> 0:1=1 \n once a a for 0
        sign b 0:0=1 -> 0:1=1 \n once b b for 1
        sign c 0:0=1 -> 0:1=1 \n once c c for {most}
        sign d 0:0=1 -> 0:1=1 \n once d d for {}
        submit a b c d
        expect a void: too_old \n expect b committed \n expect c committed \n expect d void: too_far",
        most + 1
    ));
    assert_eq!([world.record("a"), world.record("d")], [None; 2]);
}

#[test]
fn an_until_that_no_record_could_keep_is_too_far() {
    let mut world = World::new();
    world.now_ms = OnceRecord::LAST_MS - 100_000;
    world.play(
        "sign a 0:0=1 -> 0:1=1 \n once a a for 100000
        sign b 0:0=1 -> 0:1=1 \n once b b for 100001
        submit a b
        expect a committed \n expect b void: too_far",
    );
    assert_eq!(world.record("a").unwrap().kept_until_ms, OnceRecord::LAST_MS);
}

#[test]
fn a_dropped_key_raises_the_floor_so_a_date_that_steps_back_pays_nothing_again() {
    let mut world = World::new();
    world.play(
        "sign a 0:0=5 -> 0:1=5 \n once a rent for 20000
        sign b 0:0=5 -> 0:1=5 \n once b rent for 20000
        sign c 0:0=5 -> 0:1=5 \n once c rent for 20001
        submit a",
    );
    let until_ms = world.record("rent").unwrap().until_ms;
    assert!(world.pass(19).record("rent").is_some());
    assert!(world.pass(5).record("rent").is_none());
    world.play(
        "restart 0 \n rewind 20000 \n submit b c \n expect b void: too_old \n expect c committed",
    );
    assert_eq!(world.ledgers[0].once_summary(OWN, OnceTable::Payments).unwrap().floor_ms, until_ms);
    assert_eq!(world.ledgers[0].once_summary(OWN, OnceTable::Payrolls).unwrap().floor_ms, 0);
}

#[test]
fn a_date_that_leaps_ahead_drops_no_key_early() {
    let mut world = World::new();
    world.play("sign a 0:0=5 -> 0:1=5 \n once a rent for 60000 \n submit a \n wait 900000000");
    assert!(world.pass(40).record("rent").is_some());
    assert!(world.pass(25).record("rent").is_none());
}

#[test]
fn a_date_that_is_ahead_when_a_key_is_taken_does_not_shorten_its_life() {
    let mut world = World::new();
    world.play("sign a 0:0=5 -> 0:1=5 \n once a rent for 50000 \n wait 45000 \n submit a");
    assert!(world.pass(45).record("rent").is_some());
    assert!(world.pass(10).record("rent").is_none());
}

#[test]
fn a_date_that_is_behind_keeps_a_key_until_it_has_passed() {
    let mut world = World::new();
    world.play("sign a 0:0=5 -> 0:1=5 \n once a rent for 10000 \n submit a \n rewind 30000");
    assert!(world.pass(39).record("rent").is_some());
    assert!(world.pass(2).record("rent").is_none());
}

#[test]
fn a_key_is_remembered_from_its_last_attempt() {
    let mut world = World::new();
    world.play("sign a 0:0=5 -> 0:1=5 \n once a rent for 20000 \n submit a");
    let first = world.record("rent").unwrap();
    world.pass(15).play(
        "sign b 0:0=5 -> 0:1=5 \n once b rent for 20000
        sign shorter 0:0=5 -> 0:1=5 \n once shorter rent for 1000
        sign delayed 0:0=5 -> 0:1=5 \n once delayed rent for 20000
        submit b shorter",
    );
    let kept = world.pass(19).record("rent").unwrap();
    assert_eq!((kept.until_ms, kept.kept_until_ms), (first.until_ms, first.until_ms + 15_000));
    assert!(world.pass(5).record("rent").is_none());
    world.play("rewind 20000 \n submit delayed \n expect delayed void: too_old");
}

#[test]
fn an_undecided_key_outlasts_its_time() {
    let mut world = World::new();
    world.play("sign a 0:0=5 -> 1:0=5 \n once a rent for 1 \n submit a");
    assert_eq!(world.pass(4).record("rent").unwrap().state, OnceState::Undecided);
    world.play("settle \n expect a committed");
    assert!(world.pass(1).record("rent").is_none());
}

#[test]
fn a_block_drops_at_most_128_records_and_the_sweep_reaches_all() {
    let mut world = World::new();
    let once = |table, life_ms| Once::new(table, name("wages"), 0, world.now_ms + life_ms);
    let (brief, lasting) = (once(OnceTable::Payrolls, 1_000), once(OnceTable::Payments, 900_000));
    let requests = [world.openings(lasting, 0..300), world.openings(brief, 0..700)].concat();
    world.submit(&requests);
    let counts = Vec::from_iter((0..60).map(|_| world.pass(1).count(OnceTable::Payrolls)));
    assert!(counts.windows(2).all(|pair| pair[0] - pair[1] <= 128), "{counts:?}");
    assert_eq!((counts[0], counts[59], world.count(OnceTable::Payments)), (700, 0, 300));
}

#[test]
fn a_full_table_evicts_nothing_still_answers_and_stops_no_wages() {
    let mut world = chartered();
    let limit = |keys| Change::KeyLimit { cooperative: OWN, table: OnceTable::Payments, keys };
    assert_eq!(OnceTable::ALL.map(|it| world.network.key_limit(OWN, it)), [7_500_000, 3_750_000]);
    world.amend(ALL, limit(3)).play(
        "sign a 0:0=1 -> 0:1=1 \n once a a
        sign b 0:0=500 -> 0:1=500 \n once b b
        sign pair 0:0=1 -> 0:1=1 \n once pair x also y
        sign c 0:0=1 -> 0:1=1 \n once c c
        sign d 0:0=1 -> 0:1=1 \n once d d
        sign again 0:0=1 -> 0:1=1 \n once again a
        sign half 0:0=1 -> 0:1=1 \n once half z also a
        sign retry 0:0=1 -> 0:1=1 \n once retry b after b
        sign wage 0:0=1 -> 0:1=1 \n once wage wages of payrolls
        sign neighbour 3:0=1 -> 0:1=1 \n once neighbour d
        submit a b pair c d again half retry wage neighbour
        expect pair void: full \n expect c committed \n expect d void: full
        expect again void: held by a \n expect half void: full \n expect retry committed
        expect wage committed \n expect neighbour committed",
    );
    assert_eq!(world.amend(ALL, limit(1)).count(OnceTable::Payments), 3);
    world
        .amend(ALL, limit(4))
        .play("sign d 0:0=1 -> 0:1=1 \n once d d \n submit d \n expect d committed");
    world.aftermath();
}

#[test]
fn a_co_payers_pledge_for_a_void_request_is_released() {
    play(
        "sign a 0:0=5 1:0=5 -> 2:0=10 \n once a rent
        sign b 0:0=5 1:0=5 -> 2:0=10 \n once b rent
        block 1 \n deliver 0>1 \n preview a \n preview b
        expect 1:0 has 100 held 10
        submit a b \n settle
        expect b void: held by a \n expect 1:0 has 95",
    );
}

#[test]
fn a_reservation_its_acceptance_and_a_return_each_happen_once() {
    play(
        "sign r reserve 60 0:0=30 -> 1:0=30 \n once r order
        sign r2 reserve 60 0:0=30 -> 1:0=30 \n once r2 order
        submit r r2 \n settle
        expect 0:0 has 100 held 30
        sign a accept r 0:0=20 -> 1:0=20 \n once a capture
        sign a2 accept r 0:0=20 -> 1:0=20 \n once a2 capture
        submit a \n settle \n submit a2
        expect a2 void: held by a
        return b a 1:0=5 \n once b refund
        return b2 a 1:0=5 \n once b2 refund
        submit b b2 \n settle
        expect b2 void: held by b \n expect 0:0 has 85",
    );
}

#[test]
fn rival_drafts_each_have_a_holder_of_their_own() {
    let mut world = World::new();
    world.play(
        "sign a 0:0=5 -> 0:1=5 \n once a rent \n sign b 0:0=5 -> 0:1=5 \n once b rent
        sign c 0:0=5 -> 0:1=5 \n once c rent",
    );
    let draft = |ancestors: &[&_], name: &str| {
        world.draft(HOME, ancestors, std::slice::from_ref(&world.named[name]), &[]).unwrap()
    };
    let (_lost, kept) = (draft(&[], "a"), draft(&[], "b"));
    let child = draft(&[&kept], "c");
    assert_eq!(world.record("rent"), None);
    world.finalize(kept);
    world.finalize(child);
    world.play("expect b committed \n expect c void: held by b");
}

#[test]
fn no_snapshot_restores_with_another_record_or_floor() {
    let mut world = World::new();
    world.play("sign a 0:0=500 -> 0:1=500 \n once a rent \n submit a");
    assert_eq!(world.record("rent").unwrap().state, OnceState::Aborted(Reason::InsufficientFunds));
    let (header, mut snapshot) = (world.ledgers[0].header(), world.ledgers[0].snapshot());
    let start = snapshot.windows(16).position(|it| it == name("rent").0).unwrap();
    for place in start - 4..snapshot.len() {
        snapshot[place] ^= 1;
        assert!(
            Ledger::restore(world.network.clone(), header.clone(), &snapshot).is_err(),
            "{place}"
        );
        snapshot[place] ^= 1;
    }
}

#[test]
fn no_block_of_format_2_has_a_once_key() {
    let mut world = chartered_in(2);
    world.play("sign a 0:0=5 1:0=5 -> 2:0=10 \n once a rent");
    let signed = world.named["a"].clone();
    let refusal = Err(InvalidInputs::Malformed(Malformed::OnceKeysOff));
    assert_eq!(world.try_block(HOME, std::slice::from_ref(&signed), &[]), refusal);
    assert_eq!(world.preview(ShardId(1), vec![signed.clone()]), refusal);
    world.amend(ALL, Change::Format { format: 3 }).play(
        "submit a \n settle \n expect a committed
        sign b 0:0=5 -> 0:1=5 \n once b rent \n submit b",
    );
    let holder = signed.request.key.id;
    let outcome = world.outcome(world.named["b"].request.key);
    assert_eq!(outcome, Some(Outcome::Void(Void::Held { holder })));
}

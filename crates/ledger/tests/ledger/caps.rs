//! Caps, positions and the settlement agent's orders. Cooperatives 0 and 3 share shard 0.

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Action, AmendmentError, Amount, Cap, Change, CooperativeId, Inheritance,
    Instruction, Leg, MAX_EXACT, NetPosition, Network, OpeningBalances, Order, ShardId,
    SignedRequest, Step, Transfer,
};

use crate::harness::{
    World,
    council::{chartered_in, key},
};

const AGENT: u64 = 50;
const ALL: &[u16] = &[0, 1, 2];

/// A world of this format that has a settlement agent.
pub fn with_agent(format: u32) -> World {
    let mut world = chartered_in(format);
    world.amend(ALL, Change::Agent { key: key(AGENT).public() });
    world
}

/// Cooperative 0 has a net debit cap of 50.
fn capped() -> World {
    let mut world = with_agent(3);
    world.cap(0, Cap::NetDebitCap, 50);
    world
}

impl World {
    pub fn cap(&mut self, cooperative: u32, cap: Cap, amount: u64) -> &mut Self {
        let cooperative = CooperativeId(cooperative);
        self.amend(ALL, Change::Cap { cooperative, cap, amount: Amount(amount) })
    }

    pub fn agents_order(&self, cooperative: u32, number: u64, instruction: Instruction) -> Order {
        Order::sign(&self.network, CooperativeId(cooperative), number, instruction, &key(AGENT))
    }

    /// Puts an order in a block of every shard.
    fn order(&mut self, cooperative: u32, number: u64, instruction: Instruction) -> &mut Self {
        let step = Step::Order(self.agents_order(cooperative, number, instruction).into());
        ALL.iter().for_each(|&shard| self.try_step(shard, step.clone()).unwrap());
        self
    }

    /// A position, read through its proof.
    fn net_position(&self, cooperative: u32) -> NetPosition {
        let proof = self.entry_count(CooperativeId(cooperative));
        proof.check(&self.network, CooperativeId(cooperative)).unwrap();
        proof.resident.position
    }

    /// Expects what a cooperative has paid, and what it holds for others.
    #[track_caller]
    fn stands_at(&mut self, cooperative: u32, paid: i64, held: u64) -> &mut Self {
        let position = self.net_position(cooperative);
        assert_eq!((position.paid, position.held.0), (paid, held));
        self
    }
}

#[test]
fn racing_debits_and_holds_cannot_pass_the_cap_together() {
    let mut world = capped();
    world.play(
        "
        sign held 0:0=20 -> 1:0=20
        sign near 0:1=20 -> 3:0=20
        sign over 0:2=11 -> 2:0=11
        sign kept reserve 1 0:3=10 -> 3:0=10
        sign full reserve 1 0:4=1 -> 3:0=1
        submit held near over kept full
        restart 0
        expect held undecided
        expect near committed
        expect over over_net_debit_cap at leg 0
        expect kept committed
        expect full over_net_debit_cap at leg 0
        ",
    );
    world.stands_at(0, 20, 30).stands_at(3, -20, 0);
    world.play("settle \n wait 1000 \n block 0 0 0").stands_at(0, 40, 0).stands_at(1, -20, 0);
    world.play("send fits 0:2=10 -> 3:0=10 \n expect fits committed").aftermath();
}

#[test]
fn only_what_leaves_the_cooperative_counts() {
    let mut world = capped();
    world.play(
        "
        send own 0:0=100 -> 0:1=100
        send mixed 0:1=150 -> 0:0=100 3:0=50
        send kept reserve 1 0:2=70 -> 0:3=70
        send even 0:4=9 3:4=9 -> 0:5=9 3:5=9
        expect own committed
        expect mixed committed
        expect kept committed
        expect even committed
        ",
    );
    let leg = Leg { account: AccountId::new(0, 7), amount: Amount(60) };
    for transfer in [Transfer::redemption(leg), Transfer::issue(leg), Transfer::issue(leg)] {
        let request = world.request(Action::Transfer(transfer));
        let signatures = vec![key(AGENT).sign(&request.digest(&world.network))];
        world.submit(&[SignedRequest::new(request, signatures)]);
    }
    world.play("expect 0:7 has 160").stands_at(0, 50, 0).stands_at(3, -50, 0);
}

#[test]
fn a_credit_makes_room_only_once_its_shard_has_applied_it() {
    let mut world = capped();
    world.play(
        "
        send - 1:0=30 -> 0:0=30
        deliver 1>0 0>1
        send early 0:1=51 -> 3:0=51
        expect early over_net_debit_cap at leg 0
        settle
        send late 0:1=80 -> 3:0=80
        expect late committed
        ",
    );
    world.stands_at(0, 50, 0).aftermath();
}

#[test]
fn a_co_payers_own_shard_checks_its_cap_in_a_draw_and_in_a_pledge() {
    let mut world = capped();
    world.play(
        "
        sign a 1:0=1 0:0=30 -> 2:0=31
        sign b 2:1=1 0:1=21 -> 1:1=22
        preview a
        preview b
        expect 0:1 has 100
        submit a
        submit b
        settle
        expect a committed
        expect b over_net_debit_cap at leg 1
        ",
    );
    world.stands_at(0, 30, 0).aftermath();
}

#[test]
fn no_cap_stops_a_credit_a_promise_an_acceptance_or_a_return_and_all_count() {
    let mut world = capped();
    world.play(
        "
        send wages 1:0=40 -> 0:0=40
        send kept reserve 60 0:1=30 -> 1:1=30
        settle
        send promised 2:0=1 0:2=20 -> 1:2=21
        deliver 2>0
        ",
    );
    world.cap(0, Cap::MaxPayment, 0).order(0, 1, Instruction::Settle(-90)).play(
        "
        send refused 0:3=1 -> 3:0=1
        send credit 3:0=5 -> 0:3=5
        send taken accept kept 0:1=25 -> 1:1=25
        return back wages 0:0=40
        submit back
        settle
        expect refused over_max_payment at leg 1
        expect credit committed
        expect promised committed
        expect taken committed
        expect back committed
        ",
    );
    assert_eq!(world.stands_at(0, 40, 0).net_position(0).headroom(), Some(-80));
    world.aftermath();
}

#[test]
fn the_maximum_is_for_each_payee_at_another_cooperative() {
    let mut world = with_agent(3);
    world.cap(0, Cap::MaxPayment, 10).play(
        "
        send payroll 0:0=70 -> 0:1=40 3:0=10 3:1=10 3:2=10
        send large 0:1=21 -> 3:0=10 1:1=11
        send split 0:2=6 0:3=6 -> 3:0=12
        send share 3:3=50 0:4=10 -> 3:4=60
        send larger 1:3=50 0:4=11 -> 1:4=61
        send kept reserve 60 0:5=11 -> 3:0=11
        settle
        expect payroll committed
        expect large over_max_payment at leg 2
        expect split over_max_payment at leg 2
        expect share committed
        expect larger over_max_payment at leg 2
        expect kept over_max_payment at leg 1
        ",
    );
    world
        .cap(0, Cap::MaxPayment, Cap::NONE.0)
        .play("send a 0:1=99 -> 3:0=99 \n expect a committed");
    world.aftermath();
}

#[test]
fn an_abort_for_a_cap_uses_a_once_key_up_as_any_decline_does() {
    let mut world = capped();
    world
        .play("sign a 0:0=51 -> 3:0=51 \n once a rent \n submit a")
        .cap(0, Cap::NetDebitCap, 51)
        .play(
            "
        expect a over_net_debit_cap at leg 0
        sign b 0:0=51 -> 3:0=51
        once b rent
        sign c 0:0=51 -> 3:0=51
        once c rent after a
        submit b c
        expect b void: held by a
        expect c committed
        ",
        );
    assert!(!tallyport_protocol::Reason::OverNetDebitCap.is_transient());
}

#[test]
fn the_agent_lowers_a_cap_at_once_and_never_raises_it_above_the_councils() {
    let (mut world, set) = (capped(), |it| Instruction::Cap(Cap::NetDebitCap, Amount(it)));
    world.order(0, 1, set(5)).play("send a 0:0=6 -> 3:0=6 \n expect a over_net_debit_cap at leg 0");
    assert_eq!(world.cap(0, Cap::NetDebitCap, 60).net_position(0).headroom(), Some(5));
    assert_eq!(world.order(0, 2, set(99)).net_position(0).headroom(), Some(60));
    // Whoever has seen the first order cannot bring it back.
    assert_eq!(world.order(0, 1, set(5)).net_position(0).headroom(), Some(60));
}

#[test]
fn a_settlement_applies_once_and_in_turn() {
    let mut world = capped();
    world.play("send - 0:0=50 -> 3:0=50");
    for (number, amount, headroom) in [
        (2, 7, 0),
        (1, 30, 30),
        (1, 30, 30),
        (1, 9, 30),
        (2, MAX_EXACT.cast_signed(), 30),
        (2, i64::MIN, 30),
        (2, -10, 20),
        (1, 30, 20),
    ] {
        world.order(0, number, Instruction::Settle(amount)).play("restart 0");
        assert_eq!(world.net_position(0).headroom(), Some(headroom), "{number}: {amount}");
    }
    world.play("expect 0:0 has 50").stands_at(3, -50, 0).aftermath();
}

#[test]
fn only_the_present_agents_own_order_is_taken_and_only_in_format_3() {
    let (mut world, mut earlier) = (capped(), with_agent(2));
    let order = world.agents_order(0, 1, Instruction::Settle(5));
    let refuses = |world: &mut World, order: Order| {
        let refusal = Err(AmendmentError::FalseOrder.into());
        assert_eq!(world.try_step(0, Step::Order(order.into())), refusal);
    };
    let own = Order::sign(
        &world.network,
        order.cooperative,
        1,
        order.instruction,
        &world.keys.cooperatives[0],
    );
    let in_format_2 = earlier.agents_order(0, 1, order.instruction);
    refuses(&mut world, own);
    refuses(&mut world, Order { instruction: Instruction::Settle(6), ..order });
    refuses(&mut world, Order { cooperative: CooperativeId(3), ..order });
    refuses(&mut world, Order { number: 2, ..order });
    refuses(&mut world, in_format_2.clone());
    refuses(&mut earlier, in_format_2);
    refuses(world.amend(ALL, Change::Agent { key: key(AGENT + 1).public() }), order);
}

#[test]
fn at_the_switch_a_position_is_what_is_held_and_nothing_that_was_paid() {
    let mut world = with_agent(2);
    world.play(
        "
        send - 0:0=70 -> 1:0=70
        send kept reserve 60 0:1=10 -> 1:1=10
        send answered reserve 60 0:2=8 -> 1:1=8
        send own reserve 60 0:3=40 -> 0:4=40
        settle
        sign waits 0:5=4 -> 2:0=4
        insist waits
        submit waits
        send - 2:1=1 0:6=2 -> 1:2=3
        sign pledged 1:3=1 0:7=1 -> 2:2=2
        preview pledged
        send - accept answered 0:2=5 -> 1:1=5
        deliver 2>0 1>0
        ",
    );
    assert_eq!(world.net_position(0), NetPosition::default());
    world.amend(ALL, Change::Format { format: 3 }).play("restart 0").stands_at(0, 0, 25);
    world.play("settle").stands_at(0, 11, 10);
}

#[test]
fn a_move_carries_the_position_the_caps_and_the_settlements() {
    let mut world = capped();
    world.play("send - 0:0=25 -> 1:0=25 \n settle").copy(0, 2);
    world.play("send kept reserve 60 0:1=10 -> 1:1=10 \n settle");
    world.order(0, 1, Instruction::Settle(5)).order(
        0,
        1,
        Instruction::Cap(Cap::MaxPayment, Amount(30)),
    );
    let before = world.net_position(0);
    // An order that comes while no shard serves the cooperative changes nothing, and can come again.
    world
        .commit_move(0)
        .follow_move(0)
        .order(0, 2, Instruction::Settle(1))
        .play("settle \n restart 0 2");
    assert_eq!(world.order(0, 1, Instruction::Settle(5)).net_position(0), before);
    world.order(0, 2, Instruction::Settle(1)).play(
        "
        send over 0:2=22 -> 2:0=22
        send fits 0:2=21 -> 2:0=21
        send - accept kept 0:1=4 -> 1:1=4
        settle
        expect over over_net_debit_cap at leg 0
        expect fits committed
        ",
    );
    world.stands_at(0, 50, 0).aftermath();
}

#[test]
fn a_resume_goes_back_to_its_blocks_position_and_under_the_latest_caps() {
    let mut world = capped();
    world.play("send - 0:0=25 -> 3:0=25").order(0, 1, Instruction::Settle(5));
    let backup = (world.ledgers[0].clone(), world.history[0].clone());
    world.play("send - 0:0=10 -> 3:0=10").order(0, 2, Instruction::Settle(7));
    (world.ledgers[0], world.history[0]) = backup;
    let lower =
        Change::Cap { cooperative: CooperativeId(0), cap: Cap::NetDebitCap, amount: Amount(40) };
    world.halt().amend(&[1, 2], lower).resume(&[1, 2]);
    assert_eq!(world.play("block 0").net_position(0).headroom(), Some(20));
    world.order(0, 1, Instruction::Settle(5)).order(0, 2, Instruction::Settle(7));
    assert_eq!(world.net_position(0).headroom(), Some(27));
}

#[test]
fn a_successor_opens_with_the_positions_and_caps_until_its_own_council_states_others() {
    let mut old = capped();
    old.cap(0, Cap::MaxPayment, 30)
        .play("send - 0:0=25 -> 1:0=25 \n send - reserve 60 0:1=9 -> 1:1=9 \n settle");
    old.order(0, 1, Instruction::Settle(-5)).order(
        1,
        1,
        Instruction::Cap(Cap::NetDebitCap, Amount(0)),
    );
    let positions = old.ledgers.iter().flat_map(Ledger::closing_positions).collect();
    let text = Inheritance { positions, ..Inheritance::default() }.to_text();
    assert!(Inheritance::from_text(&text.replace(" 25 -5 1 ", " 25 -5 -1 ")).is_err());
    let accounts = old.ledgers.iter().flat_map(Ledger::accounts).map(|(id, it)| (id, it.balance));
    let mut books = OpeningBalances::new(accounts.collect()).unwrap();
    books.inheritance = Some(Inheritance::from_text(&text).unwrap());

    let mut new = chartered_in(3);
    let manifest =
        tallyport_protocol::Manifest { opening: books.opening(), ..new.network.manifest().clone() };
    new.network = Network::new(manifest).unwrap().into();
    let genesis = |it| Ledger::genesis(new.network.clone(), it, Some(&books)).unwrap();
    new.ledgers = [0, 1, 2].map(ShardId).map(genesis).into();
    new.play("block 0 1 2").amend(ALL, Change::Agent { key: key(AGENT).public() });
    new.order(0, 1, Instruction::Settle(-5));
    for id in 0..6 {
        assert_eq!(
            new.net_position(id),
            NetPosition { held: Amount::ZERO, ..old.net_position(id) }
        );
    }
    new.play("send over 0:0=21 -> 3:0=21 \n expect over over_net_debit_cap at leg 0");
    new.cap(0, Cap::NetDebitCap, Cap::NONE.0).play(
        "
        send fits 0:0=30 -> 3:0=30
        send large 0:0=31 -> 3:0=31
        expect fits committed
        expect large over_max_payment at leg 1
        ",
    );
}

//! Attacks on a co-payer's money: by anyone who has seen its signature, and by a captured home.

use std::sync::Arc;

use tallyport_protocol::{
    Batch, Delivery, Few, Inputs, Memo, Message, ShardId, Signature, SignedRequest, Ticket,
    Verified,
};

use crate::harness::{World, council::chartered, play};

const PAYER: ShardId = ShardId(1);

/// The payer's shard takes these messages under the certificate of a shard that has five liars.
fn captured(world: &mut World, source: u16, messages: Vec<Message>) {
    let (source, state) = (ShardId(source), world.ledgers[PAYER.index()].settled());
    let (first, batches) = (state.received(source), vec![Arc::new(Batch { messages, paid: 0 })]);
    let deliveries = vec![Delivery {
        source,
        first,
        batches,
        acknowledged: 0,
        sent: first + 1,
        view: 0,
        epoch: 0,
    }];
    let inputs = Inputs { deliveries, ..Inputs::default() };
    let view = state.header().view + 1;
    let draft = state.execute(view, world.now_ms, Verified::vouched_by_quorum(&inputs));
    world.finalize(draft);
}

fn draw_and_commit(ticket: u64, signed: &SignedRequest) -> Vec<Message> {
    let (ticket, signed) = (Ticket(ticket), Arc::new(signed.clone()));
    vec![Message::Draw { ticket, signed }, Message::Commit(ticket)]
}

/// Requests on `1:0` that its cooperative has not signed as they stand.
fn forgeries(world: &mut World) -> Vec<SignedRequest> {
    let (signed, other) =
        (world.signed("0:0=1 1:0=60 -> 0:1=61"), world.signed("0:0=1 1:0=1 -> 0:1=2"));
    let with = |signatures: Vec<Signature>| SignedRequest { signatures, ..signed.clone() };
    let submitter = world.keys.cooperatives[0].sign(&signed.request.digest(&world.network));
    let mut mixed = world.signed("0:0=1 4:0=1 1:0=60 -> 0:1=62");
    mixed.signatures[0] = mixed.signatures[1];
    vec![
        with(vec![]),
        with(vec![submitter]),
        with(vec![signed.signatures[0]; 2]),
        with(vec![other.signatures[0]]),
        mixed,
        world.sign(signed.request.clone().cancellation()),
    ]
}

#[test]
fn a_preview_that_the_payer_has_not_signed_holds_nothing_and_uses_nothing_up() {
    let mut world = World::new();
    let forgeries = forgeries(&mut world);
    let genuine = world.sign(forgeries[0].request.clone());
    world.preview(PAYER, forgeries).unwrap();
    world.play("expect 1:0 has 100");
    world.preview(PAYER, vec![genuine]).unwrap();
    world.play("expect 1:0 has 100 held 60").aftermath();
}

#[test]
fn a_replayed_preview_never_holds_again() {
    play(
        "
        sign released 0:0=1 1:0=10 -> 0:1=11
        preview released
        preview released
        expect 1:0 has 100 held 10
        send drawn 0:0=1 1:1=10 -> 0:1=11
        settle
        restart 1
        preview released
        preview drawn
        expect 1:0 has 100
        expect 1:1 has 90
        ",
    );
}

#[test]
fn an_expired_preview_holds_nothing() {
    play("sign a 0:0=1 1:0=10 -> 0:1=11 \n wait 60001 \n preview a \n expect 1:0 has 100");
}

#[test]
fn a_preview_that_was_forgotten_holds_nothing_though_the_date_steps_back() {
    let mut world = World::with(|manifest| manifest.rules.remembered_ids = 1);
    world.play(
        "
        sign a 0:0=1 1:0=10 -> 0:1=11
        preview a
        settle
        wait 61000
        send later 0:0=1 1:1=10 -> 0:1=11
        settle
        rewind 61000
        preview a
        expect 1:0 has 100
        ",
    );
}

#[test]
fn a_captured_home_cannot_debit_without_the_payers_signature() {
    let mut world = World::new();
    for (ticket, forgery) in (1..).zip(forgeries(&mut world)) {
        captured(&mut world, 0, draw_and_commit(ticket, &forgery));
    }
    let request = world.signed("0:0=1 1:0=60 -> 0:1=61").request;
    let postings = Few::from_iter(request.transfer().unwrap().postings().skip(1).take(1));
    let (ticket, key, memo) = (Ticket(99), request.key, Memo::default());
    let request = request.digest(&world.network);
    let prepare = Message::Prepare { ticket, key, request, shards: 2, postings, other: None, memo };
    captured(&mut world, 0, vec![prepare, Message::Commit(ticket)]);
    world.play("expect 1:0 has 100");
}

#[test]
fn a_captured_home_cannot_draw_on_a_signature_twice_or_late() {
    let mut world = World::new();
    world.play("sign a 0:0=1 1:0=10 -> 0:1=11 \n sign b 0:0=1 1:1=10 -> 0:1=11 \n preview b");
    world.play("sign late 0:0=1 1:2=10 -> 0:1=11");
    let [a, b, late] = ["a", "b", "late"].map(|name| world.named[name].clone());
    for (ticket, signed) in (1..).zip([&a, &a, &b, &b]) {
        captured(&mut world, 0, draw_and_commit(ticket, signed));
    }
    captured(world.play("wait 65001"), 0, draw_and_commit(5, &late));
    world.play("expect 1:0 has 90 \n expect 1:1 has 90 \n expect 1:2 has 100");
}

#[test]
fn nor_can_a_new_home_draw_on_a_co_payer_that_has_paid_beside_the_submitter() {
    let mut world = chartered();
    world.play("send a 4:0=1 1:0=10 -> 4:1=11 \n expect a committed").copy(4, 0).finish_move(4);
    let signed = world.named["a"].clone();
    captured(&mut world, 0, draw_and_commit(1, &signed));
    world.play("expect 1:0 has 90");
}

#[test]
fn a_captured_shard_can_neither_draw_nor_release_for_another_home() {
    let mut world = World::new();
    world.play("send a 0:0=1 1:0=10 -> 2:0=11 \n preview a");
    let signed = world.named["a"].clone();
    let release = Message::Release(signed.request.digest(&world.network));
    captured(&mut world, 2, [vec![release], draw_and_commit(1, &signed)].concat());
    world.play("expect 1:0 has 100 held 10");
}

#[test]
fn a_captured_shard_cannot_answer_a_reservation_that_was_made_for_another() {
    let mut world = World::new();
    world.play("send r reserve 60 1:0=60 -> 2:0=60 \n settle \n sign a accept r 1:0=60 -> 2:0=60");
    let signed = world.named["a"].clone();
    let (request, transfer) =
        (signed.request.digest(&world.network), signed.request.transfer().unwrap());
    let own = world.signed("0:0=1 -> 0:1=1").request.key;
    for (ticket, key) in [(Ticket(1), signed.request.key), (Ticket(2), own)] {
        let (postings, other, memo) = (
            transfer.postings().take(1).collect(),
            Some(transfer.credits[0].account),
            Memo::of(transfer),
        );
        let prepare = Message::Prepare { ticket, key, request, shards: 2, postings, other, memo };
        captured(&mut world, 0, vec![prepare, Message::Commit(ticket)]);
    }
    captured(&mut world, 0, draw_and_commit(3, &signed));
    captured(&mut world, 2, draw_and_commit(4, &signed));
    world.play("expect 1:0 has 100 held 60");
}

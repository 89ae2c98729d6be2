//! The returns of a credit never add up to more than the credit.

use rand::{SeedableRng, rngs::StdRng};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, CreditProof, Finality, Frame, Header, Inputs,
    Purpose, ReturnEvidence, ShardId, SignedRequest, Transfer, decode, encode,
};

use crate::{
    amendments::chartered_in,
    harness::{World, with_standing_votes},
};

const DAY_MS: u64 = 86_400_000;

const WAGES: &str = "send wages 0:0=50 -> 1:0=30 2:0=20 \n settle";

fn paid() -> World {
    let mut world = World::new();
    world.play(WAGES);
    world
}

#[test]
fn a_credit_is_returned_in_parts_and_no_further_even_after_a_restart() {
    for mut world in [World::new(), World::with(with_standing_votes)] {
        let script = "
            return a wages 1:0=10
            return b wages 1:0=21
            return c wages 1:0=20
            submit a b c
            settle
            expect a committed
            expect b not_returnable at leg 0
            expect c committed
            restart 1
            return d wages 1:0=1
            return e wages 2:0=20
            submit d
            submit e
            settle
            expect d not_returnable at leg 0
            expect 0:0 has 100";
        world.play(WAGES).play(script).aftermath();
        let mut kept = world.history.iter().flatten().flat_map(|block| &block.requests);
        assert!(kept.all(|signed| signed.evidence.is_none()));
    }
}

#[test]
fn an_undecided_return_counts_until_it_is_aborted() {
    let script = "
        send ice freeze 0:0
        return a wages 1:0=30
        return b wages 1:0=30
        submit a
        restart 1
        submit b
        expect b not_returnable at leg 0
        settle
        expect a account_frozen at leg 1
        send thaw unfreeze 0:0
        return c wages 1:0=30
        submit c
        settle
        expect c committed";
    paid().play(script).aftermath();
}

#[test]
fn a_return_that_home_declines_does_not_count() {
    let script = "
        send spent 1:0=120 -> 1:1=120
        return a wages 1:0=30
        submit a
        expect a insufficient_funds at leg 0
        send saved 1:1=20 -> 1:0=20
        return b wages 1:0=30
        submit b
        settle
        expect b committed";
    paid().play(script).aftermath();
}

#[test]
fn a_credit_leaves_the_window_after_30_days_and_no_step_back_reopens_it() {
    leave_the_window(paid(), |world, time_ms| world.run(ShardId(1), time_ms));
}

#[test]
fn in_format_2_an_outage_counts_towards_those_days() {
    let mut world = crate::amendments::chartered_in(2);
    world.play(WAGES);
    leave_the_window(world, |world, time_ms| world.now_ms += time_ms);
}

#[test]
fn a_date_that_is_months_ahead_closes_no_window() {
    let mut world = paid();
    world.now_ms += 90 * DAY_MS;
    world.play("block 1 1 1");
    world.now_ms -= 90 * DAY_MS;
    world.play("return a wages 1:0=30 \n submit a \n settle \n expect a committed").aftermath();
}

fn leave_the_window(mut world: World, pass: fn(&mut World, u64)) {
    pass(&mut world, 30 * DAY_MS);
    world.play("return a wages 1:0=29 \n block 0 1 \n deliver 1>0 0>1 \n submit a \n settle \n expect a committed");
    let size = |world: &World| world.ledgers[1].position().unwrap().returned_credits;
    assert_eq!(size(&world), 1);
    pass(&mut world, DAY_MS);
    world.play("return b wages 1:0=1 \n submit b \n expect b not_returnable at leg 0");
    assert_eq!(size(&world), 0);
    world.now_ms -= DAY_MS;
    world.play("return c wages 1:0=30 \n submit c \n expect c not_returnable at leg 0").aftermath();
}

#[test]
fn a_cooperative_has_no_more_returned_credits_than_its_limit() {
    let mut world = crate::amendments::chartered();
    let limit = world.network.limits(CooperativeId(1)).unwrap().records;
    for number in 0..=limit {
        let outcome = if number < limit { "committed" } else { "limit_reached at leg 0" };
        world.play(&format!(
            "send p{number} 1:1=2 -> 1:0=2 \n return r p{number} 1:0=1 \n submit r \n expect r {outcome}"
        ));
    }
    world.play("return rest p0 1:0=1 \n submit rest \n expect rest committed").aftermath();
}

#[test]
fn no_block_has_a_return_whose_evidence_is_missing_false_or_of_another_credit() {
    let mut world = paid();
    world.play(
        "send more 0:0=40 -> 1:0=40 \n settle \n return a wages 1:0=30 \n return b more 1:0=40",
    );
    let [genuine, other] = ["a", "b"].map(|name| world.named[name].clone());
    let proof = world.extract(CooperativeId(1), 1).unwrap().credit(1).unwrap();
    let proved = |edit: fn(&mut CreditProof)| {
        let mut proof = proof.clone();
        edit(&mut proof);
        SignedRequest { evidence: ReturnEvidence::new(proof), ..genuine.clone() }
    };
    let asked = |edit: fn(&mut Transfer)| {
        let mut signed = genuine.clone();
        let Action::Transfer(transfer) = &mut signed.request.action else { unreachable!() };
        edit(transfer);
        signed
    };
    for forged in [
        genuine.kept(),
        SignedRequest { evidence: other.evidence, ..genuine.clone() },
        proved(|it| it.line.amount = Amount(99)),
        proved(|it| it.finality.certified.certificate.signatures.swap(0, 1)),
        asked(|it| it.debits[0].account = AccountId::new(1, 1)),
        asked(|it| it.credits[0].account = AccountId::new(0, 1)),
        asked(|it| it.purpose = Purpose::Payment),
        asked(|it| it.end_to_end = "another payment".to_owned()),
        asked(|it| {
            if let Purpose::Return(returned) = &mut it.purpose {
                returned.entry += 1
            }
        }),
        asked(|it| {
            if let Purpose::Return(returned) = &mut it.purpose {
                returned.of.submitter.0 += 1
            }
        }),
    ] {
        assert!(world.try_block(ShardId(1), &[forged], &[]).is_err());
    }
    world.play("submit a \n settle \n expect a committed").aftermath();
}

#[test]
fn evidence_is_bounded_and_takes_no_byte_of_a_payment() {
    let mut world = paid();
    world.play("return a wages 1:0=30");
    let (payment, returned) = (&world.named["wages"], &world.named["a"]);
    assert_eq!(encode(payment), encode(&(&payment.request, &payment.signatures)));
    let mut proof = world.extract(CooperativeId(1), 1).unwrap().credit(1).unwrap();
    for (ancestors, fits) in [(1_000, true), (1_001, false)] {
        proof.finality.ancestors = vec![proof.finality.certified.header.clone(); ancestors];
        let bytes = encode(&(&returned.request, &returned.signatures, Some(&proof)));
        assert_eq!(decode::<SignedRequest>(&bytes).is_ok(), fits);
    }
}

/// A world in which `a` returns a credit whose block became final through so many later ones.
fn returned_through(format: u32, ancestors: usize) -> (World, SignedRequest) {
    let mut world = chartered_in(format);
    world.play(WAGES).play("return a wages 1:0=30");
    let mut proof = world.extract(CooperativeId(1), 1).unwrap().credit(1).unwrap();
    let Finality { ancestors: earlier, certified } = &mut proof.finality;
    while earlier.len() < ancestors {
        let parent = earlier.push_mut(certified.header.clone());
        let (height, view) = (parent.height + 1, parent.view + 1);
        certified.header =
            Header { height, view, parent_view: parent.view, parent: parent.digest(), ..*parent };
    }
    certified.certificate = world.certify(ShardId(1), &certified.header.finalize_vote());
    let signed = world.named.get_mut("a").unwrap();
    signed.evidence = Some(ReturnEvidence::new(proof).expect("it is not too long"));
    let signed = signed.clone();
    (world, signed)
}

#[test]
fn a_credit_that_became_final_through_many_blocks_is_returned_and_weighs_by_its_evidence() {
    for (ancestors, weight) in [(64, 128), (65, 130), (1_000, Frame::MAX_WEIGHT)] {
        let (mut world, signed) = returned_through(3, ancestors);
        let frames = world.keys.frames(&world.network, 0, [signed]);
        assert_eq!(frames[0].weight(), weight);
        world.play("submit a \n settle \n expect a committed").aftermath();
    }
}

/// A program of format 2 could not decode such a block.
#[test]
fn no_block_of_format_2_has_evidence_with_more_than_64_ancestors() {
    for (ancestors, fits) in [(64, true), (65, false)] {
        let (mut world, signed) = returned_through(2, ancestors);
        let inputs = Inputs { previews: vec![signed.clone()], ..Inputs::default() };
        let rng = &mut StdRng::seed_from_u64(0);
        assert_eq!(inputs.verify(&world.network, ShardId(0), &[], rng).is_ok(), fits);
        assert_eq!(world.try_block(ShardId(1), &[signed], &[]).is_ok(), fits);
    }
}

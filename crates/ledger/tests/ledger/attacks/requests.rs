//! Attacks by cooperatives, on ids, signatures and limits.

use std::{env, process::Command, slice, thread};

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, Action, Amount, Block, CooperativeId, Frame, Inputs, InvalidInputs, Item,
    MAX_LIFETIME_MS, Malformed, Outcome, ProofError, Reason, Receipt, ReceiptError, Request,
    ShardId, SignedRequest, Slice, Transfer, decode, encode,
    wire::{Chunk, ToClient, ToReplica},
};

use crate::harness::{World, action, rng};

const HOME: ShardId = ShardId(0);
const BAD_SIGNATURE: Result<(), InvalidInputs> = Err(InvalidInputs::Proof(ProofError::Signature));

/// Another body under the id of the request named `a`.
fn twin(world: &World, text: &str) -> Request {
    Request { action: action(text), ..world.named["a"].request.clone() }
}

/// Co-signs with exactly these cooperatives' keys.
fn signed_by(world: &World, request: Request, signers: &[usize]) -> [SignedRequest; 1] {
    let digest = request.digest(&world.network);
    let signatures = signers.iter().map(|&c| world.keys.cooperatives[c].sign(&digest)).collect();
    [SignedRequest::new(request, signatures)]
}

/// Submits a transfer whose second debit has a false signature.
fn assert_not_signed(world: &mut World, signed: SignedRequest) {
    let key = signed.request.key;
    world.submit(&[signed]);
    let outcome = world.play("settle").outcome(key);
    assert_eq!(outcome, Some(Outcome::Aborted { reason: Reason::NotSigned, leg: 1 }));
}

#[test]
fn attack_13_two_bodies_share_one_id() {
    let mut world = World::new();
    world.play("sign a 0:0=10 -> 1:0=10");
    let second = world.sign(twin(&world, "0:0=20 -> 2:0=20"));
    world.named.insert("b".to_owned(), second.clone());
    world.play("submit a b \n settle \n submit b \n settle \n expect 0:0 has 90");
    let mut receipt = world.receipt(&world.named["a"].request);
    receipt.request = twin(&world, "0:0=20 -> 1:0=20");
    let verdict = receipt.verify(&world.network, &mut rng());
    assert!(matches!(verdict, Err(ReceiptError::OtherDecision(_))));

    // A body whose first debit would give the id another home.
    let moved = [world.sign(twin(&world, "1:0=5 0:0=5 -> 2:0=10"))];
    for shard in world.network.shards() {
        let foreign = Malformed::ForeignAccount(AccountId::new(1, 0));
        let error =
            if shard == HOME { foreign } else { Malformed::Frame("its home is another shard") };
        assert_eq!(world.try_block(shard, &moved, &[]), Err(error.into()));
    }
    world.aftermath();
}

#[test]
fn attack_13_another_cooperatives_id_is_squatted() {
    let mut world = World::new();
    world.play("sign a 0:0=10 -> 1:0=10");
    let theft = SignedRequest::from(twin(&world, "0:0=999 -> 3:0=999"));
    let (key, start_by_ms) =
        (&world.keys.cooperatives[3], world.frames(slice::from_ref(&theft))[0].start_by_ms);
    let in_its_name = Frame::sign(&world.network, key, None, start_by_ms, [theft]);
    let mut in_own_frame = Frame { submitter: CooperativeId(3), ..in_its_name.clone() };
    in_own_frame.signature = key.sign(&in_own_frame.digest(&world.network));
    assert_eq!(world.try_frames(&[in_its_name]), BAD_SIGNATURE);
    let foreign = Malformed::Frame("it has another cooperative's request");
    assert_eq!(world.try_frames(&[in_own_frame]), Err(foreign.into()));

    let mut in_own_name = twin(&world, "3:0=1 -> 3:1=1");
    in_own_name.key.submitter = CooperativeId(3);
    world.submit(&[world.sign(in_own_name)]);
    world.play("submit a \n settle \n expect a committed \n expect 1:0 has 110").aftermath();
}

#[test]
fn attack_13_a_debit_lacks_its_owners_signature() {
    let mut world = World::new();
    let theft = world.request(action("0:0=1 1:0=99 -> 0:1=100"));
    let mut offer = |signers| {
        let signed = signed_by(&world, theft.clone(), signers);
        world.try_block(HOME, &signed, &[])
    };
    assert_eq!(offer(&[]), Err(Malformed::Signatures.into()));
    assert_eq!(offer(&[0, 0]), Err(Malformed::Signatures.into()));
    // The victim's own shard checks, whether that is home or another.
    for (victim, signer) in [(1, 0), (1, 4), (3, 0), (3, 4)] {
        let theft = world.request(action(&format!("0:0=1 {victim}:0=99 -> 0:1=100")));
        let [signed] = signed_by(&world, theft, &[signer]);
        assert_not_signed(&mut world, signed);
    }

    let freeze = Request { action: action("freeze 3:0"), ..theft };
    let foreign = Malformed::ForeignAccount(AccountId::new(3, 0));
    assert_eq!(world.try_block(HOME, &signed_by(&world, freeze, &[]), &[]), Err(foreign.into()));
    world.play("settle \n expect 1:0 has 100 \n expect 3:0 has 100").aftermath();
}

#[test]
fn attack_13_a_co_payers_signature_is_reused_or_corrupted() {
    let mut world = World::new();
    world.play("sign a 0:0=1 1:0=9 -> 2:0=10");
    let genuine = world.named["a"].clone();
    let mut referenced = genuine.request.clone();
    transfer(&mut referenced).reference.push('1');
    let others = [
        world.request(genuine.request.action.clone()),
        twin(&world, "0:0=1 1:0=9 -> 0:1=10"),
        Request { expires_ms: genuine.request.expires_ms - 1, ..genuine.request.clone() },
        referenced,
    ];
    for other in others {
        assert_not_signed(&mut world.clone(), SignedRequest { request: other, ..genuine.clone() });
    }
    let mut same_keys = World::with(|manifest| manifest.rules.id_lead_ms += 1);
    assert_eq!(same_keys.try_frames(&world.frames(slice::from_ref(&genuine))), BAD_SIGNATURE);
    assert_not_signed(&mut same_keys, genuine.clone());

    // The frame covers the co-signature, so no leader can get the transfer aborted.
    let mut frames = world.frames(&[genuine]);
    let Item::Whole(corrupted) = &mut frames[0].items[0] else { panic!("it is whole") };
    corrupted.signatures[0].0[5] ^= 1;
    assert_eq!(world.try_frames(&frames), BAD_SIGNATURE);
    world.play("submit a \n settle \n expect a committed").aftermath();
}

#[test]
fn attack_13_a_cancellation_lacks_a_co_payers_signature_and_only_uses_up_its_id() {
    let mut world = World::new();
    world.play("sign a 0:0=1 1:0=9 -> 2:0=10");
    let cancellation = world.named["a"].request.clone().cancellation();
    assert!(cancellation.has_expired(0), "a shard whose clocks have all been reset would pay it");
    let signed = signed_by(&world, cancellation, &[]);
    world.submit(&signed);
    world.play("settle \n submit a \n settle \n expect 1:0 has 100 \n expect 2:0 has 100");
    world.aftermath();
}

fn transfer(request: &mut Request) -> &mut Transfer {
    let Action::Transfer(transfer) = &mut request.action else { panic!("not a transfer") };
    transfer
}

#[test]
fn attack_15_a_transfer_overflows_does_not_balance_or_breaks_a_limit() {
    let mut world = World::new();
    let (max, own) = (u64::MAX, AccountId::new(0, 0));
    let crowd = String::from_iter((0..1_000).map(|member| format!("1:{member}=1 ")));
    let unbalanced = |d, c| Malformed::Unbalanced { debits: Amount(d), credits: Amount(c) };
    let texts = [
        (format!("0:0=1 -> 0:1={max} 0:2=2"), Malformed::Overflow),
        (format!("0:0={max} 0:1=2 -> 0:2=1"), Malformed::Overflow),
        (format!("0:0={0} -> 1:0={0}", 1_u64 << 53), Malformed::Overflow),
        ("0:0=1 -> 1:0=2".to_owned(), unbalanced(1, 2)),
        ("0:0=2 -> 1:0=1".to_owned(), unbalanced(2, 1)),
        ("0:0=100 0:0=100 -> 1:0=200".to_owned(), Malformed::RepeatedAccount(own)),
        ("0:0=1 -> 0:0=1".to_owned(), Malformed::RepeatedAccount(own)),
        ("0:0=0 -> 1:0=0".to_owned(), Malformed::ZeroAmount(own)),
        ("0:0=1 ->".to_owned(), Malformed::OneSided),
        ("-> 0:0=1".to_owned(), Malformed::OneSided),
        (format!("0:0=1000 -> {crowd}"), Malformed::TooManyLegs),
        ("6:0=1 -> 0:0=1".to_owned(), Malformed::UnknownSubmitter(CooperativeId(6))),
    ];
    let mut cases = texts.map(|(text, error)| (world.request(action(&text)), error)).to_vec();
    let valid = world.request(action("0:0=1 -> 1:0=1"));
    let mut wordy = valid.clone();
    transfer(&mut wordy).reference = "x".repeat(141);
    let expires_ms = world.now_ms + MAX_LIFETIME_MS + 1;
    cases.push((wordy, Malformed::ReferenceTooLong));
    let mut named = valid.clone();
    transfer(&mut named).end_to_end = "x".repeat(36);
    cases.push((named, Malformed::EndToEndTooLong));
    cases.push((Request { expires_ms, ..valid.clone() }, Malformed::Lifetime));
    for (request, error) in cases {
        assert_eq!(world.try_block(HOME, &[world.sign(request)], &[]), Err(error.into()));
    }

    let flood = vec![world.sign(valid); world.network.rules().block_weight as usize / 2 + 1];
    assert_eq!(world.try_block(HOME, &flood, &[]), Err(InvalidInputs::TooLarge));
    let most = Amount::MAX.0;
    world.play(&format!("send a 0:0=1 1:0={} -> 3:0={most} \n settle", most - 1));
    world.play("expect a insufficient_funds at leg 1").aftermath();
}

/// Whether this process has 1 GiB of address space. If not, runs the present test in one that has.
/// Linux would otherwise grant many gigabytes, so long as they were never touched.
fn is_confined() -> bool {
    if env::var_os("TALLYPORT_CONFINED").is_some() {
        return true;
    }
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"ulimit -v 1048576 && exec "$0" --exact "$1""#]);
    shell.arg(env::current_exe().unwrap()).arg(thread::current().name().unwrap());
    let output = shell.env("TALLYPORT_CONFINED", "1").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    false
}

/// The encoding with the greatest length written over each four of its bytes in turn.
fn claims(encoding: Vec<u8>) -> impl Iterator<Item = Vec<u8>> {
    (4..=encoding.len())
        .map(move |end| [&encoding[..end - 4], &[0xff; 4], &encoding[end..]].concat())
}

/// A decoder that believed a prefix would ask for at least 4 GiB, and abort this test.
#[test]
fn attack_15_a_length_prefix_claims_gigabytes() {
    if !is_confined() {
        return;
    }
    let mut world = World::new();
    world.play("send a 0:0=1 -> 1:0=1");
    let (signed, slice) = (world.named["a"].clone(), world.slice(HOME, ShardId(1)));
    let (busy, snapshot) = (world.tip(HOME).clone(), world.ledgers[0].snapshot());
    let receipt = world.play("settle").receipt(&signed.request);

    // With true items after it, a claim also finds a decoder that is wary only at first. Many of
    // these are valid, since most bytes are no length.
    let previews = vec![signed.clone()];
    let (deliveries, frames) = (vec![slice.delivery.clone()], world.frames(&[signed]));
    let inputs =
        Inputs { deliveries, frames, previews, nonces: vec![[0; 16]], ..Inputs::default() };
    let chunk = Chunk { certified: busy.clone(), total_bytes: 9, offset: 0, bytes: vec![0; 9] };
    let chunk = ToClient::Snapshot(0, Box::new(chunk));
    claims(encode(&inputs)).for_each(|bytes| drop(decode::<Inputs>(&bytes)));
    claims(encode(&slice)).for_each(|bytes| drop(decode::<Slice>(&bytes)));
    claims(encode(&chunk)).for_each(|bytes| drop(decode::<ToClient>(&bytes)));
    claims(receipt.to_file()).for_each(|bytes| drop(Receipt::from_file(&bytes)));
    for bytes in claims(snapshot) {
        drop(Ledger::restore(world.network.clone(), busy.header.clone(), &bytes));
    }

    let claim = |encoding: &[u8], at: usize| [&encoding[..at], &[0xff; 4]].concat();

    assert!(decode::<ToReplica>(&claim(&encode(&ToReplica::Frames(inputs.frames)), 1)).is_err());
    assert!(decode::<ToClient>(&claim(&[0], 1)).is_err());
    let (header, slice, file) =
        (encode(&world.tip(HOME).header), encode(&slice), receipt.to_file());
    assert!(decode::<Block>(&claim(&header, header.len())).is_err());
    assert!((0..=slice.len() - 4).all(|at| decode::<Slice>(&claim(&slice, at)).is_err()));
    assert!((0..file.len() - 4).all(|at| Receipt::from_file(&claim(&file, at)).is_err()));
    world.aftermath();
}

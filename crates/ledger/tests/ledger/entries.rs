//! Each applied leg is an entry, and a header accepts no other.

use tallyport_protocol::{
    AccountId, Binding, BlockDecisions, BlockEntries, CooperativeId, CreditProof, EntryLink,
    ExtractProof, GROUP_LEAVES, Memo, Series, ShardId, Side, Unprovable, encode,
};

use crate::harness::World;

/// A cooperative's entries, each as its account, its amount and the balance after it.
fn statement(world: &World, cooperative: u32) -> Vec<String> {
    let entries = world.entries(CooperativeId(cooperative)).into_iter();
    let lines = entries.map(|entry| {
        let sign = if entry.side == Side::Credit { '+' } else { '-' };
        format!("{} {sign}{} = {}", entry.account, entry.amount.0, entry.balance.0)
    });
    lines.collect()
}

#[test]
fn a_leg_becomes_an_entry_when_it_is_applied_and_an_abort_makes_none() {
    let mut world = World::new();
    world.play(
        "
        send slow 0:0=30 -> 1:0=10 3:0=20
        send fails 0:0=5 -> 1:50=5
        send quick 0:0=1 -> 0:1=1
        send - freeze 0:5
        ",
    );
    assert_eq!(statement(&world, 0), ["0:0 -1 = 99", "0:1 +1 = 101"]);
    world.play("restart 0 \n deliver 0>1 \n restart 1").aftermath();
    assert_eq!(statement(&world, 0), ["0:0 -1 = 99", "0:1 +1 = 101", "0:0 -30 = 69"]);
    assert_eq!(statement(&world, 1), ["1:0 +10 = 110"]);
    assert_eq!(statement(&world, 3), ["3:0 +20 = 120"]);
}

#[test]
fn a_block_with_many_entries_for_one_cooperative_makes_several_extracts() {
    let mut world = World::new();
    let transfers = ["0:0=1 -> 0:1=1", "0:1=1 -> 0:0=1"].into_iter().cycle();
    let signed = Vec::from_iter(transfers.take(GROUP_LEAVES + 1).map(|t| world.signed(t)));
    world.submit(&signed);
    assert_eq!(world.history[0].last().unwrap().entries.extracts.len(), 3);
    assert_eq!(statement(&world, 0).len(), 2 * signed.len());
}

#[test]
fn each_credit_has_a_proof_that_shows_no_balance_and_no_other_line() {
    let mut world = World::new();
    let payrolls = ["0:0=36 -> 0:1=11 0:2=12 1:1=13", "0:1=11 0:2=12 -> 0:0=23"];
    let filling = ["0:4=1 -> 0:5=1", "0:5=1 -> 0:4=1"].into_iter().cycle().take(GROUP_LEAVES);
    let signed = Vec::from_iter(payrolls.into_iter().chain(filling).map(|it| world.signed(it)));
    world.submit(&signed);
    world.aftermath();
    for entry in [0, 1].into_iter().flat_map(|it| world.entries(CooperativeId(it))) {
        let proof =
            world.extract(entry.account.cooperative, entry.number).unwrap().credit(entry.number);
        if entry.side == Side::Debit {
            assert_eq!(proof, Err(Unprovable::Debit));
            continue;
        }
        let proof = CreditProof::from_file(&proof.unwrap().to_file()).unwrap();
        proof.verify(&world.network, &mut rand::rng()).unwrap();
        let CreditProof { line, path, rest, .. } = &proof;
        assert_eq!(
            (line.account(), line.amount, line.other),
            (entry.account, entry.amount, entry.other)
        );
        if (11..=13).contains(&entry.amount.0) {
            let shown = encode(&(line, path, rest));
            for secret in [11, 12, 13, 36, entry.balance.0] {
                let is_shown = shown.windows(8).any(|bytes| bytes == secret.to_le_bytes());
                assert_eq!(is_shown, secret == entry.amount.0, "{secret}");
            }
        }
    }
}

fn paid() -> (World, BlockDecisions) {
    let mut world = World::new();
    world.play("send a 0:0=3 -> 0:1=1 3:0=2");
    let block = world.history[0].last().unwrap().clone();
    (world, block)
}

#[test]
fn an_extract_with_an_entry_hidden_moved_changed_or_invented_is_refused() {
    let (world, _) = paid();
    let forgeries: [fn(&mut ExtractProof); 17] = [
        |proof| drop(proof.extract.lines.pop()),
        |proof| proof.extract.lines.reverse(),
        |proof| proof.extract.lines.push(proof.extract.lines[1].clone()),
        |proof| proof.extract.lines[0].movement.amount.0 += 1,
        |proof| proof.extract.lines[0].memo = Memo::default(),
        |proof| proof.extract.lines[0].movement.balance.0 += 1,
        |proof| proof.extract.lines[0].movement.previous = EntryLink::to(1).unwrap(),
        |proof| proof.extract.lines[0].movement.other = Some(AccountId::new(0, 1)),
        |proof| proof.extract.lines[1].movement.other = None,
        |proof| proof.extract.lines.clear(),
        |proof| proof.extract.era += 1,
        |proof| proof.extract.first = u64::MAX,
        |proof| proof.extract.first += 1,
        |proof| proof.extract.series = CooperativeId(3).into(),
        |proof| proof.extract.series = Series::notices(proof.extract.series.cooperative()),
        |proof| {
            let Binding::Group { rest, .. } = &mut proof.binding else { return };
            rest.0[0] ^= 1;
        },
        |proof| proof.finality.ancestors.push(proof.finality.header().clone()),
    ];
    for (index, forge) in forgeries.iter().enumerate() {
        let mut proof = world.extract(CooperativeId(0), 1).unwrap();
        assert_eq!(proof.check(), Ok(()));
        forge(&mut proof);
        assert!(proof.check().is_err(), "forgery {index}");
    }
}

#[test]
fn a_count_is_proved_for_one_cooperative_and_one_block() {
    let (mut world, _) = paid();
    let (own, other) = (CooperativeId(0), CooperativeId(3));
    let old = world.entry_count(own);
    assert_eq!((old.resident.entries, old.check(&world.network, own)), (2, Ok(())));
    assert!(old.check(&world.network, other).is_err());
    assert!(old.check(&world.network, CooperativeId(1)).is_err());

    world.play("send b 0:0=1 -> 3:0=1");
    let (mut redated, mut lowered) = (old, world.entry_count(own));
    redated.certified = world.tip(ShardId(0)).clone();
    lowered.resident.entries -= 1;
    assert!([redated, lowered].iter().all(|proof| proof.check(&world.network, own).is_err()));
}

#[test]
fn a_block_of_history_with_any_of_its_entries_changed_is_refused() {
    let forgeries: [fn(&mut BlockDecisions); 7] = [
        |block| block.entries.extracts[1].movements[0].1.balance.0 += 1,
        |block| block.entries.extracts[1].movements[0].0 = 9,
        |block| drop(block.entries.extracts.pop()),
        |block| drop((block.entries.extracts.pop(), block.entries.leaves.pop())),
        |block| block.entries.memos.clear(),
        |block| drop(block.entries.memos.insert(9, Memo::of_reference("padding".to_owned()))),
        |block| block.entries = BlockEntries::empty(block.entries.roots, block.entries.salt),
    ];
    let check = |b: &BlockDecisions| b.entries.check(b.finality.header(), &b.decisions);
    let (_, genuine) = paid();
    assert_eq!(check(&genuine), Ok(()));
    for (index, forge) in forgeries.iter().enumerate() {
        let mut block = genuine.clone();
        forge(&mut block);
        assert!(check(&block).is_err(), "forgery {index}");
    }
}

#[test]
fn nothing_that_a_payee_is_sent_lets_it_test_a_guess_at_a_payrolls_other_lines() {
    let mut world = World::new();
    world.play("send wages 0:0=30 -> 1:0=10 2:0=20 \n settle");
    let digest = world.named["wages"].request.digest(&world.network);
    let shows_it = |bytes: Vec<u8>| bytes.windows(32).any(|it| it == digest.0);
    let [payers, payees] = [0, 1].map(|it| world.extract(CooperativeId(it), 1).unwrap());
    assert!(shows_it(encode(&payers)));
    assert!(!shows_it(encode(&payees)));
    assert!(!shows_it(payees.credit(1).unwrap().to_file()));
}

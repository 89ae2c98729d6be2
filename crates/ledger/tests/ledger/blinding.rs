//! Whoever has guessed all that a block did, but not its salt, can compute none of the hashes that
//! it is shown of other cooperatives. So it cannot check the guess.

use std::collections::BTreeSet;

use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountId, BookRoots, CooperativeId, Decision, DecisionGroup, DecisionProof, Digest,
    GROUP_LEAVES, Inputs, Rest, Salt, ShardId, SignatureBatch, Verified, encode, wire::ToClient,
};

use crate::harness::World;

const HOME: ShardId = ShardId(0);
const OWN: CooperativeId = CooperativeId(0);
const SECRET: Salt = Salt([7; 16]);

/// One block in which cooperative 0 pays its neighbour, and the neighbour pays others.
fn paid(salt: Salt) -> World {
    let mut world = World::among(12, |_| ());
    let transfers = ["0:0=1 -> 3:0=1", "3:1=5 -> 3:2=5", "3:3=7 -> 1:0=7"];
    let requests = transfers.map(|transfer| world.signed(transfer));
    let frames = world.frames(&requests);
    add(&mut world, Inputs { frames, salt, ..Inputs::default() });
    world
}

fn add(world: &mut World, inputs: Inputs) {
    let (tip, inputs) =
        (world.ledgers[HOME.index()].settled(), Verified::vouched_by_quorum(&inputs));
    world.finalize(tip.execute(tip.header().view + 1, world.now_ms, inputs));
}

/// Every hash of the latest block that cooperative 0 can get, but those of its own accounts.
fn shown(world: &World) -> BTreeSet<Digest> {
    let (block, account) = (world.history[HOME.index()].last().unwrap(), AccountId::new(0, 0));
    let (balance, count) = (world.balance_proof(account), world.entry_count(OWN));
    let (extract, header) = (world.extract(OWN, 1).unwrap(), block.finality.header());
    let decision = DecisionProof::new(&block.decisions, &block.tree(), 0);
    balance.check(&world.network, account).unwrap();
    count.check(&world.network, OWN).unwrap();
    extract.check().unwrap();
    decision.check(header).unwrap();

    let paths =
        [&balance.resident.1.path.0[..], &count.place.path.0, &extract.path.0, &decision.path.0];
    let roots = [header.inputs, header.residents, header.books, header.decisions, header.streams];
    let BookRoots { entries: extracts, rest: Rest { working, frames, .. } } =
        world.ledgers[HOME.index()].prove_books(&count.certified.certificate).roots;
    let books = [working, extracts, frames];
    let links = world.ledgers[HOME.index()].stream_heads().map(|head| head.link);
    paths.concat().into_iter().chain(roots).chain(books).chain(links).collect()
}

#[test]
fn no_hash_in_a_cooperatives_proofs_can_be_computed_without_the_salt() {
    let truth = shown(&paid(SECRET));
    assert_eq!(truth, shown(&paid(SECRET)));
    for guess in [Salt::default(), Salt([8; 16])] {
        assert!(truth.is_disjoint(&shown(&paid(guess))));
    }
}

#[test]
fn a_blind_is_of_no_use_for_another_place_or_another_leaf() {
    let [one, other] = [1, 2].map(|byte| Digest([byte; 32]));
    let blinds = [SECRET.blinds(&[one, one]), SECRET.blinds(&[other, other])].concat();
    assert_eq!(BTreeSet::from_iter(&blinds).len(), 4);
}

#[test]
fn a_root_is_the_same_with_or_without_its_tree() {
    for count in [0, 1, 2, 3, 1_024, 2_500] {
        let leaves = vec![Digest([1; 32]); count];
        assert_eq!(SECRET.root(leaves.clone()), SECRET.tree(leaves).root());
    }
}

#[test]
fn whoever_is_shown_a_credit_can_check_no_guess_at_its_balance_or_its_neighbours() {
    let [truth, guess] = [SECRET, Salt([8; 16])].map(|salt| {
        let proof = paid(salt).extract(CooperativeId(3), 1).unwrap().credit(1).unwrap();
        BTreeSet::from_iter(proof.path.0.into_iter().chain([proof.rest]))
    });
    assert!(truth.len() > 3 && truth.is_disjoint(&guess));
}

#[test]
fn every_decision_of_every_group_has_a_path_and_a_blind_of_its_own() {
    let block = paid(SECRET).history[HOME.index()].pop().unwrap();
    for count in [0, 1, 2, 7, 2 * GROUP_LEAVES, 2 * GROUP_LEAVES + 1, 5 * GROUP_LEAVES] {
        let decisions = Vec::from_iter((1..=count).map(|number| {
            let mut decision = Decision { shards: number as u16, ..block.decisions[0] };
            decision.key.submitter = CooperativeId(number.trailing_zeros());
            decision
        }));
        let (tree, mut blinds) = (Decision::salted_tree(&decisions, SECRET), BTreeSet::new());
        for place in 0..count {
            let DecisionProof { decision, position, path } =
                DecisionProof::new(&decisions, &tree, place);
            assert_eq!(path.root(decision.leaf(), position.into()), Some(tree.root()));
            assert!(blinds.insert(path.0[0]));
        }
        let leaves = decisions.iter().map(|it| (it.key.submitter, it.leaf())).collect();
        assert_eq!(block.entries.roots.root_of_decisions(leaves, SECRET), tree.root());
    }
}

#[test]
fn paths_that_are_checked_together_fail_if_any_one_is_false() {
    let block = paid(SECRET).history[HOME.index()].pop().unwrap();
    let decisions = Vec::from_iter(block.decisions.iter().copied().cycle().take(40));
    let (tree, mut header) =
        (Decision::salted_tree(&decisions, SECRET), block.finality.header().clone());
    header.decisions = tree.root();
    let spoilers: [fn(&mut DecisionProof); 5] = [
        |proof| proof.decision.shards += 1,
        |proof| proof.position ^= 1,
        |proof| proof.position |= 1 << 31,
        |proof| proof.path.0[0] = Digest::ZERO,
        |proof| _ = proof.path.0.pop(),
    ];
    for count in [1, 4, 40] {
        let proofs = Vec::from_iter((0..count).map(|at| DecisionProof::new(&decisions, &tree, at)));
        assert_eq!(DecisionProof::check_all(&proofs, &header), Ok(()));
        for (place, spoil) in (0..count).flat_map(|place| spoilers.map(|it| (place, it))) {
            let mut proofs = proofs.clone();
            spoil(&mut proofs[place]);
            assert!(DecisionProof::check_all(&proofs, &header).is_err());
        }
    }
}

#[test]
fn a_submitter_builds_the_path_of_each_decision_from_one_seed_and_one_path() {
    let block = paid(SECRET).history[HOME.index()].pop().unwrap();
    let decisions = Vec::from_iter(block.decisions.iter().copied().cycle().take(900));
    let tree = Decision::salted_tree(&decisions, SECRET);
    let groups = Vec::from_iter(tree.groups(&decisions, |submitter| submitter == OWN));
    let frame = |groups| encode(&ToClient::Groups { finality: block.finality.clone(), groups });
    let proofs = (0..900)
        .filter(|&at| decisions[at].key.submitter == OWN)
        .map(|at| DecisionProof::new(&decisions, &tree, at))
        .collect();
    let each = ToClient::Decisions { finality: block.finality.clone(), proofs };
    assert_eq!(ToClient::from_frame(&frame(groups.clone())).unwrap(), each);
    assert!(7 * frame(groups.clone()).len() < encode(&each).len());

    let impossible: [fn(&mut Vec<DecisionGroup>); 4] = [
        |groups| groups[0].decisions.clear(),
        |groups| groups[0].decisions.extend_from_within(..1),
        |groups| groups[0].path.0.resize(24, Digest::ZERO),
        |groups| *groups = vec![groups[0].clone(); 5],
    ];
    for spoil in impossible {
        let mut groups = groups.clone();
        spoil(&mut groups);
        assert!(ToClient::from_frame(&frame(groups)).is_err());
    }
}

#[test]
fn a_block_without_a_salt_keeps_its_parents() {
    let [one, other] = [SECRET, Salt([8; 16])].map(|salt| {
        let mut world = paid(salt);
        add(&mut world, Inputs::default());
        world.balance_proof(AccountId::new(0, 0)).resident.1.path.0.pop()
    });
    assert_ne!(one, other);
}

#[test]
fn snapshots_history_and_slices_are_checked_with_the_salt() {
    let (world, batch) = (paid(SECRET), &mut SignatureBatch::default());
    let ledger = &world.ledgers[HOME.index()];
    let restore =
        |bytes: &[u8]| Ledger::restore(world.network.clone(), ledger.header().clone(), bytes);
    let mut snapshot = ledger.snapshot();
    let (account, certificate) = (AccountId::new(0, 0), &world.tip(HOME).certificate);
    assert_eq!(
        restore(&snapshot).unwrap().prove(account, certificate),
        ledger.prove(account, certificate)
    );
    let at = snapshot.windows(16).position(|bytes| bytes == SECRET.0).unwrap();
    snapshot[at] ^= 1;
    assert!(restore(&snapshot).is_err());

    let mut block = world.history[HOME.index()].last().unwrap().clone();
    block.check(&world.network, HOME, batch).unwrap();
    block.entries.salt.0[0] ^= 1;
    assert!(block.check(&world.network, HOME, batch).is_err());

    let mut slice = world.slice(HOME, ShardId(1));
    slice.proof.check(&world.network, ShardId(1), &slice.delivery, batch).unwrap();
    slice.proof.blind.0[0] ^= 1;
    assert!(slice.proof.check(&world.network, ShardId(1), &slice.delivery, batch).is_err());
}

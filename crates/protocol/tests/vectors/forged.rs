//! Receipts that prove nothing, each for one reason.

use tallyport_protocol::{
    AccountChange, AccountId, Action, Certificate, CooperativeId, Decision, Domain, Lasting,
    MAX_LEGS, MAX_LIFETIME_MS, Outcome, Reason, Receipt, Request, ShardId, ShardProof, Signature,
    Vote, VoteKind, encode, merkle,
};

use crate::{
    Cases,
    genuine::with_path_of,
    mint::{Mint, crossing, crowded, filler, local, named, request, transfer},
};

const HOME: ShardId = ShardId(1);
const ABORTED: Outcome = Outcome::Aborted { reason: Reason::InsufficientFunds, leg: 0 };

pub fn add(cases: &mut Cases, mint: &Mint) {
    add_files(cases, mint);
    add_tags(cases, mint);
    add_requests(cases, mint);
    add_shards(cases, mint);
    add_decisions(cases, mint);
    add_paths(cases, mint);
    add_chains(cases, mint);
    add_signers(cases, mint);
    add_votes(cases, mint);
}

/// A commit on one shard, after `forge` has been at its proof.
pub fn with_proof(mint: &Mint, forge: impl FnOnce(&mut ShardProof)) -> Receipt {
    let mut receipt = mint.commit(local());
    forge(&mut receipt.proofs[0]);
    receipt
}

/// The same, for its certificate and the vote that it should be on.
pub fn with_certificate(mint: &Mint, forge: impl FnOnce(&mut Certificate, Vote)) -> Receipt {
    with_proof(mint, |proof| {
        let certified = &mut proof.finality.certified;
        forge(&mut certified.certificate, certified.header.finalize_vote());
    })
}

/// A receipt's file, with the first `old` in it replaced.
pub fn spliced(receipt: &Receipt, old: &[u8], new: &[u8]) -> Vec<u8> {
    let file = receipt.to_file();
    let start = file.windows(old.len()).position(|window| window == old).unwrap();
    [&file[..start], new, &file[start + old.len()..]].concat()
}

fn add_files(cases: &mut Cases, mint: &Mint) {
    let receipt = mint.commit(local());
    let file = receipt.to_file();
    cases.garbled("an empty file", "not_a_receipt", &[]);
    cases.garbled("another format", "not_a_receipt", &spliced(&receipt, b"1\n", b"2\n"));
    let fifth = receipt.proofs[0].finality.certified.certificate.signatures[4];
    for (name, file) in [
        ("only the first line", file[..20].to_vec()),
        ("cut in the middle", file[..file.len() / 2].to_vec()),
        ("cut by one byte", file[..file.len() - 1].to_vec()),
        ("a trailing zero", [&file[..], &[0]].concat()),
        ("two receipts in a row", file.repeat(2)),
        ("a certificate of four signatures", spliced(&receipt, &fifth.0, &[])),
        ("four billion debits", spliced(&receipt, &encode(&[1, 1, 7]), &encode(&[-1, 1, 7]))),
        ("a reference of gigabytes", spliced(&receipt, b"\0rent", b"\xffrent")),
        ("a reference that is not UTF-8", spliced(&receipt, b"rent", b"re\xc0\x80")),
        ("a reference with half a character", spliced(&receipt, b"rent", b"r\xed\xa0\x80")),
    ] {
        cases.garbled(name, "encoding", &file);
    }
}

fn add_tags(cases: &mut Cases, mint: &Mint) {
    let open = request(Action::Account(AccountId::new(1, 7), AccountChange::Open));
    let receipt = mint.decide(open, ABORTED, &[HOME]);
    let action = encode(&Lasting(&receipt.request.action));
    let decision = encode(&receipt.proofs[0].decision.decision);
    for (name, old, place, tag) in [
        ("action", &action, 0, 2),
        ("change", &action, 9, 5),
        ("outcome", &decision, 52, 2),
        ("reason", &decision, 53, 200),
    ] {
        let mut new = old.clone();
        new[place] = tag;
        cases.garbled(&format!("an unknown {name}"), "encoding", &spliced(&receipt, old, &new));
    }
}

fn add_requests(cases: &mut Cases, mint: &Mint) {
    let (receipt, old) = (mint.commit(named("x")), encode(&named("x")));
    let unknown = [&[3], &old[1..]].concat();
    cases.garbled("a request of version 3", "encoding", &spliced(&receipt, &old, &unknown));
    let needless = [&old[..old.len() - 6], &[0; 5]].concat();
    let name = "a request in version 2 that version 1 can express";
    cases.garbled(name, "encoding", &spliced(&receipt, &old, &needless));
    let aimless = [&old[..old.len() - 1], &[99]].concat();
    cases.garbled("an unknown purpose", "encoding", &spliced(&receipt, &old, &aimless));

    let too_late = local().key.id.time_ms() + MAX_LIFETIME_MS + 1;
    let mut stranger = transfer("4:7=5", "1:8=5", "");
    stranger.key.submitter = CooperativeId(4);
    let foreign = request(Action::Account(AccountId::new(2, 7), AccountChange::Freeze));
    let rounded = 1_u64 << 53;
    let too_much = |member| format!("1:{member}={} 1:{}=1", u64::MAX, member + 1);
    for (name, request) in [
        ("an end-to-end id of 36 characters", named(&"x".repeat(36))),
        ("too long a lifetime", Request { expires_ms: too_late, ..local() }),
        ("an unknown submitter", stranger),
        ("another's first debit", transfer("2:7=5", "1:8=5", "")),
        ("another's account", foreign),
        ("a sum of 2^53", transfer(&format!("1:7={rounded}"), &format!("1:8={rounded}"), "")),
        ("no legs", transfer("", "", "")),
        ("too many legs", crowded(MAX_LEGS + 1)),
        ("a reference of 141 bytes", transfer("1:7=5", "1:8=5", &("é".repeat(70) + "."))),
        ("an amount of zero", transfer("1:7=5", "1:8=5 1:9=0", "")),
        ("an account named twice", transfer("1:7=5", "1:7=5", "")),
        ("sums that differ", transfer("1:7=5", "1:8=6", "")),
        ("sums that overflow alike", transfer(&too_much(1), &too_much(3), "")),
    ] {
        cases.forged(&format!("a certified request with {name}"), "request", &mint.commit(request));
    }
}

fn add_shards(cases: &mut Cases, mint: &Mint) {
    let whole = mint.commit(crossing());
    let with = |places: &[usize]| Receipt {
        request: crossing(),
        proofs: places.iter().map(|&place| whole.proofs[place].clone()).collect(),
    };
    cases.forged("no proof", "shards", &with(&[]));
    cases.forged("a commit without its home", "shards", &with(&[0]));
    cases.forged("a commit by home alone", "shards", &with(&[1]));
    cases.forged("a proof too many", "shards", &with(&[0, 1, 1]));
    cases.forged("one shard's proof twice", "shard", &with(&[1, 1]));
    cases.forged("proofs out of order", "shard", &with(&[1, 0]));
    let by = |outcome, shards: &[ShardId]| mint.decide(crossing(), outcome, shards);
    cases.forged("a home that says it is alone", "shards", &by(Outcome::Committed, &[HOME]));
    let bystander = by(Outcome::Committed, &[ShardId(2), HOME]);
    cases.forged("a shard that is not involved", "shard", &bystander);
    cases.forged("an abort that is not home's", "shard", &by(ABORTED, &[ShardId(0)]));
    cases.forged("an abort by two shards", "shards", &by(ABORTED, &[ShardId(0), HOME]));
}

fn add_decisions(cases: &mut Cases, mint: &Mint) {
    for (name, request) in [
        ("payee", transfer("1:7=1250", "1:9=1250", "rent")),
        ("amount", transfer("1:7=9250", "1:8=9250", "rent")),
        ("reference", transfer("1:7=1250", "1:8=1250", "debt")),
    ] {
        let receipt = Receipt { request, ..mint.commit(local()) };
        cases.forged(&format!("the proof of a transfer with another {name}"), "decision", &receipt);
    }
    cases.forged("another network's receipt", "decision", &Mint::new(2).commit(local()));

    let mut second_says = |name, edit: fn(&mut Decision)| {
        let mut receipt = mint.commit(crossing());
        let mut decision = receipt.proofs[1].decision.decision;
        edit(&mut decision);
        receipt.proofs[1] = mint.prove(HOME, decision, 0, 2);
        cases.forged(&format!("a second shard that certifies {name}"), "decision", &receipt);
    };
    second_says("an abort", |decision| decision.outcome = ABORTED);
    second_says("another id", |decision| decision.key.id.0[15] ^= 1);
    second_says("another submitter", |decision| decision.key.submitter = CooperativeId(2));
    second_says("another number of shards", |decision| decision.shards = 3);
}

fn add_paths(cases: &mut Cases, mint: &Mint) {
    let mut turned = mint.decide(local(), ABORTED, &[HOME]);
    turned.proofs[0].decision.decision.outcome = Outcome::Committed;
    cases.forged("an abort rewritten as a commit", "path", &turned);
    cases.forged("too long a path", "path", &with_path_of(mint, 65));

    let mut forge = |name, forge: &dyn Fn(&mut ShardProof)| {
        cases.forged(name, "path", &with_proof(mint, forge));
    };
    forge("another position", &|proof| proof.decision.position ^= 1);
    forge("a position beyond the tree", &|proof| proof.decision.position += 8);
    forge("a path cut short", &|proof| proof.decision.path.0.truncate(2));
    // The block has a leaf whose bytes are two digests, and the first is the forged decision's.
    forge("a leaf offered as an inner node", &|proof| {
        let children = [proof.decision.decision.leaf(), filler(1)];
        let root = merkle::parent(&Domain::new("tallyport decision").hash(&children), &filler(2));
        (proof.decision.position, proof.decision.path.0) = (0, vec![filler(1), filler(2)]);
        mint.recertify(proof, |header| header.decisions = root);
    });
    forge("an inner node offered as a leaf", &|proof| {
        let node = Domain::new("tallyport node").hash(&proof.decision.decision);
        let root = proof.decision.path.root(node, proof.decision.position.into()).unwrap();
        mint.recertify(proof, |header| header.decisions = root);
    });
}

fn add_chains(cases: &mut Cases, mint: &Mint) {
    let mut forge = |name, step, forge: &dyn Fn(&mut ShardProof)| {
        let mut receipt = with_proof(mint, |proof| (0..2).for_each(|_| mint.descend(proof)));
        forge(&mut receipt.proofs[0]);
        cases.forged(name, step, &receipt);
    };
    forge("a chain whose first link is broken", "chain", &|proof| {
        proof.finality.ancestors[0].height += 1;
    });
    forge("a chain whose last link is broken", "chain", &|proof| {
        mint.recertify(proof, |header| header.parent = filler(9));
    });
    forge("a chain with a gap", "chain", &|proof| proof.finality.ancestors.truncate(1));
    forge("a chain backwards", "path", &|proof| proof.finality.ancestors.reverse());
}

fn add_signers(cases: &mut Cases, mint: &Mint) {
    let mut forge = |name, step, forge: &dyn Fn(&mut Certificate)| {
        cases.forged(name, step, &with_certificate(mint, |certificate, _| forge(certificate)));
    };
    forge("no signers", "signers", &|certificate| certificate.signers = 0);
    forge("four signers", "signers", &|certificate| certificate.signers &= !(1 << 6));
    forge("four signers and a blank", "signature", &|certificate| {
        certificate.signatures[4] = Signature([0; 64]);
    });
    forge("a repeated signer", "signature", &|certificate| {
        certificate.signatures[4] = certificate.signatures[3];
    });
    forge("signatures out of order", "signature", &|certificate| certificate.signatures.swap(0, 1));
    for (name, signers) in [("six signers", 0b11_1111), ("an eighth replica", 0b1000_1111)] {
        let receipt = with_certificate(mint, |certificate, vote| {
            *certificate = mint.sign(HOME, signers, &vote.digest(&mint.network));
        });
        cases.forged(name, "signers", &receipt);
    }
    let mut receipt = mint.commit(crossing());
    receipt.proofs[1].finality.certified.certificate.signatures[4].0[40] ^= 1;
    cases.forged("the last shard's last signature is wrong", "signature", &receipt);
}

fn add_votes(cases: &mut Cases, mint: &Mint) {
    let next_epoch = with_proof(mint, |proof| mint.recertify(proof, |header| header.zero = 1));
    cases.forged("a header of another epoch", "epoch", &next_epoch);
    let altered = with_proof(mint, |proof| proof.finality.certified.header.height += 1);
    cases.forged("a header changed after it was signed", "signature", &altered);

    let mut forge = |name, forge: &dyn Fn(Vote) -> Certificate| {
        let receipt = with_certificate(mint, |certificate, vote| *certificate = forge(vote));
        cases.forged(name, "signature", &receipt);
    };
    let digest = |vote: Vote| vote.digest(&mint.network);
    forge("another shard's keys", &|vote| mint.sign(ShardId(2), 0b1_1111, &digest(vote)));
    forge("another network's keys", &|vote| Mint::new(2).sign(HOME, 0b1_1111, &digest(vote)));
    forge("the same keys' votes in another network", &|vote| {
        mint.with_manifest(|manifest| manifest.rules.id_lead_ms += 1).vote(&vote)
    });
    forge("votes of another epoch", &|vote| mint.vote(&Vote { zero: 1, ..vote }));
    forge("votes of another view", &|vote| mint.vote(&Vote { view: vote.view + 1, ..vote }));
    forge("a nullification", &|vote| mint.vote(&Vote { kind: VoteKind::Nullify, ..vote }));
    forge("a notarization", &|vote| {
        let VoteKind::Finalize { parent_view, block } = vote.kind else { unreachable!() };
        mint.vote(&Vote { kind: VoteKind::Notarize { parent_view, block }, ..vote })
    });
}

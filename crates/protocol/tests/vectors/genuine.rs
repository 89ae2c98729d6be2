//! Valid receipts: each shape, each case of each tag, and each limit reached.

use tallyport_protocol::{
    AccountChange, AccountId, Action, Decision, DecisionProof, MAX_LEGS, MAX_LIFETIME_MS, Outcome,
    Reason, Receipt, Salt, ShardId, merkle,
};

use crate::{
    Cases,
    mint::{Mint, crossing, crowded, filler, local, named, request, transfer},
};

/// The first vectors, this many, have between them every field that there is.
pub const SHAPES: usize = 3;

pub fn add(cases: &mut Cases, mint: &Mint) {
    let abort = |request, reason, leg| {
        mint.decide(request, Outcome::Aborted { reason, leg }, &[ShardId(1)])
    };
    let change = |change| request(Action::Account(AccountId::new(1, 7), change));

    let payroll = transfer("1:7=3000 2:1=5", "2:9=1250 3:4=1750 0:2=5", "Löhne, 5 月");
    cases.valid("a commit on three shards, with two payers", &mint.commit(payroll));
    let mut late = mint.commit(local());
    (0..2).for_each(|_| mint.descend(&mut late.proofs[0]));
    cases.valid("a block that is final through its grandchild", &late);
    cases.valid("a change aborted", &abort(change(AccountChange::Close), Reason::AccountInUse, 0));

    cases.valid("a commit on one shard", &mint.commit(local()));
    cases.valid("a commit whose home is not the first shard", &mint.commit(crossing()));
    let mut careful = crossing();
    if let Action::Transfer(transfer) = &mut careful.action {
        transfer.full_vote = true;
    }
    cases.valid("a commit that asked for the full vote", &mint.commit(careful));
    for each in [AccountChange::Open, AccountChange::Freeze, AccountChange::Unfreeze] {
        cases.valid(&format!("a change committed: {each:?}"), &mint.commit(change(each)));
    }
    for (reason, leg) in [
        (Reason::InsufficientFunds, 0),
        (Reason::FundsHeld, 0),
        (Reason::AccountFrozen, 1),
        (Reason::AccountClosed, 1),
        (Reason::Expired, 0),
        (Reason::ShardUnavailable, 1),
    ] {
        cases.valid(&format!("an abort: {reason}"), &abort(crossing(), reason, leg));
    }
    let stranger = || transfer("1:7=5", "99:0=5", "");
    cases.valid(
        "an abort for an unknown cooperative",
        &abort(stranger(), Reason::UnknownAccount, 1),
    );
    cases.valid("an unknown cooperative adds no shard", &mint.commit(stranger()));
    let opened_twice = abort(change(AccountChange::Open), Reason::AccountExists, 0);
    cases.valid("an account opened twice", &opened_twice);
    cases
        .valid("an account too many", &abort(change(AccountChange::Open), Reason::LimitReached, 0));
    cases.valid("a false co-signature", &abort(crossing(), Reason::NotSigned, 0));
    add_limits(cases, mint);
}

fn add_limits(cases: &mut Cases, mint: &Mint) {
    let most = (1_u64 << 53) - 1;
    let mut extreme = transfer(&format!("1:7={most}"), &format!("1:8={most}"), &"é".repeat(70));
    extreme.expires_ms = extreme.key.id.time_ms() + MAX_LIFETIME_MS;
    cases.valid("the most money, reference and lifetime", &mint.commit(extreme));
    cases.valid("the most legs", &mint.commit(crowded(MAX_LEGS)));
    cases.valid("the longest end-to-end id", &mint.commit(named(&"月".repeat(35))));
    for member in [u32::MAX.into(), 1 << 32, u64::MAX] {
        let payment = transfer("1:7=5", &format!("3:{member}=5"), "");
        cases.valid(&format!("a payment to member {member}"), &mint.commit(payment));
    }
    let open = Action::Account(AccountId::new(1, (1 << 53) + 1), AccountChange::Open);
    cases.valid("a change in version 2", &mint.commit(request(open)));
    let whole_blocks = transfer("1:7=5", "1:8=5", &"x".repeat(22));
    cases.valid("a request that is hashed without padding", &mint.commit(whole_blocks));

    for (name, position, count) in [("the only decision", 0, 1), ("the last of five", 4, 5)] {
        let mut receipt = mint.commit(local());
        let decision = receipt.proofs[0].decision.decision;
        receipt.proofs[0] = mint.prove(ShardId(1), decision, position, count);
        cases.valid(&format!("{name} in its block"), &receipt);
    }
    let mut blinded = mint.commit(local());
    let proof = &mut blinded.proofs[0];
    let own = proof.decision.decision;
    let block =
        [Decision { request: filler(0), ..own }, own, Decision { request: filler(2), ..own }];
    let tree = Decision::salted_tree(&block, Salt([7; 16]));
    proof.decision = DecisionProof::new(&block, &tree, 1);
    mint.recertify(proof, |header| header.decisions = tree.root());
    cases.valid("a decision whose first sibling is its blind", &blinded);
    cases.valid("the longest path", &with_path_of(mint, 64));
}

/// A receipt whose path has this many digests, and does lead to its header.
pub fn with_path_of(mint: &Mint, length: u8) -> Receipt {
    let mut receipt = mint.commit(local());
    let proof = &mut receipt.proofs[0];
    proof.decision.position = 0;
    proof.decision.path.0 = (0..length).map(filler).collect();
    let leaf = proof.decision.decision.leaf();
    let root = proof.decision.path.0.iter().fold(leaf, |node, next| merkle::parent(&node, next));
    mint.recertify(proof, |header| header.decisions = root);
    receipt
}

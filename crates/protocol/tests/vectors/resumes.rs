//! Receipts from before, between and after two resumes of shard 0 in format 1.

use tallyport_protocol::{
    AccountChange, AccountId, Action, CooperativeId, OldResume, Receipt, Request, RequestId,
    ShardId,
};

use crate::{
    Cases,
    mint::{Mint, filler},
};

pub fn resumed(mint: &Mint) -> Mint {
    let resume = |(shard, view)| OldResume {
        shard: ShardId(shard),
        height: view - 90,
        view,
        block: filler(9),
        vouchers: Vec::from_iter((1..6).map(filler)),
    };
    mint.with_manifest(|manifest| {
        manifest.resumes = [(0, 600), (2, 100), (0, 700)].map(resume).into()
    })
}

pub fn add(cases: &mut Cases, original: &Mint, twice: &Mint) {
    let once = twice.with_manifest(|manifest| manifest.resumes.truncate(1));
    cases.valid("the block that a shard resumed from", &in_view(original, 600));
    cases.forged("a block that was lost at a resume", "signature", &in_view(original, 601));
    cases.valid("a block after a resume", &in_view(&once, 601));
    cases.valid("the block that it resumed from again", &in_view(&once, 700));
    cases.forged("a block that was lost at the second resume", "signature", &in_view(&once, 701));
    let redrawn = twice.with_manifest(|manifest| manifest.resumes[2].vouchers[0] = filler(6));
    cases.forged(
        "a block after a resume with other vouchers",
        "signature",
        &in_view(&redrawn, 701),
    );
    cases.valid("a block after both resumes", &in_view(twice, 701));
}

pub fn in_view(mint: &Mint, view: u64) -> Receipt {
    let freeze = Action::Account(AccountId::new(0, 1), AccountChange::Freeze);
    let mut receipt =
        mint.commit(Request::new(CooperativeId(0), RequestId([1; 16]), 1_000, freeze));
    mint.recertify(&mut receipt.proofs[0], |header| header.view = view);
    receipt
}

//! A proof is checked by the directory of its own epoch.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{
    Amount, Cooperative, Manifest, Opening, Outcome, ProofError, Receipt, ReceiptError, SecretKey,
    ShardId, Stamp,
};

use crate::mint::{Mint, crossing, local};

fn verdict(mint: &Mint, receipt: &Receipt) -> Result<Outcome, ProofError> {
    receipt.verify(&mint.network, &mut ChaCha8Rng::seed_from_u64(0)).map_err(|error| match error {
        ReceiptError::Proof(error) => error,
        other => panic!("{other}"),
    })
}

#[test]
fn a_receipt_stays_valid_after_its_signers_have_retired_and_its_payee_has_moved() {
    let first = Mint::new(0);
    let second = first.next_epoch(|manifest| manifest.cooperatives[3].shard = ShardId(1));
    let third = second.next_epoch(|_| ());
    let [before, after] = [&first, &second].map(|mint| mint.commit(crossing()));
    assert_eq!((before.proofs.len(), after.proofs.len()), (2, 1));
    assert_eq!(verdict(&third, &before), Ok(Outcome::Committed));
    assert_eq!(verdict(&third, &after), Ok(Outcome::Committed));
}

#[test]
fn a_payees_shard_may_be_in_a_later_epoch_than_home() {
    let first = Mint::new(0);
    let second = first.next_epoch(|_| ());
    let mut receipt = first.commit(crossing());
    receipt.proofs[0] = second.commit(crossing()).proofs.remove(0);
    assert_eq!(verdict(&second, &receipt), Ok(Outcome::Committed));
    assert_eq!(verdict(&first, &receipt), Err(ProofError::Epoch));
}

#[test]
fn keys_count_only_in_their_own_epoch() {
    let first = Mint::new(0);
    let second = first.next_epoch(|_| ());
    for (signer, claimed) in [(&first, 1), (&second, 0)] {
        let mut receipt = signer.commit(local());
        signer.recertify(&mut receipt.proofs[0], |header| header.stamp = Stamp::new(claimed));
        assert_eq!(verdict(&second, &receipt), Err(ProofError::Signature));
    }
}

#[test]
fn retired_keys_cannot_make_a_later_epochs_block_final_through_a_descendant() {
    let first = Mint::new(0);
    let second = first.next_epoch(|_| ());
    let mut receipt = second.commit(local());
    first.descend(&mut receipt.proofs[0]);
    first.recertify(&mut receipt.proofs[0], |header| header.stamp = Stamp::new(0));
    assert_eq!(verdict(&second, &receipt), Err(ProofError::Chain));
}

#[test]
fn a_new_cooperative_changes_neither_the_id_nor_the_opening_total() {
    let first = Mint::new(0);
    let key = SecretKey::generate(&mut ChaCha8Rng::seed_from_u64(77)).public();
    let second =
        first.next_epoch(|it| it.cooperatives.push(Cooperative { shard: ShardId(2), key }));
    assert_eq!(second.network.genesis(), first.network.genesis());
    assert_eq!(second.network.residents(ShardId(2)).len(), 2);
    assert_eq!(second.network.at(0_u32).unwrap().residents(ShardId(2)).len(), 1);
}

#[test]
fn no_epoch_changes_the_opening_or_drops_a_member() {
    let mint = Mint::new(0);
    let richer = Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(901) };
    let edits: [&dyn Fn(&mut Manifest); 3] = [
        &|manifest| manifest.opening = richer.clone(),
        &|manifest| manifest.cooperatives.truncate(3),
        &|manifest| {
            manifest.cooperatives[2].shard = ShardId(0);
            manifest.replicas.truncate(14);
        },
    ];
    for edit in edits {
        let mut manifest = mint.network.manifest().clone();
        edit(&mut manifest);
        assert!(mint.followed_by(manifest).is_err());
    }
}

//! Opening, freezing and closing; genesis; and the proofs of balances.

use std::sync::Arc;

use tallyport_ledger::{GenesisError, Ledger};
use tallyport_protocol::{
    Account, AccountId, Amount, Network, OpeningBalances, ProofError, ShardId,
};

use crate::harness::{World, manifest, play, rng};

#[test]
fn each_change_is_allowed_only_where_it_makes_sense() {
    let table = "
        open 0:10     | committed                | 0:10 has 0
        open 0:63     | committed                | 0:63 has 0
        open 0:64     | committed                | 0:64 has 0
        open 0:0      | account_exists at leg 0  | 0:0 has 100
        freeze 0:11   | unknown_account at leg 0 | 0:11 has 0 unknown
        unfreeze 0:11 | unknown_account at leg 0 | 0:11 has 0 unknown
        close 0:11    | unknown_account at leg 0 | 0:11 has 0 unknown
        close 0:0     | account_in_use at leg 0  | 0:0 has 100
        freeze 0:0    | committed                | 0:0 has 100 frozen
        freeze 0:0    | committed                | 0:0 has 100 frozen
        open 0:0      | account_exists at leg 0  | 0:0 has 100 frozen
        unfreeze 0:0  | committed                | 0:0 has 100
        freeze 0:10   | committed                | 0:10 has 0 frozen
        close 0:10    | committed                | 0:10 has 0 closed
        open 0:10     | account_closed at leg 0  | 0:10 has 0 closed
        unfreeze 0:10 | account_closed at leg 0  | 0:10 has 0 closed
        freeze 0:10   | account_closed at leg 0  | 0:10 has 0 closed";
    let mut world = World::new();
    for row in table.trim().lines() {
        let [change, outcome, state] = Vec::from_iter(row.split('|'))[..] else { panic!("{row}") };
        world.play(&format!("send a {change} \n expect a {outcome} \n expect {state}"));
    }
    world.aftermath();
}

#[test]
fn a_new_account_can_be_paid_in_the_block_that_opens_it() {
    play(
        "
        sign early 0:0=5 -> 3:40=5
        sign open open 3:40
        sign paid 0:0=5 -> 3:40=5
        submit early open paid
        expect early unknown_account at leg 1
        expect 3:40 has 5
        ",
    );
}

#[test]
fn a_freeze_does_not_take_back_a_yes_vote() {
    play(
        "
        send a 0:0=10 1:0=10 -> 2:0=20
        deliver 0>1 0>2
        send - freeze 0:0
        send - freeze 1:0
        send - freeze 2:0
        settle
        expect a committed
        expect 0:0 has 90 frozen
        expect 1:0 has 90 frozen
        expect 2:0 has 120 frozen
        ",
    );
}

#[test]
fn an_account_that_is_owed_a_credit_cannot_close() {
    play(
        "
        send - open 0:10
        send - open 1:10
        send a 0:0=20 -> 0:10=10 1:10=5 2:10=5
        deliver 0>1
        send here close 0:10
        send there close 1:10
        expect here account_in_use at leg 0
        expect there account_in_use at leg 0
        settle
        expect a unknown_account at leg 3
        send there close 1:10
        expect there committed
        ",
    );
}

#[test]
fn every_member_number_has_a_proof_whether_or_not_it_has_an_account() {
    for member_limit in [16, 64, 1024] {
        let mut world = World::with(|manifest| manifest.rules.member_limit = member_limit);
        let last = member_limit - 1;
        world.play(&format!("send - open 3:{last} \n send - 3:9=7 -> 3:{last}=3 1:0=4"));
        let listed = Vec::from_iter(world.ledgers[0].accounts());
        assert_eq!(listed.len(), 21);
        for id in [0, 3]
            .into_iter()
            .flat_map(|c| (0..=last).map(move |m| AccountId::new(c, u64::from(m))))
        {
            let entry = listed.iter().find(|entry| entry.0 == id);
            assert_eq!(world.account(id), entry.map_or(Account::default(), |entry| entry.1));
        }
        let proof = world.balance_proof(AccountId::new(3, u64::from(last)));
        assert_eq!(proof.certified.verify(&world.network, ShardId(0), &mut rng()), Ok(()));
    }
}

#[test]
fn a_proof_says_nothing_of_another_page() {
    let mut world = World::new();
    world.play("send - 0:0=1 -> 3:0=1");
    let check = |proved: &str, claimed: &str| {
        world.balance_proof(proved.parse().unwrap()).check(&world.network, claimed.parse().unwrap())
    };
    assert_eq!(check("0:16", "0:0"), Err(ProofError::Path), "an account was proved absent");
    assert_eq!(check("0:0", "3:0"), Err(ProofError::Path));
    assert_eq!(check("3:64", "0:64"), Err(ProofError::Path), "a neighbour's index was taken");
    assert_eq!(check("0:0", "1:0"), Err(ProofError::Shard));
    let certificate = &world.tip(ShardId(0)).certificate;
    assert_eq!(world.ledgers[0].prove(AccountId::new(1, 0), certificate), None);
}

fn import(named: &str, given: Option<&str>) -> Result<Ledger, GenesisError> {
    let parse = |lines| OpeningBalances::from_csv(format!("account,balance\n{lines}").as_bytes());
    let (mut manifest, _) = manifest(3);
    manifest.opening = parse(named).unwrap().opening();
    let network = Arc::new(Network::new(manifest).unwrap());
    Ledger::genesis(network, ShardId(0), given.map(|lines| parse(lines).unwrap()).as_ref())
}

#[test]
fn an_imported_genesis_has_the_listed_accounts_of_its_shard_and_no_others() {
    let lines = "3:63,5\n1:0,6\n0:2,0";
    let ledger = import(lines, Some(lines)).unwrap();
    let accounts = Vec::from_iter(ledger.accounts().map(|(id, account)| (id, account.balance)));
    assert_eq!(accounts, [(AccountId::new(0, 2), Amount(0)), (AccountId::new(3, 63), Amount(5))]);
}

#[test]
fn balances_that_do_not_fit_the_manifest_are_refused() {
    assert!(matches!(import("0:0,5", None), Err(GenesisError::OtherBalances)));
    assert!(matches!(import("0:0,5", Some("0:1,5")), Err(GenesisError::OtherBalances)));
    assert!(matches!(import("6:0,5", Some("6:0,5")), Err(GenesisError::OutOfRange(_))));
    let lines = |count| String::from_iter((0..count).map(|it| format!("1:{it}000000000,5\n")));
    assert!(import(&lines(64), Some(&lines(64))).is_ok());
    assert!(matches!(import(&lines(65), Some(&lines(65))), Err(GenesisError::OverLimit(_))));
}

//! A cooperative that replaces its own key more than once, or at a bad moment.

use std::{fs, io::Write};

use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config, unix_ms};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Rekey, Request, RequestId, Transfer, encode,
};

use crate::{
    amendments::party,
    harness::{ONE_SHARD, Scratch},
};

#[test]
fn a_rekey_that_lost_to_another_under_its_number_is_signed_again() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (folder, id) =
        (NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), CooperativeId(1));
    let (recovery, now_ms) = (folder.recovery_key(id, None).unwrap(), unix_ms());
    let [first, second] = ["first", "second"].map(|dir| {
        party(&scratch, dir, 1);
        let made = scratch.json(&format!("amend keygen {dir}/cooperatives/1.next.key"), 0);
        let key = made["key"].as_str().unwrap().parse().unwrap();
        let rekey = Rekey::sign(folder.network(), id, key, now_ms, &recovery).unwrap();
        // Each has begun, as if its command had been cut short, before either has heard of the other.
        let own = NetworkFolder::open(&scratch.path(dir)).unwrap();
        own.live_network().learn_rekeys(std::slice::from_ref(&rekey)).unwrap();
        own.save_amendments().unwrap();
        format!("amend --dir {dir} rekey 1 --consent {}", hex::encode(encode(&rekey)))
    });
    scratch.json(&first, 0);
    scratch.json(&format!("{second} --timeout 1"), 3);

    scratch.json("amend --dir second rekey 1 --recovery-key tallyport-dev/recovery/1.key", 0);
    scratch.json("transfer --dir second --from 1:1=1.00 --to 2:1=1.00", 0);
}

#[test]
fn a_rekey_does_not_take_up_a_key_that_an_earlier_one_left() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    scratch.json("amend keygen tallyport-dev/cooperatives/1.next.key", 0);
    let read = |name| fs::read(scratch.path("tallyport-dev/cooperatives").join(name)).unwrap();
    let stolen = read("1.next.key");
    scratch.json("amend rekey 1", 0);
    assert!(read("1.key") != stolen, "a thief who copied the folder has the new key");
}

#[test]
fn a_rekey_that_is_refused_leaves_the_next_key_alone() {
    let scratch = Scratch::new();
    scratch.create();
    party(&scratch, "owner", 1);
    scratch.json("amend keygen owner/cooperatives/1.next.key", 0);
    let read = || fs::read(scratch.path("owner/cooperatives/1.next.key")).unwrap();
    let made = read();
    scratch.run("amend --dir owner rekey 1").exits(2).says("recovery");
    assert!(read() == made, "the key is gone");
}

#[test]
fn a_rekey_does_not_take_the_key_of_one_that_is_under_way() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    scratch.shell("mkfifo slow").exits(0);
    let mut first = scratch.command("amend rekey 1 --recovery-key slow").spawn().unwrap();
    let mut slow = fs::File::options().write(true).open(scratch.path("slow")).unwrap();
    let second = scratch.run("amend rekey 1");
    slow.write_all(&fs::read(scratch.path("tallyport-dev/recovery/1.key")).unwrap()).unwrap();
    drop(slow);
    assert!(first.wait().unwrap().success());
    second.exits(2).says("another `amend rekey 1` is running");
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
}

#[test]
fn a_key_that_is_replaced_while_a_gateway_starts_is_taken_up_before_it_serves() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let (folder, id) =
        (NetworkFolder::open(&scratch.path("tallyport-dev")).unwrap(), CooperativeId(1));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let connect = || {
        let credentials = folder.credentials_of([id]).unwrap();
        Client::connect(folder.live_network().clone(), credentials, Config::default()).unwrap()
    };
    let starting = connect();
    scratch.json("amend rekey 1", 0);

    folder.keep_current(starting.clone(), drop, || {}).unwrap();
    let request = Request::new(id, RequestId::new(0, &mut rand::rng()), 0, payment());
    assert_eq!(starting.cosign(id, &request), connect().cosign(id, &request));
}

fn payment() -> Action {
    let leg = |cooperative| Leg { account: AccountId::new(cooperative, 0), amount: Amount(1) };
    let (debits, credits) = (vec![leg(1)].into(), vec![leg(2)].into());
    Action::Transfer(Transfer { debits, credits, ..Default::default() })
}

//! Replicas that are replaced among real processes, and changes of address, timing and rules.

use std::fs;

use rustix::process::Signal;
use tallyport::{
    council::{Proposal, Proposed},
    folder::NetworkFolder,
    ports::Ports,
};
use tallyport_protocol::{
    Amendment, Certificate, Change, Digest, Equivocation, QUORUM, REPLICAS, Receipt, SecretKey,
    ShardId, Signed, SignedVote, Vote, VoteKind,
};

use crate::{
    amendments::{MANUAL, all_vote_in_epoch, console, party},
    archive::load::{self, Load},
    deployment::{Deployment, NEW_HOST},
    gateway::caller::{Caller, Process},
    harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually, replica},
};

const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");

fn folder(scratch: &Scratch, name: &str) -> NetworkFolder {
    NetworkFolder::open(&scratch.path(name)).unwrap()
}

#[test]
fn those_who_slept_while_every_replica_of_their_shard_was_replaced_follow_by_themselves() {
    let scratch = Scratch::new();
    let dev = scratch.dev(TWO_SHARDS);
    let replicas = scratch.replicas();
    scratch.json("transfer --from 0:0=1.00 --to 1:1=1.00 --receipt old.receipt", 0);
    party(&scratch, "sleeper", 3);
    let sleeper = Process::start(&scratch, "--dir sleeper --as 3");
    let payer = Caller::with(&scratch, "sleeper", 3, "spend.token");
    payer.pay("early", "3:0", "0:1", 5).is(200);
    sleeper.signal(Signal::STOP);
    replicas.kill(replica("0-5")).unwrap();
    for index in 0..REPLICAS {
        scratch.json(&format!("amend replace-replica 1-{index}"), 0);
        Caller::spending(&scratch, 1).pay(&format!("awake-{index}"), "1:0", "2:0", 1).is(200);
    }
    sleeper.signal(Signal::CONT);
    replicas.restart(replica("0-5")).unwrap();

    eventually("the gateway pays", || payer.pay("late", "3:0", "0:1", 5).status == 200);
    all_vote_in_epoch(&scratch, 14);
    console(&scratch, &dev).get("/api/accounts/1:5").is(200);
    party(&scratch, "clerk", 1);
    scratch.json("transfer --dir clerk --from 1:1=1.00 --to 0:1=1.00 --receipt new.receipt", 0);
    let verify = |file| scratch.json(&format!("verify --network clerk/network.toml {file}"), 0);
    assert!(verify("new.receipt")["retired_keys"].is_null());
    assert_eq!(verify("old.receipt")["retired_keys"], true);
}

#[test]
fn replicas_are_replaced_under_load_and_the_archive_refutes_what_their_keys_forge() {
    let scratch = Scratch::new();
    let folder = load::create(&scratch, &[]);
    let keys = Vec::from_iter(ShardId(0).replicas().map(|it| folder.replica_key(it).unwrap()));
    let mut dev = scratch.dev("--no-gateways");
    let mut load = Load::start(&folder);
    scratch.json("amend limits 0 --accounts 500", 0);
    scratch.json("account open 0:400 --receipt true.receipt", 0);
    scratch.replicas().kill(replica("0-0")).unwrap();
    for index in (0..REPLICAS).chain([0]) {
        load.commit(100);
        scratch.json(&format!("amend replace-replica 0-{index} 1-{index}"), 0);
    }
    dev.end(Signal::TERM);
    drop(dev);
    fs::remove_dir_all(scratch.path("tallyport-dev/replicas/1-4/data")).unwrap();
    let _dev = scratch.dev("--no-gateways");
    all_vote_in_epoch(&scratch, 17);
    let verify = |file| scratch.run(&format!("verify --archive tallyport-dev/archive {file}"));
    load.commit(500);
    eventually("the archive has the present keys' state", || {
        verify("true.receipt").code != Some(3)
    });
    load.stop();
    // No address of the first manifest answers any more.
    load.reread_manifest();
    load.assert_nothing_is_lost();
    scratch.json("audit", 0);
    party(&scratch, "reader", 0);
    scratch.json("archive verify --dir reader --archive tallyport-dev/archive", 0);

    let mut forged = Receipt::from_file(&fs::read(scratch.path("true.receipt")).unwrap()).unwrap();
    let finality = &mut forged.proofs[0].finality;
    let mut header = finality.header().clone();
    header.parent = Digest::default();
    let vote = header.finalize_vote().digest(folder.network());
    let signatures = std::array::from_fn(|index| keys[index].sign(&vote));
    finality.ancestors.clear();
    finality.certified.header = header;
    finality.certified.certificate = Certificate { signers: (1 << QUORUM) - 1, signatures };
    fs::write(scratch.path("forged.receipt"), forged.to_file()).unwrap();
    scratch.run("verify forged.receipt").says("is a valid receipt").says("have been replaced");
    verify("forged.receipt").exits(1).says("retired keys have forged it");
    verify("true.receipt").says("The history that the present keys certify has it");
}

#[test]
fn a_gateway_that_knows_no_address_any_more_takes_up_a_later_manifest() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    party(&scratch, "sleeper", 3);
    for index in 0..REPLICAS {
        scratch.json(&format!("amend replace-replica 0-{index}"), 0);
    }
    let _sleeper = Process::start(&scratch, "--dir sleeper --as 3");
    scratch.shell("cp tallyport-dev/network.toml later && mv later sleeper/network.toml").exits(0);
    let payer = Caller::with(&scratch, "sleeper", 3, "spend.token");
    eventually("the gateway pays", || payer.pay("late", "3:0", "0:1", 5).status == 200);
}

#[test]
fn the_runbook_replaces_a_replica_that_was_caught_lying() {
    let mut deployment = Deployment::before("## Upgrading");
    deployment.wait_until_all_vote();
    deployment.follow(MANUAL.split_once("### A new member").unwrap().0);

    let (scratch, liar) = (&deployment.scratch, replica("0-3"));
    let is_its_host = |host: &&String| scratch.path(&format!("{host}/replicas/{liar}")).exists();
    let host = deployment.hosts.iter().find(is_its_host).unwrap().clone();
    let machine = folder(scratch, &host);
    let stolen = machine.replica_key(liar).unwrap();
    let kinds =
        [VoteKind::Nullify, VoteKind::Finalize { parent_view: 1, block: Digest::default() }];
    let votes = kinds.map(|kind| {
        let vote = Vote { shard: liar.shard, zero: 0, view: 2, kind };
        SignedVote { vote, signature: stolen.sign(&vote.digest(machine.network())) }
    });
    fs::create_dir(scratch.path("proofs")).unwrap();
    fs::write(
        scratch.path("proofs/0-3.equivocation"),
        Equivocation { replica: liar, votes }.to_file(),
    )
    .unwrap();

    let steps = RUNBOOK.split_once("## A Byzantine replica").unwrap().1;
    let steps =
        steps.split_once("## Adding a shard").unwrap().0.replace("new.example.org", NEW_HOST);
    let (nomination, seating) = steps.split_once("Then the council gives the learner").unwrap();
    deployment.follow(nomination);
    deployment.on(NEW_HOST, "tallyport deploy restart --dir $HOST").exits(0).says("runs again");
    // That empties the supervisor's log, which must show no other restart.
    deployment.stop(NEW_HOST);
    deployment.start(NEW_HOST);
    deployment.follow(seating);
    deployment.wait_until_all_vote();
    eventually("the old one retires", || {
        tallyport_replica::is_retired(&machine.replica_path(liar))
    });
    for host in [&host, NEW_HOST] {
        assert!(!deployment.said(host).contains("again in"), "{}", deployment.said(host));
        deployment.stop(host);
        deployment.start(host);
    }
    deployment.wait_until_all_vote();
    let scratch = &deployment.scratch;
    assert_eq!(folder(scratch, "auditor").network().replica_with_key(&stolen.public()), None);
    scratch.json("transfer --dir cooperatives --from 0:7=1.00 --to 1:9=1.00", 0);
    scratch.run("verify --network auditor/network.toml proofs/0-3.equivocation").says("Caught");
    deployment.on(NEW_HOST, "tallyport deploy probe --dir $HOST").exits(0).says("14 of 14");
    deployment.on(&host, "tallyport deploy probe --dir $HOST").exits(0).says("14 of 14");
    deployment.on(&host, "tallyport deploy restart --dir $HOST").exits(0);
    deployment.on(NEW_HOST, "tallyport deploy restart --dir $HOST").exits(0);
    deployment.stop(NEW_HOST);
    let by_hand = "cp -a $HOST copy && timeout 60 tallyport replica copy/replicas/0-3";
    deployment.on(NEW_HOST, by_hand).exits(2).says("is a copy");
    deployment
        .on(NEW_HOST, "mv $HOST backup && tallyport deploy restore --dir $HOST --from backup")
        .exits(0);
    deployment.start(NEW_HOST);
    deployment.wait_until_all_vote();
}

#[test]
fn an_address_the_timing_and_the_rules_change_within_their_bounds() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    let taken = folder(&scratch, "tallyport-dev").network().manifest().replicas[0].clone();
    for (change, why) in [
        ("rules --block-weight 5".to_owned(), "block_weight must be from 2000 to 65536"),
        ("timing --leader-timeout-ms 1900".to_owned(), "change leader_timeout_ms"),
        ("replace-replica 0-1 0-2".to_owned(), "one seat at a time"),
        ("replace-replica 3-1".to_owned(), "3-1"),
        ("seat 0-1".to_owned(), "learner"),
        (format!("address 0-1 --address {}", taken.address), "is the address of replica 0-0"),
        (format!("nominate 0-1 --address 127.0.0.1:1 --key {}", taken.key), "is refused"),
    ] {
        scratch.run(&format!("amend {change}")).exits(2).says(why);
    }
    scratch.json("amend timing --round-trip-ms 20", 0);
    scratch.json("amend rules --block-weight 4000 --retention-days 400", 0);
    let (port, replicas) = (Ports::reserve(1).unwrap(), scratch.replicas());
    scratch.json(&format!("amend address 0-1 --address 127.0.0.1:{}", port.first()), 0);
    replicas.kill(replica("0-1")).unwrap();
    replicas.restart(replica("0-1")).unwrap();
    all_vote_in_epoch(&scratch, 3);
    Caller::spending(&scratch, 1).pay("after", "1:0", "2:0", 1).is(200);
}

#[test]
fn a_stalled_shard_gets_no_second_new_seat() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(TWO_SHARDS);
    let submit = |changes: Vec<Change>| {
        let network = folder(&scratch, "tallyport-dev").network().clone();
        let unsigned = Signed::by_nobody(Amendment::after(&network, 0, changes));
        let proposal = Proposal::new(Proposed::Amendment(unsigned), &network, Default::default());
        proposal.write(&scratch.path("next.toml")).unwrap();
        scratch.run("amend sign next.toml").exits(0);
        scratch.run("amend submit next.toml --timeout 5")
    };
    let seats =
        ["1-0", "1-1"].map(|it| (replica(it), SecretKey::generate(&mut rand::rng()).public()));
    let ports = Ports::reserve(2).unwrap();
    for (seat, key) in seats {
        let address = format!("127.0.0.1:{}", ports.first() + u16::from(seat.index));
        scratch.json(&format!("amend nominate {seat} --key {key} --address {address}"), 0);
    }
    for name in ["1-4", "1-5", "1-6"] {
        scratch.replicas().kill(replica(name)).unwrap();
    }
    let [first, second] = seats.map(|(seat, key)| vec![Change::Seat { seat, key }]);
    submit(first).exits(3).says("Shard 1 has not shown it yet");
    submit(second).exits(3);
    assert_eq!(folder(&scratch, "tallyport-dev").network().epoch(), 3);
}

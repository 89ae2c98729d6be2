//! Programs whose folders lack an amendment, or have one that the council has abandoned.

use std::{
    fs,
    net::{TcpListener, TcpStream},
    process::Stdio,
};

use tallyport::{folder::read_manifest, local::LocalNetwork, ports::Ports};
use tallyport_client::{Heights, Seen};
use tallyport_known_issue::known_issue;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    Amendment, Certificate, Certified, Change, CooperativeId, Council, Header, Network, Resume,
    SecretKey, ShardId, Signed, term,
};

use crate::{
    amendments::party,
    gateway::caller::{Caller, Process, payment},
    giving_up::lose_the_records,
    harness::{ONE_SHARD, Scratch, TWO_SHARDS, eventually, replica},
};

#[test]
fn a_replica_that_was_moved_listens_at_its_new_address() {
    let scratch = Scratch::new();
    let (dev, port) = (scratch.dev(ONE_SHARD), Ports::reserve(1).unwrap());
    let manifest = scratch.path("tallyport-dev/network.toml");
    let (genesis, address) = (fs::read(&manifest).unwrap(), format!("127.0.0.1:{}", port.first()));
    scratch.json(&format!("amend address 0-0 --address {address}"), 0);
    let log = || fs::read_to_string(scratch.path("tallyport-dev/logs/0-0.log")).unwrap();
    eventually("it has the amendment", || log().contains("has been amended"));
    scratch.json("transfer --from 1:1=1.00 --to 2:1=1.00", 0);
    scratch.replicas().kill(replica("0-0")).unwrap();
    drop(dev);

    // Nothing amends the manifest of a machine that runs only replicas.
    fs::write(&manifest, genesis).unwrap();
    let mut command = scratch.command("replica --exit-with-stdin tallyport-dev/replicas/0-0");
    let mut moved = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let listens = |port| std::net::TcpStream::connect(("127.0.0.1", port)).is_ok();
    eventually("it listens", || listens(scratch.port()) || listens(port.first()));
    let has_moved = listens(port.first());
    moved.wait().unwrap();
    assert!(has_moved, "it listens at its old address");
}

#[test]
fn a_replica_that_was_moved_while_it_was_down_asks_before_it_listens() {
    let scratch = Scratch::new();
    let (_dev, port) = (scratch.dev(ONE_SHARD), Ports::reserve(1).unwrap());
    scratch.replicas().kill(replica("0-0")).unwrap();
    scratch.shell("mkdir -p machine/replicas && cp tallyport-dev/network.toml machine && mv tallyport-dev/replicas/0-0 machine/replicas").exits(0);
    scratch.json(&format!("amend address 0-0 --address 127.0.0.1:{}", port.first()), 0);

    let _squatter = TcpListener::bind(("127.0.0.1", scratch.port())).unwrap();
    let mut command = scratch.command("supervise --dir machine");
    let mut supervisor = command.stdout(Stdio::null()).spawn().unwrap();
    let listens = || TcpStream::connect(("127.0.0.1", port.first())).is_ok();
    eventually("it listens or ends", || listens() || supervisor.try_wait().unwrap().is_some());
    let has_moved = listens();
    supervisor.kill().and(supervisor.wait()).unwrap();
    assert!(has_moved, "it wanted its old address");
}

#[test]
fn a_supervisor_starts_its_other_replicas_when_one_has_moved_away() {
    let scratch = Scratch::new();
    let (dev, port) = (scratch.dev(ONE_SHARD), Ports::reserve(1).unwrap());
    scratch.json(&format!("amend address 0-6 --address 127.0.0.1:{}", port.first()), 0);
    drop(dev);

    let _other_machine = TcpListener::bind(("127.0.0.1", port.first())).unwrap();
    let mut command = scratch.command("supervise --dir tallyport-dev");
    let mut supervisor = command.stdout(Stdio::null()).spawn().unwrap();
    let mut serves = false;
    eventually("it serves or ends", || {
        serves = scratch.run("balance 1:1 --timeout 2").code == Some(0);
        serves || supervisor.try_wait().unwrap().is_some()
    });
    supervisor.kill().and(supervisor.wait()).unwrap();
    assert!(serves, "it started none");
}

#[test]
fn a_proposal_that_is_submitted_again_after_a_later_one_says_so() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    scratch.json("amend suspend 1", 0);
    scratch.shell("cp tallyport-dev/council/proposal.toml old").exits(0);
    scratch.json("amend reinstate 1", 0);
    scratch.run("amend submit old").exits(0).says("in epoch 2").says("may have changed");
    let again = scratch.json("amend submit old", 0);
    assert_eq!((again["number"].as_u64(), again["epoch"].as_u64()), (Some(1), Some(2)));
}

#[test]
fn an_issue_follows_the_amendment_that_names_its_agent() {
    let scratch = Scratch::new();
    let _dev = scratch.dev(ONE_SHARD);
    party(&scratch, "member", 1);
    scratch.json("amend agent", 0);
    scratch.shell("cp tallyport-dev/agent.key member").exits(0);
    scratch.json("amend --dir member issue 1:1=5.00", 0);
}

#[test]
fn a_folder_without_a_key_learns_of_a_newcomer_from_the_replicas_or_from_its_store() {
    let scratch = Scratch::new();
    let dev = scratch.dev(ONE_SHARD);
    scratch
        .shell(
            "mkdir early late && cp tallyport-dev/network.toml early && cp early/network.toml late",
        )
        .exits(0);
    let id = scratch.json("amend admit-cooperative", 0)["cooperative"].clone();
    scratch.run(&format!("balance --dir early {id}:1")).exits(2).says("cannot read");
    eventually("the store has it", || scratch.run("archive verify --live").code == Some(0));
    drop(dev);
    let export = "archive export --dir late --archive tallyport-dev/archive --balances-only";
    scratch.json(&format!("{export} --out out --cooperative {id}"), 0);
}

/// Shard 1 alone executes a change that has been given up, tells the folder `misled`, and stops.
fn mislead(scratch: &Scratch, replicas: &LocalNetwork, change: &str) {
    let stop = |shard| ShardId(shard).replicas().for_each(|id| replicas.kill(id).unwrap());
    party(scratch, "misled", 0);
    party(scratch, "council", 2);
    scratch
        .shell("cp -r tallyport-dev/council council && cp council/network.toml genesis")
        .exits(0);
    scratch.json(&format!("amend --dir council --propose old {change}"), 0);
    scratch.json("amend --dir council sign old", 0);
    lose_the_records(scratch, "council");
    // Shard 0 goes by a manifest of its own, as on other machines.
    scratch.shell("sed -i 's,../../network.toml,../../../genesis,' tallyport-dev/replicas/0-*/replica.toml").exits(0);
    stop(1);
    scratch.json("amend --dir council give-up --without 1", 0);
    stop(0);
    ShardId(1).replicas().for_each(|id| replicas.restart(id).unwrap());
    let epoch = |dir: &str| read_manifest(&scratch.path(dir).join("network.toml")).unwrap().epoch();
    eventually("shard 1 alone has executed it", || {
        scratch.run("amend --dir misled --timeout 1 submit old");
        epoch("misled") == 1
    });
    stop(1);
}

fn halt_and_tell(scratch: &Scratch, replicas: &LocalNetwork) {
    ShardId(0).replicas().for_each(|id| replicas.restart(id).unwrap());
    eventually("shard 0 is back", || scratch.run("balance --dir council 2:1").code == Some(0));
    scratch.json("amend --dir council halt 1", 0);
    scratch.run("amend --dir misled show").exits(2).says("abandoned");
}

#[test]
#[known_issue(H57)]
fn a_folder_drops_an_abandoned_amendment_that_had_replaced_the_council() {
    let scratch = Scratch::new();
    let (_dev, replicas) =
        (scratch.dev(&format!("{TWO_SHARDS} --no-gateways")), scratch.replicas());
    let keys = [0; 4].map(|_| SecretKey::generate(&mut rand::rng()).public().to_string());
    mislead(&scratch, &replicas, &format!("council --key {}", keys.join(" --key ")));
    halt_and_tell(&scratch, &replicas);
    replicas.stop();
}

#[test]
fn programs_that_followed_a_lost_shards_abandoned_amendment_follow_the_council() {
    let scratch = Scratch::new();
    let (_dev, replicas) =
        (scratch.dev(&format!("{TWO_SHARDS} --no-gateways")), scratch.replicas());
    mislead(&scratch, &replicas, "suspend 3");
    scratch
        .shell("for dir in command gateway latecomer member; do cp -r misled $dir; done")
        .exits(0);
    let _gateway = Process::start(&scratch, "--dir gateway --as 0");

    halt_and_tell(&scratch, &replicas);
    scratch.run("amend --dir misled show").exits(0).says("halted");

    scratch.json("amend --dir council suspend 1 --propose next", 0);
    scratch.run("amend --dir member show next").exits(2).says("abandoned");
    scratch.json("amend --dir member show next", 0);
    scratch.json("amend --dir council suspend 1", 0);
    drop(Process::start(&scratch, "--dir latecomer --as 0"));
    scratch.run("balance --dir command --timeout 2 0:1");
    scratch.json("transfer --dir command --from 0:1=1.00 --to 2:1=1.00", 0);
    eventually("the gateway serves in the new epoch", || {
        let caller = Caller::with(&scratch, "gateway", 0, "spend.token");
        let paid = caller.try_post("/v1/transfers", "rent", &payment("0:2", "2:1", 1));
        paid.is_some_and(|it| it.status == 200)
    });
    replicas.stop();
}

#[test]
fn only_the_present_council_overrules_an_amendment_by_a_later_round_or_a_resume_of_all() {
    let scratch = Scratch::new();
    let folder = scratch.create();
    let genesis = folder.network();
    let member = |it| fs::read_to_string(folder.council_path().join(format!("{it}.key"))).unwrap();
    let members = [0, 1, 2].map(|it| member(it).parse::<SecretKey>().unwrap());
    let passed = |round, change| -> Network {
        let signed = Signed::by(Amendment::after(genesis, round, vec![change]), genesis, &members);
        let network = genesis.amended(signed.unwrap().into()).unwrap();
        assert_eq!(network.amendment_flaw(), None);
        network
    };
    let key = |_| SecretKey::generate(&mut rand::rng()).public();
    let [first, second] =
        [0, 1].map(|it| passed(it, Change::Suspend { cooperative: CooperativeId(1) }));
    let (keys, block) = (std::array::from_fn(key), genesis.id());
    let resume = Resume { shard: ShardId(0), height: 1, view: 1, block, keys };
    let resumed = passed(0, Change::Resume(resume.into()));
    let ascending = [&first, &second, &resumed];
    for (rank, one) in ascending.iter().enumerate() {
        assert!(!one.overrules(genesis) && !genesis.overrules(one));
        for (other_rank, other) in ascending.iter().enumerate() {
            assert_eq!(one.overrules(other), rank > other_rank);
        }
    }
    let replaced =
        passed(0, Change::Council(Council { threshold: 3, keys: (0..4).map(key).collect() }));
    assert!(!second.overrules(&replaced) && !resumed.overrules(&replaced));
}

/// The overruled amendment had changed a seat, and so had begun a term with the views of the resume's.
#[test]
fn a_height_is_forgotten_if_keys_from_before_a_resume_have_signed_its_header() {
    let scratch = Scratch::new();
    let (folder, shard) = (scratch.create(), ShardId(0));
    let genesis = folder.network();
    let member = |it| fs::read_to_string(folder.council_path().join(format!("{it}.key"))).unwrap();
    let members = [0, 1, 2].map(|it| member(it).parse::<SecretKey>().unwrap());
    let old = std::array::from_fn(|it| folder.replica_key(shard.replica(it as u8)).unwrap());
    let fresh = [0; 7].map(|_| SecretKey::generate(&mut rand::rng()));
    let keys = fresh.each_ref().map(SecretKey::public);
    let resume =
        Change::Resume(Resume { shard, height: 1, view: 1, block: genesis.id(), keys }.into());
    let signed = Signed::by(Amendment::after(genesis, 0, vec![resume]), genesis, &members);
    let resumed = genesis.amended(signed.unwrap().into()).unwrap();

    let first = Ledger::genesis(genesis.clone(), shard, None).unwrap().header().clone();
    let header = Header { height: 9, view: term::first_view(1) + 5, ..first };
    for (signers, height) in [(fresh, 9), (old, 1)] {
        let vote = header.finalize_vote().digest(genesis);
        let signatures = std::array::from_fn(|it| signers[it].sign(&vote));
        let certificate = Certificate { signers: 0b1_1111, signatures };
        let kept = [Certified { header: header.clone(), certificate }];
        let seen = Seen::restored(&resumed, Heights::from_iter([(shard, 9)]), kept);
        assert_eq!(seen.heights.get(shard), height);
    }
}

//! A shard whose replicas all say that they vote is still judged by what it would decide.
//!
//! Two faults cannot halt a shard, so six of these seven replicas are played by the test. The
//! seventh is real, and follows the final blocks that they send it.

use std::{
    fs,
    process::{Child, Stdio},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::ready, stream};
use rustix::process::{Pid, Signal, kill_process};
use tallyport::ports::Ports;
use tallyport_ledger::Ledger;
use tallyport_net::{Event, Links, Peer, tcp, unix_ms};
use tallyport_protocol::{
    Block, Certificate, Certified, Finality, Inputs, Network, Nonce, QUORUM, REPLICAS, SecretKey,
    ShardId, Verified, decode, encode, leaders,
    wire::{Status, ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;
use tokio::{runtime::Runtime, time::interval};

use crate::{
    harness::{Scratch, Turn, eventually, replica},
    monitoring::get,
};

const SHARD: ShardId = ShardId(0);
const MONTH_MS: u64 = 30 * 86_400_000;

/// What the six do.
#[derive(Clone, Copy)]
struct Play {
    /// Those whose blocks become final.
    leaders: &'static [u8],
    /// How many blocks there will ever be.
    blocks: usize,
    /// How far ahead their clocks and dates are.
    ahead_ms: u64,
    /// Those that claim to hear everyone vote. The others last did in view 0.
    witnesses: &'static [u8],
}

impl Play {
    fn led_by(leaders: &'static [u8]) -> Self {
        Self { leaders, blocks: usize::MAX, ahead_ms: 0, witnesses: &[1, 2, 3, 4, 5, 6] }
    }
}

struct Players {
    play: Play,
    /// Those of replicas 1 to 6.
    keys: Vec<SecretKey>,
    network: Arc<Network>,
    ledger: Ledger,
    chain: Vec<(Arc<Block>, Option<Certificate>)>,
}

impl Players {
    async fn run(mut self) {
        let (mut links, mut inboxes) = (Vec::new(), Vec::new());
        for (index, key) in (1..).zip(&self.keys) {
            let (link, mut events) = tcp::listen(self.network.clone(), key.clone()).await.unwrap();
            inboxes.push(stream::poll_fn(move |c| events.poll_recv(c)).map(move |it| (index, it)));
            links.push(link);
        }
        let send =
            |from: u8, to, frame: Vec<u8>| links[usize::from(from) - 1].send(to, frame.into());
        let mut frames = stream::select_all(inboxes).filter_map(|(me, event)| match event {
            Event::Frame(from, frame) => ready(Some((me, from, frame))),
            _ => ready(None),
        });
        let mut beat = interval(Duration::from_millis(100));
        let (mut nonce, mut questions) = (None, Vec::<(u8, _, _)>::new());
        loop {
            tokio::select! {
                _ = beat.tick(), if nonce.is_some() && self.chain.len() < self.play.blocks => {
                    let (leader, certified) = self.finalize_block(nonce.unwrap());
                    let finality = Box::new(Finality { ancestors: Vec::new(), certified });
                    for (_, client, serial) in questions.extract_if(.., |(of, ..)| *of == leader) {
                        send(leader, client, encode(&ToClient::Led(serial, finality.clone())));
                    }
                    // The replica drops a block that comes before it has applied the last. Real peers' votes
                    // would tell it of the gap, and these have none, so they repeat the whole chain now and then.
                    let known = if self.chain.len().is_multiple_of(10) { 0 } else { self.chain.len() - 1 };
                    let news = PeerMessage::Chain(self.chain[known..].to_vec());
                    send(leader, Peer::Replica(SHARD.replica(0)), encode(&news));
                }
                Some((me, from, frame)) = frames.next() => match from {
                    Peer::Client(_) => match decode(&frame).unwrap() {
                        ToReplica::Lead(serial) => questions.push((me, from, serial)),
                        ToReplica::Status(serial) => send(me, from, encode(&ToClient::Status(serial, self.status(me)))),
                        ToReplica::Read { serial, account, .. } => {
                            let Some((_, Some(certificate))) = self.chain.last() else { continue };
                            let proof = Box::new(self.ledger.prove(account, certificate).unwrap());
                            send(me, from, encode(&ToClient::Balance(serial, proof)));
                        }
                        _ => {}
                    },
                    Peer::Replica(_) => match decode(&frame).unwrap() {
                        PeerMessage::Rejoin(asked) => nonce = Some(asked),
                        PeerMessage::WantChain(after) if nonce.is_some() => {
                            send(me, from, encode(&PeerMessage::Chain(self.chain[after as usize..].to_vec())));
                        }
                        _ => {}
                    },
                },
            }
        }
    }

    /// Makes an empty block, and says who led it.
    fn finalize_block(&mut self, nonce: Nonce) -> (u8, Certified) {
        let leads = |view: &u64| self.play.leaders.contains(&leaders::leader(SHARD, *view));
        let view = (self.ledger.header().view + 1..).find(leads).unwrap();
        let inputs = Inputs { nonces: vec![nonce], ..Inputs::default() };
        let (time_ms, vouched) =
            (unix_ms() + self.play.ahead_ms, Verified::vouched_by_quorum(&inputs));
        self.ledger.finalize(self.ledger.settled().execute(view, time_ms, vouched));
        let header = self.ledger.header().clone();
        let vote = header.finalize_vote().digest(&self.network);
        let signatures = std::array::from_fn(|index| self.keys[index].sign(&vote));
        let certificate = Certificate { signers: ((1 << QUORUM) - 1) << 1, signatures };
        self.chain
            .push((Arc::new(Block { header: header.clone(), inputs }), Some(certificate.clone())));
        (leaders::leader(SHARD, view), Certified { header, certificate })
    }

    fn status(&self, me: u8) -> Box<Status> {
        let tip = self.chain.last().map(|(block, certificate)| Certified {
            header: block.header.clone(),
            certificate: certificate.clone().unwrap(),
        });
        let streams = self.ledger.stream_heads().filter(|_| tip.is_some()).collect();
        let clock_ms = unix_ms() + self.play.ahead_ms;
        let view = if self.play.witnesses.contains(&me) { self.ledger.header().view } else { 0 };
        let heard_voting_in = [view; REPLICAS];
        Box::new(Status {
            tip,
            streams,
            voting: true,
            heard_voting_in,
            clock_ms,
            ..Status::default()
        })
    }
}

/// The six, and beside them the real replica, a gateway and a console.
struct Theatre {
    scratch: Scratch,
    processes: Vec<Child>,
    /// The addresses of the replica's monitor, the gateway and the console.
    addresses: [String; 3],
    _held: (Runtime, Ports, Turn),
}

impl Theatre {
    fn open(play: Play) -> Self {
        let (turn, scratch, ports) = (Turn::wait(), Scratch::new(), Ports::reserve(2).unwrap());
        let folder = scratch.create();
        let played = || SHARD.replicas().skip(1);
        let keys = played().map(|id| folder.replica_key(id).unwrap()).collect();
        played().for_each(|id| fs::remove_dir_all(folder.replica_path(id)).unwrap());
        let network = folder.network().clone();
        let ledger = Ledger::genesis(network.clone(), SHARD, None).unwrap();
        let runtime = Runtime::new().unwrap();
        runtime.spawn(Players { play, keys, network, ledger, chain: Vec::new() }.run());

        let [gateway, console] = [0, 1].map(|n| format!("127.0.0.1:{}", ports.first() + n));
        let commands = [
            "supervise --dir tallyport-dev".to_owned(),
            format!("gateway --as 0 --listen {gateway}"),
            format!("console --listen {console}"),
        ];
        let processes = commands
            .map(|command| scratch.command(&command).stdout(Stdio::null()).spawn().unwrap())
            .into();
        let addresses = [format!("127.0.0.2:{}", scratch.port()), gateway, console];
        let theatre = Self { scratch, processes, addresses, _held: (runtime, ports, turn) };
        let [monitor, gateway, console] = &theatre.addresses;
        eventually("the real replica votes, and the others listen", || {
            get(monitor, "/metrics").contains("_voting{shard=\"0\",replica=\"0-0\"} 1")
                && get(gateway, "/healthz").contains("200 OK")
                && get(console, "/").contains("200 OK")
        });
        theatre
    }

    /// Those of the five judges that take the shard for a sound one.
    fn deceived(&self) -> Vec<&'static str> {
        let ([monitor, gateway, console], scratch) = (&self.addresses, &self.scratch);
        let restart = "deploy restart --dir tallyport-dev --degraded --timeout 3";
        let judges: [(_, &(dyn Fn() -> bool + Sync)); 5] = [
            ("status", &|| {
                let status = scratch.run("status --json");
                status.code != Some(1) || status.json()["shards"][0]["serving"] != false
            }),
            ("replica", &|| !get(monitor, "/readyz").contains("no recent block")),
            ("gateway", &|| !get(gateway, "/readyz").contains(" 503 ")),
            ("console", &|| !get(console, "/metrics").contains("_serving{shard=\"0\"} 0")),
            ("restart", &|| {
                let pid = || scratch.replicas().pid(replica("0-0"));
                let before = pid();
                scratch.run(restart).code != Some(1) || pid() != before
            }),
        ];
        judges.into_iter().filter(|(_, is_deceived)| is_deceived()).map(|(name, _)| name).collect()
    }
}

impl Drop for Theatre {
    fn drop(&mut self) {
        for process in &mut self.processes {
            _ = kill_process(Pid::from_child(process), Signal::TERM);
            _ = process.wait();
        }
    }
}

#[test]
fn nobody_calls_a_shard_up_that_stopped_at_a_block_dated_a_month_ahead() {
    let theatre = Theatre::open(Play { blocks: 1, ahead_ms: MONTH_MS, ..Play::led_by(&[1]) });
    assert_eq!(theatre.deceived(), [""; 0]);
}

#[test]
fn nobody_calls_a_shard_up_in_which_only_two_leaders_finalize_blocks() {
    let theatre = Theatre::open(Play::led_by(&[1, 4]));
    assert_eq!(theatre.deceived(), [""; 0]);
}

#[test]
fn a_restart_counts_a_replica_that_gets_no_turn_if_three_leaders_hear_it_vote() {
    let restart = |witnesses| {
        let theatre = Theatre::open(Play { witnesses, ..Play::led_by(&[1, 2, 4, 5]) });
        let pid = || theatre.scratch.replicas().pid(replica("0-0"));
        let before = pid();
        let ran = theatre.scratch.run("deploy restart --dir tallyport-dev --timeout 10").exits(1);
        (ran, pid() != before)
    };
    let (ran, was_restarted) = restart(&[1, 2, 3, 6]);
    ran.says("without 0-3 and 0-6");
    assert!(!was_restarted);

    // The six never let the real one lead.
    let (ran, was_restarted) = restart(&[1, 2, 4]);
    ran.says("0-0 has not come back");
    assert!(was_restarted);
}

#[test]
fn a_shard_that_decides_by_wrong_clocks_is_serving_and_its_clocks_are_named() {
    let theatre = Theatre::open(Play { ahead_ms: MONTH_MS, ..Play::led_by(&[1, 2, 4]) });
    let days = |ms: &serde_json::Value| (ms.as_f64().unwrap() / 86_400_000.0).round();
    let shard = &theatre.scratch.json("status", 1)["shards"][0];
    assert_eq!((&shard["serving"], days(&shard["clock_ahead_ms"])), (&true.into(), 30.0));
    let replicas = shard["replicas"].as_array().unwrap().iter();
    let clocks = Vec::from_iter(replicas.map(|replica| days(&replica["clock_ahead_ms"])));
    assert_eq!(clocks, [0.0, 30.0, 30.0, 30.0, 30.0, 30.0, 30.0]);
    theatre.scratch.run("status").says("Impaired").says("replica 0-6").says("4 weeks ahead");

    let [monitor, _, console] = &theatre.addresses;
    eventually("the replica is ready", || get(monitor, "/readyz").contains("200 OK"));
    let metrics = get(console, "/metrics");
    for line in [
        "tallyport_shard_serving{shard=\"0\"} 1",
        "tallyport_shard_clock_ahead_seconds{shard=\"0\"} 259",
        "tallyport_seen_clock_ahead_seconds{shard=\"0\",replica=\"0-0\"} 0",
        "tallyport_seen_clock_ahead_seconds{shard=\"0\",replica=\"0-6\"} 259",
    ] {
        assert!(metrics.contains(line), "{line}\n{metrics}");
    }
}

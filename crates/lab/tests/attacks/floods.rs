//! Attacks 22 and 23: floods, from a cooperative and from a stranger.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::future::join_all;
use rand::{Rng, RngExt};
use tallyport_client::{Client, Config};
use tallyport_net::{Credentials, Event, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Frame, Leg, Network, Outcome, Request, RequestId,
    SecretKey, Signature, SignedRequest, encode,
    wire::{MAX_ITEMS, ToClient, ToReplica},
};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    task::spawn_blocking,
    time::{interval, sleep, timeout},
};

use crate::arena::{Arena, HOME, Setup, clock_offset_ms, payment, start_by_ms, until};

/// It shares its shard with cooperative 2, and the others are on the other shard.
const FLOODER: CooperativeId = CooperativeId(0);

/// How often the flooder sends a volley to every replica of its shard.
const VOLLEY_PERIOD: Duration = Duration::from_millis(25);

/// The silence after which a flooder has heard all that it will.
const QUIET: Duration = Duration::from_secs(1);

/// For how many rounds of payments and reads, 50 ms apart, the others must be served.
const ROUNDS: u32 = 60;

#[derive(Clone, Copy)]
enum Flood {
    Transfers,
    Payrolls,
    FutureIds,
    Retries,
    Reads,
    BadSignatures,
    Previews,
}

/// What the flooder sent, and what it was told.
#[derive(Debug, Default)]
struct Toll {
    volleys: usize,
    decided: usize,
    committed: usize,
    /// The decisions on ids that are dated over a minute ahead.
    far_ahead: usize,
    balances: usize,
}

impl Flood {
    fn volley(self, network: &Network, key: &SecretKey, offset_ms: i64) -> Vec<ToReplica> {
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let sign = |time_ms, action: Action| {
            let request =
                Request::new(FLOODER, RequestId::new(time_ms, &mut rand::rng()), 30_000, action);
            request.sign(network, |_| Some(key)).unwrap()
        };
        let member = || rand::random_range(0..500);
        let pay = |payees| {
            payment(AccountId::new(0, member()), (0..payees).map(|m| AccountId::new(1, m)))
        };
        let transfers = |time_ms| Vec::from_iter((0..256).map(|_| sign(time_ms, pay(1))));
        let requests = match self {
            Self::Transfers | Self::Retries | Self::BadSignatures => transfers(now_ms),
            Self::Payrolls => Vec::from_iter((0..8).map(|_| sign(now_ms, pay(999)))),
            Self::FutureIds => [transfers(now_ms + 9_000), transfers(now_ms + 3_600_000)].concat(),
            // Home previews a request before it has checked the signature.
            Self::Previews => {
                let junk = |_| {
                    let mut request = sign(
                        now_ms,
                        payment(AccountId::new(0, member()), [1, 2].map(|m| AccountId::new(2, m))),
                    )
                    .request;
                    let Action::Transfer(transfer) = &mut request.action else { unreachable!() };
                    transfer.debits[0].amount = Amount(1);
                    transfer
                        .debits
                        .push(Leg { account: AccountId::new(3, member()), amount: Amount(1) });
                    SignedRequest::new(request, vec![Signature([1; 64])])
                };
                (0..MAX_ITEMS).map(junk).collect()
            }
            Self::Reads => {
                let read = |serial| {
                    // Every other read is for a block that will never come.
                    let (account, min_height) =
                        (AccountId::new(0, member()), serial % 2 * u64::MAX);
                    ToReplica::Read { serial, account, min_height }
                };
                return (0..MAX_ITEMS as u64).map(read).collect();
            }
        };
        let frame = |lot| {
            let mut frame = Frame::sign(network, key, None, start_by_ms(offset_ms), lot);
            frame.signature.0[40] ^= u8::from(matches!(self, Self::BadSignatures | Self::Previews));
            frame
        };
        vec![ToReplica::Frames(Frame::lots(requests).into_iter().map(frame).collect())]
    }

    /// Floods until `stop` resolves.
    async fn pour(self, network: &Arc<Network>, keys: &Credentials, stop: impl Future) -> Toll {
        let (links, mut events) = tcp::client(network.clone(), keys);
        let send = |message: &ToReplica| {
            let frame = Bytes::from(encode(message));
            HOME.replicas().for_each(|replica| links.send(Peer::Replica(replica), frame.clone()));
        };
        send(&ToReplica::Follow(true));
        let offset_ms = clock_offset_ms(network, keys).await;
        let key = &keys.cooperatives[&FLOODER];
        let (mut toll, mut volley) = (Toll::default(), self.volley(network, key, offset_ms));
        let (mut stop, mut beat) = (pin!(stop), interval(VOLLEY_PERIOD));
        loop {
            tokio::select! {
                _ = &mut stop => break,
                Some(Event::Frame(_, frame)) = events.recv() => toll.note(ToClient::from_frame(&frame).unwrap()),
                _ = beat.tick() => {
                    volley.iter().for_each(send);
                    toll.volleys += 1;
                    if !matches!(self, Self::Retries) {
                        volley = self.volley(network, key, offset_ms);
                    }
                }
            }
        }
        // A flooder that is short of CPU falls behind with its answers.
        while let Ok(Some(event)) = timeout(QUIET, events.recv()).await {
            if let Event::Frame(_, frame) = event {
                toll.note(ToClient::from_frame(&frame).unwrap());
            }
        }
        toll
    }
}

impl Toll {
    fn note(&mut self, answer: ToClient) {
        match answer {
            ToClient::Decisions { finality, proofs } => {
                self.decided += proofs.len();
                let outcomes = proofs.iter().map(|proof| proof.decision.outcome);
                let committed = outcomes.filter(|&outcome| outcome == Outcome::Committed).count();
                self.committed += committed;
                let far_ms = finality.header().time_ms + 60_000;
                self.far_ahead +=
                    proofs.iter().filter(|it| it.decision.key.id.time_ms() > far_ms).count();
            }
            ToClient::Balance(..) => self.balances += 1,
            _ => {}
        }
    }
}

/// The other cooperatives pay within the flooded shard, out of it and into it, and read from it.
pub async fn serve_the_others(arena: &Arena) {
    let others = arena.folder().credentials_of([1, 2].map(CooperativeId)).unwrap();
    let config = Config { deadline: Duration::from_secs(10), ..Config::default() };
    let client = Client::connect(arena.folder().network().clone(), others, config).unwrap();
    let pay = async |(from, to), member| {
        let action = payment(AccountId::new(from, member), [AccountId::new(to, member + 500)]);
        let decided = client.submit(client.sign(action).unwrap()).await.unwrap();
        assert_eq!(decided.outcome(), Outcome::Committed, "from cooperative {from} to {to}");
    };
    let round = async |round| {
        sleep(Duration::from_millis(50) * round).await;
        join_all([(2, 2), (2, 3), (1, 2)].map(|route| pay(route, u64::from(round)))).await;
        client.balance(AccountId::new(2, u64::from(round))).await.unwrap();
    };
    join_all((0..ROUNDS).map(round)).await;
}

async fn withstand(flood: Flood) -> Toll {
    let arena = Arena::new(Setup::default()).await;
    let (network, keys) =
        (arena.folder().network().clone(), arena.folder().credentials_of([FLOODER]));
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    // It has a thread of its own, so that it is the replicas that feel it and not the other client.
    let flooder = spawn_blocking(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(flood.pour(&network, &keys.unwrap(), stopped))
    });
    serve_the_others(&arena).await;
    drop(stop);
    let toll = flooder.await.unwrap();

    let (network, auditor) = (arena.folder().network(), arena.folder().auditor_credentials());
    let auditor = Client::connect(network.clone(), auditor.unwrap(), Config::default()).unwrap();
    tallyport_audit::audit(&auditor, |_| {}).await.unwrap().unwrap();
    arena.assert_unharmed().await;
    toll
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_transfers() {
    let toll = withstand(Flood::Transfers).await;
    assert!(toll.committed > 1_000, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_a_stream_with_payrolls() {
    let toll = withstand(Flood::Payrolls).await;
    assert!(toll.committed > 100, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_future_dated_ids() {
    let toll = withstand(Flood::FutureIds).await;
    assert!(toll.committed > 1_000 && toll.far_ahead == 0, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_retries() {
    let toll = withstand(Flood::Retries).await;
    assert!(toll.decided > 10 * 256, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_another_shard_with_previews() {
    let toll = withstand(Flood::Previews).await;
    assert!(toll.volleys > 10, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_reads() {
    let toll = withstand(Flood::Reads).await;
    assert!(toll.balances > 1_000, "{toll:?}");
}

#[tokio::test]
async fn attack_22_a_cooperative_floods_bad_signatures() {
    let toll = withstand(Flood::BadSignatures).await;
    assert!(toll.volleys > 10 && toll.decided == 0, "{toll:?}");
}

#[tokio::test]
async fn attack_23_a_stranger_opens_thousands_of_connections_to_a_replica_that_the_shard_needs() {
    const CONNECTIONS: usize = 3_000;
    let arena = Arena::new(Setup::default()).await;
    let victim = HOME.replica(0);
    [5, 6].into_iter().for_each(|index| arena.replicas.kill(HOME.replica(index)).unwrap());
    let address = &arena.folder().network().replica(victim).unwrap().address;
    let open_files = || {
        let pid = arena.replicas.pid(victim).unwrap();
        std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count()
    };
    let (files_before, mut most_files) = (open_files(), 0);

    let mut held = Vec::new();
    let siege = async {
        for number in 0..CONNECTIONS {
            let mut stream = TcpStream::connect(address).await.unwrap();
            if number % 4 == 0 {
                let mut garbage = vec![0; rand::rng().random_range(1..4_096)];
                rand::rng().fill_bytes(&mut garbage);
                _ = stream.write_all(&garbage).await;
            }
            held.push(stream);
            if number % 100 == 0 {
                most_files = most_files.max(open_files());
                sleep(Duration::from_millis(30)).await;
            }
        }
    };
    // That client is new, so it must get in among the strangers.
    let served = async {
        sleep(Duration::from_millis(500)).await;
        assert!(arena.client().status(victim).await.unwrap().voting);
        serve_the_others(&arena).await;
    };
    tokio::join!(siege, served);

    assert!((files_before + 100..files_before + 1_200).contains(&most_files), "{most_files} files");
    until("the silent were turned away", async || open_files() < files_before + 20).await;
    assert_eq!(held.len(), CONNECTIONS);
    arena.assert_unharmed().await;
}

//! Attacks 25 and 26: messages that are cheap to send, and costly to answer or to check.

use std::{
    collections::BTreeMap,
    iter::{repeat_with, successors},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use tallyport::folder::NetworkFolder;
use tallyport_client::{Client, Config};
use tallyport_net::{Event, Events, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, Action, Batch, Block, Certificate, CooperativeId, Delivery, Digest, Frame, Header,
    Inputs, MAX_REFERENCE_BYTES, Message, ShardId, Ticket, Transfer, encode, leaders,
    wire::{EntriesRequest, ToClient, ToReplica},
};
use tallyport_replica::messages::PeerMessage;
use tokio::{
    runtime,
    sync::oneshot,
    task::{spawn, spawn_blocking},
    time::{sleep, timeout},
};

use crate::{
    arena::{Arena, HOME, LIARS, PATIENCE, Setup, clock_offset_ms, payment, start_by_ms},
    floods::serve_the_others,
};

/// The others must be served throughout an attack, which begins when it calls its argument.
async fn withstand(
    arena: &Arena,
    attack: impl AsyncFnOnce(NetworkFolder, oneshot::Sender<()>) + Send + 'static,
) {
    let ((begin, begun), (stop, stopped)) = (oneshot::channel(), oneshot::channel::<()>());
    let folder = arena.folder().clone();
    // It has a thread of its own, so that it is the replicas that feel it and not the other client.
    let attacker = spawn_blocking(move || {
        runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            tokio::select! {
                () = attack(folder, begin) => unreachable!("an attack has no end"),
                _ = stopped => {}
            }
        });
    });
    begun.await.unwrap();
    serve_the_others(arena).await;
    drop(stop);
    attacker.await.unwrap();
}

/// Reads all that comes, so that no replica has reason to hang up.
fn drain<L>((links, mut events): (L, Events)) -> L {
    spawn(async move { while events.recv().await.is_some() {} });
    links
}

fn send_to_home(links: &impl Links, frame: &Bytes) {
    HOME.replicas().for_each(|replica| links.send(Peer::Replica(replica), frame.clone()));
}

/// All its questions wait for one block, and that block makes each answer as long as can be.
#[tokio::test]
async fn attack_25_a_cooperative_asks_for_its_entries_on_every_connection_that_it_may_have() {
    let arena = Arena::new(Setup::default()).await;
    withstand(&arena, async |folder, begin| {
        let (cooperative, network) = (CooperativeId(0), folder.network());
        let keys = folder.credentials_of([cooperative]).unwrap();
        let client = Client::connect(network.clone(), keys.clone(), Config::default()).unwrap();
        let askers = repeat_with(|| drain(tcp::client(network.clone(), &keys)));
        let (askers, mut begin) = (Vec::from_iter(askers.take(63)), Some(begin));
        let follow = encode(&ToReplica::Follow(true)).into();
        askers.iter().for_each(|links| send_to_home(links, &follow));
        for round in 0.. {
            let Ok(statement) = client.statement(cooperative, u64::MAX).await else { continue };
            let request = EntriesRequest {
                series: cooperative.into(),
                after: statement.latest,
                until: u64::MAX,
                wait: true,
                sequels: 0,
            };
            let question = encode(&ToReplica::Entries(0, request)).into();
            for links in &askers {
                (0..256).for_each(|_| send_to_home(links, &question));
            }
            sleep(Duration::from_millis(500)).await;
            begin.take().map(|begin| begin.send(()));
            let pay = async |_| client.submit(client.sign(long_payroll(round % 2)).unwrap()).await;
            join_all((0..3).map(pay)).await;
        }
    })
    .await;
    arena.assert_unharmed().await;
}

#[tokio::test]
async fn attack_25_a_cooperative_follows_its_decisions_on_every_connection_that_it_may_have() {
    const TRANSFERS: usize = 1_000;
    let arena = Arena::new(Setup::default()).await;
    let (network, replica) = (arena.folder().network(), Peer::Replica(HOME.replica(0)));
    let keys = arena.folder().credentials_of([CooperativeId(0)]).unwrap();
    let mut followers =
        Vec::from_iter(repeat_with(|| tcp::client(network.clone(), &keys)).take(63));
    for (links, events) in &mut followers {
        links.send(replica, encode(&ToReplica::Follow(true)).into());
        links.send(replica, encode(&ToReplica::Status(0)).into());
        events.recv().await.unwrap();
    }
    let client = arena.client();
    let pay = |_| client.sign(payment(AccountId::new(0, 1), [AccountId::new(0, 2)])).unwrap();
    let (key, offset_ms) =
        (&keys.cooperatives[&CooperativeId(0)], clock_offset_ms(network, &keys).await);
    let sign = |lot| Frame::sign(network, key, None, start_by_ms(offset_ms), lot);
    let frame = encode(&ToReplica::Frames(
        Frame::lots((0..TRANSFERS).map(pay)).into_iter().map(sign).collect(),
    ));
    followers[0].0.send(replica, frame.into());

    // By block: how many decisions it had, and how many the replica proved of it in all.
    let mut blocks = BTreeMap::<u64, (usize, usize)>::new();
    for (number, (links, events)) in followers.iter_mut().enumerate() {
        // The first is sent everything. By then the others have been sent all that they will be.
        if number > 0 {
            links.send(replica, encode(&ToReplica::Status(0)).into());
        }
        while (number > 0 || blocks.values().map(|block| block.0).sum::<usize>() < TRANSFERS)
            && let Some(Event::Frame(_, frame)) = timeout(PATIENCE, events.recv()).await.unwrap()
        {
            let ToClient::Decisions { finality, proofs } = ToClient::from_frame(&frame).unwrap()
            else {
                break;
            };
            let (decided, proved) = blocks.entry(finality.header().height).or_default();
            *decided += if number == 0 { proofs.len() } else { 0 };
            *proved += proofs.len();
        }
    }
    assert!(blocks.values().any(|&(_, proved)| proved >= 8_192), "{blocks:?}");
    assert!(blocks.values().all(|&(decided, proved)| proved < 8_192 + decided), "{blocks:?}");
}

/// Each replica would pass every copy on to two others, ahead of its votes. Nobody has signed it, so
/// it is never decided.
#[tokio::test]
async fn attack_25_a_cooperative_fills_frame_after_frame_with_one_request() {
    let arena = Arena::new(Setup::default()).await;
    withstand(&arena, async |folder, begin| {
        let (keys, network) =
            (folder.credentials_of([CooperativeId(0)]).unwrap(), folder.network());
        let client = Client::connect(network.clone(), keys.clone(), Config::default()).unwrap();
        let signed = client.sign(long_payroll(0)).unwrap();
        let (key, offset_ms) =
            (&keys.cooperatives[&CooperativeId(0)], clock_offset_ms(network, &keys).await);
        let mut unsigned = Frame::sign(network, key, None, start_by_ms(offset_ms), [signed]);
        unsigned.signature.0[40] ^= 1;
        let frame = encode(&ToReplica::Frames(vec![unsigned; 64])).into();
        let senders = repeat_with(|| drain(tcp::client(network.clone(), &keys)));
        let senders = Vec::from_iter(senders.take(60));
        begin.send(()).unwrap();
        loop {
            senders.iter().for_each(|links| send_to_home(links, &frame));
            sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    arena.assert_unharmed().await;
}

/// A thousand entries for cooperative 0, each with the longest reference.
fn long_payroll(payer: u32) -> Action {
    let payees = (2..1_000).map(|member| AccountId::new(0, member));
    let Action::Transfer(transfer) = payment(AccountId::new(0, u64::from(payer)), payees) else {
        panic!()
    };
    Action::Transfer(Transfer { reference: "x".repeat(MAX_REFERENCE_BYTES), ..transfer })
}

/// Both liars of a shard send nothing but their volleys, so it needs every other replica. Each sends
/// [`HOME`] its first volley once, and its second without end.
async fn withstand_liars(
    shard: ShardId,
    volleys: fn(&NetworkFolder, u8, &Header) -> [Vec<PeerMessage>; 2],
) {
    let arena = Arena::new(Setup::default()).await;
    let tip = arena.client().status(HOME.replica(0)).await.unwrap().tip.unwrap().header;
    LIARS.iter().for_each(|&index| arena.replicas.kill(shard.replica(index)).unwrap());
    withstand(&arena, async move |folder, begin| {
        let lie = async |liar| {
            let key = folder.replica_key(shard.replica(liar)).unwrap();
            let links = drain(tcp::listen(folder.network().clone(), key).await.unwrap());
            let frames = |volley: Vec<_>| Vec::from_iter(volley.iter().map(|m| encode(m).into()));
            let [first, repeated] = volleys(&folder, liar, &tip).map(frames);
            first.iter().for_each(|frame| send_to_home(&links, frame));
            loop {
                repeated.iter().for_each(|frame| send_to_home(&links, frame));
                sleep(Duration::from_millis(4)).await;
            }
        };
        let begin = async {
            sleep(Duration::from_secs(1)).await;
            begin.send(()).unwrap();
        };
        tokio::join!(join_all(LIARS.map(lie)), begin);
    })
    .await;
    arena.assert_unharmed().await;
}

/// Each is for a view too far away for anyone to look at it, and the two just fit their room.
#[tokio::test]
async fn attack_26_liars_leave_huge_proposals_and_ask_for_them_again_and_again() {
    withstand_liars(HOME, |_, liar, tip| {
        let view = (1 << 40..).find(|&view| leaders::leader(HOME, view) == liar).unwrap();
        let inputs = Inputs { nonces: vec![[0; 16]; 1_000_000], ..Inputs::default() };
        let header = Header { height: view, view, inputs: inputs.digest(), ..tip.clone() };
        let question = PeerMessage::WantBlock(header.digest());
        [PeerMessage::proposal(Block { header, inputs }, Vec::new()).into(), vec![question]]
    })
    .await;
}

#[tokio::test]
async fn attack_26_liars_send_long_chains_whose_signatures_are_false() {
    withstand_liars(HOME, |folder, liar, tip| {
        let key = folder.replica_key(HOME.replica(liar)).unwrap();
        let certificate = Certificate { signers: 31, signatures: [key.sign(&Digest::ZERO); 5] };
        let first = Header { height: 1, inputs: Inputs::default().digest(), ..tip.clone() };
        let child = |parent: &Header| {
            Some(Header { height: parent.height + 1, parent: parent.digest(), ..parent.clone() })
        };
        let blocks = successors(Some(first), child).take(28_000).map(|header| {
            (Arc::new(Block { header, inputs: Inputs::default() }), Some(certificate.clone()))
        });
        [vec![PeerMessage::Pruned], vec![PeerMessage::Chain(blocks.collect())]]
    })
    .await;
}

/// A plan of about so many bytes, all in the shortest message, which grows most when it is decoded.
fn bloated_plan(tip: &Header, bytes: usize) -> [Vec<PeerMessage>; 2] {
    let messages = vec![Message::Abort(Ticket(1)); Batch::MAX_WEIGHT as usize];
    let batch = Arc::new(Batch { messages, paid: 0 });
    let batches = vec![batch.clone(); bytes / encode(&batch).len()];
    let delivery = Delivery {
        epoch: 0,
        source: ShardId(1),
        first: 0,
        batches,
        acknowledged: 0,
        sent: 1,
        view: 0,
    };
    let inputs = Inputs { deliveries: vec![delivery], ..Inputs::default() };
    let [plan, _] = PeerMessage::proposal(Block { header: tip.clone(), inputs }, Vec::new());
    [vec![PeerMessage::Pruned], vec![plan]]
}

#[tokio::test]
async fn attack_26_liars_send_the_longest_frames_of_the_shortest_items() {
    withstand_liars(HOME, |_, _, tip| bloated_plan(tip, 16_000_000)).await;
}

/// These are no longer than a correct leader's can be.
#[tokio::test]
async fn attack_26_liars_send_middling_frames_of_the_shortest_items() {
    withstand_liars(HOME, |_, _, tip| bloated_plan(tip, 2_000_000)).await;
}

#[tokio::test]
async fn attack_26_liars_of_another_shard_send_frames_of_the_shortest_items() {
    withstand_liars(ShardId(1), |_, _, tip| bloated_plan(tip, 2_000_000)).await;
}

//! A dishonest cooperative, for `outside-check`. It has only its own key, and attacks shard 0 of a
//! network on this machine.
//!
//! It prints `ready` once it has prepared, and attacks when it has read a line. At the end it prints
//! how many dials it made, or how many ids it sent.

use std::{
    io,
    iter::repeat_with,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::join_all;
use tallyport::folder::NetworkFolder;
use tallyport_lab::volleys;
use tallyport_net::{Credentials, Event, Events, Links, Peer, tcp, unix_ms};
use tallyport_protocol::{
    AccountChange, AccountId, Action, CooperativeId, Frame, MAX_LIFETIME_MS, REPLICAS, Request,
    RequestId, SecretKey, ShardId, Tagger, decode, encode,
    wire::{ToClient, ToReplica},
};
use tokio::{
    task::spawn,
    time::{Instant, interval, sleep, timeout},
};

const SHARD: ShardId = ShardId(0);

#[derive(Parser)]
struct Args {
    attack: Attack,
    /// The network's folder
    dir: PathBuf,
    /// The dishonest cooperative
    cooperative: u32,
}

#[derive(Clone, ValueEnum)]
enum Attack {
    /// For 30 s it dials again and again, and claims to be every later cooperative too
    Grants,
    /// For 68 s it uses ancient ids, behind one that is dated as far ahead as is allowed
    Ids,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args = Args::parse();
    let (folder, own) = (NetworkFolder::open(&args.dir)?, CooperativeId(args.cooperative));
    let key = folder.credentials_of([own])?.cooperatives.remove(&own).context("it has no key")?;
    let count = match args.attack {
        Attack::Grants => forge_grants(&folder, own, key).await?,
        Attack::Ids => pile_up_ids(&folder, own, key).await?,
    };
    println!("{count}");
    Ok(())
}

fn await_the_start() -> Result<()> {
    println!("ready");
    io::stdin().lines().next().context("it was never told to begin")??;
    Ok(())
}

async fn forge_grants(folder: &NetworkFolder, own: CooperativeId, key: SecretKey) -> Result<u64> {
    const DIALLERS: usize = 400;
    let cooperatives = folder.network().manifest().cooperatives.len() as u32;
    let claimed = (own.0..cooperatives).map(|id| (CooperativeId(id), key.clone()));
    let keys = Credentials { cooperatives: claimed.collect(), auditor: None };
    let dials = AtomicU64::default();
    let dial = async |(links, mut events): (tcp::TcpLinks, Events)| {
        SHARD.replicas().for_each(|replica| links.connect(replica));
        while let Some(event) = events.recv().await {
            let Event::Left(Peer::Replica(replica)) = event else { continue };
            dials.fetch_add(1, Relaxed);
            let links = links.clone();
            // A link rests for up to 500 ms after a dial has failed.
            spawn(async move {
                sleep(Duration::from_millis(520)).await;
                links.connect(replica);
            });
        }
    };
    let diallers = repeat_with(|| tcp::client(folder.network().clone(), &keys));
    let diallers = Vec::from_iter(diallers.take(DIALLERS));
    await_the_start()?;
    _ = timeout(Duration::from_secs(30), join_all(diallers.into_iter().map(dial))).await;
    Ok(dials.load(Relaxed))
}

async fn pile_up_ids(folder: &NetworkFolder, own: CooperativeId, key: SecretKey) -> Result<u64> {
    const FRAMES: u64 = 16_000;
    const IDS_IN_A_FRAME: u64 = 250;
    /// The most that it has outstanding: a block's share at each replica.
    const WINDOW: u64 = 2_000 * REPLICAS as u64;

    let network = folder.network().clone();
    let tagger = Tagger::new(&network, &key, SHARD);
    let cancellation = |id_ms: u64| {
        let action = Action::Account(AccountId::new(own.0, 0), AccountChange::Freeze);
        let id = RequestId((u128::from(id_ms) << 80).to_be_bytes());
        Request::new(own, id, 0, action).cancellation().into()
    };
    await_the_start()?;

    let (links, mut events) = tcp::client(network.clone(), &folder.credentials_of([own])?);
    let replica = |turn: u64| Peer::Replica(SHARD.replica((turn % REPLICAS as u64) as u8));
    let lead_ms = u64::from(network.rules().id_lead_ms) - 200;
    let offset_ms = volleys::clock_offset_ms(&links, &mut events, SHARD).await.unwrap_or(0);
    let frames_of = |requests: Vec<_>| {
        let start_by_ms = unix_ms().saturating_add_signed(offset_ms) + Frame::START_WITHIN_MS;
        vec![Frame::sign(&network, &key, Some(&tagger), start_by_ms, requests)]
    };
    // The ids are just over a minute apart, so each begins a span when it is forgotten.
    let mut frames = (0..FRAMES).map(|number| {
        let numbers = number * IDS_IN_A_FRAME..(number + 1) * IDS_IN_A_FRAME;
        let requests = numbers.map(|n| cancellation(n * (MAX_LIFETIME_MS + 1))).collect();
        Bytes::from(encode(&ToReplica::SpareFrames(frames_of(requests))))
    });
    let first = encode(&ToReplica::Withdrawals(frames_of(vec![cancellation(unix_ms() + lead_ms)])));
    SHARD.replicas().for_each(|it| links.send(Peer::Replica(it), first.clone().into()));
    let ends = Instant::now() + Duration::from_millis(lead_ms + MAX_LIFETIME_MS - 2_000);
    sleep(Duration::from_secs(1)).await;

    let (mut sent, mut gone, mut gone_before, mut decided, mut turn) = (0, 0, 0, None, 0);
    let mut beat = interval(Duration::from_millis(20));
    while Instant::now() < ends {
        tokio::select! {
            _ = beat.tick() => {
                turn += 1;
                // An id that has been overtaken can be inside a span, and then has no answer. The
                // shard's count has the neighbours' few decisions too.
                if turn % 25 == 0 {
                    gone = if gone < gone_before + IDS_IN_A_FRAME { sent } else { gone };
                    gone_before = gone;
                }
                links.send(replica(turn), encode(&ToReplica::Status(turn)).into());
            }
            Some(Event::Frame(_, frame)) = events.recv() => {
                if let Ok(ToClient::Status(_, status)) = decode(&frame) {
                    let Some(now) = status.tip.map(|tip| tip.header.decided) else { continue };
                    let before = decided.unwrap_or(now);
                    gone += now.saturating_sub(before);
                    decided = Some(now.max(before));
                }
            }
        }
        while sent < gone + WINDOW
            && let Some(frame) = frames.next()
        {
            links.send(replica(sent / IDS_IN_A_FRAME), frame);
            sent += IDS_IN_A_FRAME;
        }
    }
    Ok(sent)
}

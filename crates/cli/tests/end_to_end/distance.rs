//! Replicas that are further apart than their manifest allows for, or speak another version.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use tallyport::{folder::NetworkFolder, local::LocalNetwork};
use tallyport_protocol::{Network, REPLICAS, ReplicaId, WIRE_VERSION};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    runtime::Runtime,
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::harness::{BINARY, OPENING, Scratch, Turn, eventually, replica};

/// Puts a relay in front of each replica, through which everyone else reaches it. Each holds bytes
/// back for `delay_ms` each way.
fn add_relays(runtime: &Runtime, folder: &NetworkFolder, port: u16, delay_ms: &Arc<AtomicU64>) {
    let relay_port = |id: ReplicaId| port + u16::from(id.index);
    let seen_by = |me: Option<ReplicaId>| {
        let mut manifest = folder.network().manifest().clone();
        for other in manifest.replicas.iter_mut().filter(|entry| Some(entry.id) != me) {
            other.address = format!("127.0.0.1:{}", relay_port(other.id));
        }
        Network::new(manifest).unwrap().to_toml()
    };
    fs::write(folder.manifest_path(), seen_by(None)).unwrap();
    for entry in &folder.network().manifest().replicas {
        let path = folder.replica_path(entry.id);
        fs::write(path.join("network.toml"), seen_by(Some(entry.id))).unwrap();
        let settings = fs::read_to_string(path.join("replica.toml")).unwrap();
        fs::write(path.join("replica.toml"), settings.replace("../../network", "network")).unwrap();
        let listener = runtime.block_on(TcpListener::bind(("127.0.0.1", relay_port(entry.id))));
        runtime.spawn(relay(listener.unwrap(), entry.address.clone(), delay_ms.clone()));
    }
}

async fn relay(listener: TcpListener, address: String, delay_ms: Arc<AtomicU64>) {
    while let Ok((near, _)) = listener.accept().await {
        let Ok(far) = TcpStream::connect(&address).await else { continue };
        let [near, far] = [near, far].map(|stream| {
            _ = stream.set_nodelay(true);
            stream.into_split()
        });
        tokio::spawn(carry(near.0, far.1, delay_ms.clone()));
        tokio::spawn(carry(far.0, near.1, delay_ms.clone()));
    }
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay_ms: Arc<AtomicU64>) {
    let (queue, mut queued) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, bytes)) = queued.recv().await {
            sleep_until(due).await;
            _ = to.write_all(&bytes).await;
        }
    });
    let mut buffer = [0; 16_384];
    while let Ok(count @ 1..) = from.read(&mut buffer).await {
        let due = Instant::now() + Duration::from_millis(delay_ms.load(Ordering::Relaxed));
        _ = queue.send((due, buffer[..count].to_vec()));
    }
}

#[test]
fn a_network_that_turns_far_slower_than_its_timeouts_still_commits_and_a_probe_says_so() {
    let (scratch, runtime, _turn) = (Scratch::new(), Runtime::new().unwrap(), Turn::wait());
    let (folder, delay_ms) = (scratch.create(), Arc::default());
    add_relays(&runtime, &folder, scratch.port() + REPLICAS as u16, &delay_ms);
    let _replicas = LocalNetwork::start(BINARY.as_ref(), &folder).unwrap();
    let pay = || scratch.run("transfer --from 1:7=0.01 --to 2:9=0.01 --timeout 120").exits(0);
    pay();

    // A message now takes longer to cross than a leader has in all.
    let slow_ms = u64::from(folder.network().timing().leader_timeout_ms) + 50;
    delay_ms.store(slow_ms, Ordering::Relaxed);
    (0..3).for_each(|_| drop(pay()));
    let measured_ms = scratch.json("deploy probe --dir tallyport-dev", 0)["round_trip_ms"].as_u64();
    assert!(measured_ms >= Some(2 * slow_ms));

    delay_ms.store(20, Ordering::Relaxed);
    scratch.run("deploy probe --dir tallyport-dev").exits(0).says("Assemble it again");
    pay();
    assert_eq!(scratch.balance("2:9"), (OPENING + 5, 0));
}

#[test]
fn a_replica_of_another_version_is_named_in_its_peers_logs_and_by_a_probe() {
    let (scratch, _turn) = (Scratch::new(), Turn::wait());
    let (folder, newer) = (scratch.create(), replica("0-3"));
    let replicas = LocalNetwork::start(BINARY.as_ref(), &folder).unwrap();
    replicas.kill(newer).unwrap();
    let address = &folder.network().replica(newer).unwrap().address;
    let runtime = Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
    let hello = [b"TLYP", &[WIRE_VERSION + 1][..], &folder.network().id().0].concat();
    runtime.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            _ = stream.write_all(&hello).await;
            _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });

    let complaint = format!("it speaks version {} of the wire format", WIRE_VERSION + 1);
    eventually("a peer has complained", || {
        fs::read_to_string(folder.log_path(replica("0-2"))).unwrap().contains(&complaint)
    });
    scratch.run("transfer --from 1:7=0.01 --to 2:9=0.01").exits(0);
    scratch.run("deploy probe --dir tallyport-dev").exits(1).says(&complaint);
}

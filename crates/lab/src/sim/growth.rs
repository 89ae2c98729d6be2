//! The operators of a shard that the council adds.
//!
//! Its machines are drawn like any shard's, with their liars and their faults. They start only from a manifest that
//! proves the amendment, which the operators ask of the running replicas.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use tallyport_net::{Event, Links, Peer, Rights};
use tallyport_protocol::{
    Change, Contacts, Network, NewReplica, NewShard, REPLICAS, ShardId, decode, encode,
    wire::{ToClient, ToReplica},
};

use super::{clients::PAUSE, findings::RarePath, replicas::Replica, wire::Identity, world::World};

/// The change that adds the scenario's last shard, unless that has been added or there is none to add.
pub fn addition(World { scenario, latest, time, .. }: &World) -> Option<(ShardId, Change)> {
    let shard = scenario.added_shard().filter(|&it| !latest.has_shard(it))?;
    let replica = |index: usize| NewReplica {
        key: scenario.keys.replicas[shard.index() * REPLICAS + index].public(),
        address: format!("added-{index}:1"),
        site: scenario.network.manifest().replicas[index].site.clone(),
    };
    let planned_ms = time.date_ms(scenario.auditor_host());
    let added = NewShard { planned_ms, replicas: std::array::from_fn(replica) };
    Some((shard, Change::AddShard(added.into())))
}

/// Starts the added shard's replicas, as soon as any other replica proves that it has been added.
pub async fn start(world: &World, replicas: &[Replica<'_>]) {
    let Some(shard) = world.scenario.added_shard() else { return };
    while !world.latest.has_shard(shard) {
        world.time.sleep(PAUSE).await;
    }
    let network = ask_for_manifest(world, shard).await;
    world.findings.reached(RarePath::ShardAdded);
    let own = world.scenario.hosts(|it| it.id.shard == shard);
    own.iter().for_each(|host| replicas[host].join(network.clone()));
}

async fn ask_for_manifest(world: &World, shard: ShardId) -> Arc<Network> {
    let (World { scenario, time, latest, wire, .. }, mut rng) = (world, world.rng());
    let rights = Rights { auditor: true, ..Rights::default() };
    let (socket, mut events) = wire.plug(scenario.operator_host(), Identity::Client(rights));
    loop {
        socket.follow(&Contacts::of_client(latest.latest().clone()));
        for replica in latest.shards().flat_map(ShardId::replicas).sample(&mut rng, REPLICAS) {
            socket.send(Peer::Replica(replica), encode(&ToReplica::Epoch(0)).into());
        }
        let until = time.now() + PAUSE;
        while let Some(Some(event)) = time.by(until, events.recv()).await {
            if let Event::Frame(_, frame) = event
                && let Ok(ToClient::Amended(news)) = decode(&frame)
                && let Ok(network) = scenario.network.enacted(&news, &mut rng)
                && network.has_shard(shard)
            {
                wire.unplug(scenario.operator_host());
                return network.into();
            }
        }
    }
}

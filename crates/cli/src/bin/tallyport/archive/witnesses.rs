//! The latest blocks that a shard's running replicas and learners know of.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tallyport_client::{Credentials, PULSE_PATIENCE};
use tallyport_net::{Event, Links, Peer, tcp};
use tallyport_protocol::{
    Certified, Contacts, Header, Network, ReplicaId, ShardId, encode,
    term::Rank,
    wire::{ToClient, ToReplica},
};
use tokio::time::timeout;

/// Certified blocks.
#[derive(Default)]
pub struct Known {
    /// The latest that one of them has.
    pub held: Option<Rank>,
    /// The latest that one of them has been shown, as by a gateway, and lacks.
    pub shown: Option<Rank>,
    /// Each one's latest, even if retired keys could have made it.
    pub tips: BTreeMap<ReplicaId, Header>,
}

/// Asks the holders of the shard's seats, and their learners.
pub async fn ask(
    network: &Arc<Network>,
    credentials: &Credentials,
    shard: ShardId,
) -> (Known, Known) {
    tokio::join!(
        ask_each(Contacts::of_client(network.clone()), credentials, shard),
        ask_each(Contacts::of_learners(network.clone(), shard), credentials, shard),
    )
}

async fn ask_each(contacts: Contacts, credentials: &Credentials, shard: ShardId) -> Known {
    let network = contacts.network();
    let (links, mut events) = tcp::client(network.clone(), credentials);
    links.follow(&contacts);
    let mut awaited =
        BTreeSet::from_iter(shard.replicas().filter(|&it| contacts.get(it).is_some()));
    for &replica in &awaited {
        // The status comes last, since a replica of wire 7 answers only that.
        for question in [ToReplica::Shown, ToReplica::Status(0)] {
            links.send(Peer::Replica(replica), encode(&question).into());
        }
    }
    let proved = |it: Certified| {
        let holds =
            !it.is_forgeable(network) && it.verify(network, shard, &mut rand::rng()).is_ok();
        holds.then_some(Rank::of(&it.header))
    };
    let mut known = Known::default();
    let hearing = async {
        while !awaited.is_empty()
            && let Some(event) = events.recv().await
        {
            match event {
                Event::Frame(Peer::Replica(from), frame) => match ToClient::from_frame(&frame) {
                    Ok(ToClient::Shown(header)) => known.shown = known.shown.max(proved(*header)),
                    Ok(ToClient::Status(_, status)) => {
                        let tip = status.tip.as_ref().filter(|it| {
                            it.verify_in_term(network, shard, &mut rand::rng()).is_ok()
                        });
                        known.tips.extend(tip.map(|it| (from, it.header.clone())));
                        known.held = known.held.max(status.tip.and_then(proved));
                        awaited.remove(&from);
                    }
                    _ => {}
                },
                Event::Left(Peer::Replica(from)) => _ = awaited.remove(&from),
                _ => {}
            }
        }
    };
    _ = timeout(PULSE_PATIENCE, hearing).await;
    known
}

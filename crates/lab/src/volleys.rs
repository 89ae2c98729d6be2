//! How a flooder, which uses no client, makes its frames.

use tallyport_net::{Event, Events, Links, Peer};
use tallyport_protocol::{
    Frame, Network, SecretKey, ShardId, SignedRequest, decode, encode,
    wire::{MAX_ITEMS, ToClient, ToReplica},
};

/// Asks home what to add to a date to get its elapsed time, and believes the first answer.
pub async fn clock_offset_ms(
    links: &impl Links,
    events: &mut Events,
    home: ShardId,
) -> Option<i64> {
    home.replicas()
        .for_each(|it| links.send(Peer::Replica(it), encode(&ToReplica::Ping(1)).into()));
    loop {
        if let Event::Frame(_, bytes) = events.recv().await?
            && let Ok(ToClient::Pong(_, _, Some(proof))) = decode(&bytes)
        {
            return proof.offset_ms().ok();
        }
    }
}

/// The messages that submit these requests when home's elapsed time is this.
pub fn messages(
    network: &Network,
    key: &SecretKey,
    elapsed_ms: u64,
    requests: &[SignedRequest],
) -> Vec<ToReplica> {
    let start_by_ms = elapsed_ms + Frame::START_WITHIN_MS;
    let sign = |some: &[SignedRequest]| Frame::sign(network, key, None, start_by_ms, some.to_vec());
    let frames =
        requests.chunks(MAX_ITEMS).map(|it| it.chunks(Frame::MAX_ITEMS).map(sign).collect());
    frames.map(ToReplica::Frames).collect()
}

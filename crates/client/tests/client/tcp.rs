//! The client over real links, in real time.

use std::{net::TcpListener, sync::Arc};

use tallyport_client::{Client, Config, Credentials};
use tallyport_net::{Event, Links, tcp};
use tallyport_protocol::{
    CooperativeId, Network, Outcome, decode, encode,
    wire::{ToClient, ToReplica},
};

use crate::{
    shards::Shards,
    stage::{HOME, payment, requests_in},
};

#[tokio::test]
async fn a_client_finds_the_one_replica_that_listens() {
    let shards = Shards::new(16);
    let mut manifest = shards.network.manifest().clone();
    manifest.replicas.iter_mut().for_each(|replica| replica.address = "127.0.0.1:1".to_owned());
    let free = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    manifest.replicas[4].address = free.to_string();
    let network = Arc::new(Network::new(manifest).unwrap());

    let key = shards.keyring.replicas[4].clone();
    let (links, mut events) = tcp::listen(network.clone(), key).await.unwrap();
    let cooperatives = [(CooperativeId(0), shards.keyring.cooperatives[0].clone())].into();
    tokio::spawn(async move {
        while let Some(event) = events.recv().await {
            let Event::Frame(client, bytes) = event else { continue };
            let message = decode(&bytes).unwrap();
            let answer = match (&message, requests_in(&message).first()) {
                (&ToReplica::Ping(serial), _) => {
                    ToClient::Pong(serial, 0, shards.clock(HOME, 0, 0))
                }
                (_, Some(request)) => shards.commit(HOME, 1, request).into(),
                _ => continue,
            };
            links.send(client, encode(&answer).into());
        }
    });

    let credentials = Credentials { cooperatives, auditor: None };
    let client = Client::connect(network, credentials, Config::default()).unwrap();
    let decided = client.submit(client.sign(payment(0, &[0])).unwrap()).await.unwrap();
    assert_eq!(decided.outcome(), Outcome::Committed);
}

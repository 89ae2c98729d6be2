//! A replica whose disk is older than a dialler's key.

use std::sync::Arc;

use tallyport_net::{Credentials, Links};
use tallyport_protocol::{Contacts, CooperativeId, Rekey, SecretKey};

use crate::fixture::{A, Fixture};

/// The gateway takes up its new key before its links have heard of that.
#[tokio::test]
async fn a_dial_brings_a_rekey_that_the_links_have_learnt_since_the_grant_was_signed() {
    let (fixture, id) = (Fixture::new(), CooperativeId(1));
    let [key, recovery] = [(); 2].map(|()| SecretKey::generate(&mut rand::rng()));
    let network = fixture.network.followed_by(|_, bylaws| {
        bylaws.memberships[1].recovery = Some(recovery.public());
        Ok(())
    });
    let fixture = Fixture { network: Arc::new(network.unwrap()), ..fixture };
    let (mut replica, client) =
        (fixture.replica(A).await, fixture.client(&fixture.credentials([1])));
    let rekey = Rekey::sign(&fixture.network, id, key.public(), 0, &recovery).unwrap();
    let credentials = Credentials { cooperatives: [(id, key)].into(), auditor: None };
    client.links.pass().renew(&credentials);
    client.links.follow(&Contacts::of_client(fixture.network.with_rekeys([&rekey]).into()));
    client.links.connect(A);
    assert_eq!(replica.joined().await.1, credentials.rights());
}

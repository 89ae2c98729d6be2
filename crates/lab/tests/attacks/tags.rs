//! Attack 24: tags that are false, for everyone or for only some.

use tallyport_lab::liars::Lie;
use tallyport_net::{Links, Peer, tcp};
use tallyport_protocol::{AccountId, Frame, REPLICAS, Tagger, Tags, encode, wire::ToReplica};

use crate::{
    arena::{Arena, HOME, Setup, clock_offset_ms, payment, start_by_ms, until},
    liars::withstand,
};

#[tokio::test]
async fn attack_24_liars_make_and_carry_false_tags() {
    withstand(&[Lie::FalseTags, Lie::SelectiveTags]).await;
}

#[tokio::test]
async fn attack_24_a_leaders_block_is_valid_for_only_some() {
    withstand(&[Lie::SplitByTags, Lie::VoteForAll]).await;
}

#[tokio::test]
async fn attack_24_a_leader_spoils_its_followers_tags_on_a_streams_head() {
    withstand(&[Lie::SpoilExcerpts]).await;
}

/// Each replica is sent every request, so whichever leads has some whose tags are true for it.
#[tokio::test]
async fn attack_24_a_cooperative_tags_what_it_has_not_signed() {
    let (payer, payee, marker) = (AccountId::new(0, 1), AccountId::new(0, 2), AccountId::new(0, 3));
    let arena = Arena::new(Setup::default()).await;
    let client = arena.client();
    let balance = async |account| client.balance(account).await.unwrap().account.balance.0;
    let before = [balance(payee).await, balance(marker).await];

    let (network, keys) = (arena.folder().network(), arena.folder().credentials().unwrap());
    let (key, offset_ms) =
        (&keys.cooperatives[&payer.cooperative], clock_offset_ms(network, &keys).await);
    let tagger = Tagger::new(network, key, HOME);
    let frame = |payee| {
        let signed = client.sign(payment(payer, [payee])).unwrap();
        Frame::sign(network, key, Some(&tagger), start_by_ms(offset_ms), [signed])
    };
    let unsigned = |false_tags: usize| {
        let mut frame = frame(payee);
        frame.signature.0[40] ^= 1;
        frame.tags.as_mut().unwrap().0[..false_tags].fill(0);
        frame
    };
    let (links, _events) = tcp::client(network.clone(), &keys);
    let send = |frames| {
        let message = encode(&ToReplica::Frames(frames));
        HOME.replicas()
            .for_each(|replica| links.send(Peer::Replica(replica), message.clone().into()));
    };
    send([0, 1, 2].map(unsigned).into());
    // The last is signed and falsely tagged. It must commit, and shows that all have had their turn. A
    // leader drops it with the forgeries beside it, so it is repeated.
    let last = Frame { tags: Some(Tags([0; REPLICAS])), ..frame(marker) };
    until("the signed request committed", async || {
        send(vec![last.clone()]);
        balance(marker).await == before[1] + 1
    })
    .await;
    assert_eq!(balance(payee).await, before[0]);
    arena.assert_unharmed().await;
}

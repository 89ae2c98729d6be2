//! How a preview gets from its home to the proposers of another shard.

use std::time::Duration;

use tallyport_net::{ClientId, Event, Peer, Rights};
use tallyport_protocol::{
    AccountId, Action, Amount, CooperativeId, Leg, Request, RequestId, ShardId, SignedRequest,
    Transfer, encode,
};
use tallyport_replica::messages::PeerMessage;

use crate::stage::{ME, START_MS, Stage};

const CLIENT: ClientId = ClientId(1);
const OTHER: ShardId = ShardId(1);

/// A payment to this account from so many cooperatives, starting at 0.
fn payment(stage: &Stage, payers: u32, payee: AccountId) -> SignedRequest {
    let debit = |payer| Leg { account: AccountId::new(payer, 0), amount: Amount(1) };
    let debits = (0..payers).map(debit).collect();
    let credits = vec![Leg { account: payee, amount: Amount(payers.into()) }].into();
    let transfer = Transfer { debits, credits, ..Default::default() };
    let id = RequestId((u128::from(START_MS) << 80 | u128::from(payee.member)).to_be_bytes());
    let request = Request::new(CooperativeId(0), id, 60_000, Action::Transfer(transfer));
    request.sign(&stage.network, |payer| stage.keyring.cooperatives.get(payer.0 as usize)).unwrap()
}

fn join(stage: &Stage) {
    let rights = Rights { cooperatives: [CooperativeId(0)].into(), ..Rights::default() };
    stage.events.try_send(Event::Joined(CLIENT, rights)).unwrap();
}

/// The frames of previews that the replica sends in this time, each with the shard of its receiver.
async fn told(stage: &mut Stage, ms: u64) -> Vec<(ShardId, Vec<SignedRequest>)> {
    let sent = stage.sent_to_replicas(Duration::from_millis(ms)).await.into_iter();
    Vec::from_iter(sent.filter_map(|(to, message)| match message {
        PeerMessage::Previews(previews) => Some((to.shard, previews)),
        _ => None,
    }))
}

#[tokio::test(start_paused = true)]
async fn a_request_is_previewed_at_once_and_once_and_later_previews_share_a_frame() {
    let mut stage = Stage::new().await;
    join(&stage);
    let requests = [(2, 1), (2, 2), (2, 3), (1, 4)]
        .map(|(payers, member)| payment(&stage, payers, AccountId::new(1, member)));
    let mut frames = Vec::new();
    for at in [0, 1, 2, 0, 3] {
        stage.deliver(Peer::Client(CLIENT), encode(&stage.submission(requests[at].clone())));
        frames.push(told(&mut stage, 1).await);
    }
    assert_eq!(frames[0], vec![(OTHER, requests[..1].to_vec()); 2]);
    frames.push(told(&mut stage, 2_000).await);
    assert_eq!(frames[1..].concat(), vec![(OTHER, requests[1..3].to_vec()); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_stray_preview_is_passed_on_only_if_its_home_sent_it_and_only_so_often() {
    let mut stage = Stage::new().await;
    let preview = payment(&stage, 2, AccountId::new(0, 1));
    let preview_by = |submitter| {
        let mut preview = preview.clone();
        preview.request.key.submitter = CooperativeId(submitter);
        encode(&PeerMessage::Previews(vec![preview]))
    };
    for (sender, submitter, copies, passed_on) in [
        (OTHER.replica(2), 1, 1, 2),
        (OTHER.replica(2), 0, 1, 0),
        (ME.shard.replica(2), 1, 1, 0),
        (OTHER.replica(3), 1, 1_000, 2 * 248),
    ] {
        (0..copies).for_each(|_| stage.deliver(Peer::Replica(sender), preview_by(submitter)));
        assert_eq!(told(&mut stage, 1).await.len(), passed_on, "from {sender}");
    }
}

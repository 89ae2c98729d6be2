//! Attacks 16 to 21: two liars in each shard, which lead one after the other.

use std::{cell::Cell, fs, time::SystemTime};

use serde_json::Value;
use tallyport_client::{Client, Config};
use tallyport_lab::{
    liars::{Lie, Plot},
    puppet::Role,
};
use tallyport_net::{Event, Links, Peer, tcp};
use tallyport_protocol::{
    AccountId, Decision, Outcome, ReplicaId, RequestKey, encode,
    wire::{ToClient, ToReplica},
};
use tallyport_replica::Limits;
use tokio::time::{Duration, timeout};

use crate::arena::{Arena, HOME, LIARS, Setup, liar, payment, short_log, until};

const PAYER: AccountId = AccountId::new(0, 7);
const PAYEE: AccountId = AccountId::new(1, 7);

/// Serves everyone, for as many rounds as it takes the liars to have told all of these lies.
pub async fn withstand(lies: &[Lie]) -> Arena {
    serve_until_told(Arena::with_lies(lies).await, lies).await
}

async fn serve_until_told(arena: Arena, lies: &[Lie]) -> Arena {
    until("every lie was told", async || {
        arena.serve_everyone().await;
        println!("told so far: {:?}", arena.tally().told);
        arena.has_told(lies)
    })
    .await;
    arena
}

#[tokio::test]
async fn attack_19_relayed_proofs_are_withheld_and_spoiled() {
    let lies = [Lie::WithholdProofs, Lie::SpoilProofs];
    let arena = Arena::with_lies(&lies).await;
    // A client chooses its relay, and the relay its source, so new ones pay until some meet a liar.
    until("every lie was told", async || {
        let credentials = arena.folder().credentials_of([PAYER.cooperative]).unwrap();
        let network = arena.folder().network();
        let client = Client::connect(network.clone(), credentials, Config::default()).unwrap();
        for _ in 0..8 {
            let decided = client.submit(client.sign(payment(PAYER, [PAYEE])).unwrap()).await;
            let proved = decided.unwrap().receipt().verify(network, &mut rand::rng());
            assert_eq!(proved.unwrap(), Outcome::Committed);
        }
        arena.has_told(&lies)
    })
    .await;
    arena.assert_unharmed().await;
}

/// A client chooses whom to listen to, so new ones pay and read until some have chosen a liar.
/// Each knows what the last had seen, as the command does from one call to the next.
async fn withstand_at_the_counter(lies: &[Lie]) {
    let arena = Arena::with_lies(lies).await;
    arena.serve_everyone().await;
    let mut heights = arena.heights().await;
    until("every lie was told", async || {
        let client = arena.client_since(heights.clone());
        let before = client.balance(PAYEE).await.unwrap().account.balance.0;
        let decided = client.submit(client.sign(payment(PAYER, [PAYEE])).unwrap()).await.unwrap();
        let proved = decided.receipt().verify(client.network(), &mut rand::rng());
        assert_eq!(proved.unwrap(), Outcome::Committed);
        assert_eq!(client.balance(PAYEE).await.unwrap().account.balance.0, before + 1);
        assert!(before < 1 << 60);
        heights = client.heights();
        arena.has_told(lies)
    })
    .await;
    arena.assert_unharmed().await;
}

#[tokio::test]
async fn attack_16_a_leader_that_shows_each_peer_one_of_two_blocks_is_caught_with_proof() {
    let arena = withstand(&[Lie::Equivocate]).await;
    until("every liar was caught", async || arena.caught().await == *arena.liars()).await;

    let status = arena.command("status --dir net --proofs proofs").await;
    assert!(String::from_utf8(status.stdout).unwrap().contains("replica 1-3 voted"));
    let verify = async || {
        let arguments = "verify --json --network net/network.toml proofs/1-3.equivocation";
        serde_json::from_slice::<Value>(&arena.command(arguments).await.stdout).unwrap()
    };
    let verified = verify().await;
    assert_eq!(
        (&verified["valid"], &verified["equivocation"]["replica"]),
        (&true.into(), &"1-3".into())
    );

    let file = arena.path("proofs/1-3.equivocation");
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&file, bytes).unwrap();
    assert_eq!(verify().await["valid"], false);
}

#[tokio::test]
async fn liars_that_were_caught_are_replaced_against_their_will_and_the_alert_ends() {
    let arena = withstand(&[Lie::Equivocate]).await;
    until("every liar was caught", async || arena.caught().await == *arena.liars()).await;
    for seats in ["0-2 1-2", "0-3 1-3"] {
        let command = format!("amend --dir net --timeout 60 replace-replica {seats}");
        let tending = until("it is replaced", async || arena.replicas.tend_successors().is_err());
        tokio::select! {
            () = tending => panic!("a successor cannot be run"),
            output = arena.command(&command) => assert!(output.status.success(), "{output:?}"),
        }
    }
    until("the alert has ended", async || arena.caught().await.is_empty()).await;
    arena.serve_everyone().await;
}

#[tokio::test]
async fn attack_16_no_correct_replica_votes_for_an_invalid_block_or_wrong_roots() {
    let arena = withstand(&[Lie::InvalidBlock, Lie::WrongRoots, Lie::VoteForAll]).await;
    until("every liar was caught", async || arena.caught().await == *arena.liars()).await;
}

/// The engine ignores a liar that it has caught voting twice, so these lie in no other way.
#[tokio::test]
async fn attack_16_a_leader_in_good_standing_gets_no_vote_for_an_invalid_block() {
    withstand(&[Lie::InvalidBlock, Lie::WrongRoots]).await;
}

#[tokio::test]
async fn attack_16_blocks_and_votes_go_to_only_some() {
    withstand(&[Lie::WithholdBlock, Lie::SelectiveVotes]).await;
}

#[tokio::test]
async fn attack_16_plans_come_alone_in_twos_unlike_their_headers_and_for_far_views() {
    withstand(&[Lie::PlanAlone, Lie::TwoPlans, Lie::StrayPlan, Lie::StrayHeader, Lie::FarPlans])
        .await;
}

#[tokio::test]
async fn attack_16_garbage_stops_no_replica_and_no_client() {
    withstand(&[Lie::Garbage]).await;
}

#[tokio::test]
async fn attack_17_leaders_fill_their_blocks_with_junk_previews() {
    withstand(&[Lie::JunkPreviews]).await;
}

/// These liars keep every turn, and waste few.
async fn with_sparing_liars(lies: &[Lie]) -> Arena {
    let sparing = Role { plot: Plot { sparing: true, ..Plot::default() }, ..liar(lies) };
    let limits = Limits { bench_ms: 0, ..Limits::default() };
    Arena::new(Setup { liars: Some([sparing.clone(), sparing]), limits }).await
}

#[tokio::test]
async fn attack_17_leaders_dawdle_propose_nothing_and_censor() {
    let lies = [Lie::Dawdle, Lie::EmptyBlocks, Lie::CensorCooperative, Lie::CensorStream];
    // These dawdle for longer than a quick shard waits, and may be benched before they have told every lie.
    Arena::with_lies(&lies).await.serve_everyone().await;
    withstand(&[Lie::Dawdle]).await;
    serve_until_told(with_sparing_liars(&lies).await, &lies).await;
}

#[tokio::test]
async fn attack_18_block_time_stays_near_the_clock_and_never_goes_back() {
    let lies = [Lie::TimeForward, Lie::TimeLeap, Lie::TimeBack];
    let arena = with_sparing_liars(&lies).await;
    let client = arena.client();
    let tolerance_ms = u64::from(client.network().timing().clock_tolerance_ms);
    let (mut latest_ms, mut has_run_ahead) = (0, false);
    let is_done = Cell::new(false);
    let watching = until("block time ran ahead, and every lie about it was told", async || {
        let tip = client.status(HOME.replica(0)).await.unwrap().tip.unwrap();
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        assert!((latest_ms..=now_ms + tolerance_ms).contains(&tip.header.time_ms));
        latest_ms = tip.header.time_ms;
        has_run_ahead |= latest_ms > now_ms;
        // Half of the leaps are to the end of time, so by now one of those has met a transfer.
        let leaps = arena.tally().told.get(&Lie::TimeLeap).copied();
        is_done.set(has_run_ahead && arena.has_told(&lies) && leaps >= Some(60));
        is_done.get()
    });
    // A jump in time may cost an abort, so this asks only for certified outcomes.
    let paying = async {
        while !is_done.get() {
            arena.checked_load("--seconds 8").await;
        }
    };
    tokio::join!(watching, paying);
    arena.assert_unharmed().await;
}

#[tokio::test]
async fn attack_19_slices_and_requests_are_swallowed() {
    withstand(&[Lie::SwallowSlices, Lie::SwallowRequests]).await;
}

#[tokio::test]
async fn attack_19_slices_and_acknowledgements_are_forged_and_requests_spoiled() {
    withstand(&[Lie::ForgeSlices, Lie::ForgeAcknowledgements, Lie::SpoilRequests]).await;
}

#[tokio::test]
async fn attack_19_receipts_are_swallowed_and_a_refused_request_is_passed_on() {
    let lies = [Lie::SwallowReceipts, Lie::FalseTooOld, Lie::StaleBalances];
    withstand_at_the_counter(&lies).await;
}

#[tokio::test]
async fn attack_19_receipts_and_balances_are_falsified() {
    withstand_at_the_counter(&[Lie::FalseReceipts, Lie::FalseBalances]).await;
}

#[tokio::test]
async fn attack_19_entries_are_hidden_and_forged_and_feeds_stalled() {
    let lies = [Lie::HideEntries, Lie::ForgeEntries, Lie::StallFeeds, Lie::FalseTooOld];
    let liars = Some([liar(&lies[..3]), liar(&lies[3..])]);
    let arena = Arena::new(Setup { liars, ..Setup::default() }).await;
    until("every lie was told", async || {
        let (report, _) = arena.checked_load("--seconds 6 --follow-feeds").await;
        assert!(report["feeds"]["entries"].as_u64() > Some(0), "{report}");
        arena.has_told(&lies)
    })
    .await;
}

#[tokio::test]
async fn attack_20_a_wiped_replica_returns_with_the_truth_whatever_liars_serve_it() {
    let first = [Lie::FalseSnapshot, Lie::NothingNew, Lie::ReversedHistory];
    let second = [Lie::EndlessSnapshot, Lie::InflatedView, Lie::AlteredHistory];
    let liars = Some([liar(&first), liar(&second)]);
    let arena = Arena::new(Setup { liars, limits: short_log() }).await;
    let client = arena.client();
    let paid = client.submit(client.sign(payment(PAYER, [PAYEE])).unwrap()).await.unwrap();
    arena.serve_everyone().await;

    // It asks its peers in order, so the liars are the first.
    let pupil = HOME.replica(LIARS[0] - 1);
    let installed = || {
        let log = arena.log(pupil);
        Vec::from_iter(
            log.lines().filter(|line| line.contains("installed a snap")).map(str::to_owned),
        )
    };
    until("every lie was told to a replica that needed a snapshot", async || {
        arena.replicas.kill(pupil).unwrap();
        fs::remove_dir_all(arena.folder().replica_path(pupil).join("data")).unwrap();
        arena.replicas.restart(pupil).unwrap();
        until("it voted", async || client.status(pupil).await.is_ok_and(|s| s.voting)).await;
        let key = paid.request().key;
        until("it had history", async || {
            let found = look_up(&arena, pupil, key).await;
            found.inspect(|decision| assert_eq!(decision.outcome, Outcome::Committed)).is_some()
        })
        .await;
        arena.has_told(&first) && arena.has_told(&second) && !installed().is_empty()
    })
    .await;

    for line in installed() {
        let source = serde_json::from_str::<serde_json::Value>(&line).unwrap()["from"].as_u64();
        assert!(!LIARS.contains(&(source.unwrap() as u8)), "{line}");
    }
    assert!(client.status(pupil).await.unwrap().view < 1 << 32);
    // Without the liars the shard needs every other vote, so the pupil's must count.
    LIARS.iter().for_each(|&index| arena.replicas.kill(HOME.replica(index)).unwrap());
    arena.serve_everyone().await;
}

/// What one replica says of an id, unverified.
async fn look_up(arena: &Arena, replica: ReplicaId, key: RequestKey) -> Option<Decision> {
    let (network, credentials) = (arena.folder().network(), arena.folder().auditor_credentials());
    let (links, mut events) = tcp::client(network.clone(), &credentials.unwrap());
    links.send(Peer::Replica(replica), encode(&ToReplica::Lookup(vec![key])).into());
    let event = timeout(Duration::from_millis(500), events.recv()).await.ok()??;
    let Event::Frame(_, frame) = event else { return None };
    let ToClient::Decisions { proofs, .. } = ToClient::from_frame(&frame).unwrap() else {
        return None;
    };
    Some(proofs[0].decision)
}

#[tokio::test]
async fn attack_21_twins_split_the_shard_and_are_caught() {
    let twinned = Role { twin_for: vec![4, 5, 6], ..Role::default() };
    let liars = Some([twinned.clone(), twinned]);
    let arena = Arena::new(Setup { liars, ..Setup::default() }).await;
    // Each process is honest, so only two of them could have signed what convicts them.
    until("every pair of twins was caught", async || {
        arena.serve_everyone().await;
        arena.caught().await == *arena.liars()
    })
    .await;
}

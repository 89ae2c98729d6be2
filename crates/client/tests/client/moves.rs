//! Whose word counts for a cooperative that has moved.

use futures::future::join_all;
use tallyport_client::{Config, Error};
use tallyport_protocol::{
    AccountId, Amendment, Change, CooperativeId, CountProof, Departure, Finality, Header, Outcome,
    QUORUM, REPLICAS, Reason, Resident, STAY_HEIGHTS, Salt, ShardId, Signed, SignedRequest, Stamp,
    leaders,
    merkle::Place,
    term,
    wire::Excerpt,
    wire::{ToClient, ToReplica},
};
use tokio::{spawn, time::Instant};

use crate::{
    decisions::{an_hour_later, body},
    epochs::{founding, key},
    shards::{Block, Shards},
    stage::{HOME, Stage, pass, still_waits},
};

const MOVER: CooperativeId = CooperativeId(0);
const NEW_HOME: ShardId = ShardId(1);
const DECLINED: Outcome = Outcome::Aborted { reason: Reason::InsufficientFunds, leg: 0 };

/// A stage in format 3.
pub fn stage() -> Stage {
    let stage = Stage::new();
    let founded = stage.shards.network.amended(founding(&stage, 0).into()).unwrap();
    stage.network.adopt(&founded.into());
    amend(&stage, Change::Format { format: 3 });
    stage
}

pub fn amend(stage: &Stage, change: Change) {
    let network = &stage.network;
    let signed = Signed::by(Amendment::after(network, 0, vec![change]), network, &[key(7)]);
    network.adopt(&network.amended(signed.unwrap().into()).unwrap().into());
}

/// Returns the last epoch before the move.
pub fn move_to(stage: &Stage, to: ShardId) -> u32 {
    amend(stage, Change::Copy { cooperative: MOVER, to });
    amend(stage, Change::Move { cooperative: MOVER });
    // The client looks at its network when it next hears anything.
    stage.say(HOME.replica(0), ToClient::Witnessed);
    stage.client.network().epoch() - 1
}

/// Has a shard certify an outcome in some epoch.
fn say(stage: &Stage, (shard, epoch): (ShardId, u32), request: &SignedRequest, outcome: Outcome) {
    let network = stage.client.network().at(epoch).unwrap();
    let then = Shards { network: network.clone().into(), ..stage.shards.clone() };
    let Block { mut finality, proofs } =
        stage.shards.block(shard, epoch.into(), &[then.decision(request, outcome)]);
    let view = term::first_view(network.term_epoch(shard)) + u64::from(epoch);
    finality.certified =
        then.certify(Header { stamp: Stamp::under(network), view, ..finality.certified.header });
    stage.say(shard.replica(epoch as u8 % 2), Block { finality, proofs });
}

#[tokio::test(start_paused = true)]
async fn an_open_request_goes_to_the_new_home_and_only_a_home_of_its_time_can_abort_it() {
    let stage = stage();
    let request = stage.transfer(&[3]);
    let call = spawn(stage.client.submit(request.clone()));
    assert!(stage.heard_after(200).await.submitted(&request).iter().all(|it| it.shard == HOME));
    let before = move_to(&stage, NEW_HOME);
    let asked = stage.heard_after(500).await.submitted(&request);
    assert!(!asked.is_empty() && asked.iter().all(|it| it.shard == NEW_HOME), "{asked:?}");

    for stranger in [(HOME, before + 1), (NEW_HOME, before)] {
        say(&stage, stranger, &request, DECLINED);
        assert!(still_waits(&call).await);
    }
    // The payee has stayed behind, so the transfer now crosses shards.
    for shard in [NEW_HOME, HOME] {
        assert!(still_waits(&call).await);
        say(&stage, (shard, before + 1), &request, Outcome::Committed);
    }
    assert_eq!(call.await.unwrap().unwrap().outcome(), Outcome::Committed);
    assert_eq!(stage.client.height_of(MOVER), STAY_HEIGHTS + u64::from(before) + 1);
}

#[tokio::test(start_paused = true)]
async fn a_commit_from_before_the_move_needs_the_shards_of_its_time() {
    let stage = stage();
    let request = stage.transfer(&[2]);
    let call = spawn(stage.client.submit(request.clone()));
    let before = move_to(&stage, ShardId(2));
    // Payer and payee now share a shard, whose credit is no decision of home's.
    for shard in [ShardId(2), HOME] {
        assert!(still_waits(&call).await);
        say(&stage, (shard, before), &request, Outcome::Committed);
    }
    assert!(still_waits(&call).await);
    assert!(stage.heard_after(50).await.looked_up(&request).iter().any(|it| it.shard.0 == 2));
    say(&stage, (ShardId(2), before), &request, Outcome::Committed);
    assert_eq!(call.await.unwrap().unwrap().heights().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_balance_from_an_earlier_stay_on_the_same_shard_is_refused() {
    let (stage, account) = (stage(), AccountId::new(0, 3));
    let balance = stage.shards.balance(account, 5);
    stage.script(move |_, message| {
        let ToReplica::Read { serial, .. } = message else { return None };
        Some(ToClient::Balance(*serial, balance.clone()))
    });
    assert!(stage.client.balance(account).await.is_ok());
    [NEW_HOME, HOME].into_iter().for_each(|to| _ = move_to(&stage, to));
    assert!(stage.client.balance(account).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn an_id_was_never_decided_only_if_a_quorum_of_every_home_says_so_of_the_present_stay() {
    let stage = stage();
    let (key, second) = (stage.transfer(&[3]).request.key, ShardId(2));
    let [_, before] = [second, NEW_HOME].map(|to| move_to(&stage, to));
    let call = spawn(stage.client.lookup(key));
    let deny = |shard: ShardId, epoch, count| {
        shard
            .replicas()
            .take(count)
            .for_each(|it| stage.say(it, ToClient::NotHere(epoch, vec![key])));
    };
    assert!(still_waits(&call).await);
    deny(NEW_HOME, before + 1, REPLICAS);
    deny(HOME, before + 1, REPLICAS);
    for (epoch, count) in [(before, REPLICAS), (before + 2, REPLICAS), (before + 1, QUORUM - 1)] {
        deny(second, epoch, count);
        assert!(still_waits(&call).await, "{count} replicas in epoch {epoch}");
    }
    deny(second, before + 1, QUORUM);
    assert!(matches!(call.await.unwrap(), Err(Error::NeverDecided(_))));
}

/// A gateway asks this before it takes each signature of a co-paid transfer.
#[tokio::test(start_paused = true)]
async fn the_question_whether_an_id_is_unused_waits_no_longer_than_the_handover() {
    for does_source_decline in [false, true] {
        let stage = stage();
        let (client, key) = (stage.client.clone(), stage.transfer(&[3]).request.key);
        amend(&stage, Change::Copy { cooperative: MOVER, to: NEW_HOME });
        let (network, shards, began) =
            (stage.network.clone(), stage.shards.clone(), Instant::now());
        let genesis = shards.ledger(NEW_HOME, 0).header().clone();
        stage.script(move |replica, message| match *message {
            ToReplica::Lead(serial) if replica.shard == NEW_HOME => {
                let first = term::first_view(network.term_epoch(NEW_HOME));
                let view =
                    (first + 1..).find(|&it| leaders::leader(NEW_HOME, it) == replica.index)?;
                let header = Header {
                    height: view - first,
                    view,
                    stamp: Stamp::under(&network),
                    ..genesis.clone()
                };
                let certified =
                    Shards { network: network.latest().clone(), ..shards.clone() }.certify(header);
                Some(ToClient::Led(serial, Finality { ancestors: Vec::new(), certified }.into()))
            }
            ToReplica::IsUnused(serial, _) if replica.shard == HOME => {
                does_source_decline.then_some(ToClient::Unavailable(serial))
            }
            // The cooperative arrives after 300 ms.
            ToReplica::IsUnused(serial, _) if began.elapsed().as_millis() < 300 => {
                Some(ToClient::Unavailable(serial))
            }
            ToReplica::IsUnused(serial, _) => Some(ToClient::Unused(serial, 9)),
            _ => None,
        });
        let call = spawn(async move { client.is_unused(key).await });
        pass(50).await;
        amend(&stage, Change::Move { cooperative: MOVER });
        stage.say(HOME.replica(0), ToClient::Witnessed);
        assert!(call.await.unwrap());
        assert!(began.elapsed().as_millis() < 600, "{:?}", began.elapsed());
    }
}

const DAY_MS: u64 = 86_400_000;
const LEFT_MS: u64 = 20_000 * DAY_MS;

/// The mover left at [`LEFT_MS`] with ten entries. So many days later it has `entries`, and its new home has kept none of those.
/// Its former home says the same of its own, unless it is down.
fn long_after_a_move(days: u64, entries: u64, is_former_down: bool) -> Stage {
    let stage = stage();
    let genesis = stage.shards.ledger(HOME, 0);
    let certificate = stage.shards.certify(genesis.header().clone()).certificate;
    let leaf = genesis.prove_entry_count(MOVER, &certificate).unwrap().resident;
    move_to(&stage, NEW_HOME);
    let departures = vec![Departure { entries: 10, notices: 0, height: 9, last_ms: LEFT_MS }];
    let resident = Resident { entries, departures, ..leaf };
    let tree = Resident::tree([resident.clone()].into_iter(), Salt::default());
    let (network, time_ms) = (stage.client.network().clone(), LEFT_MS + days * DAY_MS);
    let header = Header {
        shard: NEW_HOME,
        height: 5,
        view: term::first_view(network.term_epoch(NEW_HOME)) + 5,
        time_ms,
        stamp: Stamp::under(&network),
        residents: tree.root(),
        ..genesis.header().clone()
    };
    let certified =
        Shards { network, ..stage.shards.clone() }.certify(header.booked_after(time_ms, 0));
    let place = Place { position: tree.position(0) as u32, path: tree.path(0) };
    let latest = CountProof { certified, resident, place };
    stage.script(move |replica, message| {
        let &ToReplica::Entries(serial, request) = message else { return None };
        let excerpt = Excerpt { latest: latest.clone(), extracts: Vec::new() };
        match replica.shard {
            HOME => (!is_former_down).then_some(ToClient::EntriesGone(serial, 10)),
            _ if (10..entries).contains(&request.after) => {
                Some(ToClient::EntriesGone(serial, entries))
            }
            _ => Some(ToClient::Entries(serial, excerpt.into())),
        }
    });
    stage
}

/// The cursors of a day, counted from the move, and how many stretches of entries are dated in it.
async fn day(stage: &Stage, day: u64) -> Result<(u64, u64, usize), Error> {
    let statements = stage.client.statements(MOVER, ()).unwrap();
    let dates_ms = LEFT_MS + day * DAY_MS..LEFT_MS + (day + 1) * DAY_MS;
    let period = statements.period_as_seen(&dates_ms).await?;
    Ok((period.after, period.until, statements.stretches(0, &dates_ms).await?.len()))
}

#[tokio::test(start_paused = true)]
async fn a_cooperative_whose_entries_are_all_pruned_has_its_recent_days_after_a_move() {
    for entries in [10, 14] {
        let stage = long_after_a_move(5_000, entries, false);
        assert_eq!(day(&stage, 4_999).await.unwrap(), (entries, entries, 0));
        assert!(matches!(day(&stage, 0).await, Err(Error::TooOld { .. })));
    }
    // The new home may have pruned entries of that day.
    let stage = long_after_a_move(5_000, 14, false);
    assert!(matches!(day(&stage, 1).await, Err(Error::TooOld { .. })));
}

#[tokio::test(start_paused = true)]
async fn days_after_a_move_need_no_former_home() {
    let stage = long_after_a_move(3, 10, true);
    assert_eq!(day(&stage, 1).await.unwrap(), (10, 10, 0));
    assert!(matches!(day(&stage, 0).await, Err(Error::Unavailable(HOME))));
}

#[tokio::test(start_paused = true)]
async fn reports_that_do_need_a_silent_former_home_fail_together() {
    let stage = long_after_a_move(3, 10, true);
    let (statements, began) = (stage.client.statements(MOVER, ()).unwrap(), Instant::now());
    let reports = join_all((0..18).map(|_| statements.period_as_seen(&(0..LEFT_MS)))).await;
    assert!(reports.iter().all(|it| matches!(it, Err(Error::Unavailable(HOME)))));
    assert!(began.elapsed() < 2 * Config::default().deadline, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_former_homes_commit_that_its_payees_shard_has_pruned_is_too_old_and_not_in_flight() {
    let (stage, giver) = (stage(), ShardId(2));
    let request = stage.transfer(&[2]);
    let (key, before) = (request.request.key, move_to(&stage, NEW_HOME));
    let statuses = [0, 1, 2].map(|shard| an_hour_later(&stage, ShardId(shard), &[]));
    stage.script(move |replica, message| match *message {
        ToReplica::Status(serial) => {
            Some(ToClient::Status(serial, statuses[replica.shard.index()].clone()))
        }
        ToReplica::Lookup(_) if replica.shard == giver => Some(ToClient::TooOld(vec![key])),
        _ => None,
    });
    let call = spawn(stage.client.lookup(key));
    say(&stage, (HOME, before), &request, Outcome::Committed);
    stage.say(HOME.replica(0), body(&request));
    let answer = call.await.unwrap().err();
    assert!(matches!(answer, Some(Error::Unknown { too_old: true, .. })), "{answer:?}");
}

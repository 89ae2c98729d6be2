//! Tills send each payment several times at once, under new ids and one once-key, and read the key back.
//!
//! The check uses only what was asked and how the shards decided it. Half of the keys last for seconds, so that attempts
//! and reads race the sweep. The others last for a day from each attempt, by whatever its sender's clock shows.

use std::collections::BTreeMap;

use futures::future::join_all;
use rand::{RngExt, seq::IndexedRandom};
use tallyport_protocol::{
    Action, Amount, MAX_LIFETIME_MS, Once, OnceName, OnceState, OnceTable, Outcome, Purpose,
    Request, RequestId, RequestKey, Transfer, Void,
};

use super::{
    clients::{Cooperative, PAUSE},
    findings::RarePath,
    scenario::{millis, pick},
    tills::{Tills, till},
    world::World,
};

/// How many payments are under way at once.
const LANES: usize = 3;

/// How often a payment is sent anew, each time by two rivals.
const ROUNDS: usize = 3;

const DAY_MS: u64 = 86_400_000;

/// Goes on for as long as there is traffic.
pub async fn play(world: &World, tills: &Tills<'_>, all: &[Cooperative<'_>]) {
    let lane = async || {
        while world.time.now_us() < world.scenario.trace.last_us() {
            let pair = Vec::from_iter(all.sample(&mut world.rng(), 2));
            race(world, tills, pair[0], pair[1]).await;
            world.time.sleep(PAUSE).await;
        }
    };
    if world.scenario.network.has_once_keys() {
        join_all((0..LANES).map(|_| lane())).await;
    }
}

/// Each round goes `after` the holder that the last one read, whatever had become of that.
async fn race(world: &World, tills: &Tills<'_>, payer: &Cooperative<'_>, payee: &Cooperative<'_>) {
    let (World { scenario, time, .. }, mut rng) = (world, world.rng());
    let date_ms = || time.date_ms(scenario.client_host(payer.id.0));
    let brief_until_ms = rng.random::<bool>().then(|| date_ms() + rng.random_range(200..3_000));
    let mut once = Once::new(pick(&mut rng, OnceTable::ALL), OnceName(rng.random()), 0, 0);
    let mut sent = Vec::new();
    for _ in 0..ROUNDS {
        let rivals = [(); 2].map(|()| {
            let amount = Amount(pick(&mut rng, [1, 1, 1, Amount::MAX.0]));
            let plain =
                Transfer::between(till(world, payer), till(world, payee), amount, Purpose::Payment);
            let transfer = Transfer { full_vote: rng.random(), ..plain };
            let until_ms = brief_until_ms.unwrap_or(date_ms() + DAY_MS);
            let signed = payer.sign(Action::Transfer(transfer), MAX_LIFETIME_MS);
            (signed.request.with_once(Once { until_ms, ..once }), millis(&mut rng, 0..400))
        });
        sent.extend(rivals.iter().map(|it| it.0.clone()));
        let send = async |(request, pause): (Request, _)| {
            time.sleep(pause).await;
            if payer.is_present() {
                tills.note(request.clone());
                return payer.send(&request.into()).await.ok().map(|it| it.decision());
            }
            None
        };
        let answers = join_all(rivals.map(send)).await;
        let holders = answers.iter().flatten().filter_map(|it| holder(it.key, it.outcome));
        once.after = read(world, payer, &sent, holders.collect()).await;
    }
}

/// The holder that a decision names.
fn holder(key: RequestKey, outcome: Outcome) -> Option<RequestId> {
    match outcome {
        Outcome::Void(Void::Held { holder }) => Some(holder),
        Outcome::Void(_) => None,
        _ => Some(key.id),
    }
}

/// Reads the key of these attempts, judges the answer by the holders that the client has just been `told` of, and returns its holder.
async fn read(
    world: &World,
    payer: &Cooperative<'_>,
    attempts: &[Request],
    told: Vec<RequestId>,
) -> Option<RequestId> {
    let once = attempts[0].once.as_deref()?;
    let client = payer.is_present().then(|| payer.next_client())?.await;
    let found = client.once_records(payer.id, once.table, once.name).await.ok()?;
    let (chains, findings) = (&world.watch.lock().chains, &world.findings);
    let Some(record) = found.records.get(&once.key()) else {
        let until_ms = |&id: &RequestId| {
            Some(attempts.iter().find(|it| it.key.id == id)?.once.as_ref()?.until_ms)
        };
        match told.iter().filter_map(until_ms).max() {
            Some(until_ms) if until_ms > found.floor_ms => {
                findings.violation(format_args!("the held key {} was read as absent", once.name));
            }
            _ if found.floor_ms >= once.until_ms => findings.reached(RarePath::OnceKeyDropped),
            _ => {}
        }
        return None;
    };
    let outcome = |id| chains.outcome(RequestKey { submitter: payer.id, id });
    let is_true = match (record.state, outcome(record.holder)) {
        (OnceState::Undecided, outcome) => !matches!(outcome, Some(Outcome::Void(_))),
        (OnceState::Committed, outcome) => outcome == Some(Outcome::Committed),
        (OnceState::Aborted(told), Some(Outcome::Aborted { reason, .. })) => told == reason,
        _ => false,
    };
    // Only an aborted holder can have been replaced since.
    let is_fresh = |&id: &RequestId| {
        id == record.holder || matches!(outcome(id), Some(Outcome::Aborted { .. }))
    };
    if !is_true || !told.iter().all(is_fresh) || found.records.len() > 1 {
        findings.violation(format_args!("the key {} was read as {record:?}", once.name));
    }
    Some(record.holder)
}

/// Judges the decisions on all attempts, by their keys.
pub fn check(world: &World, sent: &[Request]) {
    let (chains, findings) = (&world.watch.lock().chains, &world.findings);
    let mut payments = BTreeMap::<_, BTreeMap<_, _>>::new();
    for request in sent {
        if let (Some(once), Some(outcome)) = (&request.once, chains.outcome(request.key)) {
            payments.entry(once.name).or_default().insert(request.key.id, (once.after, outcome));
        }
    }
    for (name, attempts) in payments {
        let is_holder = |id| attempts.get(&id).is_some_and(|it| !matches!(it.1, Outcome::Void(_)));
        let is_aborted =
            |id| attempts.get(&id).is_some_and(|it| matches!(it.1, Outcome::Aborted { .. }));
        // The holders are a chain, in which each but the first is after an aborted one of its own.
        let mut replaced = Vec::new();
        for (&id, &(after, outcome)) in &attempts {
            match outcome {
                Outcome::Void(Void::Held { holder }) if is_holder(holder) => {
                    findings.reached(RarePath::OnceKeyHeld);
                }
                Outcome::Void(Void::TooOld | Void::TooFar) => {}
                Outcome::Void(void) => {
                    findings.violation(format_args!("{id} was void as {void:?}"))
                }
                _ => replaced.push(after),
            }
        }
        let commits = attempts.values().filter(|it| it.1 == Outcome::Committed).count();
        replaced.sort_unstable();
        if commits > 1
            || !replaced.is_sorted_by(|a, b| a < b)
            || !replaced.iter().flatten().all(|&it| is_aborted(it))
        {
            findings.violation(format_args!("the key {name} had rival holders: {attempts:?}"));
        } else if commits == 1 && replaced.len() > 1 {
            findings.reached(RarePath::OnceKeyTakenOver);
        }
    }
}

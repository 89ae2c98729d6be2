//! Tills reserve for each other, and payees answer about when the time runs out.
//!
//! The check uses only what was asked, how the shards decided it, and what each cooperative's client is told.
//! Every reservation has one end, which comes no sooner than it may, and both sides have notices of just that.
//! The tills' balances are checked too.

use std::{collections::BTreeMap, time::Duration};

use futures::future::{join, join_all};
use rand::{RngExt, seq::IndexedRandom};
use tallyport_client::Error;
use tallyport_protocol::{
    Action, Amount, CooperativeId, Notice, NoticeKind, Outcome, Purpose, Reason, Request,
    RequestKey, Series, Transfer,
};

use super::{
    PROMISE,
    clients::{Cooperative, PAUSE},
    findings::RarePath,
    scenario::{millis, pick},
    tills::{Tills, till},
    world::World,
};

/// How many are under way at once.
const LANES: usize = 3;

const RESERVED: u64 = 3;

/// Goes on for as long as there is traffic.
pub async fn play(world: &World, tills: &Tills<'_>, all: &[Cooperative<'_>]) {
    let lane = async || {
        while world.time.now_us() < world.scenario.trace.last_us() {
            let pair = Vec::from_iter(all.sample(&mut world.rng(), 2));
            race(world, tills, pair[0], pair[1]).await;
            world.time.sleep(PAUSE).await;
        }
    };
    join_all((0..LANES).map(|_| lane())).await;
}

/// Makes a reservation. Once the payee has found its notice, it sends an acceptance and perhaps a rival.
async fn race(
    world: &World,
    tills: &Tills<'_>,
    payer: &Cooperative<'_>,
    payee: &Cooperative<'_>,
) -> Option<()> {
    let (time, mut rng) = (&world.time, world.rng());
    let seconds = pick(&mut rng, [1, 1, 2]);
    let legs = Transfer::between(
        till(world, payer),
        till(world, payee),
        Amount(RESERVED),
        Purpose::Reserve { seconds },
    );
    let of = tills
        .committed(payer, Action::Transfer(Transfer { full_vote: rng.random(), ..legs }))
        .await?;
    let deadline = time.now() + Duration::from_secs(seconds.into());
    let find = async { payee.next_client().await.reservations(payee.id)?.find(of.name()).await };
    let made = time.by(deadline, find).await?.ok()?.pop()?;

    let part = Amount(rng.random_range(1..=RESERVED));
    let rival =
        [None, None, Some(made.rejection()), Some(made.acceptance(None))].choose(&mut rng)?.clone();
    let at = deadline.saturating_sub(millis(&mut rng, 0..700));
    let mut answer = |transfer: Option<Transfer>| {
        let pause = time.sleep_until(at + millis(&mut rng, 0..300));
        async move {
            pause.await;
            tills.committed(payee, Action::Transfer(transfer?)).await
        }
    };
    join(answer(Some(made.acceptance(Some(part)))), answer(rival)).await;
    Some(())
}

/// Holds every cooperative's notices against the requests that were `sent`, once the network is quiet.
pub async fn check(world: &World, sent: Vec<Request>, all: &[Cooperative<'_>]) {
    let World { time, findings, .. } = world;
    let mut told = BTreeMap::<_, Vec<Notice>>::new();
    for whose in all {
        match time.by(time.now() + 3 * PROMISE, notices(world, whose)).await {
            Some(Ok(notices)) => notices
                .into_iter()
                .for_each(|it| told.entry((it.reservation, whose.id)).or_default().push(it)),
            other => {
                return findings.violation(format_args!("{}'s notices were {other:?}", whose.id));
            }
        }
    }
    let outcome = |it: &Request| world.watch.lock().chains.outcome(it.key);
    for made in sent.iter().filter(|it| outcome(it) == Some(Outcome::Committed)) {
        if let Purpose::Reserve { seconds } = made.purpose() {
            let answers =
                sent.iter().filter(|it| it.purpose().answered_reservation() == Some(made.key));
            let answers = Vec::from_iter(answers.filter_map(|it| Some((it, outcome(it)?))));
            if let Err(what) = judge(world, made, seconds, &answers, &mut told) {
                findings.violation(format_args!("reservation {} {what}", made.key.id));
            }
        }
    }
    if let Some(stray) = told.values().next() {
        findings.violation(format_args!("a reservation that was never made has notices {stray:?}"));
    }
}

async fn notices(world: &World, whose: &Cooperative<'_>) -> Result<Vec<Notice>, Error> {
    let count = world.watch.lock().chains.entry_count(Series::notices(whose.id));
    let (reader, mut notices) = (whose.next_client().await.reservations(whose.id)?, Vec::new());
    while (notices.len() as u64) < count {
        reader.await_notice(notices.len() as u64).await?;
        notices.extend(reader.notices(notices.len() as u64, 1_000).await?);
    }
    Ok(notices)
}

fn judge(
    world: &World,
    made: &Request,
    seconds: u32,
    answers: &[(&Request, Outcome)],
    told: &mut BTreeMap<(RequestKey, CooperativeId), Vec<Notice>>,
) -> Result<(), String> {
    let Transfer { debits, credits, .. } = made.transfer().expect("it reserves");
    let (payer, payee) = (debits[0].account, credits[0].account);
    let winners =
        answers.iter().filter(|it| it.1 == Outcome::Committed).filter_map(|it| it.0.transfer());
    let end = match Vec::from_iter(winners)[..] {
        [] => (NoticeKind::Expired, RESERVED),
        [Transfer { purpose: Purpose::Accept { .. }, debits, .. }] => {
            (NoticeKind::Accepted, debits[0].amount.0)
        }
        [_] => (NoticeKind::Rejected, RESERVED),
        _ => return Err("was answered twice".to_owned()),
    };
    let expected = [(NoticeKind::Reserved, RESERVED), end].map(|it| (it, payer, payee));
    let sides =
        [payer, payee].map(|it| told.remove(&(made.key, it.cooperative)).unwrap_or_default());
    for notices in &sides {
        if !notices.iter().map(|it| ((it.kind, it.amount.0), it.payer, it.payee)).eq(expected) {
            return Err(format!("ended as {end:?}, and has notices {notices:?}"));
        }
    }

    let [made_ms, ended_ms] = [0, 1].map(|it| {
        world.watch.lock().chains.moves.age_at_ms(payer.cooperative, sides[0][it].number)
    });
    let is_overdue = ended_ms - made_ms >= 1_000 * u64::from(seconds);
    let was_refused = |reason| answers.iter().any(|it| it.1 == Outcome::Aborted { reason, leg: 0 });
    let has_expired = end.0 == NoticeKind::Expired;
    let paths = [
        (has_expired && was_refused(Reason::NoSuchReservation), RarePath::AnswerMissedDeadline),
        (!has_expired && is_overdue, RarePath::AnswerOutlastedDeadline),
        (was_refused(Reason::FundsHeld), RarePath::AnswerMetPromise),
    ];
    paths.iter().filter(|it| it.0).for_each(|it| world.findings.reached(it.1));
    if has_expired && !is_overdue { Err("expired early".to_owned()) } else { Ok(()) }
}

//! Periods meet, and every balance at a date is one that the account had.

use std::collections::BTreeMap;

use tallyport_client::Flow;
use tallyport_protocol::{Side, SignedRequest};

use super::*;

#[tokio::test(start_paused = true)]
async fn each_period_opens_as_the_last_closed_though_time_steps_back_and_the_copies_have_holes() {
    periods_meet(jumps::format_2(), wandering).await;
    periods_meet(Stage::new(), booked::wandering_briefly).await;
}

async fn periods_meet(stage: Stage, dates: fn(u64) -> u64) {
    let rng = &mut StdRng::seed_from_u64(1);
    let books = Books::new(&stage, dates).serve(&stage);
    for (member, kept_share) in [(BUSY, 0.0), (BUSY, 0.5), (QUIET, 0.0), (5, 0.99), (5, 1.0)] {
        let mut shelf = Shelf::new(usize::MAX);
        let all = books.select(&Selection::default()).into_iter();
        all.filter(|_| rng.random_bool(kept_share)).for_each(|entry| shelf.put(entry));
        let statements = stage.client.statements(OWN, Kept(shelf)).unwrap();

        let own = books.select(&of(member));
        let (mut balance, mut entries) = (own[0].balance_before(), Vec::new());
        let ends = [0, 100, 100, 301, 310, 470, 480, 720, 900, BLOCKS].map(hourly);
        for &[from_ms, before_ms] in ends.array_windows() {
            let period = statements.period(&(from_ms..before_ms)).await.unwrap();
            let it = statements.of_period(period, Some(member), 1_000).await.unwrap().unwrap();
            assert_eq!((it.opening, period.is_over), (balance, true));
            entries.extend(it.entries);
            balance = entries.last().map_or(balance, |last| last.balance);
            assert_eq!(it.closing, balance);
        }
        assert!(entries.iter().eq(own.iter().filter(|it| it.height < BLOCKS)), "{member}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_of_several_proofs_has_the_balances_of_one_cursor() {
    let stage = Stage::on(crate::shards::Shards::new(2_048), Default::default(), 0);
    let books = Books::new(&stage, hourly).serve(&stage);
    let statements = stage.client.statements(OWN, ()).unwrap();
    let all = books.select(&Selection::default());
    let mut balances = vec![all[0].balance_before(); 2_048];
    // This cursor is between a debit and its credit, so the total is not today's.
    all[..1_001].iter().for_each(|it| balances[it.account.member as usize] = it.balance);
    for (first, limit) in [(0, 5_000), (0, 2_048), (0, 1_024), (3, 1_030), (2_048, 1)] {
        let listed = statements.balances(1_001, first as u64, limit).await.unwrap();
        let found = listed.accounts.iter().map(|it| (it.account.member, it.balance));
        assert!(found.eq((0..).zip(balances.iter().copied()).skip(first).take(limit)));
        assert_eq!(listed.has_more, first + limit < 2_048);
        assert_eq!(listed.total.0, balances.iter().map(|it| it.0).sum::<u64>());
    }
}

#[tokio::test(start_paused = true)]
async fn a_period_that_reaches_beyond_the_retention_or_a_limit_is_an_error() {
    let stage = Stage::new();
    Books { kept_after: 200, ..Books::new(&stage, hourly) }.serve(&stage);
    let statements = stage.client.statements(OWN, ()).unwrap();
    let kept = statements.period(&(hourly(102)..hourly(110))).await.unwrap();
    assert_eq!(statements.of_period(kept, None, 16).await.unwrap().unwrap().entries.len(), 16);
    assert!(matches!(statements.of_period(kept, None, 15).await, Err(Error::TooLarge(_))));
    let all = statements.period(&(0..hourly(110))).await.unwrap();
    assert!(matches!(statements.positions(all).await, Err(Error::TooOld { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_co_payer_that_no_own_entry_shows_is_counted_and_liars_cannot_hide_it() {
    let stage = Stage::new();
    let books = Books::new(&stage, hourly);
    let leg = |cooperative, it| Leg { account: AccountId::new(cooperative, 0), amount: Amount(it) };
    let debit = books.select(&Selection::default()).swap_remove(0);
    let request = |debits: Vec<_>, credit| {
        let (debits, credits) = (debits.into(), vec![credit].into());
        let action = Action::Transfer(Transfer { debits, credits, ..Default::default() });
        SignedRequest::from(Request::new(OWN, debit.key.id, 60_000, action))
    };
    let joint = request(vec![leg(0, 1), leg(1, 20)], leg(2, 21));
    let simple = request(vec![leg(0, 1)], leg(2, 1));
    let mut shelf = Shelf::new(1);
    shelf.put(Entry {
        request: Some(joint.request.digest(&stage.shards.network)),
        side: Side::Debit,
        account: AccountId::new(0, 0),
        other: Some(AccountId::new(2, 0)),
        ..debit
    });
    let statements = stage.client.statements(OWN, Kept(shelf)).unwrap();
    let period =
        tallyport_client::Period { after: 0, until: 1, is_over: true, height: 1, time_ms: 0 };
    assert!(matches!(statements.positions(period).await, Err(Error::Unavailable(HOME))));

    let mut answers = [simple.clone(), simple, joint].into_iter();
    stage.script(move |_, message| {
        let ToReplica::Lookup(_) = message else { return None };
        Some(ToClient::Requests(vec![answers.next()?; 2]))
    });
    let flows = [(1, 0, 20), (2, 21, 0)];
    let flows =
        flows.map(|(other, paid, received)| (CooperativeId(other), Flow { paid, received }));
    assert_eq!(statements.positions(period).await.unwrap().against, BTreeMap::from(flows));
}

#[tokio::test(start_paused = true)]
async fn a_walk_follows_the_links_of_a_quiet_account_and_few_of_a_busy_one() {
    let stage = Stage::new();
    let books = Arc::new(Books::new(&stage, hourly));
    for (member, most_reads) in [(QUIET, 10), (BUSY, 32 + BLOCKS.div_ceil(ANSWER_EXTRACTS as u64))]
    {
        let reads = Arc::new(AtomicU64::new(0));
        let (replicas, counted) = (books.clone(), reads.clone());
        stage.script(move |_, message| {
            counted.fetch_add(matches!(message, ToReplica::Entries(..)).into(), Relaxed);
            replicas.answer(message)
        });
        let statements = stage.client.statements(OWN, ()).unwrap();
        let (mut walk, mut entries) =
            (statements.walk(Some(member), 0..2 * BLOCKS).await.unwrap(), Vec::new());
        while !walk.is_over() {
            entries.extend(statements.next(&mut walk).await.unwrap());
        }
        assert!(entries == books.select(&of(member)));
        // Every sixteenth read goes to a rival too.
        assert!(reads.load(Relaxed) <= most_reads + most_reads / 16, "{member}: {reads:?}");
    }
}

//! From format 3 on, a period ends by the booked date in each header, and needs no jumps and no reader's clock.

use tallyport_protocol::{Amendment, Change, Council, Enactment, Limits, Manifest, Rules, Signed};

use super::{
    jumps::{ends, format_2, serve_live},
    *,
};
use crate::{epochs::key, stage::pass};

/// A network that was planned just before its first hour.
fn planned() -> Stage {
    let shards = Shards::new(16).edited(|it| Manifest { planned_ms: Some(START_MS), ..it });
    Stage::on(shards, Default::default(), 0)
}

/// The fall ends within two days. Blocks that are an hour apart would never catch up with a leap.
pub fn wandering_briefly(height: u64) -> u64 {
    if height < 740 { wandering(height) } else { hourly(height) }
}

/// What a reader is told of each hour's end, if that is over, when the shard has got to this height.
async fn told(stage: fn() -> Stage, dates: fn(u64) -> u64, height: u64) -> Vec<u64> {
    let stage = stage();
    serve_live(&stage, Books::up_to(height, &stage, dates, |_, _| (0, vec![1]), |_| None), true);
    let (statements, mut ends) = (stage.client.statements(OWN, ()).unwrap(), Vec::new());
    for hour in 1..200 {
        let period = statements.period(&(0..hourly(hour))).await.unwrap();
        if !period.is_over {
            break;
        }
        ends.push(period.until);
    }
    ends
}

/// The date is 100 hours ahead, but for blocks 10 to 29.
fn corrected(height: u64) -> u64 {
    hourly(height + if (10..30).contains(&height) { 0 } else { 100 })
}

#[tokio::test(start_paused = true)]
async fn an_outage_soon_after_a_correction_does_not_undo_it() {
    let planned = || {
        let edit = |it| Manifest { planned_ms: Some(START_MS), ..it }.in_format(3);
        Stage::on(Shards::new(16).edited(edit), Default::default(), 0)
    };
    assert_the_correction_stands(planned, corrected).await;
}

/// The first block has the true date, since its payment would bear a wrong one out.
#[tokio::test(start_paused = true)]
async fn nor_does_it_in_format_4() {
    assert!(planned().shards.network.has_format_4());
    let dates = |height| if height == 1 { hourly(1) } else { corrected(height) };
    assert_the_correction_stands(planned, dates).await;
}

async fn assert_the_correction_stands(planned: fn() -> Stage, dates: fn(u64) -> u64) {
    let stage = planned();
    serve_live(&stage, Books::new(&stage, dates), true);
    assert_eq!(ends(&stage, &[20]).await.unwrap(), [20]);
    let (before, after) = (told(planned, dates, 29).await, told(planned, dates, 60).await);
    assert!(before.starts_with(&told(planned, dates, 9).await));
    assert!(before.len() == 29 && after.starts_with(&before), "{before:?} and then {after:?}");
}

#[tokio::test(start_paused = true)]
async fn nor_does_anything_else_that_the_date_does() {
    let dates = |height| match height {
        10..15 => hourly(height) + YEAR_MS,
        20..25 => height,
        30..35 => hourly(height + 40),
        _ => hourly(height),
    };
    let mut before = Vec::new();
    for height in (4..=80).step_by(4) {
        let after = told(planned, dates, height).await;
        assert!(after.starts_with(&before), "{before:?} and then {after:?}");
        before = after;
    }
    assert_eq!(before.len(), 80);
}

#[tokio::test(start_paused = true)]
async fn neither_a_leap_nor_a_fall_nor_a_wrong_first_date_moves_a_later_days_entries() {
    let first = |height| hourly(height) + if height < 10 { 1_000 * YEAR_MS } else { 0 };
    for dates in [wandering_briefly, first] {
        let stage = planned();
        let books = Books::new(&stage, dates);
        stage.script(move |_, message| {
            assert!(!matches!(message, ToReplica::Jumps(..)));
            books.answer(message)
        });
        let hours = [20, 299, 321, 470, 699, 900];
        assert_eq!(ends(&stage, &hours).await.unwrap(), hours);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_date_that_is_still_far_ahead_closes_only_ten_minutes_with_each_block() {
    let dates = |height| hourly(height) + 1_000 * YEAR_MS;
    assert_eq!(told(planned, dates, 14).await.len(), 2);
}

/// The shard switches at block 40. In format 2 the later outage would undo the correction at block 10.
#[tokio::test(start_paused = true)]
async fn periods_from_before_the_switch_are_frozen_by_it() {
    let dates = |height| match height {
        ..10 => hourly(height + 100),
        10..35 => hourly(height),
        // The switch comes while the date is still behind the furthest that it has had.
        35..45 => hourly(height - 10),
        _ => hourly(height + 500),
    };
    let stage = format_2();
    let (network, cooperatives) = (&stage.shards.network, (0..6).map(CooperativeId));
    let limits =
        cooperatives.map(|cooperative| Change::Limits { cooperative, limits: Limits::default() });
    let council = Change::Council(Council::new(vec![key(7).public()]));
    let founding = Amendment::after(network, 0, limits.chain([council]).collect());
    let founding = Arc::new(Signed::by(founding, network, &stage.shards.keyring.replicas).unwrap());
    let founded = network.amended(founding.clone()).unwrap();
    let switch = Amendment::after(&founded, 0, vec![Change::Format { format: 3 }]);
    let switch = Arc::new(Signed::by(switch, &founded, &[key(7)]).unwrap());
    let step = |height| {
        let signed =
            [(39, &founding), (40, &switch)].into_iter().find(|it| it.0 == height)?.1.clone();
        Some(Step::Amendment { signed, executed_by: None })
    };
    let books = Books::up_to(200, &stage, dates, |_, _| (0, vec![1]), step);
    let (amendments, proof) =
        (vec![founding, switch], books.ledger.prove_books(&books.certificate));
    stage.say(
        HOME.replica(0),
        ToClient::Amended(Enactment { amendments, proof: Some(proof) }.into()),
    );
    pass(10).await;
    books.serve(&stage);
    assert_eq!(ends(&stage, &[20, 33, 34, 35]).await.unwrap(), [20, 33, 34, 50]);
}

/// The same in any format, with a retention of a day.
fn forgetful(format: u32) -> Stage {
    let edit = |it: Manifest| {
        let rules = Rules { retention_days: 1, ..it.rules };
        Manifest { planned_ms: Some(START_MS), rules, ..it }.in_format(format)
    };
    Stage::on(Shards::new(16).edited(edit), Default::default(), 0)
}

async fn end_if_kept(stage: &Stage, end_ms: u64) -> Option<u64> {
    match stage.client.statements(OWN, ()).unwrap().period(&(0..end_ms)).await {
        Err(Error::TooOld { .. }) => None,
        period => Some(period.unwrap().until),
    }
}

/// At hour 55 the blocks up to 30 are pruned for their own dates, although those after the empty one count at hour 50.
#[tokio::test(start_paused = true)]
async fn a_period_is_refused_if_pruned_entries_may_have_been_booked_after_its_end() {
    let dates = |height| hourly(if height == 10 { 50 } else { height });
    let members = |height, _: &mut StdRng| (0, vec![1; usize::from(height != 10)]);
    for format in [2, 3] {
        for (kept_after, end) in [(0, Some(18)), (58, None)] {
            let stage = forgetful(format);
            Books { kept_after, ..Books::up_to(55, &stage, dates, members, |_| None) }
                .serve(&stage);
            assert_eq!(end_if_kept(&stage, hourly(40)).await, end, "format {format}");
            assert_eq!(end_if_kept(&stage, hourly(51)).await, Some(98));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_quiet_cooperatives_period_is_refused_only_up_to_where_the_booked_date_stood() {
    let early = |height| hourly(height) - 20 * HOUR_MS;
    let fast = |height| hourly(if height == 5 { 20 } else { height });
    let members = |height, _: &mut StdRng| (0, vec![1; usize::from((6..9).contains(&height))]);
    for (dates, stood_ms) in [(early as fn(u64) -> u64, START_MS), (fast, hourly(20))] {
        let stage = forgetful(3);
        let mut books = Books::up_to(40, &stage, dates, members, |_| None);
        books.lead(&stage.shards, HOME.replica(0));
        Books { kept_after: 6, ..books }.serve(&stage);
        assert_eq!(end_if_kept(&stage, stood_ms).await, None);
        assert_eq!(end_if_kept(&stage, stood_ms + 1).await, Some(6));
    }
}

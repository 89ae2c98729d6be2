//! A period that is over keeps its entries, whatever the date does afterwards. In format 2 that rests on jumps.

use tallyport_protocol::{Program, Versions, wire::Status};

use super::*;

pub fn format_2() -> Stage {
    Stage::on(Shards::new(16).edited(|it| it.in_format(2)), Default::default(), 0)
}

/// For each of these hours, the first block that does not count before it.
pub async fn ends(stage: &Stage, hours: &[u64]) -> Result<Vec<u64>, Error> {
    let (statements, mut ends) = (stage.client.statements(OWN, ())?, Vec::new());
    for &hour in hours {
        let period = statements.period(&(0..hourly(hour))).await?;
        assert!(period.is_over, "{hour}");
        ends.push(period.until / 2 + 1);
    }
    Ok(ends)
}

#[tokio::test(start_paused = true)]
async fn slow_clocks_reopen_no_period_and_a_leap_that_was_taken_back_closes_none() {
    let stage = format_2();
    Books::new(&stage, wandering).serve(&stage);
    let found = ends(&stage, &[299, 310, 321, 400, 470, 699, 720, 751]).await.unwrap();
    assert_eq!(found, [299, 300, 321, 400, 470, 699, 750, 751]);
}

#[tokio::test(start_paused = true)]
async fn nor_do_clocks_that_fall_to_1970_after_an_outage_or_after_a_leap() {
    let stage = format_2();
    let dates = |height| match height {
        ..100 => hourly(height) - 100 * HOUR_MS,
        600..610 => hourly(height) + 60 * YEAR_MS,
        500..510 | 610..620 | 990.. => height,
        _ => hourly(height),
    };
    Books::new(&stage, dates).serve(&stage);
    let hours = [150, 499, 550, 700, 989];
    assert_eq!(ends(&stage, &hours).await.unwrap(), hours);
}

#[tokio::test(start_paused = true)]
async fn no_period_is_over_by_a_leap_that_the_readers_clock_has_not_made() {
    let stage = format_2();
    let dates = |height| hourly(height) + if height < 900 { 0 } else { 1_000 * YEAR_MS };
    let (mut books, shards) = (Books::new(&stage, dates), stage.shards.clone());
    stage.script(move |replica, message| match *message {
        ToReplica::Lead(serial) => Some(ToClient::Led(serial, books.lead(&shards, replica).into())),
        _ => books.answer(message),
    });
    assert_eq!(ends(&stage, &[899]).await.unwrap(), [899]);
    let statements = stage.client.statements(OWN, ()).unwrap();
    assert!(!statements.period(&(0..hourly(950))).await.unwrap().is_over);
}

#[tokio::test(start_paused = true)]
async fn liars_can_neither_hide_a_jump_nor_make_one_up() {
    let stage = format_2();
    let books = Arc::new(Books::new(&stage, wandering));
    let script = |correct: u8| {
        let books = books.clone();
        stage.script(move |replica, message| match (message, replica.index) {
            (&ToReplica::Jumps(serial, _), 0) => {
                let mut forged = books.jumps[2].clone();
                forged.from.time_ms += 100 * HOUR_MS;
                Some(ToClient::Jumps(serial, BLOCKS, vec![forged]))
            }
            (&ToReplica::Jumps(serial, _), 1..5) => Some(ToClient::Jumps(serial, BLOCKS, vec![])),
            (&ToReplica::Jumps(serial, _), index) if index != correct => {
                Some(ToClient::Jumps(serial, 1, vec![]))
            }
            _ => books.answer(message),
        });
    };
    script(7);
    assert!(matches!(ends(&stage, &[470]).await, Err(Error::Unavailable(HOME))));
    script(6);
    assert_eq!(ends(&stage, &[470, 760]).await.unwrap(), [470, 760]);
}

#[tokio::test(start_paused = true)]
async fn one_upgraded_replica_is_heard_among_six_that_do_not_know_the_question() {
    let stage = format_2();
    let books = Books::new(&stage, wandering);
    stage.script(move |replica, message| match *message {
        ToReplica::Jumps(..) if replica.index < 6 => None,
        ToReplica::Status(serial) => {
            let program = Program { wires: Versions { oldest: 7, newest: 7 }, ..Program::own() };
            Some(ToClient::Status(serial, Status { program, ..Status::default() }.into()))
        }
        _ => books.answer(message),
    });
    assert_eq!(ends(&stage, &[470]).await.unwrap(), [470]);
}

/// Serves books that also have a pulse.
pub fn serve_live(stage: &Stage, mut books: Books, has_history: bool) {
    let shards = stage.shards.clone();
    stage.script(move |replica, message| match *message {
        ToReplica::Lead(serial) => Some(ToClient::Led(serial, books.lead(&shards, replica).into())),
        ToReplica::Entries(_, it) if !has_history && it.after < 2 * BLOCKS => None,
        _ => books.answer(message),
    });
}

#[tokio::test(start_paused = true)]
async fn a_first_date_that_was_far_ahead_closes_no_period() {
    // The date has since caught up with the first, and has yet to with the second.
    let cases: [fn(u64) -> u64; 2] = [
        |height| hourly(height) + if height < 10 { 300 * HOUR_MS } else { 0 },
        |height| hourly(height) + if height < 10 { 1_000 * YEAR_MS } else { 0 },
    ];
    for dates in cases {
        let stage = format_2();
        serve_live(&stage, Books::new(&stage, dates), true);
        assert_eq!(ends(&stage, &[20, 200, 900]).await.unwrap(), [20, 200, 900]);
        let statements = stage.client.statements(OWN, ()).unwrap();
        assert!(!statements.period(&(0..hourly(2 * BLOCKS))).await.unwrap().is_over);
    }
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_still_is() {
    let stage = format_2();
    serve_live(&stage, Books::new(&stage, |height| hourly(height) + 1_000 * YEAR_MS), true);
    let statements = stage.client.statements(OWN, ()).unwrap();
    assert!(!statements.period(&(0..START_MS + 500 * YEAR_MS)).await.unwrap().is_over);
}

#[tokio::test(start_paused = true)]
async fn the_present_needs_no_history() {
    let stage = format_2();
    serve_live(&stage, Books::new(&stage, hourly), false);
    let statements = stage.client.statements(OWN, ()).unwrap();
    assert_eq!(statements.period(&(0..u64::MAX)).await.unwrap().until, 2 * BLOCKS);
}

#[tokio::test(start_paused = true)]
async fn a_short_fall_takes_back_no_leap_from_a_first_date_in_1970_or_over_an_outage() {
    let cases: [fn(u64) -> u64; 2] = [
        |height| if matches!(height, ..10 | 500..510 | 990..) { height } else { hourly(height) },
        |height| match height {
            ..400 | 500..510 => hourly(height) - 300 * HOUR_MS,
            _ => hourly(height),
        },
    ];
    for dates in cases {
        let stage = format_2();
        serve_live(&stage, Books::new(&stage, dates), true);
        assert_eq!(ends(&stage, &[450, 499, 900]).await.unwrap(), [450, 499, 900]);
    }
}

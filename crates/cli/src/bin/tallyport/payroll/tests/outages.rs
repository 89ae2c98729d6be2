//! An attempt that has expired may still pay, for as long as any shard holds money for it.

use std::time::Duration;

use indicatif::ProgressBar;
use tallyport_protocol::{AccountChange, Amount, ShardId};
use tokio::time::{sleep, timeout};

use super::{
    Office, Payment, correction, plan,
    world::{Link, World},
};
use crate::payroll::{KEY_MARGIN_MS, paying::Payer};

const HOME: ShardId = ShardId(0);
const OTHER: ShardId = ShardId(1);

const HOUR: Duration = Duration::from_secs(3_600);

/// Even cooperatives are at home.
fn payment(from: &str, to: &str) -> Payment {
    (from.parse().unwrap(), to.parse().unwrap(), Amount(100))
}

#[tokio::test(start_paused = true)]
async fn a_payroll_that_is_run_again_on_the_first_block_after_an_outage_pays_once() {
    let (world, wage) = (World::calm(), payment("0:1", "1:1"));
    let (office, plan) = (Office::new(&world), plan("may", &[wage], false));
    let story = async {
        // Home starts the first attempt, and stops before it has the vote.
        let outage = async {
            world.await_hold(HOME).await;
            world.halt(HOME, HOUR);
        };
        assert!(!tokio::join!(office.run(&plan, 0), outage).0);

        // It is back for two blocks, long after that attempt's expiry. The third has the vote.
        sleep(Duration::from_secs(180)).await;
        world.deafen(HOME, HOUR);
        world.block(HOME);
        let comeback = async {
            sleep(Duration::from_secs(8)).await;
            world.block(HOME);
            sleep(Duration::from_secs(2)).await;
            world.end_faults();
        };
        assert!(tokio::join!(office.run(&plan, 1), comeback).0);
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

/// The edit leaves out the submitter, whose feed alone shows the payment so far.
async fn assert_a_debit_in_flight_is_not_paid_again(step_ms: i64) {
    let (world, wages) = (World::calm(), [payment("0:1", "2:1"), payment("1:1", "3:1")]);
    let (whole, edited) = (plan("may", &wages, false), plan("may", &wages[1..], false));
    let office = Office::new(&world);
    let story = async {
        let cut = async {
            world.await_hold(OTHER).await;
            world.deafen(OTHER, HOUR);
        };
        assert!(!tokio::join!(office.run(&whole, 0), cut).0);
        assert_eq!(world.credits(wages[0].1).len(), 1);

        world.set_clocks(step_ms);
        assert!(!office.run(&edited, 1).await);
        world.deafen(OTHER, Duration::ZERO);
        assert!(office.run(&whole, 2).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[1].1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_co_payers_line_is_not_paid_again_while_its_shard_has_yet_to_hear_of_the_commit() {
    assert_a_debit_in_flight_is_not_paid_again(600_000).await;
}

#[tokio::test(start_paused = true)]
async fn nor_is_it_if_the_date_has_stepped_back_to_before_that_attempt() {
    assert_a_debit_in_flight_is_not_paid_again(-600_000).await;
}

/// A run that has a key reads the entries by their dates, and this debit's is earlier than any of those.
#[tokio::test(start_paused = true)]
async fn nor_is_it_if_its_debit_is_dated_before_the_payrolls_key() {
    let (world, wages) = (World::calm(), [payment("0:1", "2:1"), payment("1:1", "3:1")]);
    let (whole, edited) = (plan("may", &wages, false), plan("may", &wages[1..], false));
    let office = Office { since_ms: Some(world.now_ms() - KEY_MARGIN_MS), ..Office::new(&world) };
    let story = async {
        let step_back = async {
            world.await_hold(OTHER).await;
            world.lag(OTHER, 2 * KEY_MARGIN_MS);
        };
        assert!(tokio::join!(office.run(&whole, 0), step_back).0);
        world.lag(OTHER, 0);
        sleep(HOUR).await;
        office.run(&edited, 1).await;
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[1].1).len(), 1);
}

/// An id names only its home's era.
#[tokio::test(start_paused = true)]
async fn nor_is_it_if_the_co_payers_date_alone_steps_back_to_an_attempt_that_it_had_not_heard_of() {
    let (world, wages) = (World::calm(), [payment("0:1", "2:1"), payment("1:1", "3:1")]);
    let (whole, edited) = (plan("may", &wages, false), plan("may", &wages[1..], false));
    let (office, began_ms) = (Office::new(&world), world.now_ms());
    let story = async {
        world.deafen(OTHER, HOUR);
        let outage = async {
            world.await_hold(HOME).await;
            world.halt(HOME, HOUR);
        };
        tokio::join!(office.run(&whole, 0), outage);
        sleep(Duration::from_secs(180)).await;
        office.run(&edited, 1).await;

        world.lag(OTHER, world.now_ms() - began_ms);
        world.end_faults();
        sleep(Duration::from_secs(20)).await;
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[1].1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_has_paid_nothing_is_free_for_another_plan_once_its_minute_is_over() {
    let (world, wages) = (World::calm(), [payment("0:1", "2:1"), payment("0:1", "2:99")]);
    let office = Office::new(&world);
    let story = async {
        assert!(!office.run(&plan("may", &wages, false), 0).await);
        assert!(!office.run(&correction(&plan("may", &wages, true)), 0).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[0].1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn another_machine_finishes_a_payroll_in_the_minute_in_which_an_outage_aborted_it() {
    let (world, wage) = (World::calm(), payment("0:1", "1:1"));
    let (office, plan) = (Office::new(&world), plan("may", &[wage], false));
    let story = async {
        sleep(Duration::from_millis(110_000 - world.now_ms() % 60_000)).await;
        world.halt(OTHER, HOUR);
        sleep(Duration::from_secs(22)).await;
        assert!(office.reports_a_decline(&plan, 0).await);
        world.end_faults();
        sleep(Duration::from_secs(5)).await;
        assert!(office.run(&plan, 1).await, "it reports the first run's aborts, and sends nothing");
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_payee_was_frozen_and_it_is_asked_to_retry_declines() {
    let (world, wage) = (World::calm(), payment("0:1", "2:1"));
    let (office, plan) = (Office::new(&world), plan("may", &[wage], false));
    let story = async {
        sleep(Duration::from_millis(130_000 - world.now_ms() % 60_000)).await;
        world.change(wage.1, AccountChange::Freeze);
        sleep(Duration::from_secs(2)).await;
        assert!(office.reports_a_decline(&plan, 0).await);
        world.change(wage.1, AccountChange::Unfreeze);
        sleep(Duration::from_secs(2)).await;
        assert!(office.run(&plan, 1).await, "it reports the first run's decline");
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

/// The clocks are an hour ahead, and a liar keeps an attempt back until its date truly comes.
async fn assert_paid_once_after(steps_back: usize) {
    let (world, wage) = (World::calm(), payment("0:1", "2:1"));
    let (office, plan) = (Office::new(&world), plan("may", &[wage], false));
    let story = async {
        sleep(Duration::from_millis(70_000 - world.now_ms() % 60_000)).await;
        world.set_clocks(HOUR.as_millis() as i64);
        world.block(HOME);
        let keep_back = world.keep_back_a_transfer(HOUR + Duration::from_secs(5));
        assert!(!tokio::join!(office.run(&plan, 0), keep_back).0);
        world.set_clocks(-(HOUR.as_millis() as i64));
        world.block(HOME);
        assert!(office.run(&plan, 1).await);
        for step_ms in [30_000, -30_000].repeat(steps_back - 1) {
            world.set_clocks(step_ms);
            world.block(HOME);
        }
        sleep(2 * HOUR).await;
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_was_kept_back_does_not_pay_after_4095_steps_back_of_the_date() {
    assert_paid_once_after(4_095).await;
}

/// An id has 12 bits for its era.
#[tokio::test(start_paused = true)]
async fn nor_after_4096() {
    assert_paid_once_after(4_096).await;
}

/// Its run must end, and a later one must pay.
#[tokio::test(start_paused = true)]
async fn once_eras_are_counted_anew_a_payroll_is_declined_until_the_furthest_date_has_come() {
    let (world, wage) = (World::calm(), payment("0:1", "2:1"));
    let (office, plan) = (Office::new(&world), plan("may", &[wage], false));
    let story = async {
        let hour_ms = HOUR.as_millis() as i64;
        for step_ms in [hour_ms, -hour_ms].repeat(4_096) {
            world.set_clocks(step_ms);
            world.block(HOME);
        }
        assert!(!office.run(&plan, 0).await);

        let (link, records) = (Link::new(&world, &plan, 0), office.folder.path());
        let mut patient = Payer::begin(&link, &plan, records, None, HOUR).await.ok().unwrap();
        assert!(patient.pay(false, &ProgressBar::hidden()).await.is_ok());
        assert!(patient.record.payments[0].is_aborted());
        assert_eq!(world.credits(wage.1), []);

        sleep(HOUR).await;
        assert!(office.run(&plan, 0).await);
    };
    timeout(2 * HOUR, world.during(story)).await.expect("a run did not end");
    assert_eq!(world.credits(wage.1).len(), 1);
}

//! An attempt that has expired may still pay, for as long as any shard holds money for it.

use std::time::Duration;

use tallyport_protocol::{AccountChange, Amount, ShardId};
use tokio::time::sleep;

use super::{File, Office, Payment, correction, file, world::World};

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
    let (office, payroll) = (Office::new(&world), file(&[wage], false));
    let story = async {
        // Home starts the first attempt, and stops before it has the vote.
        let outage = async {
            world.await_hold(HOME).await;
            world.halt(HOME, HOUR);
        };
        assert!(!tokio::join!(office.run(&payroll), outage).0);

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
        assert!(tokio::join!(office.run(&payroll), comeback).0);
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

/// A joint payroll, and a correction that has only the co-payer's line, from another account.
fn joint() -> ([Payment; 2], File, File) {
    let wages = [payment("0:1", "2:1"), payment("1:1", "3:1")];
    (wages, file(&wages, false), correction(&file(&[payment("0:2", "3:1")], false), 100))
}

/// Only home has applied it so far.
async fn assert_a_debit_in_flight_is_not_paid_again(step_ms: i64) {
    let (world, (wages, whole, edited)) = (World::calm(), joint());
    let office = Office::new(&world);
    let story = async {
        let cut = async {
            world.await_hold(OTHER).await;
            world.deafen(OTHER, HOUR);
        };
        assert!(!tokio::join!(office.run(&whole), cut).0);
        assert_eq!(world.credits(wages[0].1).len(), 1);

        world.set_clocks(step_ms);
        assert!(!office.run(&edited).await);
        world.deafen(OTHER, Duration::ZERO);
        assert!(office.run(&whole).await);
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

#[tokio::test(start_paused = true)]
async fn nor_is_it_if_the_co_payers_date_alone_steps_back_to_an_attempt_that_it_had_not_heard_of() {
    let (world, (wages, whole, edited)) = (World::calm(), joint());
    let (office, began_ms) = (Office::new(&world), world.now_ms());
    let story = async {
        world.deafen(OTHER, HOUR);
        let outage = async {
            world.await_hold(HOME).await;
            world.halt(HOME, HOUR);
        };
        tokio::join!(office.run(&whole), outage);
        sleep(Duration::from_secs(180)).await;
        office.run(&edited).await;

        world.lag(OTHER, world.now_ms() - began_ms);
        world.end_faults();
        sleep(Duration::from_secs(20)).await;
        office.run(&edited).await;
        office.run(&whole).await;
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[1].1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_name_that_has_paid_nothing_takes_the_same_lines_in_the_other_mode() {
    let (world, wages) = (World::calm(), [payment("0:1", "2:1"), payment("0:1", "2:99")]);
    let office = Office::new(&world);
    let story = async {
        assert!(!office.run(&file(&wages, false)).await);
        assert!(!office.run(&correction(&file(&wages, true), 200)).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[0].1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_next_run_finishes_a_payroll_that_an_outage_has_aborted() {
    let (world, wage) = (World::calm(), payment("0:1", "1:1"));
    let (office, payroll) = (Office::new(&world), file(&[wage], false));
    let story = async {
        world.halt(OTHER, HOUR);
        sleep(Duration::from_secs(22)).await;
        assert!(office.reports_a_decline(&payroll).await);
        world.end_faults();
        sleep(Duration::from_secs(5)).await;
        assert!(office.run(&payroll).await, "it reports the first run's aborts, and sends nothing");
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn so_it_does_if_the_payee_was_frozen_and_it_is_asked_to_retry_declines() {
    let (world, wage) = (World::calm(), payment("0:1", "2:1"));
    let (office, payroll) = (Office::new(&world), file(&[wage], false));
    let story = async {
        world.change(wage.1, AccountChange::Freeze);
        sleep(Duration::from_secs(2)).await;
        assert!(office.reports_a_decline(&payroll).await);
        world.change(wage.1, AccountChange::Unfreeze);
        sleep(Duration::from_secs(2)).await;
        assert!(office.run(&payroll).await, "it reports the first run's decline");
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

/// The clocks are an hour ahead, and a liar keeps an attempt back until its date truly comes.
#[tokio::test(start_paused = true)]
async fn an_attempt_that_was_kept_back_does_not_pay_after_4096_steps_back_of_the_date() {
    let (world, wage) = (World::calm(), payment("0:1", "2:1"));
    let (office, payroll) = (Office::new(&world), file(&[wage], false));
    let story = async {
        world.set_clocks(HOUR.as_millis() as i64);
        world.block(HOME);
        let keep_back = world.keep_back_a_transfer(HOUR + Duration::from_secs(5));
        assert!(!tokio::join!(office.run(&payroll), keep_back).0);
        world.set_clocks(-(HOUR.as_millis() as i64));
        world.block(HOME);
        assert!(office.run(&payroll).await);
        for step_ms in [30_000, -30_000].repeat(4_095) {
            world.set_clocks(step_ms);
            world.block(HOME);
        }
        sleep(2 * HOUR).await;
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

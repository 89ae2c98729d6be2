//! Whoever is told of a decline pays in some other way. So none is reported while the try of another
//! machine may still pay, and none is tried again unasked, on any machine.

use std::time::Duration;

use tallyport_protocol::{AccountChange, Amount, ShardId};
use tokio::time::{sleep, timeout};

use super::{Office, correction, file, world::World};

const HOME: ShardId = ShardId(0);
const OTHER: ShardId = ShardId(1);

const HOUR: Duration = Duration::from_secs(3_600);

/// The second run is killed once `fault` has struck. Its transfer pays all the same.
async fn assert_a_retry_is_not_hidden(fault: impl AsyncFn(&World)) {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = ["0:1", "1:1"].map(|payer| (payer.parse().unwrap(), payee, Amount(100)));
    let (office, payroll) = (Office::new(&world), file(&wages, false));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&payroll).await);
        world.change(payee, AccountChange::Unfreeze);

        tokio::select! {
            biased;
            () = fault(&world) => {}
            _ = office.run(&payroll) => panic!("the fault never struck"),
        }
        let is_declined = office.reports_a_decline(&payroll).await;
        world.end_faults();
        sleep(HOUR / 60).await;
        is_declined
    };
    let is_declined = world.during(story).await;
    assert!(!is_declined || world.credits(payee).is_empty(), "it was declined, and then paid");
}

#[tokio::test(start_paused = true)]
async fn a_decline_is_not_reported_while_money_is_held_for_another_try() {
    assert_a_retry_is_not_hidden(async |world| {
        world.await_hold(HOME).await;
        world.halt(HOME, HOUR);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_its_shard_is_halted_with_that_try_at_its_door() {
    assert_a_retry_is_not_hidden(async |world| {
        world.keep_back_a_transfer(Duration::ZERO).await;
        world.halt(HOME, HOUR);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn nor_while_a_liar_keeps_that_try_back() {
    let spell = Duration::from_secs(20);
    assert_a_retry_is_not_hidden(async |world| world.keep_back_a_transfer(spell).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_decline_that_was_reported_again_and_again_is_retried_without_a_wait() {
    let (world, wage) =
        (World::calm(), ("0:1".parse().unwrap(), "2:1".parse().unwrap(), Amount(1)));
    let (office, payroll) = (Office::new(&world), file(&[wage], true));
    let story = async {
        world.change(wage.1, AccountChange::Freeze);
        for _ in 0..5 {
            assert!(office.reports_a_decline(&payroll).await);
        }
        world.change(wage.1, AccountChange::Unfreeze);
        assert!(timeout(Duration::from_secs(10), office.run(&payroll)).await.unwrap());
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_try_that_is_in_flight_is_waited_for_even_if_the_date_steps_back() {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = ["0:1", "1:1"].map(|payer| (payer.parse().unwrap(), payee, Amount(100)));
    let (office, payroll) = (Office::new(&world), file(&wages, false));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&payroll).await);
        world.change(payee, AccountChange::Unfreeze);

        let cut = async {
            world.await_hold(OTHER).await;
            world.deafen(OTHER, HOUR);
        };
        assert!(!tokio::join!(office.run(&payroll), cut).0);
        let step_back = async {
            sleep(Duration::from_secs(1)).await;
            world.set_clocks(-600_000);
            sleep(Duration::from_secs(8)).await;
            world.end_faults();
        };
        assert!(tokio::join!(office.run_with(&payroll, 0, false), step_back).0);
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn more_declines_than_one_window_has_stand_months_later() {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = Vec::from_iter((1..=300).map(|it| ("0:1".parse().unwrap(), payee, Amount(it))));
    let (office, payroll) = (Office::new(&world), file(&wages, true));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&payroll).await);
        world.change(payee, AccountChange::Unfreeze);
        world.set_clocks(89 * 86_400_000);
        assert!(office.reports_a_decline(&payroll).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(payee), []);
}

#[tokio::test(start_paused = true)]
async fn a_decline_that_a_killed_run_never_reported_stands() {
    let world = World::calm();
    let wages = ["2:1", "2:2"].map(|to| ("0:1".parse().unwrap(), to.parse().unwrap(), Amount(1)));
    let (office, payroll) = (Office::new(&world), file(&wages, true));
    let story = async {
        world.change(wages[0].1, AccountChange::Freeze);
        let payment = async {
            while world.credits(wages[1].1).is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            () = payment => {}
            _ = office.run(&payroll) => panic!("it was not killed"),
        }
        world.change(wages[0].1, AccountChange::Unfreeze);
        sleep(HOUR).await;
        assert!(office.reports_a_decline(&payroll).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[0].1), []);
}

#[tokio::test(start_paused = true)]
async fn neither_a_retry_that_came_to_nothing_nor_another_payers_decline_lifts_a_decline() {
    let (world, payee) = (World::calm(), "1:1".parse().unwrap());
    let [first, second] =
        ["0:1", "0:2"].map(|it| file(&[(it.parse().unwrap(), payee, Amount(1))], true));
    let office = Office::new(&world);
    let story = async {
        world.change(payee, AccountChange::Freeze);
        sleep(Duration::from_secs(60)).await;
        assert!(office.reports_a_decline(&first).await);
        assert!(office.reports_a_decline(&correction(&second, 1)).await);
        world.change(payee, AccountChange::Unfreeze);
        sleep(Duration::from_secs(60)).await;
        world.halt(OTHER, HOUR);
        assert!(!office.run(&second).await);
        world.end_faults();
        sleep(Duration::from_secs(60)).await;
        assert!(office.reports_a_decline(&second).await);
        assert!(office.reports_a_decline(&correction(&first, 1)).await);
        assert_eq!(world.credits(payee), []);
        assert!(office.run(&first).await);
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_the_retry_of_an_equal_line() {
    let (world, wage) =
        (World::calm(), ("0:1".parse().unwrap(), "2:1".parse().unwrap(), Amount(1)));
    let (office, once, twice) = (Office::new(&world), file(&[wage], true), file(&[wage; 2], true));
    let story = async {
        world.change(wage.1, AccountChange::Freeze);
        assert!(office.reports_a_decline(&once).await);
        world.change(wage.1, AccountChange::Unfreeze);
        assert!(office.reports_a_decline(&correction(&twice, 2)).await);
        assert!(office.run(&correction(&once, 1)).await);
        assert!(office.reports_a_decline(&correction(&twice, 1)).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wage.1).len(), 1);
}

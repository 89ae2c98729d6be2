//! Whoever is told of a decline pays in some other way. So none is reported while the try of another
//! machine may still pay, and none is tried again unasked, on any machine.

use std::time::Duration;

use indicatif::ProgressBar;
use tallyport_protocol::{AccountChange, Amount, ShardId};
use tokio::time::{sleep, timeout};

use super::{
    Office, PATIENCE, Payer, plan,
    world::{Link, World},
};

const HOME: ShardId = ShardId(0);
const OTHER: ShardId = ShardId(1);

const HOUR: Duration = Duration::from_secs(3_600);

/// The second machine's run is killed once `fault` has struck. Its transfer pays all the same.
async fn assert_a_retry_is_not_hidden(fault: impl AsyncFn(&World)) {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = ["0:1", "1:1"].map(|payer| (payer.parse().unwrap(), payee, Amount(100)));
    let (office, plan) = (Office::new(&world), plan("may", &wages, false));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&plan, 0).await);
        world.change(payee, AccountChange::Unfreeze);
        sleep(Duration::from_millis(190_000 - world.now_ms() % 60_000)).await;

        tokio::select! {
            biased;
            () = fault(&world) => {}
            _ = office.run(&plan, 1) => panic!("the fault never struck"),
        }
        let is_declined = office.reports_a_decline(&plan, 0).await;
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
    let (office, plan) = (Office::new(&world), plan("may", &[wage], true));
    let story = async {
        sleep(Duration::from_millis(70_000 - world.now_ms() % 60_000)).await;
        world.change(wage.1, AccountChange::Freeze);
        for _ in 0..5 {
            assert!(office.reports_a_decline(&plan, 0).await);
        }
        world.change(wage.1, AccountChange::Unfreeze);
        assert!(timeout(Duration::from_secs(10), office.run(&plan, 0)).await.unwrap());
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_try_that_the_fence_finds_paid_is_waited_for_even_if_the_date_steps_back() {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = ["0:1", "1:1"].map(|payer| (payer.parse().unwrap(), payee, Amount(100)));
    let (office, plan) = (Office::new(&world), plan("may", &wages, false));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&plan, 0).await);
        world.change(payee, AccountChange::Unfreeze);
        sleep(Duration::from_millis(190_000 - world.now_ms() % 60_000)).await;

        let (link, records) = (Link::new(&world, &plan, 0), office.folder.path().join("0"));
        let mut payer = Payer::begin(&link, &plan, &records, None, PATIENCE).await.ok().unwrap();
        let cut = async {
            world.await_hold(OTHER).await;
            world.deafen(OTHER, HOUR);
        };
        assert!(!tokio::join!(office.run(&plan, 1), cut).0);
        let step_back = async {
            sleep(Duration::from_secs(1)).await;
            world.set_clocks(-600_000);
            sleep(Duration::from_secs(8)).await;
            world.end_faults();
        };
        let bar = ProgressBar::hidden();
        assert!(tokio::join!(payer.pay(false, &bar), step_back).0.is_ok());
        assert!(payer.record.payments[0].is_paid(), "it ended, with no outcome and no reason");
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn more_declines_than_one_note_has_stand_on_another_machine_a_year_later() {
    let (world, payee) = (World::calm(), "2:1".parse().unwrap());
    let wages = Vec::from_iter((1..=300).map(|it| ("0:1".parse().unwrap(), payee, Amount(it))));
    let (office, plan) = (Office::new(&world), plan("may", &wages, true));
    let story = async {
        world.change(payee, AccountChange::Freeze);
        assert!(office.reports_a_decline(&plan, 0).await);
        world.change(payee, AccountChange::Unfreeze);
        world.set_clocks(366 * 86_400_000);
        assert!(office.reports_a_decline(&plan, 1).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(payee), []);
}

#[tokio::test(start_paused = true)]
async fn a_decline_that_has_no_note_is_found_beside_a_line_that_was_paid() {
    let world = World::calm();
    let wages = ["2:1", "2:2"].map(|to| ("0:1".parse().unwrap(), to.parse().unwrap(), Amount(1)));
    let (office, plan) = (Office::new(&world), plan("may", &wages, true));
    let story = async {
        sleep(Duration::from_millis(130_000 - world.now_ms() % 60_000)).await;
        world.change(wages[0].1, AccountChange::Freeze);
        let payment = async {
            while world.credits(wages[1].1).is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            () = payment => {}
            _ = office.run(&plan, 0) => panic!("it was not killed"),
        }
        world.change(wages[0].1, AccountChange::Unfreeze);
        sleep(HOUR).await;
        assert!(office.reports_a_decline(&plan, 1).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages[0].1), []);
}

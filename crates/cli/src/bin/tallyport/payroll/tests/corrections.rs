//! A corrected file pays only what is unpaid, and next month's pays everyone.

use std::time::Duration;

use tallyport_protocol::{AccountChange, Amount, ShardId};

use super::{File, Office, Payment, correction, file, world::World};
use crate::payroll::plan::DAY_MS;

fn line(from: &str, to: &str) -> Payment {
    (from.parse().unwrap(), to.parse().unwrap(), Amount(10))
}

fn wage(to: &str) -> Payment {
    line("0:1", to)
}

#[tokio::test(start_paused = true)]
async fn a_name_goes_on_only_with_a_file_that_has_every_line_which_it_has_paid() {
    let world = World::calm();
    let [bad, twice, once, late] = ["2:99", "2:1", "2:2", "2:3"].map(wage);
    let office = Office { takes_advice: true, ..Office::new(&world) };
    let pay = async |lines: &[_]| office.run(&file(lines, true)).await;
    let story = async {
        assert!(!pay(&[bad, twice, twice, once]).await);
        assert!(!pay(&[late, twice, once]).await);
        assert!(!pay(&[late, twice, twice, (once.0, once.1, Amount(11))]).await);
        assert_eq!(world.credits(late.1), []);
        for _ in 0..2 {
            assert!(pay(&[once, twice, late, twice]).await);
        }
    };
    world.during(story).await;
    assert_eq!([twice, once, late].map(|it| world.credits(it.1).len()), [2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn another_file_under_a_used_name_pays_only_as_a_correction_with_the_right_total() {
    let [same, bad, late] = ["2:1", "2:99", "2:2"].map(wage);
    let firsts: [(&[_], _); 3] = [(&[same], 10), (&[same, bad], 10), (&[bad], 20)];
    for ((first, unpaid), days) in firsts.into_iter().flat_map(|it| [(it, 0), (it, 89)]) {
        let (world, next) = (World::calm(), file(&[same, late], true));
        let office = Office::new(&world);
        let story = async {
            assert!(!office.run(&correction(&next, 20)).await, "there is nothing to correct");
            office.run(&file(first, true)).await;
            world.set_clocks(days * DAY_MS as i64);
            for refused in [&next, &correction(&next, unpaid - 1), &correction(&next, unpaid + 1)] {
                assert!(!office.run(refused).await);
            }
            assert_eq!(world.credits(late.1), []);
            for again in [&correction(&next, unpaid), &correction(&next, unpaid), &next] {
                assert!(office.run(again).await);
            }
        };
        world.during(story).await;
        assert_eq!([same, late].map(|it| world.credits(it.1).len()), [1, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_paid_line_is_not_paid_again_with_another_payer_and_payee() {
    let (paid, changed) = (line("0:1", "2:1"), line("0:2", "2:3"));
    for (other, kept) in [("0:1", "2:2"), ("0:1", "2:99"), ("0:2", "2:2")] {
        let world = World::calm();
        let office = Office { takes_advice: true, ..Office::new(&world) };
        let story = async {
            office.run(&file(&[paid, line(other, kept)], true)).await;
            office.run(&file(&[changed, line("0:2", kept)], true)).await
        };
        assert!(!world.during(story).await);
        assert_eq!([paid, changed].map(|it| world.credits(it.1).len()), [1, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_correction_must_have_the_line_that_the_first_has_paid() {
    let [kept, bad, first, second] = [wage("2:1"), wage("2:99"), line("0:2", "2:3"), wage("2:4")];
    let world = World::calm();
    let office = Office { takes_advice: true, ..Office::new(&world) };
    let story = async {
        assert!(!office.run(&file(&[kept, bad], true)).await);
        assert!(office.run(&file(&[kept, first], true)).await);
        assert!(!office.run(&file(&[kept, second], true)).await);
    };
    world.during(story).await;
    assert_eq!([kept, first, second].map(|it| world.credits(it.1).len()), [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn another_employers_equal_payment_does_not_count_as_ones_own() {
    let (world, common) = (World::calm(), wage("2:3"));
    let other = File { employer: "0:2".parse().unwrap(), ..file(&[line("0:2", "2:3")], true) };
    let office = Office::new(&world);
    let story = async {
        for _ in 0..2 {
            assert!(office.run(&file(&[wage("2:1"), common], true)).await);
            assert!(office.run(&other).await);
        }
    };
    world.during(story).await;
    assert_eq!(world.credits(common.1).len(), 2);
}

/// Which of the equal lines has which key depends on their payers.
#[tokio::test(start_paused = true)]
async fn of_equal_payments_from_two_payers_the_one_that_was_declined_is_corrected() {
    for [a, b, c] in [[1, 2, 3], [1, 3, 2], [2, 1, 3], [2, 3, 1], [3, 1, 2], [3, 2, 1]] {
        let [paid, declined, new] = [a, b, c].map(|it| line(&format!("0:{it}"), "2:1"));
        let world = World::calm();
        let office = Office::new(&world);
        let story = async {
            world.change(declined.0, AccountChange::Freeze);
            assert!(office.reports_a_decline(&file(&[paid, declined], true)).await);
            assert!(office.run_with(&correction(&file(&[new, paid], true), 10), 0, false).await);
        };
        world.during(story).await;
        assert_eq!([paid, declined, new].map(|it| world.debits(it.0)), [1, 0, 1]);
    }
}

/// Neither finds the name used when it begins.
#[tokio::test(start_paused = true)]
async fn of_two_files_that_are_begun_at_once_the_second_is_refused() {
    let (world, wages) = (World::calm(), ["2:1", "2:2", "2:3"].map(wage));
    let (first, second) = (file(&wages[..2], true), file(&wages, true));
    let office = Office::new(&world);
    let story = async { tokio::join!(biased; office.run(&first), office.run(&second)) };
    assert_eq!(world.during(story).await, (true, false));
    assert_eq!(wages.map(|it| world.credits(it.1).len()), [1, 1, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_name_takes_no_other_date_and_the_same_command_never_pays_after_its_keys_have_gone() {
    let (world, wages) = (World::calm(), file(&[wage("2:1")], true));
    let mut office = Office::new(&world);
    office.date_ms -= 90 * DAY_MS - 20_000;
    let story = async {
        assert!(office.run(&wages).await);
        assert!(!Office::new(&world).run(&wages).await);
        world.stir(ShardId(0), Duration::from_secs(60));
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert!(world.has_swept(wages.employer.cooperative));
        assert!(!office.run(&wages).await);
        world.set_clocks(-50_000);
        assert!(!office.run(&wages).await);
    };
    world.during(story).await;
    assert_eq!(world.credits(wages.lines[0].1).len(), 1);
}

/// These are in the ledger, so a release that changed them would pay a payroll again.
#[test]
fn a_payroll_has_the_keys_that_it_always_had() {
    let plan = file(&[wage("1:1"), wage("1:1"), wage("1:60000")], true).plan(0);
    let keys = Vec::from_iter(plan.lines.iter().map(|it| (it.key, it.tag)));
    assert_eq!(
        format!("{} {:x} {keys:x?}", hex::encode(plan.once().name.0), plan.tag),
        "0a8ccef40693953cd8e648d3208c0b63 6d23ecb87cd49222 [(8a13c1f6338757d0, 7e8d5e55e8e095eb), \
         (32387a09784c8261, 7e8d5e55e8e095eb), (ff50ebb092264d8a, ff499b4c9c2c1328)]"
    );
}

/// Its books count a returned line as owed.
#[tokio::test(start_paused = true)]
async fn an_unchanged_file_takes_no_figure_that_was_never_exact() {
    let (world, [paid, declined]) = (World::calm(), ["2:1", "2:2"].map(wage));
    let (office, wages) = (Office::new(&world), file(&[paid, declined], true));
    let story = async {
        world.change(declined.1, AccountChange::Freeze);
        assert!(office.reports_a_decline(&wages).await);
        world.change(declined.1, AccountChange::Unfreeze);
        assert!(!office.run(&correction(&wages, 20)).await);
        assert_eq!(world.credits(declined.1), []);
        for (unpaid, is_taken) in [(10, true), (10, true), (20, false), (5, false), (0, true)] {
            assert_eq!(office.run(&correction(&wages, unpaid)).await, is_taken, "{unpaid}");
        }
    };
    world.during(story).await;
}

/// Release 0.3.0 took no key for a correction's figure.
#[tokio::test(start_paused = true)]
async fn a_correction_that_left_no_figure_runs_again_with_its_own_and_no_other() {
    for is_whole in [false, true] {
        let (world, lines) = (World::calm(), ["2:1", "2:2", "2:3"].map(wage));
        let (office, wages) = (Office::new(&world), file(&lines, true));
        let story = async {
            assert!(office.run(&file(&lines[..1], true)).await);
            if !is_whole {
                world.change(lines[2].1, AccountChange::Freeze);
            }
            for _ in 0..2 {
                assert!(office.run_bare(&wages, false).await.is_ok());
            }
            if !is_whole {
                world.change(lines[2].1, AccountChange::Unfreeze);
            }
            for (unpaid, is_taken) in [(30, false), (15, false), (20, true), (20, true)] {
                assert_eq!(office.run(&correction(&wages, unpaid)).await, is_taken, "{unpaid}");
            }
        };
        world.during(story).await;
        assert_eq!(lines.map(|it| world.credits(it.1).len()), [1; 3]);
    }
}

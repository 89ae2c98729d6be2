//! A corrected file pays only what is unpaid, and next month's pays everyone.

use tallyport_protocol::{AccountChange, Amount, Era};

use super::{Office, Payment, correction, plan, world::World};
use crate::payroll::attempts::{Attempt, MINUTE_MS, Name, Place};

const DAY_MS: i64 = 86_400_000;

fn wage(to: &str, amount: u64) -> Payment {
    ("0:1".parse().unwrap(), to.parse().unwrap(), Amount(amount))
}

#[tokio::test(start_paused = true)]
async fn a_name_goes_on_only_with_a_file_that_has_every_line_which_it_has_paid() {
    let world = World::calm();
    let [bad, twice, once, late] = ["2:99", "2:1", "2:2", "2:3"].map(|payee| wage(payee, 10));
    let office = Office { takes_advice: true, ..Office::new(&world) };
    let pay = async |lines: &[_], machine| office.run(&plan("may", lines, true), machine).await;
    let story = async {
        assert!(!pay(&[bad, twice, twice, once], 0).await);
        for machine in [0, 1] {
            assert!(!pay(&[late, twice, once], machine).await);
            assert!(!pay(&[late, twice, twice, wage("2:2", 11)], machine).await);
        }
        assert_eq!(world.credits(late.1), []);
        for machine in [0, 1] {
            assert!(pay(&[once, twice, late, twice], machine).await);
        }
    };
    world.during(story).await;
    assert_eq!([twice, once, late].map(|it| world.credits(it.1).len()), [2, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn another_file_under_a_used_name_pays_only_as_a_correction() {
    let [same, bad, late] = [wage("2:1", 10), wage("2:99", 20), wage("2:2", 20)];
    let firsts: [&[_]; 3] = [&[same], &[same, bad], &[bad]];
    for (first, days) in firsts.into_iter().flat_map(|it| [(it, 0), (it, 800)]) {
        let (world, next) = (World::calm(), plan("may", &[same, late], true));
        let office = Office::new(&world);
        let story = async {
            assert!(!office.run(&correction(&next), 1).await, "there is nothing to correct");
            office.run(&plan("may", first, true), 0).await;
            world.set_clocks(days * DAY_MS);
            for machine in [0, 1] {
                assert!(!office.run(&next, machine).await);
            }
            assert_eq!(world.credits(late.1), []);
            assert!(office.run(&correction(&next), 1).await);
            assert!(office.run(&next, 2).await);
        };
        world.during(story).await;
        assert_eq!([same, late].map(|it| world.credits(it.1).len()), [1, 1]);
    }
}

fn line(from: &str, to: &str) -> Payment {
    (from.parse().unwrap(), to.parse().unwrap(), Amount(10))
}

/// What ties the changed line to the payroll is a paid line's payer, a declined one's, or a claim.
#[tokio::test(start_paused = true)]
async fn a_paid_line_is_not_paid_again_with_another_payer_and_payee() {
    let (paid, changed) = (line("0:1", "2:1"), line("0:2", "2:3"));
    for (other, kept) in [("0:1", "2:2"), ("0:1", "2:99"), ("0:2", "2:2")] {
        let world = World::calm();
        let office = Office::new(&world);
        let story = async {
            office.run(&plan("may", &[paid, line(other, kept)], true), 0).await;
            office.run(&correction(&plan("may", &[changed, line("0:2", kept)], true)), 1).await
        };
        assert!(!world.during(story).await);
        assert_eq!([paid, changed].map(|it| world.credits(it.1).len()), [1, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn another_employers_equal_payment_does_not_count_as_ones_own() {
    let world = World::calm();
    let office = Office::new(&world);
    let own = [line("0:2", "2:2"), line("0:2", "2:3")];
    let story = async {
        assert!(office.run(&plan("may", &[line("0:1", "2:1"), line("0:1", "2:3")], true), 0).await);
        assert!(office.run(&plan("may", &own[..1], true), 1).await);
        assert!(!office.run(&correction(&plan("may", &own, true)), 1).await);
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_payroll_that_two_cooperatives_have_paid_goes_on_only_with_the_keys_of_both() {
    let (world, payees) = (World::calm(), ["2:1", "2:2"]);
    let [first, moved] = ["0:1", "1:1"].map(|it| plan("may", &payees.map(|to| line(it, to)), true));
    let (moved, payees) = (correction(&moved), payees.map(|it| it.parse().unwrap()));
    let (branch, bureau) =
        (Office::new(&world), Office { has_all_keys: true, ..Office::new(&world) });
    let story = async {
        world.change(payees[1], AccountChange::Freeze);
        assert!(branch.reports_a_decline(&first, 0).await);
        world.change(payees[1], AccountChange::Unfreeze);
        assert!(bureau.run(&moved, 0).await);
        assert!(!branch.run(&moved, 1).await);
        assert!(!branch.reports_a_decline(&first, 0).await);
        assert!(!branch.run(&first, 0).await);
        assert!(bureau.run(&moved, 1).await);
    };
    world.during(story).await;
    assert_eq!(payees.map(|it| world.credits(it).len()), [1, 1]);
}

/// Neither finds the name used when it begins.
#[tokio::test(start_paused = true)]
async fn of_two_files_that_are_begun_at_once_the_second_is_refused() {
    let (world, wages) = (World::calm(), ["2:1", "2:2", "2:3"].map(|payee| wage(payee, 10)));
    let (first, second) = (plan("may", &wages[..2], true), plan("may", &wages, true));
    let office = Office::new(&world);
    let story = async { tokio::join!(biased; office.run(&first, 0), office.run(&second, 1)) };
    assert_eq!(world.during(story).await, (true, false));
    assert_eq!(wages.map(|it| world.credits(it.1).len()), [1, 1, 0]);
}

/// The values are from a record and an answer of release 0.1.0.
#[test]
fn a_payroll_has_the_ids_and_the_plan_that_it_always_had() {
    let line = |to: &str, amount| ("0:2".parse().unwrap(), to.parse().unwrap(), Amount(amount));
    let plan = plan("pay.csv", &[line("1:1", 100), line("1:1", 100), line("1:60000", 5)], true);
    let digest = "7bb921f140738ca7fb3740446addca691a6a3130acb7e4602719c21e66349c96";
    assert_eq!(plan.digest.to_string(), digest);
    let attempt = Attempt::first(Era::default(), 0x01a2_f572_04e0 / MINUTE_MS);
    let request =
        Place { name: Name::of(&plan.name), transfer: 2, attempt }.request(&plan.transfers[2]);
    assert_eq!(request.key.id.to_string(), "01a2f572-04e0-8000-bca3-318a34cc0002");
}

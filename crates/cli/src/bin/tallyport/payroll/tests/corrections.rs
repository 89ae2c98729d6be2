//! A corrected file pays only what is unpaid, and next month's pays everyone.

use tallyport_protocol::{Amount, Era};

use super::{Office, Payment, plan, world::World};
use crate::payroll::attempts::{Attempt, MINUTE_MS, Name, Place};

const DAY_MS: i64 = 86_400_000;

fn wage(to: &str, amount: u64) -> Payment {
    ("0:1".parse().unwrap(), to.parse().unwrap(), Amount(amount))
}

#[tokio::test(start_paused = true)]
async fn a_name_goes_on_only_with_a_file_that_has_every_line_which_it_has_paid() {
    let world = World::calm();
    let [bad, twice, once, late] = ["2:99", "2:1", "2:2", "2:3"].map(|payee| wage(payee, 10));
    let office = Office::new(&world);
    let pay =
        async |lines: &[_], machine| office.run(&plan("may", true, lines, true), machine).await;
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
async fn a_file_that_shares_a_line_is_a_copy_for_some_days_and_then_next_months_payroll() {
    for (first_by_line, by_line) in [(false, false), (false, true), (true, false), (true, true)] {
        let (world, same) = (World::calm(), wage("2:1", 10));
        let july = plan("july.csv", false, &[same, wage("2:2", 20)], first_by_line);
        let next = plan("next.csv", false, &[wage("2:2", 21), same], by_line);
        let bonus = plan("bonus.csv", false, &[wage("2:3", 10), wage("2:4", 20)], by_line);
        let office = Office::new(&world);
        let story = async {
            assert!(office.run(&july, 0).await);
            assert!(!office.run(&next, 1).await);
            assert!(office.run(&bonus, 1).await);
            world.set_clocks(19 * DAY_MS);
            assert!(!office.run(&next, 1).await);
            assert_eq!(world.credits(same.1).len(), 1);
            world.set_clocks(4 * DAY_MS);
            assert!(office.run(&next, 1).await);
        };
        world.during(story).await;
        assert_eq!(world.credits(same.1).len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_changed_file_is_a_correction_unasked_only_soon_after_a_decline() {
    for (days, is_correction) in [(0, true), (19, true), (30, false)] {
        let (world, same, late) = (World::calm(), wage("2:1", 10), wage("2:2", 20));
        let first = plan("pay.csv", false, &[same, wage("2:99", 20)], true);
        let next = |is_named| plan("pay.csv", is_named, &[same, late], true);
        let office = Office::new(&world);
        let story = async {
            assert!(!office.run(&first, 0).await);
            world.set_clocks(days * DAY_MS);
            assert_eq!(office.run(&next(false), 1).await, is_correction);
            assert_eq!(world.credits(late.1).len(), usize::from(is_correction));
            assert!(office.run(&next(true), 1).await);
            assert!(office.run(&next(false), 2).await);
        };
        world.during(story).await;
        assert_eq!([same, late].map(|it| world.credits(it.1).len()), [1, 1]);
    }
}

/// The values are from a record and an answer of release 0.1.0.
#[test]
fn a_payroll_has_the_ids_and_the_plan_that_it_always_had() {
    let line = |to: &str, amount| ("0:2".parse().unwrap(), to.parse().unwrap(), Amount(amount));
    let plan =
        plan("pay.csv", false, &[line("1:1", 100), line("1:1", 100), line("1:60000", 5)], true);
    let digest = "7bb921f140738ca7fb3740446addca691a6a3130acb7e4602719c21e66349c96";
    assert_eq!(plan.digest.to_string(), digest);
    let attempt = Attempt::first(Era::default(), 0x01a2_f572_04e0 / MINUTE_MS);
    let request =
        Place { name: Name::of(&plan.name), transfer: 2, attempt }.request(&plan.transfers[2]);
    assert_eq!(request.key.id.to_string(), "01a2f572-04e0-8000-bca3-318a34cc0002");
}

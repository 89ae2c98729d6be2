//! Payments with one payee, amount and reference are told apart by their payers and end-to-end ids.

use std::time::Duration;

use tallyport_protocol::{AccountChange, AccountId, Amount, ShardId};
use tokio::time::sleep;

use super::{File, Office, Stop, correction, file, world::World};

const PAYEE: AccountId = AccountId::new(1, 1);

/// Equal lines, each with the member who pays it and its end-to-end id.
fn rents(lines: &[(u64, &str)]) -> File {
    let payments = lines.iter().map(|it| (AccountId::new(0, it.0), PAYEE, Amount(10)));
    let ids = lines.iter().map(|it| it.1.to_owned()).collect();
    File { ids, ..file(&Vec::from_iter(payments), true) }
}

/// What the ledger has paid, in that form and sorted.
fn paid(world: &World) -> Vec<(u64, String)> {
    let transfers = world.transfers_to(PAYEE).into_iter();
    let mut paid = Vec::from_iter(transfers.map(|it| (it.debits[0].account.member, it.end_to_end)));
    paid.sort();
    paid
}

/// The paid line's payer may change too, even to the one who pays the new line.
#[tokio::test(start_paused = true)]
async fn a_correction_sends_the_end_to_end_id_that_is_unpaid() {
    for (number, payer) in (0..16).zip([1, 2].into_iter().cycle()) {
        let (world, [old, new]) = (World::calm(), ["A", "B"].map(|it| format!("{number}-{it}")));
        let office = Office::new(&world);
        let story = async {
            assert!(office.run(&rents(&[(1, &old)])).await);
            assert!(office.run(&correction(&rents(&[(payer, &old), (1, &new)]), 10)).await);
        };
        world.during(story).await;
        assert_eq!(paid(&world), [(1, old), (1, new)]);
    }
}

/// One run lists before the first file's line is aborted, and the other after. Each sends the new line before the old one.
#[tokio::test(start_paused = true)]
async fn two_runs_of_a_correction_agree_on_each_lines_key_although_one_saw_a_holder_undecided() {
    for (first, second) in (1..6).flat_map(|it| [(it, it + 1), (it + 1, it)]) {
        for late_ms in (0..9_000).step_by(600) {
            let world = World::calm();
            let office = Office::new(&world);
            let draft = rents(&[(first, "")]);
            let whole = correction(&rents(&[(first, ""), (second, "")]), 20);
            let story = async {
                sleep(Duration::from_secs(60)).await;
                world.halt(ShardId(1), Duration::from_secs(9));
                tokio::select! {
                    () = world.await_hold(ShardId(0)) => {}
                    _ = office.run(&draft) => panic!("its line was never undecided"),
                }
                let delays = [(first, 12), (second, 6)];
                let delays = delays.map(|it| (AccountId::new(0, it.0), Duration::from_secs(it.1)));
                world.delays.replace(delays.into());
                let late = async {
                    sleep(Duration::from_millis(late_ms)).await;
                    office.run(&whole).await
                };
                tokio::join!(office.run(&whole), late);
                world.delays.take();
                assert!(office.run(&whole).await);
            };
            world.during(story).await;
            let payers = Vec::from_iter(paid(&world).into_iter().map(|it| it.0));
            assert_eq!(payers, [first.min(second), first.max(second)]);
        }
    }
}

/// Leaves one of two lines of member 1 paid and the other declined, and then gives that member funds.
async fn pay_half(office: &Office<'_>, file: &File) {
    let balance = Amount(985);
    let other = super::file(&[(AccountId::new(0, 1), AccountId::new(1, 9), balance)], true);
    assert!(office.run(&File { employer: AccountId::new(0, 9), ..other }).await);
    assert!(!office.run(file).await);
    assert_eq!(paid(office.world).len(), 1);
    let funds = super::file(&[(AccountId::new(0, 8), AccountId::new(0, 1), Amount(50))], true);
    assert!(office.run(&File { employer: AccountId::new(0, 8), ..funds }).await);
}

/// Runs a file or a correction as release 0.3.0 did.
async fn run_unstamped(office: &Office<'_>, file: &File) {
    office.world.has_random_ids.set(true);
    assert!(office.run_bare(file, false).await.is_ok());
    office.world.has_random_ids.set(false);
}

/// A figure does not make it another file.
#[tokio::test(start_paused = true)]
async fn an_unchanged_file_needs_no_receipts_to_finish_its_equal_lines() {
    for number in 0..16 {
        let (world, [a, b]) = (World::calm(), ["A", "B"].map(|it| format!("{number}-{it}")));
        let (office, both) = (Office::new(&world), rents(&[(1, &a), (1, &b)]));
        let story = async {
            pay_half(&office, &both).await;
            world.lose_receipts();
            let again = if number % 2 == 0 { both.clone() } else { correction(&both, 10) };
            assert!(office.run_bare(&again, true).await.is_ok());
        };
        world.during(story).await;
        assert_eq!(paid(&world), [(1, a), (1, b)]);
    }
}

#[tokio::test(start_paused = true)]
async fn equal_lines_that_only_a_lost_receipt_tells_apart_hold_up_no_other_line() {
    let (world, other) = (World::calm(), AccountId::new(1, 2));
    let (office, mut more) = (Office::new(&world), rents(&[(1, "A"), (1, "B")]));
    more.lines.push((AccountId::new(0, 1), other, Amount(5)));
    let story = async {
        run_unstamped(&office, &rents(&[(1, "A")])).await;
        world.lose_receipts();
        for file in [correction(&more, 15), correction(&more, 15), correction(&more, 10), more] {
            let ended = office.run_bare(&file, true).await;
            assert!(matches!(ended, Err(Stop::Obstacle("too_old", _))));
            assert_eq!((paid(&world).len(), world.credits(other).len()), (1, 1));
        }
    };
    world.during(story).await;
}

#[tokio::test(start_paused = true)]
async fn a_correction_that_left_no_figure_repeats_no_id_once_the_receipts_are_lost() {
    for number in 0..16 {
        let (world, [old, new]) = (World::calm(), ["A", "B"].map(|it| format!("{number}-{it}")));
        let (office, both) = (Office::new(&world), rents(&[(1, &old), (1, &new)]));
        let story = async {
            assert!(office.run(&rents(&[(1, &old)])).await);
            world.change(PAYEE, AccountChange::Freeze);
            assert!(office.run_bare(&both, false).await.is_ok());
            world.change(PAYEE, AccountChange::Unfreeze);
            world.lose_receipts();
            _ = office.run_bare(&both, true).await;
        };
        world.during(story).await;
        assert!(paid(&world).iter().filter(|it| it.1 == old).count() == 1);
    }
}

/// The correction may also have given the paid line another payer, and the new line the first one.
#[tokio::test(start_paused = true)]
async fn without_receipts_a_correction_sends_its_new_line_only_if_the_paid_one_was_stamped() {
    for (number, (payer, is_stamped)) in
        (0..32).zip([(1, false), (2, false), (1, true), (2, true)].into_iter().cycle())
    {
        let (world, [old, new]) = (World::calm(), ["A", "B"].map(|it| format!("{number}-{it}")));
        let (office, both) = (Office::new(&world), rents(&[(payer, &old), (1, &new)]));
        let story = async {
            match is_stamped {
                true => assert!(office.run(&rents(&[(1, &old)])).await),
                false => run_unstamped(&office, &rents(&[(1, &old)])).await,
            }
            world.change(PAYEE, AccountChange::Freeze);
            run_unstamped(&office, &both).await;
            world.change(PAYEE, AccountChange::Unfreeze);
            world.lose_receipts();
            match office.run_bare(&both, true).await {
                Ok(()) => assert!(is_stamped, "it has guessed"),
                Err(stop) => assert!(!is_stamped && matches!(stop, Stop::Obstacle("too_old", _))),
            }
        };
        world.during(story).await;
        assert_eq!(paid(&world), [(1, old), (1, new)][..1 + usize::from(is_stamped)]);
    }
}

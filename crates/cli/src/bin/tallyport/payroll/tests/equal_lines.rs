//! Payments with one payee, amount and reference are told apart by their payers and end-to-end ids.

use std::time::Duration;

use tallyport_protocol::{AccountId, Amount, ShardId};
use tokio::time::sleep;

use super::{File, Office, correction, file, world::World};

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

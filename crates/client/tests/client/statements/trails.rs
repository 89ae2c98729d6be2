//! Replicas follow an account's links for its reader, who believes nothing that is not proved.

use std::{collections::BTreeSet, sync::Mutex};

use tallyport_client::Config;
use tallyport_protocol::{EntryLink, wire::MAX_TRAIL};

use super::*;

fn in_order(order: Order) -> Selection {
    Selection { order, ..of(5) }
}

#[tokio::test(start_paused = true)]
async fn a_statement_takes_one_question_for_many_links_and_the_replicas_take_turns() {
    let stage = Stage::new();
    let payee = |height, _: &mut _| (BUSY, vec![if height % 7 == 0 { 5 } else { 6 }]);
    let books = Books::paying(&stage, hourly, payee).serve(&stage);
    let count = books.select(&of(5)).len();
    assert!(count > 2 * MAX_TRAIL);
    for order in [Order::OldestFirst, Order::NewestFirst] {
        books.cost(&stage, in_order(order)).await;
        let heard = stage.heard_after(0).await;
        let trails = heard.by(|it| matches!(it, ToReplica::Trail(..)));
        assert!((2..=count.div_ceil(MAX_TRAIL) + 1).contains(&trails.len()), "{trails:?}");
        assert_eq!(BTreeSet::from_iter(&trails).len(), trails.len());
        let singles = heard.by(
            |it| matches!(it, ToReplica::Entries(_, it) if it.until.checked_sub(it.after) == Some(1)),
        );
        assert_eq!(singles, []);
    }
}

/// Here every replica tells the lie, so only the checks can keep it out.
#[tokio::test(start_paused = true)]
async fn no_false_trail_changes_a_statement() {
    let lies: [fn(&mut Vec<EntryProof>); 9] = [
        |it| it[0].line.movement.amount.0 += 1,
        |it| it[0].line.movement.balance.0 += 1,
        |it| it[0].era += 1,
        |it| it[0].finality.certified.certificate.signatures.swap(0, 1),
        |it| it[0].finality.certified.header.time_ms += 1,
        |it| _ = it.remove(0),
        |it| _ = it.remove(it.len() / 2),
        |it| {
            it.truncate(1);
            it[0].line.movement.previous = EntryLink::to(0).unwrap();
        },
        Vec::clear,
    ];
    let books = Arc::new(Books::new(&Stage::new(), hourly));
    for lie in lies {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let (stage, replicas) = (Stage::new(), books.clone());
            stage.script(move |_, message| {
                let mut answer = replicas.answer(message)?;
                if let ToClient::Trail(_, proofs) = &mut answer {
                    lie(proofs);
                }
                Some(answer)
            });
            books.cost(&stage, in_order(order)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_are_silent_or_lie_are_left_out_of_later_turns() {
    let stage = Stage::new();
    let (books, wasted) = (Arc::new(Books::new(&stage, hourly)), Arc::new(Mutex::new(Vec::new())));
    let (replicas, asked) = (books.clone(), wasted.clone());
    stage.script(move |replica, message| match replicas.answer(message)? {
        ToClient::Trail(serial, mut proofs) if replica.index < 2 => {
            asked.lock().unwrap().push(replica.index);
            proofs[0].era += 1;
            (replica.index == 0).then_some(ToClient::Trail(serial, proofs))
        }
        answer => Some(answer),
    });
    let (statements, began) = (stage.client.statements(OWN, ()).unwrap(), Instant::now());
    for member in 1..IDLE {
        assert_eq!(read(&statements, &of(member), 100).await.unwrap(), books.select(&of(member)));
    }
    wasted.lock().unwrap().sort_unstable();
    assert_eq!(*wasted.lock().unwrap(), [0, 1]);
    assert!(began.elapsed() < Duration::from_secs(2));
}

/// They may be of a release that would take the question for a malformed one.
#[tokio::test(start_paused = true)]
async fn replicas_of_formats_2_and_3_are_asked_for_no_trail() {
    for format in [2, 3] {
        let shards = Shards::new(16).edited(|it| it.in_format(format));
        let stage = Stage::on(shards, Config::default(), 0);
        let books = Books::new(&stage, hourly).serve(&stage);
        assert_eq!(books.cost(&stage, of(QUIET)).await, 20);
        assert_eq!(stage.heard_after(0).await.by(|it| matches!(it, ToReplica::Trail(..))), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_trail_that_is_arriving_is_not_read_again_by_number() {
    let stage = Stage::new();
    let books = Arc::new(Books::new(&stage, hourly));
    let replicas = books.clone();
    stage.script(move |_, it| replicas.answer(it).filter(|it| !matches!(it, ToClient::Trail(..))));
    HOME.replicas().for_each(|it| stage.trickle(it, Duration::from_secs(60)));
    let reading = books.cost(&stage, in_order(Order::NewestFirst));
    assert!(tokio::time::timeout(Duration::from_secs(3), reading).await.is_err());
    assert_eq!(stage.heard_after(0).await.by(|it| matches!(it, ToReplica::Trail(..))).len(), 1);
}

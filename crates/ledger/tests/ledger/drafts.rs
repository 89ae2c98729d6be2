//! Blocks that are executed before they are final, some of which never will be.

use std::{slice::from_ref, thread};

use tallyport_ledger::Admission;
use tallyport_protocol::{Amount, Opening, Outcome, Reason, Rules, ShardId, threads};

use crate::harness::{START_MS, World};

const HOME: ShardId = ShardId(0);

#[test]
fn a_draft_that_loses_leaves_no_trace() {
    let mut world = World::new();
    let (left, right) = (world.signed("0:0=80 -> 1:0=80"), world.signed("0:0=90 -> 3:0=90"));
    let before = world.ledgers[0].snapshot();
    let loser = world.draft(HOME, &[], from_ref(&left), &[]).unwrap();
    let winner = world.draft(HOME, &[], from_ref(&right), &[]).unwrap();
    assert_eq!(world.ledgers[0].snapshot(), before);
    assert_ne!(loser.header().residents, winner.header().residents);

    world.finalize(winner);
    world.play("expect 0:0 has 10");
    assert!(world.ledgers[0].unacknowledged(ShardId(1)).is_empty());
    let admission = world.ledgers[0].settled().admission(left.request.key, world.now_ms);
    assert_eq!(admission, Some(Admission::Fresh));
}

#[test]
fn drafts_on_drafts_give_what_block_after_final_block_gives() {
    let mut world = World::new();
    let texts =
        ["open 0:40", "0:0=70 -> 0:40=70", "0:40=60 -> 1:0=60", "0:40=11 -> 3:9=11", "open 0:17"];
    let mut requests = texts.map(|text| world.signed(text)).to_vec();
    requests.push(requests[1].clone());
    let (mut stepwise, mut drafts) = (world.clone(), Vec::new());
    for request in &requests {
        let draft = world.draft(HOME, &Vec::from_iter(&drafts), from_ref(request), &[]).unwrap();
        stepwise.submit(from_ref(request));
        assert_eq!(draft.header(), stepwise.ledgers[0].header());
        drafts.push(draft);
    }
    drafts.into_iter().for_each(|draft| world.finalize(draft));
    assert_eq!(world.ledgers[0].snapshot(), stepwise.ledgers[0].snapshot());
    world.play("restart 0 \n expect 0:40 has 70 held 60");
}

#[test]
fn heavy_blocks_give_the_same_state_on_several_threads_as_on_one() {
    let play = || {
        let mut world = World::with(|manifest| {
            manifest.opening =
                Opening::Generated { accounts_per_cooperative: 9_000, balance: Amount(2) };
            manifest.rules = Rules::new(3, 9_000);
        });
        for round in 1..4 {
            let text = |it: u32| {
                format!(
                    "0:{}=1 -> {}:{}=1",
                    it * round % 9_000,
                    [3, 3, 3, 0][it as usize % 4],
                    (it * round + 7) % 9_000
                )
            };
            let requests = Vec::from_iter((0..3_000).map(|it| world.signed(&text(it))));
            world.submit(&requests);
        }
        assert_eq!(world.decisions(HOME).count(), 9_000);
        world.restart(HOME);
        (world.ledgers[0].snapshot(), world.history.remove(0))
    };
    let with_workers = thread::spawn(move || {
        threads::allow_workers();
        play()
    });
    assert!(play() == with_workers.join().unwrap());
}

#[test]
fn a_worker_finds_the_forged_signatures_among_a_heavy_blocks_co_payers_and_no_others() {
    threads::allow_workers();
    let mut world = World::with(|manifest| {
        manifest.opening =
            Opening::Generated { accounts_per_cooperative: 1_000, balance: Amount(2) };
        manifest.rules = Rules::new(3, 1_000);
    });
    let text = |it| format!("0:{it}=1 3:{it}=1 -> 0:{}=2", (it + 1) % 1_000);
    let mut requests = Vec::from_iter((0..1_000).map(|it| world.signed(&text(it))));
    for at in (1..1_000).step_by(7) {
        requests[at].signatures = requests[at - 1].signatures.clone();
    }
    world.submit(&requests);
    let forged = Outcome::Aborted { reason: Reason::NotSigned, leg: 1 };
    for (at, signed) in requests.iter().enumerate() {
        let expected = if at % 7 == 1 { forged } else { Outcome::Committed };
        assert_eq!(world.outcome(signed.request.key), Some(expected), "request {at}");
    }
}

#[test]
fn a_frozen_state_stays_as_it_was_while_blocks_become_final() {
    let mut world = World::new();
    let [first, later] = [["0:0=10 -> 1:0=10", "open 0:40"], ["0:0=20 -> 0:40=20", "open 0:41"]]
        .map(|texts| texts.map(|text| world.signed(text)));
    world.submit(&first);
    let (before, frozen) = (world.ledgers[0].snapshot(), world.ledgers[0].freeze());
    world.submit(&later);
    world.settle(&[HOME, ShardId(1)]);
    world.play("expect 0:0 has 70");
    assert_eq!(frozen.snapshot_after(&()), before);
}

#[test]
#[should_panic(expected = "a final block has another parent")]
fn finalizing_two_rivals_stops_the_replica() {
    let mut world = World::new();
    let rivals = [(); 2].map(|()| world.draft(HOME, &[], &[], &[]).unwrap());
    rivals.into_iter().for_each(|draft| world.finalize(draft));
}

#[test]
fn block_time_never_goes_back() {
    let mut world = World::new();
    world.now_ms -= 1_000;
    assert_eq!(world.draft(HOME, &[], &[], &[]).unwrap().header().time_ms, START_MS);
}

#[test]
fn a_leaders_absurd_time_does_not_stop_the_replica() {
    let mut world = World::new();
    let request = world.signed("0:0=1 -> 1:0=1");
    world.now_ms = u64::MAX;
    assert!(world.draft(HOME, &[], &[request], &[]).is_ok());
}

/// A lying leader can show a slow replica a block on a branch that has already lost, with a genuine
/// vote that answers the winning branch's use of the same ticket.
#[test]
fn a_vote_meant_for_a_rival_branch_does_not_stop_the_replica() {
    let mut world = World::new();
    let most = Amount::MAX.0;
    let absurd = world.signed(&format!("0:0=1 1:0={} -> 3:0={}", most - 1, most));
    let slow = world.clone();
    let lost = slow.draft(HOME, &[], &[absurd], &[]).unwrap();
    world.play("send a 0:0=1 -> 1:0=1 \n deliver 0>1");
    assert!(slow.draft(HOME, &[&lost], &[], &[world.slice(ShardId(1), HOME)]).is_ok());
}

#[test]
fn a_commit_meant_for_a_rival_branch_does_not_stop_the_replica() {
    let mut world = World::new();
    let mut slow = world.clone();
    slow.play("send - freeze 1:0");
    world.play("send a 0:0=1 -> 1:0=1");
    let refused = slow.draft(ShardId(1), &[], &[], &[world.slice(HOME, ShardId(1))]).unwrap();
    world.play("deliver 0>1 1>0 \n expect a committed");
    assert!(slow.draft(ShardId(1), &[&refused], &[], &[world.slice(HOME, ShardId(1))]).is_ok());
}

#[test]
fn drafts_forget_each_others_ids_as_final_blocks_do() {
    use Admission::{Forgotten, Used};
    // With no room for traces, a span closes over the id that comes late.
    assert_eq!(forget_in_drafts(64), [Forgotten, Forgotten, Forgotten, Used, Forgotten, Used]);
    for id_limit in [72, 1 << 23] {
        let admissions = forget_in_drafts(id_limit);
        assert_eq!(admissions, [Forgotten, Forgotten, Forgotten, Forgotten, Used, Used]);
    }
}

fn forget_in_drafts(id_limit: u32) -> [Admission; 6] {
    let mut world = World::with(|manifest| {
        (manifest.rules.remembered_ids, manifest.rules.outage_grace_ms) = (2, 0);
        manifest.rules.id_limit = id_limit;
    });
    let mut requests = [(); 6].map(|()| world.play("wait 1").signed("0:0=1 -> 0:1=1"));
    // So that an id is remembered among forgotten ones.
    requests.swap(1, 4);
    world.submit(&requests[..1]);
    world.now_ms += 60_001;
    let (mut stepwise, mut drafts) = (world.clone(), Vec::new());
    for request in &requests[1..] {
        stepwise.submit(from_ref(request));
        drafts.push(world.draft(HOME, &Vec::from_iter(&drafts), from_ref(request), &[]).unwrap());
        let lineage = Vec::from_iter(&drafts);
        let (drafted, settled) = (world.ledgers[0].after(&lineage), stepwise.ledgers[0].settled());
        assert_eq!(drafted.header(), settled.header());
        for key in requests.iter().map(|signed| signed.request.key) {
            assert_eq!(drafted.admission(key, world.now_ms), settled.admission(key, world.now_ms));
        }
    }
    drafts.into_iter().for_each(|draft| world.finalize(draft));
    assert_eq!(world.ledgers[0].snapshot(), stepwise.ledgers[0].snapshot());
    let admission = |index: usize| {
        world.ledgers[0].settled().admission(requests[index].request.key, world.now_ms).unwrap()
    };
    [0, 1, 2, 3, 4, 5].map(admission)
}

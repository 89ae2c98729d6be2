//! The memory that an account takes on a replica, however it came by its number, and that a once-key takes. `--no-capture` prints it.
//!
//! It is a program of its own because it replaces the allocator.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyport_ledger::Ledger;
use tallyport_protocol::{
    AccountChange, AccountId, Action, Amount, CooperativeId, Inputs, Keyring, Leg, Manifest,
    Network, Once, OnceName, OnceTable, OpeningBalances, Request, RequestId, Rules, ShardId,
    SignedRequest, Transfer, Verified, usual_room,
};

const MOST_MEMORY_BYTES: f64 = 50.0;
const MOST_SNAPSHOT_BYTES: f64 = 19.0;

const NOW_MS: u64 = 1_800_000_000_000;

fn numberings(count: u64) -> [(&'static str, Vec<u64>); 5] {
    let (rng, all) = (&mut ChaCha8Rng::seed_from_u64(0), || 1..=count);
    [
        ("consecutive", all().collect()),
        ("every tenth", all().map(|it| it * 10).collect()),
        ("descending", all().map(|it| u64::MAX - it).collect()),
        ("200 branches in turn", all().map(|it| it % 200 * 1_000_000_000 + it / 200).collect()),
        ("random", all().map(|_| rng.random()).collect()),
    ]
}

/// A shard with member 0 and these.
fn imported(members: &[u64]) -> (Ledger, Keyring) {
    let lines = members.iter().chain(&[0]).map(|&member| (AccountId::new(0, member), Amount(1)));
    let balances = OpeningBalances::new(lines.collect()).unwrap();
    let (rules, rng) = (Rules::new(1, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let (manifest, keyring) = Manifest::generate(1, 1, balances.opening(), rules, 7_000, rng);
    let network = Arc::new(Network::new(manifest).unwrap());
    (Ledger::genesis(network, ShardId(0), Some(&balances)).unwrap(), keyring)
}

/// A shard with member 0, after a request for this change to each of these.
fn changed(members: &[u64], change: AccountChange) -> Ledger {
    let ((mut ledger, keyring), rng) = (imported(&[]), &mut ChaCha8Rng::seed_from_u64(0));
    for (members, view) in members.chunks(1_000).zip(1..) {
        let requests = Vec::from_iter(members.iter().map(|&member| {
            let action = Action::Account(AccountId::new(0, member), change);
            SignedRequest::from(Request::new(
                CooperativeId(0),
                RequestId::new(NOW_MS, rng),
                1,
                action,
            ))
        }));
        let state = ledger.settled();
        let frames = keyring.frames(ledger.network(), state.elapsed_ms(NOW_MS), requests);
        let inputs = Inputs { frames, ..Inputs::default() };
        ledger.finalize(state.execute(view, NOW_MS, Verified::vouched_by_quorum(&inputs)));
    }
    ledger
}

/// Checks what each of `count` accounts takes that one ledger has and the other lacks.
fn check(what: &str, count: u64, with: Ledger, without: Ledger) {
    assert_eq!(with.accounts().count() - without.accounts().count(), count as usize);
    let [with, without] = [with, without].map(|ledger| {
        let snapshot = ledger.snapshot().len() as f64;
        [-allocation_counter::measure(|| drop(ledger)).bytes_current as f64, snapshot]
    });
    let [memory, snapshot] = [0, 1].map(|it| (with[it] - without[it]) / count as f64);
    println!("{count} {what}: {memory:.1} bytes in memory, {snapshot:.1} in a snapshot");
    assert!((16.0..=MOST_MEMORY_BYTES).contains(&memory) && snapshot <= MOST_SNAPSHOT_BYTES);
}

#[test]
fn an_imported_account_takes_at_most_50_bytes() {
    for count in [50_000, 1_000_000] {
        for (name, members) in numberings(count) {
            check(&format!("imported, {name}"), count, imported(&members).0, imported(&[]).0);
        }
    }
}

#[test]
fn a_jump_to_a_snapshot_takes_under_half_as_much_memory_again_as_the_state() {
    let members = Vec::from_iter(1..1_000_003);
    let (source, mut ledger) = (imported(&members).0, imported(&members[1..]).0);
    let (snapshot, state_bytes) = (source.snapshot(), 24 * members.len() as u64);
    let jump = allocation_counter::measure(|| {
        let (network, header) = (source.network().clone(), source.header().clone());
        ledger.replace(
            Ledger::check(network, header, &snapshot, usual_room(snapshot.len())).unwrap(),
        );
    });
    assert!(jump.bytes_max + (snapshot.len() as u64) < state_bytes / 2, "{jump:?}");
    assert!(ledger.accounts().eq(source.accounts()));
}

/// The freezes are all aborted, and leave as many ids to remember as the opens do.
#[test]
fn an_opened_account_takes_at_most_50_bytes() {
    let count = 50_000;
    for (name, members) in numberings(count) {
        let [with, without] =
            [AccountChange::Open, AccountChange::Freeze].map(|change| changed(&members, change));
        check(&format!("opened, {name}"), count, with, without);
    }
}

/// A shard after so many cancellations, 60 to a block, and the time that it took to execute them. They have random once-keys or none.
fn after_cancellations(count: u64, have_keys: bool) -> (Ledger, Duration) {
    let ((mut ledger, keyring), rng) = (imported(&[]), &mut ChaCha8Rng::seed_from_u64(0));
    let debit = Leg { account: AccountId::new(0, 0), amount: Amount(1) };
    let mut took = Duration::ZERO;
    for view in 1..=count / 60 {
        let requests = [(); 60].map(|()| {
            let (id, action) =
                (RequestId::new(NOW_MS, rng), Action::Transfer(Transfer::redemption(debit)));
            let request = Request::new(CooperativeId(0), id, 1, action).cancellation();
            let once = Once::new(OnceTable::Payments, OnceName(rng.random()), 0, NOW_MS + 1);
            SignedRequest::from(if have_keys { request.with_once(once) } else { request })
        });
        let state = ledger.settled();
        let frames = keyring.frames(ledger.network(), state.elapsed_ms(NOW_MS), requests);
        let (inputs, start) = (Inputs { frames, ..Inputs::default() }, Instant::now());
        ledger.finalize(state.execute(view, NOW_MS, Verified::vouched_by_quorum(&inputs)));
        took += start.elapsed();
    }
    (ledger, took)
}

/// So many are more than the spare room of a decoder would hold.
#[test]
fn a_once_key_takes_at_most_80_bytes_and_a_snapshot_of_many_restores() {
    let count = 600_000;
    let [with, without] = [true, false].map(|have_keys| {
        let (ledger, took) = after_cancellations(count, have_keys);
        let snapshot = ledger.snapshot();
        Ledger::restore(ledger.network().clone(), ledger.header().clone(), &snapshot).unwrap();
        let memory = -allocation_counter::measure(|| drop(ledger)).bytes_current;
        [memory as f64, snapshot.len() as f64, took.as_micros() as f64]
    });
    let [memory, snapshot, micros] = [0, 1, 2].map(|it| (with[it] - without[it]) / count as f64);
    println!(
        "a once-key: {memory:.1} bytes in memory, {snapshot:.1} in a snapshot, {micros:.1} µs"
    );
    assert!((67.0..=80.0).contains(&memory) && snapshot.round() == 67.0);
}

//! What hashing a block's decisions, entries and signatures costs one replica, in format 1 and now.
//!
//! `cargo test --release -p tallyport-ledger --test ledger hashing_costs -- --ignored --nocapture`

use std::{hint::black_box, time::Duration};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use tallyport_format_1::data as old;
use tallyport_protocol::{
    AccountChange, AccountId, Amount, CooperativeId, Decision, Digest, Domain, EntryLink,
    GROUP_LEAVES, KeptFrame, Memos, Movement, Outcome, PackedExtract, RequestId, RequestKey, Salt,
    Side, Signature, Signing, merkle::Tree,
};

const SALT: Salt = Salt([7; 16]);

/// The requests in a frame.
const FRAME_ITEMS: usize = 8;

#[test]
#[ignore = "it is a measurement"]
fn hashing_costs() {
    println!("ns a transfer: decisions, entries, signatures");
    for (transfers, foreign, residents) in [(75, 45, 10), (600, 300, 80), (4_800, 0, 10)] {
        let [before, after] = measure(transfers, foreign, residents);
        let [sum_before, sum_after] = [before, after].map(|it| it.iter().sum::<u128>());
        println!(
            "{transfers} a block: format 1 {before:?} = {sum_before}, now {after:?} = {sum_after}"
        );
    }
}

/// A block with 2.5 entries for each of its own transfers, and with decisions of 400 other cooperatives.
fn measure(transfers: u32, foreign: u32, residents: u32) -> [[u128; 3]; 2] {
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    let decisions = Vec::from_iter((0..transfers + foreign).map(|place| {
        let submitter =
            CooperativeId(rng.random_range(0..if place < foreign { 400 } else { residents }));
        let key = RequestKey { submitter, id: RequestId(rng.random()) };
        Decision { key, request: Digest(rng.random()), outcome: Outcome::Committed, shards: 1 }
    }));
    let mut positions = vec![Vec::new(); residents as usize];
    for position in (0..transfers * 5 / 2).map(|entry| entry * 2 / 5) {
        positions[rng.random_range(0..residents) as usize].push(position);
    }
    let cut = |most| {
        (0..)
            .map(CooperativeId)
            .zip(&positions)
            .flat_map(move |(whose, all)| all.chunks(most).map(move |it| (whose, it)))
    };
    let (leg, side, amount, balance, previous) =
        (1, Side::Credit, Amount(5), Amount(9), EntryLink::default());
    let old_extracts =
        Vec::from_iter(cut(old::Extract::MAX_LINES).map(|(cooperative, positions)| {
            let movement = old::Movement { leg, side, member: 7, amount, balance, previous };
            let movements = positions.iter().map(|&at| (at, movement)).collect();
            old::PackedExtract { cooperative, first: 1, era: 0, movements }
        }));
    let extracts = Vec::from_iter(cut(GROUP_LEAVES).map(|(cooperative, positions)| {
        let other = Some(AccountId::new(1, 7));
        let movement = Movement { leg, side, member: 7, amount, other, balance, previous };
        let movements = positions.iter().map(|&at| (at, movement)).collect();
        PackedExtract { series: cooperative.into(), first: 1, era: 0, movements }
    }));
    let (submitter, signature) = (CooperativeId(0), Signature([1; 64]));
    let action = old::Action::Account(old::AccountId::new(0, 0), AccountChange::Open);
    let request = old::Request::new(submitter, RequestId::default(), 0, action);
    let signed =
        old::SignedRequest { request, signatures: [signature].into_iter().collect(), tags: None };
    let requests = vec![signed; transfers as usize];
    let frame = KeptFrame {
        submitter,
        key_number: 0,
        start_by_ms: 0,
        items: vec![Digest::ZERO; FRAME_ITEMS].into(),
        signature,
    };
    let frames = vec![frame; requests.len().div_ceil(FRAME_ITEMS)];

    let mut old_extracts = Some(old_extracts);
    let mut steps: [&mut dyn FnMut() -> Digest; 6] = [
        &mut || SALT.tree(Domain::new("tallyport decision").hash_each(&decisions)).root(),
        &mut || {
            let entries = old::BlockEntries::new(
                old_extracts.take().unwrap(),
                Default::default(),
                &decisions,
                SALT,
            );
            old_extracts = Some(entries.extracts);
            entries.roots.extracts
        },
        &mut || old::SignedRequest::digest_of_signatures(&requests, SALT),
        &mut || Decision::salted_tree(&decisions, SALT).root(),
        &mut || Tree::new(PackedExtract::roots(&extracts, &Memos::new(), &decisions, SALT)).root(),
        &mut || Signing::of(&frames, &[]).seal(SALT),
    ];
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let (repeats, mut times) = (20_000 / transfers, [(); 6].map(|()| Vec::new()));
    for _ in 0..51 {
        for (step, times) in steps.iter_mut().zip(&mut times) {
            let began = cpu();
            (0..repeats).for_each(|_| _ = black_box(step()));
            times.push((cpu() - began).as_nanos() / u128::from(repeats * transfers));
        }
    }
    let [a, b, c, d, e, f] = times.map(|mut times| *times.select_nth_unstable(25).1);
    [[a, b, c], [d, e, f]]
}

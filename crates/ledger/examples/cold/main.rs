//! What a block costs a replica whose caches other replicas have emptied.
//!
//! `cargo run --release -p tallyport-ledger --example cold -- [SHARDS [TRANSFERS_PER_S [BLOCKS [MEMBERS [NUMBERING]]]]]`
//!
//! It records a network's blocks, and then has every replica take them in step, each on a thread
//! and so on a heap of its own. Tags stand in for every signature. Confine it to a few cores
//! with `taskset`, so that the replicas evict each other as they do on one machine.
//!
//! Each cooperative has `MEMBERS` accounts. Their numbers are consecutive if `NUMBERING` is 0, end in
//! two check digits if it is 1, and are scattered over 64 bits if it is 2.

mod recording;

use std::{collections::VecDeque, hint::black_box, sync::Barrier, thread, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tallyport_ledger::Draft;
use tallyport_protocol::{Block, Evidence, REPLICAS, ReplicaId, ShardId, decode, encode};

use crate::recording::{BLOCK_MS, Members, Recording};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Blocks that are not timed, while streams fill and ids begin to be forgotten.
const WARM_UP_BLOCKS: usize = 40;

const NUMBERINGS: [fn(u64) -> u64; 3] = [
    |serial| serial,
    |serial| {
        let shifted = (10_000_000 + serial) * 100;
        shifted + 98 - shifted % 97
    },
    |serial| serial.wrapping_mul(0x9e37_79b9_7f4a_7c15),
];

const STEPS: [&str; 5] = ["decode", "verify", "execute", "encode", "commit"];

fn main() {
    let mut arguments = std::env::args().skip(1).map(|text| text.parse().expect("a number"));
    let [shards, rate, blocks, members, numbering] =
        [40, 48_000, 60, 50_000, 0].map(|usual| arguments.next().unwrap_or(usual));
    let per_block = rate * BLOCK_MS as usize / 1_000;
    let members = Members { count: members as u32, number: NUMBERINGS[numbering] };
    let recording = Recording::new(shards as u16, members, per_block, WARM_UP_BLOCKS + blocks);

    let in_step = Barrier::new(shards * REPLICAS);
    let spent = thread::scope(|scope| {
        let (recording, in_step) = (&recording, &in_step);
        let replicas = recording.network.shards().flat_map(ShardId::replicas);
        let start = |me| scope.spawn(move || replay(recording, me, in_step));
        let threads = Vec::from_iter(replicas.map(start));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });

    let mut total_us = 0.0;
    for (step, name) in STEPS.iter().enumerate() {
        let sum = spent.iter().map(|spent| spent[step]).sum::<Duration>();
        let us = sum.as_secs_f64() * 1e6 / (per_block * blocks * REPLICAS) as f64;
        print!("{name} {us:.2}, ");
        total_us += us;
    }
    println!("in all {total_us:.2} us per transfer per replica");
}

/// Takes each proposal as a voter does, with its parent not yet final.
fn replay(recording: &Recording, me: ReplicaId, in_step: &Barrier) -> [Duration; STEPS.len()] {
    let (genesis, proposals) = &recording.shards[me.shard.index()];
    let (network, mut ledger) = (&recording.network, genesis.clone());
    let (keys, rng) = (recording.tag_keys(me.shard.replica(0)), &mut rand::rng());
    let mut spent = [Duration::ZERO; STEPS.len()];
    let mut pending = VecDeque::<(Block, Draft)>::new();
    for (number, proposal) in proposals.iter().enumerate() {
        if number == WARM_UP_BLOCKS {
            spent.fill(Duration::ZERO);
        }
        let [decoding, verifying, executing, encoding, committing] = &mut spent;
        in_step.wait();
        let (block, proofs): (Block, Vec<Evidence>) = timed(decoding, || decode(proposal)).unwrap();
        let Block { header, inputs } = &block;
        let verified = timed(verifying, || {
            assert_eq!(inputs.digest(), header.inputs);
            let verified = inputs.verify_tagged(network, header.shard, &proofs, Some(&keys), rng);
            drop(proofs);
            verified.unwrap()
        });
        let draft = timed(executing, || {
            let ancestors = Vec::from_iter(pending.iter().map(|(_, draft)| draft));
            ledger.after(&ancestors).execute(header.view, header.time_ms, verified)
        });
        assert_eq!(draft.header(), header);
        timed(encoding, || drop(black_box(encode(&block))));
        pending.push_back((block, draft));
        if pending.len() > 1 {
            timed(committing, || {
                drop(pending.pop_front().map(|(_, draft)| ledger.finalize(draft)))
            });
        }
    }
    spent
}

/// Adds the processor time that `work` takes to `spent`.
fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    let result = work();
    *spent += now() - start;
    result
}

//! What a block costs a replica whose caches other replicas have emptied.
//!
//! `cargo run --release --workspace --example cold -- --help`
//!
//! It records a network's blocks, and then has every replica take them in step, each on a thread
//! and so on a heap of its own. Tags stand in for every signature. Confine it to a few cores
//! with `taskset`, so that the replicas evict each other as they do on one machine.

mod recording;

use std::{collections::VecDeque, sync::Barrier, thread, time::Duration};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use tallyport_ledger::{Draft, Ledger};
use tallyport_protocol::{Block, Evidence, REPLICAS, ReplicaId, decode, threads};

use crate::recording::Recording;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Blocks that are not timed, while streams fill and ids begin to be forgotten.
const WARM_UP_BLOCKS: usize = 40;

const STEPS: [&str; 4] = ["decode", "verify", "execute", "commit"];

/// The defaults are the brief's load.
#[derive(Parser)]
struct Load {
    #[arg(long, default_value_t = 40)]
    shards: u16,
    /// How many of each shard's replicas take part.
    #[arg(long, default_value_t = REPLICAS as u8)]
    replicas: u8,
    /// The transfers that start in each block.
    #[arg(long, default_value_t = 75)]
    transfers: usize,
    /// The share of them that pays one to three accounts on other shards.
    #[arg(long, default_value_t = 0.3)]
    crossing: f64,
    /// How many blocks are timed.
    #[arg(long, default_value_t = 60)]
    blocks: usize,
    /// Each cooperative's accounts.
    #[arg(long, default_value_t = 50_000)]
    members: u32,
    /// Their numbers are consecutive at 0, end in two check digits at 1, and are scattered over 64 bits at 2.
    #[arg(long, default_value_t = 0)]
    numbering: usize,
    /// Gives each transfer a once-key, and each cooperative so many to begin with.
    #[arg(long)]
    keys: Option<u32>,
    /// Lets workers help with heavy blocks, and measures the wall clock. It suits one replica.
    #[arg(long)]
    workers: bool,
}

fn main() {
    let load = &Load::parse();
    let recording = Recording::new(load, WARM_UP_BLOCKS + load.blocks);

    let in_step = Barrier::new(usize::from(load.shards) * usize::from(load.replicas));
    let spent = thread::scope(|scope| {
        let (recording, in_step) = (&recording, &in_step);
        let shards = recording.network.shards();
        let replicas = shards.flat_map(|it| it.replicas().take(load.replicas.into()));
        let start = |me| scope.spawn(move || replay(load, recording, me, in_step));
        let threads = Vec::from_iter(replicas.map(start));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });

    let mut total_us = 0.0;
    for (step, name) in STEPS.iter().enumerate() {
        let sum = spent.iter().map(|spent| spent[step]).sum::<Duration>();
        let us = sum.as_secs_f64() * 1e6 / (spent.len() * load.blocks) as f64;
        print!("{name} {us:.0}, ");
        total_us += us;
    }
    let each_us = total_us / load.transfers as f64;
    println!("in all {total_us:.0} us for a block, and {each_us:.2} for a transfer");
}

/// Takes each proposal as a voter does, with its parent not yet final.
fn replay(
    load: &Load,
    recording: &Recording,
    me: ReplicaId,
    in_step: &Barrier,
) -> [Duration; STEPS.len()] {
    let (genesis, proposals) = &recording.shards[me.shard.index()];
    let network = &recording.network;
    let mut ledger =
        Ledger::restore(network.clone(), genesis.header().clone(), &genesis.snapshot()).unwrap();
    let clock = if load.workers { ClockId::Monotonic } else { ClockId::ThreadCPUTime };
    load.workers.then(threads::allow_workers);
    let (keys, rng) = (recording.tag_keys(me.shard.replica(0)), &mut rand::rng());
    let mut spent = [Duration::ZERO; STEPS.len()];
    let mut pending = VecDeque::<(Block, Draft)>::new();
    for (number, proposal) in proposals.iter().enumerate() {
        if number == WARM_UP_BLOCKS {
            spent.fill(Duration::ZERO);
        }
        let [decoding, verifying, executing, committing] = &mut spent;
        in_step.wait();
        let (block, proofs): (Block, Vec<Evidence>) =
            timed(clock, decoding, || decode(proposal)).unwrap();
        let Block { header, inputs } = &block;
        let verified = timed(clock, verifying, || {
            let verified = inputs.verify_tagged(network, header.shard, &proofs, Some(&keys), rng);
            drop(proofs);
            verified.unwrap()
        });
        let draft = timed(clock, executing, || {
            let ancestors = Vec::from_iter(pending.iter().map(|(_, draft)| draft));
            ledger.after(&ancestors).execute(header.view, header.time_ms, verified)
        });
        assert_eq!(draft.header(), header);
        pending.push_back((block, draft));
        if pending.len() > 1 {
            timed(clock, committing, || {
                drop(pending.pop_front().map(|(_, draft)| ledger.finalize(draft)))
            });
        }
    }
    spent
}

/// Adds the time that `work` takes to `spent`.
fn timed<T>(clock: ClockId, spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(clock)).unwrap();
    let start = now();
    let result = work();
    *spent += now() - start;
    result
}

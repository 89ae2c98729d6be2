//! Random sequences of the runbook's steps, on real processes and under light load.
//!
//! A seed names a [`sequence`] of [`step`]s, each of which the documents allow by their [`model`]. A [`world`] takes
//! them with the documents' commands, and must then pass the [`checks`]. A seed does not fix the timing.

mod checks;
mod council;
mod finds;
mod founding;
mod machines;
mod model;
mod parties;
mod sequence;
mod shell;
mod step;
mod tills;
mod way_back;
mod world;

use std::{collections::BTreeSet, env, ops::Range, sync::Mutex, thread};

use self::{sequence::Sequence, step::Step, world::World};
use crate::harness::Turn;

fn run(sequence: &Sequence) {
    World::after(sequence).check();
}

macro_rules! quick {
    ($($name:ident = $seed:literal),*) => {
        /// Short sequences that have every kind of step among them.
        const QUICK: &[u64] = &[$($seed),*];

        $(#[test]
        fn $name() {
            let _turn = Turn::wait();
            run(&Sequence::of($seed));
        })*
    };
}

quick!(seed_50906 = 50906, seed_64696 = 64696, seed_109763 = 109763, seed_111166 = 111166);

#[test]
fn the_quick_seeds_take_every_kind_of_step() {
    let steps = Vec::from_iter(QUICK.iter().flat_map(|&it| Sequence::of(it).steps));
    let taken = BTreeSet::from_iter(steps.iter().map(Step::kind));
    assert_eq!(taken, BTreeSet::from_iter(Sequence::kinds()));
}

/// Those that `RUNBOOK_SEEDS` names.
fn seeds() -> Range<u64> {
    let range = env::var("RUNBOOK_SEEDS").unwrap_or("0..24".to_owned());
    let parse = |(first, end): (&str, &str)| Some(first.parse().ok()?..end.parse().ok()?);
    range.split_once("..").and_then(parse).expect("RUNBOOK_SEEDS is a range, such as 100..300")
}

#[test]
fn a_seed_names_its_sequence() {
    for seed in seeds() {
        let Sequence { layout, steps } = Sequence::of(seed);
        println!("{seed}: {layout:?} {steps:?}");
        assert_eq!(steps, Sequence::of(seed).steps);
    }
}

#[test]
#[ignore = "it takes the whole machine for minutes, so only ./test.sh --long runs it"]
fn many_sequences_leave_the_network_whole() {
    let (seeds, failed) = (Mutex::new(seeds()), Mutex::new(BTreeSet::new()));
    let next = || seeds.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().div_ceil(2) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let own = thread::Builder::new().name(format!("seed-{seed}"));
                    if own.spawn(move || run(&Sequence::of(seed))).unwrap().join().is_err() {
                        failed.lock().unwrap().insert(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed.into_inner().unwrap(), BTreeSet::new(), "these seeds failed");
}

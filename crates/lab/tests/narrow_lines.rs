//! The simulator's seeds on lines that have a width, where some liars trickle.

use std::thread;

use tallyport_lab::sim::{Ground, Setup, simulate, sweep};

#[test]
fn seeds_on_narrow_lines_keep_every_promise() {
    let setup = Setup { ground: Ground::Narrow, ..Setup::default() };
    for seeds in [0..3, 4..6] {
        let summary =
            sweep(seeds, setup.clone(), thread::available_parallelism().unwrap(), |_, _| {});
        assert!(summary.failures.is_empty(), "{summary}");
    }
}

#[test]
fn nor_is_a_transfer_refused_on_them_while_there_are_quorums() {
    let setup = Setup { ground: Ground::Narrow, ..Setup::default() };
    assert_eq!(simulate(3, setup, None).violations, [""; 0]);
}

/// The cooperatives of these seeds have 180,000 accounts each.
fn assert_moves_harmlessly(seed: u64) {
    let setup = Setup { ground: Ground::Narrow, amendments: true, moves: true, ..Setup::default() };
    assert_eq!(simulate(seed, setup, None).violations, [""; 0]);
}

#[test]
fn a_large_copy_on_narrow_lines_fails_no_transfer() {
    assert_moves_harmlessly(8);
}

#[test]
fn nor_do_several() {
    assert_moves_harmlessly(12);
}

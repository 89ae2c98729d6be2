//! Fuzzing on stable Rust: valid inputs, mutated field by field.
//!
//! Each target runs for a second, or for `FUZZ_SECONDS`, and for at least [`MIN_ROUNDS`] on any
//! machine. The sequence of inputs is fixed, so a failure comes back on the next run.

mod seeds;
mod targets;

use std::{
    collections::BTreeSet,
    env, panic,
    time::{Duration, Instant},
};

use rand::{Rng, RngExt, seq::IndexedRandom};
use tallyport_protocol::{Message, decode, encode};

use self::{
    seeds::{Fields, TARGETS},
    targets::{ADDED, GROWN, VICTIM, WORLD},
};
use crate::harness::rng;

const MIN_ROUNDS: u32 = 1_000;

const EDGES: [u64; 12] = [0, 1, 2, 7, 8, 63, 64, 1_001, 1 << 31, 1 << 63, u64::MAX - 1, u64::MAX];

#[test]
fn no_input_panics_has_two_encodings_or_proves_what_never_happened() {
    let seconds = env::var("FUZZ_SECONDS").map_or(1, |text| text.parse().unwrap());
    for (name, target, seeds) in TARGETS {
        let seeds = seeds();
        assert!(seeds.iter().all(|seed| target(&seed.concat())), "{name} refuses a valid input");
        let (mut rng, deadline) = (rng(), Instant::now() + Duration::from_secs(seconds));
        let (mut rounds, mut accepted) = (0, 0);
        while rounds < MIN_ROUNDS || Instant::now() < deadline {
            let mut fields = seeds.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..=3) {
                mutate(&mut fields, seeds.choose(&mut rng).unwrap(), &mut rng);
            }
            let input = fields.concat();
            let verdict = panic::catch_unwind(|| target(&input));
            let verdict =
                verdict.unwrap_or_else(|_| panic!("{name}, round {rounds}: {input:02x?}"));
            (rounds, accepted) = (rounds + 1, accepted + u32::from(verdict));
        }
        println!("{name}: {rounds} inputs, {accepted} accepted");
    }
}

#[test]
fn the_slices_that_are_mutated_have_every_kind_of_message() {
    let messages =
        [WORLD.said(1, VICTIM.0), WORLD.said(2, VICTIM.0), GROWN.said(1, ADDED.0)].concat();
    let kinds = BTreeSet::from_iter(messages.iter().map(|message| encode(message)[0]));
    let is_kind = |&tag: &u8| {
        // A request begins with its version, which follows a draw's ticket.
        let bytes = [&[tag][..], &[0; 8], &[1], &[0; 256]].concat();
        (0..bytes.len()).any(|length| decode::<Message>(&bytes[..length]).is_ok())
    };
    assert_eq!(kinds, (0..32).filter(is_kind).collect(), "{messages:?}");
}

/// Makes one change. `donor` is a valid input, from which fields may be borrowed.
fn mutate(fields: &mut Fields, donor: &Fields, rng: &mut impl Rng) {
    if fields.is_empty() {
        return;
    }
    let at = rng.random_range(0..fields.len());
    let run = at..fields.len().min(at + rng.random_range(1..=8));
    let (field, edge) = (&mut fields[at], *EDGES.choose(rng).unwrap());
    match rng.random_range(0..10) {
        0 => *field = edge.to_le_bytes().into_iter().cycle().take(field.len()).collect(),
        1 if field.iter().all(u8::is_ascii_digit) => *field = edge.to_string().into_bytes(),
        1 | 2 => nudge(field, if rng.random() { 1 } else { -1 }),
        3 => {
            let byte = rng.random_range(0..field.len());
            field[byte] ^= 1 << rng.random_range(0..8);
        }
        4..=6 => {
            let alike = Vec::from_iter(donor.iter().filter(|other| other.len() == field.len()));
            if let Some(other) = alike.choose(rng) {
                field.clone_from(other);
            }
        }
        7 => {
            fields.drain(run);
            recount(&mut fields[..at], -1, rng);
        }
        8 => {
            fields.splice(at..at, fields[run].to_vec());
            recount(&mut fields[..at], 1, rng);
        }
        _ => drop(fields.splice(at.., donor[rng.random_range(0..=donor.len())..].to_vec())),
    }
}

/// Adjusts one of the nearest fields that could be the length of a list that has grown or shrunk.
fn recount(before: &mut [Vec<u8>], by: i8, rng: &mut impl Rng) {
    let mut lengths = before.iter_mut().rev().filter(|field| matches!(field[..], [_, 0, 0, 0]));
    if let Some(length) = lengths.nth(rng.random_range(0..3)) {
        nudge(length, by);
    }
}

fn nudge(field: &mut [u8], by: i8) {
    field[0] = field[0].wrapping_add_signed(by);
}

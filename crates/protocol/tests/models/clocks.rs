//! The steady clock and the booked date, under any dates at all, across the switch to format 3.
//!
//! Each block has any date from 0 to [`LAST_DATE`]. The first block makes a reservation, and any later one may be the
//! first of format 3. Three leaders' witness is left out, since `lapses.rs` has it.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const LAST_DATE: u8 = 24;
const BLOCKS: u8 = 7;
const SECOND: u8 = 2;
const LONGEST_STEP: u8 = 2;
const LEAP: u8 = 6;
const CATCH_UP: u8 = 2;
const RESERVED_FOR: u8 = 5;

const FINAL: &str = "a period that is over gets no further entry";
const BOUNDED: &str = "one block ends no more periods than a leap has";
const TRUE: &str = "a block is booked at its own date, unless the date has jumped";
const NOT_EARLY: &str = "a reservation outlasts any few blocks of format 3";
const NOT_LATE: &str = "a reservation ends when an even date says so";

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    BookedStepsBack,
    SecondRoundsDown,
    LeapIsBelieved,
    EveryStepIsDoubted,
    StepCountsWhole,
    SteadyStartsAtZero,
}

struct Clocks(Option<Flaw>);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    height: u8,
    has_format_3: bool,
    date: u8,
    booked: u8,
    parent_booked: u8,
    steady: u8,
    /// The reservation's deadline, until it ends.
    deadline: Option<u8>,
    /// The most time that can be proved to have passed since it was made.
    credited: u8,
    /// Whether any step was back, or longer than the steady clock counts.
    was_uneven: bool,
    /// Whether any was back, or a leap.
    has_jumped: bool,
}

impl Clocks {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn booked(&self, parent: u8, date: u8, step: u8) -> u8 {
        let believed = if self.has(Flaw::EveryStepIsDoubted) { CATCH_UP * step } else { LEAP };
        let second = match date.checked_sub(parent) {
            None if self.has(Flaw::BookedStepsBack) => date / SECOND,
            None if self.has(Flaw::SecondRoundsDown) => parent / SECOND,
            None => parent.div_ceil(SECOND),
            Some(lag) if lag <= believed || self.has(Flaw::LeapIsBelieved) => date / SECOND,
            Some(_) => (parent + CATCH_UP * step) / SECOND,
        };
        date.clamp(second * SECOND, second * SECOND + SECOND - 1)
    }
}

impl Model for Clocks {
    type State = State;
    /// A block's date, and whether it is of format 3.
    type Action = (u8, bool);

    fn init_states(&self) -> Vec<State> {
        let (steady, deadline) = (9, Some(9 + RESERVED_FOR));
        let first = |date| State { date, booked: date, steady, deadline, ..State::default() };
        (0..=LAST_DATE).map(first).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for date in (0..=LAST_DATE).filter(|_| state.height < BLOCKS) {
            actions.extend([(date, true), (date, state.has_format_3)]);
        }
    }

    fn next_state(&self, old: &State, (date, has_format_3): Self::Action) -> Option<State> {
        let forward = date.saturating_sub(old.date);
        let counted = if has_format_3 { forward.min(LONGEST_STEP) } else { forward };
        let step = if self.has(Flaw::StepCountsWhole) { forward } else { counted };
        let is_switch = has_format_3 && !old.has_format_3;
        let before = if is_switch && self.has(Flaw::SteadyStartsAtZero) { 0 } else { old.steady };
        // Once the reservation has ended, nothing reads these two.
        let [steady, credited] =
            [before + step, old.credited + counted].map(|it| it.min(9 + RESERVED_FOR));
        Some(State {
            height: old.height + 1,
            has_format_3,
            date,
            booked: if has_format_3 { self.booked(old.booked, date, step) } else { date },
            parent_booked: old.booked,
            steady,
            deadline: old.deadline.filter(|&it| steady < it),
            credited,
            was_uneven: old.was_uneven || date < old.date || forward > LONGEST_STEP,
            has_jumped: old.has_jumped || date < old.date || forward > LEAP,
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FINAL, |_, it: &State| {
                !it.has_format_3 || it.booked >= it.parent_booked
            }),
            Property::always(BOUNDED, |_, it: &State| {
                !it.has_format_3 || it.booked <= it.parent_booked + LEAP
            }),
            Property::always(TRUE, |_, it: &State| it.has_jumped || it.booked == it.date),
            Property::always(NOT_EARLY, |_, it: &State| {
                it.deadline.is_some() || it.credited >= RESERVED_FOR
            }),
            Property::always(NOT_LATE, |_, it: &State| {
                it.was_uneven || it.deadline.is_none() || it.credited < RESERVED_FOR
            }),
            Property::sometimes("the booked date catches up with a leap", |_, it: &State| {
                it.has_format_3 && it.has_jumped && it.booked == LAST_DATE
            }),
            Property::sometimes("a reservation ends in format 3", |_, it: &State| {
                it.has_format_3 && !it.was_uneven && it.deadline.is_none()
            }),
        ]
    }
}

#[test]
fn no_date_reopens_a_period_or_ends_a_reservation_early() {
    assert_sound(Clocks(None));
}

#[test]
fn each_broken_rule_for_clocks_does_harm() {
    assert_breaks(Clocks(Some(Flaw::BookedStepsBack)), FINAL);
    assert_breaks(Clocks(Some(Flaw::SecondRoundsDown)), FINAL);
    assert_breaks(Clocks(Some(Flaw::LeapIsBelieved)), BOUNDED);
    assert_breaks(Clocks(Some(Flaw::EveryStepIsDoubted)), TRUE);
    assert_breaks(Clocks(Some(Flaw::StepCountsWhole)), NOT_EARLY);
    assert_breaks(Clocks(Some(Flaw::SteadyStartsAtZero)), NOT_LATE);
}

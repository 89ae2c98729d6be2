//! Once-keys: home's rule, payrolls that rival runs pay under one name, and single payments that are sent again.
//!
//! A request may reach home at any later time, or never. A holder may commit or abort. No clock is trusted: any
//! decided record may be dropped at any time. Home's date and its limits only void more requests, which is like losing them.

use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const PAID_ONCE: &str = "no line is paid twice";
const ONE_FILE: &str = "the paid lines all fit one file";
const REMEMBERED: &str =
    "a key pays again only for a request with a later `until` than any that heard of the payment";

const KEYS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    IgnoresUnder,
    ListsOnce,
    /// A run takes an undecided line for an unpaid one, when it compares its file.
    OverlooksUndecided,
    HasNoFloor,
    /// A void request does not prolong the record that it meets.
    NeverProlongs,
    /// A void request does not take its free key.
    LeavesNoAlias,
    ReplacesUndecided,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    Undecided,
    Committed,
    Aborted,
    Alias,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    holder: u8,
    pub fate: Fate,
    pub kept_until: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub id: u8,
    pub key: u8,
    pub also: Option<u8>,
    pub until: u8,
    pub after: Option<u8>,
    pub under: Option<u8>,
}

impl Request {
    fn keys(self) -> impl Iterator<Item = usize> + Clone {
        [self.key].into_iter().chain(self.also).map(usize::from)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Home {
    pub records: [Option<Record>; KEYS],
    floor: u8,
}

impl Home {
    /// Returns the holder that the request's decision names, which may be itself.
    pub fn admit(&mut self, request: Request, fate: Fate, flaw: Option<Flaw>) -> Option<u8> {
        let is_under = request.under.is_none_or(|it| self.holder(0) == Some(it));
        if (request.until <= self.floor && flaw != Some(Flaw::HasNoFloor))
            || (!is_under && flaw != Some(Flaw::IgnoresUnder))
        {
            return None;
        }
        let yields = |it: &Record| {
            let is_over = it.fate == Fate::Aborted
                || (it.fate == Fate::Undecided && flaw == Some(Flaw::ReplacesUndecided));
            is_over && request.after == Some(it.holder)
        };
        let held = request.keys().filter_map(|key| self.records[key]).find(|it| !yields(it));
        for key in request.keys() {
            let old = self.records[key];
            let kept_until = request.until.max(old.map_or(0, |it| it.kept_until));
            self.records[key] = match (held, old) {
                (None, _) => Some(Record { holder: request.id, fate, kept_until }),
                (Some(_), Some(_)) if flaw == Some(Flaw::NeverProlongs) => old,
                (Some(_), Some(old)) => Some(Record { kept_until, ..old }),
                (Some(_), None) if flaw == Some(Flaw::LeavesNoAlias) => None,
                (Some(held), None) => Some(Record { fate: Fate::Alias, kept_until, ..held }),
            };
        }
        Some(held.map_or(request.id, |it| it.holder))
    }

    fn holder(&self, key: usize) -> Option<u8> {
        self.records[key].map(|it| it.holder)
    }

    fn fate(&self, key: usize) -> Option<Fate> {
        self.records[key].map(|it| it.fate)
    }

    pub fn sweep(&mut self, key: usize) -> Option<()> {
        let dropped = self.records[key].take_if(|it| it.fate != Fate::Undecided)?;
        self.floor = self.floor.max(dropped.kept_until);
        Some(())
    }
}

/// Key 0 is the opening's. Every file has line 1, and spells one more debt in its own way.
fn lines(file: u8) -> [usize; 2] {
    [1, 2 + usize::from(file)]
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    file: u8,
    /// It has `--correction` and `--retry-declined`.
    insists: bool,
    step: Step,
    /// Its requests that have not reached home, by key. The run's number is the id of each.
    sent: [Option<Request>; KEYS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Lists,
    Opens,
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Name {
    home: Home,
    runs: [Run; 3],
    paid: [u8; KEYS],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Step(usize),
    Arrive(usize, usize),
    Decide(usize, Fate),
    Sweep(usize),
}

struct Payrolls(Option<Flaw>);

impl Payrolls {
    fn step(&self, Name { home, runs, .. }: &mut Name, number: usize) -> Option<()> {
        let opened_file = home.holder(0).map(|it| runs[usize::from(it)].file);
        let run = &mut runs[number];
        let is_taken = |&key: &usize| match home.fate(key) {
            Some(Fate::Undecided) => self.0 != Some(Flaw::OverlooksUndecided),
            fate => fate == Some(Fate::Committed),
        };
        let fits = (1..KEYS).filter(is_taken).all(|key| lines(run.file).contains(&key));
        let request = |key: usize, under| {
            let after = home.holder(key);
            Some(Request { id: number as u8, key: key as u8, also: None, until: 1, after, under })
        };
        match std::mem::replace(&mut run.step, Step::Ended) {
            Step::Lists if fits && (run.insists || opened_file.is_none_or(|it| it == run.file)) => {
                (run.step, run.sent[0]) = (Step::Opens, request(0, None));
            }
            Step::Opens if run.sent[0].is_some() => return None,
            // The opening may be that of another run of the same file.
            Step::Opens
                if opened_file == Some(run.file) && (fits || self.0 == Some(Flaw::ListsOnce)) =>
            {
                for key in lines(run.file) {
                    if home.fate(key).is_none_or(|it| it == Fate::Aborted && run.insists) {
                        run.sent[key] = request(key, home.holder(0));
                    }
                }
            }
            _ => {}
        }
        Some(())
    }
}

impl Model for Payrolls {
    type State = Name;
    type Action = Event;

    /// The files are alike but for their names, so these are all the casts of three runs.
    fn init_states(&self) -> Vec<Name> {
        let casts = [[0, 0, 0], [0, 0, 1], [0, 1, 2]].into_iter().flat_map(|files| {
            let insisting = [[0, 0, 0], [1, 0, 0], [1, 1, 0], [1, 1, 1], [0, 0, 1], [1, 0, 1]];
            let distinct = if files == [0, 0, 1] { 6 } else { 4 };
            insisting.into_iter().take(distinct).map(move |insists| (files, insists))
        });
        let name = |(files, insists): ([u8; 3], [u8; 3])| {
            let run = |at: usize| Run {
                file: files[at],
                insists: insists[at] == 1,
                step: Step::Lists,
                sent: [None; KEYS],
            };
            Name { home: Home::default(), runs: [0, 1, 2].map(run), paid: [0; KEYS] }
        };
        casts.map(name).collect()
    }

    fn actions(&self, name: &Name, events: &mut Vec<Event>) {
        for (number, run) in name.runs.iter().enumerate() {
            events.extend((run.step != Step::Ended).then_some(Event::Step(number)));
            let sent = (0..KEYS).filter(|&key| run.sent[key].is_some());
            events.extend(sent.map(|key| Event::Arrive(number, key)));
        }
        for key in 0..KEYS {
            match name.home.fate(key) {
                Some(Fate::Undecided) => {
                    events
                        .extend([Fate::Committed, Fate::Aborted].map(|it| Event::Decide(key, it)));
                }
                Some(_) => events.push(Event::Sweep(key)),
                None => {}
            }
        }
    }

    fn next_state(&self, name: &Name, event: Event) -> Option<Name> {
        let mut next = name.clone();
        match event {
            Event::Step(number) => self.step(&mut next, number)?,
            Event::Arrive(number, key) => {
                // An opening is a cancellation.
                let fate = if key == 0 { Fate::Aborted } else { Fate::Undecided };
                next.home.admit(next.runs[number].sent[key].take()?, fate, self.0);
            }
            Event::Decide(key, fate) => {
                next.home.records[key].as_mut()?.fate = fate;
                next.paid[key] += u8::from(fate == Fate::Committed);
            }
            Event::Sweep(key) => next.home.sweep(key)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_ONCE, |_, name: &Name| name.paid.iter().all(|&it| it <= 1)),
            Property::always(ONE_FILE, |_, name: &Name| {
                name.paid[2..].iter().filter(|&&it| it > 0).count() <= 1
            }),
            Property::sometimes("a correction pays what was declined", |_, name: &Name| {
                name.home.fate(2) == Some(Fate::Aborted) && name.paid == [0, 1, 0, 1, 0]
            }),
            Property::sometimes("two runs share one file", |_, name: &Name| {
                name.paid[1..3] == [1, 1]
                    && name.home.holder(1).zip(name.home.holder(2)) == Some((0, 1))
            }),
        ]
    }
}

/// One payment's attempts, in the order in which they reached home. Each chose its own `until`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Attempts {
    home: Home,
    /// Each with the holder that its decision named, and what has become of it if that is itself.
    all: Vec<(Request, u8, Option<Fate>)>,
}

impl Attempts {
    fn has_committed(&self, id: u8) -> bool {
        self.all[usize::from(id)].2 == Some(Fate::Committed)
    }

    /// Each earlier attempt that heard of a commit, with each later one that had one of its keys and committed too.
    fn repeats(&self) -> impl Iterator<Item = (Request, Request)> {
        let told = self.all.iter().filter(|it| self.has_committed(it.1));
        told.flat_map(|&(earlier, ..)| {
            let later = self.all[usize::from(earlier.id) + 1..].iter().map(|it| it.0);
            let shares_key = move |it: &Request| it.keys().any(|a| earlier.keys().any(|b| a == b));
            later
                .filter(shares_key)
                .filter(|it| self.has_committed(it.id))
                .map(move |it| (earlier, it))
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Arrive(Request),
    Decide(u8, Fate),
    Sweep(usize),
}

/// An idempotency key is tried again `after` any attempt. An ISO 20022 transaction never is, and has up to two keys.
struct Payments {
    has_two_keys: bool,
    flaw: Option<Flaw>,
}

impl Model for Payments {
    type State = Attempts;
    type Action = Move;

    fn init_states(&self) -> Vec<Attempts> {
        vec![Attempts::default()]
    }

    fn actions(&self, state: &Attempts, moves: &mut Vec<Move>) {
        let id = state.all.len() as u8;
        for until in (1..=3).filter(|_| id < 4) {
            let plain = Request { id, key: 0, also: None, until, after: None, under: None };
            moves.push(Move::Arrive(plain));
            if self.has_two_keys {
                let shapes = [(1, None), (0, Some(2)), (1, Some(2))];
                moves
                    .extend(shapes.map(|(key, also)| Move::Arrive(Request { key, also, ..plain })));
            } else {
                moves.extend((0..id).map(|it| Move::Arrive(Request { after: Some(it), ..plain })));
            }
        }
        for (request, ..) in state.all.iter().filter(|it| it.2 == Some(Fate::Undecided)) {
            moves.extend([Fate::Committed, Fate::Aborted].map(|it| Move::Decide(request.id, it)));
        }
        moves.extend((0..KEYS).filter(|&key| state.home.fate(key).is_some()).map(Move::Sweep));
    }

    fn next_state(&self, state: &Attempts, step: Move) -> Option<Attempts> {
        let mut next = state.clone();
        match step {
            Move::Arrive(request) => {
                // One that is too old changes nothing.
                let holder = next.home.admit(request, Fate::Undecided, self.flaw)?;
                next.all.push((request, holder, (holder == request.id).then_some(Fate::Undecided)));
            }
            Move::Decide(id, fate) => {
                next.all[usize::from(id)].2 = Some(fate);
                let records = next.home.records.iter_mut().flatten();
                records
                    .filter(|it| it.holder == id && it.fate == Fate::Undecided)
                    .for_each(|it| it.fate = fate);
            }
            Move::Sweep(key) => next.home.sweep(key)?,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(REMEMBERED, |_, state: &Attempts| {
                state.repeats().all(|(earlier, later)| later.until > earlier.until)
            }),
            Property::sometimes("a forgotten key pays again", |_, state: &Attempts| {
                state.repeats().next().is_some()
            }),
            Property::sometimes("an attempt hears of another's commit", |_, state: &Attempts| {
                state.all.iter().any(|it| it.2.is_none() && state.has_committed(it.1))
            }),
        ]
    }
}

#[test]
fn rival_runs_pay_each_line_once_and_only_the_lines_of_one_file() {
    assert_sound(Payrolls(None));
}

#[test]
fn a_payroll_needs_under_its_second_list_its_undecided_lines_and_the_floor() {
    for flaw in [Flaw::IgnoresUnder, Flaw::ListsOnce, Flaw::OverlooksUndecided] {
        assert_breaks(Payrolls(Some(flaw)), ONE_FILE);
    }
    assert_breaks(Payrolls(Some(Flaw::HasNoFloor)), PAID_ONCE);
}

#[test]
fn a_payment_is_remembered_until_the_latest_date_that_any_attempt_asked_for() {
    assert_sound(Payments { has_two_keys: false, flaw: None });
    assert_sound(Payments { has_two_keys: true, flaw: None });
}

#[test]
fn a_payment_needs_the_floor_prolonging_aliases_and_a_decided_holder() {
    for flaw in [Flaw::HasNoFloor, Flaw::NeverProlongs, Flaw::ReplacesUndecided] {
        assert_breaks(Payments { has_two_keys: false, flaw: Some(flaw) }, REMEMBERED);
    }
    assert_breaks(Payments { has_two_keys: true, flaw: Some(Flaw::LeavesNoAlias) }, REMEMBERED);
}

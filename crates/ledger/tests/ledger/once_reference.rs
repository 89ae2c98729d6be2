//! Random requests with once-keys, under dates that leap and step back, against a plain map that follows the documented rule.
//!
//! The reference does not say when a record is dropped. It sees which have gone, and checks that each was due.

use std::collections::BTreeMap;

use proptest::{collection::vec, prelude::*};
use tallyport_protocol::{
    Change, Once, OnceKey, OnceName, OnceState, OnceTable, Outcome, Request, RequestId, Void,
};

use crate::{
    amendments::chartered,
    harness::{START_MS, World, action},
    once_keys::{HOME, OWN},
};

const LIMIT: usize = 6;
const TABLE: OnceTable = OnceTable::Payments;

/// They commit at once, abort at once, commit after a vote, and abort after one.
const BODIES: [&str; 4] =
    ["0:0=1 -> 0:1=1", "0:0=999 -> 0:1=999", "0:2=1 1:0=1 -> 2:0=2", "0:2=1 1:0=999 -> 2:0=1000"];

#[derive(Clone, Debug)]
enum Step {
    Send {
        body: usize,
        names: [u8; 2],
        line: u64,
        until_s: u64,
        after: u8,
        under: u8,
    },
    /// Moves the date by so many seconds.
    Move(i64),
    Settle,
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let send = (0..BODIES.len(), [0..4_u8, 0..8_u8], 0..2_u64, 1..12_u64, 0..4_u8, 0..8_u8);
    prop_oneof![
        8 => send.prop_map(|(body, names, line, until, after, under)| {
            Step::Send { body, names, line, until_s: 10 * until, after, under }
        }),
        5 => (1..9_i64).prop_map(Step::Move),
        1 => (-60..60_i64).prop_map(Step::Move),
        1 => Just(Step::Settle),
        1 => Just(Step::Restart),
    ]
}

#[derive(Clone, Copy)]
struct Held {
    holder: RequestId,
    is_alias: bool,
    until_ms: u64,
}

#[derive(Default)]
struct Reference {
    keys: BTreeMap<OnceKey, Held>,
    floor_ms: u64,
    /// What has become of each holder, as far as the blocks have been followed.
    states: BTreeMap<RequestId, OnceState>,
    /// For each key, the `until` of the last request that committed with it.
    paid_until_ms: BTreeMap<OnceKey, u64>,
    followed_blocks: usize,
}

impl Reference {
    fn admit(&mut self, id: RequestId, once: &Once, date_ms: u64) -> Result<(), Void> {
        if once.until_ms <= date_ms || once.until_ms <= self.floor_ms {
            return Err(Void::TooOld);
        }
        let opening = self.keys.get(&once.name.line(0)).filter(|it| !it.is_alias);
        if once.under.is_some() && once.under != opening.map(|it| it.holder) {
            return Err(Void::Superseded);
        }
        let (met, free): (Vec<_>, Vec<_>) = once.keys().partition(|it| self.keys.contains_key(it));
        if self.keys.len() + free.len() > LIMIT {
            return Err(Void::Full);
        }
        let obstacle = met.iter().map(|key| self.keys[key]).find(|it| {
            let is_aborted = matches!(self.states[&it.holder], OnceState::Aborted(_));
            it.is_alias || !is_aborted || once.after != Some(it.holder)
        });
        let holder = obstacle.map_or(id, |it| it.holder);
        for key in once.keys() {
            let held = self.keys.entry(key).or_insert(Held { holder, is_alias: true, until_ms: 0 });
            held.until_ms = held.until_ms.max(once.until_ms);
            if obstacle.is_none() {
                (held.holder, held.is_alias) = (id, false);
            }
        }
        if obstacle.is_some() { Err(Void::Held { holder }) } else { Ok(()) }
    }

    /// Follows home's new blocks. Only the last may have `sent`, which comes after all else that it decides.
    fn follow(&mut self, world: &World, sent: Option<&Request>) {
        let blocks = &world.history[0][self.followed_blocks..];
        self.followed_blocks += blocks.len();
        let decided = blocks.iter().flat_map(|it| &it.requests).map(|it| &it.request);
        for request in decided.filter(|&it| Some(it) != sent).chain(sent) {
            let (id, once) = (request.key.id, request.once.as_deref().unwrap());
            let outcome = world.outcome(request.key);
            if Some(request) == sent {
                let void = if let Some(Outcome::Void(void)) = outcome { Err(void) } else { Ok(()) };
                assert_eq!(self.admit(id, once, world.tip(HOME).header.time_ms), void);
            }
            if let Some(state) = outcome.map_or(Some(OnceState::Undecided), OnceState::of) {
                self.states.insert(id, state);
            }
            for key in once.keys().filter(|_| outcome == Some(Outcome::Committed)) {
                let before = self.paid_until_ms.insert(key, once.until_ms);
                assert!(before < Some(once.until_ms), "a key has paid twice within one `until`");
            }
        }
        let records = BTreeMap::from_iter(world.ledgers[0].once_records(OWN, TABLE));
        for (_, gone) in self.keys.extract_if(.., |key, _| !records.contains_key(key)) {
            assert!(gone.until_ms <= world.tip(HOME).header.time_ms, "a live key has gone");
            assert!(gone.is_alias || self.states[&gone.holder] != OnceState::Undecided);
            self.floor_ms = self.floor_ms.max(gone.until_ms);
        }
        let state =
            |it: &Held| if it.is_alias { OnceState::Alias } else { self.states[&it.holder] };
        assert_eq!(
            Vec::from_iter(records.iter().map(|(key, it)| (
                key,
                it.holder,
                it.state,
                it.kept_until_ms
            ))),
            Vec::from_iter(self.keys.iter().map(|(key, it)| (
                key,
                it.holder,
                state(it),
                it.until_ms
            ))),
        );
        assert_eq!(world.ledgers[0].once_summary(OWN, TABLE).unwrap().floor_ms, self.floor_ms);
    }

    /// None, the key's holder, or some other request.
    fn choose(&self, key: OnceKey, choice: u8) -> Option<RequestId> {
        match choice {
            0 | 1 => self.keys.get(&key).map(|it| it.holder),
            2 => self.states.keys().next().copied(),
            _ => None,
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn home_follows_the_rule_and_pays_no_key_twice(steps in vec(step(), 0..90)) {
        let (mut world, mut reference) = (chartered(), Reference::default());
        world.amend(&[0, 1, 2], Change::KeyLimit { cooperative: OWN, table: TABLE, keys: LIMIT as u64 });
        for step in steps {
            let mut sent = None;
            match step {
                Step::Send { body, names: [first, second], line, until_s, after, under } => {
                    let name = OnceName([first; 16]);
                    let once = Once {
                        line,
                        also: (second < 4 && second != first).then_some(OnceName([second; 16])),
                        after: reference.choose(name.line(line), after),
                        under: reference.choose(name.line(0), under),
                        ..Once::new(TABLE, name, 0, START_MS + 1_000 * until_s)
                    };
                    let request = world.request(action(BODIES[body])).with_once(once);
                    world.submit(&[world.sign(request.clone())]);
                    // One that found no room in a stream has not been looked at.
                    sent = Some(request).filter(|it| !world.ledgers[0].settled().is_unused(it.key));
                }
                Step::Move(seconds) => {
                    world.now_ms = world.now_ms.strict_add_signed(1_000 * seconds);
                    world.block(HOME, &[], &[]);
                }
                Step::Settle => _ = world.play("settle"),
                Step::Restart => world.restart(HOME),
            }
            reference.follow(&world, sent.as_ref());
        }
        world.aftermath();
        reference.follow(&world, None);
    }
}

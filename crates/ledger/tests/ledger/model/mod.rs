//! A model check of the real state machine, over every interleaving of a few requests.
//!
//! In any state, any shard may make a block that
//!
//! - takes any request whose home it is, again or for the first time;
//! - takes any run of batches that another shard has ever sent it, whether stale, overlapping or
//!   beyond a gap, with (on two shards) any acknowledgement that the other has ever given;
//! - takes any request that debits it as a preview, if the scenario has previews; or
//! - jumps past the vote deadline, once for each shard.
//!
//! Nothing else would verify, so certificates are left out. Blocks with more inputs than these
//! are left to the random schedules in `reference.rs`. `--nocapture` shows the counts.

mod pledges;
mod reservations;
mod returns;
mod shards;
mod standing_votes;

use std::sync::{Arc, Mutex};

use stateright::{Checker, HasDiscoveries, Model, Property};
use tallyport_ledger::audit::reconcile;
use tallyport_protocol::{Manifest, Network, Outcome, Reason, Request, RequestKey, ShardId};

use self::shards::{FIRST_DEADLINE_MS, Head, Shard, Shards, Step};
use crate::harness::{action, action_among, manifest, request};

type State = Vec<Arc<Shard>>;

struct Scenario {
    network: Arc<Network>,
    /// Each request's id, and the shards that it involves, home first.
    requests: Vec<(RequestKey, Vec<ShardId>)>,
    /// How many of the requests are decided and drained, in order, before the search begins.
    prelude: usize,
    /// Each request that may be previewed, and where.
    previews: Vec<(ShardId, usize)>,
    shards: Mutex<Shards>,
    /// Outcomes that some interleaving must reach, or the check would prove little.
    witnesses: Vec<Property<Self>>,
}

impl Model for Scenario {
    type State = State;
    type Action = (ShardId, Step);

    fn init_states(&self) -> Vec<State> {
        let genesis = |shard| self.shards.lock().unwrap().genesis(shard);
        let play = |state: State, number: usize| {
            let submit = (self.requests[number].1[0], Step::Submit(number));
            self.drained(&self.next_state(&state, submit).unwrap())
        };
        vec![(0..self.prelude).fold(self.network.shards().map(genesis).collect(), play)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let homes = self.requests.iter().map(|(_, shards)| shards[0]);
        for (number, home) in homes.enumerate() {
            actions.extend([(home, Step::Submit(number)), (home, Step::Replay(number))]);
        }
        let punctual = state.iter().filter(|shard| shard.ledger.header().time_ms == 0);
        actions.extend(punctual.map(|shard| (shard.id(), Step::Timeout)));
        actions.extend(self.previews.iter().map(|&(shard, it)| (shard, Step::Preview(it))));
        for (source, receiver) in self.routes() {
            let steps = match self.previews[..] {
                [] => Self::any_deliveries(state, source, receiver),
                _ => self.latest_deliveries(state, source, receiver),
            };
            actions.extend(steps.into_iter().map(|step| (receiver, step)));
        }
    }

    fn next_state(&self, state: &State, (shard, step): Self::Action) -> Option<State> {
        let after = self.shards.lock().unwrap().after(state, shard, step);
        (after != state[shard.index()]).then(|| {
            let mut next = state.clone();
            next[shard.index()] = after;
            next
        })
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("money is conserved and every hold is backed", Self::is_conserved),
            Property::always("an id has one outcome, which is home's", Self::has_one_outcome),
            Property::always("only recorded commits move money", |_, state: &State| {
                state.iter().all(|shard| shard.matches_commits)
            }),
            Property::always("it drains to everything decided and nothing held", Self::drains),
            Property::always("an attempt that has lapsed never starts", Self::keeps_lapses),
        ];
        properties.extend(self.witnesses.iter().cloned());
        properties
    }
}

impl Scenario {
    /// Every run of batches with every acknowledgement, even pairs that no one header has.
    fn any_deliveries(state: &State, source: ShardId, receiver: ShardId) -> Vec<Step> {
        let (sent, received) = progress(state, source, receiver);
        // On three shards, acknowledgements are left to the drain. All they do is make room in
        // a stream, which the scenarios on two shards cover, and they multiply the states.
        let newest = if state.len() > 2 { 0 } else { received };
        let under = |head| {
            runs(sent).map(move |(first, end)| Step::Deliver {
                source,
                first,
                end,
                head,
                submit: None,
            })
        };
        (0..=newest).flat_map(|acknowledged| under((sent, acknowledged))).collect()
    }

    /// Every run of batches, alone or beside a request. Pledges do not go by acknowledgements.
    fn latest_deliveries(&self, state: &State, source: ShardId, receiver: ShardId) -> Vec<Step> {
        let head = (progress(state, source, receiver).0, 0);
        let own = (0..self.requests.len()).filter(|&n| self.requests[n].1[0] == receiver);
        let beside = |submit| {
            runs(head.0).map(move |(first, end)| Step::Deliver { source, first, end, head, submit })
        };
        own.map(Some).chain([None]).flat_map(beside).collect()
    }

    fn is_conserved(&self, state: &State) -> bool {
        let positions = state.iter().map(|shard| shard.position.clone());
        let positions = positions.collect::<Result<Vec<_>, _>>();
        positions.and_then(|positions| reconcile(&self.network, &positions)).is_ok()
    }

    fn has_one_outcome(&self, state: &State) -> bool {
        state.iter().all(|shard| {
            shard.decided.iter().all(|decision| {
                let (key, shards) = &self.requests[decision.0];
                let of_key = shard.decided.iter().filter(|other| self.requests[other.0].0 == *key);
                of_key.count() == 1 && state[shards[0].index()].decided.contains(decision)
            })
        })
    }

    /// Whether each id that a replica would sign a lapse of is still unused after its old attempt.
    fn keeps_lapses(&self, state: &State) -> bool {
        self.requests.iter().enumerate().all(|(number, (key, shards))| {
            let has_lapsed = |home: &Shard| {
                let settled = home.ledger.settled();
                settled.has_passed(FIRST_DEADLINE_MS) && settled.is_unused(*key)
            };
            !has_lapsed(&state[shards[0].index()])
                || has_lapsed(&self.shards.lock().unwrap().after(
                    state,
                    shards[0],
                    Step::Replay(number),
                ))
        })
    }

    /// Delivers everything, with no further request and no help from a timeout.
    fn drained(&self, state: &State) -> State {
        let (mut state, mut shards) = (state.clone(), self.shards.lock().unwrap());
        // A prepare, its vote, the decision, and the decision's acknowledgement.
        // Standing votes add the end of one handshake, and the whole of the next.
        let rounds = if self.network.rules().standing_vote_ms > 0 { 8 } else { 4 };
        for (source, receiver) in (0..rounds).flat_map(|_| self.routes()) {
            let head = progress(&state, source, receiver);
            let step = Step::Deliver { source, first: 0, end: head.0, head, submit: None };
            state[receiver.index()] = shards.after(&state, receiver, step);
        }
        state
    }

    fn drains(&self, state: &State) -> bool {
        let state = self.drained(state);
        let is_everywhere = |commit: &(usize, Outcome)| {
            self.requests[commit.0].1.iter().all(|s| state[s.index()].decided.contains(commit))
        };
        state.iter().all(|shard| {
            shard.has_answered
                && shard.ledger.settled().voted().next().is_none()
                && shard.position.as_ref().is_ok_and(|p| (p.held, p.undecided) == (p.reserved, 0))
                && self.network.shards().all(|other| shard.ledger.unacknowledged(other).is_empty())
                && shard.decided.iter().filter(|d| d.1 == Outcome::Committed).all(is_everywhere)
        })
    }

    fn routes(&self) -> impl Iterator<Item = (ShardId, ShardId)> {
        let all = self.network.shards();
        all.clone().flat_map(move |a| all.clone().filter(move |&b| a != b).map(move |b| (a, b)))
    }
}

/// Every run among so many batches, and the empty one.
fn runs(sent: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..=sent).flat_map(|end| (0..end).map(move |first| (first, end))).chain([(sent, sent)])
}

/// The latest head of the stream from `source` to `receiver`.
fn progress(state: &State, source: ShardId, receiver: ShardId) -> Head {
    let source = &state[source.index()];
    (source.sent[receiver.index()].len(), source.ledger.settled().received(receiver))
}

/// Checks every interleaving of these requests, each given with the serial number of its id.
fn check(
    shards: u16,
    edit: fn(&mut Manifest),
    requests: &[(u64, &str)],
    witnesses: Vec<Property<Scenario>>,
) {
    explore(scenario(shards, edit, requests, witnesses));
}

/// The same with a preview of each request for each shard that it debits.
fn check_previewed(
    shards: u16,
    edit: fn(&mut Manifest),
    requests: &[(u64, &str)],
    witnesses: Vec<Property<Scenario>>,
) {
    explore(previewed(scenario(shards, edit, requests, witnesses), requests));
}

fn previewed(scenario: Scenario, requests: &[(u64, &str)]) -> Scenario {
    let previews = requests.iter().enumerate().flat_map(|(number, &(id, text))| {
        let debited = request(0, id, action(text)).co_paying_shards(&scenario.network);
        debited.into_iter().map(move |shard| (shard, number))
    });
    Scenario { previews: previews.collect(), ..scenario }
}

fn scenario(
    shards: u16,
    edit: fn(&mut Manifest),
    requests: &[(u64, &str)],
    witnesses: Vec<Property<Scenario>>,
) -> Scenario {
    let (mut manifest, keys) = manifest(shards);
    edit(&mut manifest);
    // Without standing votes the leases are no part of a state's identity, so none may lapse.
    if manifest.rules.standing_vote_ms == 0 {
        manifest.rules.silence_limit_ms = 4 * manifest.rules.vote_deadline_ms;
    }
    let network = Arc::new(Network::new(manifest).unwrap());
    // An answer names its reservation by that one's place among the requests.
    let requests = requests.iter().fold(Vec::<Request>::new(), |mut earlier, &(id, text)| {
        let action = action_among(text, |place| earlier[place.parse::<usize>().unwrap()].key);
        earlier.push(request(0, id, action));
        earlier
    });
    let involved = |request: &Request| {
        let (home, mut shards) = (request.check(&network).unwrap(), request.shards(&network));
        shards.sort_by_key(|&shard| shard != home);
        (request.key, shards)
    };
    let sign = |request: &Request| {
        request.clone().sign(&network, |payer| keys.cooperatives.get(payer.0 as usize)).unwrap()
    };
    let signed = requests.iter().map(sign).collect();
    Scenario {
        prelude: 0,
        previews: Vec::new(),
        requests: requests.iter().map(involved).collect(),
        shards: Mutex::new(Shards::new(network.clone(), signed)),
        network,
        witnesses,
    }
}

fn explore(scenario: Scenario) {
    let checker = scenario.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let (shard_states, blocks) = checker.model().shards.lock().unwrap().counts();
    let (states, depth) = (checker.unique_state_count(), checker.max_depth());
    println!("{states} states to depth {depth}, from {shard_states} shard states, {blocks} blocks");
    checker.assert_properties();
}

fn outcomes(state: &State) -> impl Iterator<Item = &(usize, Outcome)> {
    state.iter().flat_map(|shard| &shard.decided)
}

fn committed(state: &State, request: usize) -> bool {
    outcomes(state).any(|decision| *decision == (request, Outcome::Committed))
}

fn aborted(state: &State, request: usize, why: Reason) -> bool {
    let is_it = |outcome| matches!(outcome, Outcome::Aborted { reason, .. } if reason == why);
    outcomes(state).any(|&(number, outcome)| number == request && is_it(outcome))
}

#[test]
fn two_homes_compete_for_the_same_two_payers_across_three_shards() {
    let requests =
        [(1, "0:0=60 1:0=60 -> 2:0=120"), (2, "1:0=60 0:0=60 -> 2:0=120"), (3, "freeze 2:0")];
    let witnesses = vec![
        Property::sometimes("an attempt lapses", |it: &Scenario, s: &State| {
            let home = s[0].ledger.settled();
            home.has_passed(FIRST_DEADLINE_MS) && home.is_unused(it.requests[0].0)
        }),
        Property::sometimes("one wins and the other finds the money gone", |_, s| {
            committed(s, 0) && aborted(s, 1, Reason::InsufficientFunds)
        }),
        Property::sometimes("each is held off by the other", |_, s| {
            aborted(s, 0, Reason::FundsHeld) && aborted(s, 1, Reason::FundsHeld)
        }),
        Property::sometimes("one times out and the other wins", |_, s| {
            aborted(s, 0, Reason::ShardUnavailable) && committed(s, 1)
        }),
        Property::sometimes("the payee is frozen between the two", |_, s| {
            committed(s, 1) && aborted(s, 0, Reason::AccountFrozen)
        }),
    ];
    check(3, |_| (), &requests, witnesses);
}

#[test]
fn three_homes_each_need_the_next_ones_payer() {
    let requests = [
        (1, "0:0=60 1:0=60 -> 3:0=120"),
        (2, "1:0=60 2:0=60 -> 4:0=120"),
        (3, "2:0=60 0:0=60 -> 5:0=120"),
    ];
    let witnesses = vec![
        Property::sometimes("the ring closes", |_, s| {
            (0..3).all(|request| aborted(s, request, Reason::FundsHeld))
        }),
        Property::sometimes("one wins", |_, s| committed(s, 2)),
    ];
    check(3, |_| (), &requests, witnesses);
}

#[test]
fn a_freeze_and_a_close_race_the_transfers_that_touch_their_accounts() {
    let requests = [
        (1, "0:0=60 1:1=60 -> 1:0=120"),
        (2, "1:0=100 -> 0:0=100"),
        (3, "close 1:0"),
        (4, "freeze 1:1"),
    ];
    let witnesses = vec![
        Property::sometimes("the close wins", |_, s| aborted(s, 0, Reason::AccountClosed)),
        Property::sometimes("the close loses", |_, s| aborted(s, 2, Reason::AccountInUse)),
        Property::sometimes("the freeze wins", |_, s| aborted(s, 0, Reason::AccountFrozen)),
        Property::sometimes("all but the close commit", |_, s| {
            [0, 1, 3].into_iter().all(|request| committed(s, request))
        }),
    ];
    check(2, |_| (), &requests, witnesses);
}

#[test]
fn two_bodies_under_one_id_meet_streams_that_are_full_both_ways() {
    check_full_streams("0:0=10 -> 1:0=10");
}

#[test]
fn a_body_that_needs_no_stream_shares_its_id_with_one_that_does() {
    check_full_streams("0:0=50 -> 2:1=50");
}

fn check_full_streams(second_body: &str) {
    let requests = [
        (1, "0:0=60 1:0=60 -> 2:0=120"),
        (1, second_body),
        (2, "0:0=30 -> 1:1=30"),
        (3, "1:0=60 0:0=60 -> 3:0=120"),
    ];
    let witnesses = vec![
        Property::sometimes("the first body commits", |_, s| committed(s, 0)),
        Property::sometimes("the second body commits", |_, s| committed(s, 1)),
        Property::sometimes("a prepare fills each stream at once", |_, s: &State| {
            s.iter().all(|shard| {
                shard.position.as_ref().is_ok_and(|position| position.held > 0)
                    && shard.ledger.settled().voted().next().is_none()
            })
        }),
        Property::sometimes("a full stream leaves a transfer unstarted", |it: &Scenario, s| {
            s[0].ledger.settled().is_unused(it.requests[2].0)
                && it.next_state(s, (ShardId(0), Step::Submit(2))).is_none()
        }),
    ];
    check(2, |manifest| manifest.rules.stream_weight = 2, &requests, witnesses);
}

//! How colluders agree on what to do, without a word to each other.
//!
//! They share a seed and a clock. Time is cut into *acts*, and the seed gives each act a strategy and
//! its victims, the same on every shard. On top of that they answer what they see:
//!
//! | They see | They add, until 2 s after they last saw it |
//! |---|---|
//! | A correct peer has restarted | `Filibuster` or `Stall`, and maybe `Trickle` and `Mislead`, as its nonce decides |
//! | A correct peer is catching up | `Mislead` |
//! | A stream has fallen behind | `Choke`, of that stream |
//!
//! A shard's colluders see the same nonces and the same blocks, so they answer alike.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    time::Duration,
};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tallyport_protocol::{CooperativeId, Network, Nonce, RequestKey, ShardId, encode};

use super::Strategy;

/// For how long an answer outlasts the last sight of its cause.
const LINGER: Duration = Duration::from_secs(2);

/// One request in this many is kept back: few enough to pass for luck, and enough to own the tail.
const KEPT_BACK: u8 = 8;

/// What colluders have agreed on beforehand.
#[derive(Clone, Debug, PartialEq, Eq, clap::Args)]
pub struct Plot {
    /// The strategies that it follows in turn, along with every liar that has the same seed
    #[arg(long, value_name = "STRATEGY,...", value_delimiter = ',')]
    pub strategies: Vec<Strategy>,
    /// For how long it keeps to one strategy
    #[arg(long, value_name = "MS", default_value_t = Self::default().act_ms)]
    pub act_ms: NonZero<u64>,
    /// The peers that collude with it
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    pub accomplices: Vec<u8>,
    /// Waste only one turn in five on a date that is refused and none by dawdling
    #[arg(long)]
    pub sparing: bool,
}

impl Default for Plot {
    /// That of a liar that acts alone.
    fn default() -> Self {
        let act_ms = NonZero::new(3_000).expect("it is not zero");
        Self { strategies: Vec::new(), act_ms, accomplices: Vec::new(), sparing: false }
    }
}

impl Plot {
    /// One in which each of these strategies is kept up for a minute at a time.
    pub fn campaign(strategies: Vec<Strategy>) -> Self {
        Self {
            strategies,
            act_ms: NonZero::new(60_000).expect("it is not zero"),
            ..Self::default()
        }
    }
}

/// What a colluder may see, and answer.
pub(super) enum Cue {
    Restart(Nonce),
    CatchUp,
    Backlog(ShardId),
}

/// Where one colluder is in its plot.
pub(super) struct Script {
    pub plot: Plot,
    seed: u64,
    /// The present act's number, its strategy, and what picks its victims.
    act: (u64, Option<Strategy>, u64),
    /// Until when each answer to a cue lasts.
    answers: BTreeMap<Strategy, Duration>,
    /// The stream that was last seen to be behind.
    backlog: Option<ShardId>,
    in_force: BTreeSet<Strategy>,
}

impl Script {
    pub fn new(plot: Plot, seed: u64) -> Self {
        let (answers, backlog, in_force) = Default::default();
        Self { plot, seed, act: (u64::MAX, None, 0), answers, backlog, in_force }
    }

    /// Brings it up to this date and time. Returns whether other strategies are now in force.
    pub fn advance(&mut self, unix_ms: u64, now: Duration) -> bool {
        let number = unix_ms / self.plot.act_ms;
        if number != self.act.0 {
            let mut rng = self.rng(number);
            let mut unprompted = self.plot.strategies.clone();
            unprompted.retain(|&strategy| strategy != Strategy::Mislead);
            self.act = (number, unprompted.choose(&mut rng).copied(), rng.random());
        }
        self.answers.retain(|_, until| now < *until);
        let act = self.act.1.into_iter().chain(self.act.1.and_then(Strategy::builds_on));
        let in_force = self.answers.keys().copied().chain(act).collect();
        let is_changed = in_force != self.in_force;
        self.in_force = in_force;
        is_changed
    }

    /// Takes effect at the next [`advance`](Self::advance).
    pub fn notice(&mut self, cue: Cue, now: Duration) {
        let answers = match cue {
            Cue::Restart(nonce) => {
                let salt = encode(&nonce).iter().fold(0, |salt, &byte| salt << 8 | u64::from(byte));
                let mut rng = self.rng(salt);
                let first =
                    if rng.random_ratio(3, 4) { Strategy::Filibuster } else { Strategy::Stall };
                let others = [Strategy::Trickle, Strategy::Mislead];
                others.into_iter().filter(|_| rng.random_ratio(1, 3)).chain([first]).collect()
            }
            Cue::CatchUp => vec![Strategy::Mislead],
            Cue::Backlog(shard) => {
                self.backlog = Some(shard);
                vec![Strategy::Choke]
            }
        };
        // Whatever else they do, colluders filibuster against a replica that has restarted.
        let strategies = &self.plot.strategies;
        let known = answers.into_iter().filter(|&strategy| {
            strategies.contains(&strategy)
                || (strategy == Strategy::Filibuster && !strategies.is_empty())
        });
        self.answers.extend(known.map(|strategy| (strategy, now + LINGER)));
    }

    pub fn in_force(&self) -> &BTreeSet<Strategy> {
        &self.in_force
    }

    pub fn follows(&self, strategy: Strategy) -> bool {
        self.in_force.contains(&strategy)
    }

    pub fn is_accomplice(&self, index: u8) -> bool {
        self.plot.accomplices.contains(&index)
    }

    /// The strategy under which nothing is done for this request, if there is one.
    pub fn spites(&self, network: &Network, key: RequestKey) -> Option<Strategy> {
        if self.follows(Strategy::Starve) && self.is_starved(network, key.submitter) {
            return Some(Strategy::Starve);
        }
        let is_drawn = (key.id.0[13] ^ self.seed as u8).is_multiple_of(KEPT_BACK);
        (self.follows(Strategy::KeepBack) && is_drawn).then_some(Strategy::KeepBack)
    }

    /// Whether the streams between these two shards are choked.
    pub fn chokes(&self, network: &Network, ours: ShardId, theirs: ShardId) -> bool {
        let drawn = ShardId((self.act.2 % network.shards().len() as u64) as u16);
        (self.act.1 == Some(Strategy::Choke) && [ours, theirs].contains(&drawn))
            || (self.answers.contains_key(&Strategy::Choke) && self.backlog == Some(theirs))
    }

    fn is_starved(&self, network: &Network, cooperative: CooperativeId) -> bool {
        network.shard_of(cooperative).is_some_and(|shard| {
            let residents = network.residents(shard);
            residents[(self.act.2 % residents.len() as u64) as usize] == cooperative
        })
    }

    /// The same for every colluder.
    fn rng(&self, stream: u64) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(stream);
        rng
    }
}

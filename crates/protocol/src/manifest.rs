//! The manifest, `network.toml`: all that anyone needs in order to check anything.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    COMMIT_BLOCKS, Charter, Digest, Exponent, Header, MAX_LEGS, OldResume, Opening, PAGE_ACCOUNTS,
    PROMISE, PublicKey, REPLICAS, ReplicaId, Roster, SecretKey, ShardId, format,
};

/// A manifest as written. A [`Directory`](crate::Directory) is one that has been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The format in which the network begins, or 1 for a network from before format 3. It is part of the id.
    pub version: u8,
    /// The digest of the charter. Without one it is that of the [deployment's plan](Self::deployment_plan),
    /// which says which machine holds each seat. So equal network ids mean that all agree on those too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plan: Option<Digest>,
    /// When its opening balances were taken over, if they come from earlier books. Those may be
    /// another network's, so this one [knows nothing](crate::Network::predates) of earlier ids.
    /// It is part of the id only through the `plan`, as is the next field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_ms: Option<u64>,
    /// Whether those books are known to be another network's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub successor: bool,
    /// How many decimals its amounts have.
    #[serde(default, skip_serializing_if = "Exponent::is_default")]
    pub exponent: Exponent,
    /// The day of its plan. The [booked date](crate::booked) starts from there, so that a wrong first date ends no
    /// period. Without it, that starts from the first block's date. It is part of the id through the `plan`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub planned_ms: Option<u64>,
    /// The key that may read every account.
    pub auditor: PublicKey,
    /// The opening balances.
    pub opening: Opening,
    /// The limits that every replica must apply alike.
    pub rules: Rules,
    /// Pacing and timeouts.
    pub timing: Timing,
    /// The cooperatives, in order from 0.
    pub cooperatives: Roster<Cooperative>,
    /// The replicas, in order from 0-0.
    pub replicas: Roster<Replica>,
    /// The council, and what it allows each cooperative. A network of format 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub charter: Option<Box<Charter>>,
    /// Each time that a shard went on from a backup in format 1, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub resumes: Vec<OldResume>,
}

/// A cooperative's entry in the manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cooperative {
    /// Where its accounts are.
    pub shard: ShardId,
    /// What signs its debits.
    pub key: PublicKey,
}

/// A replica's entry in the manifest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replica {
    /// Its name.
    pub id: ReplicaId,
    /// What signs its votes and its handshakes.
    pub key: PublicKey,
    /// `HOST:PORT`.
    pub address: String,
    /// Where it stands.
    pub site: String,
}

impl Replica {
    pub(crate) fn check_address(&self) -> Result<(), String> {
        let port = self.address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
        (port > Some(0))
            .then_some(())
            .ok_or_else(|| format!("replica {}'s address is not HOST:PORT", self.id))
    }
}

/// The limits of the state machine. They decide outcomes, so they are part of the network id.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserializeBounded, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rules {
    /// The most accounts of a cooperative whose limits no council has stated. It is a power of two.
    pub member_limit: u32,
    /// The most weight of requests in a block, and separately the most weight of deliveries.
    pub block_weight: u32,
    /// Home refuses new transfers to a shard while this much weight is unacknowledged or
    /// undecided between them.
    pub stream_weight: u32,
    /// How many of a cooperative's latest ids stay remembered however old they grow. A client must
    /// have fewer requests than this outstanding.
    pub remembered_ids: u32,
    /// While this many of a cooperative's ids are too young to forget, its new requests wait.
    pub id_limit: u32,
    /// For how long a shard forgets no id once it is back from an outage.
    pub outage_grace_ms: u32,
    /// Home aborts a transfer when a vote is this late by block time. Up to half of it may have
    /// passed before home took the request.
    pub vote_deadline_ms: u32,
    /// Home starts no transfer to a shard that has acknowledged nothing for this long, or that
    /// stays two thirds of this behind.
    pub silence_limit_ms: u32,
    /// How far ahead of block time an id may be dated.
    pub id_lead_ms: u32,
    /// A segment of history ends once it has about this much.
    pub segment_bytes: u32,
    /// History is kept for at least this long. Only an operator's command deletes any.
    pub retention_days: u32,
    /// Home commits on a shard's standing vote while that shard has acknowledged something sent
    /// less than this long ago. With 0 there are no standing votes.
    pub standing_vote_ms: u32,
}

const VOTE_DEADLINE_MS: u32 = 5_000;
const _: () = assert!(
    VOTE_DEADLINE_MS as u128 + COMMIT_BLOCKS.as_millis() <= PROMISE.as_millis(),
    "an abort must be in time too"
);

const STANDING_VOTE_MS: u32 = 1_500;

impl Rules {
    /// The most to which a plan or a council may raise [`Self::stream_weight`].
    pub const MAX_STREAM_WEIGHT: u32 = 1 << 20;

    /// Rules that suit a network of this size.
    pub fn new(shards: u16, accounts_per_cooperative: u32) -> Self {
        Self {
            member_limit: accounts_per_cooperative.clamp(1 << 15, 1 << 26).next_power_of_two() * 2,
            block_weight: 32_768,
            stream_weight: (400_000 / u32::from(shards.max(4))).max(16_384),
            remembered_ids: 16_384,
            id_limit: 1 << 23,
            outage_grace_ms: 60_000,
            vote_deadline_ms: VOTE_DEADLINE_MS,
            silence_limit_ms: 3_000,
            id_lead_ms: 10_000,
            segment_bytes: 1 << 20,
            retention_days: 3_653,
            standing_vote_ms: STANDING_VOTE_MS,
        }
    }

    /// From format 3 on, home admits an id that is dated this far ahead, whatever [`Self::id_lead_ms`] says.
    pub const LEAST_ID_LEAD_MS: u32 = 60_000;

    /// The rules that a format applies, when a manifest states these.
    pub(crate) fn in_format(&self, format: u32) -> Self {
        let least_ms = if format >= 3 { Self::LEAST_ID_LEAD_MS } else { 0 };
        Self { id_lead_ms: self.id_lead_ms.max(least_ms), ..self.clone() }
    }

    /// For how long a shard counts as up, from the sending of a batch that it has acknowledged.
    /// Pledges go by that even where there are no standing votes.
    pub fn lease_ms(&self) -> u64 {
        if self.standing_vote_ms == 0 { self.silence_limit_ms / 2 } else { self.standing_vote_ms }
            .into()
    }

    /// [`Self::retention_days`], in milliseconds.
    pub fn retention_ms(&self) -> u64 {
        u64::from(self.retention_days) * 86_400_000
    }
}

/// Pacing and timeouts. They cost or save time, and never decide what is safe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Timing {
    /// The least time between blocks.
    pub block_interval_ms: u32,
    /// The time between blocks when there is nothing to do, and the last block had little.
    pub heartbeat_ms: u32,
    /// How long a leader has to propose then. What it has beyond the heartbeat is how late a leader
    /// may be at any time. Replicas add to that when blocks are slow.
    pub leader_timeout_ms: u32,
    /// How far ahead of its own clock a replica lets block time go.
    pub clock_tolerance_ms: u32,
    /// Only a manifest of format 1 has it. It has no effect, but is part of that manifest's fingerprint.
    #[serde(default, skip_serializing_if = "is_default")]
    pub least_legs_per_s: Option<u32>,
    /// The usual round trip between sites. Senders aim this much ahead.
    #[serde(default, skip_serializing_if = "is_default")]
    pub round_trip_ms: u32,
    /// Where votes go.
    #[serde(default, skip_serializing_if = "is_default")]
    pub voting: Voting,
    /// Whether all shards propose at the same moments, and not each at a slot of its own.
    #[serde(default, skip_serializing_if = "is_default")]
    pub in_step: bool,
    /// How long before a proposal a gateway's last frame for it should arrive. With 0, every request
    /// leaves at once.
    #[serde(default, skip_serializing_if = "is_default")]
    pub send_ahead_ms: u32,
    /// How long before that frame leaves a gateway must read its callers' requests. Until then it
    /// may coalesce its wake-ups for them. With 0, it reads each at once, and its relay holds back no whole receipt.
    #[serde(default, skip_serializing_if = "is_default")]
    pub read_ahead_ms: u32,
    /// Whether, between sites, each new frame also goes at once to the second proposer, and each new slice from a second sender.
    /// That takes 9% off p99 in the simulator of rented machines. It is off because real ones showed no clear gain, for a tenth more of
    /// the replicas' CPU and up to 60% more bytes between sites. Turn it on where cores and lines are spare, and yet processes stall
    /// for a fifth of the time. See `journal/decisions/the-tail-between-sites.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub two_paths: bool,
    /// Whether a client always has two relays, and so gets every proof twice. In that simulator it takes 1 to 2% off p99. It is off
    /// because one real run was slower with it, for a tenth more CPU. Turn it on only beside [`Self::two_paths`], where gateways have
    /// cores to spare and their relays stall. See `journal/decisions/the-tail-between-sites.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub two_relays: bool,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Where a shard's votes go. Fewer crossings cost more packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Voting {
    /// The leader collects the votes, and sends back their certificate.
    #[default]
    ThroughLeader,
    /// Every vote goes to everyone, which saves a crossing. Every replica has the certificate as soon
    /// as the leader, so slices and proofs start from the site where they are wanted, which saves another.
    Broadcast,
}

/// From this round trip on, a crossing saved is worth the packets of [`Voting::Broadcast`].
const DISTANT_MS: u32 = 8;

/// What a frame is allowed for timers that ring late, and for the way through two kernels.
const SEND_AHEAD_MS: u32 = 5;

/// What a gateway is allowed for waking, and for reading and signing one block's requests.
const READ_AHEAD_MS: u32 = 3;

/// On one site, those two margins would take too much of a shorter interval.
const COALESCING_MS: u32 = 30;

/// What a block is allowed for execution, for its writes to disk, and for the errors of clocks.
const WORK_MS: u32 = 20;

/// The most that it is allowed for a fourth crossing.
const SPARE_MS: u32 = 10;

/// How far behind its timetable the news of a block may be before another replica is asked for it.
const LATE_MS: u64 = 30;

impl Timing {
    /// The heartbeat, unless the round trip calls for a longer one.
    pub const HEARTBEAT_MS: u32 = 200;

    /// Timing for `shards` shards that share one machine. A block's fixed cost grows with the
    /// number of shards that it hears from, so a larger network cuts blocks less often.
    pub fn local(shards: u16) -> Self {
        let timing = Self {
            block_interval_ms: 0,
            heartbeat_ms: Self::HEARTBEAT_MS,
            leader_timeout_ms: 250,
            clock_tolerance_ms: 2_500,
            least_legs_per_s: None,
            round_trip_ms: 0,
            voting: Voting::ThroughLeader,
            in_step: false,
            send_ahead_ms: 0,
            read_ahead_ms: 0,
            two_paths: false,
            two_relays: false,
        };
        timing.with_block_interval((u32::from(shards) * 3 / 2).clamp(15, 200))
    }

    /// The same with another interval. Quiet gateways coalesce their wake-ups if that is long enough to be worth it.
    #[must_use]
    pub fn with_block_interval(self, block_interval_ms: u32) -> Self {
        let coalesces = self.round_trip_ms >= DISTANT_MS || block_interval_ms >= COALESCING_MS;
        let [send_ahead_ms, read_ahead_ms] =
            if coalesces { [SEND_AHEAD_MS, READ_AHEAD_MS] } else { [0, 0] };
        Self { block_interval_ms, send_ahead_ms, read_ahead_ms, ..self }
    }

    /// Timing for replicas that are up to `round_trip_ms` apart.
    ///
    /// Distant shards propose in step, and an interval has room for three crossings: a block and two
    /// rounds of votes. So a slice that starts in the right site is in time for the receiver's next
    /// block. Where a fourth crossing is short, so is one that starts in the wrong site.
    ///
    /// A follower may hear of one block at once and of the next only after a crossing, and its
    /// leader may have needed one more, so it waits a round trip longer.
    pub fn for_round_trip(shards: u16, round_trip_ms: u16) -> Self {
        let (local, round_trip_ms) = (Self::local(shards), u32::from(round_trip_ms));
        let is_distant = round_trip_ms >= DISTANT_MS;
        let block_interval_ms = local.block_interval_ms.max(match is_distant {
            true => round_trip_ms * 3 / 2 + WORK_MS + round_trip_ms.div_ceil(2).min(SPARE_MS),
            false => 2 * round_trip_ms,
        });
        let heartbeat_ms = local.heartbeat_ms.max(block_interval_ms);
        let slack_ms = local.leader_timeout_ms - local.heartbeat_ms + round_trip_ms;
        let timing = Self {
            heartbeat_ms,
            leader_timeout_ms: heartbeat_ms + slack_ms,
            round_trip_ms,
            voting: if is_distant { Voting::Broadcast } else { Voting::ThroughLeader },
            in_step: is_distant,
            ..local
        };
        timing.with_block_interval(block_interval_ms)
    }

    /// How long a message takes to cross the network.
    pub fn crossing_ms(&self) -> u64 {
        u64::from(self.round_trip_ms) / 2
    }

    /// How much of its age a block has gained on the way when a client hears of it. The block, two
    /// rounds of votes and the news have each crossed once. So have two certificates, unless votes are
    /// broadcast, and then one crossing is allowed for the work.
    pub fn news_delay_ms(&self) -> u64 {
        self.crossing_ms() * if self.voting == Voting::Broadcast { 5 } else { 6 }
    }

    /// How long after an input is sent the news of its block is late. It may miss one block, and the
    /// next has to be executed and become final.
    pub fn decision_delay_ms(&self) -> u64 {
        2 * u64::from(self.block_interval_ms) + self.news_delay_ms() + LATE_MS
    }

    /// How long after home's commit another shard's proof of it is late. Shards that are in step
    /// finish their blocks together, so there the two are whole intervals apart.
    pub fn proof_delay_ms(&self) -> u64 {
        let saved_ms = if self.in_step { self.news_delay_ms() - self.crossing_ms() } else { 0 };
        self.decision_delay_ms() - saved_ms
    }
}

/// The secrets of a generated network, in the manifest's order.
#[derive(Clone, Debug)]
pub struct Keyring {
    /// The auditor's.
    pub auditor: SecretKey,
    /// Each cooperative's.
    pub cooperatives: Vec<SecretKey>,
    /// Each replica's.
    pub replicas: Vec<SecretKey>,
}

impl Manifest {
    /// The version of a new network's manifest.
    pub const VERSION: u8 = format::NEWEST as u8;

    /// Whether this program reads manifests of this version. Format 2 kept format 1's, so none is of version 2.
    pub fn is_known_version(version: u8) -> bool {
        version == 1 || (3..=Self::VERSION).contains(&version)
    }

    /// The format of its epoch 0.
    pub fn first_format(&self) -> u32 {
        format::FIRST.max(self.version.into())
    }

    /// The same members in a network that begins in this format, which makes it another network.
    #[must_use]
    pub fn in_format(self, format: u32) -> Self {
        Self { version: if format <= format::FIRST { 1 } else { format as u8 }, ..self }
    }

    /// A network on this machine's loopback, with consecutive ports and fresh keys. Cooperative `c`
    /// is on shard `c mod shards`.
    pub fn generate(
        shards: u16,
        cooperatives: u32,
        opening: Opening,
        rules: Rules,
        first_port: u16,
        rng: &mut impl CryptoRng,
    ) -> (Self, Keyring) {
        let mut keys = |count| Vec::from_iter((0..count).map(|_| SecretKey::generate(rng)));
        let keyring = Keyring {
            cooperatives: keys(cooperatives as usize),
            replicas: keys(usize::from(shards) * REPLICAS),
            auditor: SecretKey::generate(rng),
        };
        let replica_ids = (0..shards).flat_map(|shard| ShardId(shard).replicas());
        let manifest = Self {
            version: Self::VERSION,
            plan: None,
            opened_ms: None,
            planned_ms: None,
            successor: false,
            exponent: Exponent::default(),
            auditor: keyring.auditor.public(),
            opening,
            rules,
            timing: Timing::local(shards),
            cooperatives: (keyring.cooperatives.iter().zip((0..shards).cycle()))
                .map(|(key, shard)| Cooperative { shard: ShardId(shard), key: key.public() })
                .collect(),
            replicas: (replica_ids.zip(&keyring.replicas).zip(u32::from(first_port)..))
                .map(|((id, key), port)| Replica {
                    id,
                    key: key.public(),
                    address: format!("127.0.0.1:{port}"),
                    site: "local".to_owned(),
                })
                .collect(),
            charter: None,
            resumes: Vec::new(),
        };
        (manifest, keyring)
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let require = |holds: bool, problem: &str| holds.then_some(()).ok_or(problem.to_owned());
        let Self { rules, timing, replicas, cooperatives, .. } = self;
        let shards = replicas.len() / REPLICAS;
        require((1..=4096).contains(&shards), "it needs between 1 and 4096 shards")?;
        let ids = (0..shards as u16).flat_map(|shard| ShardId(shard).replicas());
        require(ids.eq(replicas.iter().map(|r| r.id)), "each shard needs 7 replicas, in order")?;
        replicas.iter().try_for_each(Replica::check_address)?;
        require(!cooperatives.is_empty(), "it needs a cooperative")?;
        let placed = cooperatives.iter().all(|cooperative| cooperative.shard.index() < shards);
        require(placed, "a cooperative is on a shard that does not exist")?;
        let resumed = self.resumes.iter().all(|resume| resume.shard.index() < shards);
        require(resumed, "a resume is of a shard that does not exist")?;

        let is_bound = self.charter.iter().all(|charter| self.plan == Some(charter.digest()));
        require(is_bound, "its `plan` is not the digest of its charter")?;

        let limit = rules.member_limit;
        let pages_fit = limit.is_power_of_two() && limit as usize >= PAGE_ACCOUNTS;
        require(pages_fit, "member_limit must be a power of two, at least 8")?;
        if let Opening::Generated { accounts_per_cooperative, .. } = self.opening {
            require(accounts_per_cooperative <= limit, "it has more accounts than member_limit")?;
        }
        require(rules.remembered_ids < rules.id_limit, "id_limit must exceed remembered_ids")?;
        require(rules.segment_bytes <= 16 << 20, "segment_bytes must be at most 16 MiB")?;
        require(rules.retention_days > 0, "retention_days must be at least 1")?;
        let weights = 2 * MAX_LEGS as u32..=65_536;
        require(weights.contains(&rules.block_weight), "block_weight must be 2000 to 65536")?;
        // A leader steps back only from a time that its voters will all see to be wrong.
        let tolerance_ms = u64::from(timing.clock_tolerance_ms);
        require(
            2 * tolerance_ms <= Header::MAX_STANDSTILL_MS,
            "clock_tolerance_ms must be at most 2500",
        )?;
        require(
            0 < timing.block_interval_ms
                && timing.block_interval_ms <= timing.heartbeat_ms
                && timing.heartbeat_ms < timing.leader_timeout_ms,
            "timing needs 0 < block_interval_ms <= heartbeat_ms < leader_timeout_ms",
        )
    }
}

//! The flags of each change.

use anyhow::{Context, Result, anyhow, ensure};
use tallyport::{
    council::{incoming, limits},
    folder::{COUNCIL_MEMBERS, NetworkFolder},
};
use tallyport_protocol::{
    Bounds, Change, CooperativeId, Council, Decimal, Exponent, Limits, Network, OnceTable, Pacing,
    PublicKey, Replica, ReplicaId, ShardId, Timing,
};

use super::{formats::Readiness, growth, key_room::KeyRoom, moves, resumes, seats::await_learner};
use crate::{caps::CapFlags, session::Session};

/// A change as it is typed. A key that is left out is made in the folder, unless the change is only proposed.
#[derive(clap::Subcommand)]
pub enum Wish {
    /// Add a cooperative, with the next number and no accounts
    AdmitCooperative {
        /// Where its accounts will be [default: the running shard with the fewest cooperatives]
        #[arg(long)]
        shard: Option<u16>,
        #[command(flatten)]
        keys: Keys,
        #[command(flatten)]
        limits: LimitFlags,
    },
    /// Add a shard, with the next number and no cooperative
    AddShard(growth::Args),
    /// Move cooperatives to another shard, while they go on paying. With --propose, it writes the next amendment that this needs
    Move(moves::Args),
    /// Stop a cooperative's accounts from paying, being paid and changing
    Suspend {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
    },
    /// End a suspension
    Reinstate {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
    },
    /// Replace a cooperative's signing key and its recovery key
    ReplaceKey {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
        #[command(flatten)]
        keys: Keys,
    },
    /// Change a cooperative's limits and caps
    #[command(group = clap::ArgGroup::new("figures").required(true).multiple(true).args(FIGURES))]
    Limits {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
        #[command(flatten)]
        limits: LimitFlags,
    },
    /// Let a cooperative send and get the names of payers and payees, replace its key for those, or end that
    Names {
        #[arg(value_name = "COOP", help = "The cooperative")]
        cooperative: u32,
        /// The public half of the key to which names are sealed for it
        #[arg(long, value_name = "PUBLIC")]
        key: Option<PublicKey>,
        /// It sends and gets no more names
        #[arg(long, conflicts_with = "key")]
        off: bool,
    },
    /// Name the council, or replace it
    Council {
        /// Each member's public key, those who stay included
        #[arg(long = "key", value_name = "PUBLIC", required = true)]
        keys: Vec<PublicKey>,
        /// How many must sign [default: the fewest that are over two thirds]
        #[arg(long)]
        threshold: Option<u16>,
    },
    /// Replace the auditor's key
    Auditor {
        /// The new public key
        #[arg(long, value_name = "PUBLIC")]
        key: Option<PublicKey>,
    },
    /// Name the settlement agent, or replace its key
    Agent {
        /// The new public key
        #[arg(long, value_name = "PUBLIC")]
        key: Option<PublicKey>,
    },
    /// Name the currency, which can be done once
    Currency {
        /// Its ISO 4217 code, such as EUR
        code: String,
    },
    /// Switch the next format on, once every replica can run it. There is no way back
    Format {
        /// Its number
        format: u32,
        #[command(flatten)]
        readiness: Readiness,
        #[command(flatten)]
        key_room: KeyRoom,
    },
    /// Name a seat's next holder. It follows the shard, and has no vote until it is seated
    Nominate {
        #[command(flatten)]
        place: Place,
        /// The public half of the key that its operator has made with `new-replica`
        #[arg(long, value_name = "PUBLIC")]
        key: PublicKey,
    },
    /// Give a seat to its learner once that is ready, and retire the old key
    Seat {
        #[arg(value_name = "SHARD-INDEX", help = "The seat")]
        seat: ReplicaId,
    },
    /// Make every shard refuse what these send, because they have lost all their disks. Only a resume ends that
    Halt {
        #[arg(value_name = "SHARD", help = "The lost shards", required = true)]
        shards: Vec<u16>,
    },
    /// Let halted shards go on from their backups under fresh keys, and undo whatever they certified later
    Resume(resumes::Args),
    /// Say where a replica is from now on. It keeps its key
    Address(Place),
    /// Change the timing
    #[group(required = true, multiple = true)]
    Timing {
        /// The longest usual round trip between two machines. It resets the other two to suit
        #[arg(long, value_name = "MS")]
        round_trip_ms: Option<u16>,
        /// The least time between blocks
        #[arg(long, value_name = "MS")]
        block_interval_ms: Option<u32>,
        /// How long the leader of an idle shard has to propose
        #[arg(long, value_name = "MS")]
        leader_timeout_ms: Option<u32>,
    },
    /// Change those rules that can change
    #[group(required = true, multiple = true)]
    Rules {
        /// The most legs of requests in a block
        #[arg(long, value_name = "N")]
        block_weight: Option<u32>,
        /// The most legs under way between two shards. It can only rise
        #[arg(long, value_name = "N")]
        stream_weight: Option<u32>,
        /// How long a shard may be silent before transfers to it are refused
        #[arg(long, value_name = "MS")]
        silence_limit_ms: Option<u32>,
        /// For how long a shard forgets no id once it is back from an outage
        #[arg(long, value_name = "MS")]
        outage_grace_ms: Option<u32>,
        /// For how long history must be kept
        #[arg(long, value_name = "DAYS")]
        retention_days: Option<u32>,
    },
}

#[derive(clap::Args)]
pub struct Place {
    #[arg(value_name = "SHARD-INDEX", help = "The seat")]
    seat: ReplicaId,
    /// Where the replica listens
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// Its site [default: that of the seat's holder]
    #[arg(long)]
    site: Option<String>,
}

impl Place {
    fn in_full(&self, folder: &NetworkFolder) -> Result<(ReplicaId, String, String)> {
        let site = self.site.as_ref().unwrap_or(&holder(folder, self.seat)?.site);
        Ok((self.seat, self.address.clone(), site.clone()))
    }
}

pub fn holder(folder: &NetworkFolder, seat: ReplicaId) -> Result<&Replica> {
    folder.network().replica(seat).with_context(|| format!("there is no replica {seat}"))
}

#[derive(clap::Args)]
pub struct Keys {
    /// The public half of its signing key
    #[arg(long, value_name = "PUBLIC")]
    key: Option<PublicKey>,
    /// The public half of the key that it keeps offline
    #[arg(long, value_name = "PUBLIC")]
    recovery_key: Option<PublicKey>,
}

/// The flags of [`LimitFlags`].
const FIGURES: [&str; 7] =
    ["accounts", "records", "issued", "keys", "payroll_keys", "max_payment", "net_debit_cap"];

#[derive(clap::Args)]
pub struct LimitFlags {
    /// The most accounts that it may have
    #[arg(long, value_name = "N")]
    accounts: Option<u64>,
    /// The most returns and reservations that its shard remembers
    #[arg(long, value_name = "N")]
    records: Option<u64>,
    /// The most money that may be issued to it, less what it has redeemed
    #[arg(long, value_name = "AMOUNT")]
    issued: Option<Decimal>,
    /// The most once-keys of single payments [default: an equal share of 15 million for its shard]
    #[arg(long, value_name = "N")]
    keys: Option<u64>,
    /// The most once-keys of payrolls' lines [default: an equal share of 7.5 million for its shard]
    #[arg(long, value_name = "N")]
    payroll_keys: Option<u64>,
    #[command(flatten)]
    caps: CapFlags,
}

impl LimitFlags {
    /// The changes that state its limits of once-keys and its caps.
    fn of_format_3(&self, cooperative: CooperativeId, exponent: Exponent) -> Result<Vec<Change>> {
        let stated = OnceTable::ALL.into_iter().zip([self.keys, self.payroll_keys]);
        let of_keys = stated.filter_map(move |(table, keys)| {
            Some(Change::KeyLimit { cooperative, table, keys: keys? })
        });
        let caps = self.caps.stated(exponent)?.into_iter();
        Ok(of_keys
            .chain(caps.map(|(cap, amount)| Change::Cap { cooperative, cap, amount }))
            .collect())
    }

    fn or(&self, usual: Limits, exponent: Exponent) -> Result<Limits> {
        Ok(Limits {
            accounts: self.accounts.unwrap_or(usual.accounts),
            records: self.records.unwrap_or(usual.records),
            issued: self.issued.map_or(Ok(usual.issued), |it| exponent.amount(it))?,
        })
    }
}

impl Wish {
    /// Adds its changes to a proposal's, once the replicas are ready for them. It builds on those, so it
    /// takes the place of an earlier change of the same figures, and keeps the figures that it does not name.
    pub async fn add_to(
        &self,
        proposed: &mut Vec<Change>,
        session: &Session,
        makes_keys: bool,
    ) -> Result<()> {
        let so_far = (!proposed.is_empty()).then(|| session.network().changed(proposed));
        let so_far =
            so_far.transpose().map_err(|flaw| anyhow!("the proposal cannot apply: {flaw}"))?;
        let network = so_far.as_ref().unwrap_or(session.network());
        let changes = self.changes(&session.folder, network, makes_keys)?;
        match self {
            &Self::Seat { seat } => await_learner(session, seat).await?,
            Self::Format { readiness, key_room, .. } => {
                readiness.check(session, &changes).await?;
                key_room.check(session).await?;
            }
            Self::Move(args) => {
                moves::await_copies_for(session, &changes).await?;
                args.check_room(session).await?;
            }
            Self::Halt { shards } => _ = resumes::lost(session, shards).await?,
            Self::Resume(args) => args.check_backups(session).await?,
            _ => {}
        }
        super::dates::check_beginnings(session, &[&proposed[..], &changes].concat()).await?;
        for change in changes {
            if matches!(
                change,
                Change::Limits { .. }
                    | Change::KeyLimit { .. }
                    | Change::Cap { .. }
                    | Change::Rules(_)
                    | Change::Timing(_)
            ) {
                proposed.retain(|earlier| !change.overrides(earlier));
            }
            proposed.push(change);
        }
        Ok(())
    }

    fn changes(
        &self,
        folder: &NetworkFolder,
        network: &Network,
        makes_keys: bool,
    ) -> Result<Vec<Change>> {
        let or_new = |given: &Option<PublicKey>, flag: &str| match *given {
            None if makes_keys => incoming::key(folder, flag),
            given => given.with_context(|| {
                format!(
                    "a proposal needs --{flag}. Its holder makes it with `tallyport amend keygen`"
                )
            }),
        };
        let both = |keys: &Keys| {
            anyhow::Ok((or_new(&keys.key, "key")?, or_new(&keys.recovery_key, "recovery-key")?))
        };
        let member = |&number: &u32| {
            let membership = network.membership(CooperativeId(number));
            anyhow::Ok((
                CooperativeId(number),
                membership.with_context(|| format!("there is no cooperative {number}"))?,
            ))
        };
        let change = match self {
            Self::AdmitCooperative { shard, keys, limits } => {
                let emptiest = network
                    .shards()
                    .min_by_key(|&it| (network.is_halted(it), network.residents(it).len()));
                let shard = shard.map(ShardId).or(emptiest).expect("a network has a shard");
                let newcomer = CooperativeId(network.manifest().cooperatives.len() as u32);
                let further = limits.of_format_3(newcomer, network.exponent())?;
                let ((key, recovery), limits) =
                    (both(keys)?, limits.or(limits::of_newcomer(network), network.exponent())?);
                return Ok([Change::Admit { shard, key, recovery, limits }]
                    .into_iter()
                    .chain(further)
                    .collect());
            }
            Self::AddShard(args) => return args.changes(folder, network, makes_keys),
            Self::Move(args) => return args.changes(network),
            Self::Suspend { cooperative } => {
                let (cooperative, membership) = member(cooperative)?;
                ensure!(!membership.is_suspended, "cooperative {cooperative} is suspended already");
                Change::Suspend { cooperative }
            }
            Self::Reinstate { cooperative } => {
                let (cooperative, membership) = member(cooperative)?;
                ensure!(membership.is_suspended, "cooperative {cooperative} is not suspended");
                Change::Reinstate { cooperative }
            }
            Self::ReplaceKey { cooperative, keys } => {
                let ((cooperative, _), (key, recovery)) = (member(cooperative)?, both(keys)?);
                Change::Keys { cooperative, key, recovery }
            }
            Self::Limits { cooperative, limits } => {
                let (cooperative, membership) = member(cooperative)?;
                let present = match membership.limits {
                    Some(stated) => stated,
                    None => first_limits(folder)?[cooperative.0 as usize],
                };
                let mut changes = limits.of_format_3(cooperative, network.exponent())?;
                let limits = limits.or(present, network.exponent())?;
                if changes.is_empty() || limits != present {
                    changes.insert(0, Change::Limits { cooperative, limits });
                }
                return Ok(changes);
            }
            Self::Names { cooperative, key, off } => {
                let (cooperative, membership) = member(cooperative)?;
                ensure!(network.has_format_3(), "names need format 3");
                ensure!(
                    !off || membership.names_key.is_some(),
                    "cooperative {cooperative} has not opted in to names"
                );
                let key = match key {
                    None if *off => None,
                    None if makes_keys => Some(incoming::names_key(folder, cooperative)?),
                    key => Some(or_new(key, "key")?),
                };
                Change::Names { cooperative, key }
            }
            Self::Council { keys, threshold } => {
                let least = Council::new(keys.clone());
                let council = Council { threshold: threshold.unwrap_or(least.threshold), ..least };
                return naming(folder, council);
            }
            Self::Auditor { key } => Change::Auditor { key: or_new(key, "key")? },
            Self::Agent { key } => Change::Agent { key: or_new(key, "key")? },
            Self::Format { format, key_room, .. } => {
                let switch = Change::Format { format: *format };
                return Ok([switch].into_iter().chain(key_room.changes()).collect());
            }
            Self::Currency { code } => Change::Currency { code: code.clone() },
            Self::Nominate { place, key } => {
                let (seat, address, site) = place.in_full(folder)?;
                Change::Nominate { seat, key: *key, address, site }
            }
            &Self::Seat { seat } => {
                let learner = network.learner(holder(folder, seat)?.id);
                let learner = learner.with_context(|| {
                    format!("seat {seat} has no learner: `nominate` comes first")
                })?;
                Change::Seat { seat, key: learner.key }
            }
            Self::Halt { shards } => {
                return Ok(shards.iter().map(|&it| Change::Halt { shard: ShardId(it) }).collect());
            }
            Self::Resume(args) => return args.changes(folder),
            Self::Address(place) => {
                let (seat, address, site) = place.in_full(folder)?;
                Change::Address { seat, address, site }
            }
            Self::Timing { round_trip_ms, block_interval_ms, leader_timeout_ms } => {
                let suited = round_trip_ms
                    .map(|it| Timing::for_round_trip(network.shards().len() as u16, it));
                let base = Pacing::of(suited.as_ref().unwrap_or(network.timing()));
                Change::Timing(Pacing {
                    block_interval_ms: block_interval_ms.unwrap_or(base.block_interval_ms),
                    leader_timeout_ms: leader_timeout_ms.unwrap_or(base.leader_timeout_ms),
                    ..base
                })
            }
            Self::Rules {
                block_weight,
                stream_weight,
                silence_limit_ms,
                outage_grace_ms,
                retention_days,
            } => {
                let now = network.rules();
                Change::Rules(Bounds {
                    block_weight: block_weight.unwrap_or(now.block_weight),
                    stream_weight: stream_weight.unwrap_or(now.stream_weight),
                    silence_limit_ms: silence_limit_ms.unwrap_or(now.silence_limit_ms),
                    outage_grace_ms: outage_grace_ms.unwrap_or(now.outage_grace_ms),
                    retention_days: retention_days.unwrap_or(now.retention_days),
                })
            }
        };
        Ok(vec![change])
    }
}

/// What must come before any change in a folder of format 1: the council and the agent that `dev` makes for a new network.
pub fn founding(folder: &NetworkFolder) -> Result<Vec<Change>> {
    if folder.network().bylaws().council.is_some() {
        return Ok(Vec::new());
    }
    let keys = (0..COUNCIL_MEMBERS).map(|place| incoming::key(folder, &format!("member-{place}")));
    let mut changes = naming(folder, Council::new(keys.collect::<Result<_>>()?))?;
    changes.push(Change::Agent { key: incoming::key(folder, "agent")? });
    Ok(changes)
}

/// The changes that name a council. The first one comes with limits for every cooperative.
fn naming(folder: &NetworkFolder, council: Council) -> Result<Vec<Change>> {
    let is_first = folder.network().bylaws().council.is_none();
    let limits = if is_first { first_limits(folder)? } else { Vec::new() };
    let stated = (0..).map(CooperativeId).zip(limits);
    let stated = stated.map(|(cooperative, limits)| Change::Limits { cooperative, limits });
    Ok([Change::Council(council)].into_iter().chain(stated).collect())
}

/// What a charter would have given the cooperatives of a network that has none.
fn first_limits(folder: &NetworkFolder) -> Result<Vec<Limits>> {
    let network = folder.network();
    let shards = network.manifest().cooperatives.iter().map(|it| it.shard);
    let founders = Vec::from_iter(shards.zip(folder.opening_accounts()?));
    Ok(limits::of_founders(&founders, network.genesis().total))
}

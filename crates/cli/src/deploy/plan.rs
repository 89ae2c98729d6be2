//! `plan.toml`: a manifest without its keys and its timing.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tallyport_client::unix_ms;
use tallyport_protocol::{
    Amount, Charter, Council, Digest, Domain, Exponent, Limits, MAX_LIFETIME_MS, Manifest, Opening,
    REPLICAS, Rules, ShardId, booked::LATEST_LAUNCH_MS,
};

use super::{Machine, Seat, placement, read_toml, rules};
use crate::terms::Terms;

const PLAN: Domain = Domain::new("tallyport plan");

const DAY_MS: u64 = 86_400_000;

/// What the parties agree to before they make their keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The [version](Manifest::version) of its manifest.
    pub version: u8,
    /// When the opening balances were taken over, if they come from a file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub opened_ms: Option<u64>,
    /// Whether they are known to be another network's.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[borsh(skip)]
    pub successor: bool,
    /// How many decimals its amounts have.
    #[serde(default, skip_serializing_if = "Exponent::is_default")]
    #[borsh(skip)]
    pub exponent: Exponent,
    /// The start of the day on which it was made, so that planning again gives the same plan. The booked date starts from there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub planned_ms: Option<u64>,
    /// Each cooperative's shard, in order from 0.
    pub cooperatives: Vec<ShardId>,
    /// The opening balances.
    pub opening: Opening,
    /// The limits that every replica must apply alike.
    pub rules: Rules,
    /// The replicas, in order from 0-0.
    pub replicas: Vec<Seat>,
    /// The charter, if the network is to have a council from the start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(skip)]
    pub charter: Option<PlannedCharter>,
}

/// A [charter](tallyport_protocol::Charter) without its keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedCharter {
    /// How many members the council has.
    pub members: u16,
    /// How many of them must sign.
    pub threshold: u16,
    /// Whether there is a settlement agent.
    pub agent: bool,
    /// The currency's ISO 4217 code.
    pub currency: Option<String>,
    /// Each cooperative's limits, in order from 0.
    pub limits: Vec<Limits>,
}

impl PlannedCharter {
    /// A council of this size with the least threshold, and the usual limits.
    pub fn new(terms: &Terms, members: u16, agent: bool) -> Self {
        let threshold = Council::least_threshold(members.into());
        Self { members, threshold, agent, currency: terms.currency.clone(), limits: terms.limits() }
    }

    fn of(charter: &Charter) -> Self {
        Self {
            members: charter.council.keys.len() as u16,
            threshold: charter.council.threshold,
            agent: charter.agent.is_some(),
            currency: charter.currency.clone(),
            limits: charter.cooperatives.iter().map(|founder| founder.limits).collect(),
        }
    }
}

impl Plan {
    /// Places a network on these machines, or says why that cannot be done.
    pub fn new(terms: Terms, machines: &[Machine], first_port: u16) -> Result<Self> {
        let opened_ms = terms.opened_ms();
        let Terms { shards, cooperatives, opening, rules, successor, exponent, .. } = terms;
        let replicas = placement::place(machines, shards, first_port)?;
        let cooperatives = (0..shards).cycle().take(cooperatives as usize).map(ShardId).collect();
        placement::check(&replicas)?;
        Ok(Self {
            version: Manifest::VERSION,
            opened_ms,
            successor,
            planned_ms: Some(unix_ms() / DAY_MS * DAY_MS),
            exponent,
            cooperatives,
            opening,
            rules,
            replicas,
            charter: None,
        })
    }

    /// The plan that a manifest would follow, were it a network's first.
    pub fn of(manifest: &Manifest) -> Self {
        let seat = |replica: &tallyport_protocol::Replica| Seat {
            id: replica.id,
            address: replica.address.clone(),
            site: replica.site.clone(),
        };
        Self {
            version: manifest.version,
            opened_ms: manifest.opened_ms,
            successor: manifest.successor,
            planned_ms: manifest.planned_ms,
            exponent: manifest.exponent,
            cooperatives: manifest.cooperatives.iter().map(|entry| entry.shard).collect(),
            opening: manifest.opening.clone(),
            rules: manifest.rules.clone(),
            replicas: manifest.replicas.iter().map(seat).collect(),
            charter: manifest.charter.as_deref().map(PlannedCharter::of),
        }
    }

    /// Reads and checks a plan, which may have been edited.
    pub fn read(path: &Path) -> Result<Self> {
        let plan: Self = read_toml(path)?;
        plan.check().with_context(|| path.display().to_string())?;
        Ok(plan)
    }

    /// Checks the version, the rules and the placement.
    pub fn check(&self) -> Result<()> {
        let version = self.version;
        ensure!(
            Manifest::is_known_version(version),
            "it is of version {version}, and this program reads only versions 1 and 3 to {}",
            Manifest::VERSION
        );
        let ids = (0..self.shards()).flat_map(|shard| ShardId(shard).replicas());
        let is_whole = ids.eq(self.replicas.iter().map(|seat| seat.id));
        ensure!(is_whole, "each shard needs {REPLICAS} replicas, in order");
        // Until that time the network would take no request.
        ensure!(
            self.opened_ms <= Some(unix_ms() + MAX_LIFETIME_MS),
            "its opened_ms is still to come, so this machine's clock is wrong, or the planner's or the earlier network's was"
        );
        // Every period until then would be final, and empty.
        ensure!(
            self.planned_ms <= Some(unix_ms() + MAX_LIFETIME_MS),
            "its planned_ms is still to come, so this machine's clock is wrong, or the planner's was"
        );
        let are_stated = |it: &PlannedCharter| it.limits.len() == self.cooperatives.len();
        ensure!(
            self.charter.iter().all(are_stated),
            "its charter needs limits for each cooperative"
        );
        rules::check(self)?;
        placement::check(&self.replicas)
    }

    /// Refuses a plan whose launch might come too late to [bear its date out](LATEST_LAUNCH_MS).
    pub fn check_age(&self) -> Result<()> {
        ensure!(
            self.planned_ms.is_none_or(|it| unix_ms().saturating_sub(it) <= LATEST_LAUNCH_MS / 2),
            "the plan is over half a year old, unless this machine's clock is wrong or the planner's was. Plan again"
        );
        Ok(())
    }

    /// All the money that it opens with, unless that is more than a network can hold.
    pub fn total(&self) -> Result<Amount> {
        let total = self.opening.total(self.cooperatives.len());
        total.context("the opening balances add up to more than 2^53 - 1 minor units")
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a plan has only what TOML can carry")
    }

    /// What parts name it by.
    pub fn digest(&self) -> Digest {
        let digest = self.exponent.bind(match (self.opened_ms, self.successor) {
            past if self.charter.is_some() => PLAN.hash(&(self, Some(past), &self.charter)),
            (None, false) => PLAN.hash(self),
            past => PLAN.hash(&(self, Some(past))),
        });
        self.planned_ms.map_or(digest, |planned_ms| PLAN.hash(&(digest, planned_ms)))
    }

    /// How many shards it has.
    pub fn shards(&self) -> u16 {
        (self.replicas.len() / REPLICAS).try_into().unwrap_or(u16::MAX)
    }
}

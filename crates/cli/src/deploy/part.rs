//! `part.toml`: one party's public keys, and how all the parts become a manifest.
//!
//! Each key signs the plan and the place that it takes there. So nobody can list a key whose secret
//! they lack, nor move another's key to a different place or plan. A part does not say who made it:
//! that is checked by the rightful holder of each place, when it joins.

use std::{collections::BTreeMap, fmt, path::Path};

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tallyport_protocol::{
    Charter, Cooperative, CooperativeId, Council, Digest, Domain, Founder, Manifest, Network,
    PublicKey, Replica, ReplicaId, SecretKey, Signature, Timing,
};

use super::{Plan, Seat, read_toml};

const POSSESSION: Domain = Domain::new("tallyport possession");

/// How many missing keys are named.
const NAMED: usize = 8;

/// A place in a plan that needs a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holder {
    /// The auditor.
    Auditor,
    /// A cooperative.
    Cooperative(CooperativeId),
    /// A replica.
    Replica(ReplicaId),
    /// A member of the council.
    CouncilMember(u16),
    /// The settlement agent.
    Agent,
    /// A cooperative, for the key that it keeps offline.
    Recovery(CooperativeId),
}

impl Holder {
    /// Every place in a plan.
    pub fn all(plan: &Plan) -> impl Iterator<Item = Self> {
        let cooperatives = (0..plan.cooperatives.len() as u32).map(CooperativeId);
        let replicas = plan.replicas.iter().map(|seat| Self::Replica(seat.id));
        let recovery = cooperatives.clone().map(Self::Recovery);
        let chartered = plan.charter.iter().flat_map(move |charter| {
            let members = (0..charter.members).map(Self::CouncilMember);
            members.chain(charter.agent.then_some(Self::Agent)).chain(recovery.clone())
        });
        [Self::Auditor]
            .into_iter()
            .chain(cooperatives.map(Self::Cooperative))
            .chain(replicas)
            .chain(chartered)
    }

    fn key(self, network: &Network) -> Option<PublicKey> {
        match self {
            Self::Auditor => Some(network.manifest().auditor),
            Self::Cooperative(id) => network.cooperative(id).map(|entry| entry.key),
            Self::CouncilMember(place) => {
                network.bylaws().council.as_ref()?.keys.get(usize::from(place)).copied()
            }
            Self::Agent => network.bylaws().agent,
            Self::Recovery(id) => network.membership(id)?.recovery,
            Self::Replica(id) => network.replica(id).map(|entry| entry.key),
        }
    }

    fn statement(self, plan: Digest, key: PublicKey) -> Digest {
        POSSESSION.hash(&(plan, self, key))
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Auditor => f.write_str("the auditor"),
            Self::Cooperative(id) => write!(f, "cooperative {id}"),
            Self::CouncilMember(place) => write!(f, "council member {place}"),
            Self::Agent => f.write_str("the settlement agent"),
            Self::Recovery(id) => write!(f, "the recovery of cooperative {id}"),
            Self::Replica(id) => write!(f, "replica {id}"),
        }
    }
}

/// All that a party publishes.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Part {
    /// Its format. A part that names none is of the first.
    version: Option<u8>,
    pub(super) plan: Digest,
    keys: Vec<Claim>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Claim {
    holder: Holder,
    key: PublicKey,
    #[serde(with = "hex")]
    proof: [u8; 64],
}

impl Part {
    pub(super) fn new(plan: &Plan, keys: &BTreeMap<Holder, SecretKey>) -> Self {
        let (version, plan) = (Some(plan.version), plan.digest());
        let claim = |(&holder, secret): (&Holder, &SecretKey)| {
            let key = secret.public();
            Claim { holder, key, proof: secret.sign(&holder.statement(plan, key)).0 }
        };
        Self { version, plan, keys: keys.iter().map(claim).collect() }
    }

    /// Reads a part, and checks its proofs.
    pub fn read(path: &Path) -> Result<Self> {
        let part: Self = read_toml(path)?;
        for &Claim { holder, key, proof } in &part.keys {
            ensure!(
                key.signed(&holder.statement(part.plan, key), &Signature(proof)),
                "{} does not prove that its maker has the key it gives for {holder}",
                path.display()
            );
        }
        Ok(part)
    }

    /// The places that it fills.
    pub fn holders(&self) -> impl Iterator<Item = Holder> {
        self.keys.iter().map(|claim| claim.holder)
    }

    /// A place for which the manifest does not have this part's key.
    pub(super) fn missing_from(&self, network: &Network) -> Option<Holder> {
        let missing = self.keys.iter().find(|claim| claim.holder.key(network) != Some(claim.key));
        missing.map(|claim| claim.holder)
    }
}

/// Makes the manifest from the parts in these files. The same parts give the same network id, in
/// any order and with any timing.
pub fn assemble(plan: &Plan, parts: &[impl AsRef<Path>], timing: Timing) -> Result<Network> {
    let keys = gather(plan, parts)?;
    let replica =
        |Seat { id, address, site }| Replica { id, key: keys[&Holder::Replica(id)], address, site };
    let cooperative = |(number, &shard)| Cooperative {
        shard,
        key: keys[&Holder::Cooperative(CooperativeId(number))],
    };
    let manifest = Manifest {
        version: plan.version,
        plan: Some(plan.digest()),
        opened_ms: plan.opened_ms,
        planned_ms: plan.planned_ms,
        successor: plan.successor,
        exponent: plan.exponent,
        auditor: keys[&Holder::Auditor],
        opening: plan.opening.clone(),
        rules: plan.rules.clone(),
        timing,
        cooperatives: (0..).zip(&plan.cooperatives).map(cooperative).collect(),
        replicas: plan.replicas.iter().cloned().map(replica).collect(),
        charter: None,
        resumes: Vec::new(),
    };
    let founder = |(number, &limits)| Founder {
        recovery: keys[&Holder::Recovery(CooperativeId(number))],
        limits,
    };
    let charter = plan.charter.as_ref().map(|planned| Charter {
        plan: manifest.plan,
        council: Council {
            keys: (0..planned.members).map(|place| keys[&Holder::CouncilMember(place)]).collect(),
            threshold: planned.threshold,
        },
        agent: keys.get(&Holder::Agent).copied(),
        currency: planned.currency.clone(),
        cooperatives: (0..).zip(&planned.limits).map(founder).collect(),
    });
    Ok(Network::new(charter.into_iter().fold(manifest, Manifest::with_charter))?)
}

/// One key for each place in the plan.
fn gather(plan: &Plan, parts: &[impl AsRef<Path>]) -> Result<BTreeMap<Holder, PublicKey>> {
    let digest = plan.digest();
    let mut places = BTreeMap::from_iter(Holder::all(plan).map(|holder| (holder, None)));
    for path in parts.iter().map(AsRef::as_ref) {
        let (part, file) = (Part::read(path)?, path.display());
        ensure!(part.plan == digest, "{file} was made for another plan");
        for Claim { holder, key, .. } in part.keys {
            let place = places.get_mut(&holder);
            let place = place.with_context(|| format!("{file}: the plan has no {holder}"))?;
            if let Some((_, earlier)) = place.replace((key, path)) {
                bail!("both {} and {file} have a key for {holder}", earlier.display());
            }
        }
    }
    let missing = Vec::from_iter(places.iter().filter(|(_, key)| key.is_none()).map(|it| it.0));
    let named = Vec::from_iter(missing.iter().take(NAMED).map(ToString::to_string)).join(", ");
    let more = if missing.len() > NAMED { ", and others" } else { "" };
    ensure!(missing.is_empty(), "no part has a key for {named}{more}");
    Ok(places.into_iter().filter_map(|(holder, key)| Some((holder, key?.0))).collect())
}

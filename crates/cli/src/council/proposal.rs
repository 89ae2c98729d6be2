//! The file that goes from member to member. It has all that one needs in order to judge it offline.

use std::{fs, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyport_client::unix_ms;
use tallyport_protocol::{
    Amendment, AmendmentError, CertifiedBooks, Change, Digest, Enactment, Endorsement, Fence,
    MAX_LIFETIME_MS, Motion, Network, PublicKey, ShardId, Signed, Step, decode, encode,
};

use super::Fences;
use crate::{durable, folder::NetworkFolder};

/// A motion on its way to enough signatures.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    /// The format that is in force after it, from format 3 on. Earlier releases neither write this nor read a file that has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    format: Option<u32>,
    /// An encoded [`Evidence`].
    #[serde(with = "hex")]
    evidence: Vec<u8>,
    /// The last round's amendment, if that was a move. With it, one shard's fence is proof enough.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    given_up_move: Option<Signed<Amendment>>,
    /// What is proposed.
    pub proposed: Proposed,
}

/// The amendments so far, a list that is not read, and the headers which prove that the last round has been given up.
type Evidence = (Option<Enactment>, Vec<ShardId>, Vec<CertifiedBooks>);

/// What a council can decide.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proposed {
    /// To change the network.
    Amendment(Signed<Amendment>),
    /// To give a round up.
    Fence(Signed<Fence>),
}

impl Proposed {
    /// See [`Proposal::format`].
    fn format_after(&self, network: &Network) -> Option<u32> {
        let changes = if let Self::Amendment(it) = self { &it.motion.changes[..] } else { &[] };
        let named = changes.iter().filter_map(|change| match change {
            Change::Format { format } => Some(*format),
            _ => None,
        });
        named.chain([network.format()]).max().filter(|&format| format >= 3)
    }
}

impl Proposal {
    /// A motion for this network. `fences` are needed in any round but the first.
    pub fn new(proposed: Proposed, network: &Network, fences: Option<&Fences>) -> Self {
        let headers = fences.map(Fences::headers).unwrap_or_default();
        let evidence: Evidence = (network.enactment(0), Vec::new(), headers);
        let (format, evidence) = (proposed.format_after(network), encode(&evidence));
        let mut proposal = Self { format, evidence, given_up_move: None, proposed };
        proposal.given_up_move = (fences.and_then(Fences::signed_move).cloned())
            .filter(|it| it.motion.round.checked_add(1) == Some(proposal.round()));
        proposal
    }

    /// Reads its file, and moves the folder's network on to the epoch that the file proves.
    pub fn read(path: &Path, folder: &NetworkFolder) -> Result<Self> {
        let read = || {
            let proposal: Self = toml::from_str(&fs::read_to_string(path)?)
                .map_err(|error| anyhow!("it is not a proposal: {}", error.message()))?;
            if let (Some(enactment), ..) = proposal.evidence()? {
                folder.learn_from_genesis(&enactment)?;
            }
            anyhow::Ok(proposal)
        };
        read().with_context(|| path.display().to_string())
    }

    /// Writes its file.
    pub fn write(&self, path: &Path) -> Result<()> {
        let text = toml::to_string(self)?;
        durable::replace(path, text.as_bytes())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// What members compare by word of mouth.
    pub fn digest(&self) -> Digest {
        match &self.proposed {
            Proposed::Amendment(signed) => signed.motion.digest(),
            Proposed::Fence(signed) => signed.motion.digest(),
        }
    }

    /// What a member's key signs.
    pub fn signed_digest(&self, network: &Network) -> Digest {
        match &self.proposed {
            Proposed::Amendment(signed) => signed.motion.signed_digest(network),
            Proposed::Fence(signed) => signed.motion.signed_digest(network),
        }
    }

    /// The round that it is of, or gives up.
    pub fn round(&self) -> u32 {
        match &self.proposed {
            Proposed::Amendment(signed) => signed.motion.round,
            Proposed::Fence(signed) => signed.motion.round,
        }
    }

    /// Its signatures so far.
    pub fn signatures(&self) -> &[Endorsement] {
        match &self.proposed {
            Proposed::Amendment(signed) => &signed.signatures,
            Proposed::Fence(signed) => &signed.signatures,
        }
    }

    /// Adds one.
    pub fn add(&mut self, endorsement: Endorsement) {
        match &mut self.proposed {
            Proposed::Amendment(signed) => signed.add(endorsement),
            Proposed::Fence(signed) => signed.add(endorsement),
        }
    }

    /// Its fresh keys, if it resumes every shard.
    pub fn keys_for_every_shard(&self, network: &Network) -> Option<Vec<PublicKey>> {
        let Proposed::Amendment(signed) = &self.proposed else { return None };
        let keys = |change: &_| if let Change::Resume(it) = change { Some(it.keys) } else { None };
        let keys = Vec::from_iter(signed.motion.changes.iter().filter_map(keys));
        (keys.len() == network.shards().len()).then(|| keys.concat())
    }

    /// What a shard is given.
    pub fn step(&self) -> Step {
        match self.proposed.clone() {
            Proposed::Amendment(signed) => {
                Step::Amendment { signed: Arc::new(signed), executed_by: None }
            }
            Proposed::Fence(signed) => Step::Fence(signed),
        }
    }

    /// Fails unless a correct member could sign it. Returns what it lacks, if that is only signatures.
    pub fn check(&self, network: &Network) -> Result<Option<AmendmentError>> {
        let lack = match self.step().check(network, &mut rand::rng()) {
            Err(lack @ (AmendmentError::TooFew { .. } | AmendmentError::TooFewReplicas { .. })) => {
                Some(lack)
            }
            checked => checked.map(|()| None)?,
        };
        ensure!(
            self.format.is_some() || self.proposed.format_after(network).is_none(),
            "an earlier release has proposed it, without the checks that format 3 needs: propose it again with this one"
        );
        match &self.proposed {
            Proposed::Amendment(Signed { motion, .. }) => {
                let after = network
                    .changed(&motion.changes)
                    .map_err(|flaw| anyhow!("it cannot apply: {flaw}"))?;
                for (at, change) in motion.changes.iter().enumerate() {
                    ensure!(
                        !motion.changes[..at].iter().any(|earlier| change.overrides(earlier)),
                        "its change number {} would undo an earlier one",
                        at + 1
                    );
                }
                crate::deploy::check_amendment(network, &after)?;
                motion.changes.iter().try_for_each(|it| check_key_is_new(network, it))?;
                motion.changes.iter().try_for_each(check_date)?;
            }
            Proposed::Fence(Signed { motion, .. }) => {
                ensure!(
                    motion.without.is_empty() || network.has_format_3(),
                    "a give-up can leave a shard out only from format 3 on"
                );
            }
        }
        if self.keys_for_every_shard(network).is_none() {
            self.check_round_is_open(network)?;
        }
        Ok(lack)
    }

    /// A shard that has not fenced the last round could still execute that round's amendment.
    /// A fence that skipped rounds could bar them all, and with them every future amendment.
    fn check_round_is_open(&self, network: &Network) -> Result<()> {
        let Some(round) = self.round().checked_sub(1) else { return Ok(()) };
        let (.., headers) = self.evidence()?;
        match Fences::among(headers, self.given_up_move.clone(), network).unproved(round).first() {
            Some(shard) => bail!("it does not prove that shard {shard} has given round {round} up"),
            None => Ok(()),
        }
    }

    fn evidence(&self) -> Result<Evidence> {
        decode(&self.evidence).context("its evidence is damaged")
    }
}

/// A shard's booked date never falls, so it must not start in the future.
fn check_date(change: &Change) -> Result<()> {
    ensure!(
        !matches!(change, Change::AddShard(it) if it.planned_ms > unix_ms() + MAX_LIFETIME_MS),
        "a new shard's date is still to come, so this machine's clock is wrong, or the proposer's was"
    );
    Ok(())
}

/// New keys void a cooperative's rekeys, even one made while the council signs. So an old signing key may be a thief's by then.
fn check_key_is_new(network: &Network, change: &Change) -> Result<()> {
    let &Change::Keys { cooperative, key, .. } = change else { return Ok(()) };
    let could_rekey = network.membership(cooperative).is_some_and(|it| it.recovery.is_some());
    ensure!(
        !could_rekey || !network.has_signed_with(cooperative, &key),
        "cooperative {cooperative} has had that signing key, which may be stolen: make a new one with `tallyport amend keygen`"
    );
    Ok(())
}

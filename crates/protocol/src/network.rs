//! A network as of one epoch: its [`Genesis`], and the [`Directory`] of that epoch and each earlier one.
//!
//! Whoever acts goes by the last directory that it has, to which a [`Network`] dereferences. Whoever
//! checks a proof goes by the epoch in the proof's header, with [`Network::at`], and so takes no
//! proof from a later epoch than its own.

use std::{collections::BTreeSet, iter::successors, ops::Deref, sync::Arc};

use rand::{CryptoRng, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, AmendmentError, Bylaws, CertifiedBooks, Change, CooperativeId, Digest, Directory,
    Enactment, Endorsement, Exponent, Genesis, MAX_AMENDED_BYTES, MAX_AMENDMENTS, MAX_LIFETIME_MS,
    Manifest, Motion, ProofError, PublicKey, Rekey, RekeyError, RekeyNews, Rekeys, Replica,
    RequestId, ShardId, Signed, decode, encode, format::MAX_FORMAT, with_encoding,
};

/// Why a manifest cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// It is not the expected TOML.
    #[error("the manifest cannot be read: {0}")]
    Syntax(#[from] crate::TomlError),
    /// It was written for another version of the formats.
    #[error(
        "the manifest is of version {0}, and this program reads only versions 1 and 3 to {newest}",
        newest = Manifest::VERSION
    )]
    Version(u8),
    /// It contradicts itself or a limit.
    #[error("the manifest is broken: {0}")]
    Invalid(String),
    /// Its genesis part was edited.
    #[error("the manifest was altered: its plan, keys, rules and balances do not hash to its id")]
    Altered,
    /// One of its amendments is not the network's next.
    #[error("the manifest has an amendment that does not hold: {0}")]
    Amendment(#[from] AmendmentError),
    /// Its amendments may have been given up.
    #[error("the manifest has no proof that a shard has executed its amendments")]
    Unexecuted,
    /// A cooperative's recovery key did not sign one of its rekeys.
    #[error("the manifest has a change of key that does not hold: {0}")]
    Rekey(#[from] RekeyError),
}

/// A network as of one epoch.
#[derive(Clone, Debug)]
pub struct Network {
    genesis: Arc<Genesis>,
    directory: Arc<Directory>,
    previous: Option<Arc<Self>>,
    beginning: Option<Beginning>,
    rekeys: Rekeys,
}

/// The amendment that began an epoch.
#[derive(Clone, Debug)]
struct Beginning {
    signed: Arc<Signed<Amendment>>,
    digest: Digest,
    /// Why it changed nothing, if that is so.
    flaw: Option<String>,
    /// How much of [`MAX_AMENDED_BYTES`] it and all before it take.
    amended_bytes: usize,
    /// A shard's word that it has executed it, if one has been seen.
    proof: Option<Arc<CertifiedBooks>>,
}

impl Deref for Network {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}

/// The file repeats the id, so that people can compare it and an edit is noticed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    id: Digest,
    /// An encoded [`CertifiedBooks`] that names the last amendment.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    executed: Vec<u8>,
    #[serde(flatten)]
    manifest: Manifest,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<Signed<Amendment>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rekeys: Vec<Rekey>,
}

/// What the files of all versions have in common.
#[derive(Deserialize)]
struct Heading {
    version: u8,
}

fn check_version(version: u8) -> Result<(), ManifestError> {
    if Manifest::is_known_version(version) { Ok(()) } else { Err(ManifestError::Version(version)) }
}

impl Network {
    /// Checks a manifest, as that of epoch 0.
    pub fn new(manifest: Manifest) -> Result<Self, ManifestError> {
        check_version(manifest.version)?;
        manifest.check().map_err(ManifestError::Invalid)?;
        let genesis = Arc::new(Genesis::new(&manifest)?);
        let bylaws = Bylaws::new(&manifest).map_err(ManifestError::Invalid)?;
        bylaws.check(&manifest, genesis.total, None).map_err(ManifestError::Invalid)?;
        let directory = Arc::new(Directory::new(None, manifest, bylaws));
        Ok(Self { genesis, directory, previous: None, beginning: None, rekeys: Rekeys::default() })
    }

    /// The network in its next epoch, with this edit, or what is wrong with that. Whether the edit was
    /// authorized is for the caller to check.
    pub fn followed_by(
        &self,
        edit: impl FnOnce(&mut Manifest, &mut Bylaws) -> Result<(), String>,
    ) -> Result<Self, String> {
        let before = self.manifest();
        let (mut manifest, mut bylaws) =
            (Manifest { charter: None, ..before.clone() }, self.bylaws().clone());
        edit(&mut manifest, &mut bylaws)?;
        if (manifest.plan, manifest.opened_ms, manifest.successor, &manifest.opening)
            != (before.plan, before.opened_ms, before.successor, &before.opening)
            || manifest.planned_ms != before.planned_ms
            || manifest.exponent != before.exponent
        {
            return Err("it alters the opening".to_owned());
        }
        // Ids are places in these lists, and old proofs name them.
        if manifest.cooperatives.len() < before.cooperatives.len()
            || manifest.replicas.len() < before.replicas.len()
        {
            return Err("it drops a cooperative or a shard".to_owned());
        }
        manifest.check()?;
        bylaws.check(&manifest, self.genesis.total, Some(self))?;
        Ok(Self {
            genesis: self.genesis.clone(),
            directory: Arc::new(Directory::new(Some(self), manifest, bylaws)),
            previous: Some(Arc::new(self.clone())),
            beginning: None,
            rekeys: self.rekeys.clone(),
        })
    }

    /// The network that an amendment with these changes would make, or why it would change nothing.
    pub fn changed(&self, changes: &[Change]) -> Result<Self, String> {
        self.followed_by(|manifest, bylaws| {
            changes.iter().try_for_each(|change| bylaws.change(manifest, change))?;
            self.check_seating(changes)?;
            self.check_additions(changes)?;
            self.check_resumes(changes)?;
            self.check_moves(changes)?;
            let resumes = changes.iter().filter_map(Change::as_resume);
            bylaws.resumes.extend(resumes.map(|it| (self.epoch() + 1, it.clone())));
            self.check_format(changes)?;
            let council = bylaws.council.as_ref().map(drop);
            council.ok_or_else(|| "the first amendment must name a council".to_owned())
        })
    }

    /// A state is converted by one format at a time. What this program knows has no say, since all must agree on a flaw.
    pub fn check_format(&self, changes: &[Change]) -> Result<(), String> {
        let now = self.format();
        changes.iter().try_for_each(|change| match *change {
            Change::Format { format } if format != now + 1 || format > MAX_FORMAT => {
                Err(format!("format {format} cannot follow format {now}, which is in force"))
            }
            _ => Ok(()),
        })
    }

    /// A learner must have had time to catch up, and a shard loses one seat's memory at a time.
    fn check_seating(&self, changes: &[Change]) -> Result<(), String> {
        let mut shards = BTreeSet::new();
        changes.iter().try_for_each(|change| match change {
            Change::Nominate { key, .. } => self.check_fresh(key),
            Change::Seat { seat, key } if self.learner(*seat).is_none_or(|it| it.key != *key) => {
                Err(format!("an earlier amendment must nominate the new holder of {seat}"))
            }
            Change::Seat { seat, .. } if !shards.insert(seat.shard) => {
                Err(format!("it changes more than one seat of shard {}", seat.shard))
            }
            _ => Ok(()),
        })
    }

    /// A retired key may be in anyone's hands.
    pub(crate) fn check_fresh(&self, key: &PublicKey) -> Result<(), String> {
        let is_used = self.epochs().any(|it| it.replica_with_key(key).is_some());
        if is_used { Err(format!("the key {key} has had a seat")) } else { Ok(()) }
    }

    /// How many of these signers, who were a shard's replicas in `epoch`, have been retired since.
    pub fn retired_signers(&self, shard: ShardId, epoch: u32, signers: u8) -> usize {
        let Some(Ok(then)) = (epoch < self.term_epoch(shard)).then(|| self.at(epoch)) else {
            return 0;
        };
        let signers = shard.replicas().filter(|it| signers >> it.index & 1 == 1);
        signers
            .filter_map(|it| then.replica(it))
            .filter(|it| self.replica_with_key(&it.key).is_none())
            .count()
    }

    /// The latest entry of the replica with this key, as a seat's holder or its learner.
    pub fn last_entry_of(&self, key: &PublicKey) -> Option<&Replica> {
        self.epochs().find_map(|then| {
            let held = then.replica_with_key(key).and_then(|seat| then.replica(seat));
            held.or_else(|| then.bylaws().learners.values().find(|it| it.key == *key))
        })
    }

    /// The network after its next amendment. One that would break it changes nothing, and uses up its number.
    pub fn amended(&self, signed: Arc<Signed<Amendment>>) -> Result<Self, AmendmentError> {
        signed.check(self)?;
        // Shards may execute it with different signatures, and must count alike.
        let signature_bytes = 4 + self.amendment_signers().len() * size_of::<Endorsement>();
        let before = self.beginning.as_ref().map_or(0, |it| it.amended_bytes);
        let amended_bytes = before + with_encoding(&signed.motion, <[u8]>::len) + signature_bytes;
        if amended_bytes > MAX_AMENDED_BYTES || self.epoch() == MAX_AMENDMENTS {
            return Err(AmendmentError::TooLong);
        }
        let (next, flaw) = match self.changed(&signed.motion.changes) {
            Ok(next) => (next, None),
            Err(flaw) => {
                (self.followed_by(|_, _| Ok(())).expect("it has been checked"), Some(flaw))
            }
        };
        let beginning =
            Beginning { digest: signed.motion.digest(), signed, flaw, amended_bytes, proof: None };
        Ok(Self { beginning: Some(beginning), ..next })
    }

    /// The network after those of these amendments that it does not have yet.
    pub fn amended_by_all(
        &self,
        amendments: impl IntoIterator<Item = Arc<Signed<Amendment>>>,
    ) -> Result<Self, AmendmentError> {
        let mut new = amendments.into_iter().skip_while(|it| it.motion.number <= self.epoch());
        new.try_fold(self.clone(), |network, signed| network.amended(signed))
    }

    /// The same, if a shard has certified that it has executed them, and no more.
    pub fn enacted(
        &self,
        Enactment { amendments, proof }: &Enactment,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, AmendmentError> {
        let network = self.amended_by_all(amendments.iter().cloned())?;
        if network.has_just_resumed_all() {
            return Ok(network);
        }
        let names_it = |it: &&CertifiedBooks| it.roots.rest.amendment == network.amendment_digest();
        let proof = proof.as_ref().filter(names_it).ok_or(ProofError::Epoch)?;
        if !network.takes_the_word_of(proof.certified.header.shard) {
            return Err(ProofError::Shard.into());
        }
        proof.check()?;
        proof.certified.verify(&network, proof.certified.header.shard, rng)?;
        Ok(network.proved_by(proof.clone()))
    }

    /// The same network, with a verified header of its epoch.
    #[must_use]
    pub fn proved_by(&self, proof: CertifiedBooks) -> Self {
        assert_eq!(proof.roots.rest.amendment, self.amendment_digest(), "it is of another epoch");
        let proof = Some(Arc::new(proof));
        Self {
            beginning: self.beginning.clone().map(|it| Beginning { proof, ..it }),
            ..self.clone()
        }
    }

    /// What brings someone from `epoch` to this one, if it has been [proved](Self::proved_by).
    pub fn enactment(&self, epoch: u32) -> Option<Enactment> {
        let proof = self.beginning.as_ref()?.proof.as_deref().cloned();
        self.is_proved().then(|| Enactment { amendments: self.amendments_after(epoch), proof })
    }

    /// Whether it has that proof, or needs none.
    pub fn is_proved(&self) -> bool {
        self.beginning.as_ref().is_none_or(|it| it.proof.is_some()) || self.has_just_resumed_all()
    }

    /// The amendment that began this epoch.
    pub fn amendment(&self) -> Option<&Arc<Signed<Amendment>>> {
        self.beginning.as_ref().map(|beginning| &beginning.signed)
    }

    /// Its digest, or the network id.
    pub fn amendment_digest(&self) -> Digest {
        self.beginning.as_ref().map_or(self.id(), |beginning| beginning.digest)
    }

    /// Why it changed nothing, if that is so.
    pub fn amendment_flaw(&self) -> Option<&str> {
        self.beginning.as_ref()?.flaw.as_deref()
    }

    /// The amendments that have followed `epoch`, in order.
    pub fn amendments_after(&self, epoch: u32) -> Vec<Arc<Signed<Amendment>>> {
        let later = self.epochs().take_while(|network| network.epoch() > epoch);
        let mut amendments = Vec::from_iter(later.filter_map(Self::amendment).cloned());
        amendments.reverse();
        amendments
    }

    /// Whether it is `earlier`, after any number of further amendments.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.at(earlier.epoch()).is_ok_and(|it| it.amendment_digest() == earlier.amendment_digest())
    }

    /// Whether `other` has an amendment that the council has abandoned, as it may one that only lost shards executed.
    /// A later round overrules an earlier one, and a resume of every shard any other amendment. Only the council
    /// that `other` still has can do that, since a retired one's keys may be in anyone's hands.
    pub fn overrules(&self, other: &Self) -> bool {
        let rank = |it: &Self, epoch: u32| {
            let then = it.at(epoch).ok()?;
            Some((then.has_just_resumed_all(), then.amendment()?.motion.round))
        };
        other.epochs().find(|it| self.continues(it)).is_some_and(|common| {
            let [ours, theirs] = [self, other].map(|it| rank(it, common.epoch() + 1));
            theirs.is_some() && ours > theirs && common.bylaws().council == other.bylaws().council
        })
    }

    /// The network as it was in each epoch, newest first.
    pub fn epochs(&self) -> impl Iterator<Item = &Self> {
        successors(Some(self), |network| network.previous.as_deref())
    }

    /// The network as it was at genesis.
    pub fn first(&self) -> &Self {
        self.epochs().last().unwrap_or(self)
    }

    /// The same network with the same amendments, after an edit to what its id does not cover.
    pub fn edited(&self, edit: impl FnOnce(&mut Manifest)) -> Result<Self, ManifestError> {
        let mut manifest = self.first().manifest().clone();
        edit(&mut manifest);
        Ok(Self::new(manifest)?.caught_up_with(self)?)
    }

    /// This network with the further amendments of `later`, that one's proof of them, and its rekeys.
    pub fn caught_up_with(&self, later: &Self) -> Result<Self, AmendmentError> {
        let amended = self
            .amended_by_all(later.amendments_after(self.epoch()))?
            .with_rekeys(later.rekeys.iter());
        let proof = later.enactment(later.epoch()).filter(|_| later.continues(&amended));
        Ok(proof.and_then(|it| Some(amended.proved_by(it.proof?))).unwrap_or(amended))
    }

    /// The network as it was in `epoch`, unless that is a later one.
    pub fn at(&self, epoch: impl Into<u64>) -> Result<&Self, ProofError> {
        let epoch = epoch.into();
        self.epochs().find(|network| u64::from(network.epoch()) == epoch).ok_or(ProofError::Epoch)
    }

    /// Parses and checks the text of `network.toml`.
    pub fn from_toml(text: &str) -> Result<Self, ManifestError> {
        // Another version may have other fields, and a complaint about those would mislead.
        let file: File = crate::parse_toml(text).or_else(|error| {
            toml::from_str::<Heading>(text).map_or(Ok(()), |it| check_version(it.version))?;
            Err(ManifestError::Syntax(error))
        })?;
        let network = Self::new(file.manifest)?;
        if network.id() != file.id {
            return Err(ManifestError::Altered);
        }
        let mut amendments = file.amendments.into_iter();
        let network =
            amendments.try_fold(network, |network, signed| network.amended(signed.into()))?;
        let network = network.having_heard(&file.rekeys)?;
        if network.is_proved() {
            return Ok(network);
        }
        let proof = Some(decode(&file.executed).map_err(|_| ManifestError::Unexecuted)?);
        // One certificate's signatures are checked one by one, which takes no randomness.
        let mut rng = StdRng::from_seed(file.id.0);
        Ok(network.enacted(&Enactment { amendments: Vec::new(), proof }, &mut rng)?)
    }

    /// The text of `network.toml`, which has the manifest of epoch 0, every amendment, and their proof.
    pub fn to_toml(&self) -> String {
        let amendments = self.amendments_after(0).into_iter().map(Arc::unwrap_or_clone).collect();
        let proof = self.enactment(self.epoch()).and_then(|it| it.proof);
        let executed = proof.as_ref().map(encode).unwrap_or_default();
        let file = File {
            id: self.id(),
            executed,
            manifest: self.first().manifest().clone(),
            amendments,
            rekeys: self.rekeys.iter().cloned().collect(),
        };
        toml::to_string(&file).expect("a manifest has only what TOML can carry")
    }

    /// The key with which a cooperative signs now, and that key's number.
    pub fn signing_key(&self, id: CooperativeId) -> Option<(u32, &PublicKey)> {
        let listed = || Some((0, &self.cooperative(id)?.key));
        self.rekey_of(id).map(|it| (it.number, &it.key)).or_else(listed)
    }

    /// Whether this is a cooperative's signing key, or has been.
    pub fn has_signed_with(&self, id: CooperativeId, key: &PublicKey) -> bool {
        let listed = self.epochs().filter_map(|it| Some(it.cooperative(id)?.key));
        let own = self.rekeys.iter().filter(|it| it.cooperative == id).map(|it| it.key);
        listed.chain(own).any(|it| it == *key)
    }

    /// What has given it its present key, unless the directory lists it.
    pub fn rekey_of(&self, id: CooperativeId) -> Option<&Rekey> {
        self.rekeys.present(self, id)
    }

    /// That rekey, after those that it has replaced under the same recovery key.
    pub fn rekeys_of(&self, id: CooperativeId) -> impl Iterator<Item = &Rekey> {
        let listed = self.rekey_of(id).map(|it| it.listed);
        listed.into_iter().flat_map(move |listed| self.rekeys.of(id, listed))
    }

    /// The keys that cooperatives have replaced by themselves.
    pub fn rekeys(&self) -> &Rekeys {
        &self.rekeys
    }

    /// What each end of a link for these cooperatives says first, once any has done that.
    pub fn rekey_greeting<'a>(
        &self,
        cooperatives: impl IntoIterator<Item = &'a CooperativeId>,
    ) -> Option<RekeyNews> {
        let theirs = cooperatives.into_iter().filter_map(|&id| self.rekey_of(id));
        (self.rekeys.count() > 0).then(|| self.rekeys.news(theirs))
    }

    /// The same network with these rekeys too, which have been checked.
    #[must_use]
    pub fn with_rekeys<'a>(&self, rekeys: impl IntoIterator<Item = &'a Rekey>) -> Self {
        let mut network = self.clone();
        network.rekeys.extend(rekeys.into_iter().cloned());
        network
    }

    /// The same for anyone's, unless one of them does not hold.
    pub(crate) fn having_heard(&self, rekeys: &[Rekey]) -> Result<Self, RekeyError> {
        rekeys.iter().try_fold(self.clone(), |network, rekey| {
            match network.rekeys.has_place_of(rekey) {
                true => Ok(network),
                false => rekey.check_past(&network).map(|()| network.with_rekeys([rekey])),
            }
        })
    }

    /// The network with which every ledger begins. It has no rekey, whatever this one's holder has heard of.
    #[must_use]
    pub fn at_genesis(&self) -> Self {
        Self { rekeys: Rekeys::default(), ..self.first().clone() }
    }

    /// The network id.
    pub fn id(&self) -> Digest {
        self.genesis.id
    }

    /// Whether an id is from before the opening. It may have paid on an earlier network, so nothing
    /// that this one could say of it is its outcome.
    ///
    /// An id that is bound to an era is dated by its minute, up to two before it is made.
    pub fn predates(&self, id: RequestId) -> bool {
        let backdated_ms = if id.era().is_some() { 2 * MAX_LIFETIME_MS } else { 0 };
        Some(id.time_ms() + backdated_ms) < self.manifest().opened_ms
    }

    /// How many decimals its amounts have, in every epoch.
    pub fn exponent(&self) -> Exponent {
        self.manifest().exponent
    }

    /// The date from which the tables of once-keys know every payment of the networks that this one succeeds. It is 0
    /// if there are none, and the opening if it has inherited nothing.
    pub fn keys_since_ms(&self) -> u64 {
        match (&self.genesis().opening, self.manifest()) {
            (&crate::Opening::Inherited { keys_since_ms, .. }, _) => keys_since_ms,
            (_, manifest) => manifest.opened_ms.filter(|_| manifest.successor).unwrap_or(0),
        }
    }

    /// What never changes.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }
}

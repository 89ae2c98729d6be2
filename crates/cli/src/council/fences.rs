//! The shards' proofs that they have given up rounds of the next amendment.
//!
//! A shard never takes a fence back, so its proof holds while the shard is down or lost. A folder keeps all that it has seen.
//!
//! A move needs every shard's answer, so one shard's fence is enough against it. Nothing else could get the council past a
//! signed move while a shard is lost. So a folder also keeps the move that it has submitted.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tallyport_protocol::{
    Amendment, CertifiedBooks, Fenced, Network, ShardId, Signed, Step, decode, encode,
};

use crate::{durable, folder::NetworkFolder};

/// The latest verified header with a fence, of each shard that has one and is not halted.
pub struct Fences {
    network: Network,
    shown: BTreeMap<ShardId, (Fenced, CertifiedBooks)>,
    /// A move with all its signatures, under the next number.
    signed_move: Option<Signed<Amendment>>,
}

impl Fences {
    /// Those among anyone's headers.
    pub fn among(
        mut headers: Vec<CertifiedBooks>,
        signed_move: Option<Signed<Amendment>>,
        network: &Network,
    ) -> Self {
        let signed_move = signed_move.filter(|it| is_a_signed_move(it, network));
        headers.sort_by_key(|it| it.certified.header.height);
        let proved = |books: CertifiedBooks| {
            let shard = books.certified.header.shard;
            let fenced = Fenced::shown_by(&books, network.epoch() + 1)?;
            books.check().ok()?;
            books.certified.verify(network, shard, &mut rand::rng()).ok()?;
            (!network.is_halted(shard)).then_some((shard, (fenced, books)))
        };
        let shown = headers.into_iter().filter_map(proved).collect();
        Self { network: network.clone(), shown, signed_move }
    }

    /// Those that a folder has kept, and those among these headers.
    pub fn known(folder: &NetworkFolder, headers: Vec<CertifiedBooks>) -> Self {
        // Without the file, the shards must show them again.
        let kept = fs::read(file(folder)).ok().and_then(|bytes| decode(&bytes).ok());
        let signed_move = fs::read(move_file(folder)).ok().and_then(|bytes| decode(&bytes).ok());
        Self::among([kept.unwrap_or_default(), headers].concat(), signed_move, folder.network())
    }

    /// Keeps an amendment in a folder, if it is the next move and has all its signatures.
    pub fn keep_move(folder: &NetworkFolder, signed: &Signed<Amendment>) -> Result<()> {
        if !is_a_signed_move(signed, folder.network()) {
            return Ok(());
        }
        write(&move_file(folder), &encode(signed))
    }

    /// The move that it has, if any.
    pub fn signed_move(&self) -> Option<&Signed<Amendment>> {
        self.signed_move.as_ref()
    }

    /// Whether a round's amendment is known to be a move.
    pub fn is_of_a_move(&self, round: u32) -> bool {
        self.signed_move().is_some_and(|it| it.motion.round == round)
    }

    /// Keeps them in a folder, if there are any.
    pub fn keep(&self, folder: &NetworkFolder) -> Result<()> {
        if self.shown.is_empty() {
            return Ok(());
        }
        write(&file(folder), &encode(&self.headers()))
    }

    /// The proofs themselves.
    pub fn headers(&self) -> Vec<CertifiedBooks> {
        self.shown.values().map(|(_, books)| books.clone()).collect()
    }

    /// The latest round that any shard has fenced.
    pub fn last_round(&self) -> Option<u32> {
        self.shown.values().map(|(fenced, _)| fenced.round).max()
    }

    /// The shards that are not halted, and might still execute an amendment of this round.
    ///
    /// There are none once a later round has opened, any shard has fenced a move, or the council has signed a fence that
    /// leaves a shard out. Only from format 3 on does every member [keep the rule](super::Signer::sign) on which that rests.
    pub fn unproved(&self, round: u32) -> Vec<ShardId> {
        let is_proof = |(it, _): &(Fenced, _)| {
            it.round > round
                || (it.round == round && self.is_of_a_move(round))
                || (it.round == round && it.leaves_out() && self.network.has_format_3())
        };
        let lacks = |&shard: &ShardId| {
            !self.network.is_halted(shard)
                && self.shown.get(&shard).is_none_or(|it| it.0.round < round)
        };
        match self.shown.values().any(is_proof) {
            true => Vec::new(),
            false => self.network.shards().filter(lacks).collect(),
        }
    }
}

fn is_a_signed_move(signed: &Signed<Amendment>, network: &Network) -> bool {
    let step = || Step::Amendment { signed: signed.clone().into(), executed_by: None };
    network.source_of(&signed.motion).is_some() && step().check(network, &mut rand::rng()).is_ok()
}

fn write(file: &Path, bytes: &[u8]) -> Result<()> {
    durable::create_folder(durable::folder_of(file))
        .and_then(|()| durable::replace(file, bytes))
        .with_context(|| format!("cannot keep what a give-up needs in {}", file.display()))
}

fn move_file(folder: &NetworkFolder) -> PathBuf {
    folder.path().join("client/move")
}

fn file(folder: &NetworkFolder) -> PathBuf {
    folder.path().join("client/fences")
}

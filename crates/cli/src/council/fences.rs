//! The shards' proofs that they have given up rounds of the next amendment.
//!
//! A shard never takes a fence back, so its proof holds while the shard is down or lost. A folder keeps all that it has seen.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use tallyport_protocol::{CertifiedBooks, Fenced, Network, ShardId, decode, encode};

use crate::{durable, folder::NetworkFolder};

/// The latest verified header with a fence, of each shard that has one and is not halted.
pub struct Fences<'a> {
    network: &'a Network,
    shown: BTreeMap<ShardId, (Fenced, CertifiedBooks)>,
}

impl<'a> Fences<'a> {
    /// Those among anyone's headers.
    pub fn among(mut headers: Vec<CertifiedBooks>, network: &'a Network) -> Self {
        headers.sort_by_key(|it| it.certified.header.height);
        let proved = |books: CertifiedBooks| {
            let shard = books.certified.header.shard;
            let fenced = Fenced::shown_by(&books, network.epoch() + 1)?;
            books.check().ok()?;
            books.certified.verify(network, shard, &mut rand::rng()).ok()?;
            (!network.is_halted(shard)).then_some((shard, (fenced, books)))
        };
        Self { network, shown: headers.into_iter().filter_map(proved).collect() }
    }

    /// Those that a folder has kept, and those among these headers.
    pub fn known(folder: &'a NetworkFolder, headers: Vec<CertifiedBooks>) -> Self {
        // Without the file, the shards must show them again.
        let kept = fs::read(file(folder)).ok().and_then(|bytes| decode(&bytes).ok());
        Self::among([kept.unwrap_or_default(), headers].concat(), folder.network())
    }

    /// Keeps them in a folder, if there are any.
    pub fn keep(&self, folder: &NetworkFolder) -> Result<()> {
        if self.shown.is_empty() {
            return Ok(());
        }
        let file = file(folder);
        durable::create_folder(durable::folder_of(&file))
            .and_then(|()| durable::replace(&file, &encode(&self.headers())))
            .with_context(|| format!("cannot keep the proofs of the give-up in {}", file.display()))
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
    /// There are none once a later round has opened, or the council has signed a fence that leaves a shard out. Only
    /// from format 3 on does every member [keep the rule](super::Signer::sign) on which that rests.
    pub fn unproved(&self, round: u32) -> Vec<ShardId> {
        let is_proof = |(it, _): &(Fenced, _)| {
            it.round > round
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

fn file(folder: &NetworkFolder) -> PathBuf {
    folder.path().join("client/fences")
}

//! The shards' proofs that they have given up rounds of the next amendment.
//!
//! A shard never takes a fence back, so its proof holds while the shard is down or lost. A folder keeps all that it has seen.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result};
use itertools::Itertools;
use tallyport_protocol::{
    Amendment, CertifiedBooks, Fence, Fenced, Network, ShardId, decode, encode,
};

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

    /// What they show.
    pub fn each(&self) -> impl Iterator<Item = Fenced> {
        self.shown.values().map(|&(fenced, _)| fenced)
    }

    /// The shards that are not halted, and are not proved to have given this round up.
    pub fn unproved(&self, round: u32) -> Vec<ShardId> {
        let lacks = |shard: &_| self.shown.get(shard).is_none_or(|it| it.0.round < round);
        self.running().filter(lacks).collect()
    }

    /// Whether every other shard has given this round up, and heeds none of these.
    pub fn leave_out(&self, round: u32, without: &[ShardId]) -> bool {
        let mut others = self.running().filter(|shard| !without.contains(shard));
        others.all(|shard| {
            self.shown.get(&shard).is_some_and(|(fenced, books)| {
                fenced.round >= round
                    && (without.is_empty() || left_out(books, without, self.network).is_some())
            })
        })
    }

    /// The shards, not halted, that some fence leaves out. A shard keeps its list through all later rounds.
    pub fn unheeded(&self) -> Vec<ShardId> {
        let lists = self.shown.values().filter_map(|(_, books)| left_out(books, &[], self.network));
        lists.flatten().unique().filter(|&shard| !self.network.is_halted(shard)).collect()
    }

    fn running(&self) -> impl Iterator<Item = ShardId> {
        self.network.shards().filter(|&shard| !self.network.is_halted(shard))
    }
}

/// The shards that a header's fence leaves out, if `known` are among them. A header has only the digest of
/// that list, so it is found by trying the shortest first.
pub fn left_out(
    books: &CertifiedBooks,
    known: &[ShardId],
    network: &Network,
) -> Option<Vec<ShardId>> {
    /// Enough for any three more shards of forty.
    const MAX_LISTS: usize = 1 << 14;

    let plain = Amendment::after(network, 0, Vec::new()).fence();
    if !Fenced::shown_by(books, plain.number)?.leaves_out() {
        return known.is_empty().then(Vec::new);
    }
    let more = network.shards().filter(|it| !known.contains(it)).powerset().take(MAX_LISTS);
    let mut fences = more.map(|more| Fence { without: [known, &more].concat(), ..plain });
    Some(fences.find(|it| it.is_shown_by(books))?.without)
}

fn file(folder: &NetworkFolder) -> PathBuf {
    folder.path().join("client/fences")
}

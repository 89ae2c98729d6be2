//! The certificates that some clients of one process have lately checked.
//!
//! A certificate is true or false by the keys of its epoch. So each is kept with the digest of the amendment that began that
//! epoch, and a client that has another amendment, or has yet to hear of it, checks for itself.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    sync::{Arc, RwLock},
};

use tallyport_protocol::{Certificate, Certified, Digest, Header, Network, ShardId};

/// How many of one shard are kept. A header that comes again does so within a few blocks.
const KEPT: usize = 16;

/// Clones share it. Clients that are [given](crate::Config::certificates) clones check each block's signatures once between them.
#[derive(Clone, Default)]
pub struct Certificates(Arc<RwLock<BTreeMap<ShardId, Recent>>>);

/// The last to be checked comes first.
type Recent = VecDeque<(Digest, Certified)>;

impl Certificates {
    /// The checked certificate of this header, if it holds in this network.
    pub(crate) fn of(&self, network: &Network, header: &Header) -> Option<Certificate> {
        let keys = network.at(header.epoch()).ok()?.amendment_digest();
        let shards = self.0.read().expect("nothing panics under this lock");
        let is_it = |(its_keys, it): &&(Digest, Certified)| {
            it.header.height == header.height && *its_keys == keys && it.header == *header
        };
        shards.get(&header.shard)?.iter().find(is_it).map(|(_, it)| it.certificate.clone())
    }

    /// Keeps one that has been checked in this network.
    pub(crate) fn add(&self, network: &Network, certified: &Certified) {
        let Ok(then) = network.at(certified.header.epoch()) else { return };
        let entry = (then.amendment_digest(), certified.clone());
        let mut shards = self.0.write().expect("nothing panics under this lock");
        let kept = shards.entry(certified.header.shard).or_default();
        if !kept.iter().any(|(keys, it)| *keys == entry.0 && it.header == certified.header) {
            kept.truncate(KEPT - 1);
            kept.push_front(entry);
        }
    }
}

impl fmt::Debug for Certificates {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Certificates").finish_non_exhaustive()
    }
}

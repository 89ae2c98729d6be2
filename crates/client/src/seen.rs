//! What one client leaves to the next.

use std::collections::BTreeMap;

use tallyport_protocol::{Certified, Network, ShardId, term};

use crate::Heights;

/// The newest that a client has seen of each shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// Each may be above its shard's header.
    pub heights: Heights,
    /// The highest certified header.
    pub headers: BTreeMap<ShardId, Certified>,
}

impl Seen {
    /// What was kept, without all that a resume has undone since. A height is as old as its shard's header.
    pub fn restored(
        network: &Network,
        heights: Heights,
        headers: impl IntoIterator<Item = Certified>,
    ) -> Self {
        let mut seen = Self { heights, ..Self::default() };
        for certified in headers {
            let shard = certified.header.shard;
            seen.keep(&certified);
            for (_, resume) in
                network.resumes(shard).filter(|(began, _)| is_before(network, &certified, *began))
            {
                seen.go_back(shard, resume.height);
            }
        }
        seen
    }

    /// Adds all that `other` has seen.
    pub fn merge(&mut self, other: &Self) {
        self.heights.merge(&other.heights);
        other.headers.values().for_each(|it| _ = self.keep(it));
    }

    /// Keeps a header if it is its shard's latest, and returns whether it is.
    pub(crate) fn keep(&mut self, certified: &Certified) -> bool {
        let header = &certified.header;
        let is_later =
            self.headers.get(&header.shard).is_none_or(|it| it.header.height < header.height);
        if is_later {
            self.headers.insert(header.shard, certified.clone());
        }
        is_later
    }

    /// Forgets what it has of a shard that has resumed from `height`.
    pub(crate) fn go_back(&mut self, shard: ShardId, height: u64) {
        let kept = |(it, seen): (_, u64)| (it, if it == shard { seen.min(height) } else { seen });
        self.heights = self.heights.iter().map(kept).collect();
        self.headers.remove(&shard);
    }
}

/// Whether a header is from before the resume that began an epoch. An amendment that the resume has overruled had
/// the same epoch, and if it changed a seat the same views. Then only the signers tell.
fn is_before(network: &Network, Certified { header, certificate }: &Certified, began: u32) -> bool {
    let vote = header.finalize_vote().digest(network);
    let old_seat = |index| network.at(began - 1).ok()?.replica(header.shard.replica(index));
    header.view < term::first_view(began)
        || (certificate.signed())
            .any(|(index, its)| old_seat(index).is_some_and(|it| it.key.signed(&vote, its)))
}

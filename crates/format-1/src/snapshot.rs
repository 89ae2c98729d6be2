//! The whole state as bytes, which anyone can check against a header.

use std::sync::Arc;

use borsh::BorshSerialize;
use tallyport_protocol::{DecodeError, Header, Network, decode_within, encode_large, usual_room};

use crate::data::{PAGE_ACCOUNTS, Page};

use crate::{
    Ledger,
    accounts::Table,
    books::Books,
    ids::{self, Used},
};

const BYTES_PER_WEIGHT: usize = 1 << 10;

#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the snapshot does not match its header")]
    Mismatch,
}

impl Ledger {
    pub fn snapshot(&self) -> Vec<u8> {
        self.snapshot_after(&())
    }

    pub fn snapshot_after(&self, prefix: &impl BorshSerialize) -> Vec<u8> {
        encode_large(&(prefix, self.accounts.pages(), &self.books, &self.ids))
    }

    pub fn restore(
        network: Arc<Network>,
        header: Header,
        snapshot: &[u8],
    ) -> Result<Self, SnapshotError> {
        Self::restore_within(network, header, snapshot, usual_room(snapshot.len()))
    }

    pub fn ample_room(network: &Network, snapshot_bytes: usize) -> usize {
        let weight = (network.shards().len() - 1) * network.rules().stream_weight as usize;
        usual_room(snapshot_bytes).saturating_add(weight.saturating_mul(BYTES_PER_WEIGHT))
    }

    pub fn restore_within(
        network: Arc<Network>,
        header: Header,
        snapshot: &[u8],
        room_bytes: usize,
    ) -> Result<Self, SnapshotError> {
        let (registers, books, ids): (Vec<Vec<Page>>, Books, Vec<Used>) =
            decode_within(snapshot, room_bytes)?;
        let page_limit = network.rules().member_limit as usize / PAGE_ACCOUNTS;
        // Empty pages at the end hash like none at all, so the root would not notice them.
        let is_padded = |pages: &[Page]| pages.last() == Some(&Page::default());
        // Hashing takes memory too, so the lengths that the manifest fixes come first.
        let residents = network.residents(header.shard).len();
        if [registers.len(), books.entry_counts.len(), books.holds.len()] != [residents; 3]
            || books.backdated.len() != residents
            || [ids.len(), books.ids.len()] != [ids::slots(&network, header.shard); 2]
            || books.streams.len() != network.shards().len()
            || !books.standing.fits(network.shards().len())
            || registers.iter().any(|pages| pages.len() > page_limit || is_padded(pages))
        {
            return Err(SnapshotError::Mismatch);
        }
        let roots = books.roots();
        if roots.digest() != header.books {
            return Err(SnapshotError::Mismatch);
        }
        let (accounts, heads) = (Table::new(&network, registers, books.salt), books.heads());
        if accounts.root() != header.residents || heads.root() != header.streams {
            return Err(SnapshotError::Mismatch);
        }
        let ids = ids.into_iter().zip(&books.ids).map(|(ids, tally)| ids.restore(tally));
        let ids = ids.collect::<Option<_>>().ok_or(SnapshotError::Mismatch)?;
        Ok(Self { network, header, accounts, ids, books })
    }
}

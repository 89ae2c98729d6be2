//! A cooperative's state on its shard: one [blinded](crate::Salt) leaf under [`Header::residents`].
//!
//! The leaf names its cooperative, so no proof depends on where in the tree it lies.

use std::io;

use borsh::{BorshDeserializeBounded, BorshSerialize, Budget};

use crate::{
    Amount, Backdated, Certified, CooperativeId, Digest, Domain, Era, Header, Holds, NetPosition,
    Network, OnceSummary, OnceTable, ProofError, Salt, Series,
    merkle::{Place, Tree},
};

const RESIDENT: Domain = Domain::new("tallyport resident");
const SHADOW: Domain = Domain::new("tallyport shadow");

/// What a shard certifies of one cooperative.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resident {
    /// Which one.
    pub cooperative: CooperativeId,
    /// The root over its [index pages](crate::IndexPage), in the order in which they were made.
    pub index: Digest,
    /// The root over its [pages](crate::Page) of accounts.
    pub accounts: Digest,
    /// How many accounts it has, closed ones included.
    pub account_count: u64,
    /// The sum of their balances.
    pub total: Amount,
    /// The money issued to them, less what has been redeemed from them, in minor units.
    pub issued: i64,
    /// The number of its latest entry, or 0.
    pub entries: u64,
    /// The number of its latest notice, or 0.
    pub notices: u64,
    /// The digest of the reservations that it has made and that have not ended, if there are any.
    pub reservations: Option<Digest>,
    /// The block's era.
    pub era: Era,
    /// What the block holds of its money for ids that are bound to an era, if anything.
    pub holds: Option<Holds>,
    /// Its debits for such ids that a search by date would miss, if there have ever been any.
    pub backdated: Option<Backdated>,
    /// Its two tables of once-keys, if it has ever had such a key.
    pub once: Option<[OnceSummary; 2]>,
    /// Where it stood when its shard switched to format 3, if it was there by then.
    pub switch: Option<Switch>,
    /// How each of its earlier [stays](crate::Directory::stays) ended, oldest first.
    pub departures: Vec<Departure>,
    /// Where it stands against the others, and its caps.
    pub position: NetPosition,
}

/// How far a cooperative's two series had got when it left a shard. That shard keeps those entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Departure {
    /// The number of its last entry there, or 0.
    pub entries: u64,
    /// That of its last notice.
    pub notices: u64,
    /// The height of that shard's block that executed the move.
    pub height: u64,
    /// No entry or notice that it made there is dated or booked later than this.
    pub last_ms: u64,
}

impl Departure {
    /// The last number in a series.
    pub fn count(&self, series: Series) -> u64 {
        if series.has_notices() { self.notices } else { self.entries }
    }

    /// The stay that has the entry of a series after this number, by its place, with that stay's last number. `None` if it is none of these.
    pub fn find(all: &[Self], series: Series, after: u64) -> Option<(usize, u64)> {
        all.iter().map(|it| it.count(series)).enumerate().find(|&(_, last)| after < last)
    }

    /// The first stays of these, as far as they ended before a date. A reader of later dates needs none of their entries.
    pub fn before(all: &[Self], date_ms: u64) -> &[Self] {
        &all[..all.iter().take_while(|it| it.last_ms < date_ms).count()]
    }
}

/// The end of a cooperative's time in the formats before 3.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Switch {
    /// The date of its shard's last block of format 2. It may have been wrong, so a lint keeps it to the client's calendar.
    pub date_ms: u64,
    /// The number of its last entry by then, or 0.
    pub earlier_entries: u64,
}

/// One byte says which of the last five fields follow. So a leaf without the last four has the bytes of format 2.
impl BorshSerialize for Resident {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        let Self { cooperative, index, accounts, account_count, total, issued, .. } = self;
        let Self { entries, notices, reservations, era, holds, backdated, once, switch, .. } = self;
        let position = Some(&self.position).filter(|&it| *it != NetPosition::default());
        let flags = u8::from(backdated.is_some())
            | u8::from(once.is_some()) << 1
            | u8::from(switch.is_some()) << 2
            | u8::from(!self.departures.is_empty()) << 3
            | u8::from(position.is_some()) << 4;
        (cooperative, index, accounts, account_count, total, issued).serialize(out)?;
        (entries, notices, reservations, era, holds, flags).serialize(out)?;
        backdated.iter().try_for_each(|it| it.serialize(out))?;
        once.iter().try_for_each(|it| it.serialize(out))?;
        switch.iter().try_for_each(|it| it.serialize(out))?;
        position.iter().try_for_each(|it| it.serialize(out))?;
        if self.departures.is_empty() { Ok(()) } else { self.departures.serialize(out) }
    }
}

impl BorshDeserializeBounded for Resident {
    fn deserialize_bounded_alloc<R: io::Read>(
        reader: &mut R,
        budget: &mut Budget,
    ) -> io::Result<Self> {
        let (cooperative, index, accounts, account_count, total, issued) =
            BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?;
        let (entries, notices, reservations, era, holds, flags @ 0..32_u8) =
            BorshDeserializeBounded::deserialize_bounded_alloc(reader, budget)?
        else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a leaf has unknown parts"));
        };
        let backdated =
            (flags & 1 != 0).then(|| Backdated::deserialize_bounded_alloc(reader, budget));
        let backdated = backdated.transpose()?;
        let once = (flags & 2 != 0).then(|| <[_; 2]>::deserialize_bounded_alloc(reader, budget));
        let once = once.transpose()?;
        let switch = (flags & 4 != 0).then(|| Switch::deserialize_bounded_alloc(reader, budget));
        let switch = switch.transpose()?;
        let position =
            (flags & 16 != 0).then(|| NetPosition::deserialize_bounded_alloc(reader, budget));
        let position = position.transpose()?;
        if position == Some(NetPosition::default()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a leaf has an empty position"));
        }
        let departures =
            (flags & 8 != 0).then(|| Vec::deserialize_bounded_alloc(reader, budget)).transpose()?;
        if departures.as_ref().is_some_and(Vec::is_empty) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a leaf lists no departure"));
        }
        Ok(Self {
            cooperative,
            index,
            accounts,
            account_count,
            total,
            issued,
            entries,
            notices,
            reservations,
            era,
            holds,
            backdated,
            once,
            switch,
            departures: departures.unwrap_or_default(),
            position: position.unwrap_or_default(),
        })
    }
}

impl Resident {
    /// The latest number in one of its two series.
    pub fn count(&self, series: Series) -> u64 {
        if series.has_notices() { self.notices } else { self.entries }
    }

    /// One of its tables of once-keys.
    pub fn once_table(&self, table: OnceTable) -> OnceSummary {
        self.once.unwrap_or_default()[table.index()]
    }

    /// The tree under [`Header::residents`].
    pub fn tree(residents: impl Iterator<Item = Self>, salt: Salt) -> Tree {
        Self::tree_with_shadows(residents, |_| false, salt)
    }

    /// The same for a shard that does not serve some of its slots. Their leaves prove nothing.
    pub fn tree_with_shadows(
        slots: impl Iterator<Item = Self>,
        is_shadow: impl Fn(usize) -> bool,
        salt: Salt,
    ) -> Tree {
        let mut leaves = RESIDENT.hash_each(slots);
        let shadows = leaves.iter_mut().enumerate().filter(|&(slot, _)| is_shadow(slot));
        shadows.for_each(|(_, leaf)| *leaf = SHADOW.hash(leaf));
        salt.tree(leaves)
    }

    /// Checks that it is the leaf of `cooperative`, in a header of that cooperative's shard.
    pub(crate) fn check(
        &self,
        network: &Network,
        cooperative: CooperativeId,
        place: &Place,
        header: &Header,
    ) -> Result<(), ProofError> {
        let then = network.at(header.epoch())?;
        if then.shard_of(cooperative) != Some(header.shard) {
            return Err(ProofError::Shard);
        }
        if self.cooperative != cooperative
            || self.departures.len() + 1 != then.stays(cooperative).len()
        {
            return Err(ProofError::Path);
        }
        place.check(RESIDENT.hash(self), header.residents)
    }
}

/// How many entries and accounts a cooperative has, as of a final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct CountProof {
    /// The block.
    pub certified: Certified,
    /// The cooperative's leaf.
    pub resident: Resident,
    /// Where that is under [`Header::residents`].
    pub place: Place,
}

impl CountProof {
    /// Checks that the counts are this cooperative's. The caller must also verify `certified`.
    pub fn check(&self, network: &Network, cooperative: CooperativeId) -> Result<(), ProofError> {
        self.resident.check(network, cooperative, &self.place, &self.certified.header)
    }
}
